# expected-failure: 1626
"""CLI18: a listed file stays on disk if the user clears the browser's list of downloads before the verdict.

--control: the user only opens that list.
"""

from common import IS_CONTROL, DelayedVerdictTest, run_isolated, wait_until

ITEMS_SCRIPT = "[...document.querySelector('downloads-manager').shadowRoot.querySelectorAll('downloads-item')]"


def run_test(directory: str) -> bool:
    test = DelayedVerdictTest(directory, ["listed.test/"])
    test.browser.click_link("http://unlisted.test/", "http://listed.test/payload.txt")
    test.wait_for_download("payload.txt")
    tab_id = test.open_page("chrome://downloads/")
    assert wait_until(lambda: test.run_script(tab_id, f"{ITEMS_SCRIPT}.length"), 60), "no item"
    if not IS_CONTROL:
        test.run_script(tab_id, f"{ITEMS_SCRIPT}[0].shadowRoot.querySelector('#quick-remove').click()")
    # The browser can undo the removal while that page is open.
    test.browser.call_method("Target.closeTarget", targetId=tab_id)
    count_script = "chrome.downloads.search({}).then((all) => all.length)"
    assert wait_until(lambda: test.browser.evaluate_in_extension(count_script) == int(IS_CONTROL), 15)
    test.wait_for_verdict()
    return not wait_until(lambda: not test.list_downloads(), 15)


run_isolated(run_test)
