"""DUR10: every disk returns to an old copy, except the standby's and the prefilter directory. The leader stops because
of that directory, and `publish` says so. Once the standby has started and the stores have fetched its versions, the
leader continues from them.

Control: no disk returns to an old copy.
"""

import shutil
import subprocess
from pathlib import Path

from harness.feed_cluster import FeedCluster
from harness.scenario import IS_CONTROL, HarnessError, run_scenario, wait_or_fail


def test_scenario():
    cluster = FeedCluster()
    data_directory, copy_directory = f"{cluster.directory}/data", "old-data"

    def start_nodes():
        # A periodic version could reach the prefilter directory, and not the standby's disk.
        cluster.start_cluster("--prefilter", poll_interval_seconds=300)
        cluster.run_command("cluster start", "--wait", "publisher-1")

    start_nodes()
    cluster.publish_lines(["first.example"], "--update")
    cluster.run_command("cluster down")
    shutil.copytree(data_directory, copy_directory)
    start_nodes()
    cluster.publish_lines(["saved.example"], "--update")
    version = cluster.save_version()
    command = ["blindlist", "versions", "newest", "--config", cluster.get_config_path("publisher-1")]
    wait_or_fail(lambda: int(subprocess.run(command, capture_output=True).stdout.split(b":")[0] or 0) >= version)
    cluster.run_command("cluster down")
    names = [path.name for path in Path(cluster.directory, "nodes").iterdir() if path.name != "publisher-1"]
    if not IS_CONTROL:
        for name in set(names) & {path.name for path in Path(copy_directory).iterdir()}:
            shutil.rmtree(f"{data_directory}/{name}")
            shutil.move(f"{copy_directory}/{name}", data_directory)
    cluster.run_command("cluster start", *names)
    wait_or_fail(lambda: IS_CONTROL or "filter_directory knows of a saved version" in cluster.read_log("publisher-0"))
    if not IS_CONTROL and "rolled back" not in cluster.publish_lines(["later.example"], "--update", check=False).stderr:
        return True, "`publish` does not name the conflict"
    cluster.run_command("cluster start", "publisher-1")
    try:
        wait_or_fail(lambda: cluster.publish_lines(["later.example"], "--update", check=False).returncode == 0, 40)
    except HarnessError:
        return True, "the leader refuses every publication"
    count = cluster.count_listed(["first.example", "saved.example", "later.example"])
    return count != 3, f"{count} of 3 confirmed entries are listed"


run_scenario(test_scenario)
