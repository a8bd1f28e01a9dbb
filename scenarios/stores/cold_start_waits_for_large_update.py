"""docs/versions.md "Live versions" (bug 1442): lookups use an older version until the workers have the new one.

All nodes restart with intact disks, and a large update is submitted as soon as the publisher accepts it, as a changed
feed file is. With --control it is submitted once the nodes are ready.
"""

import threading
import time
from pathlib import Path

from common import IS_CONTROL, Cluster, log_message, run_test, wait_until

MAX_OUTAGE_SECONDS = 18


def run_scenario(root: Path) -> str | None:
    cluster = Cluster(root, ["settings.worker_lane_bytes=600", "generation.freshness_ms=600000"], max_records=8000)
    cluster.start_with_list()

    def is_answering() -> bool:
        return [result["status"] for result in cluster.check_hosts("initial-1.example")] == ["listed"]

    wait_until(is_answering, 30, "no lookup is answered")
    time.sleep(3)
    for name in list(cluster.processes):
        cluster.stop_node(name)
    start_time = time.monotonic()
    cluster.start_nodes()
    if IS_CONTROL:
        cluster.wait_until_ready()
    records = {f"bulk-{index}.example": f"{index:0150}" for index in range(5000)}
    wait_until(lambda: cluster.get_status("publisher-0"), 30, "publisher-0 does not respond")
    threading.Thread(target=cluster.publish_update, args=(records, "publisher-0", 100), daemon=True).start()
    wait_until(is_answering, 200, "no lookup is answered")
    outage_seconds = time.monotonic() - start_time
    log_message(f"outage_seconds={outage_seconds:.0f} {cluster.check_hosts('initial-1.example')}")
    return f"no lookup was answered for {outage_seconds:.0f} s" if outage_seconds > MAX_OUTAGE_SECONDS else None


run_test(run_scenario)
