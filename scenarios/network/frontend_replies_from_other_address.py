# variant: --ipv6
# variant: --bindv6only
"""AVA11, OPS3: a frontend whose host declares `endpoints` must still serve UDP at its public address.

The host has two addresses on one interface, and the placement names the second. With `endpoints` the frontend binds
[::] and replies from the first address, so the client discards every reply. The control has no `endpoints`.
With `--ipv6` the client has only IPv6, and the endpoint names the host's older IPv6 address (control: its only one).
With `--bindv6only` the host has one address and net.ipv6.bindv6only=1, so [::] receives no IPv4 at all.
"""

import sys

from harness.agent import HostAgent
from harness.cluster import start_placed_cluster
from harness.network import create_client_network
from harness.processes import run_shell
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until


def has_bug():
    is_ipv6 = "--ipv6" in sys.argv
    create_client_network("client", 1, families=(6,) if is_ipv6 else (4,))
    if is_ipv6:
        run_shell("ip address add 10.9.0.1/32 dev lo")
        if not IS_CONTROL:
            run_shell("ip address add fd00:1::3/64 dev client")
        cluster = start_placed_cluster("10.9.0.1", 'endpoints = ["udp://[fd00:1::1]:{port}"]')
    elif "--bindv6only" in sys.argv:
        run_shell(f"sysctl -qw net.ipv6.bindv6only={int(not IS_CONTROL)}")
        cluster = start_placed_cluster("10.9.1.1", 'endpoints = ["wss://10.9.1.1:{port}"]')
    else:
        run_shell("ip address add 10.9.1.10/24 dev client")
        cluster = start_placed_cluster("10.9.1.10", "" if IS_CONTROL else 'endpoints = ["wss://10.9.1.10:{port}"]')
    # Only UDP is under test. In production a frontend takes streams for an eighth of its leases.
    run_shell(
        "nft 'table inet test { chain input { type filter hook input priority 0; iifname client tcp dport 7000-7099 drop; }; }'"
    )
    agent = HostAgent("agent", "client")
    is_answered = wait_until(lambda: agent.is_listed("listed-1.example"), 25)
    capture = run_shell("timeout 10 tcpdump -n -c 6 -i client udp 2>/dev/null | cut -d ' ' -f 3-", check=False).stdout
    print_log(f"datagrams on the client's link:\n{capture}")
    frontends = {
        name: node["report"]["is_ready"] for name, node in cluster.get_launcher_nodes().items() if "frontend" in name
    }
    print_log(f"is_ready: {frontends}")
    print_log(f"agent: {agent.describe_status()}; check: {agent.run_check('listed-2.example')}")
    return not is_answered


run_scenario(has_bug)
