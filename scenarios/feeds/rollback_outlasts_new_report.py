"""PUB14: a rollback that restores an entry outlasts a feed's new report with another record, and its withdrawal. Control: no rollback."""

from harness.feed_cluster import FeedCluster
from harness.records import find_version
from harness.scenario import IS_CONTROL, run_scenario


def test_scenario():
    cluster = FeedCluster()
    cluster.start_cluster()
    base = [{"url": "base.example", "threat_type": "malware"}]
    cluster.import_feed("a.jsonl", [{"url": "site.example", "threat_type": "unwanted", "detail": "report 1"}] + base)
    version = find_version(cluster.publish_lines([], "--update", "--allow-empty"))
    cluster.import_feed("a.jsonl", base)
    if not IS_CONTROL:
        cluster.log_command("rollback", "--to", version)
    cluster.import_feed("a.jsonl", [{"url": "site.example", "threat_type": "malware", "detail": "report 2"}] + base)
    reported = cluster.get_record("site.example/")
    cluster.import_feed("a.jsonl", base)
    withdrawn = cluster.get_record("site.example/")
    return reported != ("malware", "report 2") or bool(
        withdrawn
    ), f"after the new report: {reported}; after its withdrawal: {withdrawn}"


run_scenario(test_scenario)
