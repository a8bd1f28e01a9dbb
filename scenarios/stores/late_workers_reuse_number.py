# seconds: 20
"""B1, docs/versions.md "Numbers" (bug 889): a number names one list after a restore from copies of every disk.

All stores and the publisher restart from file-system copies, and no frontend, worker or prefilter directory reports the
lost number. With --control they restart with their own disks.
"""

import shutil
import time
from pathlib import Path

from common import IS_CONTROL, STORES, Cluster, log_message, run_test

REPLICAS = [*STORES, "publisher-0"]


def run_scenario(root: Path) -> str | None:
    cluster = Cluster(root, ["generation.min_version_interval_ms=100"])
    cluster.start_with_list(REPLICAS)
    time.sleep(1)
    for name in REPLICAS:
        cluster.stop_node(name)
        shutil.copytree(cluster.get_data_directory(name), root / "copies" / name)
    highest_version = 0
    for index in range(3):
        cluster.start_nodes(REPLICAS)
        cluster.wait_until_ready(REPLICAS)
        versions = [cluster.publish_update({"marker.example": f"start {index}, row {row}"}) for row in range(2)]
        log_message(f"publish has confirmed the versions {versions}")
        if versions[0] <= highest_version:
            return f"version {versions[0]} was confirmed after version {highest_version}"
        highest_version = versions[-1]
        for name in REPLICAS:
            cluster.stop_node(name)
            if not IS_CONTROL:
                cluster.erase_data(name)
                shutil.copytree(root / "copies" / name, cluster.get_data_directory(name), dirs_exist_ok=True)
        shutil.rmtree(cluster.directory / "filters", ignore_errors=True)
    return None


run_test(run_scenario)
