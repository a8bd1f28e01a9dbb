# variant: --repair
"""PRE5, docs/prefilter.md ("A snapshot replaces a missing or damaged delta"): retries of a damaged delta delay other files.

The delta has under an eighth of the snapshot's size, so the publisher writes no newer
snapshot. The only source has one flipped bit in that delta. A later update then adds an intact snapshot, or with --repair
the file is repaired. The agent must reach the served version.
--control: the later update or the repair precedes the agent's start. --http uses a web server, whose backoff is longer.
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

IS_HTTP = "--http" in sys.argv
IS_REPAIRED = "--repair" in sys.argv


def test_damaged_delta() -> bool:
    lanes = ["settings.worker_lane_bytes", "replication_lane_bytes", "publisher_lane_bytes"]
    options = "--max-records 400000 " + " ".join(f"--set {lane}=200000" for lane in lanes)
    cluster = start_fleet(options, record_count=300_000, tick_ms=3000)
    mirror_directory = "mirror"

    def copy_new_files() -> None:
        for name in sorted(os.listdir(cluster.filter_directory), key=lambda name: name == "filter.pointer"):
            if name == "filter.pointer" or not os.path.exists(f"{mirror_directory}/{name}"):
                shutil.copy(f"{cluster.filter_directory}/{name}", f"{mirror_directory}/{name}")

    def publish_records(prefix: str, record_count: int) -> int:
        version = cluster.publish_urls([f"{prefix}-{index}.test" for index in range(record_count)])
        cluster.wait_for_filter_files(version)
        assert glob.glob(f"{cluster.filter_directory}/{version}-*.delta")
        assert wait_until(lambda: reference_agent.get_status()["version"] == version, 120)
        copy_new_files()
        return version

    cluster.wait_for_filter_files()
    shutil.copytree(cluster.filter_directory, mirror_directory)
    source = Mirror(mirror_directory, 8000).url if IS_HTTP else mirror_directory
    agent = Agent("agent", cluster.client_file, [source])
    reference_agent = Agent("reference", cluster.client_file, [cluster.filter_directory])
    assert wait_until(agent.is_protected, 60)
    time.sleep(2)
    agent.stop_process()
    version = publish_records("first", 28_000)
    snapshot_size = max(map(os.path.getsize, glob.glob(f"{mirror_directory}/*-*.snapshot")))
    delta_paths = glob.glob(f"{mirror_directory}/{version}-*.delta")
    delta_size = max(map(os.path.getsize, delta_paths))
    print_log(f"snapshot_size={snapshot_size} delta_size={delta_size}")
    assert 8 * delta_size < snapshot_size and not glob.glob(f"{mirror_directory}/{version}-*.snapshot")
    for path in delta_paths:
        with open(path, "r+b") as file:
            contents = bytearray(file.read())
            contents[-100] ^= 1
            file.seek(0)
            file.write(contents)
    if not IS_CONTROL:
        agent.start_process()
        assert wait_until(lambda: agent.get_status()["download_fault"] == "invalid", 60)
        time.sleep(900 if IS_HTTP else 30)
        print_log("with the damaged delta:", agent.get_status())
    if IS_REPAIRED:
        for path in delta_paths:
            shutil.copy(f"{cluster.filter_directory}/{os.path.basename(path)}", path)
    else:
        version = publish_records("second", 28_000)
        assert glob.glob(f"{mirror_directory}/{version}-*.snapshot")
    if IS_CONTROL:
        agent.start_process()
    is_current = wait_until(
        lambda: agent.is_protected() and agent.check_url("http://a.b.unlisted.test/c/d").get("version", 0) >= version,
        # A repaired file waits for its own backoff, and another file only for the next round.
        (900 if IS_REPAIRED else 100) if IS_HTTP else 20,
    )
    print_log(agent.get_status(), agent.check_url("http://www.first-7.test/account/login?next=1"))
    print(agent.read_log()[-700:])
    return not is_current


run_scenario(test_damaged_delta, 2000 if IS_HTTP else 285)
