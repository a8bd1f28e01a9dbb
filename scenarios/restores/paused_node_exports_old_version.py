# variant: --store
"""OPS8 (bug 1646): the runbook's backup, `export --seed-file`, has the newest saved version or fails.

Trigger: publisher-0 is paused, the standby confirms a record, the backup starts, and publisher-0 resumes.
With --store, a-store-0 is paused and exported instead, and no standby starts. Control: no node is paused.
"""

import signal
import subprocess
import sys
import time
from pathlib import Path

from harness.scenario import IS_CONTROL, HarnessError, print_log, run_scenario, wait_or_fail
from harness.store_cluster import StoreCluster


def test_scenario() -> str | None:
    cluster = StoreCluster(settings=["publisher_count=2"])
    cluster.start_with_list()
    node = "a-store-0" if "--store" in sys.argv else "publisher-0"
    paused_process = cluster.processes[node]
    leader = "publisher-0" if IS_CONTROL or node != "publisher-0" else "publisher-1"
    if not IS_CONTROL:
        paused_process.send_signal(signal.SIGSTOP)
    if leader == "publisher-1":
        cluster.start_node(leader)
        wait_or_fail(lambda: cluster.is_ready(leader), 30, "the standby is not ready")
    confirmed_version = cluster.publish_records({"confirmed.example": "confirmed"}, leader)
    time.sleep(8)
    command = ["blindlist", "export", "--config", cluster.get_config_path(node), "--seed-file", Path("backup.seed")]
    export = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
    time.sleep(0.5)
    paused_process.send_signal(signal.SIGCONT)
    message = export.communicate(timeout=60)[1].strip()
    print_log(f"export exits with {export.returncode}: {message}")
    if export.returncode != 0:
        return None
    if not message.startswith("exported version "):
        raise HarnessError(f"export prints no version: {message}")
    if int(message.split()[2]) < confirmed_version:
        return f"export exits with 0 ({message}), although version {confirmed_version} was confirmed before"
    return None


run_scenario(test_scenario)
