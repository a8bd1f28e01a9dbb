"""CLI5, CLI6, PRE4: a client without links returns to an older prefilter after a second change of configuration.

The agent's filter_mirrors change twice within two check timeouts (10 minutes in fleet). All mirrors are current.
--control leaves out the second change.
"""

import time

from harness.agent import Agent
from harness.cluster import start_fleet
from harness.mirror import Mirror
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until


def test_takeover():
    cluster = start_fleet()
    mirrors = [Mirror(cluster.filter_directory, port) for port in [8001, 8002, 8003]]
    sources = [mirror.url for mirror in mirrors]
    agent = Agent(
        "agent",
        cluster.client_file,
        sources[:1],
        "disable_links = true\nfilter_update_interval_ms = 45000",
    )
    assert wait_until(lambda: agent.check_url("listed-1.example").get("suspected"), 20)
    assert wait_until(lambda: agent.get_status()["protection"]["cause"] == "links_disabled", 20)
    mirrors[0].requests.clear()
    agent.reload_config(cluster.client_file, sources[:2])
    assert wait_until(lambda: mirrors[0].requests, 10)
    if not IS_CONTROL:
        agent.reload_config(cluster.client_file, sources)
    time.sleep(3)
    print_log("saved version", cluster.publish_urls(["new.test"]))

    def is_suspected():
        return agent.check_url("new.test").get("suspected", False)

    assert wait_until(is_suspected, 55)
    print_log("new.test is suspected", agent.get_status())
    is_reverted = wait_until(lambda: not is_suspected(), 35)
    print_log(f"is_reverted={is_reverted}", agent.check_url("new.test"), agent.get_status())
    print_log("is suspected after the next update:", wait_until(is_suspected, 50))
    return is_reverted


run_scenario(test_takeover)
