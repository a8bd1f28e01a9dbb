"""AVA11, PRE7: streams and downloads use the system's proxy for an address that a CIDR range in NO_PROXY excludes.

UDP is blocked, and nothing listens at the proxy's port. --control names the address itself.
"""

import os

from harness.agent import Agent
from harness.cluster import start_fleet
from harness.mirror import Mirror
from harness.network import set_firewall_rules
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until


def test_range() -> bool:
    cluster = start_fleet()
    set_firewall_rules("udp sport 8001 drop")
    os.environ.update(HTTPS_PROXY="http://127.0.0.1:3128", NO_PROXY="127.0.0.1" if IS_CONTROL else "127.0.0.0/8")
    sources = [Mirror(cluster.filter_directory, 8080).url]
    agent = Agent("agent", cluster.client_file, sources, 'bind_address = "127.0.0.1:8001"')
    is_protected = wait_until(agent.is_protected, 30)
    print_log(agent.get_status(), agent.read_log())
    return not (is_protected and agent.check_url("listed-1.example")["status"] == "listed")


run_scenario(test_range)
