"""PRE5: the client follows Retry-After. Without links, each periodic update forgets it. --control uses an agent with links."""

import json
import time

from harness.agent import Agent
from harness.cluster import start_fleet
from harness.mirror import Mirror
from harness.scenario import IS_CONTROL, print_log, run_scenario


def test_retry_after():
    cluster = start_fleet()
    mirror = Mirror(cluster.filter_directory, 8001)
    mirror.error_status, mirror.retry_after = 503, 3600
    Agent(
        "agent",
        cluster.client_file,
        [mirror.url],
        f"disable_links = {json.dumps(not IS_CONTROL)}\nfilter_update_interval_ms = 5000",
    )
    time.sleep(23)
    assert mirror.requests
    print_log(
        "seconds of the requests after Retry-After: 3600:",
        [round(request["time"] - mirror.requests[0]["time"], 1) for request in mirror.requests],
    )
    return len(mirror.requests) > 1


run_scenario(test_retry_after)
