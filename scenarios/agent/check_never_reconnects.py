"""AVA2, CLI12: after one restart of the agent, a running `check -` refuses every later URL with agent_unavailable.

The agent is running and protected by then. --control leaves out the restart.
"""

import json
import subprocess
import time

from harness.agent import Agent
from harness.cluster import start_fleet
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until


def test_restart():
    cluster = start_fleet()
    agent = Agent("agent", cluster.client_file, [cluster.filter_directory])
    assert wait_until(agent.is_protected, 30)
    process = subprocess.Popen(
        ["blindlist", "check", "--config", f"{agent.directory}/config.toml", "--json", "-"],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        bufsize=0,
    )

    def check_line():
        process.stdin.write(b"listed-1.example\n")
        report = json.loads(process.stdout.readline())
        return report.get("code", report["status"])

    assert check_line() == "listed"
    if not IS_CONTROL:
        agent.stop_process()
        agent.start_process()
    assert wait_until(agent.is_protected, 30)
    for _ in range(3):
        time.sleep(5)
        result = check_line()
        print_log(f"check={result} new_connection={agent.check_url('listed-1.example')['status']}")
    return result == "agent_unavailable"


run_scenario(test_restart)
