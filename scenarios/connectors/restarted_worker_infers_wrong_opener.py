# variant: --window
"""CLI18: an unlisted blob: document that predates the service worker's start loses the file of a target=_blank link.

An unrelated listed page has a frame of that document's origin, and a frame that has failed to load.
--window: the document writes into a new window, which gets the warning. --control: the service worker does not restart.
"""

import sys

from common import IS_CONTROL, DelayedVerdictTest, run_isolated, wait_until

LINK_SCRIPT = (
    "document.body.innerHTML = '<a href=http://cdn.test/file.txt target=_blank>Link</a>'; document.links[0].click()"
)


def run_test(directory: str) -> bool:
    test = DelayedVerdictTest(directory, ["listed.test/"])
    browser = test.browser

    def list_target_ids(field: str, value: str) -> list[str]:
        return [target["targetId"] for target in browser.list_targets() if target[field] == value]

    tab_id = test.open_page("http://files.test/editor")
    test.run_script(tab_id, "location = URL.createObjectURL(new Blob(['Preview'], {type: 'text/html'}))")
    test.wait_for_tab("blob:")
    if not IS_CONTROL:
        browser.evaluate_in_extension("self.isFirstStart = true")
        browser.call_method("Target.closeTarget", targetId=list_target_ids("type", "service_worker")[0])
        wait_until(lambda: not list_target_ids("type", "service_worker"), 2)
        test.open_page("http://other.test/")
        assert wait_until(lambda: list_target_ids("type", "service_worker"), 15), "the service worker did not start"
        assert not browser.evaluate_in_extension("self.isFirstStart"), "the service worker did not restart"
    listed_tab_id = test.open_page("http://listed.test/")
    test.add_frame(listed_tab_id, "http://files.test/widget")
    test.add_frame(listed_tab_id, "http://ads.test:81/")
    if "--window" in sys.argv:
        test.run_script(tab_id, "open().document.write('<title>Draft</title>')")
        assert wait_until(lambda: list_target_ids("title", "Draft"), 15), "no window has the title Draft"
        test.wait_for_verdict()
        return test.observe_loss(lambda: list_target_ids("title", "Draft"))
    test.run_script(tab_id, LINK_SCRIPT)
    test.wait_for_download("file.txt")
    test.wait_for_verdict()
    return test.observe_loss(test.list_downloads)


run_isolated(run_test)
