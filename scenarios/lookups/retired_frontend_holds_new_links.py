"""AVA2, OPS9: one frontend that returns after its cell was drained keeps new links from the published directory for many ticks.

The frontend of host a-0 is down while cell 0 is drained and stopped, and then starts with its earlier files. It completes handshakes, but lists
no version and offers no newer directory. Agents with the first client file start again.
--control leaves it down.
"""

import glob
import time

from harness.agent import MonitoredAgent
from harness.scenario import IS_CONTROL, get_option, print_log, run_scenario, wait_until
from harness.sites import Sites, run_site_shell

AGENT_COUNT = 12


def test_start():
    sites = Sites(f"--clients 1000 --tick-ms {get_option('tick-ms', 30000)}")
    sites.add_cell()
    run_site_shell(
        "mkdir host; cp -a hosts/a-0/$site host/; stop_nodes a $(blindlist init nodes --dir a/$site --host a-0 | grep frontend)"
    )
    names = run_site_shell("blindlist init nodes --dir a/$site --host a-0 | grep frontend").stdout.split()
    sites.drain_cell(0)
    agents = [sites.add_agent() for _ in range(AGENT_COUNT)]
    assert wait_until(lambda: len(glob.glob("agent-*/state/*/filter.log")) == AGENT_COUNT, 120)
    for agent in agents:
        agent.stop_process()
    run_site_shell("""for party in a b; do
            stop_nodes $party $(blindlist init nodes --dir $party/$site --host=$party-{0,1,2} | grep -v store)
        done""")
    for name in [] if IS_CONTROL else names:
        run_site_shell(f"start_node host/run/{name} host/$site/nodes/{name}/config.toml")
    time.sleep(3)
    agents = [MonitoredAgent(index, sites.first_client_file, sites.filter_directory) for index in range(AGENT_COUNT)]
    start_time, delays = time.time(), {}

    def record_protected_agents():
        for agent in agents:
            if agent.get_protection() == "protected":
                delays.setdefault(agent.name, round(time.time() - start_time))
        return len(delays) == AGENT_COUNT

    is_protected = wait_until(record_protected_agents, get_option("timeout", 40))
    print_log(f"seconds until protected: {sorted(delays.values())}")
    for agent in agents:
        if agent.name not in delays:
            print_log(f"{agent.name}: {agent.get_protection()} {agent.check_url('http://www.unlisted.example/a/b')}")
    return not is_protected


run_scenario(test_start)
