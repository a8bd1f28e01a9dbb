"""PRE9: the state directory has less free space than one snapshot. The third start of the agent gets no prefilter.
--control gives the directory enough space."""

import os

from harness.agent import Agent
from harness.cluster import start_fleet
from harness.processes import run_command
from harness.scenario import IS_CONTROL, run_scenario, wait_until


def test_restarts():
    cluster = start_fleet(record_count=300000, tick_ms=2000)
    os.makedirs("agent/state")
    run_command(
        "mount",
        "-t",
        "tmpfs",
        "-o",
        f"mode=0700,size={'16m' if IS_CONTROL else '512k'}",
        "tmpfs",
        "agent/state",
    )
    assert wait_until(lambda: os.path.exists(f"{cluster.filter_directory}/filter.pointer"), 30)
    for start_count in range(1, 5):
        agent = Agent("agent", cluster.client_file, [cluster.filter_directory])
        is_protected = wait_until(agent.is_protected, 30 if start_count == 1 else 10)
        status = agent.get_status()
        print(
            start_count,
            status,
            agent.check_url("http://www.clean.test/login" if is_protected else "http://www.listed-2.example/login"),
        )
        assert is_protected or start_count > 1
        agent.stop_process()
        if not is_protected:
            return True
    return False


run_scenario(test_restarts)
