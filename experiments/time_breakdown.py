#!/usr/bin/env python3
"""Shows where the time goes when profile `fleet` serves the full list on one machine. See journal/time-breakdown.md.

Runs the ramp of capacity.py, with the same options. Prints the threads' times in the best step that passed and in the
step after it, the checks' waits up to the best step, and the rollout of the first new version.
"""

import argparse
import collections
import contextlib
import itertools
import json
import math
import os
import re
import statistics
import time
import tomllib
import urllib.request
from dataclasses import dataclass
from pathlib import Path

from capacity import (
    SAMPLE_SECONDS,
    Json,
    Ramp,
    Step,
    parse_options,
    print_capacity,
    run_program,
    run_ramp,
)

REPLY_TIMEOUT_SECONDS = 2.4
ROLLOUT_SHARES = (0.5, 0.9, 1)
CPU_STATES = ("user", "user", "kernel", "idle", "iowait", "kernel", "kernel", "steal")
Counters = dict[str, dict[str, float]]


@dataclass
class Snapshot:
    """Cumulative counters at `time`."""

    time: float
    # By role and thread name: the seconds in user mode, in the kernel and in the run queue.
    threads: Counters
    # The seconds in each of CPU_STATES, and the nodes' `written_mb`.
    machine: dict[str, float]
    # The frontends' slots by the tenth of REPLY_TIMEOUT_SECONDS in which they became decodable.
    decodable_counts: list[int]


def fetch_status(node: Json) -> Json:
    with urllib.request.urlopen(f"http://{node['management_address']}/status", timeout=10) as response:
        return dict(json.load(response))


def read_field(path: str, name: str) -> int:
    return int(re.findall(rf"^{name}:\s+(\d+)", Path(path).read_text(), re.MULTILINE)[0])


def convert_ticks(ticks: str) -> float:
    return int(ticks) / os.sysconf("SC_CLK_TCK")


def read_thread_times(roles_by_pid: dict[int, str]) -> Counters:
    times: Counters = collections.defaultdict(lambda: collections.defaultdict(float))
    for pid, role in roles_by_pid.items():
        for task in Path(f"/proc/{pid}/task").glob("*"):
            # A thread may end between the listing and the reads.
            with contextlib.suppress(OSError):
                name, fields = (task / "stat").read_text().split("(", 1)[1].rsplit(")", 1)
                queue_ns = int((task / "schedstat").read_text().split()[1])
                totals = times[f"{role} {'main' if task.name == str(pid) else re.sub(r'-?[0-9]+$', '', name)}"]
                totals["user"] += convert_ticks(fields.split()[11])
                totals["kernel"] += convert_ticks(fields.split()[12])
                totals["queue"] += queue_ns / 1e9
                totals["count"] += 1
    return times


class Observer:
    """Takes a snapshot at each sample of the ramp, and notes when each node first reports each version."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.nodes: list[Json] = []
        self.roles_by_pid: dict[int, str] = {}
        self.snapshots: list[Snapshot] = []
        self.arrivals: dict[int, dict[str, float]] = collections.defaultdict(dict)
        self.peak_memory_kb = 0

    def observe_ramp(self, ramp: Ramp) -> None:
        if not self.nodes:
            self.nodes = tomllib.loads((ramp.directory / "cluster.toml").read_text())["processes"]
            status = json.loads(
                run_program(self.options.binary, "cluster", "status", "--dir", ramp.directory, "--json")
            )
            self.roles_by_pid = {node["pid"]: node["role"] for node in status["nodes"]}
        if not ramp.samples:
            return
        if len(self.snapshots) < len(ramp.samples):
            self.snapshots += [self.take_snapshot(ramp.load_pid)] * (len(ramp.samples) - len(self.snapshots))
            memory_kb = read_field("/proc/meminfo", "MemTotal") - read_field("/proc/meminfo", "MemAvailable")
            self.peak_memory_kb = max(self.peak_memory_kb, memory_kb)
        if len(self.arrivals) < 2 or len(self.arrivals[sorted(self.arrivals)[1]]) < len(self.nodes):
            for node in self.nodes:
                if version := fetch_status(node)["version"]:
                    self.arrivals[version].setdefault(node["name"], time.monotonic())

    def take_snapshot(self, load_pid: int) -> Snapshot:
        now, threads = time.monotonic(), read_thread_times(self.roles_by_pid | {load_pid: "load"})
        machine: dict[str, float] = collections.defaultdict(float)
        for state, ticks in zip(CPU_STATES, Path("/proc/stat").read_text().split()[1:], strict=False):
            machine[state] += convert_ticks(ticks)
        machine["written_mb"] = sum(read_field(f"/proc/{pid}/io", "write_bytes") for pid in self.roles_by_pid) / 1e6
        frontends = (fetch_status(node) for node in self.nodes if "frontend" in node["name"])
        histograms = (reversed(status["details"]["deadline_margin"]["counts"]) for status in frontends)
        return Snapshot(now, threads, machine, [sum(counts) for counts in zip(*histograms, strict=True)])

    def print_step(self, step: Step) -> None:
        end = (step.index + 1) * int(self.options.step_seconds / SAMPLE_SECONDS) - 1
        before, after = self.snapshots[end - len(step.samples)], self.snapshots[end]
        seconds = after.time - before.time
        states = (f"{key} {(value - before.machine[key]) / seconds:.1f}" for key, value in after.machine.items())
        print(f"step {step.index}, per second: {' '.join(states)}")
        for name, totals in sorted(after.threads.items()):
            rates = [(totals[key] - before.threads[name][key]) / seconds for key in ("user", "kernel", "queue")]
            if sum(rates[:2]) >= 0.08:
                print(f" {name} x{totals['count']:.0f} {' '.join(f'{rate:.2f}' for rate in rates)}")
        counts = [
            count - earlier for count, earlier in zip(after.decodable_counts, before.decodable_counts, strict=True)
        ]
        cumulative = list(itertools.accumulate(counts))
        bucket_counts = (1 + sum(count < share * cumulative[-1] for count in cumulative) for share in (0.5, 0.9, 0.99))
        bounds = "/".join(f"{count * REPLY_TIMEOUT_SECONDS / len(counts):.2f}" for count in bucket_counts)
        missed = "/".join(str(step.count_slots(outcome)) for outcome in ("late", "refused", "lost"))
        drop_count = sum(sample["socket_drops"] for sample in step.samples)
        lateness_ms = max(sample["max_link_lateness_ms"] for sample in step.samples)
        print(
            f" decodable p50/90/99 {bounds} s; late/refused/lost {missed}; load drops {drop_count}, lag {lateness_ms:.0f} ms"
        )

    def print_rollout(self, ramp: Ramp) -> None:
        """Prints the seconds from the first holder of the first new version to each of ROLLOUT_SHARES."""
        if len(self.arrivals) < 2:
            return
        version = sorted(self.arrivals)[1]
        times = self.arrivals[version]
        start, phases = min(times.values()), []
        for role in ("store", "worker", "frontend"):
            if delays := sorted(seen - start for name, seen in times.items() if role in name):
                quantiles = (delays[math.ceil(share * len(delays)) - 1] for share in ROLLOUT_SHARES)
                phases.append(f"{role} {'/'.join(f'{delay:.1f}' for delay in quantiles)}")
        adoption: dict[float, str] = {}
        for sample, snapshot in zip(ramp.samples, self.snapshots, strict=True):
            counts = {int(number): count for number, count in sample["clients_by_version"].items()}
            new_count = sum(count for number, count in counts.items() if number >= version)
            for share in (0.5, 0.9, 0.99, 1):
                if new_count >= max(1, share * sum(counts.values())):
                    adoption.setdefault(share, f"{share:.0%} {snapshot.time - start:.0f}")
        last = max(times, key=times.__getitem__)
        print(
            f"rollout: {', '.join(phases)}; {len(times)}/{len(self.nodes)}, last {last}; clients {', '.join(adoption.values())}"
        )


def print_waits(samples: list[Json]) -> None:
    """Prints the median of the samples' medians, and the highest of their 99th percentiles, which bounds the overall one."""
    waits = []
    for name in ("wait", "suspected_wait", "decision_wait", "record_wait"):
        # Commit 384b76a reports no `decision_wait_ms`.
        if values := [sample[f"{name}_ms"] for sample in samples if sample.get(f"{name}_ms")]:
            median = statistics.median(value["p50"] for value in values)
            waits.append(f"{name} {median:.2f}/{max(value['p99'] for value in values):.1f}")
    refusals = sum((collections.Counter(sample["refusals"]) for sample in samples), collections.Counter[str]())
    check_count, suspected_count = (sum(sample[key] for sample in samples) for key in ("lookups", "suspected"))
    print(
        f"p50/p99 ms: {', '.join(waits)}; {check_count} checks, {suspected_count} suspected, refused {dict(refusals)}"
    )


def main() -> None:
    options = parse_options(__doc__)
    observer = Observer(options)
    ramp = run_ramp(options, observer.observe_ramp)
    best_index = (ramp.find_best_step() or ramp.steps[0]).index
    print(f"{observer.peak_memory_kb * 1024 / 1e9:.0f} GB; threads: vCPUs in user mode, kernel, run queue")
    for step in ramp.steps[best_index : best_index + 2]:
        observer.print_step(step)
    observer.print_rollout(ramp)
    # In the first ticks, only the checks with short waits have ended.
    end = int((best_index + 1) * options.step_seconds / SAMPLE_SECONDS)
    print_waits(ramp.samples[min(end // 2, int(4 * options.tick_seconds / SAMPLE_SECONDS)) : end])
    print_capacity(ramp)


if __name__ == "__main__":
    main()
