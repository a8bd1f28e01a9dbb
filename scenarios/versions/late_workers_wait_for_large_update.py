"""docs/versions.md "Live versions" (bug 1442): after a cold start, lookups wait for no queued update.

All nodes restart with intact disks, and a large update is submitted as soon as the publisher accepts it. The workers
start 7 s after the other nodes. With --control the update is submitted once the workers are ready.
With --confirmed the update is confirmed just before the restart, and the workers start with the other nodes.
"""

import sys
import threading
import time

from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_or_fail
from harness.store_cluster import StoreCluster

IS_CONFIRMED = "--confirmed" in sys.argv
WORKER_DELAY_SECONDS = 0 if IS_CONFIRMED else 7
MAX_OUTAGE_SECONDS = 12


def test_scenario() -> str | None:
    cluster = StoreCluster(["settings.worker_lane_bytes=600", "generation.freshness_ms=600000"], max_records=8000)
    cluster.start_with_list()
    names = list(cluster.processes)
    workers = [name for name in names if "worker" in name]
    records = {f"bulk-{index}.example": f"{index:0150}" for index in range(5000)}

    def is_answering() -> bool:
        return [result["status"] for result in cluster.check_hosts("initial-1.example")] == ["listed"]

    def submit_update() -> None:
        wait_or_fail(lambda: cluster.get_status("publisher-0"), 30, "publisher-0 does not respond")
        threading.Thread(target=cluster.publish_records, args=(records, "publisher-0", 100), daemon=True).start()

    wait_or_fail(is_answering, 30, "no lookup is answered")
    time.sleep(3)
    if IS_CONFIRMED:
        cluster.publish_records(records)
    cluster.kill_nodes(*names)
    cluster.start_nodes(*[name for name in names if name not in workers])
    if not IS_CONTROL and not IS_CONFIRMED:
        submit_update()
    time.sleep(WORKER_DELAY_SECONDS)
    start_time = time.monotonic()
    cluster.start_nodes(*workers)
    if IS_CONTROL:
        cluster.wait_until_ready(workers)
        submit_update()
    wait_or_fail(is_answering, 200, "no lookup is answered")
    outage_seconds = time.monotonic() - start_time
    print_log(f"outage_seconds={outage_seconds:.0f} {cluster.check_hosts('initial-1.example')[0].get('version')}")
    if outage_seconds > MAX_OUTAGE_SECONDS:
        return f"no lookup was answered for {outage_seconds:.0f} s after the workers' start"
    return None


run_scenario(test_scenario)
