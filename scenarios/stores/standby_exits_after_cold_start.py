"""DUR10, docs/versions.md "Agreement": a standby that starts while no publisher leads takes over.

A former leader stays stopped for longer than the retention. Meanwhile all other nodes restart once
with intact disks. With --control they do not.
"""

from pathlib import Path

from common import IS_CONTROL, STORES, Cluster, run_test, wait_until


def run_scenario(root: Path) -> str | None:
    settings = ["generation.min_version_interval_ms=100", "retention_seconds=1", "publisher_count=2"]
    cluster = Cluster(root, settings)
    cluster.start_with_list([*STORES, "publisher-0"])
    cluster.publish_update({"second.example": "second"})
    cluster.stop_node("publisher-0")
    cluster.start_node("publisher-1")
    cluster.wait_until_ready()
    version = cluster.publish_update({"third.example": "third"}, "publisher-1")
    if not IS_CONTROL:
        names = list(cluster.processes)
        for name in names:
            cluster.stop_node(name)
        cluster.start_nodes(names)
        cluster.wait_until_ready()
    index = 0
    while any(cluster.list_versions(name)[0] <= version for name in STORES):
        index += 1
        cluster.publish_update({f"bulk-{row}.example": f"{index:0150}" for row in range(200)}, "publisher-1")
    cluster.stop_node("publisher-1")
    cluster.start_node("publisher-0")
    wait_until(lambda: cluster.is_ready("publisher-0") or cluster.processes["publisher-0"].poll(), 30)
    if cluster.is_ready("publisher-0"):
        return None
    return f"exit_code={cluster.processes['publisher-0'].poll()}: {cluster.read_log('publisher-0').splitlines()[-1]}"


run_test(run_scenario)
