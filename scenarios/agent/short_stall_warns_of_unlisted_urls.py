"""AVA7, CLI2, CLI4, bug 1841: one read of the prefilter that takes 12 s makes unlisted URLs `suspected` and refused, and fills the queue.

The tick is 30 s and the check timeout 300 s, as in `fleet`. strace delays the first read of each of the agent's threads, and detaches after
STALL_SECONDS. Six connections check unlisted URLs meanwhile. Afterwards a further one checks a listed URL. With --control the stall lasts 5 s.
"""

import glob
import json
import socket
import threading
import time

from harness.agent import Agent
from harness.cluster import start_fleet
from harness.disks import UNCACHED_READS
from harness.processes import attach_strace
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until

STALL_SECONDS = 5 if IS_CONTROL else 12
UNLISTED_URLS = [
    "http://www.news.test/a/page",
    "http://www.shop.test/cart",
    "http://mail.test/inbox",
    "http://bank.test/",
    "http://maps.test/",
    "http://wiki.test/",
]
LISTED_URL = "http://listed-1.example/"


def test_stall() -> bool:
    cluster = start_fleet(tick_ms=30000)
    agent = Agent("agent", cluster.client_file, [cluster.filter_directory])
    assert wait_until(lambda: glob.glob(f"{agent.directory}/state/*/filter.log") and agent.is_protected(), 60)
    [snapshot_path] = glob.glob(f"{agent.directory}/state/*/*.snapshot")
    events: dict[str, list[dict]] = {}

    def record_events(url: str) -> None:
        connection, start_time = socket.socket(socket.AF_UNIX), time.monotonic()
        connection.connect(f"{agent.directory}/api.sock")
        connection.sendall(json.dumps({"id": 1, "url": url}).encode() + b"\n")
        for line in connection.makefile():
            if (event := json.loads(line))["event"] != "hello":
                events.setdefault(url, []).append(event | {"seconds": round(time.monotonic() - start_time, 1)})

    strace = attach_strace(
        agent.process.pid,
        "-o/dev/null",
        "-epread64,preadv2",
        UNCACHED_READS,
        f"-P{snapshot_path}",
        "-einject=pread64:delay_enter=200s:when=1",
    )
    for url in UNLISTED_URLS:
        threading.Thread(target=record_events, args=(url,), daemon=True).start()
        time.sleep(0.05)
    time.sleep(STALL_SECONDS - 1)
    print_log("during the stall:", agent.get_status()["protection"])
    time.sleep(1)
    strace.kill()
    time.sleep(3)
    threading.Thread(target=record_events, args=(LISTED_URL,), daemon=True).start()
    time.sleep(3)
    for url in [*UNLISTED_URLS, LISTED_URL]:
        print_log(url, events.get(url))
    print_log(agent.get_status())
    return any(events[url][0].get("status") != "not_listed" for url in UNLISTED_URLS) or any(
        event.get("status") == "refused" for event in events[LISTED_URL]
    )


run_scenario(test_stall)
