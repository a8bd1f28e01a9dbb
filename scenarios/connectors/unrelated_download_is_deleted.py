"""CLI18, B1: a listed page in one tab deletes the completed download of an unlisted page in another tab.

Cases: a data: URL on an unrelated site; a blob: URL on a host with one listed path. --control: the other tab's page is unlisted.
--prefilter gives the client a prefilter.
"""

import sys
import time

from common import IS_CONTROL, Browser, Cluster, PageServer, run_isolated, wait_until

CASES = [
    ("http://clean{}.test/", "http://listed{}.test/", "'data:text/csv,1'"),
    ("http://files{}.test/editor", "http://files{}.test/bad/", "URL.createObjectURL(new Blob(['1']))"),
] * 2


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
    entries = [case[1].format(index) for index, case in enumerate(CASES)]
    cluster = Cluster(
        directory, ["other.test/"] if IS_CONTROL else entries, ["--tick-ms", "4000", *({"--prefilter"} & set(sys.argv))]
    )
    server, browser, failure_count = (
        PageServer(lambda host, path: (200, {"referrer-policy": "same-origin"}, "<h1>Page</h1>")),
        Browser(directory, cluster),
        0,
    )
    for index, (page_url, _, url_expression) in enumerate(CASES):
        tab_id, other_tab_id = open_page(browser, page_url.format(index)), open_page(browser, "http://mail.test/")
        url = browser.evaluate_script(tab_id, url_expression)
        # The next record arrives one tick after this result.
        cluster.run_command("check", entries[index])
        click_link(browser, other_tab_id, entries[index])
        assert wait_until(lambda: entries[index].removeprefix("http://") in server.requests, 10)
        time.sleep(0.7)
        click_link(browser, tab_id, url, "download=export.csv")
        assert bool(wait_until(lambda: browser.has_warning("listed"), 4 if IS_CONTROL else 15)) != IS_CONTROL
        time.sleep(1)
        downloads = browser.take_downloads()
        state = browser.evaluate_in_extension(
            "chrome.downloads.search({orderBy: ['-startTime']}).then(items => [items.length, items[0].state, items[0].exists])"
        )
        assert state[0] == index + 1, "the download did not start"
        print(f"{url[:30]} from {page_url.format(index)}: files {downloads}, state {state[1]}, exists {state[2]}")
        failure_count += not downloads
        browser.close_tabs()
    print(f"{failure_count} of {len(CASES)} unlisted downloads were deleted")
    return failure_count > 0


run_isolated(run_test)
