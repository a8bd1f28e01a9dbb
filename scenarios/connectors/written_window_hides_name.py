# variant: --suppress
"""CLI18: an unlisted page's file is deleted if it targets a window that a listed page has written into and then named.

--control: the listed page does not call `document.write`. --suppress: it also stops the propagation of `beforeunload`.
"""

import sys

from common import IS_CONTROL, DelayedVerdictTest, run_isolated


def run_test(directory):
    test = DelayedVerdictTest(directory, ["files.test/bad/"])
    unlisted_tab_id = test.open_page("http://files.test/inbox")
    listed_tab_id = test.open_window(unlisted_tab_id, "http://files.test/bad/")
    test.run_script(listed_tab_id, "popup = open(); new Promise((resolve) => setTimeout(resolve, 1000))")
    script = "popup.document.write('Loading'); popup.document.close();"
    if "--suppress" in sys.argv:
        script += "popup.addEventListener('beforeunload', (event) => event.stopImmediatePropagation(), true)"
    if not IS_CONTROL:
        test.run_script(listed_tab_id, script)
    assert test.run_script(listed_tab_id, "popup.name = 'download'") == "download"
    test.run_script(unlisted_tab_id, "void open('http://cdn.test/file.txt', 'download')")
    test.wait_for_download("file.txt")
    test.wait_for_verdict()
    return test.observe_loss(test.list_downloads)


run_isolated(run_test)
