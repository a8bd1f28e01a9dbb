"""OPS6, CLI6: a reload adopts a change, or logs that it needs a restart.

After `disable_links = true` and SIGHUP the agent keeps its links and logs nothing. --control restarts the agent.
"""

import time

from harness.agent import Agent
from harness.capture import capture_request_ports
from harness.cluster import start_fleet
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until


def test_reload():
    cluster = start_fleet()
    agent = Agent("agent", cluster.client_file, [cluster.filter_directory])
    assert wait_until(agent.is_protected, 30)
    log_size, agent.extra_config = len(agent.read_log()), "disable_links = true"
    agent.reload_config(cluster.client_file, [cluster.filter_directory])
    if IS_CONTROL:
        agent.stop_process()
        agent.start_process()
    time.sleep(7)
    datagram_counts, new_log = capture_request_ports(range(14000, 14100), 3), agent.read_log()[log_size:]
    print_log(f"datagram_counts={datagram_counts} new_log={new_log!r}")
    return bool(datagram_counts) and not new_log


run_scenario(test_reload)
