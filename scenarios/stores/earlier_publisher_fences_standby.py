"""ANS5: a publisher that starts fences any earlier one, which exits.

publisher-0 restarts while it is cut off, the standby takes over, and the partition ends.
With --control publisher-0 does not restart.
"""

import signal
import time

from common import IS_CONTROL, Cluster, log_message, run_test


def run_scenario(root):
    cluster = Cluster(root, ["publisher_count=2"])
    cluster.start_with_list()
    partition_file = cluster.directory / "run" / "publisher-0.partitioned"
    partition_file.touch()
    cluster.processes["publisher-0"].send_signal(signal.SIGURG)
    if not IS_CONTROL:
        cluster.stop_node("publisher-0")
        cluster.start_node("publisher-0")
    time.sleep(5)
    cluster.start_node("publisher-1")
    cluster.wait_until_ready(["publisher-1"])
    cluster.publish_update({"standby.example": "standby"}, "publisher-1")
    partition_file.unlink()
    cluster.processes["publisher-0"].send_signal(signal.SIGURG)
    time.sleep(15)
    exit_codes = {name: cluster.processes[name].poll() for name in ("publisher-0", "publisher-1")}
    log_message(f"exit codes: {exit_codes}")
    if exit_codes["publisher-1"] is not None:
        return f"the later publisher has exited: {cluster.read_log('publisher-1').splitlines()[-1]}"
    return None if exit_codes["publisher-0"] is not None else "the earlier publisher has not exited"


run_test(run_scenario)
