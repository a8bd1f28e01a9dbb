"""PUB12 ("while the others continue"): a feed that does not fit in max_records also blocks a feed that only removes an entry.

Control: the first feed's additions fit.
"""

from harness.feed_cluster import FeedCluster
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, run_scenario


def test_scenario():
    cluster = FeedCluster()
    cluster.start_cluster(max_records=2000)
    base = create_hosts("base", 800)
    cluster.write_feed("good.txt", ["innocent.example"] + base, wait=False)
    cluster.write_feed("recent.txt", create_hosts("monday", 1000))
    # The file shrinks, so it adds its entries and removes none.
    cluster.write_feed("recent.txt", create_hosts("tuesday", 100 if IS_CONTROL else 500))
    for withdrawn_count in (0, 1):
        cluster.write_feed("good.txt", base[withdrawn_count:])
    faults = cluster.get_faults()
    status = cluster.check_url("innocent.example")
    return status == "listed", f"the entry that good.txt has withdrawn is {status}; faults: {faults}"


run_scenario(test_scenario)
