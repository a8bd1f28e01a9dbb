# expected-failure: 1043
"""CLI18: a listed page's script navigates its own named, empty window to a file, which stays on disk.

Its unlisted opener has the same origin. --control: the window has no name.
"""

from common import IS_CONTROL, DelayedVerdictTest, run_isolated


def run_test(directory):
    test = DelayedVerdictTest(directory, ["files.test/bad/"])
    listed_tab_id = test.open_window(test.open_page("http://files.test/inbox"), "http://files.test/bad/")
    test.run_script(
        listed_tab_id, f"open('', '{'' if IS_CONTROL else 'viewer'}').location = 'http://cdn.test/file.txt'"
    )
    test.wait_for_download("file.txt")
    test.wait_for_verdict()
    return not test.observe_loss(test.list_downloads)


run_isolated(run_test)
