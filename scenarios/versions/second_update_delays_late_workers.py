"""docs/versions.md "Live versions" (bug 1442): after a cold start, lookups wait for no queued update.

All nodes restart with intact disks. A large update and then a small one are confirmed before the workers start, so
the stores no longer list the workers' version. With --control the small update is omitted.
With --before the small update is confirmed just before the restart instead, so the workers' disks lack it.
"""

import sys
import time

from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_or_fail
from harness.store_cluster import StoreCluster

IS_BEFORE = "--before" in sys.argv
MAX_OUTAGE_SECONDS = 12


def test_scenario() -> str | None:
    cluster = StoreCluster(["settings.worker_lane_bytes=600", "generation.freshness_ms=600000"], max_records=8000)
    cluster.start_with_list()
    names = list(cluster.processes)
    workers = [name for name in names if "worker" in name]
    records = {f"bulk-{index}.example": f"{index:0150}" for index in range(5000)}

    def is_answering() -> bool:
        return [result["status"] for result in cluster.check_hosts("initial-1.example")] == ["listed"]

    wait_or_fail(is_answering, 30, "no lookup is answered")
    time.sleep(3)
    if IS_BEFORE and not IS_CONTROL:
        cluster.publish_records({"small.example": "small"})
    cluster.kill_nodes(*names)
    cluster.start_nodes(*[name for name in names if name not in workers])
    wait_or_fail(lambda: cluster.get_status("publisher-0"), 30, "publisher-0 does not respond")
    cluster.publish_records(records, timeout_seconds=100)
    if not IS_BEFORE and not IS_CONTROL:
        cluster.publish_records({"small.example": "small"}, timeout_seconds=100)
    time.sleep(1)
    print_log(f"versions={cluster.list_versions('a-store-0')}")
    start_time = time.monotonic()
    cluster.start_nodes(*workers)
    wait_or_fail(is_answering, 200, "no lookup is answered")
    outage_seconds = time.monotonic() - start_time
    print_log(f"outage_seconds={outage_seconds:.0f} {cluster.check_hosts('initial-1.example')[0].get('version')}")
    if outage_seconds > MAX_OUTAGE_SECONDS:
        return f"no lookup was answered for {outage_seconds:.0f} s after the workers' start"
    return None


run_scenario(test_scenario)
