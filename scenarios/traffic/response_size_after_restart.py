"""B4, PRI2: a frontend sends the same bytes to a client in each tick, except for short handshake replies after its restart.

It has lost the session then, and must amplify nothing. --control leaves out the restart, and so every short reply.
"""

import collections
import time

from harness.agent import wait_for_agents
from harness.capture import read_client_packets, start_capture
from harness.load import LookupCluster
from harness.scenario import IS_CONTROL, run_scenario

# Two handshakes, each with a cookie. The capture has about 40 ticks.
MAX_SHORT_REPLY_COUNT = 0 if IS_CONTROL else 4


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
    [(response_size, _)] = sizes.most_common(1)
    other_sizes = [size for size in sizes.elements() if size != response_size]
    return len(other_sizes) > MAX_SHORT_REPLY_COUNT or any(size > response_size for size in other_sizes)


run_scenario(test_sizes)
