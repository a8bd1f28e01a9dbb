"""docs/versions.md "Undeclared rollbacks": only a saved version is evidence of a rollback.

The publisher reaches only a-store-0, from which a-worker-0 fetches the staged version. Then that store loses its disk, and
the worker and the publisher restart. Publication must continue. With --control the worker keeps running.
"""

import signal
import time

from harness.scenario import IS_CONTROL, run_scenario, wait_or_fail
from harness.store_cluster import STORES, StoreCluster

# Longer than a worker's interval between rebases.
STAGING_SECONDS = 15


def test_scenario() -> str | None:
    cluster = StoreCluster()
    cluster.start_with_list()
    cluster.publish_records({"marker.example": "saved"})
    for name in STORES[1:]:
        cluster.processes[name].send_signal(signal.SIGSTOP)
    assert cluster.run_record_update({"marker.example": "unsaved"}, timeout_seconds=STAGING_SECONDS).returncode != 0
    list(map(cluster.kill_nodes, ["publisher-0", "a-store-0"]))
    cluster.erase_data("a-store-0")
    if not IS_CONTROL:
        cluster.kill_nodes("a-worker-0")
        cluster.start_node("a-worker-0")
    time.sleep(2)
    for name in STORES[1:]:
        cluster.processes[name].send_signal(signal.SIGCONT)
    cluster.start_nodes("publisher-0", "a-store-0")
    wait_or_fail(lambda: cluster.get_status("publisher-0"), 30, "publisher-0 does not respond")
    time.sleep(5)
    result = cluster.run_record_update({"marker.example": "later"})
    return f"publish has failed: {result.stderr}" if result.returncode else None


run_scenario(test_scenario)
