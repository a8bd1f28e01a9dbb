"""PRE6: while an operator is silent, an agent follows the mirrors, so that new entries are suspected.

Trigger: the agent's wall clock is two hours ahead, as after a dual boot, and operator b's frontends are down.
Expected: an entry that is saved during the outage becomes suspected. Observed: it never does, and no download fault shows.
With --behind the clock is two hours behind, and both operators' frontends are down. --control leaves the clock correct.
With --both the clock is ahead and both are down. With --restart the agent starts again during the outage.
"""

# variant: --behind
# variant: --both
# variant: --restart

import sys
import time

from harness.agent import Agent
from harness.cluster import start_fleet
from harness.mirror import Mirror
from harness.processes import find_faketime_library
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_or_fail, wait_until

IS_BEHIND = "--behind" in sys.argv


def test_outage() -> bool:
    cluster = start_fleet("--set generation.freshness_ms=20000 --set generation.publish_interval_ms=10000")
    mirror = Mirror(cluster.filter_directory, 8000)
    offset = "+0" if IS_CONTROL else "-2h" if IS_BEHIND else "+2h"
    prefix = ["env", f"LD_PRELOAD={find_faketime_library()}", "FAKETIME_DONT_FAKE_MONOTONIC=1", f"FAKETIME={offset}"]
    agent = Agent("agent", cluster.client_file, [mirror.url], prefix=prefix)
    cluster.publish_urls(["before.test"])
    wait_or_fail(lambda: agent.is_protected() and agent.check_url("before.test")["status"] == "listed")
    cluster.stop_launched_nodes(*cluster.get_names("frontend" if IS_BEHIND or "--both" in sys.argv else "b-frontend"))
    if "--restart" in sys.argv:
        agent.stop_process()
        agent.start_process()
    time.sleep(2)
    cluster.wait_for_filter_files(cluster.publish_urls(["during.test"]))
    request_count = len(mirror.requests)
    is_suspected = wait_until(lambda: agent.check_url("during.test").get("suspected"), 90, 1)
    print_log(agent.check_url("during.test"), agent.get_status())
    print_log([request["path"] for request in mirror.requests[request_count:]])
    return not is_suspected


run_scenario(test_outage)
