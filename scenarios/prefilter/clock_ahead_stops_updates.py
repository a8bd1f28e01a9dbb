# variant: --while-stopped
"""CLI6: an agent without links whose wall clock is 61 minutes ahead takes no update from a current mirror, and reports success.
--control sets the clock 30 minutes ahead. With --while-stopped the agent first runs with a correct clock."""

import sys

from harness.agent import Agent
from harness.cluster import start_fleet
from harness.scenario import IS_CONTROL, run_scenario, wait_until


def test_updates():
    cluster = start_fleet()
    prefix = ["env", "FAKETIME_DONT_FAKE_MONOTONIC=1", "faketime", "-f", "+30m" if IS_CONTROL else "+61m"]
    is_set_while_stopped = "--while-stopped" in sys.argv
    agent = Agent(
        "agent",
        cluster.client_file,
        [cluster.filter_directory],
        "disable_links = true\nfilter_update_interval_ms = 1000",
        [] if is_set_while_stopped else prefix,
    )
    assert wait_until(lambda: agent.check_url("listed-1.example").get("suspected"), 30), agent.read_log()
    if is_set_while_stopped:
        agent.stop_process()
        agent.prefix = prefix
        agent.start_process()
    for index in range(2):
        cluster.publish_urls([f"new-{index}.test"])
    is_suspected = wait_until(lambda: agent.check_url("new-0.test").get("suspected"), 15)
    print(agent.check_url("new-0.test"), agent.get_status(), agent.read_log(), sep="\n")
    return not is_suspected


run_scenario(test_updates)
