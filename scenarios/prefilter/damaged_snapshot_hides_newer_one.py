"""PRE8, docs/prefilter.md: a client that has begun a damaged snapshot ignores a newer, intact one at the same mirror.

The mirror's copy of the first snapshot has one flipped bit. A later update brings a second snapshot. The agent
restarts meanwhile. --control: the agent first starts after that update.
"""

import glob
import os
import shutil
import time

from harness.agent import Agent
from harness.cluster import start_fleet
from harness.mirror import Mirror
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until


def test_damaged_snapshot() -> bool:
    lanes = ["settings.worker_lane_bytes", "replication_lane_bytes", "publisher_lane_bytes"]
    options = "--max-records 40000 " + " ".join(f"--set {lane}=200000" for lane in lanes)
    cluster = start_fleet(options, tick_ms=3000)
    reference_agent = Agent("reference", cluster.client_file, [cluster.filter_directory])
    assert wait_until(reference_agent.is_protected, 30)
    mirror = Mirror(shutil.copytree(cluster.filter_directory, "mirror"), 8000)
    (damaged_path,) = glob.glob(f"{mirror.directory}/*-*.snapshot")
    with open(damaged_path, "r+b") as file:
        contents = bytearray(file.read())
        contents[len(contents) // 2] ^= 1
        file.seek(0)
        file.write(contents)
    if not IS_CONTROL:
        agent = Agent("agent", cluster.client_file, [mirror.url])
        assert wait_until(lambda: agent.get_status()["download_fault"] == "invalid", 20)
        agent.stop_process()
    version = cluster.publish_urls([f"new-{index}.test" for index in range(20_000)])
    assert wait_until(lambda: reference_agent.get_status()["version"] == version, 120)
    cluster.wait_for_filter_files(version)
    for name in sorted(os.listdir(cluster.filter_directory), key=lambda name: name == "filter.pointer"):
        if name != os.path.basename(damaged_path):
            shutil.copy(f"{cluster.filter_directory}/{name}", mirror.directory)
    assert glob.glob(f"{mirror.directory}/{version}-*.snapshot")
    mirror.requests.clear()
    time.sleep(1)
    agent = Agent("agent", cluster.client_file, [mirror.url])
    is_protected = wait_until(agent.is_protected, 25)
    print_log([(request["path"][:8], request["range"]) for request in mirror.requests if "snapshot" in request["path"]])
    print_log(agent.get_status(), agent.check_url("http://www.listed-7.example/account/login?next=1"))
    return not is_protected


run_scenario(test_damaged_snapshot)
