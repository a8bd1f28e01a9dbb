"""OPS5, AVA4: a frontend that `status` allows to stop costs no slot, as in a rolling upgrade.

Profile fleet has a tick of 1 s here. The members of a group restart in turn, each as soon as `status` allows it.
With --control each restart follows 3 s after that verdict.
"""

import os
import signal
import time
from pathlib import Path

from common import IS_CONTROL, Cluster, log_message, run_checked, run_command, run_test, wait_until

RESTART_COUNT = 3


def run_scenario(root: Path) -> str | None:
    cluster = Cluster(root, [], ["--profile", "fleet", "--tick-ms", 1000, "--clients", 100])
    run_checked("cluster", "start", "--dir", cluster.directory)
    wait_until(lambda: cluster.get_status("publisher-0"), 30, "publisher-0 does not respond")
    cluster.publish_update({"listed.example": "listed"})
    cluster.wait_until_ready(cluster.names)

    def get_slot_counts() -> dict[str, int]:
        return cluster.get_status("agent")["details"]["slots"]

    wait_until(lambda: get_slot_counts()["on_time"] >= 3, 20, "the agent has no verified slots")
    initial_lost_count = get_slot_counts()["lost"]
    for restart_index in range(RESTART_COUNT):
        name = f"a-frontend-{restart_index % 2}"
        wait_until(
            lambda: run_command("status", "--dir", cluster.directory, name).returncode == 0, 30, f"{name} may not stop"
        )
        time.sleep(3 if IS_CONTROL else 0)
        log_message(f"restarting {name}; slots: {get_slot_counts()}")
        os.kill(cluster.get_status(name)["pid"], signal.SIGTERM)
        wait_until(lambda: not cluster.get_status(name), 10, f"{name} has not stopped")
        wait_until(
            lambda: run_command("cluster", "start", "--dir", cluster.directory) and cluster.is_ready(name),
            20,
            f"{name} is not ready",
        )
    time.sleep(5)
    lost_count = get_slot_counts()["lost"] - initial_lost_count
    return f"{RESTART_COUNT} approved restarts have cost {lost_count} slots" if lost_count else None


run_test(run_scenario)
