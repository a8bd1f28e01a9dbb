"""PUB3: an indicator that a watched TAXII page revokes stays listed for as long as the page has `"more": true`.

Trigger: the second page has the same 50 indicators as the first, and one of them is now revoked.
Expected: that host is `not_listed`. The page states the revocation, which no cut can cause, as it states an expiry.
Broken: the host stays `listed`, also after `removal_delay` (2 s here).
Control: the indicator has expired instead.
"""

from harness.feed_cluster import FeedCluster
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, run_scenario
from harness.scripted_server import write_settings


def test_scenario() -> tuple[bool, str]:
    cluster = FeedCluster()
    cluster.start_cluster()
    indicators: list[dict[str, object]] = [
        {"type": "indicator", "id": f"indicator--{host}", "pattern": f"[domain-name:value = '{host}']"}
        for host in create_hosts("a", 50)
    ]
    cluster.import_feed("feed", [{"more": True, "objects": indicators}])
    write_settings(cluster, {"feed": {"removal_delay": "2s"}})
    indicators[7] |= {"valid_until": "2020-01-01T00:00:00Z"} if IS_CONTROL else {"revoked": True}
    cluster.import_feed("feed", [{"more": True, "objects": indicators}])
    cluster.wait_for_poll()
    status = cluster.check_url("http://a-7.example/")
    return status != "not_listed", f"a-7.example is {status}; faults: {cluster.get_faults()}"


run_scenario(test_scenario)
