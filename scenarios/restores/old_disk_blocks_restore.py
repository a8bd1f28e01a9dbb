# variant: --publisher
"""OPS8, docs/operations.md "Restore": a store or publisher that returns with its earlier disk refills (bug 1600).

The disk of b-store-2 is older than the backup, and an earlier restore lies between the two. Its host has missed
`init push --seed`, and starts together with the other nodes. With --publisher it is the disk of publisher-0.
With --control there is no earlier restore.
"""

import shutil
import sys
from pathlib import Path

from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_or_fail, wait_until
from harness.store_cluster import REPLICAS, StoreCluster

RETURNING_NAME = "publisher-0" if "--publisher" in sys.argv else "b-store-2"
RESTORE_TIMEOUT_SECONDS = 20


def test_scenario() -> str | None:
    cluster = StoreCluster(["generation.min_version_interval_ms=100"])
    cluster.start_with_list(REPLICAS)
    first_version = cluster.publish_records({"first.example": "first"})
    wait_or_fail(lambda: cluster.get_version(RETURNING_NAME) >= first_version, 20, f"{RETURNING_NAME} lags")
    data_directory = cluster.get_data_directory(RETURNING_NAME)
    cluster.kill_nodes(RETURNING_NAME)
    shutil.copytree(data_directory, Path("earlier-disk"))
    cluster.start_node(RETURNING_NAME)
    if not IS_CONTROL:
        cluster.kill_nodes(*REPLICAS)
        cluster.run_command("cluster restore")
        cluster.start_nodes(*REPLICAS)
    cluster.wait_until_ready()
    cluster.publish_records({"backup.example": "backup"})
    cluster.export_backup("backup")

    cluster.kill_nodes(*REPLICAS)
    cluster.declare_restore(Path("backup"))
    cluster.erase_data(RETURNING_NAME)
    shutil.copytree(Path("earlier-disk"), data_directory, dirs_exist_ok=True)
    cluster.start_nodes(*REPLICAS)

    if wait_until(lambda: all(map(cluster.is_ready, REPLICAS)), RESTORE_TIMEOUT_SECONDS):
        version = cluster.publish_records({"new.example": "new"})
        has_backup = "backup" in cluster.export_details("publisher-0", version)
        return None if has_backup else f"version {version} lacks the backup's record"
    for name in REPLICAS:
        status = cluster.get_status(name)
        print_log(f"{name}: cause={status.get('cause')} version={status.get('version')}")
    return f"after {RESTORE_TIMEOUT_SECONDS} s the restore has saved no version"


run_scenario(test_scenario)
