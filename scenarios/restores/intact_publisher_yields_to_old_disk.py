"""DUR2: no saved version is lost if the publisher has seen the newest version.

A restore uses an older backup, and is repeated with the newer one. Before the next version, the stores lose their disks,
except that b-store-2 returns with its disk from the first restore. The stores start before the publisher, whose disk is
intact. With --one-restore there is only the first restore, and that disk precedes it. With --control it is empty too.
"""

import shutil
import sys
from pathlib import Path

from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until
from harness.store_cluster import REPLICAS, STORES, StoreCluster

SURVIVOR_NAME, PUBLISHER_NAME = "b-store-2", "publisher-0"
HAS_ONE_RESTORE = "--one-restore" in sys.argv


def test_scenario() -> str | None:
    cluster = StoreCluster(["generation.min_version_interval_ms=100"])

    def stop_replicas(version: int) -> None:
        cluster.wait_for_common_version(version)
        cluster.kill_nodes(*REPLICAS)

    def publish_and_back_up(label: str) -> int:
        version = cluster.publish_records({f"{label}.example": label})
        cluster.export_backup(label)
        return version

    def restore_backup(label: str) -> tuple[int, set[str]]:
        """Returns the restore's first version and its details, after all replicas have saved it and have stopped."""
        cluster.declare_restore(Path(label))
        cluster.start_nodes(*REPLICAS)
        version, details = cluster.wait_for_common_version(), cluster.export_details(PUBLISHER_NAME)
        stop_replicas(version)
        return version, details

    def copy_survivor_disk() -> None:
        ignore = shutil.ignore_patterns("*.sock")
        shutil.copytree(cluster.get_data_directory(SURVIVOR_NAME), Path("old-disk"), ignore=ignore)

    cluster.start_with_list(REPLICAS)
    publish_and_back_up("older")
    stop_replicas(publish_and_back_up("newer"))
    if not HAS_ONE_RESTORE:
        restore_backup("older")
    copy_survivor_disk()
    saved_version, expected = restore_backup("older" if HAS_ONE_RESTORE else "newer")

    for name in STORES:
        cluster.erase_data(name)
    if not IS_CONTROL:
        shutil.copytree(Path("old-disk"), cluster.get_data_directory(SURVIVOR_NAME), dirs_exist_ok=True)
    cluster.start_nodes(*STORES)
    wait_until(lambda: all(map(cluster.get_version, STORES)), 4)
    cluster.start_node(PUBLISHER_NAME)
    is_ready = wait_until(lambda: all(map(cluster.is_ready, REPLICAS)), 15)
    actual = cluster.export_details(PUBLISHER_NAME)
    print_log(
        f"is_ready={bool(is_ready)} expected={sorted(expected)} actual={sorted(actual or ())} exited={cluster.list_exited_nodes()}"
    )
    if not is_ready or actual != expected or saved_version not in cluster.list_versions(PUBLISHER_NAME):
        return f"the saved version {saved_version} is lost, although the publisher's disk was intact"
    return None


run_scenario(test_scenario)
