"""CLI18: after "Proceed", a blob: download of the same origin in the same tab is deleted, and causes another warning.

--control: the download has an http: URL.
"""

import time

from common import IS_CONTROL, Browser, Cluster, PageServer, create_standard_response, run_isolated, wait_until


def open_page(browser, url):
    """Opens url in a new tab, and returns the tab ID once the document has loaded."""
    tab_id = browser.open_tab(url)
    assert wait_until(
        lambda: browser.evaluate_script(tab_id, "location.protocol == 'http:' && document.readyState == 'complete'"), 15
    ), f"{url} did not load"
    return tab_id


def click_link(browser, tab_id, url, attributes=""):
    browser.evaluate_script(
        tab_id,
        f"document.body.innerHTML = `<a href='{url}' {attributes}>Link</a>`; document.links[0].click()",
        has_gesture=True,
    )


def run_test(directory):
    cluster = Cluster(directory, ["listed.test/"])
    PageServer(create_standard_response)
    browser, failure_count = Browser(directory, cluster), 0
    for _ in range(3):
        tab_id = browser.open_tab("http://listed.test/")
        assert wait_until(lambda: browser.has_warning("listed"), 15)
        time.sleep(2)
        browser.evaluate_script(tab_id, "document.getElementById('proceed').click()", has_gesture=True)
        assert wait_until(
            lambda: browser.evaluate_script(
                tab_id, "location.host == 'listed.test' && document.readyState == 'complete'"
            ),
            10,
        )
        url = (
            "/export.txt" if IS_CONTROL else browser.evaluate_script(tab_id, "URL.createObjectURL(new Blob(['text']))")
        )
        click_link(browser, tab_id, url, "download=export.txt")
        time.sleep(4)
        downloads = browser.take_downloads()
        print(f"downloads {downloads}, tabs {list(browser.describe_tabs().values())}")
        failure_count += not downloads
        browser.close_tabs()
    print(f"{failure_count} of 3 downloads were deleted")
    return failure_count > 0


run_isolated(run_test)
