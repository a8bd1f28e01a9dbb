"""CLI18: without a prefilter (profiles small and reference), a listed download from a target=_blank link gives no warning.

The tab closes when the download starts, and the file is later deleted without any notice. --control leaves out target=_blank.
"""

import os

from common import IS_CONTROL, Browser, Cluster, PageServer, create_standard_response, run_isolated, wait_until


def run_test(directory):
    trial_count, failure_count = 3, 0
    cluster = Cluster(directory, [f"listed{index}.test/" for index in range(trial_count)], ["--tick-ms", "1000"])
    server, browser = PageServer(create_standard_response), Browser(directory, cluster)
    for index in range(trial_count):
        browser.click_link(
            "http://unlisted.test/", f"http://listed{index}.test/payload.txt", "" if IS_CONTROL else "target=_blank"
        )
        has_warning = wait_until(browser.has_warning, 10)
        assert wait_until(lambda: f"listed{index}.test/payload.txt" in server.requests, 2)
        file_names = os.listdir(browser.download_directory)
        print(f"trial {index}: tabs {list(browser.describe_tabs().values())}, files {file_names}")
        failure_count += not has_warning
        browser.close_tabs()
    print(f"{failure_count} of {trial_count} listed downloads gave no warning")
    return failure_count > 0


run_isolated(run_test)
