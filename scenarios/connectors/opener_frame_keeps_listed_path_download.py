# expected-failure: 1043
"""CLI18: a page that is listed by its path downloads a file by a script. It stays if the opener has a frame of its origin.

--control: the frame has another host.
"""

from common import IS_CONTROL, DelayedVerdictTest, run_isolated


def run_test(directory):
    test = DelayedVerdictTest(directory, ["files.test/bad/"])
    unlisted_tab_id = test.open_page("http://news.test/")
    listed_tab_id = test.open_window(unlisted_tab_id, "http://files.test/bad/")
    test.add_frame(unlisted_tab_id, "http://other.test/ad" if IS_CONTROL else "http://files.test/ad")
    test.run_script(listed_tab_id, "location = 'http://cdn.test/file.txt'")
    test.wait_for_download("file.txt")
    test.wait_for_verdict()
    return not test.observe_loss(test.list_downloads)


run_isolated(run_test)
