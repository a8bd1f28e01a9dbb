# variant: --case=truncated
"""PUB3: a part of a STIX feed does not remove a host that an indicator outside that part still lists.

Trigger: two indicators list twice.example. The next file revokes one of them, and lacks the other. Each --case is one cause:
  page (default): it is a TAXII page with `"more": true`.
  truncated: it has one indicator in each line, and ends at a line before the other one.
Expected: twice.example stays listed. once.example, whose only indicator is revoked too, leaves.
Control: the file is whole.
"""

from harness.feed_cluster import FeedCluster
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, get_option, run_scenario


def test_scenario() -> tuple[bool, str]:
    cluster, is_page = FeedCluster(), get_option("case", "page") == "page"
    cluster.start_cluster()
    hosts = ["twice.example", "once.example", *create_hosts("a", 100), "twice.example", *create_hosts("b", 10)]
    indicators: list[dict[str, object]] = [
        {"type": "indicator", "id": f"indicator--{index}", "pattern": f"[domain-name:value = '{host}']"}
        for index, host in enumerate(hosts)
    ]
    cluster.import_feed("feed", [{"more": False, "objects": indicators}] if is_page else indicators)
    for indicator in indicators[:2]:
        indicator["revoked"] = True
    part = indicators if IS_CONTROL else indicators[:102]
    cluster.import_feed("feed", [{"more": not IS_CONTROL, "objects": part}] if is_page else part)
    statuses = [cluster.check_url(f"http://{host}/") for host in hosts[:2]]
    return statuses != ["listed", "not_listed"], f"{hosts[:2]} are {statuses}; faults: {cluster.get_faults()}"


run_scenario(test_scenario)
