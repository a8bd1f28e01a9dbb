"""FRE1, B3, bug 1244: `check` prints no answer whose version has expired behind a slower earlier URL.

The freshness bound is 20 ticks and the check timeout 10, as in `fleet`. The mirror is down when a large version lists added.test, so the
agent keeps its prefilter until that expires. The workers of operator A are paused. `check` gets a listed URL and then added.test.
--control passes an unlisted URL in place of the listed one.
"""

import json
import os
import signal
import subprocess
import time

from harness.agent import Agent
from harness.cluster import start_fleet
from harness.mirror import Mirror
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until

FRESHNESS_SECONDS, CHECK_DELAY_SECONDS = 60, 36


def test_output() -> bool:
    cluster = start_fleet(f"--set generation.freshness_ms={FRESHNESS_SECONDS}000", tick_ms=3000)
    mirror = Mirror(cluster.filter_directory, 8000)
    agent = Agent("agent", cluster.client_file, [mirror.url])
    worker_pids = [node["pid"] for node in cluster.list_nodes("worker") if node["operator"] == "a"]
    assert wait_until(agent.is_protected, 30)
    mirror.error_status = 503
    version = cluster.publish_urls(["added.test", *(f"bulk-{index}.test" for index in range(2000))])
    save_time = time.monotonic()
    time.sleep(CHECK_DELAY_SECONDS)
    for pid in worker_pids:
        os.kill(pid, signal.SIGSTOP)
    # The first answers open the command's window.
    urls = [f"unlisted-{index}.test" for index in range(3)]
    urls += ["unlisted.test" if IS_CONTROL else "listed-1.example", "added.test"]
    command = ["blindlist", "check", "--json", "--config", f"{agent.directory}/config.toml", *urls]
    is_stale = False
    for result in map(json.loads, subprocess.Popen(command, stdout=subprocess.PIPE).stdout):
        lag_seconds = time.monotonic() - save_time
        print_log(f"lag_seconds={lag_seconds:.1f}", result)
        is_stale |= result.get("version", version) < version and lag_seconds > FRESHNESS_SECONDS
    return is_stale


run_scenario(test_output)
