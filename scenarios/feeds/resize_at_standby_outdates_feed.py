"""PUB13: a feed that did not fit stays `outdated` after a resize, although its last importer runs and its file has changed.

Trigger: a feed's new file is on every host and exceeds `max_records`. `resize` runs with the node file of a standby.
With --freeze, the file arrives during `feeds freeze`, and `feeds freeze --end` runs at a standby.
Expected: the file is imported, by the new leader or by its last importer, which "takes over once its own file has changed".
The bug: no publisher imports it before its next delivery.
Control: the command runs at the leader.
"""

import sys

from harness.maintained_cluster import MaintainedCluster
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, run_scenario, wait_or_fail, wait_until


def test_scenario() -> tuple[bool, str]:
    cluster = MaintainedCluster(max_records=1000)
    base, other, added = create_hosts("base", 500), create_hosts("other", 450), create_hosts("added", 100)
    cluster.deliver_feed("a.txt", base)
    cluster.deliver_feed("b.txt", other)
    cluster.start_cluster()
    cluster.wait_for_count(base + other, 950)
    is_frozen = "--freeze" in sys.argv
    if is_frozen:
        added = added[:40]
        cluster.run_at(None, "feeds freeze")
    cluster.deliver_feed("a.txt", base + added)
    wait_or_fail(lambda: "refused" in str(cluster.get_faults()), 60, "the file is not refused")
    command = ["feeds freeze", "--end"] if is_frozen else ["resize", "--max-records", 2000]
    cluster.run_at(None if IS_CONTROL else cluster.find_standby(), *command)
    wait_until(lambda: cluster.count_listed(added) == len(added), 90)
    listed_count = cluster.count_listed(added)
    cluster.check_url(f"http://{added[0]}/")
    return listed_count != len(added), f"{listed_count} of {len(added)} are listed; faults: {cluster.get_faults()}"


run_scenario(test_scenario)
