"""CLI1: a cancelled check ends with `cancelled` unless it finishes first.

After a move to another generation, cancelling a check that was submitted before the move has no effect.
--control cancels before the move.
"""

import time

from common import IS_CONTROL, Client, Cluster, print_log, run_test, wait_until

CHECK_COUNT = 12


def test_cancel(directory):
    old = Cluster(f"{directory}/g1", tick_ms=2000)
    new = Cluster(f"{directory}/g2", "--set generation.number=2", base_port=15000, tick_ms=2000)
    new_version = new.publish_update(["only-in-generation-2.test"])
    client = Client(
        old.client_file, [f"{directory}/g{{generation}}/filters"], f"{directory}/state", check_timeout_ms=60000
    )
    assert wait_until(client.is_protected, 30)
    for index in range(CHECK_COUNT):
        client.submit_check(index, f"listed-{index}.example")
    if not IS_CONTROL:
        client.update_config(new.client_file)
        assert wait_until(lambda: client.check_url("unlisted.test")["version"] >= new_version, 20)
    pending_ids = set(range(CHECK_COUNT))
    while event := client.receive_event(0):
        if event["verdict"] != "suspected":
            pending_ids.remove(event["id"])
    assert len(pending_ids) >= 3, pending_ids
    for index in pending_ids:
        client.cancel_check(index)
    cancel_time, late_count = time.monotonic(), 0
    while pending_ids:
        event = client.receive_event(60000)
        if event["verdict"] != "suspected":
            pending_ids.remove(event["id"])
            delay_seconds = time.monotonic() - cancel_time
            print_log(f"{delay_seconds:.1f} s after the cancellation: {event}")
            late_count += event["code"] != "cancelled" and delay_seconds > 1
    return late_count > 0


run_test(test_cancel)
