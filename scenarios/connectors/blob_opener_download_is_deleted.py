# expected-failure: 1921
# variant: --ambiguous
# variant: --stopped
"""CLI18: the file of an unlisted page's blob: document is deleted if it targets a window with a listed page of its origin.

--ambiguous: a frame of another unlisted tab has that origin too. --stopped: the page has aborted its loading instead.
--control: the unlisted page opens and targets the window itself.
"""

import sys

from common import IS_CONTROL, DelayedVerdictTest, run_isolated

LINK_SCRIPT = (
    "document.body.innerHTML = '<a href=http://files.test/file.txt target=viewer>Link</a>'; document.links[0].click()"
)


def run_test(directory: str) -> bool:
    test = DelayedVerdictTest(directory, ["files.test/bad/"])
    is_stopped = "--stopped" in sys.argv and not IS_CONTROL
    tab_id = test.open_page("http://files.test/editor" + ("?stop" if is_stopped else ""))
    if "--ambiguous" in sys.argv:
        test.add_frame(test.open_page("http://news.test/"), "http://files.test/widget")
    if not IS_CONTROL and not is_stopped:
        test.run_script(tab_id, "location = URL.createObjectURL(new Blob(['Preview'], {type: 'text/html'}))")
        test.wait_for_tab("blob:")
    test.run_script(tab_id, "void open('http://files.test/bad/', 'viewer')")
    test.wait_for_tab("http://files.test/bad/")
    test.run_script(tab_id, LINK_SCRIPT)
    test.wait_for_download("file.txt")
    test.wait_for_verdict()
    return test.observe_loss(test.list_downloads)


run_isolated(run_test)
