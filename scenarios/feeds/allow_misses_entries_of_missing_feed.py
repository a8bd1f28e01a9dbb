"""PUB13 (bug 1224): `allow HOST` fails if it cannot search a feed's file for narrower entries.

Trigger: the feed directory is empty, as the mount point of an unmounted volume is. Control: the file is present.
"""

import os

from harness.feed_cluster import FeedCluster
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, run_scenario


def test_scenario():
    cluster = FeedCluster()
    cluster.start_cluster()
    cluster.write_feed("feed", ["shop.example/cart", *create_hosts("site", 50)])
    if not IS_CONTROL:
        os.remove(cluster.get_feed_path("feed"))
        cluster.wait_for_poll()
    cluster.get_faults()
    exit_status = cluster.log_command("allow", "shop.example", check=False).returncode
    status = cluster.check_url("shop.example/cart")
    return exit_status == 0 and status == "listed", f"allow exited with {exit_status}; shop.example/cart is {status}"


run_scenario(test_scenario)
