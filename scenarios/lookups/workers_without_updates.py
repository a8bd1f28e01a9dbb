"""Two of the three workers of operator a get no updates for over twice the freshness bound, while versions arrive.
99% of the slots stay on time, no check is refused, and both workers report the cause."""

# cpus: 2
# variant: --fault=stalled_disk

import json
import signal
import time

from harness.disks import preload_stalling_fsync, stall_fsync
from harness.load import LookupCluster, read_series, sum_slots
from harness.network import get_cut_rules, set_firewall_rules
from harness.scenario import get_option, print_log, run_scenario, wait_until

FRESHNESS_SECONDS = 20


def test_workers_without_updates():
    fault, workers = get_option("fault", "one_way_cut"), ["a-worker-0", "a-worker-1"]
    preload_stalling_fsync()
    cluster = LookupCluster(
        "--profile fleet --tick-ms 2000 --clients 1000 --synthetic 10000 "
        f"--set generation.freshness_ms={FRESHNESS_SECONDS * 1000} --set generation.publish_interval_ms=10000"
    )
    load = cluster.start_load(
        "--clients 450 --records 10000 --rate 20 --listed-share 0.02 --duration-ms 280000 --link-threads 1 "
        "--submit-threads 1 --publisher-socket cluster/run/publisher-0.sock --update-interval-ms 5000"
    )
    assert wait_until(lambda: len(read_series()) > 2, 90), "the load has not started"
    first_row, first_version = len(read_series()), cluster.get_status("a-frontend-0")["version"]
    if fault == "one_way_cut":
        set_firewall_rules(*get_cut_rules(cluster.get_ports("a-store"), cluster.get_ports("a-worker-[01]"), False))
    else:
        for name in workers:
            stall_fsync(cluster.pids[name])
    time.sleep(2.5 * FRESHNESS_SECONDS)
    expected_cause = {"one_way_cut": "no_store_heard", "stalled_disk": "disk_stalled"}[fault]
    has_cause = wait_until(lambda: all(cluster.get_status(name)["cause"] == expected_cause for name in workers), 30)
    rows, versions = read_series()[first_row:], {name: cluster.get_status(name)["version"] for name in cluster.nodes}
    load.send_signal(signal.SIGINT)
    load.wait()
    summary, slots = json.load(open("load.json")), sum_slots(rows)
    due_count = 450 / cluster.tick_seconds * len(rows)
    print_log(f"slots={slots} due={due_count} refused={summary['refused']} has_cause={has_cause} versions={versions}")
    current_nodes = ["a-frontend-0"] + workers * (fault == "stalled_disk")
    return (
        summary["wrong_answers"] + summary["stale_versions"] + summary["harmless_refused"] > 0
        or slots["on_time"] < 0.99 * max(sum(slots.values()), due_count - 450)
        or any(versions[name] < first_version + 5 for name in current_nodes)
        or not has_cause
    )


run_scenario(test_workers_without_updates)
