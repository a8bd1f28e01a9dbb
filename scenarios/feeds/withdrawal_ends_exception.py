# variant: --case=stix
"""PUB10: a `false positive` row in `publish --update` makes its URL `listed`.

The list has v.example, and a published exception for ok.v.example.
Trigger: an update has the row `ok.v.example,false positive`, or with --case=stix a revoked indicator for that host.
Expected: ok.v.example stays `not_listed`.
Broken: the withdrawal is a delete, a delete ends the exception of its expression, and v.example covers the URL again.
Control: the update withdraws another host.
"""

from harness.feed_cluster import FeedCluster
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, get_option, require, run_scenario

URL = "http://ok.v.example/"


def test_scenario() -> tuple[bool, str]:
    cluster = FeedCluster()
    cluster.start_cluster()
    cluster.publish_lines(["v.example", *create_hosts("base", 200)])
    cluster.publish_lines([{"op": "upsert", "url": "ok.v.example", "exception": True}], "--update")
    require(cluster.check_url(URL) == "not_listed", "the exception has no effect")
    host = "other.example" if IS_CONTROL else "ok.v.example"
    if get_option("case", "csv") == "stix":
        indicators = [
            {"type": "indicator", "id": f"indicator--{name}", "pattern": f"[domain-name:value = '{name}']"}
            for name in ("new.example", host)
        ]
        bundle = {"type": "bundle", "objects": [indicators[0], {**indicators[1], "revoked": True}]}
        cluster.publish_lines([bundle], "--update")
    else:
        cluster.publish_lines(["url,status", "new.example,phishing", f"{host},false positive"], "--update")
    status = cluster.check_url(URL)
    return status != "not_listed", f"{URL} is {status}"


run_scenario(test_scenario)
