# variant: --split
"""OPS8, DUR3 (bugs 1443, 1300): the nodes agree on one history if all of them restart during a restore's first version.

They have saved that version, but have not yet updated their state files. b-store-2 then starts with its disk from
before the restore, which has followed an earlier restore of the backup. With --split there was none, only two stores of
operator a have saved the restore's version, and all other nodes have the files of b-store-2. With --control b-store-2 is empty.
"""

import shutil
import sys
from pathlib import Path

from harness.scenario import IS_CONTROL, run_scenario, wait_until
from harness.store_cluster import REPLICAS, STORES, StoreCluster

SURVIVOR_NAME = "b-store-2"
IS_SPLIT = "--split" in sys.argv


def test_scenario() -> str | None:
    cluster = StoreCluster(["generation.min_version_interval_ms=100"])

    def stop_replicas() -> None:
        cluster.kill_nodes(*REPLICAS)

    def load_disk(name: str, source: Path, pattern: str) -> None:
        """Gives the node the seed file, and the files of source whose names match pattern."""
        cluster.erase_data(name)
        shutil.copy(Path("backup"), cluster.get_data_directory(name) / "seed")
        for path in filter(Path.is_file, source.glob(pattern)):
            shutil.copy(path, cluster.get_data_directory(name))

    def copy_disk(name: str, label: str) -> Path:
        ignore = shutil.ignore_patterns("*.sock")
        return shutil.copytree(cluster.get_data_directory(name), Path(f"{label}-{name}"), ignore=ignore)

    cluster.start_with_list(REPLICAS)
    cluster.publish_records({"backup.example": "backup"})
    cluster.export_backup("backup")
    if not IS_SPLIT:
        stop_replicas()
        cluster.declare_restore(Path("backup"))
        cluster.start_nodes(*REPLICAS)
        cluster.wait_until_ready(REPLICAS)
    cluster.wait_for_common_version(cluster.publish_records({"later.example": "later"}))
    stop_replicas()
    old_disk = copy_disk(SURVIVOR_NAME, "old")
    cluster.declare_restore(Path("backup"))
    cluster.start_nodes(*REPLICAS)
    cluster.wait_for_common_version()
    stop_replicas()
    for name in REPLICAS:
        is_restored = not IS_SPLIT or IS_CONTROL or name in STORES[:2]
        load_disk(name, copy_disk(name, "restored") if is_restored else old_disk, "[0-9h]*")
    cluster.erase_data(SURVIVOR_NAME)
    if not IS_CONTROL:
        shutil.copytree(old_disk, cluster.get_data_directory(SURVIVOR_NAME), dirs_exist_ok=True)
    cluster.start_nodes(*REPLICAS)

    if not wait_until(lambda: all(map(cluster.is_ready, REPLICAS)), 40):
        return f"the nodes stay at the versions {[cluster.get_version(name) for name in REPLICAS]}"
    cluster.publish_records({"new.example": "new"})
    details = cluster.export_details("a-store-0")
    return None if details == {"initial", "backup", "new"} else f"the list has the details {details}"


run_scenario(test_scenario)
