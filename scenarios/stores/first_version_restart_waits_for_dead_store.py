"""docs/versions.md "Recovery" (bug 1108): five stores with intact disks recover from a restart without the sixth.

All six stores have caught up, and b-store-2 then fails. The other five restart while version 1 is staged.
With --control version 2 is staged instead.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common import IS_CONTROL, STORES, Cluster, log_message, run_test, wait_until


def get_details(cluster: Cluster, name: str) -> dict:
    return (cluster.get_status(name) or {}).get("details", {})


def run_scenario(root: Path) -> str | None:
    cluster = Cluster(
        root, ["generation.min_version_interval_ms=100"], ["--profile", "fleet", "--tick-ms", 500, "--clients", 4]
    )
    cluster.start_nodes()
    for name in STORES:
        wait_until(lambda name=name: get_details(cluster, name).get("is_voter"), 30, f"{name} is no voter")
    time.sleep(3)
    cluster.stop_node("b-store-2")
    if IS_CONTROL:
        cluster.publish_update({"control.example": "control"})
    # Operator b has no quorum, so the version stays staged.
    cluster.processes["b-store-1"].send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor() as executor:
        publication = executor.submit(cluster.run_update, {"first.example": "first"}, timeout_seconds=50)
        for name in STORES[:4]:
            wait_until(
                lambda name=name: get_details(cluster, name)["replica"]["staged_version"], 20, f"{name} has not staged"
            )
        time.sleep(1)
        for name in STORES[:5]:
            cluster.stop_node(name)
        cluster.start_nodes(STORES[:5])
        result = publication.result()
    log_message(f"publish has exited with {result.returncode}")
    if result.returncode == 0:
        return None
    return f"no version is saved within 50 s; the agent answers {cluster.check_hosts('first.example')}"


run_test(run_scenario)
