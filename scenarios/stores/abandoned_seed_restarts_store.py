# seconds: 90
"""OPS8, docs/operations.md "Restore": a store that returns with its earlier disk restarts and refills by itself.

b-store-2 fails just after it has imported a backup. The others then repeat the restore with an earlier backup, and
continue without it. With --control they repeat it with the same backup. Stores are restarted as by their units.
"""

import shutil
from pathlib import Path

from common import IS_CONTROL, STORES, Cluster, log_message, run_checked, run_test, wait_until

REPLICAS = [*STORES, "publisher-0"]
FAILED_NAME = "b-store-2"


def run_scenario(root: Path) -> str | None:
    cluster = Cluster(root, ["generation.min_version_interval_ms=100"])
    cluster.start_with_list(REPLICAS)
    for backup in ("earlier", "later"):
        cluster.publish_update({f"{backup}.example": backup})
        run_checked("export", "--config", cluster.get_config("publisher-0"), "--seed-file", root / backup)

    def install_backup(names: list[str], backup: str) -> None:
        for name in list(cluster.processes):
            cluster.stop_node(name)
        for name in names:
            cluster.erase_data(name)
            shutil.copy(root / backup, cluster.get_data_directory(name) / "seed")

    install_backup(REPLICAS, "later")
    cluster.start_nodes(STORES)
    wait_until(lambda: cluster.get_version(FAILED_NAME), 30, f"{FAILED_NAME} has not imported the backup")
    other_names = [name for name in REPLICAS if name != FAILED_NAME]
    install_backup(other_names, "later" if IS_CONTROL else "earlier")
    cluster.start_nodes(other_names)
    cluster.wait_until_ready()
    cluster.start_node(FAILED_NAME)
    exit_count = 0

    def supervise_store() -> bool:
        nonlocal exit_count
        if cluster.processes[FAILED_NAME].poll() == 75:
            exit_count += 1
            cluster.start_node(FAILED_NAME)
        return cluster.is_ready(FAILED_NAME)

    is_ready = wait_until(supervise_store, 20)
    log_message(
        f"exit_count={exit_count} files={[path.name for path in cluster.get_data_directory(FAILED_NAME).iterdir()]}"
    )
    return None if is_ready else f"{FAILED_NAME} has exited {exit_count} times and is not ready"


run_test(run_scenario)
