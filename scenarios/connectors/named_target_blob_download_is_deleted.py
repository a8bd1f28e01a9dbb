# variant: --same-origin
# variant: --empty
# variant: --file
"""CLI18: an unlisted page opens a listed link and then its own blob: document with one target. That document's download is deleted.

--control: the blob: document has another target. --same-origin: both pages have one origin.
--empty: the document is about:blank. --file: the blob is the downloaded file.
"""

import os
import sys
import time

from common import IS_CONTROL, Browser, Cluster, PageServer, create_standard_response, run_isolated, wait_until

DOWNLOAD_SCRIPT = """
Object.assign(document.createElement('a'), {href: URL.createObjectURL(new Blob(['payload'])), download: 'report.txt'}).click()
"""


def create_blob_expression(html):
    return f"URL.createObjectURL(new Blob([`{html}`], {{type: 'text/html'}}))"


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
        mail_tab_id = open_page(url.replace("bad", "inbox") if "--same-origin" in sys.argv else "http://mail.test/")
        # The next record arrives one tick after this result.
        assert cluster.run_command("check", url).returncode == 1
        run_script(mail_tab_id, f"void open('{url}', 'viewer')")
        wait_for_tab(url)
        target = "attachment" if IS_CONTROL else "viewer"
        if "--file" in sys.argv:
            run_script(
                mail_tab_id, f"void open(URL.createObjectURL(new Blob(['1'], {{type: 'text/csv'}})), '{target}')"
            )
        elif "--empty" in sys.argv:
            run_script(mail_tab_id, f"void (window.viewer = open('about:blank', '{target}'))")
            assert wait_until(lambda t=mail_tab_id: run_script(t, "viewer.location.href") == "about:blank", 5)
            run_script(mail_tab_id, f"viewer.eval(`{DOWNLOAD_SCRIPT}`)")
        else:
            run_script(mail_tab_id, f"void open({create_blob_expression('Attachment')}, '{target}')")
            run_script(wait_for_tab("blob:"), DOWNLOAD_SCRIPT)
        assert wait_until(
            lambda: any(name.endswith((".txt", ".csv")) for name in os.listdir(browser.download_directory)), 5
        ), "no download"
        wait_for_warning()
        downloads = browser.take_downloads()
        print(f"{url}: files after the warning {downloads}")
        failure_count += not downloads
        browser.close_tabs()
    return failure_count > 0


run_isolated(run_test)
