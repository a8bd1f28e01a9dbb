# variant: --case=later_feed
# variant: --case=other_indicator
"""PUB3, PUB10: a revoked STIX indicator in `publish --update` unlists a host that another source reports.

Trigger: an update has a revoked indicator for evil.example, which was never published. Each --case is one other source:
  feed (default): a watched feed lists the host.
  later_feed: a watched feed starts to list the host after the update.
  other_indicator: an earlier update has a valid indicator with another ID for the host.
Expected: the host is `listed`. A revocation ends one indicator, and does so when one file has both.
Broken: the revocation is a permanent manual delete of the entry, and `feeds status` has no fault.
Control: the revoked indicator names another host.
"""

from harness.feed_cluster import FeedCluster
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, get_option, run_scenario


def create_indicator(name: str, host: str, is_revoked: bool = False) -> dict[str, object]:
    pattern = f"[domain-name:value = '{host}']"
    return {"type": "indicator", "id": f"indicator--{name}", "pattern": pattern, "revoked": is_revoked}


def test_scenario() -> tuple[bool, str]:
    cluster, case, base = FeedCluster(), get_option("case", "feed"), create_hosts("base", 200)
    cluster.start_cluster()
    cluster.import_feed("feed.txt", ["evil.example"] * (case == "feed") + base)
    if case == "other_indicator":
        cluster.publish_lines([{"type": "bundle", "objects": [create_indicator("a", "evil.example")]}], "--update")
    host = "other.example" if IS_CONTROL else "evil.example"
    indicators = [create_indicator("b", host, is_revoked=True), create_indicator("c", "new.example")]
    cluster.publish_lines([{"type": "bundle", "objects": indicators}], "--update")
    if case == "later_feed":
        cluster.import_feed("feed.txt", ["evil.example", *base])
    status = cluster.check_url("http://evil.example/")
    return status != "listed", f"evil.example is {status}; faults: {cluster.get_faults()}"


run_scenario(test_scenario)
