# variant: --late-name
"""CLI18: an unlisted page's file is deleted if it targets an empty window that a listed page of its origin has opened.

--control: the two pages use different window names. --late-name: a script names the window after it has opened.
"""

import sys

from common import IS_CONTROL, DelayedVerdictTest, run_isolated


def run_test(directory):
    test = DelayedVerdictTest(directory, ["files.test/bad/"])
    unlisted_tab_id = test.open_page("http://files.test/inbox")
    listed_tab_id = test.open_window(unlisted_tab_id, "http://files.test/bad/")
    test.open_empty_window(listed_tab_id, "other" if IS_CONTROL else "download", "--late-name" in sys.argv)
    test.run_script(unlisted_tab_id, "void open('http://cdn.test/file.txt', 'download')")
    test.wait_for_download("file.txt")
    test.wait_for_verdict()
    return test.observe_loss(test.list_downloads)


run_isolated(run_test)
