#!/usr/bin/env python3
"""Measures browsers per core on one machine: both operators of profile `fleet`, with one worker each, and the load.

The cluster has one publisher, since each holds the whole list in memory.
The load rises in steps relative to one worker's rate in `bench scan`, and a version is published in every second step.
A step passes if 99.9% of the slots of its second half are on time. Each operator is charged with half of the CPUs, and a
core is two vCPUs. The tick is 10 s, to need fewer sessions; browsers and bytes are converted to the 30 s tick.
At 16M records a run takes up to seven minutes and 60 GB of memory. See journal/time-breakdown.md.
"""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

TICK_SECONDS, PRODUCTION_TICK_SECONDS, SAMPLE_SECONDS = 10, 30, 2.5
# The records that the table keeps free for the updates.
SPARE_RECORD_COUNT = 1000
MISSED_OUTCOMES = ("late", "refused", "lost", "invalid")
Json = dict[str, Any]


@dataclass
class Step:
    """The second half of one step of the ramp."""

    index: int
    samples: list[Json]

    def count_slots(self, *outcomes: str) -> int:
        return sum(sample["slots"][outcome] for sample in self.samples for outcome in outcomes)

    def get_on_time_rate(self) -> float:
        return self.count_slots("on_time") / (max(1, len(self.samples)) * SAMPLE_SECONDS)

    def get_on_time_share(self) -> float:
        return self.count_slots("on_time") / max(1, self.count_slots("on_time", *MISSED_OUTCOMES))

    def has_passed(self) -> bool:
        return self.get_on_time_share() >= 0.999


@dataclass
class Ramp:
    """One run of `load`. `samples` and `steps` grow while it runs, and `summary` is set at its end."""

    directory: Path
    load_pid: int
    samples: list[Json] = field(default_factory=list)
    steps: list[Step] = field(default_factory=list)
    summary: Json = field(default_factory=dict)

    def find_best_step(self) -> Step | None:
        return max(filter(Step.has_passed, self.steps), key=Step.get_on_time_rate, default=None)


def parse_options(description: str | None) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary")
    parser.add_argument("--records", type=int, default=16_000_000)
    parser.add_argument("--stripes", type=int, help="for `bench scan` and `cluster up`")
    parser.add_argument("--details", choices=("short", "mixed", "full"), help="for `cluster up` and `load`")
    parser.add_argument("--scan-rate", type=float, help="100%% of the ramp, in slots/s [default: from `bench scan`]")
    parser.add_argument("--percents", type=int, nargs="+", default=range(56, 129, 8), help="the steps, ascending")
    parser.add_argument("--step-seconds", type=int, default=30, help="a multiple of 5")
    return parser.parse_args()


def run_program(binary: str, *arguments: object) -> str:
    return subprocess.run([binary, *map(str, arguments)], stdout=subprocess.PIPE, text=True, check=True).stdout


def format_option(options: argparse.Namespace, name: str) -> str:
    """Returns nothing for an option that was not given, since commit 384b76a has neither `stripes` nor `details`."""
    return f"--{name} {getattr(options, name)}" if getattr(options, name) else ""


def count_worker_threads() -> int:
    return max(1, len(os.sched_getaffinity(0)) * 7 // 16)


def measure_scan_rate(options: argparse.Namespace) -> float:
    """Returns the slots per second of one worker while the other operator's worker scans too."""
    command = (
        f"bench scan --records {options.records} --batch 12288 --changes 0 --json "
        f"--threads {2 * count_worker_threads()} {format_option(options, 'stripes')}"
    )
    report = json.loads(run_program(options.binary, *command.split()))
    rates = "/".join(f"{report[f'{prefix}slots_per_second']:.0f}" for prefix in ("min_", "", "max_"))
    print(f"bench scan: {rates} slots/s, {report['backend']}, {report['scanned_bytes']} bytes")
    return float(report["slots_per_second"] / 2)


@contextlib.contextmanager
def start_cluster(options: argparse.Namespace, session_count: int) -> Iterator[Path]:
    with tempfile.TemporaryDirectory() as scratch:
        directory, start = Path(scratch, "cluster"), time.monotonic()
        command = (
            f"cluster up --dir {directory} --profile fleet --no-agent --max-records {options.records} "
            f"--synthetic {options.records - SPARE_RECORD_COUNT} --tick-ms {TICK_SECONDS * 1000} "
            f"--clients {session_count + 1000} --pool-workers 1 --parity-shards 0 --set publisher_count=1 "
            f"--worker-threads {count_worker_threads()} "
            f"{format_option(options, 'stripes')} {format_option(options, 'details')}"
        )
        try:
            run_program(options.binary, *command.split())
            print(f"cluster up: {time.monotonic() - start:.0f} s")
            yield directory
        finally:
            run_program(options.binary, "cluster", "down", "--dir", directory)


def start_load(options: argparse.Namespace, directory: Path, session_counts: list[int]) -> subprocess.Popen[str]:
    step_ms = options.step_seconds * 1000
    additions = " ".join(
        f"--add-clients={index * step_ms}:{session_counts[index] - session_counts[index - 1]}"
        for index in range(1, len(session_counts))
    )
    command = (
        f"load --client-config {directory}/public/client.toml --filter-source {directory}/filters "
        f"--publisher-socket {directory}/run/publisher-0.sock --update-interval-ms {2 * step_ms} "
        f"--changes-per-update 300 --records {options.records - SPARE_RECORD_COUNT} "
        f"--clients {session_counts[0]} {additions} --admission-rate 5000 --rate 2000 --listed-share 0.01 "
        f"--updated-share 0.002 --link-threads 4 --submit-threads 1 --duration-ms {len(session_counts) * step_ms} "
        f"--sample-interval-ms {SAMPLE_SECONDS * 1000:.0f} --series {directory}/series.jsonl "
        f"{format_option(options, 'details')}"
    )
    with (directory / "load.log").open("w") as log:
        return subprocess.Popen([options.binary, *command.split()], stdout=subprocess.PIPE, stderr=log, text=True)


def run_ramp(options: argparse.Namespace, observe_ramp: Callable[[Ramp], None] = lambda _: None) -> Ramp:
    """Runs the steps until two in a row fail, and calls `observe_ramp` about four times a second."""
    scan_rate = options.scan_rate or measure_scan_rate(options)
    session_counts = [int(scan_rate * TICK_SECONDS * percent / 100) for percent in options.percents]
    samples_per_step = int(options.step_seconds / SAMPLE_SECONDS)
    with (
        start_cluster(options, session_counts[-1]) as directory,
        start_load(options, directory, session_counts) as load,
    ):
        ramp, series = Ramp(directory, load.pid), directory / "series.jsonl"
        try:
            while load.poll() is None and len(ramp.steps) < len(session_counts):
                time.sleep(0.25)
                lines = series.read_text().split("\n")[len(ramp.samples) : -1] if series.exists() else []
                ramp.samples += map(json.loads, lines)
                end = (len(ramp.steps) + 1) * samples_per_step
                if len(ramp.samples) >= end:
                    ramp.steps.append(Step(len(ramp.steps), ramp.samples[end - samples_per_step // 2 : end]))
                observe_ramp(ramp)
                if [step.has_passed() for step in ramp.steps[-2:]] == [False, False]:
                    break
        finally:
            load.send_signal(signal.SIGINT)
        output = load.communicate()[0]
        if not output:
            raise SystemExit(f"load exited with {load.returncode}: {(directory / 'load.log').read_text()[-500:]}")
    ramp.summary = json.loads(output)
    return ramp


def print_capacity(ramp: Ramp) -> None:
    steps = (f"{step.get_on_time_rate():.0f} {step.get_on_time_share():.2%}" for step in ramp.steps)
    print(f"slots/s on time: {', '.join(steps)}")
    if best := ramp.find_best_step():
        byte_count = sum(sample["sent_bytes"] + sample["received_bytes"] for sample in best.samples)
        daily_mb = byte_count / best.count_slots("on_time") * 86400 / PRODUCTION_TICK_SECONDS / 1e6
        browser_count = best.get_on_time_rate() * PRODUCTION_TICK_SECONDS / (len(os.sched_getaffinity(0)) / 4)
        print(f"browsers_per_core {browser_count:.0f}, payload_mb_per_day {daily_mb:.1f}")
    errors = {key: ramp.summary[key] for key in ("wrong_answers", "stale_versions")}
    if any(errors.values()):
        raise SystemExit(f"load reported {errors}")


if __name__ == "__main__":
    print_capacity(run_ramp(parse_options(__doc__)))
