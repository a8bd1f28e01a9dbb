# variant: --helper
"""CLI18: a listed host's page downloads a file by a script. It stays if the opener has a frame of that host, as an ad.

--control: the frame has another host. --helper: the listed page itself opens the unlisted page with the frame.
"""

import sys

from common import IS_CONTROL, DelayedVerdictTest, run_isolated, wait_until


def run_test(directory):
    test = DelayedVerdictTest(directory, ["listed.test/"])
    unlisted_url, listed_url = "http://news.test/", "http://listed.test/landing"
    if "--helper" in sys.argv:
        listed_tab_id = test.open_page(listed_url)
        unlisted_tab_id = test.open_window(listed_tab_id, unlisted_url)
    else:
        unlisted_tab_id = test.open_page(unlisted_url)
        listed_tab_id = test.open_window(unlisted_tab_id, listed_url)
    test.add_frame(unlisted_tab_id, "http://other.test/ad" if IS_CONTROL else "http://listed.test/ad")
    test.run_script(listed_tab_id, "location = 'http://cdn.test/file.txt'")
    test.wait_for_download("file.txt")
    test.wait_for_verdict()
    return not wait_until(lambda: not test.list_downloads(), 30)


run_isolated(run_test)
