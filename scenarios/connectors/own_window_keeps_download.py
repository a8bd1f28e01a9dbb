# variant: --redirect
"""CLI18: a listed page downloads a file through its own empty window. It stays if a related tab has the page's origin.

The page's opener has that origin. --redirect: the page has instead opened another site through a redirect of its origin.
--control: no other tab has that origin or that redirect.
"""

import os
import sys
import time

from common import IS_CONTROL, Browser, Cluster, PageServer, create_standard_response, run_isolated, wait_until


def run_test(directory):
    urls = [f"http://files{index}.test/bad/" for index in range(2)]
    # 31 slots per client have no common divisor with the tick, so they form one request per tick.
    cluster = Cluster(directory, urls, ["--tick-ms", "8000", "--clients", "4", "--slots-per-tick", "124"])
    _server, browser, failure_count = PageServer(create_standard_response), Browser(directory, cluster), 0

    def run_script(tab_id, script):
        return browser.evaluate_script(tab_id, script, has_gesture=True)

    def wait_for_page(tab_id, url):
        script = f"location.href.startsWith('{url}') && document.readyState == 'complete'"
        assert wait_until(lambda: browser.evaluate_script(tab_id, script), 15), f"{url} did not load"

    def wait_for_tab(url):
        tabs = wait_until(lambda: [key for key, text in browser.describe_tabs().items() if text.startswith(url)], 5)
        assert tabs, f"no tab has {url}"
        wait_for_page(tabs[0], url)
        return tabs[0]

    def open_page(url):
        browser.open_tab(url)
        return wait_for_tab(url)

    def wait_for_warning():
        assert not browser.has_warning(), "the record arrived before the trigger ended"
        assert wait_until(lambda: browser.has_warning("listed"), 30), "no warning"
        time.sleep(3)

    for url in urls:
        has_redirect = "--redirect" in sys.argv
        opener_tab_id = open_page("http://mail.test/" if IS_CONTROL or has_redirect else url.replace("bad", "inbox"))
        # The next record arrives one tick after this result.
        assert cluster.run_command("check", url).returncode == 1
        run_script(opener_tab_id, f"void open('{url}', '_blank', 'noopener')")
        tab_id = wait_for_tab(url)
        if has_redirect:
            redirect_prefix = "" if IS_CONTROL else url.replace("bad/", "redirect?to=")
            run_script(tab_id, f"void open('{redirect_prefix}http://other.test/', '_blank', 'noopener')")
            wait_for_tab("http://other.test/")
        run_script(tab_id, "void (window.popup = open(''))")
        time.sleep(0.5)
        run_script(tab_id, "void (popup.location = 'http://cdn.test/report.txt')")
        assert wait_until(lambda: "report.txt" in os.listdir(browser.download_directory), 5), "no download"
        wait_for_warning()
        downloads = browser.take_downloads()
        print(f"{url}: files after the warning {downloads}, tabs {list(browser.describe_tabs().values())}")
        failure_count += bool(downloads)
        browser.close_tabs()
    return failure_count > 0


run_isolated(run_test)
