"""docs/versions.md "Live versions" (bug 1442): lookups use an older version until the workers have the new one.

All nodes restart with intact disks, and a large update is submitted as soon as the publisher accepts it, as a changed
feed file is. With --control it is submitted once the nodes are ready.
"""

import threading
import time

from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_or_fail
from harness.store_cluster import StoreCluster

MAX_OUTAGE_SECONDS = 18


def test_scenario() -> str | None:
    cluster = StoreCluster(["settings.worker_lane_bytes=600", "generation.freshness_ms=600000"], max_records=8000)
    cluster.start_with_list()

    def is_answering() -> bool:
        return [result["status"] for result in cluster.check_hosts("initial-1.example")] == ["listed"]

    wait_or_fail(is_answering, 30, "no lookup is answered")
    time.sleep(3)
    cluster.kill_nodes(*cluster.processes)
    start_time = time.monotonic()
    cluster.start_nodes()
    if IS_CONTROL:
        cluster.wait_until_ready()
    records = {f"bulk-{index}.example": f"{index:0150}" for index in range(5000)}
    wait_or_fail(lambda: cluster.get_status("publisher-0"), 30, "publisher-0 does not respond")
    threading.Thread(target=cluster.publish_records, args=(records, "publisher-0", 100), daemon=True).start()
    wait_or_fail(is_answering, 200, "no lookup is answered")
    outage_seconds = time.monotonic() - start_time
    print_log(f"outage_seconds={outage_seconds:.0f} {cluster.check_hosts('initial-1.example')}")
    return f"no lookup was answered for {outage_seconds:.0f} s" if outage_seconds > MAX_OUTAGE_SECONDS else None


run_scenario(test_scenario)
