"""OPS8 (bug 1647): `publish` followed by the runbook's backup has the confirmed version, or the backup fails.

The publisher's disk is full during each publication, which DUR6 tolerates.
Trigger: `export` starts as soon as `publish` has returned. Control: it starts a second later.
"""

import time
from pathlib import Path

from harness.disks import fill_disk, mount_tmpfs
from harness.processes import run_command
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_or_fail
from harness.store_cluster import StoreCluster

ROUND_COUNT = 5


def test_scenario() -> str | None:
    cluster = StoreCluster()
    data_directory = cluster.get_data_directory("publisher-0")
    mount_tmpfs(data_directory, "4m")
    cluster.start_with_list()
    for index in range(ROUND_COUNT):
        previous_version = cluster.publish_records({f"before-{index}.example": "before"})
        wait_or_fail(lambda: previous_version in cluster.list_versions("publisher-0"), 30, "the disk lacks the version")
        filler = fill_disk(data_directory)
        confirmed_version = cluster.publish_records({f"confirmed-{index}.example": "confirmed"})
        time.sleep(1 if IS_CONTROL else 0)
        result = run_command(
            "blindlist",
            "export",
            "--config",
            cluster.get_config_path("publisher-0"),
            "--seed-file",
            Path("backup.seed"),
            check=False,
        )
        print_log(
            f"version {confirmed_version} is confirmed; export exits with {result.returncode}: {result.stderr.strip()}"
        )
        if result.returncode == 0 and int(result.stderr.split()[2]) < confirmed_version:
            return f"export exits with 0 and omits version {confirmed_version}"
        filler.unlink()
    return None


run_scenario(test_scenario)
