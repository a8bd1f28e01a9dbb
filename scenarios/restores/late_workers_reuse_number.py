# variant: --undeclared
"""B1, docs/versions.md "Histories" (bug 889): copies of every disk cause no wrong answer, and no reused number once declared.

Every node returns to a file-system copy, so no frontend, worker or prefilter directory reports the lost numbers. Only
the agent keeps running. With --undeclared the restore is declared only after the numbers have passed the lost ones, and
the agent must refuse until then. With --control the nodes restart with their own disks.
"""

import shutil
import sys
import time
from pathlib import Path

from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until
from harness.store_cluster import StoreCluster


def test_scenario() -> str | None:
    cluster = StoreCluster(["generation.min_version_interval_ms=100"])
    cluster.start_with_list()
    servers = [name for name in cluster.processes if name != "agent"]

    def stop_servers() -> None:
        cluster.kill_nodes(*servers)

    def start_servers() -> None:
        cluster.start_nodes(*servers)
        cluster.wait_until_ready(servers)

    def check_marker() -> dict:
        return cluster.check_hosts("marker.example")[0]

    def wait_for_rollback_refusal(version: int, detail: str) -> str | None:
        """Describes the first answer until then that is neither a refusal nor `detail` from `version`."""
        deadline = time.monotonic() + 20
        while time.monotonic() < deadline:
            answer = check_marker()
            if "no restore is declared" in answer.get("reason", ""):
                break
            details = [match["detail"] for match in answer["matches"]]
            if answer["status"] != "refused" and (answer["version"], details) != (version, [detail]):
                return f"after the rollback from version {version}, the agent answers {answer}"
            time.sleep(0.1)
        return None

    time.sleep(1)
    stop_servers()
    shutil.copytree(cluster.directory / "data", Path("copies"), ignore=shutil.ignore_patterns("agent"))
    highest_version = 0
    for index in range(3):
        start_servers()
        versions = [cluster.publish_records({"marker.example": f"start {index}, row {row}"}) for row in range(3)]
        print_log(f"publish has confirmed the versions {versions}")
        if versions[0] <= highest_version:
            return f"version {versions[0]} was confirmed after version {highest_version}"
        highest_version = versions[-1]
        if not wait_until(lambda: check_marker().get("version") == highest_version, 40):
            return f"the agent does not follow: {check_marker()}"
        stop_servers()
        if IS_CONTROL:
            continue
        for name in servers:
            shutil.rmtree(cluster.get_data_directory(name), ignore_errors=True)
        shutil.copytree(Path("copies"), cluster.directory / "data", dirs_exist_ok=True)
        shutil.rmtree(cluster.directory / "filters", ignore_errors=True)
        if "--undeclared" in sys.argv:
            start_servers()
            if violation := wait_for_rollback_refusal(highest_version, f"start {index}, row 2"):
                return violation
            for row in range(8):
                version = cluster.publish_records({"marker.example": f"undeclared {row}"})
                time.sleep(0.5)
                answers = cluster.check_hosts("marker.example", "unlisted.example", "initial-1.example")
                if not all("no restore is declared" in answer.get("reason", "") for answer in answers):
                    return f"at the repeated version {version}, the agent answers {answers}"
            stop_servers()
        cluster.run_command("cluster restore")
    return None


run_scenario(test_scenario)
