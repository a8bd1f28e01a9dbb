# cpus: 3
"""AVA2: both frontends of one of three groups die with 85% of the leases taken. 99% of all clients' slots must be on time
from the third tick, and the group must fill again after its return. --tick-seconds=30 selects the real tick."""

import time

from harness.load import LookupCluster, read_series, stop_load, sum_slots
from harness.scenario import IS_CONTROL, get_option, print_log, run_scenario, wait_until

LEASE_COUNT, CLIENT_COUNT, DEADLINE_SECONDS = 400, 1020, 3
TICK_SECONDS = get_option("tick-seconds", 4)
MEMBERS = ["a-frontend-0", "a-frontend-1"]


def test_group_loss():
    cluster = LookupCluster(
        f"--profile fleet --tick-ms {1000 * TICK_SECONDS} --synthetic 1000 "
        f"--set settings.groups_per_cell=3 --set settings.leases_per_group={LEASE_COUNT}"
    )
    load = cluster.start_load(
        f"--clients {CLIENT_COUNT} --records 1000 --rate 20 --duration-ms 2000000 --link-threads 1"
    )
    assert wait_until(read_series, 30 * TICK_SECONDS), "the load did not start"
    lease_count = cluster.get_details(MEMBERS[0])["lease_count"]
    if not IS_CONTROL:
        cluster.kill_nodes(*MEMBERS)
    # The series has one row a second, and counts a slot when its response arrives.
    first_index, row_count = len(read_series()) + 2 * TICK_SECONDS + DEADLINE_SECONDS + 1, 5 * TICK_SECONDS
    assert wait_until(lambda: len(read_series()) >= first_index + row_count, 20 * TICK_SECONDS)
    slots = sum_slots(read_series()[first_index : first_index + row_count])
    on_time_share = slots["on_time"] / (CLIENT_COUNT * row_count / TICK_SECONDS)
    print_log(f"from the third tick: {on_time_share:.2%} of the due slots are on time: {slots}")
    if not IS_CONTROL:
        cluster.start_nodes(*MEMBERS)
    start_time = time.time()
    is_refilled = wait_until(
        lambda: cluster.get_details(MEMBERS[0]).get("confirmed_lease_count", 0) >= 0.95 * lease_count, 25 * TICK_SECONDS
    )
    print_log(f"is_refilled={is_refilled} after {time.time() - start_time:.0f} s; the group had {lease_count} leases")
    return on_time_share < 0.99 or not is_refilled or stop_load(load)["wrong_answers"] > 0


run_scenario(test_group_loss, 70 * TICK_SECONDS)
