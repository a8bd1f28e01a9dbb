"""CLI18: a verdict deletes the user's own file if that has replaced a listed download.

--control: the user's file has another name.
"""

import json
import os
import signal
from pathlib import Path

from common import IS_CONTROL, Browser, Cluster, PageServer, create_standard_response, run_isolated, wait_until


def run_test(directory):
    cluster = Cluster(directory, ["listed.test/"])
    PageServer(create_standard_response)
    browser = Browser(directory, cluster)
    nodes = json.loads(cluster.run_command("cluster", "status", "--json").stdout)["nodes"]
    agent_pid = next(node["pid"] for node in nodes if node["name"] == "agent")
    # The verdict must follow the replacement.
    os.kill(agent_pid, signal.SIGSTOP)
    browser.click_link("http://clean.test/", "http://listed.test/report.txt")
    script = "chrome.downloads.search({state: 'complete'}).then(items => items.length)"
    assert wait_until(lambda: browser.evaluate_in_extension(script), 15), "the download did not finish"
    assert browser.take_downloads() == ["report.txt"]
    path = Path(browser.download_directory, "notes.txt" if IS_CONTROL else "report.txt")
    # The size is that of the download.
    path.write_text("My text")
    os.kill(agent_pid, signal.SIGCONT)
    assert wait_until(lambda: browser.has_warning("listed"), 20), "no warning"
    return bool(wait_until(lambda: not path.exists(), 10))


run_isolated(run_test)
