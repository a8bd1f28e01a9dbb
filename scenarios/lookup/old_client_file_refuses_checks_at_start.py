"""CLI4, OPS9: after both operators have left the addresses of a client's file, each start refuses checks for about 3 s.

The agent needs both new directories from its mirror, and checks wait for only 2.8 s.
--control leaves the drained cell running.
"""

import glob
import time

from common import IS_CONTROL, Agent, Sites, count_results, print_log, run_isolated, wait_until


def test_start():
    sites = Sites("--clients 1000 --tick-ms 3000")
    sites.add_cell()
    sites.drain_cell(0)
    agent = sites.add_agent()
    assert wait_until(lambda: glob.glob(f"{agent.name}/state/*/filter.log"), 30)
    agent.process.terminate()
    agent.process.wait()
    if not IS_CONTROL:
        sites.run_shell(
            "for party in a b; do stop_nodes $party $(blindlist init nodes --dir $party/$site --host=$party-{0,1,2} | grep frontend); done"
        )
    agent = Agent(0, sites.client_file, sites.filter_source)
    agent.start_checks(lambda index: f"http://www.unlisted-{index}.example/a/b", 0.2)
    time.sleep(10)
    print_log(f"{count_results(agent.checks)} {agent.get_protection()}")
    return any(check["status"] != "not_listed" for check in agent.checks)


run_isolated(test_start)
