"""PRE3: one version issued with the publisher's clock 15 days ahead removes the prefilter deltas before the last snapshot."""

from harness.scenario import IS_CONTROL, run_scenario
from harness.store_cluster import STORES, StoreCluster


def check_retention():
    cluster = StoreCluster(["generation.min_version_interval_ms=100"], ["--prefilter"], max_records=20000)
    cluster.set_clock_offset("publisher-0", 0)
    cluster.start_with_list([*STORES, "publisher-0"])

    def publish_versions(label, version_count):
        for index in range(version_count):
            version = cluster.publish_records({f"{label}-{index}.example": label})
        cluster.wait_for_filter_files(version)
        return {path.name for path in (cluster.directory / "filters").glob("[0-9]*.delta")}

    publish_versions("early", 10)
    # An update of this size gets a prefilter snapshot.
    cluster.publish_records({f"bulk-{index}.example": "bulk" for index in range(15000)})
    expected = publish_versions("late", 2)
    cluster.set_clock_offset("publisher-0", 0 if IS_CONTROL else 15 * 86400)
    publish_versions("ahead", 1)
    cluster.set_clock_offset("publisher-0", 0)
    missing = expected - publish_versions("corrected", 2)
    return (
        f"{len(missing)} of {len(expected)} prefilter deltas are gone within a minute of their creation"
        if missing
        else None
    )


run_scenario(check_retention, 170)
