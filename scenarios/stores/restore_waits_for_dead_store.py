"""OPS8, AVA2: a restore finishes while one of the six stores is down. With --control all six start."""

from common import IS_CONTROL, STORES, Cluster, log_message, run_checked, run_test, wait_until

REPLICAS = [*STORES, "publisher-0"]


def run_scenario(root):
    cluster = Cluster(root, ["generation.min_version_interval_ms=100", "generation.freshness_ms=20000"])
    cluster.start_with_list()
    run_checked("export", "--config", cluster.get_config("publisher-0"), "--seed-file", root / "backup.seed")
    for name in REPLICAS:
        cluster.stop_node(name)
    cluster.declare_restore(root / "backup.seed")
    started_names = [name for name in REPLICAS if IS_CONTROL or name != "b-store-2"]
    cluster.start_nodes(started_names)
    if wait_until(lambda: all(map(cluster.is_ready, started_names)), 60):
        return None
    log_message(cluster.check_hosts("initial-1.example"))
    cluster.start_node("b-store-2")
    cluster.wait_until_ready(REPLICAS)
    return "the restore made no progress for 60 s, until b-store-2 started"


run_test(run_scenario)
