"""CLI18: a listed page's frame navigates its tab to a file, which stays if the opener has a frame of the same origin.

--control: the opener's frame has another origin.
"""

import os
import time

from common import IS_CONTROL, Browser, Cluster, PageServer, create_standard_response, run_isolated, wait_until


def create_response(host, path):
    if path == "/frame":
        return 200, {}, "<script>onmessage = ({data}) => top.location = data</script>"
    return create_standard_response(host, path)


def create_frame_script(url):
    """The sandbox permits the top-level navigation without a user gesture in the frame."""
    return f"""new Promise((resolve) => document.body.append(Object.assign(document.createElement('iframe'), {{
        sandbox: 'allow-scripts allow-same-origin allow-top-navigation allow-downloads',
        src: '{url}',
        onload: () => resolve(),
    }})))"""


def run_test(directory):
    urls = [f"http://files{index}.test/bad/" for index in range(2)]
    # 31 slots per client have no common divisor with the tick, so they form one request per tick.
    cluster = Cluster(directory, urls, ["--tick-ms", "8000", "--clients", "4", "--slots-per-tick", "124"])
    _server, browser, failure_count = PageServer(create_response), Browser(directory, cluster), 0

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
        mail_tab_id = open_page("http://mail.test/")
        run_script(mail_tab_id, create_frame_script(f"http://{'other' if IS_CONTROL else 'ads'}.test/frame"))
        # The next record arrives one tick after this result.
        assert cluster.run_command("check", url).returncode == 1
        run_script(mail_tab_id, f"void open('{url}', '_blank', 'noopener')")
        tab_id = wait_for_tab(url)
        run_script(tab_id, create_frame_script("http://ads.test/frame"))
        run_script(tab_id, "frames[0].postMessage('http://cdn.test/report.txt', '*')")
        assert wait_until(lambda: "report.txt" in os.listdir(browser.download_directory), 5), "no download"
        wait_for_warning()
        downloads = browser.take_downloads()
        print(f"{url}: files after the warning {downloads}, tabs {list(browser.describe_tabs().values())}")
        failure_count += bool(downloads)
        browser.close_tabs()
    return failure_count > 0


run_isolated(run_test)
