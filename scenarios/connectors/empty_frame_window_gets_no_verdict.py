# expected-failure: 2266
# variant: --javascript
"""CLI18: a window that a listed page opens through a frame's initial empty document gets no warning.

--javascript: the page aborts its loading and opens a javascript: URL instead. --control: a plain page opens the window.
"""

import sys

from common import IS_CONTROL, DelayedVerdictTest, run_isolated, wait_until

FRAME_SCRIPT = "document.body.append(Object.assign(document.createElement('iframe'), {src: 'javascript:0'}))"


def run_test(directory: str) -> bool:
    test = DelayedVerdictTest(directory, ["listed.test/"])

    def find_written_windows() -> list[dict]:
        return [target for target in test.browser.list_targets() if target["title"] == "Login"]

    if "--javascript" in sys.argv:
        tab_id = test.open_page("http://listed.test/" + ("" if IS_CONTROL else "?stop"))
        test.run_script(tab_id, """void open('javascript:"<title>Login</title>"')""")
    else:
        tab_id = test.open_page("http://listed.test/")
        test.run_script(tab_id, FRAME_SCRIPT)
        source = "window" if IS_CONTROL else "frames[0]"
        test.run_script(tab_id, f"{source}.open().document.write('<title>Login</title>')")
    assert wait_until(find_written_windows, 15), "no window has the title Login"
    test.wait_for_verdict()
    return not test.observe_loss(find_written_windows)


run_isolated(run_test)
