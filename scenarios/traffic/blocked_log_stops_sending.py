"""PRI2, B4: a running store must keep its constant traffic while the reader of its log is stalled.

Its stderr is a pipe that is full when the next version is saved. In the control the pipe has room.
"""

import json
import os
import subprocess
import time

from harness.cluster import start_fast_cluster
from harness.network import fetch_text
from harness.processes import run_shell
from harness.scenario import IS_CONTROL, print_log, require, run_scenario, wait_until


def fill_pipe(descriptor):
    """Writes through a descriptor of its own, so that the store's stays blocking."""
    writer = os.open(f"/proc/self/fd/{descriptor}", os.O_WRONLY | os.O_NONBLOCK)
    try:
        while os.write(writer, b"\n"):
            pass
    except BlockingIOError:
        pass


def has_bug():
    cluster = start_fast_cluster(options="--no-agent")
    url = f"http://{cluster.get_launcher_nodes()['a-store-1']['management_address']}/status"
    run_shell("blindlist cluster down --dir cluster a-store-1")
    _, write_descriptor = os.pipe()
    subprocess.Popen("blindlist node --config cluster/nodes/a-store-1/config.toml".split(), stderr=write_descriptor)

    def is_ready():
        return '"is_ready":true' in run_shell(f"curl -s {url}", check=False).stdout

    require(wait_until(is_ready, 60), "the store is not ready")

    def count_datagrams():
        first_count = json.loads(fetch_text(url))["traffic"]["sent_datagrams"]
        time.sleep(6)
        return json.loads(fetch_text(url))["traffic"]["sent_datagrams"] - first_count

    expected = require(count_datagrams(), "the store sends nothing before the fault")
    if not IS_CONTROL:
        fill_pipe(write_descriptor)
    run_shell("echo new.example | timeout 30 blindlist publish --update --dir cluster /dev/stdin")
    time.sleep(2)
    actual = count_datagrams()
    print_log(f"datagrams in 6 s: {expected} before, {actual} after; cause {json.loads(fetch_text(url))['cause']}")
    return actual < expected / 2


run_scenario(has_bug)
