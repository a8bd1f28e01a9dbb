"""PUB14: a feed replaces a manual record of type other, and its record stays after it drops the entry. Control: type unwanted."""

from harness.feed_cluster import FeedCluster
from harness.scenario import IS_CONTROL, run_scenario


def test_scenario():
    cluster = FeedCluster()
    cluster.start_cluster()
    expected = ("unwanted" if IS_CONTROL else "other", "ticket 17")
    base = [{"url": "base.example", "threat_type": "malware"}]
    cluster.publish_lines(
        [{"op": "upsert", "url": "site.example", "threat_type": expected[0], "detail": expected[1]}], "--update"
    )
    cluster.import_feed("a.jsonl", [{"url": "site.example", "threat_type": "malware", "detail": "feed error"}] + base)
    cluster.import_feed("a.jsonl", base)
    cluster.log_command("feeds which", "site.example", check=False)
    record = cluster.get_record("site.example/")
    return record != expected, f"expected {expected}, observed {record}"


run_scenario(test_scenario)
