# variant: --frame
"""CLI18: an unlisted page's blob: document gets the warning of an unrelated listed tab with its origin.

The unlisted page has aborted its loading, opens a popup of another origin, and then loads the document there.
--frame: the listed page has another host, and a frame of that origin.
--own-tab: the listed page has the popup instead, and the unlisted page loads the document in its own tab.
--control: no page aborts its loading.
"""

import sys

from common import IS_CONTROL, DelayedVerdictTest, run_isolated

BLOB = "URL.createObjectURL(new Blob(['Preview'], {type: 'text/html'}))"
QUERY = "" if IS_CONTROL else "?stop"


def run_test(directory: str) -> bool:
    test = DelayedVerdictTest(directory, ["files.test/bad/", "listed.test/"])
    is_own_tab = "--own-tab" in sys.argv
    tab_id = test.open_page("http://files.test/editor" + ("" if is_own_tab else QUERY))
    if "--frame" in sys.argv:
        test.add_frame(test.open_page("http://listed.test/"), "http://files.test/widget")
    else:
        listed_tab_id = test.open_page("http://files.test/bad/first" + (QUERY if is_own_tab else ""))
    test.run_script(listed_tab_id if is_own_tab else tab_id, "popup = open('http://login.test/'); 0")
    test.wait_for_tab("http://login.test/")
    if is_own_tab:
        test.run_script(listed_tab_id, "popup.location = '/bad/second'")
        test.wait_for_tab("http://files.test/bad/second")
    test.run_script(tab_id, f"{'window' if is_own_tab else 'popup'}.location = {BLOB}")
    test.wait_for_tab("blob:")
    test.wait_for_verdict()
    return test.observe_loss(lambda: test.find_tabs("blob:"))


run_isolated(run_test)
