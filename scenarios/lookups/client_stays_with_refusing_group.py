"""AVA2: both frontends of one group lose their workers, while another cell is healthy and has free leases.
Every agent must get records again. --control kills both frontends instead, after which the agents move."""

import collections
import time

from harness.agent import count_results, wait_for_agents
from harness.load import LookupCluster
from harness.network import get_cut_rules, set_firewall_rules
from harness.scenario import IS_CONTROL, print_log, run_scenario, start_thread


def test_refusing_group():
    cluster = LookupCluster("--profile fleet --tick-ms 1000 --clients 50 --cells 2 --synthetic 100")
    agents = [cluster.add_agent() for _ in range(8)]
    wait_for_agents(agents, 30)
    group_index = max((0, 1), key=lambda index: cluster.get_details(f"a-frontend-{2 * index}")["lease_count"])
    pattern = f"a-frontend-[{2 * group_index}{2 * group_index + 1}]"
    if IS_CONTROL:
        cluster.kill_nodes(*cluster.get_names(pattern))
    else:
        set_firewall_rules(*get_cut_rules(cluster.get_ports(pattern), cluster.get_ports("a-worker")))
    time.sleep(75)
    results = []
    for thread in [
        start_thread(lambda agent: results.append(agent.check_url("http://listed-7.example/")), agent)
        for agent in agents
    ]:
        thread.join()
    print_log(
        f"75 ticks after the fault: {count_results(results)}; {dict(collections.Counter(agent.get_protection() for agent in agents))}"
    )
    return any(result["status"] != "listed" for result in results)


run_scenario(test_refusing_group)
