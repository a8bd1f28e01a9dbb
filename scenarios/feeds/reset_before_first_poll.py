"""PUB12: just after a publisher's start, `feeds reset` skips its fault check and removes the entries of a refused feed.

Control: the same command after the first poll, which refuses it.
"""

import time

from harness.feed_cluster import FeedCluster, write_file
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, run_scenario


def test_scenario():
    cluster = FeedCluster()
    base, partner = create_hosts("base", 900), create_hosts("partner", 100)
    cluster.start_cluster("--list", write_file("first.txt", base + partner))
    cluster.write_feed("base.txt", base, wait=False)
    cluster.write_feed("partner.txt", ["<html><body>503 Service Unavailable</body></html>"])
    assert "partner.txt" in cluster.get_faults()
    assert cluster.log_command("feeds reset", check=False).returncode == 2
    cluster.stop_publisher()
    # A download during the restart gives the first poll an import to save.
    cluster.write_feed("base.txt", base + ["new.example"], wait=False, modification_time=time.time())
    cluster.start_publisher()
    if IS_CONTROL:
        cluster.wait_for_poll()
    cluster.log_command("feeds status", check=False)
    cluster.log_command("feeds reset", check=False)
    cluster.wait_for_poll()
    cluster.get_faults()
    cluster.check_url(partner[0])
    listed_count = cluster.count_listed(partner)
    return listed_count < len(partner), f"{listed_count} of {len(partner)} entries of the refused feed are listed"


run_scenario(test_scenario)
