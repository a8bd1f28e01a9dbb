# expected-failure: 211
"""CLI15: a Safe Browsing request with more listed URLs than the freshness bound has slots gets a 503, however long it may wait.

The bound has 20 slots, the request 40 listed URLs, and an unrelated version follows after 8 s. --control sends 12.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.agent import Agent, find_threat_matches
from harness.cluster import start_fleet
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until


def test_request() -> bool:
    cluster = start_fleet("--set generation.freshness_ms=20000", tick_ms=1000)
    setting = 'safe_browsing_address = "127.0.0.1:983"'
    agent = Agent("agent", cluster.client_file, [cluster.filter_directory], setting)
    assert wait_until(agent.is_protected, 30)
    urls = [f"http://listed-{index}.example/" for index in range(12 if IS_CONTROL else 40)]
    with ThreadPoolExecutor() as executor:
        future = executor.submit(find_threat_matches, 983, urls, 120)
        time.sleep(8)
        cluster.publish_urls(["unrelated.test"])
        response = future.result()
    print_log(response)
    if "error" in response:
        assert all(f"threatEntries[{index}]" in response["error"]["message"] for index in range(len(urls)))
    return [match["threat"]["url"] for match in response.get("matches", [])] != urls


run_scenario(test_request)
