# cpus: 2
"""CLI15: a Safe Browsing request with more listed URLs than it has slots gets an error that names each, and no part of the matches.

The request has 40 listed URLs and 20 slots. A request with 12 of them, beside an unrelated version, gets every match.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.agent import Agent, find_threat_matches
from harness.cluster import start_fleet
from harness.scenario import print_log, run_scenario, wait_until


def test_request() -> bool:
    cluster = start_fleet("--set generation.freshness_ms=20000", tick_ms=1000)
    setting = 'safe_browsing_address = "127.0.0.1:983"'
    agent = Agent("agent", cluster.client_file, [cluster.filter_directory], setting)
    assert wait_until(agent.is_protected, 30)
    urls = [f"http://listed-{index}.example/" for index in range(52)]
    few_urls, many_urls = urls[:12], urls[12:]
    with ThreadPoolExecutor() as executor:
        future = executor.submit(find_threat_matches, 983, few_urls, 120)
        time.sleep(8)
        cluster.publish_urls(["unrelated.test"])
        response = future.result()
    print_log(response)
    if [match["threat"]["url"] for match in response.get("matches", [])] != few_urls:
        return True
    response = find_threat_matches(983, many_urls, 20)
    print_log(response)
    message = response.get("error", {}).get("message", "")
    return "matches" in response or not all(f"threatEntries[{index}]" in message for index in range(len(many_urls)))


run_scenario(test_request)
