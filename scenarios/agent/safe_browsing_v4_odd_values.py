"""CLI15: one lone surrogate in a URL, a numeric enum or a null list gives 400 for a whole v4 request that has a listed URL.

Protobuf's JSON mapping allows the last two. --control sends ordinary values.
"""

import json
import urllib.error
import urllib.request

from harness.agent import Agent
from harness.cluster import start_fleet
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until


def test_values():
    cluster = start_fleet()
    agent = Agent(
        "agent",
        cluster.client_file,
        [cluster.filter_directory],
        'safe_browsing_address = "127.0.0.1:983"',
    )
    assert wait_until(agent.is_protected, 30)
    entries, failure_count = [{"url": "http://listed-1.example/"}], 0
    for fields in [
        {"threatEntries": entries + [{"url": "http://a.test/" + ("x" if IS_CONTROL else "\ud83d")}]},
        {"threatTypes": ["MALWARE" if IS_CONTROL else 1]},
        {"platformTypes": [] if IS_CONTROL else None},
    ]:
        body = json.dumps({"threatInfo": {"threatEntries": entries} | fields}).encode()
        try:
            response = urllib.request.urlopen(
                urllib.request.Request(
                    "http://127.0.0.1:983/v4/threatMatches:find", body, {"Content-Type": "application/json"}
                )
            )
        except urllib.error.HTTPError as error:
            response = error
        print_log(response.status, body.decode())
        failure_count += "matches" not in json.load(response)
    return failure_count > 0


run_scenario(test_values)
