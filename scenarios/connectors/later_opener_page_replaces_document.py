# variant: --listed-opener
"""CLI18: an unlisted page's own blob: document gets the warning of a page to which its `noopener` opener has since gone.

That listed page has neither opened the tab nor a reference to it. --control: the user opens the second tab.
--listed-opener: the listed page itself opens the tab with `noopener`.
"""

import sys

from common import IS_CONTROL, DelayedVerdictTest, run_isolated


def run_test(directory):
    test = DelayedVerdictTest(directory, ["files.test/bad/"])
    listed_url, editor_url = "http://files.test/bad/", "http://files.test/editor"
    has_listed_opener = "--listed-opener" in sys.argv
    first_tab_id = test.open_page(listed_url if has_listed_opener else "http://files.test/inbox")

    def click_link(url, target):
        link = f"<a href='{url}' target={target}>Link</a>"
        test.run_script(first_tab_id, f"document.body.innerHTML = `{link}`; document.links[0].click()")
        return test.wait_for_tab(url)

    editor_tab_id = test.open_page(editor_url) if IS_CONTROL else click_link(editor_url, "_blank")
    assert test.run_script(editor_tab_id, "opener === null"), "the tab has an opener"
    if not has_listed_opener:
        click_link(listed_url, "_self")
    test.run_script(editor_tab_id, "location = URL.createObjectURL(new Blob(['Draft'], {type: 'text/html'}))")
    test.wait_for_tab("blob:")
    test.wait_for_verdict()
    return test.observe_loss(lambda: test.find_tabs("blob:"))


run_isolated(run_test)
