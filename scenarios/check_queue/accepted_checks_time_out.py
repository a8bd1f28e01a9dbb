"""AVA7: checks of 50 callers are all accepted, and most of them time out. --control uses one caller."""

import collections

from harness.agent import Agent
from harness.cluster import start_fleet
from harness.scenario import IS_CONTROL, run_scenario, wait_until


def test_queue():
    cluster = start_fleet(tick_ms=1000)
    agent = Agent("agent", cluster.client_file, [cluster.filter_directory])
    assert wait_until(lambda: agent.check_url("listed-0.example")["status"] == "listed", 40)
    timeout_counts = []
    for _ in range(2):
        requests = [
            {"id": index, "url": f"listed-{index}.example", "caller": "site" if IS_CONTROL else f"site-{index}"}
            for index in range(50)
        ]
        counts = collections.Counter(
            result.get("code", result["status"]) for result in agent.send_requests(requests, "result")
        )
        print(dict(counts), agent.get_status()["protection"])
        timeout_counts.append(counts["timeout"])
    return all(timeout_counts)


run_scenario(test_queue)
