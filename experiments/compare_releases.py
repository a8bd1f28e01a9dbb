#!/usr/bin/env python3
"""Compares releases on one machine, alternately: `bench scan` on all CPUs, the ramp of capacity.py, and the other profiles.

Example: compare_releases.py da2446a/blindlist 384b76a/blindlist new/blindlist:1 new/blindlist:4

Four stripes have 200-byte details. Profiles `reference` and `small` have whole records, so they run only for the other variants.
On 32 vCPUs, a round of the example takes 14 minutes and 60 GB of memory. See journal/gains-0.3.0.md.
"""

import argparse
import json
import os
import time
from pathlib import Path

from capacity import (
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
PROFILE_RECORD_COUNT, PROFILE_SECONDS = 100_000, 5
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


def read_cpu_seconds(pids: list[int]) -> float:
    fields = (Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split() for pid in pids)
    return sum(int(values[11]) + int(values[12]) for values in fields) / os.sysconf("SC_CLK_TCK")


def measure_profile(binary: str, profile: str) -> None:
    """Prints the scan rate of the profile's cell at 1M records, and the waits and the servers' CPU use under a fixed load."""
    scan_values, load_values = PROFILES[profile]
    scan_rate = run_scan_benchmark(binary, threads=CPU_COUNT, seconds=1, **scan_values)["slots_per_second"]
    with (
        start_cluster(binary, profile=profile, synthetic=PROFILE_RECORD_COUNT, max_records=2 * PROFILE_RECORD_COUNT) as directory,
        Load(
            binary, directory, records=PROFILE_RECORD_COUNT, urls="distinct", updated_share=0,
            duration_ms=PROFILE_SECONDS * 1000, link_threads=2, submit_threads=1, **load_values,
        ) as load,
    ):  # fmt: skip
        nodes = json.loads(run_program(binary, "cluster", "status", "--dir", directory, "--json"))["nodes"]
        readings = []
        while load.process.poll() is None and load.sample_count < PROFILE_SECONDS:
            time.sleep(0.05)
            if load.read_new_samples():
                readings.append((time.monotonic(), read_cpu_seconds([node["pid"] for node in nodes])))
        summary = load.wait_for_summary()
    seconds, cpu_seconds = (last - first for first, last in zip(readings[0], readings[-1], strict=True))
    slots, waits = summary["slots"], summary["wait_ms"]
    print(
        f"{profile}: scan {scan_rate:.0f} slots/s, {cpu_seconds / seconds:.2f} vCPUs, wait {waits['p50']:.0f}/{waits['p99']:.0f} ms, "
        f"on time {slots['on_time']}/{slots['sent']}, refused {summary['refused']}/{summary['lookups']}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.epilog = "Further options are those of capacity.py."
    parser.add_argument("variants", nargs="+", metavar="BINARY[:STRIPES]")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--profiles", nargs="*", choices=("fleet", *PROFILES), default=("fleet", *PROFILES))
    options, ramp_arguments = parser.parse_known_args()
    for variant in options.variants * options.rounds:
        binary, _, stripes = variant.partition(":")
        print(f"== {variant}")
        for profile in options.profiles:
            if profile == "fleet":
                measure_fleet(binary, stripes, ramp_arguments)
            elif stripes != "4":
                measure_profile(binary, profile)


if __name__ == "__main__":
    main()
