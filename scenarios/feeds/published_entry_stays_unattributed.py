"""PUB14: an entry of publish that no feed has is not manual if the list already has it. Control: it is not in the first list."""

from harness.feed_cluster import FeedCluster, write_file
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, run_scenario


def test_scenario():
    cluster = FeedCluster()
    base = create_hosts("base", 10)
    cluster.start_cluster("--list", write_file("first.txt", base + ([] if IS_CONTROL else ["manual.example"])))
    cluster.import_feed("a.txt", base)
    cluster.publish_lines(base + ["manual.example"])
    cluster.import_feed("a.txt", ["manual.example"] + base)
    cluster.import_feed("a.txt", base)
    record = cluster.get_record("manual.example/")
    return not record, f"record of the published entry: {record}"


run_scenario(test_scenario)
