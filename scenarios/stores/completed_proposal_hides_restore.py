"""B1, docs/versions.md "Histories": the numbers after a restore from a backup continue above the lost ones.

b-store-2 crashes while it holds a staged version, and keeps its disk. Three versions later every other node loses its
data and is restored from a backup. The stores start 3 s before the publisher, and the agent is paused meanwhile.
With --control b-store-2 crashes before it has staged that version.
"""

import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common import IS_CONTROL, STORES, Cluster, log_message, run_checked, run_test, wait_until

SURVIVOR_NAME = "b-store-2"


def crash_during_publication(cluster: Cluster) -> None:
    """Pauses operator a, so that the version stays staged until SURVIVOR_NAME has crashed."""
    if IS_CONTROL:
        cluster.stop_node(SURVIVOR_NAME)
    for name in STORES[:3]:
        cluster.processes[name].send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor() as executor:
        publication = executor.submit(cluster.publish_update, {"staged.example": "staged"})
        if not IS_CONTROL:
            wait_until(
                lambda: cluster.get_status(SURVIVOR_NAME)["details"]["replica"]["staged_version"],
                20,
                f"{SURVIVOR_NAME} has staged no version",
            )
            time.sleep(0.5)
            cluster.stop_node(SURVIVOR_NAME)
        for name in STORES[:3]:
            cluster.processes[name].send_signal(signal.SIGCONT)
        publication.result()


def run_scenario(root: Path) -> str | None:
    cluster = Cluster(
        root, ["generation.min_version_interval_ms=100"], ["--profile", "fleet", "--tick-ms", 500, "--clients", 4]
    )
    cluster.start_with_list()
    cluster.publish_update({"backup.example": "backup"})
    run_checked("export", "--config", cluster.get_config("publisher-0"), "--seed-file", root / "backup")
    crash_during_publication(cluster)
    lost_versions = [cluster.publish_update({"marker.example": f"lost-{index}"}) for index in range(3)]
    log_message(f"publish has confirmed the versions {lost_versions}")
    wait_until(
        lambda: cluster.check_hosts("marker.example")[0].get("version") == lost_versions[-1],
        30,
        f"the agent does not answer from version {lost_versions[-1]}",
    )
    cluster.processes["agent"].send_signal(signal.SIGSTOP)

    lost_names = [name for name in cluster.processes if name != "agent"]
    for name in lost_names:
        cluster.stop_node(name)
        shutil.rmtree(cluster.get_data_directory(name), ignore_errors=True)
    cluster.declare_restore(root / "backup", [name for name in [*STORES, "publisher-0"] if name != SURVIVOR_NAME])
    shutil.rmtree(cluster.directory / "filters")
    cluster.start_nodes([SURVIVOR_NAME, *(name for name in lost_names if name != "publisher-0")])
    time.sleep(3)
    cluster.start_node("publisher-0")
    cluster.wait_until_ready(lost_names)
    version = 0
    while version < lost_versions[-1]:
        version = cluster.publish_update({"new.example": f"after version {version}"})
        log_message(f"publish has confirmed version {version} with new.example")
    if version > lost_versions[-1]:
        return None
    cluster.processes["agent"].send_signal(signal.SIGCONT)
    return f"version {version} names two lists; the agent answers {cluster.check_hosts('new.example')}"


run_test(run_scenario)
