# expected-failure: a failed source counts as a slow one (journal/bug-3437-slow-mirror-kept-after-failure.md)
"""PRE4, FRE5: a client with a healthy mirror must follow a large update, whatever its other mirror does.

Trigger: the first mirror sends 1.5 KB/s, and the second responds with 503 to one request, just when the client leaves
the first. --control leaves out that response.
Expected: the client takes the delta from the second mirror before its prefilter expires.
Observed: it returns to the slow mirror and never leaves it again. The prefilter expires, and an ordinary URL is
refused. The freshness bound is 30 s instead of 600 s.
"""

from harness.agent import Agent
from harness.cluster import start_fleet
from harness.mirror import Mirror
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_or_fail, wait_until


def test_mirrors() -> bool:
    options = "--pool-workers 1 --parity-shards 0 --max-records 100000"
    cluster = start_fleet(
        f"{options} --set generation.freshness_ms=30000 --set generation.publish_interval_ms=15000", tick_ms=1000
    )
    slow, healthy = Mirror(cluster.filter_directory, 8000), Mirror(cluster.filter_directory, 8001)
    cluster.wait_for_filter_files()
    agent = Agent("agent", cluster.client_file, [slow.url, healthy.url])
    wait_or_fail(agent.is_protected)
    slow.bytes_per_second, healthy.error_status = 1500, None if IS_CONTROL else 503
    healthy.requests.clear()
    version = cluster.publish_urls([f"new-{index}.test" for index in range(50_000)])
    wait_until(lambda: healthy.requests, 25, 0.01)
    healthy.error_status = None
    is_current = wait_until(lambda: (agent.get_status().get("filter_version") or 0) >= version, 25, 0.5)
    print_log(agent.get_status(), "second mirror:", [request["status"] for request in healthy.requests])
    if not is_current:
        print_log(agent.check_url("http://a.b.www.unlisted.test/a/b/c/page.html?query").get("code"))
    return not is_current


run_scenario(test_mirrors)
