"""CLI18: a listed page's data: download from an empty frame stays on disk if an unlisted page also has a frame.

--control: the unlisted page has no frame.
"""

import json
import os
import signal

from common import IS_CONTROL, Browser, Cluster, PageServer, run_isolated, wait_until

PAGES = {
    "clean.test": "<h1>Page</h1>" if IS_CONTROL else "<iframe></iframe>",
    "listed.test": "<iframe></iframe><script>Object.assign(frames[0].document.createElement('a'), {href: 'data:text/plain,1', download: 'a.txt'}).click()</script>",
}


def run_test(directory):
    cluster = Cluster(directory, ["listed.test/"])
    PageServer(lambda host, path: (200, {}, PAGES.get(host, "")))
    browser = Browser(directory, cluster)
    tab_id = browser.open_tab("http://clean.test/")
    assert wait_until(lambda: browser.evaluate_script(tab_id, "!!document.querySelector('h1, iframe')"), 15)
    nodes = json.loads(cluster.run_command("cluster", "status", "--json").stdout)["nodes"]
    agent_pid = next(node["pid"] for node in nodes if node["name"] == "agent")
    # The verdict must follow the download.
    os.kill(agent_pid, signal.SIGSTOP)
    browser.open_tab("http://listed.test/")
    assert wait_until(lambda: os.listdir(browser.download_directory) == ["a.txt"], 15), "the download did not finish"
    os.kill(agent_pid, signal.SIGCONT)
    assert wait_until(lambda: browser.has_warning("listed"), 20), "no warning"
    return not wait_until(lambda: not os.listdir(browser.download_directory), 5)


run_isolated(run_test)
