# seconds: 60
"""DUR2: no saved version is lost if the publisher has seen the newest version.

A cold start has clocks that are an hour ahead, so its jump exceeds the numbers of the later restore, after which a record
is confirmed. Then every store gets a backup of that jump, and the publisher keeps its disk.
With --control the clocks are correct.
"""

import shutil
import time
from pathlib import Path

from common import IS_CONTROL, STORES, Cluster, log_message, run_checked, run_test, wait_until

REPLICAS = [*STORES, "publisher-0"]


def run_scenario(root: Path) -> str | None:
    cluster = Cluster(root, ["generation.min_version_interval_ms=100"])

    def stop_replicas(backup_name: str) -> None:
        wait_until(lambda: len(set(map(cluster.get_version, REPLICAS))) == 1, 20, "a node lags")
        time.sleep(1.5)
        run_checked("export", "--config", cluster.get_config("publisher-0"), "--seed-file", root / backup_name)
        for name in REPLICAS:
            cluster.stop_node(name)

    def restore_nodes(names: list[str], backup_name: str) -> None:
        for name in names:
            cluster.erase_data(name)
            shutil.copy(root / backup_name, cluster.get_data_directory(name) / "seed")
        cluster.start_nodes(names)

    cluster.start_with_list(REPLICAS)
    stop_replicas("first")
    for name in REPLICAS:
        cluster.set_clock_offset(name, 0 if IS_CONTROL else 3600)
    cluster.start_nodes(REPLICAS)
    cluster.wait_until_ready(REPLICAS)
    stop_replicas("jump")
    cluster.environments.clear()
    restore_nodes(REPLICAS, "first")
    cluster.wait_until_ready(REPLICAS)
    version = cluster.publish_update({"confirmed.example": "confirmed"})
    stop_replicas("unused")

    restore_nodes(STORES, "jump")
    cluster.start_node("publisher-0")
    if not wait_until(cluster.processes["publisher-0"].poll, 15):
        return None
    log_message(cluster.read_log("publisher-0").splitlines()[-1])
    return f"the intact publisher has abandoned the confirmed version {version}"


run_test(run_scenario)
