# expected-failure: 1920
# variant: --download
# variant: --frame
"""CLI18: a window that a listed page's blob: document opens gets no verdict.

--download: a link with target=_blank downloads a file instead. --frame: the blob: document is a frame.
--control: the listed page opens the window itself.
"""

import sys

from common import IS_CONTROL, DelayedVerdictTest, run_isolated, wait_until

BLOB = "URL.createObjectURL(new Blob(['Page'], {type: 'text/html'}))"
LINK_SCRIPT = (
    "document.body.innerHTML = '<a href=http://cdn.test/file.txt target=_blank>Link</a>'; document.links[0].click()"
)
WINDOW_SCRIPT = "open().document.write('<title>Login</title>')"


def run_test(directory: str) -> bool:
    test = DelayedVerdictTest(directory, ["listed.test/"])
    tab_id = test.open_page("http://listed.test/")
    window = "window"
    if not IS_CONTROL and "--frame" in sys.argv:
        test.add_frame(tab_id, test.run_script(tab_id, BLOB))
        window = "frames[0]"
    elif not IS_CONTROL:
        test.run_script(tab_id, f"location = {BLOB}")
        test.wait_for_tab("blob:")
    if "--download" in sys.argv:
        test.run_script(tab_id, f"{window}.eval(`{LINK_SCRIPT}`)")
        test.wait_for_download("file.txt")
        test.wait_for_verdict()
        return not test.observe_loss(test.list_downloads)

    def find_login_windows() -> list[dict]:
        return [target for target in test.browser.list_targets() if target["title"] == "Login"]

    test.run_script(tab_id, f"{window}.eval(`{WINDOW_SCRIPT}`)")
    assert wait_until(find_login_windows, 15), "no window has the title Login"
    test.wait_for_verdict()
    return not test.observe_loss(find_login_windows)


run_isolated(run_test)
