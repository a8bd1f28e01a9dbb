# expected-failure: 1480
"""PRE2, CLI2, AVA2: new links leave the prefilter's version although both operators serve it, and then depend on a current mirror.

The mirror stops copying. An agent is stopped while a version is saved whose delta exceeds the lanes, and starts again.
It must still answer a listed URL with a path. --control leaves out the stop.
With --small-deltas there are two versions with one addition each, which the lanes carry.
"""

import shutil
import sys
import time

from harness.agent import Agent
from harness.cluster import start_fleet
from harness.mirror import Mirror
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until

ADDITION_COUNTS = [1, 1] if "--small-deltas" in sys.argv else [2000]


def test_new_links() -> bool:
    cluster = start_fleet(tick_ms=15000)
    shutil.copytree(cluster.filter_directory, "mirror")
    agent = Agent("agent", cluster.client_file, [Mirror("mirror", 8000).url])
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
    result = agent.check_url("http://www.listed-7.example/account/login?next=1")
    print_log(result, agent.get_status())
    return result["status"] != "listed"


run_scenario(test_new_links)
