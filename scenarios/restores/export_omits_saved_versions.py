"""PUB2, OPS8: the runbook's backup, `export --config PUBLISHER --seed-file`, has the newest saved version or fails.

The publisher's disk is full for a while, which DUR6 tolerates. With --control it stays free.
"""

import time
from pathlib import Path

from harness.disks import fill_disk, mount_tmpfs
from harness.processes import run_command
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until
from harness.store_cluster import StoreCluster


def check_backup(cluster, label, saved_version):
    """Returns a violation if the backup succeeds and lacks the record of the confirmed saved_version."""
    backup = Path(f"{label}.seed")
    result = run_command(
        "blindlist", "export", "--config", cluster.get_config_path("publisher-0"), "--seed-file", backup, check=False
    )
    details = cluster.export_details("publisher-0")
    print_log(
        f"{label}: export --seed-file exits with {result.returncode} {result.stderr.strip()!r}; saved version "
        f"{saved_version}, versions list ends at {cluster.list_versions('publisher-0')[-1:]}"
    )
    if result.returncode == 0 and details is not None and "during" not in details:
        return f"{label}: export exits with 0 and omits a record that publish has confirmed"
    return None


def test_scenario():
    cluster = StoreCluster()
    mount_tmpfs(cluster.get_data_directory("publisher-0"), "4m")
    cluster.start_with_list()
    cluster.publish_records({"before.example": "before"})
    time.sleep(1)
    filler = None if IS_CONTROL else fill_disk(cluster.get_data_directory("publisher-0"))
    for index in range(3):
        saved_version = cluster.publish_records({f"during-{index}.example": "during"})
    time.sleep(1)
    violations = [check_backup(cluster, "full", saved_version)]
    if filler:
        filler.unlink()
    time.sleep(30)
    violations.append(check_backup(cluster, "freed", saved_version))
    for index in range(3):
        saved_version = cluster.publish_records({f"after-{index}.example": "after"})
    if not wait_until(lambda: "after" in (cluster.export_details("publisher-0") or ()), 30):
        check_backup(cluster, "later", saved_version)
        violations.append("later: the disk has had room for a minute, and export cannot read the newest saved version")
    return "; ".join(filter(None, violations))


run_scenario(test_scenario)
