"""AVA7: an accepted check of one lookup times out, while checks that its caller submitted later are answered.

Its lookup is in flight when a new version answers an unlisted URL, and is repeated at the end of the caller's queue.
One caller has at most 16 unfinished checks, and the timeout is 30 ticks. --control checks no unlisted URL.
"""

import threading
import time

from harness.c_api import Client
from harness.cluster import start_fleet
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until

MAX_PENDING_COUNT = 16


def test_timeouts():
    cluster = start_fleet(tick_ms=1000)
    client = Client(cluster.client_file, [cluster.filter_directory])
    assert wait_until(lambda: client.is_protected() and client.check_url("listed-999.example")["matches"], 30)
    threading.Timer(17, cluster.publish_urls, [["unrelated.test"]]).start()
    check_count, results, end_time = 0, {}, time.monotonic() + 40
    while time.monotonic() < end_time:
        time.sleep(0.1)
        if check_count - len(results) < MAX_PENDING_COUNT:
            client.submit_check(check_count, f"listed-{check_count}.example")
            check_count += 1
        if not IS_CONTROL:
            client.check_url("unlisted.test")
        while event := client.receive_event(0):
            if event["verdict"] != "suspected":
                results[event["id"]] = event["code"] or event["verdict"]
            if event["code"] == "timeout":
                later_count = sum(index > event["id"] and result == "listed" for index, result in results.items())
                print_log(f"check {event['id']} has timed out after the answers of {later_count} later checks")
    print_log(f"{list(results.values()).count('listed')} of {len(results)} results are listed", client.get_status())
    return "timeout" in results.values()


run_scenario(test_timeouts)
