# seconds: 60
"""B4, PRI2, bug 409: with a tick above the deadline, a restarted frontend answers each request with the same datagrams.

--control leaves out its restart.
"""

import struct
import sys
import time

from common import IS_CONTROL, Cluster

TICK_SECONDS = 5

cluster = Cluster(
    "counts", f"--profile fleet --tick-ms {TICK_SECONDS}000 --clients 50 --synthetic 100 --worker-threads 1"
)
time.sleep(2 * TICK_SECONDS)
port = cluster.get_ports("a-frontend-0")[0]
capture = cluster.start_capture(f"udp port {port}")
time.sleep(TICK_SECONDS)
if not IS_CONTROL:
    cluster.kill_nodes("a-frontend-0")
    cluster.start_nodes("a-frontend-0")
time.sleep(5 * TICK_SECONDS)
capture.terminate()
capture.wait()
data = open(f"{cluster.directory}/capture.pcap", "rb").read()[24:]
# The payload sizes of the frontend's datagrams after each request.
ticks = []
for offset in range(0, len(data) - 57, 58):
    source_port, _, size = struct.unpack_from(">HHH", data, offset + 50)
    if source_port != port:
        ticks.append([])
    elif ticks:
        ticks[-1].append(size - 8)
print("payload sizes by tick:", ticks)
# The capture ends within the last tick. At most two have no response because the frontend is dead.
responses = [sizes for sizes in ticks[:-1] if sizes]
assert len(responses) >= 3
is_broken = any(sizes != responses[-1] for sizes in responses) or len(responses) < len(ticks) - 3
print("RESULT:", "bug shown" if is_broken else "promise holds")
sys.exit(int(is_broken))
