"""A pool of a loaded `fleet` cluster loses a machine and then gains one, while versions arrive.
99.9% of the slots stay on time, and no other node restarts."""

# cpus: 4

import json
import signal
import time

from harness.load import LookupCluster, read_series
from harness.network import fetch_status
from harness.processes import run_shell
from harness.scenario import print_log, run_scenario, wait_until


def list_nodes():
    nodes = json.loads(run_shell("blindlist cluster status --dir cluster --json").stdout)["nodes"]
    return {node["name"]: node for node in nodes}


def get_details(name):
    return fetch_status(list_nodes()[name]["management_address"])["details"]


def test_membership():
    cluster = LookupCluster(
        "--profile fleet --tick-ms 4000 --clients 1600 --synthetic 10000 --pool-workers 4 "
        "--set settings.groups_per_cell=4 --set settings.leases_per_group=400"
    )
    # The clients take 85% of the leases of the smaller pool.
    load = cluster.start_load(
        "--clients 1020 --records 10000 --rate 100 --listed-share 0.03 --duration-ms 280000 --link-threads 1 "
        "--submit-threads 1 --publisher-socket cluster/run/publisher-0.sock --update-interval-ms 10000"
    )
    assert wait_until(lambda: len(read_series()) > 4, 90), "the load has not started"
    removed = run_shell("blindlist cluster remove-machine --dir cluster --operator a --worker 0").stdout.split()
    added = run_shell("blindlist cluster add-machine --dir cluster --operator a").stdout.split()
    for names, worker in ((removed, "worker-0"), (added, "worker-4")):
        assert names == [f"a-{name}" for name in (worker, "frontend-6", "frontend-7")], names
    assert wait_until(lambda: get_details("a-worker-4")["keys"]["evaluated"] > 500, 60), "the new worker gets no keys"
    time.sleep(cluster.tick_seconds)
    print_log(f"added {added}, removed {removed}")
    load.send_signal(signal.SIGINT)
    load.wait()
    summary, nodes = json.load(open("load.json")), list_nodes()
    print_log({key: value for key, value in summary.items() if key != "windows"})
    slots = summary["slots"]
    missed_count = sum(slots[outcome] for outcome in ("late", "refused", "lost", "invalid"))
    # A client that changes its group must not skip its slots either. The first and the last tick are incomplete.
    due_count = 1020 * (summary["duration_ms"] / 1000 / cluster.tick_seconds - 0.5)
    print_log(f"on_time={slots['on_time']} missed={missed_count} due={due_count}")
    return (
        summary["wrong_answers"] + summary["stale_versions"] + summary["harmless_refused"] > 0
        or slots["on_time"] < 0.999 * max(slots["on_time"] + missed_count, due_count)
        or set(nodes) != set(cluster.nodes).difference(removed).union(added)
        or any(node["pid"] != cluster.pids[name] for name, node in nodes.items() if name not in added)
        or get_details("a-frontend-0")["unusable_workers"] != []
    )


run_scenario(test_membership)
