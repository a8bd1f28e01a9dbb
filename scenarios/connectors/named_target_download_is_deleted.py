# variant: --same-origin
"""CLI18: an unlisted page's download of an unlisted URL is deleted if its link targets a tab that shows a listed page.

--control: the link targets a new tab. --same-origin: both pages have one origin.
"""

import os
import sys
import time

from common import IS_CONTROL, Browser, Cluster, PageServer, create_standard_response, run_isolated, wait_until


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
        clean_tab_id = open_page(
            browser, url.replace("/bad/", "/inbox") if "--same-origin" in sys.argv else "http://clean.test/"
        )
        run_script(clean_tab_id, "void open('/viewer', 'viewer')")
        (tab_id,) = wait_until(lambda: [key for key, text in browser.describe_tabs().items() if "viewer" in text], 10)
        open_listed_page(tab_id, url)
        link = f"<a href=/report.txt target={'_blank' if IS_CONTROL else 'viewer'}>Link</a>"
        run_script(clean_tab_id, f"document.body.innerHTML = '{link}'; document.links[0].click()")
        assert wait_until(lambda: "report.txt" in os.listdir(browser.download_directory), 5), "no download"
        wait_for_warning()
        downloads = browser.take_downloads()
        print(f"{url}: files of the unlisted page {downloads}")
        failure_count += not downloads
        browser.close_tabs()
    return failure_count > 0


run_isolated(run_test)
