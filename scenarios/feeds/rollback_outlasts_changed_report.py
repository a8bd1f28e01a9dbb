"""PUB10: an entry that a rollback has removed stays unlisted when its feed changes it.

Trigger: a bad update lists site.example as `unwanted`, and is rolled back. The feed later reports it as `malware` with a new detail.
Expected: it is listed, since a change by `rollback` overrides the feeds until "a feed changes that entry".
Broken: it stays `not_listed`.
Control: another feed makes that report.
"""

from harness.maintained_cluster import MaintainedCluster
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, run_scenario


def test_scenario():
    cluster, hosts = MaintainedCluster(), create_hosts("base", 100)
    base = [{"url": host, "threat_type": "malware"} for host in hosts]
    cluster.deliver_feed("a.jsonl", base)
    cluster.start_cluster()
    target_version = cluster.wait_for_count(hosts, 100)
    cluster.deliver_feed("a.jsonl", [{"url": "site.example", "threat_type": "unwanted"}] + base)
    cluster.wait_for_count(["site.example"], 1)
    cluster.run_at(None, "rollback", "--to", target_version)
    reports = [
        {"url": host, "threat_type": "malware", "detail": "new report"} for host in ("site.example", "marker.example")
    ]
    cluster.deliver_feed("b.jsonl" if IS_CONTROL else "a.jsonl", reports + base)
    cluster.wait_for_count(["marker.example"], 1)
    status = cluster.check_url("http://site.example/")
    return status != "listed", f"site.example is {status}; faults: {cluster.get_faults()}"


run_scenario(test_scenario)
