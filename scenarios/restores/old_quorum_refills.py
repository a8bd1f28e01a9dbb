"""OPS8, DUR3: versions and lookups resume after two stores of an operator return with disks from before a restore.

The publisher restarts with them, so none leads. With --control both disks are empty.
"""

import shutil
import time
from pathlib import Path

from harness.scenario import IS_CONTROL, run_scenario, wait_until
from harness.store_cluster import REPLICAS, StoreCluster

RETURNING_NAMES = ["a-store-0", "a-store-1"]


def test_scenario() -> str | None:
    cluster = StoreCluster(["generation.min_version_interval_ms=100", "generation.freshness_ms=20000"])
    cluster.start_with_list()
    cluster.export_backup("backup.seed")
    lost_version = cluster.publish_records({"lost.example": "lost"})
    time.sleep(1)
    for name in REPLICAS:
        cluster.kill_nodes(name)
        shutil.copytree(cluster.get_data_directory(name), Path("old-disks") / name)
    cluster.declare_restore(Path("backup.seed"))
    cluster.start_nodes(*REPLICAS)
    cluster.wait_until_ready()
    cluster.publish_records({"restored.example": "restored"})
    cluster.kill_nodes("publisher-0")
    for name in RETURNING_NAMES:
        cluster.kill_nodes(name)
        cluster.erase_data(name)
        if not IS_CONTROL:
            shutil.copytree(Path("old-disks") / name, cluster.get_data_directory(name), dirs_exist_ok=True)
    cluster.start_nodes(*RETURNING_NAMES, "publisher-0")

    if not wait_until(lambda: all(map(cluster.is_ready, REPLICAS)), 60):
        return "the stores and the publisher are not ready after 60 s"
    cluster.publish_records({"later.example": "later"})

    def get_statuses() -> list[str]:
        return [answer["status"] for answer in cluster.check_hosts("restored.example", "later.example", "lost.example")]

    if not wait_until(lambda: get_statuses() == ["listed", "listed", "not_listed"], 60):
        return f"the agent answers {get_statuses()}"
    if IS_CONTROL:
        return None
    cluster.kill_nodes("a-store-0")
    directory = cluster.get_data_directory("a-store-0")
    next(directory.rename(Path("refilled")).glob("abandoned-*")).rename(directory)
    return (
        None
        if "lost" in (cluster.export_details("a-store-0", lost_version) or ())
        else "the moved files are unreadable"
    )


run_scenario(test_scenario)
