# expected-failure: 409
"""B4, PRI2: a running frontend sends the same bytes to a client in each tick. --control leaves out its restart."""

import collections
import struct
import sys
import time

from common import IS_CONTROL, Cluster

cluster = Cluster("sizes", "--profile fleet --tick-ms 500 --clients 50 --synthetic 100 --worker-threads 1")
time.sleep(4)
capture = cluster.start_capture(f"udp src port {cluster.get_ports('a-frontend-0')[0]}")
time.sleep(3)
if not IS_CONTROL:
    cluster.kill_nodes("a-frontend-0")
    cluster.start_nodes("a-frontend-0")
time.sleep(18)
capture.terminate()
capture.wait()
data = open(f"{cluster.directory}/capture.pcap", "rb").read()[24:]
sizes = collections.Counter(
    struct.unpack_from(">H", data, offset + 54)[0] - 8 for offset in range(0, len(data) - 57, 58)
)
assert sum(sizes.values()) > 20
print("datagram counts by payload size:", dict(sizes))
print("RESULT:", "bug shown" if len(sizes) > 1 else "promise holds")
sys.exit(int(len(sizes) > 1))
