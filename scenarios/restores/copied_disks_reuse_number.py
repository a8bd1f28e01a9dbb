# variant: --undeclared
"""B1, docs/versions.md "Histories" (bug 783): a number names one list if a frontend or worker survives a rollback.

All stores and the publisher restart from file-system copies, while every frontend and worker keeps running, and a
publication waits at the publisher's start. With --undeclared the restore is declared only after that publication has
been refused. With --control it is sent 4 s later.
"""

import shutil
import sys
import time
from pathlib import Path

from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_or_fail
from harness.store_cluster import REPLICAS, StoreCluster

IS_UNDECLARED = "--undeclared" in sys.argv
# The race of bug 783 needs an undeclared rollback and showed in one of five, so 20 miss it with a probability of 1%.
ROLLBACK_COUNT = 20 if IS_UNDECLARED else 5


def test_scenario() -> str | None:
    cluster = StoreCluster(["generation.min_version_interval_ms=100"])
    cluster.start_with_list()
    time.sleep(1)
    for name in REPLICAS:
        with cluster.pause_node(name):
            shutil.copytree(cluster.get_data_directory(name), Path("copies") / name)

    def stop_replicas() -> None:
        cluster.kill_nodes(*REPLICAS)

    def start_replicas() -> None:
        cluster.start_nodes(*REPLICAS)
        wait_or_fail(lambda: cluster.get_status("publisher-0"), 30, "publisher-0 does not respond")
        time.sleep(4 if IS_CONTROL else 0)

    def get_answer() -> tuple[int | None, list[str]]:
        answer = cluster.check_hosts("marker.example")[0]
        return answer.get("version"), [match["detail"] for match in answer["matches"]]

    highest_version = 0
    for index in range(ROLLBACK_COUNT + 1):
        for row in range(3):
            detail = f"publication {index}.{row}"
            version = cluster.publish_records({"marker.example": detail})
            if version <= highest_version:
                return f"version {version} was confirmed after version {highest_version}"
            highest_version = version
        print_log(f"publish has confirmed version {version}")
        wait_or_fail(lambda: get_answer() == (version, [detail]), 40, "the agent does not follow")
        if index == ROLLBACK_COUNT:
            break
        stop_replicas()
        for name in REPLICAS:
            cluster.erase_data(name)
            shutil.copytree(Path("copies") / name, cluster.get_data_directory(name), dirs_exist_ok=True)
        if IS_UNDECLARED:
            start_replicas()
            result = cluster.run_record_update({"marker.example": "undeclared"})
            if result.returncode == 0:
                return "a version was confirmed after an undeclared rollback"
            if "declare a restore" not in result.stderr:
                return f"publish does not name the cause: {result.stderr}"
            if (answer := get_answer()) not in ((version, [detail]), (None, [])):
                return f"the agent answers {answer} after version {version}"
            stop_replicas()
        cluster.run_command("cluster restore")
        start_replicas()
    return None


run_scenario(test_scenario)
