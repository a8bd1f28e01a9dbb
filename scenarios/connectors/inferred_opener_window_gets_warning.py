# variant: --download
# variant: --cleared-opener
"""CLI18: a window of an unlisted blob: document must not get the verdict of a listed page with its origin.

That page is a blob: document in the active tab. --download: a link with target=_blank downloads a file instead.
--cleared-opener: that page is a popup whose `opener` the unlisted page has cleared.
--control: the unlisted page opens the window itself.
"""

import sys

from common import IS_CONTROL, DelayedVerdictTest, run_isolated, wait_until

BLOB_SCRIPT = "location = URL.createObjectURL(new Blob(['Page'], {type: 'text/html'}))"
LINK_SCRIPT = (
    "document.body.innerHTML = '<a href=http://cdn.test/file.txt target=_blank>Link</a>'; document.links[0].click()"
)


def run_test(directory: str) -> bool:
    test = DelayedVerdictTest(directory, ["files.test/bad/"])

    def load_blob_document(tab_id: str) -> None:
        test.run_script(tab_id, BLOB_SCRIPT)
        script = "location.protocol == 'blob:' && document.readyState == 'complete'"
        assert wait_until(lambda: test.run_script(tab_id, script), 15), "the blob: document did not load"

    def find_draft_windows() -> list[dict]:
        return [target for target in test.browser.list_targets() if target["title"] == "Draft"]

    tab_id = test.open_page("http://files.test/editor")
    if "--cleared-opener" in sys.argv:
        test.run_script(tab_id, "open('/bad/').opener = null")
        test.wait_for_tab("http://files.test/bad/")
    else:
        load_blob_document(test.open_page("http://files.test/bad/"))
    if not IS_CONTROL:
        load_blob_document(tab_id)
    if "--download" in sys.argv:
        test.run_script(tab_id, LINK_SCRIPT)
        test.wait_for_download("file.txt")
        test.wait_for_verdict()
        return test.observe_loss(test.list_downloads)
    test.run_script(tab_id, "open().document.write('<title>Draft</title>')")
    assert wait_until(find_draft_windows, 15), "no window has the title Draft"
    test.wait_for_verdict()
    return test.observe_loss(find_draft_windows)


run_isolated(run_test)
