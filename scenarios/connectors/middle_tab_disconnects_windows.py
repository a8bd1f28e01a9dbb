"""CLI18: an unlisted page's file is deleted if it targets a listed window that a former popup of that page has opened.

The user has typed another site's address into the tab between them. Both other tabs keep their browsing context group.
--control: the user types nothing.
"""

from common import IS_CONTROL, DelayedVerdictTest, run_isolated


def run_test(directory):
    test = DelayedVerdictTest(directory, ["files.test/bad/"])
    unlisted_tab_id = test.open_page("http://files.test/inbox")
    middle_tab_id = test.open_window(unlisted_tab_id, "http://files.test/message")
    test.run_script(middle_tab_id, "void open('http://files.test/bad/', 'viewer')")
    test.wait_for_tab("http://files.test/bad/")
    if not IS_CONTROL:
        test.browser.call_in_tab(middle_tab_id, "Page.navigate", url="http://other.test/", transitionType="typed")
        test.wait_for_tab("http://other.test/")
    path = test.run_script(unlisted_tab_id, "open('', 'viewer').location.pathname")
    assert path == "/bad/", f"the window name selects {path}"
    test.run_script(unlisted_tab_id, "void open('http://cdn.test/file.txt', 'viewer')")
    test.wait_for_download("file.txt")
    test.wait_for_verdict()
    return test.observe_loss(test.list_downloads)


run_isolated(run_test)
