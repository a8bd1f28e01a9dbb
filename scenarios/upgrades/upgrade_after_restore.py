# release: 384b76a
# variant: --second-generation
"""DUR1, DUR2: a deployment that release 384b76a has restored and cold-started opens whole, and takes a declared restore.

Its numbers have jumped twice. After the upgrade one store refills, and a disk from before the old restore returns,
which must displace no version. With --second-generation it is generation 2. With --control that disk is empty.
"""

import os
import shutil
import sys
import time
from pathlib import Path

from harness.processes import select_release
from harness.scenario import BINARY_DIRECTORY, IS_CONTROL, print_log, run_scenario, wait_or_fail, wait_until
from harness.store_cluster import REPLICAS, STORES, StoreCluster

GENERATION = 2 if "--second-generation" in sys.argv else 1
RETURNING_NAME = "b-store-2"


def test_scenario() -> str | None:
    select_release(os.environ["BLINDLIST_OLD_BIN"])
    cluster = StoreCluster(["generation.min_version_interval_ms=100", f"generation.number={GENERATION}"])

    def stop_nodes() -> None:
        time.sleep(2)
        cluster.kill_nodes(*cluster.processes)

    def publish_and_check(label: str) -> int:
        cluster.wait_until_ready()
        version = cluster.publish_records({f"{label}.example": label})
        wait_or_fail(
            lambda: cluster.check_hosts(f"{label}.example")[0]["status"] == "listed", 40, f"{label} is unlisted"
        )
        return version

    cluster.start_with_list()
    cluster.export_backup("backup")
    publish_and_check("lost")
    stop_nodes()
    shutil.copytree(cluster.get_data_directory(RETURNING_NAME), Path("old-disk"))
    for name in REPLICAS:
        cluster.erase_data(name)
        shutil.copy(Path("backup"), cluster.get_data_directory(name) / "seed")
    for label in ("restored", "restarted"):
        cluster.start_nodes()
        last_version = publish_and_check(label)
        stop_nodes()
    expected = {version: cluster.export_details("a-store-0", version) for version in cluster.list_versions("a-store-0")}
    print_log(f"release 384b76a has saved the versions {list(expected)}")

    select_release(BINARY_DIRECTORY)
    cluster.erase_data("a-store-2")
    cluster.start_nodes()
    version = publish_and_check("upgraded")
    if version > last_version + 5:
        return f"version {version} follows version {last_version}"

    def has_all_versions(name: str) -> bool:
        return all(cluster.export_details(name, version) == details for version, details in expected.items())

    cluster.kill_nodes(RETURNING_NAME)
    cluster.erase_data(RETURNING_NAME)
    if not IS_CONTROL:
        shutil.copytree(Path("old-disk"), cluster.get_data_directory(RETURNING_NAME), dirs_exist_ok=True)
    cluster.start_node(RETURNING_NAME)
    time.sleep(3)
    if not wait_until(lambda: all(has_all_versions(name) for name in STORES if name != RETURNING_NAME), 20):
        return "a store lacks a version of release 384b76a"
    stop_nodes()
    cluster.run_command("cluster restore")
    cluster.start_nodes()
    version = publish_and_check("declared")
    details = cluster.export_details(RETURNING_NAME)
    print_log(f"version {version} has the details {details}")
    is_whole = details == {"initial", "restored", "restarted", "upgraded", "declared"}
    return None if is_whole and version >> 40 == 128 * GENERATION else "the declared restore has another list or serial"


run_scenario(test_scenario)
