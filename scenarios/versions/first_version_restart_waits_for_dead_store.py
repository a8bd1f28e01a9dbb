"""docs/versions.md "Recovery" (bug 1108): five stores with intact disks recover from a restart without the sixth.

All six stores have caught up, and b-store-2 then fails. The other five restart while version 1 is staged.
With --control version 2 is staged instead.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_or_fail
from harness.store_cluster import STORES, StoreCluster


def test_scenario() -> str | None:
    cluster = StoreCluster(
        ["generation.min_version_interval_ms=100"], ["--profile", "fleet", "--tick-ms", 500, "--clients", 4]
    )
    cluster.start_nodes()
    for name in STORES:
        wait_or_fail(lambda name=name: cluster.get_details(name).get("is_voter"), 30, f"{name} is no voter")
    time.sleep(3)
    cluster.kill_nodes("b-store-2")
    if IS_CONTROL:
        cluster.publish_records({"control.example": "control"})
    # Operator b has no quorum, so the version stays staged.
    cluster.processes["b-store-1"].send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor() as executor:
        publication = executor.submit(cluster.run_record_update, {"first.example": "first"}, timeout_seconds=50)
        for name in STORES[:4]:
            wait_or_fail(
                lambda name=name: cluster.get_details(name)["replica"]["staged_version"], 20, f"{name} has not staged"
            )
        time.sleep(1)
        for name in STORES[:5]:
            cluster.kill_nodes(name)
        cluster.start_nodes(*STORES[:5])
        result = publication.result()
    print_log(f"publish has exited with {result.returncode}")
    if result.returncode == 0:
        return None
    return f"no version is saved within 50 s; the agent answers {cluster.check_hosts('first.example')}"


run_scenario(test_scenario)
