"""DUR10, PUB12: a feed directory that is restored with `cp -r` reverts the list to the backup, without a fault.

The runbook asks only for the same file names. Control: `cp -a`, which keeps the mtimes.
"""

import subprocess

from harness.feed_cluster import FeedCluster, compress_lines
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, run_scenario


def test_scenario():
    cluster = FeedCluster()
    cluster.start_cluster()
    base, recent = create_hosts("base", 100), create_hosts("recent", 1500)
    cluster.write_feed("a.txt.gz", compress_lines(["innocent.example"] + base))
    subprocess.run(["cp", "-a", cluster.feed_directories[0], "backup"], check=True)
    cluster.write_feed("a.txt.gz", compress_lines(base + recent))
    assert cluster.count_listed(recent + ["innocent.example"]) == len(recent)
    cluster.stop_publisher()
    subprocess.run(["cp", "-a" if IS_CONTROL else "-r", "backup/.", cluster.feed_directories[1]], check=True)
    cluster.start_publisher(1)
    cluster.wait_for_poll()
    faults = cluster.get_faults()
    listed_count, status = cluster.count_listed(recent), cluster.check_url("innocent.example")
    return (
        listed_count < len(recent) or status == "listed",
        f"{listed_count} of {len(recent)} later entries are listed, the withdrawn entry is {status}; faults: {faults}",
    )


run_scenario(test_scenario)
