# variant: --frame
"""CLI18: a listed page that has aborted its loading keeps its file after opening a second listed page and an empty window.

All open pages are listed. --frame: instead of the second page, an unrelated tab has a frame of the listed host.
--control: the page does not abort its loading.
"""

import sys

from common import IS_CONTROL, DelayedVerdictTest, run_isolated, wait_until


def run_test(directory: str) -> bool:
    test = DelayedVerdictTest(directory, ["listed.test/"])

    def find_written_windows() -> list[dict]:
        return [target for target in test.browser.list_targets() if target["title"] == "Login"]

    tab_id = test.open_page("http://listed.test/first" + ("" if IS_CONTROL else "?stop"))
    if "--frame" in sys.argv:
        test.add_frame(test.open_page("http://news.test/"), "http://listed.test/widget")
    else:
        test.open_window(tab_id, "http://listed.test/second")
    test.run_script(tab_id, "open().document.write('<title>Login</title>')")
    assert wait_until(find_written_windows, 15), "no window has the title Login"
    test.run_script(tab_id, "location = 'http://cdn.test/file.txt'")
    test.wait_for_download("file.txt")
    test.wait_for_verdict()
    return not test.observe_loss(test.list_downloads)


run_isolated(run_test)
