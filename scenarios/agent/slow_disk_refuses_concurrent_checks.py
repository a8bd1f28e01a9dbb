"""CLI2, CLI3, bug 1842: one thread reads for all callers, so on a slow disk one caller's checks delay another's until they time out.

Each read of the snapshot takes 20 ms, and none stalls. The agent's other connections check URLs of 30 expressions, and one checks short URLs.
All are unlisted. With --control there are no other connections.
"""

import collections
import glob
import threading
import time

from harness.agent import Agent
from harness.cluster import start_fleet
from harness.disks import UNCACHED_READS
from harness.processes import attach_strace
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until

CONNECTION_COUNT, DURATION_SECONDS = 0 if IS_CONTROL else 24, 25


def test_slow_disk() -> bool:
    cluster = start_fleet(tick_ms=30000)
    agent = Agent("agent", cluster.client_file, [cluster.filter_directory])
    assert wait_until(lambda: glob.glob(f"{agent.directory}/state/*/filter.log") and agent.is_protected(), 60)
    [snapshot_path] = glob.glob(f"{agent.directory}/state/*/*.snapshot")
    attach_strace(
        agent.process.pid,
        "-o/dev/null",
        "-epread64,preadv2",
        UNCACHED_READS,
        f"-P{snapshot_path}",
        "-einject=pread64:delay_enter=20ms",
    )
    outcomes, latencies = collections.Counter(), collections.defaultdict(list)

    def run_checks(kind: str, url_format: str) -> None:
        while True:
            start_time = time.monotonic()
            result = agent.check_url(url_format.format(time.monotonic_ns()))
            latencies[kind].append(time.monotonic() - start_time)
            outcomes[
                kind, result["status"], result.get("reason", "").partition(":")[0], result.get("suspected", False)
            ] += 1
            time.sleep(0.5)

    callers = [("long", "http://a.b.c.d.site-{}.test/1/2/3/4.html?q")] * CONNECTION_COUNT + [
        ("short", "http://www.site-{}.test/a/page")
    ]
    for arguments in callers:
        threading.Thread(target=run_checks, args=arguments, daemon=True).start()
    time.sleep(DURATION_SECONDS)
    print_log(
        dict(outcomes),
        {kind: round(max(values), 2) for kind, values in latencies.items()},
        agent.get_status()["protection"],
    )
    assert outcomes
    return any(status != "not_listed" for _, status, _, _ in list(outcomes))


run_scenario(test_slow_disk)
