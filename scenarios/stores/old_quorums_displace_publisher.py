"""DUR2: no saved version is lost "if the publisher has seen the newest version".

After a restore, two stores of each operator restart on their earlier disks, as after the return of a storage system.
With --control those four disks are empty.
"""

import shutil
import time

from common import IS_CONTROL, STORES, Cluster, log_message, run_checked, run_test, wait_until

REPLICAS = [*STORES, "publisher-0"]
RETURNING_NAMES = ["a-store-0", "a-store-1", "b-store-0", "b-store-1"]


def run_scenario(root):
    cluster = Cluster(root, ["generation.min_version_interval_ms=100", "generation.freshness_ms=20000"])
    cluster.start_with_list()
    run_checked("export", "--config", cluster.get_config("publisher-0"), "--seed-file", root / "backup.seed")
    for index in range(6):
        cluster.publish_update({"lost.example": f"lost-{index}"})
    time.sleep(1)
    for name in REPLICAS:
        cluster.stop_node(name)
        shutil.copytree(cluster.get_data_directory(name), root / "old-disks" / name)
    cluster.declare_restore(root / "backup.seed")
    cluster.start_nodes(REPLICAS)
    cluster.wait_until_ready()
    confirmed_version = cluster.publish_update({"restored.example": "restored"})

    def get_answer():
        return cluster.check_hosts("restored.example")[0]

    wait_until(lambda: get_answer()["status"] == "listed", 60, "the agent does not follow the restore")

    for name in RETURNING_NAMES:
        cluster.stop_node(name)
        cluster.erase_data(name)
        if not IS_CONTROL:
            shutil.copytree(root / "old-disks" / name, cluster.get_data_directory(name), dirs_exist_ok=True)
    cluster.start_nodes(RETURNING_NAMES)
    time.sleep(10)
    result = cluster.run_update({"later.example": "later"}, timeout_seconds=20)
    time.sleep(5)
    log_message(f"publish exits with {result.returncode}; {cluster.check_hosts('restored.example', 'lost.example')}")
    if result.returncode != 0:
        return f"no version is saved; exited nodes: {cluster.list_exited_nodes()}"
    if not all("restored" in (cluster.export_details(name, confirmed_version) or ()) for name in REPLICAS):
        return f"a node lacks the confirmed version {confirmed_version}"
    return None


run_test(run_scenario)
