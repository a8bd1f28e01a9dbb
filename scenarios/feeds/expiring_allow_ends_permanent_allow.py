"""PUB9: an `allow --expires-in` that repeats a permanently allowlisted URL ends the permanent `allow` too.

Trigger: `allow shop.example`, and later `allow --expires-in 5s` for a batch of reported URLs that also has shop.example.
Expected: shop.example stays unlisted until `allow --remove`, as a permanent `publish --update` outlasts an expiring one.
Broken: shop.example is listed again after 5 s. No output names the change of its expiry.
Control: the batch lacks shop.example.
"""

from harness.maintained_cluster import MaintainedCluster
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, run_scenario


def test_scenario():
    cluster = MaintainedCluster()
    cluster.deliver_feed("a.txt", create_hosts("base", 100) + ["shop.example", "review.example"])
    cluster.start_cluster()
    cluster.wait_for_count(["shop.example"], 1)
    cluster.run_at(None, "allow", "shop.example", "--reason", "verified false positive")
    cluster.run_at(None, "allow", "--expires-in", "5s", "review.example", *["shop.example"] * (not IS_CONTROL))
    cluster.wait_for_count(["review.example"], 1)
    cluster.run_at(None, "allow", "--list")
    status = cluster.check_url("http://shop.example/")
    return status != "not_listed", f"shop.example is {status}"


run_scenario(test_scenario)
