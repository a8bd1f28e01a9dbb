"""PUB9: after an empty file, a feed that had 10 entries may grow to any size without a fault.

Control: no empty file lies between the two.
"""

from harness.feed_cluster import FeedCluster
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, run_scenario


def test_scenario():
    cluster = FeedCluster()
    cluster.start_cluster()
    cluster.write_feed("a.txt", create_hosts("base", 10))
    if not IS_CONTROL:
        cluster.write_feed("a.txt", [])
        cluster.log_command("feeds accept", "a.txt")
    innocent = create_hosts("innocent", 3000)
    cluster.write_feed("a.txt", innocent)
    faults = cluster.get_faults()
    cluster.check_url(innocent[0])
    listed_count = cluster.count_listed(innocent)
    return listed_count > 0, f"{listed_count} of {len(innocent)} entries of the grown file are listed; faults: {faults}"


run_scenario(test_scenario)
