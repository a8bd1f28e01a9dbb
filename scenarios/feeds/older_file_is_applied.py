"""PUB12 ("outdated: the file is older than the published one ... and is ignored"): only a publisher that has just started ignores it.

A download from a lagging mirror removes newer entries without a fault. Control: the publisher restarts with that file.
"""

import time

from harness.feed_cluster import FeedCluster, compress_lines
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, run_scenario


def test_scenario():
    cluster = FeedCluster()
    cluster.start_cluster()
    base, recent = create_hosts("base", 500), create_hosts("recent", 1000)
    cluster.write_feed("a.txt.gz", compress_lines(recent + base))
    assert cluster.count_listed(recent) == len(recent)
    if IS_CONTROL:
        cluster.stop_publisher()
    cluster.write_feed("a.txt.gz", compress_lines(base), wait=False, modification_time=time.time() - 86400)
    if IS_CONTROL:
        cluster.start_publisher()
    cluster.wait_for_poll()
    faults = cluster.get_faults()
    listed_count = cluster.count_listed(recent)
    return listed_count < len(recent), f"{listed_count} of {len(recent)} newer entries are listed; faults: {faults}"


run_scenario(test_scenario)
