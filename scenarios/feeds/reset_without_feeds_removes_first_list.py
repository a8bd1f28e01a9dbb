"""PUB14 (bug 2140): without a feed, the `feeds reset` that the fault names unlists only what a rollback has restored.

Trigger: the only feed is removed, and a rollback restores its entries. The first list is a tenth of the list.
Control: `publish --update` has named the entries of the first list.
"""

import os

from harness.feed_cluster import FeedCluster, write_file
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, run_scenario


def test_scenario():
    cluster = FeedCluster()
    first_hosts, feed_hosts = create_hosts("first", 20), create_hosts("site", 10)
    cluster.start_cluster("--list", write_file("first.txt", first_hosts))
    cluster.publish_lines(create_hosts("manual", 170) + (first_hosts if IS_CONTROL else []), "--update")
    cluster.write_feed("feed", feed_hosts)
    version = cluster.save_version()
    os.remove(cluster.get_feed_path("feed"))
    cluster.log_command("feeds accept", "feed")
    cluster.log_command("rollback", "--to", version)
    assert "feeds reset" in cluster.get_faults()["."]
    cluster.log_command("feeds reset")
    assert cluster.count_listed(feed_hosts) == 0
    cluster.log_command("allow", "shop.example")
    count = cluster.count_listed(first_hosts)
    return count < len(first_hosts), f"{count} of the {len(first_hosts)} entries of the first list are listed"


run_scenario(test_scenario)
