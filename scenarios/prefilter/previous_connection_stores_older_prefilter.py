"""PRE4, PRE8: a slow mirror of an agent without links is replaced during a download, as in bug 517.

When that download ends, it replaces the stored prefilter by an older one.
After a restart without a network, a URL is no longer suspected. --control lets that download fail.
"""

import time

from harness.agent import Agent
from harness.cluster import start_fleet
from harness.mirror import Mirror
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until


def test_stored_prefilter() -> bool:
    cluster = start_fleet(record_count=20000, tick_ms=2000)
    slow, fast = Mirror(cluster.filter_directory, 8001), Mirror(cluster.filter_directory, 8002)
    agent = Agent("agent", cluster.client_file, [slow.url], "disable_links = true")
    assert wait_until(lambda: agent.get_status()["protection"]["cause"] == "links_disabled", 20)
    agent.stop_process()
    cluster.wait_for_filter_files(cluster.publish_urls([f"bulk-{index}.test" for index in range(8000)]))
    slow.bytes_per_second = 100 if IS_CONTROL else 3000
    agent.start_process()
    cluster.publish_urls(["new.test"])
    time.sleep(1)
    agent.reload_config(cluster.client_file, [fast.url])
    assert wait_until(lambda: agent.check_url("new.test").get("suspected"), 10)
    time.sleep(20)
    agent.stop_process()
    fast.error_status = 503
    agent.start_process()
    result = agent.check_url("new.test")
    print_log(result, agent.get_status())
    return not result.get("suspected")


run_scenario(test_stored_prefilter)
