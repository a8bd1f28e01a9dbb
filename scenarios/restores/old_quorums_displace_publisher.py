"""DUR2: no saved version is lost "if the publisher has seen the newest version".

After a restore, two stores of each operator restart on their earlier disks, as after the return of a storage system.
With --control those four disks are empty.
"""

import shutil
import time
from pathlib import Path

from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_or_fail
from harness.store_cluster import REPLICAS, StoreCluster

RETURNING_NAMES = ["a-store-0", "a-store-1", "b-store-0", "b-store-1"]


def test_scenario():
    cluster = StoreCluster(["generation.min_version_interval_ms=100", "generation.freshness_ms=20000"])
    cluster.start_with_list()
    cluster.export_backup("backup.seed")
    for index in range(6):
        cluster.publish_records({"lost.example": f"lost-{index}"})
    time.sleep(1)
    for name in REPLICAS:
        cluster.kill_nodes(name)
        shutil.copytree(cluster.get_data_directory(name), Path("old-disks") / name)
    cluster.declare_restore(Path("backup.seed"))
    cluster.start_nodes(*REPLICAS)
    cluster.wait_until_ready()
    confirmed_version = cluster.publish_records({"restored.example": "restored"})

    def get_answer():
        return cluster.check_hosts("restored.example")[0]

    wait_or_fail(lambda: get_answer()["status"] == "listed", 60, "the agent does not follow the restore")

    for name in RETURNING_NAMES:
        cluster.kill_nodes(name)
        cluster.erase_data(name)
        if not IS_CONTROL:
            shutil.copytree(Path("old-disks") / name, cluster.get_data_directory(name), dirs_exist_ok=True)
    cluster.start_nodes(*RETURNING_NAMES)
    time.sleep(10)
    result = cluster.run_record_update({"later.example": "later"}, timeout_seconds=20)
    time.sleep(5)
    print_log(f"publish exits with {result.returncode}; {cluster.check_hosts('restored.example', 'lost.example')}")
    if result.returncode != 0:
        return f"no version is saved; exited nodes: {cluster.list_exited_nodes()}"
    if not all("restored" in (cluster.export_details(name, confirmed_version) or ()) for name in REPLICAS):
        return f"a node lacks the confirmed version {confirmed_version}"
    return None


run_scenario(test_scenario)
