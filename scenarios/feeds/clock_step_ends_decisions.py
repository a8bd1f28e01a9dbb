"""The leader's wall clock is eight days ahead for a few seconds. All other clocks are right.

Expected: `allow --expires-in 7d` and `publish --update --expires-in 7d` last for seven days (PUB9, PUB10), as retention and the
prefilter files do, which also need a store's clock.
Broken: the leader saves a version that ends both decisions, and they stay ended after the clock's correction.
--control leaves out the step.
"""

import time
from pathlib import Path

from harness.scenario import IS_CONTROL, print_log, run_scenario
from harness.store_cluster import StoreCluster


def test_step() -> bool:
    cluster = StoreCluster(["generation.publish_interval_ms=3000", "generation.min_version_interval_ms=500"])
    cluster.set_clock_offset("publisher-0", 0)
    cluster.start_with_list()
    Path("update.txt").write_text("incident.example\n")
    cluster.run_node_command("publisher-0", "allow", "--expires-in", "7d", "initial-1.example")
    cluster.run_node_command("publisher-0", "publish", "--update", "--expires-in", "7d", "update.txt")
    cluster.set_clock_offset("publisher-0", 0 if IS_CONTROL else 8 * 86400)
    time.sleep(4)
    cluster.set_clock_offset("publisher-0", 0)
    time.sleep(8)
    statuses = [result["status"] for result in cluster.check_hosts("initial-1.example", "incident.example")]
    print_log(cluster.run_node_command("publisher-0", "feeds log").stdout)
    print_log(f"the allowed and the published host are {statuses}")
    return statuses != ["not_listed", "listed"]


run_scenario(test_step)
