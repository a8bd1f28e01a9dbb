"""CLI18: a listed popup's blob: document in its opener's tab gets no warning if the popup closes itself at once.

--control: the popup stays open.
"""

import os
import signal

from common import IS_CONTROL, DelayedVerdictTest, run_isolated, wait_until

BLOB_SCRIPT = "opener.location = opener.URL.createObjectURL(new Blob(['Lure'], {type: 'text/html'}));"


def run_test(directory: str) -> bool:
    test = DelayedVerdictTest(directory, ["files.test/bad/"])
    popup_tab_id = test.open_window(test.open_page("http://files.test/inbox"), "http://files.test/bad/")
    test.run_script(popup_tab_id, BLOB_SCRIPT + ("" if IS_CONTROL else "setTimeout(close)"))
    test.wait_for_tab("blob:")
    os.kill(test.agent_pid, signal.SIGCONT)
    is_replaced = wait_until(lambda: not test.find_tabs("blob:"), 20)
    return not is_replaced


run_isolated(run_test)
