# expected-failure: 208
"""CLI19: a suspected page runs its scripts if it arrives before the agent's `suspected`.

The agent is paused until the page has run, as by swapping. --control leaves out the pause.
"""

import json
import os
import signal
import time

from common import IS_CONTROL, Browser, Cluster, PageServer, run_isolated, wait_until


def create_response(host, path):
    if (host, path) == ("listed.test", "/"):
        time.sleep(2)
        return 200, {}, "<script>fetch('/beacon')</script>"


def run_test(directory):
    cluster = Cluster(directory, ["listed.test/"], ["--prefilter", "--tick-ms", "5000"])
    server, browser = PageServer(create_response), Browser(directory, cluster)
    nodes = json.loads(cluster.run_command("cluster", "status", "--json").stdout)["nodes"]
    agent_pid = next(node["pid"] for node in nodes if node["name"] == "agent")
    # The next record arrives one tick after this result.
    assert cluster.run_command("check", "listed.test").returncode == 1
    if not IS_CONTROL:
        os.kill(agent_pid, signal.SIGSTOP)
    browser.click_link("http://clean.test/", "http://listed.test/")
    has_run = wait_until(lambda: "listed.test/beacon" in server.requests, 10)
    os.kill(agent_pid, signal.SIGCONT)
    assert wait_until(browser.has_warning, 30), "no warning"
    print(f"requests {server.requests}")
    return bool(has_run)


run_isolated(run_test)
