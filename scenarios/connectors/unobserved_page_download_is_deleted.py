"""CLI18: a listed page with a frame deletes the data: download of a page in which no content script runs.

--control: the listed page has no frame.
"""

from common import IS_CONTROL, DelayedVerdictTest, run_isolated


def run_test(directory):
    test = DelayedVerdictTest(directory, ["listed.test/"])
    tab_id, listed_tab_id = test.open_page("chrome://version/"), test.open_page("http://listed.test/")
    if not IS_CONTROL:
        test.add_frame(listed_tab_id, "http://listed.test/frame")
    link = "Object.assign(document.createElement('a'), {href: 'data:text/plain,1', download: 'file.txt'})"
    test.run_script(tab_id, f"{link}.click()")
    test.wait_for_download("file.txt")
    test.wait_for_verdict()
    return test.observe_loss(test.list_downloads)


run_isolated(run_test)
