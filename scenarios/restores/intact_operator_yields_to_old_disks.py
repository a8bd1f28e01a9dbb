"""DUR2: no saved version is lost if a correct operator has at most one old or empty disk.

During a cold start a-store-2 is down and the clocks of operator b are an hour ahead.
All nodes are later restored from an earlier backup with correct clocks, and a record is confirmed. Then operator b and the
publisher return to their disks from before the restore, and all nodes restart. Operator a keeps all three disks.
With --control the clocks are correct.
"""

import shutil
import time
from pathlib import Path

from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_or_fail, wait_until
from harness.store_cluster import REPLICAS, STORES, StoreCluster

PUBLISHER_NAME = "publisher-0"
INTACT_NAMES, REVERTED_NAMES = REPLICAS[:3], REPLICAS[3:]


def test_scenario() -> str | None:
    cluster = StoreCluster(["generation.min_version_interval_ms=100"])

    def stop_replicas() -> None:
        wait_or_fail(lambda: len(set(map(cluster.get_version, REPLICAS))) == 1, 20, "a node lags")
        time.sleep(1.5)
        cluster.kill_nodes(*REPLICAS)

    cluster.start_with_list(REPLICAS)
    cluster.export_backup("backup")
    stop_replicas()

    for name in STORES[3:]:
        cluster.set_clock_offset(name, 0 if IS_CONTROL else 3600)
    # a-store-2 answers its siblings, which then vote, and is down when the publisher starts.
    cluster.start_nodes(*STORES)
    wait_or_fail(lambda: all(cluster.get_details(name).get("is_voter") for name in STORES), 20, "a store does not vote")
    cluster.kill_nodes("a-store-2")
    time.sleep(2)
    cluster.start_node(PUBLISHER_NAME)
    cluster.wait_until_ready()
    cluster.start_node("a-store-2")
    stop_replicas()
    cluster.environments.clear()
    for name in REVERTED_NAMES:
        shutil.copytree(cluster.get_data_directory(name), Path(name), ignore=shutil.ignore_patterns("*.sock"))

    cluster.declare_restore(Path("backup"))
    cluster.start_nodes(*REPLICAS)
    cluster.wait_until_ready()
    version = cluster.publish_records({"confirmed.example": "confirmed"})
    stop_replicas()

    for name in REVERTED_NAMES:
        cluster.erase_data(name)
        shutil.copytree(Path(name), cluster.get_data_directory(name), dirs_exist_ok=True)
    cluster.start_nodes(*REPLICAS)
    is_ready = wait_until(lambda: all(map(cluster.is_ready, REPLICAS)), 20)
    exited_names = cluster.list_exited_nodes()
    details = cluster.export_details(INTACT_NAMES[0], cluster.list_versions(INTACT_NAMES[0])[-1]) or set()
    print_log(f"is_ready={bool(is_ready)} details={sorted(details)} exited={exited_names}")
    if not is_ready or "confirmed" not in details:
        return f"operator a has abandoned the confirmed version {version}, although its three disks were intact"
    return None


run_scenario(test_scenario)
