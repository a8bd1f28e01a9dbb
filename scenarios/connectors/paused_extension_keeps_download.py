"""CLI18: a listed download stays on disk if the extension's service worker learns of the request over 2 s late.

The extension's process is paused for 4 s, as by swapping or CPU load. --control pauses it for 0.5 s.
"""

import glob
import os
import signal
import time

from common import IS_CONTROL, Browser, Cluster, PageServer, create_standard_response, run_isolated, wait_until


def run_test(directory):
    trial_count, failure_count = 3, 0
    cluster = Cluster(
        directory, [f"listed{index}.test/" for index in range(trial_count)], ["--prefilter", "--tick-ms", "2000"]
    )
    PageServer(create_standard_response)
    browser = Browser(directory, cluster)
    # The PID namespace contains only the processes of this test.
    process_ids = [
        int(path.split("/")[2])
        for path in glob.glob("/proc/[0-9]*/cmdline")
        if b"--extension-process" in open(path, "rb").read()
    ]
    assert process_ids
    for index in range(trial_count):
        tab_id = browser.open_tab("http://unlisted.test/")
        time.sleep(1)
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
        browser.evaluate_script(
            tab_id,
            f"document.body.innerHTML = '<a href=http://listed{index}.test/payload.txt>Link</a>'; document.links[0].click()",
            has_gesture=True,
        )
        time.sleep(0.5 if IS_CONTROL else 4)
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)
        assert wait_until(lambda: browser.has_warning("listed"), 15)
        time.sleep(2)
        file_names = browser.take_downloads()
        print(f"trial {index}: tabs {list(browser.describe_tabs().values())}, files {file_names}")
        failure_count += bool(file_names)
        browser.close_tabs()
    print(f"{failure_count} of {trial_count} listed downloads stayed on disk")
    return failure_count > 0


run_isolated(run_test)
