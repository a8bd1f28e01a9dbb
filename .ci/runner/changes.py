"""Selects the jobs for the files that differ from a commit."""

import subprocess
from pathlib import Path

from catalog import CONFIG
from job import REPOSITORY, CpuClass, Job, matches_any


def list_changed_paths(base: str) -> list[Path]:
    """Returns the untracked files, and those that differ from the merge base with the commit `base`."""
    commands = [
        ["diff", "--name-only", "--no-renames", "--merge-base", base],
        ["ls-files", "--others", "--exclude-standard"],
    ]
    output = "".join(subprocess.check_output(["git", *command], cwd=REPOSITORY, text=True) for command in commands)
    return [Path(line) for line in output.splitlines()]


def list_patterns(paths: list[Path]) -> list[str]:
    """Returns the patterns of the jobs that test `paths`. A pattern may match no job."""
    patterns = {"lint", "clippy", "tests/crates"}
    for path in paths:
        if path.is_relative_to("scenarios"):
            patterns.add("scenarios" if path.is_relative_to("scenarios/harness") else str(path))
        if path.is_relative_to(".ci/checks"):
            patterns.add(f"checks/{path.name}")
        patterns.update(job for job, sources in CONFIG["sources"].items() if matches_any(str(path), sources))
    return sorted(patterns)


def list_crate_jobs(paths: list[Path]) -> list[Job]:
    """Returns the job that runs the tests of the crates that contain `paths`, apart from the cluster tests."""
    crates = {path.parts[1] for path in paths if path.is_relative_to("crates")}
    filters = [f"package(={crate})" for crate in sorted(crates) if (REPOSITORY / "crates" / crate).is_dir()]
    if not filters:
        return []
    # Unlike `cargo test -p`, a filter of Nextest selects packages without changing the features of the build.
    expression = f"({' | '.join(filters)}) - (package(=blindlist) & kind(test))"
    command = [
        "cargo",
        "nextest",
        "run",
        "--locked",
        "--workspace",
        "--no-fail-fast",
        "--no-tests=warn",
        "-E",
        expression,
    ]
    return [Job("tests/crates", command, CpuClass.SHARED, ["build"], cpu_count=8)]
