"""PRI9 (bug 2340): after a change of network, links have a new port.

The default route has two paths, and flows are hashed by their ports. The second uplink, which carries 15 of 16 flows and
was added after the agent's start, gets another address. With --control the route has only that uplink.
"""

import re
import time
from pathlib import Path

from harness.agent import HostAgent
from harness.cluster import start_placed_cluster
from harness.network import create_client_network
from harness.processes import run_shell, start_process
from harness.scenario import IS_CONTROL, print_log, require, run_scenario, wait_until


def list_source_ports(address: str) -> set[str]:
    return set(re.findall(rf"IP {re.escape(address)}\.(\d+) >", Path("capture.log").read_text()))


def has_bug() -> bool:
    run_shell("ip address add 10.9.0.1/32 dev lo")
    create_client_network("client", 1)
    run_shell("""ip link add uplink2 up type veth peer eth1 netns client
        ip address add 10.9.2.1/24 dev uplink2; ip -n client address add 10.9.2.2/24 dev eth1; ip -n client link set eth1 up
        for prefix in "" "ip netns exec client"; do $prefix sysctl -qw net.ipv4.conf.all.rp_filter=2; done
        ip netns exec client sysctl -qw net.ipv4.fib_multipath_hash_policy=1""")
    start_placed_cluster("10.9.0.1")
    agent = HostAgent("agent", "client", state_directory="state")
    require(wait_until(lambda: agent.is_listed("listed-1.example"), 30), "the agent does not answer")
    start_process("tcpdump -Z root -l -n -i uplink2 udp and dst host 10.9.0.1", "capture.log")
    paths = "via 10.9.2.1" if IS_CONTROL else "nexthop via 10.9.1.1 weight 1 nexthop via 10.9.2.1 weight 15"
    run_shell(f"ip -n client route replace default {paths}")
    require(wait_until(lambda: list_source_ports("10.9.2.2"), 10), "no datagram uses the second uplink")
    time.sleep(3)
    run_shell(f"""ip -n client address flush dev eth1; ip -n client address add 10.9.2.3/24 dev eth1
        ip -n client route replace default {paths}""")
    time.sleep(6)
    old_ports, new_ports = list_source_ports("10.9.2.2"), list_source_ports("10.9.2.3")
    print_log(f"old_ports={sorted(old_ports)} new_ports={sorted(new_ports)}")
    require(new_ports, "no datagram has the new address")
    return bool(old_ports & new_ports)


run_scenario(has_bug)
