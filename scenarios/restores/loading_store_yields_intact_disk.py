"""DUR2: no saved version is lost if one operator has at most one old or empty disk.

A restore uses an older backup, and is repeated with the newer one. Before the next version, every node but a-store-0 and
a-store-1 loses its disk, and copies the disk of b-store-2 from the first restore. The two intact stores then start, and
take a moment to read their files. With --one-restore there is only the first restore, and that disk precedes it.
With --control the two stores have read their files before they hear a peer. With --fast-disk they read without delay.
"""

import shutil
import signal
import sys
import time
from pathlib import Path

from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_or_fail, wait_until
from harness.store_cluster import REPLICAS, STORES, StoreCluster

SURVIVOR_NAME, PUBLISHER_NAME = "b-store-2", "publisher-0"
INTACT_NAMES = STORES[:2]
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
        time.sleep(1.5)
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

    other_names = [name for name in REPLICAS if name not in INTACT_NAMES]
    for name in other_names:
        cluster.erase_data(name)
    shutil.copytree(Path("old-disk"), cluster.get_data_directory(SURVIVOR_NAME), dirs_exist_ok=True)
    cluster.start_nodes(*other_names)
    wait_or_fail(lambda: all(map(cluster.list_versions, other_names)), 20, "an empty node has no version")
    if IS_CONTROL:
        for name in other_names:
            cluster.processes[name].send_signal(signal.SIGSTOP)
    for name in INTACT_NAMES:
        # A delay of each directory listing stands for the 10 s that a store needs to load the full list.
        delay = ["strace", "-f", "-qq", "-o", "/dev/null", "--seccomp-bpf", "-e", "trace=getdents64"]
        delay += ["-e", "inject=getdents64:delay_enter=200000"]
        cluster.start_node(name, [] if "--fast-disk" in sys.argv else delay)
    if IS_CONTROL:
        wait_or_fail(
            lambda: all(map(cluster.get_version, INTACT_NAMES)), 20, "an intact store has not loaded its files"
        )
        time.sleep(1)
        for name in other_names:
            cluster.processes[name].send_signal(signal.SIGCONT)
    is_ready = wait_until(lambda: all(map(cluster.is_ready, REPLICAS)), 20)
    exited_names = cluster.list_exited_nodes()
    actual = cluster.export_details(INTACT_NAMES[0], cluster.list_versions(INTACT_NAMES[0])[-1]) or set()
    print_log(f"is_ready={bool(is_ready)} expected={sorted(expected)} actual={sorted(actual)} exited={exited_names}")
    if not is_ready or actual != expected:
        return f"an intact store has abandoned the saved version {saved_version}"
    return None


run_scenario(test_scenario)
