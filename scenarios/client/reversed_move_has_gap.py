"""CLI5: the new generation fails just after the move, and the agent gets the old client.toml again.
It refuses lookups for two check timeouts although the old generation is healthy. --control waits out that time before the failure."""

import json
import os
import signal
import subprocess
import time

from common import BINARY, IS_CONTROL, Agent, Cluster, run_test, wait_until


def test_reversal(directory):
    old = Cluster(f"{directory}/old", tick_ms=2000)
    new = Cluster(f"{directory}/new", "--set generation.number=2", base_port=15000, tick_ms=2000)
    agent = Agent(f"{directory}/agent", old.client_file, [old.filter_directory])
    assert wait_until(agent.is_protected, 40)
    node_pids = [
        node["pid"]
        for node in json.loads(
            subprocess.check_output([BINARY, "cluster", "status", "--dir", new.directory, "--json"])
        )["nodes"]
        if "frontend" in node["name"]
    ]
    agent.write_config(new.client_file, [new.filter_directory])
    agent.process.send_signal(signal.SIGHUP)
    assert wait_until(lambda: "answering from generation 2" in agent.read_log(), 40), agent.read_log()
    time.sleep(42 if IS_CONTROL else 0)
    for pid in node_pids:
        os.kill(pid, signal.SIGKILL)
    agent.write_config(old.client_file, [old.filter_directory])
    agent.process.send_signal(signal.SIGHUP)
    start_time = time.time()
    if not wait_until(lambda: "answering from generation 1" in agent.read_log(), 20):
        print("after 20 s:", agent.check_url("listed-1.example"), agent.get_status())
    assert wait_until(lambda: "answering from generation 1" in agent.read_log(), 60)
    elapsed_seconds = time.time() - start_time
    print(f"reversal_seconds={elapsed_seconds:.1f}", agent.check_url("listed-1.example"))
    return elapsed_seconds > 25


run_test(test_reversal)
