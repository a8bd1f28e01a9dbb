# seconds: 120
"""B1, docs/versions.md "Numbers": a number names one list if a frontend or worker survives a restore.

All stores and the publisher restart from file-system copies, while every frontend and worker keeps running.
A publication waits at the publisher's start. With --control it is sent 4 s later.
"""

import shutil
import time

from common import IS_CONTROL, START_TIME, STORES, Cluster, log_message, run_test, wait_until

REPLICAS = [*STORES, "publisher-0"]


def run_scenario(root):
    cluster = Cluster(root, ["generation.min_version_interval_ms=100"])
    cluster.start_with_list()
    time.sleep(1)
    for name in REPLICAS:
        shutil.copytree(cluster.get_data_directory(name), root / "copies" / name)
    details_by_version = {}
    while time.monotonic() - START_TIME < 120:
        for _ in range(3):
            detail = f"publication-{len(details_by_version)}"
            version = cluster.publish_update({"marker.example": detail})
            log_message(f"publish has confirmed version {version} with {detail}")
            if version in details_by_version:
                return f"version {version} was confirmed with {details_by_version[version]} and with {detail}"
            details_by_version[version] = detail
        wait_until(
            lambda: cluster.check_hosts("marker.example")[0].get("version", 0) >= version,
            40,
            "the agent does not follow",
        )
        for name in REPLICAS:
            cluster.stop_node(name)
        for name in REPLICAS:
            cluster.erase_data(name)
            shutil.copytree(root / "copies" / name, cluster.get_data_directory(name), dirs_exist_ok=True)
        cluster.start_nodes(REPLICAS)
        wait_until(lambda: cluster.get_status("publisher-0"), 30, "publisher-0 does not respond")
        time.sleep(4 if IS_CONTROL else 0)
    return None


run_test(run_scenario)
