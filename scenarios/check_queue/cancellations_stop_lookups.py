"""INP4, LIB8, PRI11: the C ABI holds 65,536 pending checks, and one caller's cancellations must not displace another's lookups.

Trigger: 15 callers have 4,000 checks each that wait for a lookup, and one thread cancels them all.
Expected: that takes about as long as their submission, and another caller gets its decision within a round of the 16 callers.
Observed: each cancellation holds the queue's lock for 11 to 24 ms, so all take minutes, and slots carry dummies meanwhile.
--control cancels nothing.
"""

# cpus: 2

import ctypes
import time

from harness.c_api import Client
from harness.cluster import start_fleet
from harness.scenario import IS_CONTROL, get_option, print_log, run_scenario, start_thread, wait_or_fail

CALLER_COUNT, TICK_SECONDS = get_option("callers", 15), 2


def test_cancellations() -> bool:
    cluster = start_fleet("--pool-workers 1 --parity-shards 0 --stripes 1", tick_ms=TICK_SECONDS * 1000)
    client = Client(cluster.client_file, [cluster.filter_directory], "state", check_timeout_ms=120_000)
    wait_or_fail(client.is_protected)
    client.check_url("listed-100.example")
    check_ids, cancelled_ids, results = range(4000 * CALLER_COUNT), [], []
    start_time = time.monotonic()
    for check_id in check_ids:
        client.submit_check(check_id, f"listed-{check_id % CALLER_COUNT}.example", 1 + check_id % CALLER_COUNT)
    print_log(f"{len(check_ids)} submissions took {time.monotonic() - start_time:.2f} s")

    def cancel_checks() -> None:
        for check_id in check_ids:
            client.call_function(
                "cancel_check", ctypes.c_uint64(1 + check_id % CALLER_COUNT), ctypes.c_uint64(check_id)
            )
            cancelled_ids.append(check_id)

    start_time = time.monotonic()
    thread = start_thread(lambda: results.append(client.check_url("listed-200.example", 1000)))
    time.sleep(0.05)
    if not IS_CONTROL:
        start_thread(cancel_checks)
    thread.join(TICK_SECONDS * (CALLER_COUNT + 8))
    print_log(
        f"after {time.monotonic() - start_time:.1f} s: {len(cancelled_ids)} cancellations; the other caller has {results}"
    )
    return not results or results[0]["verdict"] != "listed"


run_scenario(test_cancellations)
