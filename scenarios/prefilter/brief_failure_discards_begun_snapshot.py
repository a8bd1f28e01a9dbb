# variant: --both
"""PRE5 (the client resumes an interrupted snapshot): four errors within 2 s discard a begun snapshot for one that is missing.

The agent has verified most of the first snapshot. The mirror has the second one's chunk list, but not its file. It then
answers 404 for the first one too, for 10 s. Afterwards the agent must finish the first. --control leaves out those 10 s.
--both: the second file appears after the 10 s too, and the agent must not download over half a snapshot.
"""

import glob
import os
import shutil
import sys
import time

from harness.agent import Agent
from harness.cluster import start_fleet
from harness.mirror import Mirror
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until


def test_begun_snapshot() -> bool:
    lanes = ["settings.worker_lane_bytes", "replication_lane_bytes", "publisher_lane_bytes"]
    options = "--max-records 140000 " + " ".join(f"--set {lane}=200000" for lane in lanes)
    cluster = start_fleet(options, record_count=100_000, tick_ms=3000)
    reference_agent = Agent("reference", cluster.client_file, [cluster.filter_directory])
    assert wait_until(reference_agent.is_protected, 30)
    (first_path,) = glob.glob(f"{cluster.filter_directory}/*-*.snapshot")
    snapshot_size, mirror = os.path.getsize(first_path), Mirror(cluster.filter_directory, 8000)

    def sum_snapshot_bytes() -> int:
        return sum(request["sent_size"] for request in mirror.requests if request["path"].endswith(".snapshot"))

    mirror.bytes_per_second = snapshot_size / 4
    agent = Agent("agent", cluster.client_file, [mirror.url])
    assert wait_until(lambda: sum_snapshot_bytes() > 0.8 * snapshot_size, 20)
    agent.stop_process()
    version = cluster.publish_urls([f"new-{index}.test" for index in range(35_000)])
    assert wait_until(lambda: reference_agent.get_status()["version"] == version, 120)
    cluster.wait_for_filter_files(version)
    (second_path,) = glob.glob(f"{cluster.filter_directory}/{version}-*.snapshot")
    ignore_snapshots = shutil.ignore_patterns("*.snapshot")
    mirror.directory = shutil.copytree(cluster.filter_directory, "mirror", ignore=ignore_snapshots)
    mirror.bytes_per_second = None
    mirror.requests.clear()
    if not IS_CONTROL:
        agent.start_process()
        time.sleep(10)
    for path in [first_path, second_path] if "--both" in sys.argv else [first_path]:
        shutil.copy(path, mirror.directory)
    if IS_CONTROL:
        agent.start_process()
    is_protected = wait_until(agent.is_protected, 30)
    requests = [request for request in mirror.requests if request["path"].endswith(".snapshot")]
    print_log([(request["path"][:3], request["status"], request["range"]) for request in requests])
    print_log(f"snapshot_size={snapshot_size} sent_size={sum_snapshot_bytes()} {agent.get_status()}")
    return not is_protected or sum_snapshot_bytes() > snapshot_size / 2


run_scenario(test_begun_snapshot)
