"""AVA9, B4, a regression from the fix of bug 509: two stores of an operator restart while no publisher runs. Lookups must continue
for freshness_ms, but every agent leaves its group, which answers every slot, for another with the same validity. Each loses
two or three slots, and agents on streams refuse checks. --control has one cell, so that there is no other group."""

import time

from harness.agent import count_results, wait_for_agents
from harness.load import LookupCluster
from harness.network import set_firewall_rules
from harness.scenario import IS_CONTROL, print_log, run_scenario


def test_departure():
    cluster = LookupCluster(
        f"--profile fleet --tick-ms 7000 --clients 50 --cells {1 if IS_CONTROL else 2} --synthetic 100 --set generation.freshness_ms=130000"
    )
    set_firewall_rules("udp sport 15000-15002 drop")
    agents = [cluster.add_agent() for _ in range(6)]
    wait_for_agents(agents, 60)
    for agent in agents:
        agent.start_checks(lambda index: f"http://listed-{index % 100}.example/", 0.2)
    cluster.kill_nodes("publisher-0", "b-store-0", "b-store-1")
    cluster.start_nodes("b-store-0", "b-store-1")
    time.sleep(118)
    for index, agent in enumerate(agents):
        print_log(
            f"{agent.name} ({'streams' if index < 3 else 'UDP'}): {count_results(agent.checks)} {dict(+agent.get_slots())}"
        )
    return any(check["status"] != "listed" for agent in agents for check in agent.checks) or all(
        agent.get_slots()["lost"] for agent in agents
    )


run_scenario(test_departure)
