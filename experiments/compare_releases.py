#!/usr/bin/env python3
"""Compares releases on one machine, alternately: `bench scan` on all CPUs, the ramp of capacity.py, and the other profiles.

Example: compare_releases.py da2446a/blindlist 384b76a/blindlist new/blindlist:1 new/blindlist:4

Four stripes have 200-byte details. Profiles `reference` and `small` have whole records, so they run only for the other variants.
On 32 vCPUs, a round of the example takes 14 minutes and 60 GB of memory. See journal/gains-0.3.0.md.

An overload of the workers: compare_releases.py BINARY --profiles reference --profile-records 1000000 --profile-backend avx2
"""

import argparse
import contextlib
import json
import math
import os
import statistics
import time
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

from capacity import (
    MISSED_OUTCOMES,
    Json,
    Load,
    has_option,
    measure_scan_rate,
    parse_options,
    print_capacity,
    run_program,
    run_ramp,
    run_scan_benchmark,
    start_cluster,
)

CPU_COUNT = len(os.sched_getaffinity(0))
# The steps around the capacities of a Zen 3, in percent of half the rate of `bench scan` on all CPUs.
STEP_PERCENTS = {"coded": (38, 42, 46, 50), "pool": (72, 78, 84, 90, 96), "striped": (76, 82, 88, 94, 100)}
UPDATE_INTERVAL_MS, WARMUP_SECONDS = 5000, 2
# The cell and batch for `bench scan`, and the load, which takes half of the slots.
PROFILES = {
    "reference": ({"data_shards": 13, "parity_shards": 3, "batch": 512}, {"clients": 16, "rate": 10_000}),
    "small": ({"data_shards": 2, "parity_shards": 1, "batch": 256}, {"clients": 2, "rate": 640}),
}


def print_prediction(options: argparse.Namespace) -> None:
    """Prints the saturation that `plan` expects of one operator's half of this machine, from its own measurement."""
    command = (
        f"plan --json --stripes {options.stripes} --records {options.records} --tick-ms {options.tick_seconds * 1000} "
        f"--clients {10_000 * options.tick_seconds} --machine-cpus {CPU_COUNT // 2}"
    )
    plan = json.loads(run_program(options.binary, *command.split()))
    rate = plan["saturation_slots_per_second"] / plan["machine_count"]
    print(f"plan: {rate:.0f} slots/s, at {plan['scan_terabytes_per_cpu_second']:.3f} TB/s")


def measure_fleet(binary: str, stripes: str, ramp_arguments: list[str]) -> None:
    layout_arguments = ["--stripes", stripes, "--details", "full" if stripes == "4" else "short"] if stripes else []
    cell = "striped" if stripes == "4" else "pool" if has_option(binary, "cluster up", "pool-workers") else "coded"
    step_arguments = ["--tick-seconds", "5", "--step-seconds", "15", "--percents", *map(str, STEP_PERCENTS[cell])]
    options = parse_options(None, [binary, *layout_arguments, *step_arguments, *ramp_arguments])
    scan_rate = measure_scan_rate(options, CPU_COUNT)
    options.scan_rate = options.scan_rate or scan_rate / 2
    if stripes:
        print_prediction(options)
    print_capacity(run_ramp(options))


@dataclass
class Reading:
    """The servers' counters at one time."""

    time: float
    # By role and thread name.
    cpu_nanoseconds: Counter[str]
    steal_seconds: float
    # The keys that each worker has evaluated, in the order of the partitions.
    evaluated_counts: list[int]


def read_counters(binary: str, directory: Path) -> Reading:
    nodes = json.loads(run_program(binary, "cluster", "status", "--dir", directory, "--json"))["nodes"]
    reading = Reading(time.monotonic(), Counter(), 0, [])
    for node in nodes:
        for task in Path(f"/proc/{node['pid']}/task").iterdir():
            # A thread may end at any time.
            with contextlib.suppress(OSError):
                name = "link" if task.name == str(node["pid"]) else (task / "comm").read_text().rstrip("-0123456789\n")
                reading.cpu_nanoseconds[f"{node['role']}/{name}"] += int((task / "schedstat").read_text().split()[0])
        if node["role"] == "worker":
            reading.evaluated_counts.append(node["report"]["details"]["keys"]["evaluated"])
    reading.steal_seconds = int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")
    return reading


def measure_profile(binary: str, profile: str, options: argparse.Namespace) -> None:
    """Prints the scan rate of the profile's cell, and the waits, the slots and the servers' CPU use under a fixed load."""
    scan_values, load_values = PROFILES[profile]
    record_count, client_count = options.profile_records, options.profile_clients or load_values["clients"]
    scan_report = run_scan_benchmark(
        binary, threads=CPU_COUNT, seconds=1, records=record_count, backend=options.profile_backend, **scan_values
    )
    sample_counts = (WARMUP_SECONDS, WARMUP_SECONDS + options.profile_seconds)
    # `load` waits for no client, since one is ready only after an answer, which an overloaded release may never give.
    with (
        start_cluster(
            binary, profile=profile, synthetic=record_count, max_records=2 * record_count, clients=options.profile_clients,
            backend=options.profile_backend, datagram_size=options.profile_datagram_size,
        ) as directory,
        Load(
            binary, directory, records=record_count, urls="distinct", updated_share=0, clients=client_count,
            rate=load_values["rate"] * client_count // load_values["clients"], duration_ms=(sample_counts[-1] + 1) * 1000,
            publisher_socket=directory / "run/publisher-0.sock", changes_per_update=options.profile_changes or None,
            update_interval_ms=UPDATE_INTERVAL_MS if options.profile_changes else 0, link_threads=2, submit_threads=1,
            ready_share=0,
        ) as load,
    ):  # fmt: skip
        samples: list[Json] = []
        readings = []
        for sample_count in sample_counts:
            while load.process.poll() is None and len(samples) < sample_count:
                time.sleep(0.05)
                samples += load.read_new_samples()
            readings.append(read_counters(binary, directory))
        summary = load.wait_for_summary()
    first, last = readings
    seconds, cpu_nanoseconds = last.time - first.time, last.cpu_nanoseconds - first.cpu_nanoseconds
    samples = samples[WARMUP_SECONDS:]
    on_time_rates = [sample["slots"]["on_time"] for sample in samples]
    waits = [sample["wait_ms"] for sample in samples if sample["wait_ms"]] or [{"p50": math.nan, "p99": math.nan}]
    median_wait, max_p99_wait = statistics.median(wait["p50"] for wait in waits), max(wait["p99"] for wait in waits)
    missed_count = sum(sample["slots"][outcome] for sample in samples for outcome in MISSED_OUTCOMES)
    print(
        f"{profile}: scan {scan_report['slots_per_second']:.0f} slots/s, {cpu_nanoseconds.total() / 1e9 / seconds:.2f} vCPUs, "
        f"steal {(last.steal_seconds - first.steal_seconds) / seconds:.2f}, wait {median_wait:.0f}/{max_p99_wait:.0f} ms, "
        f"on time {sum(on_time_rates)}, missed {missed_count}, refused {summary['refused']}/{summary['lookups']}"
    )
    print("  " + ", ".join(f"{name} {value / 1e9 / seconds:.3f}" for name, value in cpu_nanoseconds.most_common(7)))
    key_rates = [
        (end - start) / seconds for start, end in zip(first.evaluated_counts, last.evaluated_counts, strict=True)
    ]
    # A slot needs the answers of `data_shards` workers of every partition.
    parity_count, size = scan_values["parity_shards"], scan_values["data_shards"] + scan_values["parity_shards"]
    limit = min(sorted(key_rates[start : start + size])[parity_count] for start in range(0, len(key_rates), size))
    print(
        f"  slots/s on time {statistics.mean(on_time_rates):.0f} ({min(on_time_rates)} to {max(on_time_rates)}), "
        f"keys/s of a worker {statistics.mean(key_rates):.0f} ({min(key_rates):.0f} to {max(key_rates):.0f}), "
        f"of the slowest needed one {limit:.0f}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.epilog = "Further options are those of capacity.py."
    parser.add_argument("variants", nargs="+", metavar="BINARY[:STRIPES]")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--profiles", nargs="*", choices=("fleet", *PROFILES), default=("fleet", *PROFILES))
    parser.add_argument("--profile-records", type=int, default=100_000, help="many records overload the workers")
    parser.add_argument("--profile-clients", type=int, help="[default: 16 for `reference`, and 2 for `small`]")
    parser.add_argument("--profile-backend", help="a slow scan kernel overloads them with fewer records")
    parser.add_argument("--profile-datagram-size", type=int, help="1400 is that between machines")
    parser.add_argument("--profile-seconds", type=int, default=5)
    parser.add_argument(
        "--profile-changes", type=int, default=0, help="the size of an update, of which one comes every 5 s"
    )
    options, ramp_arguments = parser.parse_known_args()
    for variant in options.variants * options.rounds:
        binary, _, stripes = variant.partition(":")
        print(f"== {variant}")
        for profile in options.profiles:
            if profile == "fleet":
                measure_fleet(binary, stripes, ramp_arguments)
            elif stripes != "4":
                measure_profile(binary, profile, options)


if __name__ == "__main__":
    main()
