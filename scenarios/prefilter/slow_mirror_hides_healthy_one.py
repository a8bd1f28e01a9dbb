"""PRE4, FRE5: a client with a healthy mirror must follow a large update, whatever its other mirror does.

Trigger: the first of two mirrors is overloaded and sends 1.5 KB/s, and a version adds 50,000 entries.
Expected: the client takes the delta from the second mirror before its prefilter expires.
Observed: it stays with the first, since that is above 8 KiB in 10 s. The prefilter expires, ordinary URLs are refused, and
`download_fault` is empty. With --control the first mirror sends 0.5 KB/s, which counts as a stall.
The freshness bound is 40 s instead of 600 s; at full size an update of 300,000 entries does the same below about 4 KB/s.
"""

import time

from harness.agent import Agent
from harness.cluster import start_fleet
from harness.mirror import Mirror
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_or_fail


def test_mirrors() -> bool:
    options = "--pool-workers 1 --parity-shards 0 --max-records 100000"
    cluster = start_fleet(
        f"{options} --set generation.freshness_ms=40000 --set generation.publish_interval_ms=20000", tick_ms=2000
    )
    slow, healthy = Mirror(cluster.filter_directory, 8000), Mirror(cluster.filter_directory, 8001)
    cluster.wait_for_filter_files()
    agent = Agent("agent", cluster.client_file, [slow.url, healthy.url])
    wait_or_fail(agent.is_protected)
    slow.bytes_per_second = 500 if IS_CONTROL else 1500
    healthy.requests.clear()
    cluster.publish_urls([f"new-{index}.test" for index in range(50_000)])
    time.sleep(60)
    print_log(agent.get_status(), f"requests at the healthy mirror: {len(healthy.requests)}")
    results = [agent.check_url(f"http://www.{host}/a/page.html") for host in ("unlisted.test", "new-1.test")]
    for result in results:
        print_log({key: result.get(key) for key in ("url", "status", "code", "suspected")})
    return [result["status"] for result in results] != ["not_listed", "listed"]


run_scenario(test_mirrors)
