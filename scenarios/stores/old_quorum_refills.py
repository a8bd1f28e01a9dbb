"""OPS8, DUR3: versions and lookups resume after two stores of an operator return with disks from before a restore.

The publisher restarts with them, so none leads. With --control both disks are empty.
"""

import shutil
import time
from pathlib import Path

from common import IS_CONTROL, STORES, Cluster, run_checked, run_test, wait_until

REPLICAS = [*STORES, "publisher-0"]
RETURNING_NAMES = ["a-store-0", "a-store-1"]


def run_scenario(root: Path) -> str | None:
    cluster = Cluster(root, ["generation.min_version_interval_ms=100", "generation.freshness_ms=20000"])
    cluster.start_with_list()
    run_checked("export", "--config", cluster.get_config("publisher-0"), "--seed-file", root / "backup.seed")
    lost_version = cluster.publish_update({"lost.example": "lost"})
    time.sleep(1)
    for name in REPLICAS:
        cluster.stop_node(name)
        shutil.copytree(cluster.get_data_directory(name), root / "old-disks" / name)
    cluster.declare_restore(root / "backup.seed")
    cluster.start_nodes(REPLICAS)
    cluster.wait_until_ready()
    cluster.publish_update({"restored.example": "restored"})
    cluster.stop_node("publisher-0")
    for name in RETURNING_NAMES:
        cluster.stop_node(name)
        cluster.erase_data(name)
        if not IS_CONTROL:
            shutil.copytree(root / "old-disks" / name, cluster.get_data_directory(name), dirs_exist_ok=True)
    cluster.start_nodes([*RETURNING_NAMES, "publisher-0"])

    if not wait_until(lambda: all(map(cluster.is_ready, REPLICAS)), 60):
        return "the stores and the publisher are not ready after 60 s"
    cluster.publish_update({"later.example": "later"})

    def get_statuses() -> list[str]:
        return [answer["status"] for answer in cluster.check_hosts("restored.example", "later.example", "lost.example")]

    if not wait_until(lambda: get_statuses() == ["listed", "listed", "not_listed"], 60):
        return f"the agent answers {get_statuses()}"
    if IS_CONTROL:
        return None
    cluster.stop_node("a-store-0")
    directory = cluster.get_data_directory("a-store-0")
    next(directory.rename(root / "refilled").glob("abandoned-*")).rename(directory)
    return (
        None
        if "lost" in (cluster.export_details("a-store-0", lost_version) or ())
        else "the moved files are unreadable"
    )


run_test(run_scenario)
