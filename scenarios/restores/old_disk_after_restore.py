# variant: store
"""DUR2, OPS8: after a restore, one node that returns with its disk from before the restore loses no saved version.

The argument is the case: `standby` (default), a standby publisher that was the leader earlier, or `store`.
With --control that node returns with an empty disk.
"""

import shutil
import sys
import time
from pathlib import Path

from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_or_fail
from harness.store_cluster import STORES, StoreCluster

IS_STORE = "store" in sys.argv
RETURNING = "a-store-2" if IS_STORE else "publisher-1"


def test_scenario():
    cluster = StoreCluster(
        ["publisher_count=2", "generation.min_version_interval_ms=100", "generation.freshness_ms=10000"]
        + ["retention_seconds=1"] * (not IS_STORE)
    )
    cluster.start_with_list()
    cluster.publish_records({"backup.example": "backup"})
    time.sleep(1)
    cluster.export_backup("backup.seed")
    cluster.start_node("publisher-1")
    cluster.wait_until_ready(["publisher-1"])
    # One large update causes a snapshot, as every 512th version does. The standby prunes what precedes it.
    for index in range(30):
        count = 700 if index == 8 else 1
        cluster.publish_records({f"old-{index}-{row}.example": "old".ljust(200) for row in range(count)}, "publisher-1")
    time.sleep(1)
    cluster.kill_nodes(*STORES, "publisher-0", "publisher-1")
    shutil.copytree(cluster.get_data_directory(RETURNING), Path("old-disk"))
    cluster.declare_restore(Path("backup.seed"), [*STORES, "publisher-0", "publisher-1"])
    cluster.start_nodes(*STORES, "publisher-0")
    cluster.wait_until_ready()
    confirmed = cluster.publish_records({"after-restore.example": "after-restore"})

    def get_answer():
        return cluster.check_hosts("after-restore.example")[0]

    wait_or_fail(lambda: get_answer()["status"] == "listed", 60, "the client does not follow the restore")
    print_log(f"restored; publish has confirmed version {confirmed}; {get_answer()}")

    if RETURNING in cluster.processes:
        cluster.kill_nodes(RETURNING)
    cluster.erase_data(RETURNING)
    if not IS_CONTROL:
        shutil.copytree(Path("old-disk"), cluster.get_data_directory(RETURNING), dirs_exist_ok=True)
    cluster.start_node(RETURNING)
    time.sleep(25)
    answer = get_answer()
    result = cluster.run_record_update({"later.example": "later"}, "publisher-0" if IS_STORE else RETURNING, 15)
    print_log(
        f"versions { {name: cluster.get_version(name) for name in STORES} }; {answer}; "
        f"publish exits with {result.returncode}"
    )
    violations = []
    for name in set(STORES) - {RETURNING}:
        if "after-restore" not in (cluster.export_details(name) or ()):
            violations.append(f"the newest version of {name} lacks the confirmed record")
        if "after-restore" not in (cluster.export_details(name, confirmed) or ()):
            violations.append(f"{name} has lost version {confirmed}")
    if answer["status"] != "listed":
        violations.append(f"the client answers {answer['status']}")
    if result.returncode != 0:
        violations.append("no version can be saved")
    return "; ".join(violations)


run_scenario(test_scenario)
