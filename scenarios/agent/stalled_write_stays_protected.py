"""CLI4, bug 845: while a write to the state directory stalls, the agent stays `protected` although every listed URL times out.

strace delays writes to the agent's log of prefilter changes, and two versions follow. With --control the disk does not stall.
"""

import glob
import time

from harness.agent import Agent
from harness.cluster import start_fleet
from harness.processes import attach_strace
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until


def test_protection() -> bool:
    cluster = start_fleet(tick_ms=1000)
    agent = Agent("agent", cluster.client_file, [cluster.filter_directory])
    assert wait_until(lambda: agent.is_protected() and glob.glob(f"{agent.directory}/state/*/filter.log"), 30)
    [log_path] = glob.glob(f"{agent.directory}/state/*/filter.log")
    injection = [] if IS_CONTROL else ["-e", "inject=write:delay_enter=200s"]
    attach_strace(agent.process.pid, "-o", "strace.log", "-e", "write", f"-P{log_path}", *injection)
    for url in ["first.test", "second.test"]:
        cluster.publish_urls([url])
        time.sleep(8)
    was_protected = agent.is_protected()
    result = agent.check_url("listed-1.example")
    print_log(result, agent.check_url("second.test"), agent.get_status())
    return result["status"] != "listed" and was_protected and agent.is_protected()


run_scenario(test_protection)
