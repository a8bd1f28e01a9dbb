# expected-failure: 2206
# seconds: 90
"""AVA2, DUR3 (bug 2206): versions resume beside one disk from before a restore, whose numbers have jumped since the backup.

After the restore, three stores lose their disks, a-store-0 returns to its earlier one, and the intact publisher restarts.
With --control that disk is empty too.
"""

import shutil
import time
from pathlib import Path

from common import IS_CONTROL, STORES, Cluster, log_message, run_checked, run_test, wait_until

PUBLISHER_NAME, OLD_NAME = "publisher-0", "a-store-0"
REPLICAS = [*STORES, PUBLISHER_NAME]
EMPTY_NAMES = ["a-store-1", "b-store-0", "b-store-1"]


def run_scenario(root: Path) -> str | None:
    cluster = Cluster(root, ["generation.min_version_interval_ms=100"])

    def stop_replicas(names: list[str]) -> None:
        wait_until(lambda: len(set(map(cluster.get_version, REPLICAS))) == 1, 20, "a node lags")
        time.sleep(1.5)
        for name in names:
            cluster.stop_node(name)

    def supervise_replicas() -> bool:
        for name in REPLICAS:
            if cluster.processes[name].poll() is not None:
                cluster.start_node(name)
        return all(map(cluster.is_ready, REPLICAS))

    cluster.start_with_list(REPLICAS)
    run_checked("export", "--config", cluster.get_config(PUBLISHER_NAME), "--seed-file", root / "backup")
    stop_replicas(REPLICAS)
    cluster.start_nodes(REPLICAS)
    cluster.wait_until_ready()
    cluster.publish_update({"lost.example": "lost"})
    stop_replicas(REPLICAS)
    shutil.copytree(cluster.get_data_directory(OLD_NAME), root / OLD_NAME)
    for name in REPLICAS:
        cluster.erase_data(name)
        shutil.copy(root / "backup", cluster.get_data_directory(name) / "seed")
    cluster.start_nodes(REPLICAS)
    cluster.wait_until_ready()
    cluster.publish_update({"confirmed.example": "confirmed"})

    stop_replicas([OLD_NAME, *EMPTY_NAMES, PUBLISHER_NAME])
    for name in [OLD_NAME, *EMPTY_NAMES]:
        cluster.erase_data(name)
    if not IS_CONTROL:
        shutil.copytree(root / OLD_NAME, cluster.get_data_directory(OLD_NAME), dirs_exist_ok=True)
    cluster.start_nodes([OLD_NAME, *EMPTY_NAMES, PUBLISHER_NAME])
    if wait_until(supervise_replicas, 60):
        return None
    log_message(f"versions: { {name: cluster.get_version(name) for name in REPLICAS} }")
    log_message(f"not ready: {[name for name in REPLICAS if not cluster.is_ready(name)]}")
    cluster.stop_node(OLD_NAME)
    cluster.erase_data(OLD_NAME)
    cluster.start_node(OLD_NAME)
    cluster.wait_until_ready()
    return f"the replicas are not ready for 60 s, until {OLD_NAME} is erased by hand"


run_test(run_scenario)
