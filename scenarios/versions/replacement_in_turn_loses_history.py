"""DUR2, DUR9, OPS5: replacing the disks of one store after another, each approved by `status`, loses no saved version.

Both operators do this independently. With --control they also wait for `is_history_complete`.
"""

import os
import select
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness.scenario import IS_CONTROL, HarnessError, print_log, run_scenario, wait_or_fail, wait_until
from harness.store_cluster import STORES, StoreCluster


def replace_disks(cluster, operator):
    for name in (f"{operator}-store-{index}" for index in range(3)):
        verdict = cluster.run_command("status", "--wait", 40, name, check=False)
        if verdict.returncode != 0:
            print_log(f"{name}: the replacement ends; {verdict.stdout}{verdict.stderr}")
            return
        process = os.pidfd_open(cluster.get_status(name)["pid"])
        signal.pidfd_send_signal(process, signal.SIGTERM)
        wait_or_fail(lambda: select.select([process], [], [], 0)[0], 10, f"{name} does not stop")
        cluster.erase_data(name)
        cluster.run_command("cluster start", name)
        wait_or_fail(lambda: cluster.is_ready(name), 60, f"{name} is not ready")

        def get_replica():
            return cluster.get_status(name)["details"]["replica"]

        if IS_CONTROL:
            wait_or_fail(lambda: get_replica()["is_history_complete"], 60, f"{name} lacks history")
        print_log(f"{name} is ready with an empty disk; is_history_complete is {get_replica()['is_history_complete']}")


def test_scenario():
    cluster = StoreCluster(
        ["generation.min_version_interval_ms=100", "publisher_lane_bytes=200000", "settings.worker_lane_bytes=200000"],
        max_records=20000,
    )
    # `status` finds only the processes that `cluster start` has started.
    cluster.run_command("cluster start")
    # Large updates cause snapshots, as 512 versions do. The default retention of 7 days covers every version.
    for _ in range(80):
        newest = cluster.publish_records({f"churn-{index}.example": os.urandom(100).hex() for index in range(500)})
    time.sleep(2)
    if any(cluster.list_versions(name)[0] != 1 for name in STORES):
        raise HarnessError("a store lacks version 1 before the replacement")
    with ThreadPoolExecutor() as executor:
        list(executor.map(lambda operator: replace_disks(cluster, operator), "ab"))

    def list_lost():
        return sorted(
            set(range(1, newest + 1)).difference(*(cluster.list_versions(name) for name in [*STORES, "publisher-0"]))
        )

    if wait_until(lambda: not list_lost(), 30):
        return None
    lost, rollback = list_lost(), cluster.run_command("rollback", "--to", 2, check=False)
    return f"no node holds the saved versions {lost[0]} to {lost[-1]} of {newest}; rollback: {rollback.stderr.strip()}"


run_scenario(test_scenario)
