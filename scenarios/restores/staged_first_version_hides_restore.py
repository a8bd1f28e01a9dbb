"""B1, docs/versions.md "Histories" (bug 1085): the numbers after a restore from a backup continue above the lost ones.

b-store-2 crashes while it holds the staged version 1, and keeps its disk. Later every other node loses its data. Only
the publisher gets the backup, and it starts 4 s after the stores. The agent is paused meanwhile.
With --control b-store-2 crashes before it has staged that version.
"""

import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_or_fail
from harness.store_cluster import STORES, StoreCluster

SURVIVOR_NAME = "b-store-2"


def crash_during_first_publication(cluster: StoreCluster) -> None:
    """Pauses operator a, so that version 1 stays staged until SURVIVOR_NAME has crashed."""
    for name in STORES:
        wait_or_fail(lambda name=name: cluster.get_details(name).get("is_voter"), 30, f"{name} is no voter")
    time.sleep(3)
    if IS_CONTROL:
        cluster.kill_nodes(SURVIVOR_NAME)
    for name in STORES[:3]:
        cluster.processes[name].send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor() as executor:
        publication = executor.submit(cluster.publish_records, {"staged.example": "staged"})
        if not IS_CONTROL:
            wait_or_fail(
                lambda: cluster.get_status(SURVIVOR_NAME)["details"]["replica"]["staged_version"],
                20,
                f"{SURVIVOR_NAME} has staged no version",
            )
            time.sleep(0.5)
            cluster.kill_nodes(SURVIVOR_NAME)
        for name in STORES[:3]:
            cluster.processes[name].send_signal(signal.SIGCONT)
        publication.result()


def test_scenario() -> str | None:
    cluster = StoreCluster(
        ["generation.min_version_interval_ms=100"], ["--profile", "fleet", "--tick-ms", 500, "--clients", 4]
    )
    cluster.start_nodes()
    crash_during_first_publication(cluster)
    cluster.publish_records({"backup.example": "backup"})
    cluster.export_backup("backup")
    lost_versions = [cluster.publish_records({"marker.example": f"lost-{index}"}) for index in range(3)]
    print_log(f"publish has confirmed the versions {lost_versions}")
    wait_or_fail(
        lambda: any(answer.get("version") == lost_versions[-1] for answer in cluster.check_hosts("marker.example")),
        30,
        f"the agent does not answer from version {lost_versions[-1]}",
    )
    cluster.processes["agent"].send_signal(signal.SIGSTOP)

    lost_names = [name for name in cluster.processes if name != "agent"]
    for name in lost_names:
        cluster.kill_nodes(name)
        shutil.rmtree(cluster.get_data_directory(name), ignore_errors=True)
    cluster.declare_restore(Path("backup"), ["publisher-0"])
    shutil.rmtree(cluster.directory / "filters")
    cluster.start_nodes(SURVIVOR_NAME, *(name for name in lost_names if name != "publisher-0"))
    time.sleep(4)
    cluster.start_node("publisher-0")
    cluster.wait_until_ready(lost_names)
    version = 0
    while version < lost_versions[-1]:
        version = cluster.publish_records({"new.example": f"after version {version}"})
        print_log(f"publish has confirmed version {version} with new.example")
    if version > lost_versions[-1]:
        return None
    cluster.processes["agent"].send_signal(signal.SIGCONT)
    return f"version {version} names two lists; the agent answers {cluster.check_hosts('new.example')}"


run_scenario(test_scenario)
