# seconds: 80
# variant: --second-sweep
# variant: --third-sweep
"""CLI18: a plain link to a listed file leaves the file on disk if the download starts just after the verdict.

The server's delay sweeps the time in which verdicts arrive. --control: the server responds 2 s later, long after the verdict.
The variants repeat the sweep.
"""

import os
import time

from common import IS_CONTROL, Browser, Cluster, PageServer, create_standard_response, run_isolated, wait_until


def create_response(host, path):
    if path.startswith("/bad/"):
        time.sleep(2 if IS_CONTROL else int(path.split("/")[2]) / 1000)
    return create_standard_response(host, path)


def is_only_temporary(file_names):
    return bool(file_names) and all(name.startswith(".org.chromium.") for name in file_names)


def run_test(directory):
    cluster, _server, failure_count = (
        Cluster(directory, ["files.test/bad/"], ["--prefilter"]),
        PageServer(create_response),
        0,
    )
    browser = Browser(directory, cluster)
    delays_ms = range(30)
    for index, delay_ms in enumerate(delays_ms):
        url = f"http://files.test/bad/{delay_ms}/{index}.txt"
        browser.click_link("http://clean.test/", url)
        assert wait_until(lambda: browser.has_warning("listed"), 10), f"{url} caused no warning"
        time.sleep(1)
        # Chromium removes the temporary file of a cancelled download in the background. One that remains counts.
        wait_until(lambda: not is_only_temporary(os.listdir(browser.download_directory)), 10)
        downloads = browser.take_downloads()
        print(f"{url}: downloads {downloads}")
        failure_count += bool(downloads)
        browser.close_tabs()
    print(f"{failure_count} of {len(delays_ms)} listed files stayed on disk")
    return failure_count > 0


run_isolated(run_test, timeout_seconds=290)
