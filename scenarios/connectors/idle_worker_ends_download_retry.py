# seconds: 110
"""CLI18, docs/agent.md ("A download is checked again every minute"): a listed file from an agent's restart is not checked again.

Without its native port the service worker stops after 30 s, and with it the timer of 60 s.
--control: a tab navigates every 20 s, which keeps the service worker running.
"""

import json
import os
import signal
import time

from common import IS_CONTROL, Browser, Cluster, PageServer, create_standard_response, run_isolated, wait_until


def run_test(directory: str) -> bool:
    cluster = Cluster(directory, ["listed.test/"])
    PageServer(create_standard_response)
    browser = Browser(directory, cluster)
    nodes = json.loads(cluster.run_command("cluster", "status", "--json").stdout)["nodes"]
    os.kill(next(node["pid"] for node in nodes if node["name"] == "agent"), signal.SIGTERM)
    assert wait_until(lambda: cluster.run_command("check", "listed.test").returncode > 1, 20), "the agent still runs"
    browser.click_link("http://unlisted.test/", "http://listed.test/payload.txt")
    assert wait_until(lambda: os.listdir(browser.download_directory) == ["payload.txt"], 15), "no download"
    time.sleep(2)
    assert cluster.run_command("cluster", "start", "agent").returncode == 0
    assert wait_until(lambda: cluster.run_command("check", "listed.test").returncode == 1, 20), "the agent is down"
    for index in range(4):
        if IS_CONTROL:
            browser.open_tab(f"http://unlisted.test/{index}")
        time.sleep(20)
    print("target types:", sorted({target["type"] for target in browser.list_targets()}))
    file_names = browser.take_downloads()
    print("files on disk 80 s after the agent's start:", file_names)
    return bool(file_names)


run_isolated(run_test, 300)
