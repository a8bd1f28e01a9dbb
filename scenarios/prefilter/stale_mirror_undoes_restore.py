"""OPS8, PRE3, CLI6: a client without links has followed a restore from a backup. Its first mirror then fails once, and its second
mirror still has the files from before the restore.

The client returns to the lost history, stays with the stale mirror, and reports every later update as successful.
--control leaves out the one failure of the first mirror.
"""

import shutil
import time

from harness.c_api import Client
from harness.cluster import start_fleet
from harness.mirror import Mirror
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until


def test_restore():
    cluster = start_fleet()
    first, second = Mirror(cluster.filter_directory, 8001), Mirror("stale", 8002)
    client = Client(cluster.client_file, [first.url, second.url], "state", disable_links=True)

    def is_suspected(url):
        return client.check_url(url)["is_suspected"]

    cluster.export_backup()
    for index in range(4):
        cluster.publish_urls([f"lost-{index}.test"])
    assert wait_until(lambda: client.update_prefilter() and is_suspected("lost-3.test"), 20)
    shutil.copytree(cluster.filter_directory, second.directory)
    cluster.restore_backup()
    cluster.publish_urls(["after-restore.test"])
    assert wait_until(lambda: client.update_prefilter() and is_suspected("after-restore.test"), 20)
    print_log("after the restore:", client.get_status())
    first.error_status = None if IS_CONTROL else 503
    client.update_prefilter()
    first.error_status = None
    has_regression = not is_suspected("after-restore.test")
    print_log(f"after one failure: has_regression={has_regression}", client.get_status())
    request_count = len(first.requests)
    for _ in range(5):
        time.sleep(2)
        print_log(
            f"is_complete={client.update_prefilter()} after-restore.test is_suspected={is_suspected('after-restore.test')} "
            f"lost-3.test is_suspected={is_suspected('lost-3.test')} first_mirror_requests={len(first.requests) - request_count}",
            client.get_status(),
        )
    return has_regression or not is_suspected("after-restore.test")


run_scenario(test_restore)
