"""B1: `load --publisher-socket` publishes its generated entries to a list that is not the synthetic one.

Control: the same command without updates.
"""

import subprocess

from harness.feed_cluster import FeedCluster
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, run_scenario


def test_scenario():
    cluster = FeedCluster()
    cluster.start_cluster(has_feed_directory=False)
    cluster.publish_lines(create_hosts("real", 500))
    records = cluster.export_records()
    options = (
        ["--clients", 1, "--rate", 1, "--listed-share", 0, "--updated-share", 0]
        if IS_CONTROL
        else ["--clients", 0, "--update-interval-ms", 1000]
    )
    command = [
        "blindlist",
        "load",
        "--client-config",
        f"{cluster.directory}/public/client.toml",
        "--records",
        1000,
        "--duration-ms",
        4000,
        "--changes-per-update",
        20,
        "--publisher-socket",
        f"{cluster.directory}/run/publisher-0.sock",
        *options,
    ]
    result = subprocess.run(list(map(str, command)), capture_output=True, text=True, timeout=120)
    print(f"load -> {result.returncode} {result.stderr.strip()[-400:]}")
    assert "Usage:" not in result.stderr
    changed_count = len({hash for hash, _ in records.items() ^ cluster.export_records().items()})
    return changed_count > 0, f"`load` has changed {changed_count} records of a list of {len(records)}"


run_scenario(test_scenario)
