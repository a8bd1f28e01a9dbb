"""PUB14: a confirmed manual delete is not recorded while no feed has the entry. Control: the feed has it at the time of the delete."""

from harness.feed_cluster import FeedCluster
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, run_scenario


def test_scenario():
    cluster = FeedCluster()
    cluster.start_cluster()
    base = create_hosts("base", 10)
    cluster.import_feed("a.txt", ["innocent.example"] + base)
    if not IS_CONTROL:
        cluster.import_feed("a.txt", base)
    cluster.publish_lines([{"op": "delete", "url": "innocent.example"}], "--update")
    cluster.import_feed("a.txt", base)
    cluster.import_feed("a.txt", ["innocent.example"] + base)
    record = cluster.get_record("innocent.example/")
    return bool(record), f"record of the deleted entry: {record}"


run_scenario(test_scenario)
