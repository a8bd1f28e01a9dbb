"""CLI6, bug 207: an update without links fails if one source fails and the others are beyond the freshness bound.

A source that is skipped for its Retry-After does not count as failed, so the first retry reports success without the new entry.
--control sends the 503 without Retry-After.
"""

import shutil
import time

from harness.c_api import Client
from harness.cluster import start_fleet
from harness.mirror import Mirror
from harness.scenario import IS_CONTROL, print_log, run_scenario


def test_update() -> bool:
    cluster = start_fleet("--set generation.freshness_ms=10000")
    first, second = Mirror(cluster.filter_directory, 8001), Mirror("frozen", 8002)
    client = Client(cluster.client_file, [first.url, second.url], "state", disable_links=True)
    assert client.update_prefilter()
    shutil.copytree(cluster.filter_directory, second.directory)
    cluster.publish_urls(["new.test"])
    time.sleep(12)
    first.error_status, first.retry_after = 503, None if IS_CONTROL else 3600
    is_complete, is_suspected = client.update_prefilter(5), client.check_url("new.test")["is_suspected"]
    print_log(f"is_complete={is_complete} is_suspected={is_suspected}", client.get_status())
    return is_complete and not is_suspected


run_scenario(test_update)
