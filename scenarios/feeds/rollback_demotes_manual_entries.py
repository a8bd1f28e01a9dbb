"""PUB14: rollback restores manual entries and deletes as temporary overrides, so feeds reset undoes them. Control: no mistaken publish."""

from harness.feed_cluster import FeedCluster
from harness.records import create_hosts, find_version
from harness.scenario import IS_CONTROL, run_scenario


def test_scenario():
    cluster = FeedCluster()
    cluster.start_cluster()
    base = create_hosts("base", 10)
    cluster.import_feed("a.txt", ["innocent.example"] + base)
    version = find_version(
        cluster.publish_lines(
            [
                {"op": "upsert", "url": "manual.example", "threat_type": "malware"},
                {"op": "delete", "url": "innocent.example"},
            ],
            "--update",
        )
    )
    if not IS_CONTROL:
        cluster.publish_lines(["innocent.example"] + base)
    cluster.get_record("manual.example/")
    cluster.log_command("rollback", "--to", version)
    assert cluster.get_record("manual.example/") and not cluster.get_record("innocent.example/")
    cluster.log_command("feeds reset")
    manual, deleted = cluster.get_record("manual.example/"), cluster.get_record("innocent.example/")
    return not manual or bool(deleted), f"manual entry: {manual}; manually deleted entry: {deleted}"


run_scenario(test_scenario)
