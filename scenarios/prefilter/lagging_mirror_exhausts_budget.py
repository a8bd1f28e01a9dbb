"""OPS8, PRE5: clients follow a restore without a restart.

The mirror copies the restored files ten seconds late. Meanwhile the agent downloads the lost history's snapshot, which it cannot
use. It then has no budget for the restored one, and refuses checks for up to two days. --control has a mirror without a delay.
"""

import shutil
import time

from harness.agent import Agent
from harness.cluster import start_fleet
from harness.mirror import Mirror
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until

# At this tick the queue holds 15 lookups. At the real one it holds 5, which three expressions exceed.
URL = "https://www.new.test/account/login?next=1"


def test_restore() -> bool:
    # The budget counts a smaller snapshot as 1 MiB.
    cluster = start_fleet(record_count=220000, tick_ms=1000)
    mirror = Mirror(cluster.filter_directory, 8001)
    agent = Agent("agent", cluster.client_file, [mirror.url])
    assert wait_until(agent.is_protected, 30)
    cluster.export_backup()
    version = cluster.publish_urls(["lost.test"])
    assert wait_until(lambda: agent.get_status()["version"] == version, 30)
    cluster.wait_for_filter_files(version)
    if not IS_CONTROL:
        mirror.directory = shutil.copytree(cluster.filter_directory, "copy")
    cluster.restore_backup()
    assert wait_until(lambda: (agent.get_status()["version"] or 0) > version, 60)
    time.sleep(10)
    mirror.directory = cluster.filter_directory
    cluster.publish_urls(["new.test"])
    is_listed = wait_until(lambda: agent.check_url(URL)["status"] == "listed", 30)
    print_log("snapshots:", [request["path"] for request in mirror.requests if request["path"].endswith(".snapshot")])
    print_log(agent.get_status(), agent.check_url(URL))
    print(agent.read_log())
    return not is_listed


run_scenario(test_restore)
