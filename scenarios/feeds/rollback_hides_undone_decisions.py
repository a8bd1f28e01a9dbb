"""PUB2: `rollback` ends later manual decisions that neither its dry run nor its result names.

Trigger: after version N, `publish --update` pins an entry that a feed has, and deletes a false positive that a feed has added.
An unrelated bad update is then rolled back to N. Later the feed drops the first, and another feed reports the second.
Expected: `--dry-run` "names what it undoes", so it names both decisions, or they stay.
Broken: it names only the bad update. The pinned entry later leaves the list, and the deleted false positive returns.
Control: the rollback returns to the version after the decisions.
"""

from harness.maintained_cluster import MaintainedCluster
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, run_scenario


def test_scenario():
    cluster, base = MaintainedCluster(), create_hosts("base", 100)
    pinned = {"url": "pinned.example", "threat_type": "phishing"}
    rows = [{"url": host, "threat_type": "malware"} for host in ["shop.example", *base]]
    cluster.deliver_feed("a.jsonl", [pinned] + rows[1:])
    cluster.start_cluster()
    target_version = cluster.wait_for_count(base, 100)
    cluster.deliver_feed("a.jsonl", [pinned] + rows)
    cluster.wait_for_count(["shop.example"], 1)
    cluster.publish_update([pinned, {"op": "delete", "url": "shop.example"}])
    target_version = cluster.read_list()[0] if IS_CONTROL else target_version
    cluster.deliver_feed("b.txt", ["wrong.example"])
    cluster.wait_for_count(["wrong.example"], 1)
    result = cluster.run_at(None, "rollback", "--to", target_version, "--dry-run")
    cluster.run_at(None, "rollback", "--to", target_version)
    cluster.deliver_feed("a.jsonl", rows)
    cluster.deliver_feed("b.txt", ["shop.example", "marker.example"])
    cluster.wait_for_count(["marker.example"], 1)
    cluster.wait_for_polls(1)
    expected = {"pinned.example": "listed", "shop.example": "not_listed"}
    undone = [host for host, status in expected.items() if cluster.check_url(f"http://{host}/") != status]
    unnamed = [host for host in undone if host not in result.stdout + result.stderr]
    return bool(unnamed), f"undone and not named: {unnamed}"


run_scenario(test_scenario)
