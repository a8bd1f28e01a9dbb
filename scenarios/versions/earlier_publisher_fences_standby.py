"""ANS5: a publisher that returns follows its successor.

publisher-0 restarts while it is cut off, the standby takes over, and the partition ends.
With --control publisher-0 does not restart.
"""

import signal
import time

from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until
from harness.store_cluster import StoreCluster


def test_scenario():
    cluster = StoreCluster(["publisher_count=2"])
    cluster.start_with_list()
    partition_file = cluster.directory / "run" / "publisher-0.partitioned"
    partition_file.touch()
    cluster.processes["publisher-0"].send_signal(signal.SIGURG)
    if not IS_CONTROL:
        cluster.kill_nodes("publisher-0")
        cluster.start_node("publisher-0")
    time.sleep(5)
    cluster.start_node("publisher-1")
    cluster.wait_until_ready(["publisher-1"])
    cluster.publish_records({"standby.example": "standby"}, "publisher-1")
    partition_file.unlink()
    cluster.processes["publisher-0"].send_signal(signal.SIGURG)

    def get_details(name: str) -> dict:
        return cluster.get_details(name)

    epoch = get_details("publisher-1")["epoch"]
    is_following = wait_until(lambda: get_details("publisher-0").get("is_following"), 30)
    time.sleep(10)
    print_log(f"exited: {cluster.list_exited_nodes()}")
    if get_details("publisher-1").get("epoch") != epoch:
        return f"the successor has lost its epoch: {cluster.read_log('publisher-1').splitlines()[-1]}"
    return None if is_following else "the earlier publisher does not follow"


run_scenario(test_scenario)
