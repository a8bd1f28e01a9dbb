"""PRE8: while a write to the state directory stalls, the agent takes no new version's entries into its prefilter.

strace delays writes to the agent's log of prefilter changes, and two versions follow. With --control the disk does not stall.
"""

# expected-failure: a stalled disk delays the update of the prefilter (journal/prefilter-reads.md)

import glob

from harness.agent import Agent
from harness.cluster import start_fleet
from harness.processes import attach_strace
from harness.scenario import IS_CONTROL, run_scenario, wait_or_fail, wait_until


def test_update() -> bool:
    cluster = start_fleet(tick_ms=1000)
    agent = Agent("agent", cluster.client_file, [cluster.filter_directory])
    wait_or_fail(lambda: agent.is_protected() and glob.glob(f"{agent.directory}/state/*/filter.log"))
    [log_path] = glob.glob(f"{agent.directory}/state/*/filter.log")
    injection = [] if IS_CONTROL else ["-e", "inject=write:delay_enter=200s"]
    attach_strace(agent.process.pid, "-o/dev/null", "-e", "write", f"-P{log_path}", *injection)

    def is_adopted(url: str) -> bool:
        version = cluster.publish_urls([url])
        return bool(wait_until(lambda: agent.get_status()["filter_version"] >= version, 15))

    return not all(is_adopted(url) for url in ["first.test", "second.test"])


run_scenario(test_update)
