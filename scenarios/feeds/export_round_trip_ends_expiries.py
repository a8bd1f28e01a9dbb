"""PUB9, PUB14: after `publish` of the unchanged output of `export --urls`, an expiring `allow` and an expiring entry last for ever.

Trigger: a page of a published host has `allow --expires-in`, and another host `publish --update --expires-in`.
The export is published again, which reports that no record changes.
Expected: both end at their time. Broken: the page stays `not_listed` although it has left the allowlist, and the host stays listed.
Control: the export is not published.
"""

from pathlib import Path

from harness.maintained_cluster import MaintainedCluster
from harness.scenario import IS_CONTROL, run_scenario


def test_scenario():
    cluster = MaintainedCluster()
    cluster.start_cluster()
    cluster.publish_update([{"url": "v.example", "threat_type": "malware"}])
    cluster.publish_update([{"url": "temporary.example", "threat_type": "malware"}], "--expires-in", "15s")
    cluster.run_at(None, "allow", "--expires-in", "15s", "v.example/page")
    Path("export.jsonl").write_text(cluster.run_command("export", "--urls").stdout)
    if not IS_CONTROL:
        cluster.run_at(None, "publish", "export.jsonl")
    cluster.wait_for_polls(10)
    cluster.run_at(None, "allow", "--list")
    statuses = [cluster.check_url(url) for url in ("http://v.example/page", "http://temporary.example/")]
    return statuses != ["listed", "not_listed"], f"{statuses}"


run_scenario(test_scenario)
