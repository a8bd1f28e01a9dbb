"""OPS8, AVA2: a restore finishes while one of the six stores is down. With --control all six start."""

from pathlib import Path

from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until
from harness.store_cluster import REPLICAS, StoreCluster


def test_scenario():
    cluster = StoreCluster(["generation.min_version_interval_ms=100", "generation.freshness_ms=20000"])
    cluster.start_with_list()
    cluster.export_backup("backup.seed")
    cluster.kill_nodes(*REPLICAS)
    cluster.declare_restore(Path("backup.seed"))
    started_names = [name for name in REPLICAS if IS_CONTROL or name != "b-store-2"]
    cluster.start_nodes(*started_names)
    if wait_until(lambda: all(map(cluster.is_ready, started_names)), 60):
        return None
    print_log(cluster.check_hosts("initial-1.example"))
    cluster.start_node("b-store-2")
    cluster.wait_until_ready(REPLICAS)
    return "the restore made no progress for 60 s, until b-store-2 started"


run_scenario(test_scenario)
