"""PRE8: after the stored snapshot is deleted under a running agent, no later prefilter is stored, although the disk is healthy.

The agent reports write_failed. After a restart with the mirror down it has no prefilter. --control leaves out the deletion.
"""

import glob
import os
import time

from harness.agent import Agent
from harness.cluster import start_fleet
from harness.mirror import Mirror
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until


def test_deletion():
    cluster = start_fleet(record_count=3000, tick_ms=1000)
    mirror = Mirror(cluster.filter_directory, 8001)
    agent = Agent("agent", cluster.client_file, [mirror.url])

    def list_snapshots():
        return glob.glob(f"{agent.directory}/state/*/*.snapshot")

    assert wait_until(lambda: agent.is_protected() and list_snapshots(), 30)
    time.sleep(1)
    for path in [] if IS_CONTROL else list_snapshots():
        os.remove(path)
    for index in range(4):
        version = cluster.publish_urls([f"new-{index}.test"])
        assert wait_until(lambda: agent.get_status()["version"] == version, 40)
    time.sleep(2)
    print_log(f"snapshot_count={len(list_snapshots())}", agent.get_status())
    agent.stop_process()
    mirror.error_status = 503
    agent.start_process()
    time.sleep(6)
    result = agent.check_url("http://a.b.listed-1.example/a/b/c")
    print_log(agent.get_status(), result)
    return result["status"] != "listed" and not result.get("suspected")


run_scenario(test_deletion)
