"""OPS9, bug 513: draining a cell by the runbook refuses the checks of agents whose UDP is blocked. The tick must exceed 6 s.
--control drains with UDP open; --drain=0 blocks UDP and drains nothing."""

import time

from harness.agent import count_results, wait_for_agents
from harness.network import set_firewall_rules
from harness.scenario import IS_CONTROL, get_option, print_log, run_scenario
from harness.sites import Sites


def test_drain():
    sites = Sites(f"--clients 1000 --tick-ms {get_option('tick-ms', 9000)}")
    if not IS_CONTROL:
        set_firewall_rules("udp sport 15000-15099 drop")
    agents = [sites.add_agent() for _ in range(4)]
    sites.add_cell()
    wait_for_agents(agents, 60)
    for agent in agents:
        agent.start_checks(lambda index: f"http://listed-{index % 1000}.example/", 1)
    if get_option("drain", 1):
        sites.drain_cell(0)
    time.sleep(9 * sites.tick_seconds)
    for agent in agents:
        print_log(f"{agent.name}: {count_results(agent.checks)} {dict(+agent.get_slots())}")
    return any(check["status"] != "listed" for agent in agents for check in agent.checks)


run_scenario(test_drain, 500)
