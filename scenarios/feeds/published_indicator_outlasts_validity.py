# variant: --update
"""PUB3: a STIX indicator of `publish` leaves the list at its `valid_until`. Control: it has no `valid_until`, and a delete ends it."""

import datetime
import sys

from harness.feed_cluster import FeedCluster
from harness.scenario import IS_CONTROL, require, run_scenario, wait_until


def create_indicator(host, **members):
    return {"type": "indicator", "pattern": f"[domain-name:value = '{host}']", **members}


def test_scenario():
    cluster = FeedCluster()
    cluster.start_cluster()
    end = datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=20)
    validity = {} if IS_CONTROL else {"valid_until": end.strftime("%Y-%m-%dT%H:%M:%SZ")}
    indicators = [create_indicator("ended.example", **validity), create_indicator("permanent.example")]
    result = cluster.publish_lines(indicators, *["--update"] * ("--update" in sys.argv))
    require('"added":2' in result.stdout, result)
    if IS_CONTROL:
        cluster.publish_lines([{"op": "delete", "url": "ended.example"}], "--update")
    wait_until(lambda: cluster.count_listed(["ended.example"]) == 0, 60, 1)
    statuses = [cluster.check_url(host) for host in ("ended.example", "permanent.example")]
    return statuses != ["not_listed", "listed"], f"{statuses}"


run_scenario(test_scenario)
