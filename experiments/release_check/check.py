#!/usr/bin/env python3
"""Builds a commit, runs all scenarios side by side in their own namespaces, and prints a verdict for each promise."""

import argparse
import os
import random
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from scenarios import SCENARIOS
from verify import print_verdicts

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
SCENARIO_TIMEOUT_SECONDS = 840


def build_programs(commit: str, directory: Path) -> None:
    """Writes the source of `commit`, its release build, and the build with malicious_operator.patch to `directory`."""
    source, target = directory / "source", Path(os.environ.get("CARGO_TARGET_DIR", directory / "target"))
    source.mkdir(parents=True)
    (directory / "bin").mkdir(exist_ok=True)
    archive = subprocess.check_output(["git", "archive", commit], cwd=SCRIPT_DIRECTORY.parents[1])
    subprocess.run(["tar", "-xm"], input=archive, cwd=source, check=True)
    patch_command = ["patch", "-p1", "--input", str(SCRIPT_DIRECTORY / "malicious_operator.patch")]
    subprocess.run([*patch_command, "--dry-run"], cwd=source, check=True)
    for name in ("blindlist", "patched"):
        if name == "patched":
            subprocess.run(patch_command, cwd=source, check=True)
        environment = os.environ | {"CARGO_TARGET_DIR": str(target), "CARGO_PROFILE_RELEASE_DEBUG": "0"}
        subprocess.run("cargo build --release --locked -qp blindlist".split(), cwd=source, env=environment, check=True)
        shutil.copy(target / "release/blindlist", directory / "bin" / name)


def run_scenario(name: str) -> Path:
    directory, start = output_directory / name, time.time()
    directory.mkdir()
    environment = {
        "PATH": f"{build_directory}/bin:{os.environ['PATH']}",
        "SOURCE_DIRECTORY": f"{build_directory}/source",
        "PATCHED_PROGRAM": f"{build_directory}/bin/patched",
        "NO_COLOR": "1",
    }
    # The shell is process 1 and reaps the nodes. All processes of the namespace end with it.
    command = "unshare --net --mount-proc --pid --fork --kill-child bash -c".split()
    script = (
        f"timeout {SCENARIO_TIMEOUT_SECONDS} {sys.executable} -B {SCRIPT_DIRECTORY}/run.py {name} {options.seed}; true"
    )
    with open(directory / "run.log", "w") as log:
        subprocess.run([*command, script], cwd=directory, env=environment, stdout=log, stderr=log)
    print(f"{name} has ended after {time.time() - start:.0f} s", flush=True)
    return directory


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("commit")
parser.add_argument("output_directory", type=Path, help="later runs of the commit reuse its build there")
parser.add_argument("scenarios", nargs="*", help=f"default: {' '.join(SCENARIOS)}")
parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="the scenarios that run at once")
parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="for the choice of faults")
options = parser.parse_args()
commit = subprocess.check_output(
    ["git", "rev-parse", "--short", options.commit], cwd=SCRIPT_DIRECTORY, text=True
).strip()
build_directory = options.output_directory.resolve() / commit
if not (build_directory / "bin/patched").exists():
    shutil.rmtree(build_directory / "source", ignore_errors=True)
    build_programs(commit, build_directory)
output_directory: Path = build_directory / str(options.seed)
output_directory.mkdir(exist_ok=True)
print(f"commit {commit}, seed {options.seed}, records in {output_directory}", flush=True)
with ThreadPoolExecutor(options.jobs) as executor:
    directories = list(executor.map(run_scenario, options.scenarios or SCENARIOS))
sys.exit(not print_verdicts(directories))
