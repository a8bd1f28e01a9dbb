"""Runs jobs as their dependencies and the CPUs allow, and reports their results."""

import os
import re
import shlex
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from durations import Duration, write_durations
from job import Job
from processes import JobProcess, sample_cpu_time
from scheduler import Scheduler

POLL_INTERVAL_SECONDS = 0.1
SAMPLE_INTERVAL_SECONDS = 1
LOG_TAIL_LINE_COUNT = 40
# The failed jobs share these lines at the end of the output, of which some CI services keep no more.
CAUSE_LINE_COUNT = 22
MIN_CAUSE_LINES_PER_JOB = 2
# Cargo and Node print further results after the report of a failed test.
TEST_FAILURE_PATTERN = re.compile(r"thread .* panicked at |✖ failing tests:|\S+: (NOT CAUGHT|the output lacks)")


@dataclass
class Failure:
    reason: str
    log_path: Path

    def read_log_lines(self) -> list[str]:
        return self.log_path.read_text(errors="replace").splitlines()


def describe_failure(job: Job, exit_status: int) -> str | None:
    """Returns None if `exit_status` is the expected one."""
    if exit_status == int(job.is_expected_failure):
        return None
    if exit_status == 0:
        return "it passes, so remove its expected-failure line and its known issue in README.md"
    if job.name.startswith("scenarios/"):
        return "a promise is broken" if exit_status == 1 else f"the harness exited with {exit_status}"
    return f"exit status {exit_status}"


def select_cause_lines(log_lines: list[str], line_count: int) -> list[str]:
    """Returns `line_count` lines from the report of the first failed test, or else from the end of the log."""
    lines = [line[:300] for line in log_lines if line.strip(" ^~")]
    start = next((index for index, line in enumerate(lines) if TEST_FAILURE_PATTERN.match(line)), -line_count)
    return lines[start:][:line_count]


class Execution:
    """One run of the queue. A failure only affects the jobs that depend on the failed one, and nothing is retried."""

    def __init__(self, log_directory: Path, is_isolated: bool, list_further_jobs: Callable[[Job], list[Job]]) -> None:
        self.log_directory, self.is_isolated, self.list_further_jobs = log_directory, is_isolated, list_further_jobs
        self.scheduler = Scheduler(sorted(os.sched_getaffinity(0)))
        self.start_time = time.monotonic()
        self.pending: list[Job] = []
        self.running: list[JobProcess] = []
        self.passed: dict[str, Duration] = {}
        self.failed: dict[str, Failure] = {}
        self.skip_notices: set[str] = set()

    def run_jobs(self, jobs: list[Job]) -> None:
        self.pending += jobs
        self.start_ready_jobs()
        next_sample_time = 0.0
        try:
            while self.running:
                time.sleep(POLL_INTERVAL_SECONDS)
                if time.monotonic() >= next_sample_time:
                    sample_cpu_time(self.running)
                    next_sample_time = time.monotonic() + SAMPLE_INTERVAL_SECONDS
                if finished := [process for process in self.running if process.process.poll() is not None]:
                    for process in finished:
                        self.finish_job(process)
                    self.start_ready_jobs()
        except KeyboardInterrupt:
            print("Interrupted.")
        finally:
            for process in self.running:
                process.kill_processes()
                self.failed[process.job.name] = Failure("interrupted", process.log_path)

    def start_ready_jobs(self) -> None:
        ready_jobs = [job for job in self.pending if all(name in self.passed for name in job.dependencies)]
        for job, cpus in self.scheduler.assign_cpus(ready_jobs):
            self.pending.remove(job)
            log_path = self.log_directory / (re.sub(r"[^\w.=-]", "_", job.name)[:200] + ".log")
            self.running.append(JobProcess(job, cpus, log_path, self.is_isolated))

    def finish_job(self, process: JobProcess) -> None:
        job, duration = process.job, process.get_duration()
        self.running.remove(process)
        self.scheduler.release_cpus(job)
        log_lines = process.log_path.read_text(errors="replace").splitlines()
        self.skip_notices.update(line for line in log_lines if line.startswith("SKIPPED"))
        reason = describe_failure(job, process.process.returncode)
        result = f"FAILED ({reason})" if reason else "expected failure" if job.is_expected_failure else "passed"
        usage = f"{duration.seconds} s, {duration.cpu_seconds} CPU s, CPUs {process.cpu_list}"
        print(f"[{time.monotonic() - self.start_time:4.0f} s] {result}: {job.name} ({usage})")
        if reason:
            self.failed[job.name] = Failure(reason, process.log_path)
            print("\n".join(f"    {line[:300]}" for line in log_lines[-LOG_TAIL_LINE_COUNT:]))
        else:
            self.passed[job.name] = duration
            write_durations(self.log_directory / "durations.tsv", self.passed)
            self.pending += self.list_further_jobs(job)

    def print_summary(self, get_repeat_arguments: Callable[[str], list[str]]) -> None:
        print(f"\nThe run took {time.monotonic() - self.start_time:.0f} s. Its logs are in {self.log_directory}.")
        for notice in sorted(self.skip_notices):
            print(notice)
        if self.pending:
            names = ", ".join(job.name for job in self.pending[:10])
            print(f"NOT RUN, after a failed dependency or an interrupt: {len(self.pending)} jobs, such as {names}")
        for name, failure in self.failed.items():
            print(f"FAILED: {name}: {failure.reason}\n    log: {failure.log_path}")
            print(f"    repeat: {shlex.join(['.ci/run', *get_repeat_arguments(name)])}")
        for name, failure in self.failed.items():
            print(f"CAUSE: {name}: {failure.reason}")
            line_count = max(MIN_CAUSE_LINES_PER_JOB, CAUSE_LINE_COUNT // len(self.failed) - 1)
            for line in select_cause_lines(failure.read_log_lines(), line_count):
                print(f"    {line}")
        print(f"jobs: {len(self.passed)} passed, {len(self.failed)} failed, {len(self.pending)} skipped")
