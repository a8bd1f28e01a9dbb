"""DUR2: no saved version is lost if the publisher has seen the newest version.

A version is issued by clocks that are an hour ahead. An earlier backup is restored, after which a record is confirmed.
Then every store gets a backup of that abandoned version, and the publisher keeps its disk. With --control the clocks are correct.
"""

import shutil
import time
from pathlib import Path

from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_or_fail, wait_until
from harness.store_cluster import REPLICAS, STORES, StoreCluster


def test_scenario() -> str | None:
    cluster = StoreCluster(["generation.min_version_interval_ms=100"])

    def stop_replicas(backup_name: str) -> None:
        wait_or_fail(lambda: len(set(map(cluster.get_version, REPLICAS))) == 1, 20, "a node lags")
        time.sleep(1.5)
        cluster.export_backup(backup_name)
        cluster.kill_nodes(*REPLICAS)

    cluster.start_with_list(REPLICAS)
    stop_replicas("first")
    for name in REPLICAS:
        cluster.set_clock_offset(name, 0 if IS_CONTROL else 3600)
    cluster.start_nodes(*REPLICAS)
    cluster.wait_until_ready(REPLICAS)
    stop_replicas("abandoned")
    cluster.environments.clear()
    cluster.declare_restore(Path("first"))
    cluster.start_nodes(*REPLICAS)
    cluster.wait_until_ready(REPLICAS)
    version = cluster.publish_records({"confirmed.example": "confirmed"})
    stop_replicas("unused")

    for name in STORES:
        cluster.erase_data(name)
        shutil.copy(Path("abandoned"), cluster.get_data_directory(name) / "seed")
    cluster.start_nodes(*REPLICAS)
    is_ready = wait_until(lambda: all(map(cluster.is_ready, REPLICAS)), 30)
    print_log(f"is_ready={is_ready} exited={cluster.list_exited_nodes()}")
    has_version = all("confirmed" in (cluster.export_details(name, version) or ()) for name in REPLICAS)
    return None if is_ready and has_version else f"the nodes have not continued from the confirmed version {version}"


run_scenario(test_scenario)
