"""AVA1, CLI1, bug 405: while the agent's disk stalls, checks that share a lookup get no result, not even a timeout.

strace delays writes to the agent's state files, and a version makes it save its prefilter. CHECK_COUNT (70) checks of one listed URL
follow. With --control the disk does not stall.
"""

import glob
import json
import os
import time

from harness.processes import attach_strace
from harness.recording.deployment import Deployment
from harness.scenario import IS_CONTROL, run_scenario, start_thread, wait_until

CHECK_COUNT = int(os.environ.get("CHECK_COUNT", 70))


def test_scenario() -> bool:
    deployment = Deployment("--clients 100 --tick-ms 4000")
    agent = deployment.add_agent("agent", "idle")
    assert deployment.wait_for_agents(30), "the agent is not protected"
    injection = [] if IS_CONTROL else ["-e", "inject=write,pwrite64:delay_enter=200s"]
    injection += [f"-P{os.path.abspath(path)}" for path in glob.glob("agent/state/**", recursive=True)]
    attach_strace(agent.process.pid, "-o", "strace.log", "-e", "write,pwrite64", *injection)
    version = deployment.publish_step({"new.test/": ["malware", "new"]})
    assert wait_until(lambda: deployment.get_status("agent")["version"] == version, 40), "the agent lacks the version"
    time.sleep(1)
    (connection, reader), statuses = agent.connect_api(), []

    def read_results() -> None:
        for event in map(json.loads, reader):
            if event["event"] == "result":
                statuses.append(event.get("code") or event["status"])

    start_thread(read_results)
    connection.sendall(b'{"id": 0, "url": "http://listed-7.test/"}\n' * CHECK_COUNT)
    wait_until(lambda: len(statuses) == CHECK_COUNT, agent.check_timeout_seconds + 20)
    details = deployment.get_status("agent")["details"]
    print(f"{len(statuses)} of {CHECK_COUNT} results: {set(statuses)}; {details['protection']}; {details['slots']}")
    return statuses != ["listed"] * CHECK_COUNT


run_scenario(test_scenario)
