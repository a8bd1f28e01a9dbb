# variant: --named
"""CLI18: an unlisted page's own blob: document gets the warning of a listed popup whose `opener` it has cleared.

The popup has no reference to the unnamed tab. --control: the page uses `noopener` instead.
--named: the tab has a name, by which the popup loads the document, which must get the warning.
"""

import sys

from common import IS_CONTROL, DelayedVerdictTest, run_isolated, wait_until

BLOB = "URL.createObjectURL(new Blob(['Draft'], {type: 'text/html'}))"


def run_test(directory: str) -> bool:
    test = DelayedVerdictTest(directory, ["files.test/bad/"])
    tab_id = test.open_page("http://files.test/editor")
    test.run_script(tab_id, "void open('/bad/', '_blank', 'noopener')" if IS_CONTROL else "open('/bad/').opener = null")
    popup_tab_id = test.wait_for_tab("http://files.test/bad/")
    assert test.run_script(popup_tab_id, "opener === null"), "the popup has an opener"
    is_named = "--named" in sys.argv
    if is_named:
        test.run_script(tab_id, "window.name = 'editor'")
        test.run_script(popup_tab_id, f"void open({BLOB}, 'editor')")
    else:
        test.run_script(tab_id, f"location = {BLOB}")
    test.wait_for_tab("blob:")
    test.wait_for_verdict()
    if is_named:
        return not wait_until(lambda: not test.find_tabs("blob:"), 30)
    return test.observe_loss(lambda: test.find_tabs("blob:"))


run_isolated(run_test)
