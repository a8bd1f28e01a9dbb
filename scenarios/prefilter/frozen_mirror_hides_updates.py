"""PRE3, PRE5, CLI6: the preferred mirror of a client without links fails once, and the second mirror has stopped copying.

The client never asks the preferred mirror again, reports each update as complete, and misses new entries.
--control leaves out the one failure.
"""

import shutil

from harness.c_api import Client
from harness.cluster import start_fleet
from harness.mirror import Mirror
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until


def test_update():
    cluster = start_fleet()
    first, second = Mirror(cluster.filter_directory, 8001), Mirror("frozen", 8002)
    client = Client(cluster.client_file, [first.url, second.url], "state", disable_links=True)
    cluster.publish_urls(["old.test"])
    assert wait_until(lambda: client.update_prefilter() and client.check_url("old.test")["is_suspected"], 20)
    shutil.copytree(cluster.filter_directory, second.directory)
    first.error_status = None if IS_CONTROL else 503
    client.update_prefilter()
    first.error_status, request_count = None, len(first.requests)
    for index in range(4):
        version = cluster.publish_urls([f"new-{index}.test"])
        cluster.wait_for_filter_files(version)
        is_complete, is_suspected = client.update_prefilter(), client.check_url("new-0.test")["is_suspected"]
        print_log(
            f"saved_version={version} is_complete={is_complete} is_suspected={is_suspected} "
            f"first_mirror_requests={len(first.requests) - request_count}",
            client.get_status(),
        )
    return is_complete and not is_suspected


run_scenario(test_update)
