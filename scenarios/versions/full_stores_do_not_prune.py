"""DUR9, AVA2: stores whose disks are full of versions past their retention prune them, and versions continue.

All three disks of one operator have the same size, so they fill together. With --control they are large.
"""

import os
import time

from harness.disks import mount_tmpfs
from harness.scenario import IS_CONTROL, print_log, run_scenario
from harness.store_cluster import STORES, StoreCluster

RETENTION_SECONDS = 40


def test_scenario():
    cluster = StoreCluster(["generation.min_version_interval_ms=100", f"retention_seconds={RETENTION_SECONDS}"])
    for name in STORES[:3]:
        mount_tmpfs(cluster.get_data_directory(name), "30m" if IS_CONTROL else "1500k")
    cluster.start_with_list()
    for _ in range(60):
        records = {f"churn-{index}.example": os.urandom(100).hex() for index in range(100)}
        if cluster.run_record_update(records, timeout_seconds=5).returncode != 0:
            break
    print_log(f"a-store-0 has the versions 1 to {cluster.get_version('a-store-0')}")
    time.sleep(2 * RETENTION_SECONDS)
    if cluster.run_record_update({"later.example": "later"}, timeout_seconds=20).returncode == 0:
        return None
    versions = cluster.list_versions("a-store-0")
    return f"two retention periods later no version can be saved, and a-store-0 keeps {versions[0]} to {versions[-1]}"


run_scenario(test_scenario)
