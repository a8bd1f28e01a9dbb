# variant: --standby
"""DUR2: no saved version is lost if the publisher has seen the newest one.

All nodes restart once with intact disks. 20 versions later the six stores return to copies from before that restart,
while the publisher keeps running. With --control there is no restart. With --standby a standby then starts.
"""

import shutil
import sys
import time
from pathlib import Path

from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until
from harness.store_cluster import REPLICAS, STORES, StoreCluster

HAS_STANDBY = "--standby" in sys.argv


def test_scenario() -> str | None:
    cluster = StoreCluster(
        ["generation.min_version_interval_ms=100", "retention_seconds=1", f"publisher_count={1 + HAS_STANDBY}"]
    )
    cluster.start_with_list()
    cluster.publish_records({"copied.example": "copied"})
    time.sleep(1)
    for name in STORES:
        with cluster.pause_node(name):
            shutil.copytree(cluster.get_data_directory(name), Path("copies") / name)
    cluster.publish_records({"second.example": "second"})
    if not IS_CONTROL:
        cluster.kill_nodes(*REPLICAS)
        cluster.start_nodes(*REPLICAS)
        cluster.wait_until_ready()
    for index in range(20):
        version = cluster.publish_records({f"confirmed-{index}.example": "confirmed"})
        time.sleep(0.2)
    time.sleep(3)
    print_log(f"the oldest version of the publisher is {cluster.list_versions('publisher-0')[0]}")
    for name in STORES:
        cluster.kill_nodes(name)
        cluster.erase_data(name)
        shutil.copytree(Path("copies") / name, cluster.get_data_directory(name), dirs_exist_ok=True)
    cluster.start_nodes(*STORES)

    def supervise_stores() -> bool:
        for name in STORES:
            if cluster.processes[name].poll() == 75:
                cluster.start_node(name)
        return all(cluster.is_ready(name) and cluster.get_version(name) >= version for name in STORES)

    is_recovered = wait_until(supervise_stores, 30)
    print_log(f"confirmed={version} versions={[cluster.get_version(name) for name in REPLICAS]}")
    if HAS_STANDBY:
        cluster.start_node("publisher-1")
        is_recovered = wait_until(supervise_stores, 30)
        print_log(f"publisher-0: {cluster.read_log('publisher-0').splitlines()[-1]}")
    if not is_recovered:
        return f"after 30 s no store has taken version {version} from the running publisher"
    newest = cluster.get_version("b-store-0")
    return (
        None
        if "confirmed" in cluster.export_details("b-store-0", newest)
        else f"version {newest} lacks 20 confirmed entries"
    )


run_scenario(test_scenario)
