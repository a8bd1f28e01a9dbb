"""CLI2, CLI3: after a new version, a caller's only lookup waits behind the whole queue of another caller.

The other caller's checks have one lookup each, so the version repeats none. --control publishes no version.
"""

import time

from harness.c_api import Client
from harness.cluster import start_fleet
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until


def test_scheduling():
    cluster = start_fleet(tick_ms=1000)
    client = Client(cluster.client_file, [cluster.filter_directory])
    assert wait_until(lambda: client.is_protected() and client.check_url("listed-99.example")["matches"], 30)
    for index in range(client.get_status()["queue_capacity"]):
        client.submit_check(index, f"listed-{index}.example", caller=1)
    if not IS_CONTROL:
        version = cluster.publish_urls(["unrelated.test"])
        assert wait_until(lambda: client.get_status()["filter_version"] >= version, 10)
    queued_count, start_time = client.get_status()["queued_lookups"], time.monotonic()
    assert queued_count >= 7, queued_count
    result = client.check_url("listed-100.example", caller=2)
    duration_seconds = time.monotonic() - start_time
    print_log(f"{result['verdict']} after {duration_seconds:.1f} ticks, behind {queued_count} lookups of one caller")
    return duration_seconds > 6


run_scenario(test_scheduling)
