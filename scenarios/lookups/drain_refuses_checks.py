"""OPS9: draining a cell by the runbook only delays lookups if another cell has free leases. --control drains nothing."""

import time

from harness.agent import count_results, wait_for_agents
from harness.scenario import IS_CONTROL, START_TIME, get_option, print_log, run_scenario
from harness.sites import Sites, run_site_shell


def test_drain():
    sites = Sites(f"--clients 1000 --tick-ms {get_option('tick-ms', 15000)}")
    agents = [sites.add_agent() for _ in range(4)]
    sites.add_cell()
    wait_for_agents(agents, 60)
    states = [[] for _ in agents]
    for agent in agents:
        agent.start_checks(lambda index: f"http://listed-{index % 1000}.example/", 1)
    time.sleep(5)
    if not IS_CONTROL:
        sites.drain_cell(0)
        print_log("cell 0 is drained")
    deadline = time.time() + min(235, max(60, 7 * sites.tick_seconds))
    while time.time() < deadline:
        for agent, history in zip(agents, states, strict=False):
            if (state := agent.get_protection()) != (history[-1][1] if history else None):
                history.append((round(time.time() - START_TIME), state))
        time.sleep(0.5)
    for agent, history in zip(agents, states, strict=False):
        print_log(f"{agent.name}: {count_results(agent.checks)} {history}")
    lease_counts = [
        sum(
            sites.get_details(name)["lease_count"]
            for name in run_site_shell(f"blindlist init nodes --dir a/g1 --host=a-{{0,1,2}}{suffix}").stdout.split()
            if "frontend" in name
        )
        for suffix in ("", "-c1")
    ]
    print_log(f"leases at the frontends of cell 0 and cell 1: {lease_counts}")
    assert IS_CONTROL or lease_counts[1], "no agent has moved"
    return any(check["status"] != "listed" for agent in agents for check in agent.checks)


run_scenario(test_drain)
