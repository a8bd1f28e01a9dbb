"""CLI4, OPS9: after both operators have left the addresses of a client's file, each start refuses checks for about 3 s.

The agent needs both new directories from its mirror, and checks wait for only 2.8 s.
--control leaves the drained cell running.
"""

import glob
import time

from harness.agent import MonitoredAgent, count_results
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until
from harness.sites import Sites, run_site_shell


def test_start():
    sites = Sites("--clients 1000 --tick-ms 3000")
    sites.add_cell()
    sites.drain_cell(0)
    agent = sites.add_agent()
    assert wait_until(lambda: glob.glob(f"{agent.name}/state/*/filter.log"), 30)
    agent.stop_process()
    if not IS_CONTROL:
        run_site_shell(
            "for party in a b; do stop_nodes $party $(blindlist init nodes --dir $party/$site --host=$party-{0,1,2} | grep frontend); done"
        )
    agent = MonitoredAgent(0, sites.first_client_file, sites.filter_directory)
    agent.start_checks(lambda index: f"http://www.unlisted-{index}.example/a/b", 0.2)
    time.sleep(10)
    print_log(f"{count_results(agent.checks)} {agent.get_protection()}")
    return any(check["status"] != "not_listed" for check in agent.checks)


run_scenario(test_start)
