"""PUB13 (bug 1802, regression of the fix of bug 307): `allow HOST` succeeds, at the latest after the remedy that it names.

Trigger: the only feed is removed, and a rollback restores its entries, which are all bare domains. A new feed is not added.
Control: the feed is not removed, but has withdrawn one entry.
"""

import os

from harness.feed_cluster import FeedCluster
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, run_scenario


def test_scenario() -> tuple[bool, str]:
    cluster = FeedCluster()
    cluster.start_cluster()
    hosts = create_hosts("site", 20)
    cluster.write_feed("feed", hosts)
    version = cluster.save_version()
    if IS_CONTROL:
        cluster.write_feed("feed", hosts[1:])
    else:
        os.remove(cluster.get_feed_path("feed"))
        cluster.log_command("feeds accept", "feed")
    cluster.log_command("rollback", "--to", version)
    if cluster.log_command("allow", hosts[5], check=False).returncode:
        cluster.log_command("feeds reset", "--allow-shrink", check=False)
    exit_status = cluster.log_command("allow", hosts[6], check=False).returncode
    return exit_status != 0, f"the last `allow` has exited with {exit_status}"


run_scenario(test_scenario)
