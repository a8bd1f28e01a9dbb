#!/usr/bin/env python3
"""Measures two builds of the worker below and above their capacity, while the sessions use one version or two.

Each build runs one operator's worker, so both get the same slots at the same time. The sessions of the first version
read a copy of the prefilter files, and their lanes take over ten ticks for the update, so they stay on that version.
See journal/scan-overlays.md.
"""

import argparse
import collections
import contextlib
import os
import shutil
import statistics
import tempfile
import time
from pathlib import Path

from capacity import run_program
from large_updates import Experiment
from time_breakdown import fetch_status

WORKER_NAMES = ("a-worker-0", "b-worker-0")
BASE_LOAD, RARE_LOAD, EXTRA_LOAD = 0.7, 0.005, 0.45


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", help="for every process but operator b's worker")
    parser.add_argument("other_binary")
    parser.add_argument("--records", type=int, default=8_000_000)
    parser.add_argument("--changes", type=int, default=1000)
    parser.add_argument("--tick-seconds", type=int, default=15)
    parser.add_argument("--worker-cpus", type=int, nargs="+", required=True, help="divided among both workers")
    parser.add_argument("--other-cpus", type=int, nargs="+", required=True)
    parser.add_argument("--capacity", type=float, required=True, help="of one worker, in slots/s")
    parser.set_defaults(stripes=4, slots=8, workers=1)
    return parser.parse_args()


def swap_worker_cpus(experiment: Experiment) -> None:
    """Exchanges the CPUs of the two workers, because the vCPUs of a shared host differ in speed."""
    pids = [pid for pid, role in experiment.roles_by_pid.items() if role == "worker"]
    for pid, cpus in zip(pids, [os.sched_getaffinity(pid) for pid in reversed(pids)], strict=True):
        for task in Path(f"/proc/{pid}/task").glob("*"):
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(task.name), cpus)


def measure_workers(experiment: Experiment, label: str) -> None:
    """Samples both workers for one tick, after one in which every session has begun to send."""
    samples, times, tick_sample_count = [], [], 2 * experiment.options.tick_seconds
    for index in range(2 * tick_sample_count + 1):
        if index >= tick_sample_count:
            samples.append([fetch_status(experiment.nodes[name])["details"] for name in WORKER_NAMES])
            times.append(time.monotonic())
        swap_worker_cpus(experiment)
        time.sleep(0.5)
    seconds = times[-1] - times[0]
    versions: collections.Counter[str] = collections.Counter()
    for series in experiment.read_samples():
        versions.update(series[-1]["clients_by_version"])
    print(f"{label}: sessions by version {dict(versions)}")
    for name, reports in zip(WORKER_NAMES, zip(*samples, strict=True), strict=True):
        rates = {
            key: round((reports[-1]["keys"][key] - reports[0]["keys"][key]) / seconds)
            for key in ("evaluated", "expired")
        }
        means = {key: round(statistics.mean(report[key] for report in reports)) for key in ("speed", "backlog_ms")}
        print(f"  {name}: {rates | means}", flush=True)


def measure_overload(experiment: Experiment, label: str) -> None:
    experiment.add_load(EXTRA_LOAD * experiment.options.capacity)
    measure_workers(experiment, label)
    experiment.stop_load()


def main() -> None:
    options = parse_options()
    os.sched_setaffinity(0, options.other_cpus)
    with tempfile.TemporaryDirectory() as scratch:
        experiment = Experiment(options, Path(scratch, "cluster"))
        experiment.worker_binaries[WORKER_NAMES[1]] = options.other_binary
        new_filters, old_filters = experiment.filter_directory, Path(scratch, "old_filters")
        try:
            experiment.start_cluster(2.2 * options.capacity, "--set", "generation.client_lane_bytes=128")
            experiment.add_load(RARE_LOAD * options.capacity)
            experiment.stop_load()
            experiment.filter_directory = shutil.copytree(new_filters, old_filters)
            experiment.add_load(BASE_LOAD * options.capacity)
            measure_workers(experiment, "one version")
            measure_overload(experiment, "one version, overload")
            run_program(
                options.binary, "publish", "--dir", experiment.directory, "--update", experiment.write_update(0)
            )
            time.sleep(5)
            experiment.filter_directory = new_filters
            experiment.add_load(RARE_LOAD * options.capacity)
            measure_workers(experiment, "rare second version")
            for label, filters in ("rare second version", old_filters), ("two versions", new_filters):
                experiment.filter_directory = filters
                measure_overload(experiment, f"{label}, overload")
        finally:
            run_program(options.binary, "cluster", "down", "--dir", experiment.directory)
            while experiment.loads:
                experiment.stop_load()


if __name__ == "__main__":
    main()
