# expected-failure: 409
"""B4, PRI2: a running frontend sends the same bytes to a client in each tick. --control leaves out its restart."""

import collections
import time

from harness.agent import wait_for_agents
from harness.capture import read_client_packets, start_capture
from harness.load import LookupCluster
from harness.scenario import IS_CONTROL, run_scenario


def test_sizes():
    cluster = LookupCluster("--profile fleet --tick-ms 500 --clients 50 --synthetic 100")
    wait_for_agents([cluster.add_agent()], 30)
    time.sleep(4)
    capture = start_capture("responses", "lo", 96, f"udp src port {cluster.get_ports('a-frontend-0')[0]}")
    time.sleep(4)
    if not IS_CONTROL:
        cluster.kill_nodes("a-frontend-0")
        cluster.start_nodes("a-frontend-0")
    time.sleep(18)
    capture.terminate()
    capture.wait()
    sizes = collections.Counter(packet.size for packet in read_client_packets("responses.pcap"))
    assert sum(sizes.values()) > 20
    print("datagram counts by payload size:", dict(sizes))
    return len(sizes) > 1


run_scenario(test_sizes)
