"""DUR10, docs/versions.md "Agreement": a standby that starts while no publisher leads takes over.

A former leader stays stopped for longer than the retention. Meanwhile all other nodes restart once
with intact disks. With --control they do not.
"""

from harness.scenario import IS_CONTROL, run_scenario, wait_until
from harness.store_cluster import STORES, StoreCluster


def test_scenario() -> str | None:
    settings = ["generation.min_version_interval_ms=100", "retention_seconds=1", "publisher_count=2"]
    cluster = StoreCluster(settings)
    cluster.start_with_list([*STORES, "publisher-0"])
    cluster.publish_records({"second.example": "second"})
    cluster.kill_nodes("publisher-0")
    cluster.start_node("publisher-1")
    cluster.wait_until_ready()
    version = cluster.publish_records({"third.example": "third"}, "publisher-1")
    if not IS_CONTROL:
        names = list(cluster.processes)
        cluster.kill_nodes(*names)
        cluster.start_nodes(*names)
        cluster.wait_until_ready()
    index = 0
    while any(cluster.list_versions(name)[0] <= version for name in STORES):
        index += 1
        cluster.publish_records({f"bulk-{row}.example": f"{index:0150}" for row in range(200)}, "publisher-1")
    cluster.kill_nodes("publisher-1")
    cluster.start_node("publisher-0")
    wait_until(lambda: cluster.is_ready("publisher-0") or cluster.processes["publisher-0"].poll(), 30)
    if cluster.is_ready("publisher-0"):
        return None
    return f"exit_code={cluster.processes['publisher-0'].poll()}: {cluster.read_log('publisher-0').splitlines()[-1]}"


run_scenario(test_scenario)
