"""CLI18: a listed page downloads a file by navigating to its blob: URL, and the file stays on disk after the warning.

--control: it uses a link with the attribute `download`.
"""

import os
import time

from common import IS_CONTROL, Browser, Cluster, PageServer, run_isolated, wait_until

DOWNLOAD_SCRIPT = (
    "Object.assign(document.createElement('a'), {href, download: ''}).click()" if IS_CONTROL else "location = href"
)
PAGE = f"""<script>onload = () => setTimeout(() => {{
    const href = URL.createObjectURL(new Blob(['payload'], {{type: 'text/csv'}}));
    {DOWNLOAD_SCRIPT};
}}, 300)</script>"""


def run_test(directory):
    urls = [f"http://files{index}.test/bad/" for index in range(2)]
    # 31 slots per client have no common divisor with the tick, so they form one request per tick.
    cluster = Cluster(directory, urls, ["--tick-ms", "8000", "--clients", "4", "--slots-per-tick", "124"])
    PageServer(lambda _host, path: (200, {}, PAGE) if path == "/bad/" else None)
    browser, failure_count = Browser(directory, cluster), 0
    for url in urls:
        # The next record arrives one tick after this result.
        assert cluster.run_command("check", url).returncode == 1
        browser.open_tab(url)
        assert wait_until(lambda: os.listdir(browser.download_directory), 6), "no download"
        assert wait_until(lambda: browser.has_warning("listed"), 30), "no warning"
        time.sleep(3)
        downloads = browser.take_downloads()
        print(f"{url}: files after the warning {downloads}")
        failure_count += bool(downloads)
        browser.close_tabs()
    return failure_count > 0


run_isolated(run_test)
