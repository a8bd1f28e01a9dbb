"""B4, B10, PRI2: a client sends the same number of datagrams in every tick, whether machines fail or restart.

An agent has adopted a client.toml with a renewed directory. When one frontend then fails, it opens a second set of links,
with a second lease at both operators. --control leaves the client file unchanged.
"""

import shutil
import time

from common import IS_CONTROL, Agent, Deployment, capture_request_ports, print_log, run_test, wait_until

PORTS = range(20000, 20100)


def test_traffic(directory):
    deployment = Deployment(f"{directory}/deployment")
    shutil.copy(deployment.client_file, old_file := f"{directory}/client.toml")
    agent = Agent(f"{directory}/agent", old_file, [deployment.filter_directory])
    assert wait_until(agent.is_protected, 40)
    # "Renew" of docs/keys.md.
    deployment.run_script("sign_offline a; send_files a a-directory.toml; update_parties")
    assert open(old_file).read() != open(deployment.client_file).read()
    agent.reload_config(old_file if IS_CONTROL else deployment.client_file, [deployment.filter_directory])
    time.sleep(10)
    before = capture_request_ports(PORTS, 10)
    assert agent.is_protected() and len(before) == 1, before
    print_log(f"datagrams in 10 ticks by source port, before the failure: {before}")
    # One member of each group, since the agent chooses its group at random.
    deployment.run_script("stop_nodes b b-frontend-1 b-frontend-3")
    has_change = False
    for _ in range(5):
        after = capture_request_ports(PORTS, 10)
        print_log(f"after the failure: {after}")
        has_change |= sum(after.values()) > 1.25 * sum(before.values())
    print(agent.read_log())
    return has_change


run_test(test_traffic)
