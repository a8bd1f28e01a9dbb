"""PUB10: after a file that is held as `grown`, the first cut file removes over 100 entries without a confirming file.

Control: no grown file precedes the cut one.
"""

from harness.feed_cluster import FeedCluster
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, run_scenario


def test_scenario():
    cluster = FeedCluster()
    cluster.start_cluster(max_records=40000)
    hosts = create_hosts("base", 1500)
    cluster.write_feed("a.txt", hosts)
    if not IS_CONTROL:
        cluster.write_feed("a.txt", create_hosts("innocent", 31000))
        assert cluster.get_faults()["a.txt"].startswith("grown")
    cluster.write_feed("a.txt", ["new.example"] + hosts[:1200])
    faults = cluster.get_faults()
    listed_count = cluster.count_listed(hosts)
    return listed_count < len(hosts), f"{listed_count} of {len(hosts)} entries are listed; faults: {faults}"


run_scenario(test_scenario)
