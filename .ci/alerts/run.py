#!/usr/bin/env python3
"""Injects each fault into a cluster of its own, and compares the alerts of a real Prometheus with the expected one."""

import argparse
import os
import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from dashboard import check_dashboard
from scenarios import OTHER_FAULTS, SCENARIOS
from testbed import Testbed, run_tool

REPOSITORY = Path(__file__).resolve().parents[2]
HEALTHY_MINUTES = 2.5


def list_simulated_faults() -> set[str]:
    source = "".join(path.read_text() for path in (REPOSITORY / "crates/blindlist-sim/src").rglob("*.rs"))
    enums = re.findall(r"^pub enum (?:Fault|HostFault|DiskFault|Attack) \{(.*?)^\}", source, re.MULTILINE | re.DOTALL)
    assert len(enums) == 4, f"found {len(enums)} of the simulator's 4 enums of faults"
    return set(re.findall(r"^    ([A-Z]\w*)", "".join(enums), re.MULTILINE))


def run_scenario(name: str, arguments: argparse.Namespace) -> bool:
    scenario = SCENARIOS[name]
    build_directory = Path(os.environ.get("CARGO_TARGET_DIR", REPOSITORY / "target")).resolve() / "debug"
    previous_binary = arguments.previous_binary if name == "Healthy" else None
    testbed = Testbed(build_directory, previous_binary or build_directory / "blindlist", arguments.speedup)
    run_tool("mount", "-t", "tmpfs", "none", "/run")
    os.chdir("/run")
    testbed.start_cluster(scenario.unscraped_pattern)
    scenario.prepare(testbed)
    testbed.wait_minutes(HEALTHY_MINUTES)
    early_alerts = testbed.get_firing_times(".*")
    assert not early_alerts, f"{early_alerts} fired before the fault"
    start_time = time.time()
    scenario.inject_fault(testbed)
    testbed.wait_minutes(arguments.minutes or scenario.observed_minutes)

    causes, impacts = testbed.get_firing_times("cause"), testbed.get_firing_times("impact")
    has_passed = list(causes) == [scenario.expected] if scenario.expected else not causes and not impacts
    delays = [f"{alert} after {(when - start_time) * testbed.speedup / 60:.1f} min" for alert, when in causes.items()]
    result = "passed" if has_passed else f"FAILED, expected {scenario.expected}"
    print(f"{name}: {result}; cause {delays}; impact {sorted({alert.name for alert in impacts})}", flush=True)
    if not has_passed:
        print(testbed.get_nodes()["agent"]["report"]["details"], flush=True)
    if name == "Healthy":
        check_dashboard(testbed)
    return has_passed


def run_in_namespaces(name: str) -> bool:
    """The namespaces have only a loopback interface, and every process in them ends with the scenario."""
    command = ["unshare", "--net", "--mount-proc", "--pid", "--kill-child", sys.executable, *sys.argv]
    return subprocess.run([*command, "--isolated", name]).returncode == 0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", default=list(SCENARIOS), help=f"default: {' '.join(SCENARIOS)}")
    parser.add_argument("--speedup", type=int, default=1, choices=[1, 5, 10], help="divides the tick and rules' times")
    parser.add_argument("--minutes", type=int, help="how long to observe each fault, instead of its own time")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="concurrent clusters")
    parser.add_argument("--previous-binary", type=lambda text: Path(text).resolve(), help="Healthy upgrades from it")
    parser.add_argument("--isolated", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    os.environ.pop("BLINDLIST_OWNER_PID", None)
    if arguments.isolated:
        try:
            sys.exit(not run_scenario(arguments.isolated, arguments))
        except AssertionError as error:
            sys.exit(f"{arguments.isolated}: FAILED: {error}")
    covered_faults = OTHER_FAULTS | {name.split("-")[0] for name in SCENARIOS}
    if unknown_names := (list_simulated_faults() - covered_faults) | (set(arguments.names) - SCENARIOS.keys()):
        parser.error(f"no scenario for {unknown_names}")
    with ThreadPoolExecutor(arguments.jobs) as executor:
        names = sorted(arguments.names, key=lambda name: -SCENARIOS[name].observed_minutes)
        results = list(executor.map(run_in_namespaces, names))
    print(f"{sum(results)} of {len(results)} scenarios passed")
    sys.exit(not all(results))


if __name__ == "__main__":
    main()
