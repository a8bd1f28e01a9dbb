# variant: --case=restarted
"""PUB13: a file that reaches every host just before the importer's host is lost is imported by the successor.

With --case=restarted, the standbys restart after the delivery, so no process has read the last imported file.
Control: the importer continues.
"""

from harness.maintained_cluster import MaintainedCluster
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, get_option, run_scenario, wait_until


def test_scenario() -> tuple[bool, str]:
    cluster, base, added = MaintainedCluster(has_agent=False), create_hosts("base", 100), create_hosts("added", 10)
    cluster.deliver_feed("a.txt", base)
    cluster.start_cluster()
    cluster.wait_for_count(base, len(base))
    # The standbys read their files.
    cluster.wait_for_polls()
    leader, is_restarted = cluster.find_leader(), get_option("case", "running") == "restarted"
    standbys = [name for name in cluster.get_names("publisher") if name != leader]
    if is_restarted:
        cluster.stop_launched_nodes(*standbys)
    if not IS_CONTROL:
        cluster.stop_launched_nodes(leader)
    cluster.deliver_feed("a.txt", base + added)
    if is_restarted:
        cluster.launch_nodes("--wait", *standbys)
    wait_until(lambda: cluster.count_listed(added) == len(added), 90)
    listed_count = cluster.count_listed(added)
    return listed_count != len(added), f"{listed_count} of {len(added)} are listed; faults: {cluster.get_faults()}"


run_scenario(test_scenario)
