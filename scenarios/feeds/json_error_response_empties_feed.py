"""PUB8, PUB12: a JSON error response with a link counts as a complete feed, and removes all entries without a fault.

Control: the response has the key "error", which is refused.
"""

from harness.feed_cluster import FeedCluster
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, run_scenario


def test_scenario():
    cluster = FeedCluster()
    cluster.start_cluster()
    link = {"url": "https://feed.example/account"}
    responses = {
        "object.json": {"status": "error", "message": "API key expired", "data": [link]},
        "array.json": [{"code": 401, "message": "Invalid API key", **link}],
    }
    hosts = {name: create_hosts(name.split(".")[0], 1000) for name in responses}
    cluster.write_feed(
        "object.json", [{"status": "ok", "data": [{"url": host} for host in hosts["object.json"]]}], wait=False
    )
    cluster.write_feed("array.json", [[{"url": host} for host in hosts["array.json"]]])
    assert cluster.count_listed(sum(hosts.values(), [])) == 2000
    for name, response in responses.items():
        cluster.write_feed(name, [[{"error": "Invalid API key", **link}] if IS_CONTROL else response], wait=False)
    cluster.wait_for_poll()
    faults = cluster.get_faults()
    cluster.check_url(link["url"])
    listed_counts = {name: cluster.count_listed(entries) for name, entries in hosts.items()}
    return min(listed_counts.values()) < 1000, f"listed of 1000: {listed_counts}; faults: {faults}"


run_scenario(test_scenario)
