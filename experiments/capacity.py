#!/usr/bin/env python3
"""Measures browsers per core on one machine: both operators of profile `fleet`, with one worker each, and the load.

The cluster has one publisher, since each holds the whole list in memory.
The load rises in steps relative to one worker's rate in `bench scan`, and a version is published in every second step.
A step passes if 99.9% of the slots of its second half are on time. Each operator is charged with half of the CPUs, and a
core is two vCPUs. The tick is shortened, to need fewer sessions; browsers and bytes are converted to the 30 s tick.
At 16M records a run takes up to seven minutes and 60 GB of memory. See journal/time-breakdown.md.
"""

import argparse
import contextlib
import functools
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

PRODUCTION_TICK_SECONDS, SAMPLE_SECONDS = 30, 2.5
# The records that the table keeps free for the updates.
SPARE_RECORD_COUNT = 1000
MISSED_OUTCOMES = ("late", "refused", "lost", "invalid")
Json = dict[str, Any]


@dataclass
class Step:
    """The measured part of one step of the ramp."""

    index: int
    samples: list[Json]
    seconds: float

    def count_slots(self, *outcomes: str) -> int:
        return sum(sample["slots"][outcome] for sample in self.samples for outcome in outcomes)

    def get_on_time_rate(self) -> float:
        return self.count_slots("on_time") / self.seconds

    def get_on_time_share(self) -> float:
        return self.count_slots("on_time") / max(1, self.count_slots("on_time", *MISSED_OUTCOMES))

    def has_passed(self) -> bool:
        return self.get_on_time_share() >= 0.999


@dataclass
class Ramp:
    """One rising load. `samples` and `steps` grow while it runs, and `summaries` has the outputs of `load` at its end."""

    directory: Path
    load_pid: int = 0
    samples: list[Json] = field(default_factory=list)
    steps: list[Step] = field(default_factory=list)
    summaries: list[Json] = field(default_factory=list)

    def is_saturated(self) -> bool:
        return [step.has_passed() for step in self.steps[-2:]] == [False, False]

    def find_best_step(self) -> Step | None:
        return max(filter(Step.has_passed, self.steps), key=Step.get_on_time_rate, default=None)


def parse_options(description: str | None, arguments: list[str] | None = None) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary")
    parser.add_argument("--records", type=int, default=16_000_000)
    parser.add_argument("--stripes", type=int, help="for `bench scan` and `cluster up`")
    parser.add_argument("--details", choices=("short", "mixed", "full"), help="for `cluster up` and `load`")
    parser.add_argument("--scan-rate", type=float, help="100%% of the ramp, in slots/s [default: from `bench scan`]")
    parser.add_argument("--percents", type=int, nargs="+", default=range(56, 129, 8), help="the steps, ascending")
    parser.add_argument("--step-seconds", type=int, default=30, help="a multiple of 5")
    parser.add_argument("--tick-seconds", type=int, default=10)
    return parser.parse_args(arguments)


def run_program(binary: str, *arguments: object) -> str:
    return subprocess.run([binary, *map(str, arguments)], stdout=subprocess.PIPE, text=True, check=True).stdout


@functools.cache
def has_option(binary: str, command: str, name: str) -> bool:
    return f"--{name} <" in run_program(binary, *command.split(), "--help")


def format_command(binary: str, command: str, **values: object) -> str:
    """Appends the options in `values` that are not None, and that this release of `command` has."""
    pairs = ((key.replace("_", "-"), value) for key, value in values.items() if value is not None)
    return command + "".join(f" --{name} {value}" for name, value in pairs if has_option(binary, command, name))


def count_worker_threads() -> int:
    return max(1, len(os.sched_getaffinity(0)) * 7 // 16)


def run_scan_benchmark(binary: str, **values: object) -> Json:
    """Returns the report of `bench scan`, which fails on a wrong answer."""
    command = format_command(binary, "bench scan", changes=0, **values)
    return dict(json.loads(run_program(binary, *command.split(), "--json")))


def measure_scan_rate(options: argparse.Namespace, thread_count: int) -> float:
    """Returns the slots per second of `thread_count` threads."""
    report = run_scan_benchmark(
        options.binary, records=options.records, batch=12288, threads=thread_count, stripes=options.stripes
    )
    rates = "/".join(f"{report[f'{prefix}slots_per_second']:.0f}" for prefix in ("min_", "", "max_"))
    print(f"bench scan: {rates} slots/s, {report['backend']}, {report['scanned_bytes']} bytes")
    return float(report["slots_per_second"])


@contextlib.contextmanager
def start_cluster(binary: str, **values: object) -> Iterator[Path]:
    with tempfile.TemporaryDirectory() as scratch:
        directory = Path(scratch, "cluster")
        try:
            run_program(binary, *format_command(binary, "cluster up", dir=directory, **values).split(), "--no-agent")
            yield directory
        finally:
            run_program(binary, "cluster", "down", "--dir", directory)


def start_fleet_cluster(options: argparse.Namespace, session_count: int) -> contextlib.AbstractContextManager[Path]:
    # Commit da2446a has no pools. Its smallest cell has one worker for each of the two sub-tables.
    has_pools = has_option(options.binary, "cluster up", "pool-workers")
    return start_cluster(
        options.binary,
        profile="fleet",
        max_records=options.records,
        synthetic=options.records - SPARE_RECORD_COUNT,
        tick_ms=options.tick_seconds * 1000,
        clients=session_count + 1000,
        pool_workers=1,
        data_shards=None if has_pools else 1,
        parity_shards=0,
        set="publisher_count=1",
        worker_threads=count_worker_threads() if has_pools else max(1, count_worker_threads() // 2),
        stripes=options.stripes,
        details=options.details,
    )


class Load:
    """One `load` process, which is interrupted at the end of its `with` block."""

    def __init__(self, binary: str, directory: Path, *arguments: str, **values: object) -> None:
        self.series = Path(tempfile.mkdtemp(dir=directory), "series.jsonl")
        self.log, self.sample_count = self.series.with_name("load.log"), 0
        config = directory / "public/client.toml"
        command = format_command(binary, "load", client_config=config, series=self.series, **values)
        with self.log.open("w") as log:
            self.process = subprocess.Popen([binary, *command.split(), *arguments], stdout=subprocess.PIPE, stderr=log)

    def __enter__(self) -> "Load":
        return self

    def __exit__(self, *_: object) -> None:
        self.interrupt()
        self.process.wait()

    def interrupt(self) -> None:
        self.process.send_signal(signal.SIGINT)

    def read_new_samples(self) -> list[Json]:
        lines = self.series.read_text().split("\n")[self.sample_count : -1] if self.series.exists() else []
        self.sample_count += len(lines)
        return list(map(json.loads, lines))

    def wait_for_summary(self) -> Json:
        """Fails if an answer was wrong or stale."""
        if not (output := self.process.communicate()[0]):
            raise SystemExit(f"load exited with {self.process.returncode}: {self.log.read_text()[-500:]}")
        summary = dict(json.loads(output))
        errors = {key: summary.get(key) for key in ("wrong_answers", "stale_versions")}
        if any(errors.values()):
            raise SystemExit(f"load reported {errors}")
        return summary


def start_fleet_load(options: argparse.Namespace, directory: Path, *arguments: str, **values: object) -> Load:
    return Load(
        options.binary, directory, *arguments, filter_source=directory / "filters",
        publisher_socket=directory / "run/publisher-0.sock", records=options.records - SPARE_RECORD_COUNT,
        changes_per_update=300, details=options.details, admission_rate=5000, rate=2000, listed_share=0.01,
        updated_share=0.002, link_threads=4, submit_threads=1, **values,
    )  # fmt: skip


def run_continuous_steps(
    options: argparse.Namespace, ramp: Ramp, session_counts: list[int], observe_ramp: Callable[[Ramp], None]
) -> None:
    step_ms, samples_per_step = options.step_seconds * 1000, int(options.step_seconds / SAMPLE_SECONDS)
    additions = (
        f"--add-clients={index * step_ms}:{session_counts[index] - session_counts[index - 1]}"
        for index in range(1, len(session_counts))
    )
    with start_fleet_load(
        options, ramp.directory, *additions, clients=session_counts[0], update_interval_ms=2 * step_ms,
        duration_ms=len(session_counts) * step_ms, sample_interval_ms=int(SAMPLE_SECONDS * 1000),
    ) as load:  # fmt: skip
        ramp.load_pid = load.process.pid
        while load.process.poll() is None and len(ramp.steps) < len(session_counts) and not ramp.is_saturated():
            time.sleep(0.25)
            ramp.samples += load.read_new_samples()
            end = (len(ramp.steps) + 1) * samples_per_step
            if len(ramp.samples) >= end:
                samples = ramp.samples[end - samples_per_step // 2 : end]
                ramp.steps.append(Step(len(ramp.steps), samples, len(samples) * SAMPLE_SECONDS))
            observe_ramp(ramp)
        load.interrupt()
        ramp.summaries.append(load.wait_for_summary())


def run_separate_steps(options: argparse.Namespace, ramp: Ramp, session_counts: list[int]) -> None:
    """For commit da2446a, whose `load` can add no sessions: each step is a run of two ticks, all of which counts."""
    seconds = 2 * options.tick_seconds
    for index, session_count in enumerate(session_counts):
        with start_fleet_load(
            options, ramp.directory, clients=session_count, duration_ms=seconds * 1000, initial_step=(index + 1) // 2,
            update_interval_ms=None if index % 2 else seconds * 600,
        ) as load:  # fmt: skip
            ramp.summaries.append(load.wait_for_summary())
        ramp.steps.append(Step(index, ramp.summaries[-1:], seconds))
        if ramp.is_saturated():
            break


def run_ramp(options: argparse.Namespace, observe_ramp: Callable[[Ramp], None] = lambda _: None) -> Ramp:
    """Runs the steps until two in a row fail, and calls `observe_ramp` about four times a second."""
    scan_rate = options.scan_rate or measure_scan_rate(options, 2 * count_worker_threads()) / 2
    session_counts = [int(scan_rate * options.tick_seconds * percent / 100) for percent in options.percents]
    start = time.monotonic()
    with start_fleet_cluster(options, session_counts[-1]) as directory:
        print(f"cluster up: {time.monotonic() - start:.0f} s")
        ramp = Ramp(directory)
        if has_option(options.binary, "load", "add-clients"):
            run_continuous_steps(options, ramp, session_counts, observe_ramp)
        else:
            run_separate_steps(options, ramp, session_counts)
    return ramp


def print_capacity(ramp: Ramp) -> None:
    steps = (f"{step.get_on_time_rate():.0f} {step.get_on_time_share():.2%}" for step in ramp.steps)
    print(f"slots/s on time: {', '.join(steps)}")
    if best := ramp.find_best_step():
        byte_count = sum(sample["sent_bytes"] + sample["received_bytes"] for sample in best.samples)
        daily_mb = byte_count / best.count_slots("on_time") * 86400 / PRODUCTION_TICK_SECONDS / 1e6
        browser_count = best.get_on_time_rate() * PRODUCTION_TICK_SECONDS / (len(os.sched_getaffinity(0)) / 4)
        print(f"browsers_per_core {browser_count:.0f}, payload_mb_per_day {daily_mb:.1f}")
    answer_count = sum(summary["lookups"] - summary["refused"] for summary in ramp.summaries)
    print(f"{answer_count} answers verified, {ramp.summaries[-1]['last_step']} updates")


if __name__ == "__main__":
    print_capacity(run_ramp(parse_options(__doc__)))
