"""AVA11: a client closes its streams when UDP works again. --control blocks UDP once instead of twice."""

import sys

from common import IS_CONTROL, Cluster, apply_firewall_rules, wait_until

cluster = Cluster("streams", "--profile fleet --tick-ms 500 --clients 50 --synthetic 100 --worker-threads 1")
name = cluster.add_agent(0)
assert wait_until(lambda: cluster.is_ready(name), 30) is not None
for index in range(1 if IS_CONTROL else 2):
    apply_firewall_rules("udp sport 15000 drop")
    assert wait_until(lambda: cluster.get_details(name).get("stream_count") == 4, 20) is not None
    apply_firewall_rules()
    close_seconds = wait_until(lambda: cluster.get_details(name).get("stream_count") == 0, 30)
    print(f"UDP outage {index + 1}: seconds until the streams closed (None: over 30 s, 60 ticks): {close_seconds}")
print("RESULT:", "bug shown" if close_seconds is None else "promise holds")
sys.exit(int(close_seconds is None))
