"""DUR3, DUR9: an empty store does not fetch the retained versions while a sibling with a full disk is far behind.

--control kills the sibling with the full disk before the empty store starts.
"""

from harness.disks import fill_disk, mount_tmpfs
from harness.scenario import IS_CONTROL, run_scenario, wait_or_fail, wait_until
from harness.store_cluster import STORES, StoreCluster


def check_backfill():
    cluster = StoreCluster(["generation.min_version_interval_ms=100", "retention_seconds=2"])
    mount_tmpfs(cluster.get_data_directory("a-store-1"), "8m")
    cluster.start_with_list([*STORES, "publisher-0"])
    fill_disk(cluster.get_data_directory("a-store-1"))

    def publish_versions(letter, small_count):
        """The last version is large enough to get a snapshot."""
        for index in range(small_count):
            cluster.publish_records({f"small-{index}.example": letter})
        return cluster.publish_records({f"bulk-{index}.example": letter * 200 for index in range(700)})

    oldest_snapshot = publish_versions("a", 2)
    publish_versions("b", 20)
    cluster.publish_records({"last.example": "last"})
    wait_or_fail(
        lambda: cluster.list_versions("a-store-0")[0] == oldest_snapshot, 10, "a-store-0 has not pruned version 1"
    )
    if IS_CONTROL:
        cluster.kill_nodes("a-store-1")
    cluster.kill_nodes("a-store-2")
    cluster.erase_data("a-store-2")
    cluster.start_node("a-store-2")
    cluster.wait_until_ready(["a-store-2"])
    expected = cluster.list_versions("a-store-0")
    if not wait_until(lambda: set(cluster.list_versions("a-store-2")) >= set(expected), 30):
        return f"a-store-2 is ready with versions {cluster.list_versions('a-store-2')} after 30 s; a-store-0 retains {expected[0]} to {expected[-1]}"


run_scenario(check_backfill, 170)
