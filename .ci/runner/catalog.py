"""Lists every job with its command. .ci/jobs.toml and the scripts' directives give their classes."""

import json
import os
import re
import subprocess
import tomllib
from collections.abc import Iterator
from pathlib import Path

from durations import DURATIONS_PATH, apply_duration, read_durations
from job import REPOSITORY, CpuClass, Job, matches_any

TARGET_DIRECTORY = (REPOSITORY / os.environ.get("CARGO_TARGET_DIR", "target")).resolve()
ARTIFACTS_PATH = TARGET_DIRECTORY / "ci" / "artifacts.json"
CONFIG = tomllib.loads((REPOSITORY / ".ci" / "jobs.toml").read_text())
# Cargo unifies features over the selected packages, so every command selects the whole workspace and shares its build.
CARGO_TEST = ["cargo", "test", "--locked", "--workspace", "--no-fail-fast"]
CLUSTER_TEST_DIRECTORY = REPOSITORY / "crates" / "blindlist" / "tests"
SIMULATOR_TEST_DIRECTORY = REPOSITORY / "crates" / "blindlist-sim" / "tests"
# This keeps some idle time for the builds that other jobs wait for.
BACKGROUND_RESERVED_SHARE = 1 / 4
# The directories of scenarios/ whose files are no jobs.
SCENARIO_LIBRARY_NAMES = {"harness", "history"}


def find_directives(path: Path, name: str) -> list[str]:
    return re.findall(rf"^# {name}: (.+)$", path.read_text(), re.MULTILINE)


def create_script_job(path: Path, name: str, command: list[str], dependencies: list[str]) -> Job:
    """Applies the directives `cpus` and `release` of the script at `path`."""
    job = Job(name, command, CpuClass.SHARED, ["build", *dependencies])
    for cpu_count in find_directives(path, "cpus"):
        job.cpu_class, job.cpu_count = CpuClass.EXCLUSIVE, int(cpu_count)
    if commits := find_directives(path, "release"):
        job.dependencies += [f"release/{commit}" for commit in commits]
        script = 'BLINDLIST_OLD_BIN=$(.ci/build-release "$0") && export BLINDLIST_OLD_BIN || exit 2; exec "$@"'
        job.command = ["bash", "-c", script, commits[0], *command]
    return job


def list_scenario_jobs(is_control: bool) -> Iterator[Job]:
    yield Job("prepare/scenarios", [".ci/prepare-scenarios"], CpuClass.SETUP)
    python = [f"{TARGET_DIRECTORY}/tools/scenarios-python/bin/python", "-B", "scenarios/run"]
    for path in sorted((REPOSITORY / "scenarios").glob("*/*")):
        if path.suffix not in (".py", ".sh") or path.parent.name in SCENARIO_LIBRARY_NAMES:
            continue
        for variant in ["", *find_directives(path, "variant")]:
            name = f"{path.relative_to(REPOSITORY)} {variant}".strip()
            command = [*(python if path.suffix == ".py" else ["bash"]), str(path), *variant.split()]
            job = create_script_job(path, name, command + ["--control"] * is_control, ["prepare/scenarios"])
            job.is_expected_failure = bool(find_directives(path, "expected-failure")) and not is_control
            yield job


def list_check_jobs() -> Iterator[Job]:
    for path in sorted((REPOSITORY / ".ci" / "checks").iterdir()):
        if path.is_dir():
            continue
        preparation = Job(f"prepare/{path.name}", ["env", "CHECK_PHASE=prepare", str(path)], CpuClass.BACKGROUND)
        yield preparation
        for shard in find_directives(path, "shard") or [""]:
            command = ["env", "CHECK_PHASE=run", str(path), *shard.split()]
            yield create_script_job(path, f"checks/{path.name} {shard}".strip(), command, [preparation.name])


def list_test_names(executable: str, *options: str) -> set[str]:
    output = subprocess.check_output([executable, "--list", "--format=terse", *options], text=True)
    return set(re.findall(r"^(.+): test$", output, re.MULTILINE))


def list_test_jobs() -> list[Job]:
    """Divides `cargo test --workspace`: each cluster test is a job, and so is each test executable of the simulator,
    whose clock is virtual. Cargo runs all other tests and the doctests."""
    messages = map(json.loads, ARTIFACTS_PATH.read_text().splitlines())
    artifacts = [message for message in messages if message.get("executable") and message["profile"]["test"]]
    skipped_names: set[str] = set()
    for artifact in artifacts:
        executable, source_path = artifact["executable"], Path(artifact["target"]["src_path"])
        artifact["test_names"] = list_test_names(executable) - list_test_names(executable, "--ignored")
        artifact["is_simulated"] = source_path.is_relative_to(SIMULATOR_TEST_DIRECTORY)
        if artifact["is_simulated"] or source_path.is_relative_to(CLUSTER_TEST_DIRECTORY):
            skipped_names |= artifact["test_names"]
    skip_options = [f"--skip={name}" for name in sorted(skipped_names)]
    jobs = [Job("tests/workspace", [*CARGO_TEST, "--", "--exact", *skip_options], CpuClass.SHARED, cpu_count=8)]
    for artifact in artifacts:
        executable, target_name = artifact["executable"], artifact["target"]["name"]
        directory = Path(artifact["manifest_path"]).parent
        if artifact["is_simulated"]:
            job_name = f"tests/simulator/{target_name}"
            jobs.append(Job(job_name, [executable], CpuClass.BACKGROUND, working_directory=directory))
            continue
        # --skip applies to every executable, so a test that only has the name of a skipped one also needs a job.
        for name in sorted(artifact["test_names"] & skipped_names):
            command = [executable, "--exact", name, "--nocapture"]
            jobs.append(Job(f"tests/{target_name}/{name}", command, CpuClass.SHARED, working_directory=directory))
    return configure_jobs(jobs)


def list_cargo_jobs() -> Iterator[Job]:
    build = 'cargo build --locked --workspace --all-targets --message-format=json-render-diagnostics >"$0"'
    yield Job("build", ["bash", "-c", build, str(ARTIFACTS_PATH)], CpuClass.SETUP, list_further_jobs=list_test_jobs)
    yield Job("lint", [".ci/lint"], CpuClass.BACKGROUND)
    # Cargo locks a target directory, so Clippy has its own.
    clippy = ["cargo", "clippy", "--locked", "--workspace", "--all-targets", f"--target-dir={TARGET_DIRECTORY}/clippy"]
    # Build scripts would otherwise optimize C code that Clippy never links.
    profile = ["--config=profile.dev.opt-level=0", "--config=profile.dev.debug=0"]
    yield Job("clippy", [*clippy, *profile, "--", "-D", "warnings"], CpuClass.BACKGROUND)
    yield Job("planted-bugs", ["crates/blindlist-sim/planted/run.sh"], CpuClass.BACKGROUND)
    yield Job("tests/disk", [*CARGO_TEST, "--test", "disk_and_jobs"], CpuClass.SHARED, ["build"])
    yield Job("tests/disk/client", [*CARGO_TEST, "--lib", "system::tests"], CpuClass.SHARED, ["build"])
    # The public URL vectors are not part of the repository.
    cases_directory = (REPOSITORY / os.environ.get("BLINDLIST_CASES_DIRECTORY", "../shared/cases")).resolve()
    command = ["env", f"BLINDLIST_CASES_DIRECTORY={cases_directory}", *CARGO_TEST, "--test", "public_vectors"]
    if cases_directory.is_dir():
        yield Job("tests/public-vectors", [*command, "--", "--ignored"], CpuClass.SHARED, ["build"])
    else:
        print("SKIPPED: the public URL vectors: BLINDLIST_CASES_DIRECTORY names no directory")


def configure_jobs(jobs: list[Job]) -> list[Job]:
    """Applies the classes of .ci/jobs.toml and the recorded durations."""
    durations = read_durations(DURATIONS_PATH)
    for job in jobs:
        job.uses_disk = matches_any(job.name, CONFIG["uses_disk"])
        cpu_counts = [count for pattern, count in CONFIG["exclusive"].items() if matches_any(job.name, [pattern])]
        if cpu_counts and job.cpu_class is not CpuClass.EXCLUSIVE:
            job.cpu_class, job.cpu_count = CpuClass.EXCLUSIVE, cpu_counts[-1]
        if job.cpu_class is CpuClass.BACKGROUND:
            job.reserved_share = BACKGROUND_RESERVED_SHARE
        if matches_any(job.name, ["tests/simulator"]):
            # No job waits for these, and they use any number of CPUs, so they leave the idle time to the builds first.
            job.predecessors = ["prepare", "release"]
        if job.name in durations:
            apply_duration(job, durations[job.name])
    return jobs


def list_jobs(is_control: bool) -> list[Job]:
    """Returns the jobs that are known before the build."""
    jobs = [*list_cargo_jobs(), *list_check_jobs(), *list_scenario_jobs(is_control)]
    release_names = sorted({name for job in jobs for name in job.dependencies if name.startswith("release/")})
    for index, name in enumerate(release_names):
        # The releases share a target directory, so each would hold its reservation while it waits for the lock.
        command = [".ci/build-release", name.removeprefix("release/")]
        jobs.append(Job(name, command, CpuClass.BACKGROUND, predecessors=release_names[:index]))
    return configure_jobs(jobs)
