"""OPS5, AVA4: a frontend that `status` allows to stop costs no slot, as in a rolling upgrade.

Profile fleet has a tick of 1 s here. The members of a group restart in turn, each as soon as `status` allows it.
With --control each restart follows 3 s after that verdict.
"""

import os
import signal
import time

from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_or_fail
from harness.store_cluster import StoreCluster

RESTART_COUNT = 3


def test_scenario() -> str | None:
    cluster = StoreCluster([], ["--profile", "fleet", "--tick-ms", 1000, "--clients", 100])
    cluster.run_command("cluster start")
    wait_or_fail(lambda: cluster.get_status("publisher-0"), 30, "publisher-0 does not respond")
    cluster.publish_records({"listed.example": "listed"})
    cluster.wait_until_ready(list(cluster.nodes))

    def get_slot_counts() -> dict[str, int]:
        return cluster.get_status("agent")["details"]["slots"]

    wait_or_fail(lambda: get_slot_counts()["on_time"] >= 3, 20, "the agent has no verified slots")
    initial_lost_count = get_slot_counts()["lost"]
    for restart_index in range(RESTART_COUNT):
        name = f"a-frontend-{restart_index % 2}"
        wait_or_fail(
            lambda: cluster.run_command("status", name, check=False).returncode == 0, 30, f"{name} may not stop"
        )
        time.sleep(3 if IS_CONTROL else 0)
        print_log(f"restarting {name}; slots: {get_slot_counts()}")
        os.kill(cluster.get_status(name)["pid"], signal.SIGTERM)
        wait_or_fail(lambda: not cluster.get_status(name), 10, f"{name} has not stopped")
        wait_or_fail(
            lambda: cluster.run_command("cluster start", check=False) and cluster.is_ready(name),
            20,
            f"{name} is not ready",
        )
    time.sleep(5)
    lost_count = get_slot_counts()["lost"] - initial_lost_count
    return f"{RESTART_COUNT} approved restarts have cost {lost_count} slots" if lost_count else None


run_scenario(test_scenario)
