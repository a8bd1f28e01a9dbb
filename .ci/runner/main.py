"""Runs the checks of the repository from one queue, longest first. docs/testing.md describes the jobs."""

import argparse
import os
import signal
import sys
import tempfile
import time
from dataclasses import replace
from pathlib import Path

import catalog
import changes
from durations import DURATIONS_PATH, read_durations, write_durations
from execution import Execution
from job import CpuClass, Job, matches_any
from processes import can_isolate


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog=".ci/run", description=__doc__)
    parser.add_argument("patterns", nargs="*", metavar="JOB", help="a name, a prefix or a glob (default: every job)")
    parser.add_argument("--changed", metavar="COMMIT", help="select the jobs for the files that differ from COMMIT")
    parser.add_argument("--list", action="store_true", help="print the jobs; the tests are those of the last build")
    parser.add_argument("--no-build", action="store_true", help="use the existing build of the workspace")
    parser.add_argument(
        "--repeat", type=int, default=1, metavar="COUNT", help="run each test COUNT times; all must pass"
    )
    parser.add_argument(
        "--control", action="store_true", help="leave out the scenarios' triggers, so that all must pass"
    )
    parser.add_argument(
        "--record", type=Path, metavar="LOG_DIRECTORY", help="copy the durations of that run to .ci/durations.tsv"
    )
    return parser


def add_dependencies(selected_jobs: list[Job], all_jobs: list[Job], needs_build: bool) -> list[Job]:
    """No dependency has dependencies of its own."""
    names = {name for job in selected_jobs for name in [job.name, *job.dependencies]}
    return [job for job in all_jobs if job.name in names or (needs_build and job.name == "build")]


def serialize_real_time_jobs(jobs: list[Job]) -> list[Job]:
    """Adapts `jobs` to a user without namespaces: clusters would compete for ports, and the scenarios cannot run."""
    for job in filter(Job.is_real_time, jobs):
        job.cpu_class, job.cpu_count, job.reserved_share = CpuClass.EXCLUSIVE, len(os.sched_getaffinity(0)) + 1, 1
    return [job for job in jobs if not matches_any(job.name, ["scenarios", "prepare/scenarios"])]


def repeat_tests(jobs: list[Job], count: int) -> list[Job]:
    """Adds `count - 1` copies of each test, check and scenario. No job depends on those."""
    tests = list(filter(Job.is_real_time, jobs))
    return jobs + [replace(job, name=f"{job.name} #{number}") for number in range(2, count + 1) for job in tests]


def list_built_test_jobs() -> list[Job]:
    return catalog.list_test_jobs() if catalog.ARTIFACTS_PATH.exists() else []


def record_durations(log_directory: Path, jobs: list[Job]) -> None:
    """Merges the durations of a run into DURATIONS_PATH, and drops those of the jobs that no longer exist."""
    durations = read_durations(DURATIONS_PATH) | read_durations(log_directory / "durations.tsv")
    names = {job.name for job in [*jobs, *catalog.list_test_jobs()]}
    write_durations(DURATIONS_PATH, {name: duration for name, duration in durations.items() if name in names})


def create_log_directory() -> Path:
    catalog.ARTIFACTS_PATH.parent.mkdir(parents=True, exist_ok=True)
    return Path(tempfile.mkdtemp(prefix=time.strftime("%Y%m%d-%H%M%S-"), dir=catalog.ARTIFACTS_PATH.parent))


def set_environment(is_isolated: bool) -> None:
    os.environ.setdefault("BLINDLIST_BIN", str(catalog.TARGET_DIRECTORY / "debug"))
    if is_isolated:
        # That process ID does not exist in a job's PID namespace.
        os.environ.pop("BLINDLIST_OWNER_PID", None)
    else:
        os.environ["BLINDLIST_OWNER_PID"] = str(os.getpid())


def main() -> int:
    parser = create_parser()
    options = parser.parse_args()
    all_jobs = catalog.list_jobs(options.control)
    if options.record:
        record_durations(options.record, all_jobs)
        return 0
    patterns = list(options.patterns)
    if options.changed:
        paths = changes.list_changed_paths(options.changed)
        patterns += changes.list_patterns(paths)
        all_jobs += changes.list_crate_jobs(paths)
    if not patterns and not options.no_build:
        # A whole run compiles everything once, so incremental state would only cost time, and make the tests slower.
        os.environ.setdefault("CARGO_INCREMENTAL", "0")
        # A panic names its line without them, and the line tables take a sixth of the compiler's time.
        os.environ.setdefault("CARGO_PROFILE_DEV_DEBUG", "0")
    patterns = patterns or ["*"]
    selects_tests = any(matches_any("tests", [pattern.split("/")[0]]) for pattern in patterns)
    is_isolated = can_isolate()
    # A misspelled name must fail. The names of the tests are only known after the build.
    unmatched_patterns = set(options.patterns)

    def select_jobs(jobs: list[Job]) -> list[Job]:
        jobs = [job for job in jobs if matches_any(job.name, patterns)]
        unmatched_patterns.difference_update(
            [pattern for pattern in unmatched_patterns if any(matches_any(job.name, [pattern]) for job in jobs)]
        )
        return jobs if is_isolated else serialize_real_time_jobs(jobs)

    jobs = add_dependencies(select_jobs(all_jobs), all_jobs, needs_build=selects_tests)
    if options.list:
        for job in jobs + select_jobs(list_built_test_jobs()):
            cpu_count = job.cpu_count * job.reserved_share
            print(f"{job.cpu_class.name.lower():10} {cpu_count:4.1f} CPUs {job.estimated_seconds:4.0f} s  {job.name}")
        return 0
    for job in jobs:
        if job.name == "build" and options.no_build:
            job.command, job.list_further_jobs = ["true"], list_built_test_jobs

    set_environment(is_isolated)

    def list_further_jobs(job: Job) -> list[Job]:
        return repeat_tests(select_jobs(job.list_further_jobs()), options.repeat) if selects_tests else []

    execution = Execution(create_log_directory(), is_isolated, list_further_jobs)
    if not is_isolated:
        execution.skip_notices.add("SKIPPED: scenarios: this user cannot create namespaces")
    print(f"The logs are in {execution.log_directory}.")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    execution.run_jobs(repeat_tests(jobs, options.repeat))

    def get_repeat_arguments(name: str) -> list[str]:
        name = name.partition(" #")[0]
        selection = ["--changed", options.changed] if name == "tests/crates" else [name]
        return ["--control"] * options.control + selection

    execution.print_summary(get_repeat_arguments)
    if unmatched_patterns:
        parser.error(f"no job matches {', '.join(sorted(unmatched_patterns))}")
    return int(bool(execution.failed or execution.pending))


if __name__ == "__main__":
    sys.exit(main())
