"""INP1, INP2, AVA12, EXT5: the agent bounds its requests at 64 MiB, and a URL may have 2 MiB.

Trigger: six connections each check one URL of 2 MiB with five host labels, three directories and a fragment route.
Expected: the agent's memory stays within a few times the 64 MiB. Observed: about 340 MB and 1 s of CPU for each URL,
in which a short URL behind it on the same connection waits. With --control the URLs have the same size and no structure.
"""

import json
import re
import time
from pathlib import Path

from harness.agent import Agent
from harness.cluster import start_fleet
from harness.records import encode_lines
from harness.scenario import IS_CONTROL, print_log, run_scenario, start_thread, wait_or_fail


def test_long_urls() -> bool:
    cluster = start_fleet("--pool-workers 1 --parity-shards 0", tick_ms=2000)
    agent = Agent("agent", cluster.client_file, [cluster.filter_directory])
    wait_or_fail(agent.is_protected)
    size = (2 << 20) - 100
    url = (
        "http://e.test/" + "x" * size
        if IS_CONTROL
        else "http://a.b.c.d.e.test/" + "%" * size + "/b/c/d/?q#/a/b/c/d/e?f"
    )

    def check_urls() -> None:
        connection, reader = agent.connect_api()
        start_time = time.monotonic()
        connection.sendall(
            encode_lines([{"id": 1, "url": url, "caller": "a"}, {"id": 2, "url": "short.test", "caller": "b"}])
        )
        result = next(event for event in map(json.loads, reader) if event["id"] == 2)
        print_log(f"the short URL is {result['status']} after {time.monotonic() - start_time:.2f} s")

    check_urls()
    for thread in [start_thread(check_urls) for _ in range(6)]:
        thread.join()
    peak_mib = int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{agent.process.pid}/status").read_text())[1]) >> 10
    print_log(f"peak resident memory: {peak_mib} MiB")
    return peak_mib > 256


run_scenario(test_long_urls)
