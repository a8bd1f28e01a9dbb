# variant: --blob
# variant: --reverse
"""CLI18: the user types a listed URL into a former popup, which ends `window.opener`. That page's download stays.

--control: the tab had no opener. --blob: the former opener's own blob: document gets the warning instead.
--reverse: the user types the URL into the opener, and the popup has the unlisted page.
"""

import sys

from common import IS_CONTROL, DelayedVerdictTest, run_isolated, wait_until


def run_test(directory):
    test = DelayedVerdictTest(directory, ["files.test/bad/"])
    step = -1 if "--reverse" in sys.argv else 1
    opener_url, popup_url = ["http://files.test/inbox", "http://other.test/"][::step]
    opener_tab_id = test.open_page(opener_url)
    popup_tab_id = test.open_page(popup_url) if IS_CONTROL else test.open_window(opener_tab_id, popup_url)
    unlisted_tab_id, tab_id = [opener_tab_id, popup_tab_id][::step]
    test.browser.call_in_tab(tab_id, "Page.navigate", url="http://files.test/bad/", transitionType="typed")
    test.wait_for_tab("http://files.test/bad/")
    assert test.run_script(tab_id, "opener === null"), "the tab still has an opener"
    # Chromium leaves a former popup a stale `opener`. If that could navigate, a second file would fail the harness.
    assert not test.run_script(popup_tab_id, "opener?.location.pathname"), "the popup can still read its opener"
    test.run_script(popup_tab_id, "if (opener) opener.location = 'http://cdn.test/stale.txt'")
    if "--blob" in sys.argv:
        test.run_script(unlisted_tab_id, "location = URL.createObjectURL(new Blob(['Mail'], {type: 'text/html'}))")
        test.wait_for_tab("blob:")
        test.wait_for_verdict()
        return test.observe_loss(lambda: test.find_tabs("blob:"))
    test.run_script(tab_id, "location = 'http://cdn.test/file.txt'")
    test.wait_for_download("file.txt")
    test.wait_for_verdict()
    return not wait_until(lambda: not test.list_downloads(), 30)


run_isolated(run_test)
