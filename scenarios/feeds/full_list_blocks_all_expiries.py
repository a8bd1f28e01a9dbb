"""PUB9, PUB10: one expiry that does not fit into `max_records` blocks every other expiry.

Trigger: 30 entries of a feed are allowed for a while, and the feeds then fill the list to 10 below `max_records`. Later, shop.example
is listed by `publish --update --expires-in`.
Expected: shop.example leaves the list at its time, since a removal always fits.
Broken: it stays listed until a resize.
Control: the feeds leave room for the 30 entries.
"""

import time

from harness.maintained_cluster import MaintainedCluster
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, run_scenario


def test_scenario():
    cluster = MaintainedCluster(max_records=1000)
    base, disputed = create_hosts("base", 900), create_hosts("disputed", 30)
    added = create_hosts("added", 20 if IS_CONTROL else 90)
    cluster.deliver_feed("a.txt", disputed + base)
    cluster.start_cluster()
    cluster.wait_for_count(disputed, 30)
    cluster.run_at(None, "allow", "--expires-in", "15s", *disputed)
    cluster.deliver_feed("b.txt", added)
    cluster.wait_for_count(added, len(added))
    cluster.publish_update([{"url": "shop.example", "threat_type": "phishing"}], "--expires-in", "20s")
    time.sleep(20)
    cluster.wait_for_polls(10)
    status = cluster.check_url("http://shop.example/")
    return status != "not_listed", f"10 polls after its expiry, shop.example is {status}; {cluster.get_faults()}"


run_scenario(test_scenario)
