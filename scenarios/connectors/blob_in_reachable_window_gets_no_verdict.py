# variant: --named
"""CLI18: a listed page opens an unlisted page of its origin, clears `opener`, and loads its blob: document there.

That document gets no warning. --named: the target is instead an empty window that the unlisted opener has opened.
--control: `opener` stays set, or with --named the window name is unused.
"""

import sys

from common import IS_CONTROL, DelayedVerdictTest, run_isolated, wait_until

BLOB = "URL.createObjectURL(new Blob(['<input type=password>'], {type: 'text/html'}))"


def run_test(directory):
    test = DelayedVerdictTest(directory, ["files.test/bad/"])
    unlisted_url, listed_url = "http://files.test/inbox", "http://files.test/bad/"
    if "--named" in sys.argv:
        unlisted_tab_id = test.open_page(unlisted_url)
        listed_tab_id = test.open_window(unlisted_tab_id, listed_url)
        test.open_empty_window(unlisted_tab_id, "other" if IS_CONTROL else "viewer")
        test.run_script(listed_tab_id, f"void open({BLOB}, 'viewer')")
    else:
        listed_tab_id = test.open_page(listed_url)
        test.run_script(
            listed_tab_id, f"popup = open('{unlisted_url}'); {'0' if IS_CONTROL else 'popup.opener = null'}"
        )
        test.wait_for_tab(unlisted_url)
        test.run_script(listed_tab_id, f"popup.location = {BLOB}")
    test.wait_for_tab("blob:")
    test.wait_for_verdict()
    return not wait_until(lambda: not test.find_tabs("blob:"), 30)


run_isolated(run_test)
