"""CLI18: a listed page keeps its data: download by cancelling 1,100 others before and after it, which evicts its report.

--control: it cancels 900.
"""

import os
import time

from common import IS_CONTROL, Browser, Cluster, PageServer, create_standard_response, run_isolated, wait_until

DOWNLOAD_SCRIPT = """
const createLink = href => Object.assign(document.createElement('a'), {href, download: 'report.txt'});
const [link, cancelledLink] = [createLink('data:text/plain,' + 'p'.repeat(1e6)), createLink('data:,x')];
function cancelDownloads() {
    navigation.onnavigate = event => event.preventDefault();
    for (let index = 0; index < %d; index++) cancelledLink.click();
    navigation.onnavigate = null;
}
cancelDownloads(); link.click(); cancelDownloads();
"""


def open_page(browser, url):
    """Opens url in a new tab, and returns the tab ID once the document has loaded."""
    tab_id = browser.open_tab(url)
    wait_for_page(browser, tab_id, url)
    return tab_id


def wait_for_page(browser, tab_id, url):
    script = f"location.href == '{url}' && document.readyState == 'complete'"
    assert wait_until(lambda: browser.evaluate_script(tab_id, script), 15), f"{url} did not load"


def run_test(directory):
    urls = [f"http://files{index}.test/bad/" for index in range(4)]
    # 31 slots per client have no common divisor with the tick, so they form one request per tick.
    cluster = Cluster(directory, urls, ["--tick-ms", "8000", "--clients", "4", "--slots-per-tick", "124"])
    _server, browser, failure_count = PageServer(create_standard_response), Browser(directory, cluster), 0

    def run_script(tab_id, script):
        return browser.evaluate_script(tab_id, script, has_gesture=True)

    def open_listed_page(tab_id, url):
        # The next record arrives one tick after this result.
        assert cluster.run_command("check", url).returncode == 1
        run_script(tab_id, f"location = '{url}'")
        wait_for_page(browser, tab_id, url)

    def wait_for_warning():
        assert not browser.has_warning(), "the record arrived before the trigger ended"
        assert wait_until(lambda: browser.has_warning("listed"), 30), "no warning"
        time.sleep(3)

    for url in urls:
        tab_id = open_page(browser, "http://mail.test/")
        open_listed_page(tab_id, url)
        run_script(tab_id, DOWNLOAD_SCRIPT % (900 if IS_CONTROL else 1100))
        assert wait_until(lambda: "report.txt" in os.listdir(browser.download_directory), 5), "no download"
        wait_for_warning()
        downloads = browser.take_downloads()
        print(f"{url}: files after the warning {downloads}")
        failure_count += bool(downloads)
        browser.close_tabs()
    return failure_count > 0


run_isolated(run_test)
