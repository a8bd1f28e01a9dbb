"""PUB13 (bug 1065): `allow HOST` fails while a narrower entry of a feed's present file stays listed.

Trigger: feeds.toml has a syntax error. Control: it is valid.
"""

from harness.feed_cluster import FeedCluster
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, run_scenario


def test_scenario():
    cluster = FeedCluster()
    cluster.write_feed("a.txt", ["http://shop.example/cart", *create_hosts("listed", 200)], wait=False)
    cluster.start_cluster()
    cluster.wait_for_poll()
    header = '["a.txt"]' if IS_CONTROL else '["a.txt]'
    cluster.write_feed("feeds.toml", [header, 'threat_type = "phishing"'])
    result = cluster.log_command("allow", "shop.example", check=False)
    status = cluster.check_url("shop.example/cart")
    return result.returncode == 0 and status == "listed", f"allow exited with {result.returncode}; the URL is {status}"


run_scenario(test_scenario)
