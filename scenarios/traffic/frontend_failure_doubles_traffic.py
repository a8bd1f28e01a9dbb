"""B4, B10, PRI2: a client sends the same number of datagrams in every tick, whether machines fail or restart.

An agent has adopted a client.toml with a renewed directory. When one frontend then fails, it opens a second set of links,
with a second lease at both operators. --control leaves the client file unchanged.
"""

import shutil
import time

from harness.agent import Agent
from harness.capture import capture_request_ports
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until
from harness.sites import Sites, run_site_shell

PORTS = range(20000, 20100)


def test_traffic():
    sites = Sites("--clients 100 --tick-ms 1000", record_count=5000)
    shutil.copy(sites.client_file, old_file := "client.toml")
    agent = Agent("agent", old_file, [sites.filter_directory])
    assert wait_until(agent.is_protected, 40)
    # "Renew" of docs/keys.md.
    run_site_shell("sign_offline a; send_files a a-directory.toml; update_parties")
    assert open(old_file).read() != open(sites.client_file).read()
    agent.reload_config(old_file if IS_CONTROL else sites.client_file, [sites.filter_directory])
    time.sleep(10)
    before = capture_request_ports(PORTS, 10)
    assert agent.is_protected() and len(before) == 1, before
    print_log(f"datagrams in 10 ticks by source port, before the failure: {before}")
    # One member of each group, since the agent chooses its group at random.
    run_site_shell("stop_nodes b b-frontend-1 b-frontend-3")
    has_change = False
    for _ in range(5):
        after = capture_request_ports(PORTS, 10)
        print_log(f"after the failure: {after}")
        has_change |= sum(after.values()) > 1.25 * sum(before.values())
    print(agent.read_log())
    return has_change


run_scenario(test_traffic)
