#!/usr/bin/env python3
"""Measures the slots per second that one worker's links carry at an MTU of 1,500 without segmentation offload.

The example `drive_worker` takes the place of the frontends and checks every answer. The list has 1,000 records, so that the
scan costs little. The worker has the first CPUs of the affinity mask to itself, and also pays for the kernel's receive path.
Build with link_depth.patch, for the message sizes of 16M records. Requires root, for a network namespace.
See journal/link-throughput.md.

    cargo build --release -p blindlist --bins --example drive_worker
    worker_links.py target/release/blindlist target/release/examples/drive_worker --rate 250000
"""

import argparse
import os
import subprocess
import time

from link_throughput import CPUS, RECORD_COUNT, enter_namespaces, read_cpu_seconds, read_pid, run_program

TICK_SECONDS = 30
WARM_UP_SECONDS = 3


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=os.path.abspath)
    parser.add_argument("driver", type=os.path.abspath)
    parser.add_argument("--rate", type=int, required=True, help="in slots/s; the links have 10%% more room")
    parser.add_argument("--groups", type=int, default=12)
    parser.add_argument("--window-seconds", type=int, default=10)
    parser.add_argument("--own-cpus", type=int, default=16, help="for the worker")
    parser.add_argument("--scan-threads", type=int, default=4)
    parser.add_argument("--perf-data", type=os.path.abspath, help="record the worker with `perf` to this file")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    enter_namespaces()
    cluster, frontend_indices = f"{options.binary} cluster", range(2 * options.groups)
    run_program(
        f"{cluster} up --dir c --profile fleet --no-agent --synthetic {RECORD_COUNT} --max-records {2 * RECORD_COUNT} "
        f"--stripes 4 --pool-workers 1 --parity-shards 0 --worker-threads {options.scan_threads} --datagram-size 1472 "
        f"--set publisher_count=1 --set settings.groups_per_cell={options.groups} --set settings.link_room_percent=110 "
        f"--set settings.leases_per_group={options.rate * TICK_SECONDS // options.groups}"
    )
    frontends = " ".join(f"{operator}-frontend-{index}" for operator in "ab" for index in frontend_indices)
    run_program(f"{cluster} down --dir c b-worker-0 a-store-2 {frontends}")
    run_program("ip link set lo gso_max_segs 1")
    pid, other_cpus = read_pid("a-worker-0"), CPUS[options.own_cpus :]
    run_program(f"taskset --all-tasks --pid --cpu-list {','.join(map(str, CPUS[: options.own_cpus]))} {pid}")
    command = (
        f"taskset -c {','.join(map(str, other_cpus))} nice -n -10 {options.driver} --rate {options.rate} "
        f"--window-seconds {options.window_seconds} --store-directory c/data/a-store-2"
    ).split()
    with subprocess.Popen(
        [*command, *(f"c/nodes/a-frontend-{index}/config.toml" for index in frontend_indices)],
        stdout=subprocess.PIPE,
        text=True,
    ) as driver:
        time.sleep(WARM_UP_SECONDS)
        start_seconds = read_cpu_seconds(pid)
        record = f"perf record -e cpu-clock -F 4999 -p {pid} -o {options.perf_data} -- " if options.perf_data else ""
        run_program(f"{record}sleep {options.window_seconds}")
        link, send, other = (
            (new - old) / options.window_seconds for old, new in zip(start_seconds, read_cpu_seconds(pid), strict=True)
        )
        result = driver.communicate()[0].strip()
    print(
        f"{options.rate} slots/s: {result}, {1e6 * (link + send) / options.rate:.2f} us/slot, link {link:.0%}, "
        f"send {send:.0%}, other {other:.0%}"
    )
    raise SystemExit(driver.returncode)


if __name__ == "__main__":
    main()
