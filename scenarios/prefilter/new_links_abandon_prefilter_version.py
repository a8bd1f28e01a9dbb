"""PRE2, CLI2, AVA2: new links name the newest version, and a URL stays suspected until they have that version's prefilter.

The mirror stops copying. An agent is stopped while a version is saved whose delta exceeds the lanes, and starts again.
A listed URL with a path then needs more lookups than the queue holds, and is answered once the mirror has caught up.
It is answered at once with --control, which leaves out the stop, and with --small-deltas, which the lanes carry.
"""

import shutil
import sys
import time

from harness.agent import Agent
from harness.cluster import start_fleet
from harness.mirror import Mirror
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until

ADDITION_COUNTS = [1, 1] if "--small-deltas" in sys.argv else [2000]
URL = "http://www.listed-7.example/account/login?next=1"


def test_new_links() -> bool:
    cluster = start_fleet(tick_ms=15000)
    cluster.wait_for_filter_files()
    shutil.copytree(cluster.filter_directory, "mirror")
    mirror = Mirror("mirror", 8000)
    agent = Agent("agent", cluster.client_file, [mirror.url])
    assert wait_until(agent.is_protected, 30)
    time.sleep(2)
    if not IS_CONTROL:
        agent.stop_process()
    for version_index, addition_count in enumerate(ADDITION_COUNTS):
        version = cluster.publish_urls([f"new-{version_index}-{index}.test" for index in range(addition_count)])
    assert wait_until(lambda: all(node["report"]["version"] == version for node in cluster.list_nodes("frontend")), 60)
    time.sleep(3)
    if not IS_CONTROL:
        agent.start_process()
    time.sleep(20)
    result = agent.check_url(URL)
    print_log(result, agent.get_status())
    if not IS_CONTROL and "--small-deltas" not in sys.argv:
        if (result.get("code"), result.get("suspected")) != ("too_many_lookups", True) or agent.is_protected():
            return True
        mirror.directory = cluster.filter_directory
        assert wait_until(agent.is_protected, 240), agent.get_status()
        result = agent.check_url(URL)
        print_log(result)
    return result["status"] != "listed"


run_scenario(test_new_links)
