"""CLI6, CLI16, PRE1: a Safe Browsing request ends at its first refused URL, so a later listed URL is never reported as suspected.

The request is [unlisted, listed]. It goes to an agent without links, and to an agent whose operators are paused beyond the freshness bound.
The 503 names only the unlisted URL, without "suspected". --control puts the listed URL first.
"""

import json
import os
import signal
import time
import urllib.error
import urllib.parse
import urllib.request

from harness.agent import Agent
from harness.cluster import start_fleet
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until


def send_request(port, api_version, urls):
    if api_version == 4:
        body = json.dumps({"threatInfo": {"threatEntries": [{"url": url} for url in urls]}}).encode()
        request = urllib.request.Request(
            f"http://127.0.0.1:{port}/v4/threatMatches:find", body, {"Content-Type": "application/json"}
        )
    else:
        request = f"http://127.0.0.1:{port}/v5/urls:search?alt=json&" + urllib.parse.urlencode(
            {"urls": urls}, doseq=True
        )
    try:
        return 200, urllib.request.urlopen(request, timeout=60).read().decode()
    except urllib.error.HTTPError as error:
        return error.code, json.load(error)["error"]["message"]


def test_refusal():
    cluster = start_fleet("--set generation.freshness_ms=20000")
    agents = {
        port: Agent(
            f"agent-{port}",
            cluster.client_file,
            [cluster.filter_directory],
            f'safe_browsing_address = "127.0.0.1:{port}"\n{setting}',
        )
        for port, setting in [(983, ""), (984, "disable_links = true")]
    }
    assert wait_until(agents[983].is_protected, 30)
    urls = ["http://unlisted.test/", "http://listed-1.example/"][:: -1 if IS_CONTROL else 1]
    assert "listed-1.example" in send_request(983, 4, urls)[1]
    for node in cluster.list_nodes("frontend"):
        os.kill(node["pid"], signal.SIGSTOP)
    time.sleep(24)
    failure_count = 0
    for port, agent in agents.items():
        assert agent.check_url("http://listed-1.example/")["suspected"]
        for api_version in [4, 5]:
            responses = [send_request(port, api_version, urls) for _ in range(5)]
            print_log(agent.get_status()["protection"], f"v{api_version}", responses[-1])
            failure_count += sum("suspected" not in message for _, message in responses)
    print_log(f"{failure_count} of 20 responses omit the suspected URL")
    return failure_count > 0


run_scenario(test_refusal)
