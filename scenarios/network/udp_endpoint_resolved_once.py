"""AVA11: a client closes its streams when UDP works, also if the name of a `udp://` endpoint failed to resolve once.

The client has only IPv6, and the name resolves from 3 s after the agent's start, as when DNS comes after the route.
In the control it resolves from the start.
"""

import time
from pathlib import Path

from harness.agent import HostAgent
from harness.cluster import start_placed_cluster
from harness.network import create_client_network
from harness.processes import run_shell
from harness.scenario import IS_CONTROL, print_log, require, run_scenario, wait_until


def has_bug():
    hosts = "127.0.0.1 localhost\nfd00:1::1 frontends.test\n"
    Path("hosts").write_text(hosts if IS_CONTROL else "127.0.0.1 localhost\n")
    Path("nsswitch.conf").write_text("hosts: files\n")
    run_shell(
        "mount --bind hosts /etc/hosts && mount --bind nsswitch.conf /etc/nsswitch.conf && ip address add 10.9.0.1/32 dev lo"
    )
    create_client_network("client", 1, families=(6,))
    start_placed_cluster("10.9.0.1", 'endpoints = ["udp://frontends.test:{port}"]')
    agent = HostAgent("agent", "client")
    time.sleep(3)
    Path("hosts").write_text(hosts)
    require(wait_until(lambda: agent.is_listed("listed-1.example"), 40), "the agent does not answer")
    uses_udp = wait_until(lambda: agent.get_details()["stream_count"] == 0, 90, 1)
    traffic = agent.get_report()["traffic"]
    print_log(
        f"{agent.describe_status()}; UDP datagrams sent {traffic['sent_datagrams']}, send errors {traffic['send_errors']}"
    )
    return not uses_udp


run_scenario(has_bug)
