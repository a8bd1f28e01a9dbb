# expected-failure: 1526
"""CLI18: an unlisted page's own blob: document gets the warning of a page to which its `noopener` opener has since gone.

That listed page has neither opened the tab nor a reference to it. --control: the user opens the second tab.
"""

from common import IS_CONTROL, DelayedVerdictTest, run_isolated


def run_test(directory):
    test = DelayedVerdictTest(directory, ["files.test/bad/"])
    first_tab_id, editor_url = test.open_page("http://files.test/inbox"), "http://files.test/editor"

    def click_link(url, target):
        link = f"<a href='{url}' target={target}>Link</a>"
        test.run_script(first_tab_id, f"document.body.innerHTML = `{link}`; document.links[0].click()")
        return test.wait_for_tab(url)

    editor_tab_id = test.open_page(editor_url) if IS_CONTROL else click_link(editor_url, "_blank")
    assert test.run_script(editor_tab_id, "opener === null"), "the tab has an opener"
    click_link("http://files.test/bad/", "_self")
    test.run_script(editor_tab_id, "location = URL.createObjectURL(new Blob(['Draft'], {type: 'text/html'}))")
    test.wait_for_tab("blob:")
    test.wait_for_verdict()
    return test.observe_loss(lambda: test.find_tabs("blob:"))


run_isolated(run_test)
