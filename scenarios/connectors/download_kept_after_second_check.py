"""CLI18: a suspected download whose first check is refused stays on disk after "Check again" proves it listed.

--control: no frontend is paused.
"""

import json
import os
import signal
import time

from common import IS_CONTROL, Browser, Cluster, PageServer, create_standard_response, run_isolated, wait_until


def run_test(directory):
    trial_count, failure_count = 2, 0
    cluster = Cluster(directory, ["listed.test/"], ["--prefilter"])
    PageServer(create_standard_response)
    browser = Browser(directory, cluster)
    nodes = json.loads(cluster.run_command("cluster", "status", "--json").stdout)["nodes"]
    pids = [] if IS_CONTROL else [node["pid"] for node in nodes if "frontend" in node["name"]]
    for index in range(trial_count):
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        browser.click_link(f"http://clean{index}.test/", f"http://listed.test/{index}.txt")
        assert wait_until(lambda: browser.has_warning("listed" if IS_CONTROL else "refused"), 20), "no warning"
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
        assert wait_until(lambda: cluster.run_command("check", "listed.test").returncode == 1, 30), (
            "the agent did not recover"
        )
        for tab_id, text in browser.describe_tabs().items():
            if text.startswith("warning:refused"):
                time.sleep(1)
                browser.evaluate_script(tab_id, "document.getElementById('retry').click()", has_gesture=True)
        assert wait_until(lambda: browser.has_warning("listed"), 20), "the second check did not list the URL"
        time.sleep(2)
        downloads = browser.take_downloads()
        print(f"trial {index}: tabs {list(browser.describe_tabs().values())}, downloads {downloads}")
        failure_count += bool(downloads)
        browser.close_tabs()
    print(f"{failure_count} of {trial_count} listed downloads stayed on disk")
    return failure_count > 0


run_isolated(run_test)
