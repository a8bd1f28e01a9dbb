"""CLI18: a listed page in another tab deletes the download of an unlisted page that came from the back/forward cache.

Both pages have an empty frame. --control: the unlisted page is not left and restored.
"""

import os
import time

from common import IS_CONTROL, Browser, Cluster, PageServer, create_standard_response, run_isolated, wait_until

# The extension wraps only the methods of the link's own document, so this download has no report.
DOWNLOAD_SCRIPT = """HTMLElement.prototype.click.call(
    Object.assign(%s.createElement('a'), {href: 'data:text/plain,%s', download: 'report.txt'}))"""


def open_page(browser, url):
    """Opens url in a new tab, and returns the tab ID once the document has loaded."""
    tab_id = browser.open_tab(url)
    wait_for_page(browser, tab_id, url)
    return tab_id


def wait_for_page(browser, tab_id, url):
    script = f"location.href == '{url}' && document.readyState == 'complete'"
    assert wait_until(lambda: browser.evaluate_script(tab_id, script), 15), f"{url} did not load"


def run_test(directory):
    urls = [f"http://files{index}.test/bad/" for index in range(2)]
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
        clean_tab_id, tab_id = open_page(browser, "http://clean.test/"), open_page(browser, "http://mail.test/")
        run_script(clean_tab_id, "document.body.innerHTML = '<iframe></iframe>'")
        if not IS_CONTROL:
            run_script(clean_tab_id, "location = '/next'")
            wait_for_page(browser, clean_tab_id, "http://clean.test/next")
            run_script(clean_tab_id, "history.back()")
            wait_for_page(browser, clean_tab_id, "http://clean.test/")
        assert run_script(clean_tab_id, "frames.length") == 1, "the back/forward cache did not keep the page"
        open_listed_page(tab_id, url)
        run_script(tab_id, "document.body.innerHTML = '<iframe></iframe>'")
        # The extension retains a page for 2 s after it was left.
        time.sleep(2)
        run_script(clean_tab_id, DOWNLOAD_SCRIPT % ("frames[0].document", "export"))
        assert wait_until(lambda: "report.txt" in os.listdir(browser.download_directory), 5), "no download"
        wait_for_warning()
        downloads = browser.take_downloads()
        print(f"{url}: files of the unlisted page {downloads}")
        failure_count += not downloads
        browser.close_tabs()
    return failure_count > 0


run_isolated(run_test)
