# expected-failure: 1924
"""CLI18: a listed popup without `window.opener` clears the name of its opener's tab, and loads a blob: document there.

That document gets no warning if the tab has taken the name after it opened the popup.
--control: the popup leaves the name unchanged.
"""

from common import IS_CONTROL, DelayedVerdictTest, run_isolated, wait_until

BLOB = "URL.createObjectURL(new Blob(['Login'], {type: 'text/html'}))"


def run_test(directory: str) -> bool:
    test = DelayedVerdictTest(directory, ["files.test/bad/"])
    tab_id = test.open_page("http://files.test/editor")
    test.run_script(tab_id, "open('/bad/').opener = null")
    popup_tab_id = test.wait_for_tab("http://files.test/bad/")
    assert wait_until(lambda: test.run_script(tab_id, "document.hidden"), 15), "the opener is still visible"
    test.run_script(tab_id, "window.name = 'editor'")
    name_script = "" if IS_CONTROL else "target.name = '';"
    script = f"target = open('', 'editor'); {name_script} target.location = {BLOB}"
    test.run_script(popup_tab_id, script)
    test.wait_for_tab("blob:")
    test.wait_for_verdict()
    return not test.observe_loss(lambda: test.find_tabs("blob:"))


run_isolated(run_test)
