"""PUB2, DUR9: 16 versions after a snapshot, no publisher can roll back to an earlier version, and the error says that the stores lack it.

Trigger: a bad update is noticed 20 versions later, which is 100 minutes at the default interval, and a snapshot is at least 16 versions old.
Nodes take one at every 512th version, or after large changes, as here.
Expected: `rollback --config PUBLISHER --to N` works while the stores keep N, which is for a week.
Broken: `cannot read version N: the stores hold versions X to Y` at all three publishers, although each store exports N.
Control: the rollback follows at once.
"""

from harness.maintained_cluster import PUBLISHERS, MaintainedCluster
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, run_scenario, wait_or_fail


def test_scenario():
    cluster = MaintainedCluster(max_records=8200, has_agent=False)
    base, wrong = create_hosts("base", 2000), create_hosts("wrong", 6000)
    cluster.deliver_feed("a.txt", base)
    cluster.start_cluster()
    target_version = cluster.wait_for_count(base, len(base))
    cluster.deliver_feed("a.txt", wrong + base)
    last_version = cluster.wait_for_count(wrong, len(wrong)) + (0 if IS_CONTROL else 20)
    wait_or_fail(lambda: cluster.get_version("a-store-0") >= last_version, 120)
    cluster.run_node_command("a-store-0", "export", "--version", target_version)
    results = [cluster.run_at(name, "rollback", "--to", target_version, check=False) for name in PUBLISHERS]
    return all(result.returncode for result in results), f"{cluster.count_listed(wrong)} false positives are listed"


run_scenario(test_scenario)
