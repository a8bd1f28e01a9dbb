"""PUB12 ("outdated: it is older than the published one"), DUR10: while a feed is held, a standby applies its older file,
which removes the entries that the held file has added. Control: the newest file keeps its former end, so it is not held.
"""

import time

from harness.feed_cluster import FeedCluster
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, run_scenario


def test_scenario():
    cluster = FeedCluster()
    cluster.start_cluster()
    base, recent, now = create_hosts("base", 1000), create_hosts("recent", 150), time.time()
    cluster.write_feed("a.txt", base, modification_time=now - 7200)
    cluster.write_feed("a.txt", ["early.example"] + base, wait=False, publisher_index=1, modification_time=now - 7000)
    cluster.write_feed("a.txt", recent + ["early.example"] + (base[10:] if IS_CONTROL else base[:-10]))
    cluster.get_faults()
    assert cluster.count_listed(recent) == len(recent)
    cluster.stop_publisher()
    cluster.start_publisher(1)
    cluster.wait_for_poll()
    faults, listed_count = cluster.get_faults(), cluster.count_listed(recent)
    return listed_count < len(recent), f"{listed_count} of {len(recent)} newer entries are listed; faults: {faults}"


run_scenario(test_scenario)
