#!/usr/bin/env python3
"""Measures the speed and the memory of two builds of the worker in overload, with one version and through updates.

Each build runs one operator's worker, so both get the same slots at the same time. A worker's threads share its CPUs,
so its keys per second include the work on its table. Sessions change version over about five ticks. It needs about
6 GB of memory for each million records. See journal/worker-versions.md.
"""

import argparse
import contextlib
import dataclasses
import os
import re
import tempfile
import threading
import time
from pathlib import Path

from capacity import run_program
from large_updates import Experiment
from time_breakdown import fetch_status, read_thread_times

WORKER_NAMES = ("a-worker-0", "b-worker-0")
SMALL_CHANGE_DIVISOR = 1000


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", help="for every server but operator b's worker")
    parser.add_argument("other_binary", help="for that worker and for `load`")
    parser.add_argument("--records", type=int, default=4_000_000)
    parser.add_argument("--changes", type=int, default=75_000, help="of a large update")
    parser.add_argument("--updates", default="LsLsLs", help="L is a large update, and s a small one")
    parser.add_argument("--stripes", type=int, default=4)
    parser.add_argument("--tick-seconds", type=int, default=10)
    parser.add_argument("--worker-cpus", type=int, nargs="+", required=True, help="divided among both workers")
    parser.add_argument("--other-cpus", type=int, nargs="+", required=True)
    parser.add_argument("--base-port", type=int, default=7000)
    parser.add_argument("--rate", type=float, help="in slots/s [default: a quarter above that of `bench scan`]")
    parser.set_defaults(slots=8, workers=1)
    return parser.parse_args()


@dataclasses.dataclass
class Sample:
    """Each list has an element for each worker."""

    time: float
    steal_seconds: float
    key_counts: list[int]
    table_seconds: list[float]
    clients_by_version: dict[str, int]


class Sampler:
    def __init__(self, experiment: Experiment) -> None:
        self.experiment = experiment
        self.pids = [pid for pid, role in experiment.roles_by_pid.items() if role == "worker"]
        self.samples = [self.read_sample()]

    def read_megabytes(self, field: str) -> list[int]:
        statuses = [Path(f"/proc/{pid}/status").read_text() for pid in self.pids]
        return [int(re.findall(rf"{field}:\s*(\d+)", status)[0]) * 1024 // 10**6 for status in statuses]

    def read_sample(self) -> Sample:
        reports = [fetch_status(self.experiment.nodes[name])["details"] for name in WORKER_NAMES]
        threads = [read_thread_times({pid: "worker"}) for pid in self.pids]
        table_seconds = [
            sum(times["user"] + times["kernel"] for name, times in own.items() if re.search("table|rayon|disk", name))
            for own in threads
        ]
        cpu_lines = Path("/proc/stat").read_text().splitlines()[1:]
        steal_ticks = [int(cpu_lines[cpu].split()[8]) for cpu in self.experiment.options.worker_cpus]
        return Sample(
            time.monotonic(),
            sum(steal_ticks) / len(steal_ticks) / os.sysconf("SC_CLK_TCK"),
            [report["keys"]["evaluated"] for report in reports],
            table_seconds,
            self.experiment.read_samples()[0][-1]["clients_by_version"],
        )

    def swap_cpus(self) -> None:
        """Exchanges the CPUs of the two workers, because the vCPUs of a shared host differ in speed."""
        for pid, cpus in zip(self.pids, [os.sched_getaffinity(pid) for pid in reversed(self.pids)], strict=True):
            for task in Path(f"/proc/{pid}/task").glob("*"):
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(task.name), cpus)

    def record_tick(self) -> None:
        for _ in range(2 * self.experiment.options.tick_seconds):
            self.swap_cpus()
            time.sleep(0.5)
        self.samples.append(self.read_sample())
        versions = self.samples[-1].clients_by_version
        shares = {version: round(100 * count / sum(versions.values())) for version, count in versions.items()}
        self.print_rates(f"  {shares} {self.read_megabytes('VmRSS')} MB", len(self.samples) - 2)

    def print_rates(self, label: str, first_index: int) -> list[int]:
        first, last = self.samples[first_index], self.samples[-1]
        seconds = last.time - first.time
        rates = [round((new - old) / seconds) for old, new in zip(first.key_counts, last.key_counts, strict=True)]
        table = [round(new - old, 1) for old, new in zip(first.table_seconds, last.table_seconds, strict=True)]
        steal_share = (last.steal_seconds - first.steal_seconds) / seconds
        print(f"{label}: {rates} keys/s, {table} s on the table, {steal_share:.1%} steal", flush=True)
        return rates

    def measure_one_version(self) -> list[int]:
        first_index = len(self.samples) - 1
        for _ in range(3):
            self.record_tick()
        return self.print_rates("one version", first_index)


def write_updates(experiment: Experiment) -> list[Path]:
    paths, kinds = [], experiment.options.updates
    for index, kind in enumerate(kinds):
        count = experiment.options.changes // (1 if kind == "L" else SMALL_CHANGE_DIVISOR)
        paths.append(experiment.write_update(kinds[:index].count(kind), count, kind.lower()))
    return paths


def measure_updates(experiment: Experiment) -> None:
    options, sampler, paths = experiment.options, Sampler(experiment), write_updates(experiment)
    sampler.record_tick()
    before, idle_sizes = sampler.measure_one_version(), sampler.read_megabytes("VmRSS")
    for pid in sampler.pids:
        Path(f"/proc/{pid}/clear_refs").write_text("5")
    last_version = str(max(map(int, sampler.samples[-1].clients_by_version)) + len(paths))
    first_index, arguments = len(sampler.samples) - 1, ("publish", "--dir", experiment.directory, "--timeout", 600)
    threading.Thread(
        target=lambda: [run_program(options.binary, *arguments, "--update", path) for path in paths], daemon=True
    ).start()
    while (versions := sampler.samples[-1].clients_by_version).get(last_version, 0) < 0.99 * sum(versions.values()):
        sampler.record_tick()
    during = sampler.print_rates("during the updates", first_index)
    sampler.record_tick()
    sampler.record_tick()
    after, peaks, sizes = sampler.measure_one_version(), *map(sampler.read_megabytes, ("VmHWM", "VmRSS"))
    for index, binary in enumerate((options.binary, options.other_binary)):
        print(
            f"{binary}: {before[index]}, {during[index]} and {after[index]} keys/s before, during and after "
            f"({during[index] / max(before[index], after[index]):.1%}); "
            f"{idle_sizes[index]} MB before, at most {peaks[index]}, and {sizes[index]} after"
        )


def main() -> None:
    options = parse_options()
    os.sched_setaffinity(0, options.other_cpus)
    with tempfile.TemporaryDirectory() as scratch:
        experiment = Experiment(options, Path(scratch, "cluster"))
        experiment.worker_binaries[WORKER_NAMES[1]] = experiment.load_binary = options.other_binary
        # The lanes of a pool at 16M records, for the smaller updates and the shorter tick.
        lane_bytes = 620_000 * options.records // 16_000_000 * 30 // options.tick_seconds
        arguments = ("--base-port", str(options.base_port), "--set", f"settings.worker_lane_bytes={lane_bytes}")
        rate = options.rate or 1.25 * experiment.estimate_capacity()
        print(f"{rate:.0f} slots/s")
        try:
            experiment.start_cluster(1.1 * rate, *arguments)
            experiment.add_load(rate, "--max-download-ms", 3000 * options.tick_seconds)
            measure_updates(experiment)
        finally:
            run_program(options.binary, "cluster", "down", "--dir", experiment.directory)
            while experiment.loads:
                experiment.stop_load()


if __name__ == "__main__":
    main()
