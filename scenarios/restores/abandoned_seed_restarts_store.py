"""OPS8, docs/operations.md "Restore": a store that returns with its earlier disk refills by itself.

b-store-2 fails just after it has imported a backup. The others then repeat the restore with an earlier backup, and
continue without it. With --control they repeat it with the same backup.
"""

from pathlib import Path

from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_or_fail, wait_until
from harness.store_cluster import REPLICAS, STORES, StoreCluster

FAILED_NAME = "b-store-2"


def test_scenario() -> str | None:
    cluster = StoreCluster(["generation.min_version_interval_ms=100"])
    cluster.start_with_list(REPLICAS)
    for backup in ("earlier", "later"):
        cluster.publish_records({f"{backup}.example": backup})
        cluster.export_backup(backup)

    def install_backup(names: list[str], backup: str) -> None:
        cluster.kill_nodes(*cluster.processes)
        cluster.declare_restore(Path(backup), names)

    install_backup(REPLICAS, "later")
    cluster.start_nodes(*STORES)
    wait_or_fail(lambda: cluster.get_version(FAILED_NAME), 30, f"{FAILED_NAME} has not imported the backup")
    other_names = [name for name in REPLICAS if name != FAILED_NAME]
    install_backup(other_names, "later" if IS_CONTROL else "earlier")
    cluster.start_nodes(*other_names)
    cluster.wait_until_ready()
    cluster.start_node(FAILED_NAME)
    version = max(map(cluster.get_version, other_names))
    is_ready = wait_until(lambda: cluster.is_ready(FAILED_NAME) and cluster.get_version(FAILED_NAME) >= version, 20)
    print_log(f"files={[path.name for path in cluster.get_data_directory(FAILED_NAME).iterdir()]}")
    return None if is_ready else f"{FAILED_NAME} has not reached version {version}"


run_scenario(test_scenario)
