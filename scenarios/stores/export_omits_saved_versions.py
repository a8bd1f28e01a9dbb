"""PUB2, OPS8: the runbook's backup, `export --config PUBLISHER --seed-file`, has the newest saved version or fails.

The publisher's disk is full for a while, which DUR6 tolerates. With --control it stays free.
"""

import time

from common import IS_CONTROL, Cluster, fill_disk, log_message, mount_tmpfs, run_command, run_test, wait_until


def check_backup(cluster, label, saved_version):
    """Returns a violation if the backup succeeds and lacks the record of the confirmed saved_version."""
    backup = cluster.root / f"{label}.seed"
    result = run_command("export", "--config", cluster.get_config("publisher-0"), "--seed-file", backup)
    details = cluster.export_details("publisher-0")
    log_message(
        f"{label}: export --seed-file exits with {result.returncode} {result.stderr.strip()!r}; saved version "
        f"{saved_version}, versions list ends at {cluster.list_versions('publisher-0')[-1:]}"
    )
    if result.returncode == 0 and details is not None and "during" not in details:
        return f"{label}: export exits with 0 and omits a record that publish has confirmed"
    return None


def run_scenario(root):
    cluster = Cluster(root)
    mount_tmpfs(cluster.get_data_directory("publisher-0"), "4m")
    cluster.start_with_list()
    cluster.publish_update({"before.example": "before"})
    time.sleep(1)
    filler = None if IS_CONTROL else fill_disk(cluster.get_data_directory("publisher-0"))
    for index in range(3):
        saved_version = cluster.publish_update({f"during-{index}.example": "during"})
    time.sleep(1)
    violations = [check_backup(cluster, "full", saved_version)]
    if filler:
        filler.unlink()
    time.sleep(30)
    violations.append(check_backup(cluster, "freed", saved_version))
    for index in range(3):
        saved_version = cluster.publish_update({f"after-{index}.example": "after"})
    if not wait_until(lambda: "after" in (cluster.export_details("publisher-0") or ()), 30):
        check_backup(cluster, "later", saved_version)
        violations.append("later: the disk has had room for a minute, and export cannot read the newest saved version")
    return "; ".join(filter(None, violations))


run_test(run_scenario)
