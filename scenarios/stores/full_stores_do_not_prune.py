"""DUR9, AVA2: stores whose disks are full of versions past their retention prune them, and versions continue.

All three disks of one operator have the same size, so they fill together. With --control they are large.
"""

import os
import time

from common import IS_CONTROL, STORES, Cluster, log_message, mount_tmpfs, run_test

RETENTION_SECONDS = 40


def run_scenario(root):
    cluster = Cluster(root, ["generation.min_version_interval_ms=100", f"retention_seconds={RETENTION_SECONDS}"])
    for name in STORES[:3]:
        mount_tmpfs(cluster.get_data_directory(name), "30m" if IS_CONTROL else "1500k")
    cluster.start_with_list()
    for _ in range(60):
        records = {f"churn-{index}.example": os.urandom(100).hex() for index in range(100)}
        if cluster.run_update(records, timeout_seconds=5).returncode != 0:
            break
    log_message(f"a-store-0 has the versions 1 to {cluster.get_version('a-store-0')}")
    time.sleep(2 * RETENTION_SECONDS)
    if cluster.run_update({"later.example": "later"}, timeout_seconds=20).returncode == 0:
        return None
    versions = cluster.list_versions("a-store-0")
    return f"two retention periods later no version can be saved, and a-store-0 keeps {versions[0]} to {versions[-1]}"


run_test(run_scenario)
