"""OPS8 (bug 1647): `publish` followed by the runbook's backup has the confirmed version, or the backup fails.

The publisher's disk is full during each publication, which DUR6 tolerates.
Trigger: `export` starts as soon as `publish` has returned. Control: it starts a second later.
"""

import time
from pathlib import Path

from common import IS_CONTROL, Cluster, fill_disk, log_message, mount_tmpfs, run_command, run_test, wait_until

ROUND_COUNT = 5


def run_scenario(root: Path) -> str | None:
    cluster = Cluster(root)
    data_directory = cluster.get_data_directory("publisher-0")
    mount_tmpfs(data_directory, "4m")
    cluster.start_with_list()
    for index in range(ROUND_COUNT):
        previous_version = cluster.publish_update({f"before-{index}.example": "before"})
        wait_until(lambda: previous_version in cluster.list_versions("publisher-0"), 30, "the disk lacks the version")
        filler = fill_disk(data_directory)
        confirmed_version = cluster.publish_update({f"confirmed-{index}.example": "confirmed"})
        time.sleep(1 if IS_CONTROL else 0)
        result = run_command(
            "export", "--config", cluster.get_config("publisher-0"), "--seed-file", root / "backup.seed"
        )
        log_message(
            f"version {confirmed_version} is confirmed; export exits with {result.returncode}: {result.stderr.strip()}"
        )
        if result.returncode == 0 and int(result.stderr.split()[2]) < confirmed_version:
            return f"export exits with 0 and omits version {confirmed_version}"
        filler.unlink()
    return None


run_test(run_scenario)
