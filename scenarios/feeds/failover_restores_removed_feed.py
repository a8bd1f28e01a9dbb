"""PUB12, DUR10: a standby imports its old copy of a feed that `feeds accept` has removed.

Control: the feed is emptied instead of removed, and the same old copy is `outdated`.
"""

import os
import time

from harness.feed_cluster import FeedCluster
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, run_scenario


def test_scenario():
    cluster = FeedCluster()
    cluster.start_cluster()
    base, innocent, download_time = create_hosts("base", 200), create_hosts("innocent", 300), time.time() - 3600
    # Both publishers have the same files with the same mtimes, as after `rsync -a` without `--delete`.
    for publisher_index in (0, 1):
        for name, lines in (("base.txt", base), ("retired.txt", innocent)):
            cluster.write_feed(
                name, lines, wait=False, publisher_index=publisher_index, modification_time=download_time
            )
    cluster.wait_for_poll()
    assert cluster.count_listed(innocent) == len(innocent)
    if IS_CONTROL:
        cluster.write_feed("retired.txt", [])
    else:
        os.remove(cluster.get_feed_path("retired.txt"))
    cluster.log_command("feeds accept", "retired.txt")
    assert cluster.count_listed(innocent) == 0
    cluster.stop_publisher()
    cluster.start_publisher(1)
    cluster.wait_for_poll()
    faults = cluster.get_faults()
    cluster.check_url(innocent[0])
    listed_count = cluster.count_listed(innocent)
    return listed_count > 0, f"{listed_count} of {len(innocent)} removed entries are listed again; faults: {faults}"


run_scenario(test_scenario)
