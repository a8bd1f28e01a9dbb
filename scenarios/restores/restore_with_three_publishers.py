"""DUR2, OPS8: a restore elects one of three publishers, and a successor keeps the restored list when that one dies.

The leader before the restore misses the declaration, and starts with its old disk. With --control it gets the seed too.
"""

from pathlib import Path

from harness.scenario import IS_CONTROL, run_scenario, wait_or_fail, wait_until
from harness.store_cluster import STORES, StoreCluster

PUBLISHERS = [f"publisher-{index}" for index in range(3)]


def test_scenario():
    cluster = StoreCluster(["publisher_count=3", "generation.min_version_interval_ms=100"])

    def wait_for_version(version):
        names = [name for name in [*STORES, *PUBLISHERS] if name in cluster.processes]
        wait_or_fail(lambda: all(cluster.get_version(name) >= version for name in names), 60, f"version={version}")

    def find_leader(min_version):
        def is_leader(name):
            status = cluster.get_status(name)
            return status.get("is_ready") and status["version"] >= min_version and status["details"]["is_leader"]

        return wait_or_fail(lambda: next(filter(is_leader, PUBLISHERS), None), 60, "no publisher leads")

    cluster.start_with_list(list(cluster.nodes))
    wait_for_version(cluster.publish_records({"backup.example": "backup"}))
    cluster.export_backup("backup.seed")
    lost_version = cluster.publish_records({"lost.example": "lost"}, "publisher-2")
    wait_for_version(lost_version)
    cluster.kill_nodes(*PUBLISHERS, *STORES)
    cluster.declare_restore(Path("backup.seed"), [*STORES, *(PUBLISHERS if IS_CONTROL else PUBLISHERS[:2])])
    cluster.start_nodes(*STORES, *PUBLISHERS)
    wait_for_version(lost_version + 1)
    leader = find_leader(lost_version + 1)
    version = cluster.publish_records({"restored.example": "restored"}, leader)
    wait_for_version(version)
    cluster.kill_nodes(leader)
    version = cluster.publish_records({"successor.example": "successor"}, find_leader(version))
    wait_for_version(version)

    expected = {"initial", "backup", "restored", "successor"}
    details = {name: cluster.export_details(name, version) for name in [*STORES, *PUBLISHERS] if name != leader}
    violations = [f"{name} has the details {actual}" for name, actual in details.items() if actual != expected]

    def is_client_current():
        answers = cluster.check_hosts("backup.example", "lost.example", "successor.example")
        return [answer["status"] for answer in answers] == ["listed", "not_listed", "listed"]

    if not wait_until(is_client_current, 60):
        violations.append("the client does not follow the restore")
    return "; ".join(violations)


run_scenario(test_scenario)
