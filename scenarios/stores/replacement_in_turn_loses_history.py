"""DUR2, DUR9, OPS5: replacing the disks of one store after another, each approved by `status`, loses no saved version.

Both operators do this independently. With --control they also wait for `is_history_complete`.
"""

import os
import select
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from common import (
    IS_CONTROL,
    STORES,
    Cluster,
    HarnessError,
    log_message,
    run_checked,
    run_command,
    run_test,
    wait_until,
)


def replace_disks(cluster, operator):
    for name in (f"{operator}-store-{index}" for index in range(3)):
        verdict = run_command("status", "--dir", cluster.directory, "--wait", 40, name)
        if verdict.returncode != 0:
            log_message(f"{name}: the replacement ends; {verdict.stdout}{verdict.stderr}")
            return
        process = os.pidfd_open(cluster.get_status(name)["pid"])
        signal.pidfd_send_signal(process, signal.SIGTERM)
        wait_until(lambda: select.select([process], [], [], 0)[0], 10, f"{name} does not stop")
        cluster.erase_data(name)
        run_checked("cluster", "start", "--dir", cluster.directory, name)
        wait_until(lambda: cluster.is_ready(name), 60, f"{name} is not ready")

        def get_replica():
            return cluster.get_status(name)["details"]["replica"]

        if IS_CONTROL:
            wait_until(lambda: get_replica()["is_history_complete"], 60, f"{name} lacks history")
        log_message(
            f"{name} is ready with an empty disk; is_history_complete is {get_replica()['is_history_complete']}"
        )


def run_scenario(root):
    cluster = Cluster(
        root,
        ["generation.min_version_interval_ms=100", "publisher_lane_bytes=200000", "settings.worker_lane_bytes=200000"],
        max_records=20000,
    )
    # `status` finds only the processes that `cluster start` has started.
    run_checked("cluster", "start", "--dir", cluster.directory)
    # Large updates cause snapshots, as 512 versions do. The default retention of 7 days covers every version.
    for _ in range(80):
        newest = cluster.publish_update({f"churn-{index}.example": os.urandom(100).hex() for index in range(500)})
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
    lost, rollback = list_lost(), run_command("rollback", "--dir", cluster.directory, "--to", 2)
    return f"no node holds the saved versions {lost[0]} to {lost[-1]} of {newest}; rollback: {rollback.stderr.strip()}"


run_test(run_scenario)
