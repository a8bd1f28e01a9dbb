# cpus: 6
"""KEY11, AVA2: 45,000 clients join at once beside 1,500 admitted ones, within the capacity of the group, while the frontends
share one CPU. 99% of the admitted clients' slots must stay on time, and the storm must end. Needs five CPUs.
--control lets the same clients join at 1,000 per second."""

import os
import time

from harness.load import LookupCluster, read_series, sum_slots
from harness.processes import run_shell
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until

JOINING_COUNT = 45000


def test_join_storm():
    cluster = LookupCluster("--profile fleet --tick-ms 30000 --clients 60000 --synthetic 1000")
    cpus = sorted(os.sched_getaffinity(0))
    assert len(cpus) >= 5, f"cpu_count={len(cpus)} is below 5"
    for name in cluster.get_names("frontend"):
        run_shell(f"taskset -apc {cpus[-1]} {cluster.pids[name]}")
    os.sched_setaffinity(0, cpus[:-1])
    cluster.start_load("--clients 1500 --records 1000 --rate 5 --duration-ms 250000 --link-threads 1")
    assert wait_until(read_series, 100), "the load did not start"
    first_index = len(read_series())
    cluster.start_load(
        f"--clients {JOINING_COUNT} --admission-rate {1000 if IS_CONTROL else 100000} --ready-share 0 --records 1000 --rate 1 "
        "--duration-ms 250000 --link-threads 3",
        "storm",
    )
    time.sleep(120)
    rows = read_series()[first_index:]
    for index in range(0, len(rows) - 9, 10):
        print_log(f"admitted clients from {index} s: {sum_slots(rows[index : index + 10])}")
    slots, storm_slots = sum_slots(rows), sum_slots(read_series("storm")[-30:])
    admitted_share, storm_share = slots["on_time"] / sum(slots.values()), storm_slots["on_time"] / JOINING_COUNT
    print_log(
        f"admitted clients: {admitted_share:.1%} on time; new clients in the last tick: {storm_share:.1%} on time"
    )
    return admitted_share < 0.99 or storm_share < 0.98


run_scenario(test_join_storm)
