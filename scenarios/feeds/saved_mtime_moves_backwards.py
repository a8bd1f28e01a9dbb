"""PUB12, DUR10: a file with unchanged entries and an older mtime lowers the saved mtime, so a standby's old copy is applied.

Control: the active publisher's file keeps its mtime, and the standby's copy is `outdated`.
"""

import time

from harness.feed_cluster import FeedCluster
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, run_scenario


def test_scenario():
    cluster = FeedCluster()
    cluster.start_cluster()
    base, recent = create_hosts("base", 500), create_hosts("recent", 50)
    cluster.write_feed("a.txt", base, wait=False, publisher_index=1, modification_time=time.time() - 3600)
    cluster.write_feed("a.txt", recent + base)
    if not IS_CONTROL:
        cluster.write_feed("a.txt", recent + base, modification_time=time.time() - 7200)
    assert cluster.count_listed(recent) == len(recent)
    cluster.stop_publisher()
    cluster.start_publisher(1)
    cluster.wait_for_poll()
    faults, listed_count = cluster.get_faults(), cluster.count_listed(recent)
    return listed_count < len(recent), f"{listed_count} of {len(recent)} newer entries are listed; faults: {faults}"


run_scenario(test_scenario)
