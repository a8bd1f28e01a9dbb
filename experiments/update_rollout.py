"""Times three large updates in a row and a small one behind them, from the command until all workers hold each.

Usage: TIMEOUT_SECONDS=900 scenarios/run experiments/update_rollout.py [--records=2000000] [--stripes=4] [--perf=FILE]
The updates and the lanes have the same ratio to the list as at 16M records, so transfers take as long as they do there,
and computations less. It needs about 7 GB of memory for each million records. See journal/compact-patches.md.
"""

import random
import subprocess
import time
from pathlib import Path

from harness.load import LookupCluster, read_series, stop_load  # type: ignore[import-not-found]
from harness.scenario import (  # type: ignore[import-not-found]
    get_option,
    print_log,
    run_scenario,
    start_thread,
    wait_or_fail,
)
from time_breakdown import read_thread_times

RECORD_COUNT, STRIPE_COUNT = get_option("records", 2_000_000), get_option("stripes", 4)
FULL_SIZE = 16_000_000
CHANGE_COUNT, LISTED_COUNT = RECORD_COUNT * 300_000 // FULL_SIZE, RECORD_COUNT * 95 // 100
PROFILE_PATH = get_option("perf", "")


def create_update(campaign: int, change_count: int) -> dict[str, str]:
    return {f"e{index}.campaign-{campaign}.example/": random.randbytes(100).hex() for index in range(change_count)}


def read_steal_seconds() -> float:
    return int(Path("/proc/stat").read_text().split()[8]) / 100


def measure_rollout() -> str:
    cluster = LookupCluster(
        f"--profile fleet --clients 1000 --synthetic {LISTED_COUNT} --max-records {RECORD_COUNT} --details full "
        f"--stripes {STRIPE_COUNT} --pool-workers 1 --tick-ms 5000 "
        f"--set settings.worker_lane_bytes={RECORD_COUNT * 620_000 // FULL_SIZE}"
    )
    cluster.launch_nodes("--wait", "--timeout", 300)
    load = cluster.start_load(
        f"--clients 20 --records {LISTED_COUNT} --details full --rate 1 --listed-share 0.5 --duration-ms 3000000"
    )
    wait_or_fail(read_series, 90, "the load has not started")
    updates = [create_update(0, CHANGE_COUNT), create_update(1, CHANGE_COUNT), create_update(1, CHANGE_COUNT)]
    updates.append(create_update(2, 1))
    workers, held_times = cluster.get_names("worker"), dict[int, float]()

    def record_held_versions() -> None:
        while True:
            newest = min(max(cluster.get_details(name)["held_versions"], default=0) for name in workers)
            for number in range(newest + 1):
                held_times.setdefault(number, time.monotonic())
            time.sleep(0.1)

    start_thread(record_held_versions)
    roles_by_pid = {cluster.pids[name]: name for name in ("a-worker-0", "a-store-0", "publisher-0")}
    pids = ",".join(map(str, roles_by_pid))
    perf = PROFILE_PATH and subprocess.Popen(["perf", "record", "-qe", "cpu-clock", "-o", PROFILE_PATH, "-p", pids])
    threads, steal_seconds, saves = read_thread_times(roles_by_pid), read_steal_seconds(), []
    for update in updates:
        start = time.monotonic()
        saves.append((cluster.publish_records(update, timeout_seconds=600), len(update), start, time.monotonic()))
    wait_or_fail(lambda: saves[-1][0] in held_times, 600, "the workers lack the last version")
    seconds = {
        name: round(sum(totals[key] - threads[name][key] for key in ("user", "kernel")), 2)
        for name, totals in sorted(read_thread_times(roles_by_pid).items())
    }
    if perf:
        perf.terminate()
        perf.wait()
    for number, change_count, start, end in saves:
        delay = held_times[number] - end
        print_log(f"{change_count} changes: saved after {end - start:.1f} s, held {delay:.1f} s later")
    print_log("CPU seconds:", {name: value for name, value in seconds.items() if value >= 0.05})
    print_log(f"steal: {read_steal_seconds() - steal_seconds:.1f} CPU seconds")
    wait_or_fail(lambda: min(map(int, read_series()[-1]["clients_by_version"]), default=0) >= saves[-1][0], 300)
    time.sleep(2 * cluster.tick_seconds)
    summary = stop_load(load)
    print_log("slots:", summary["slots"])
    return f"load reported {summary}" if summary["wrong_answers"] or summary["slots"]["invalid"] else ""


run_scenario(measure_rollout)
