"""RES5, OPS4: "Drain a cell" removes a cell that has no client and is in no directory.

Trigger: one frontend of the cell is dead. --control leaves it running.
"""

import tomllib
from pathlib import Path

from harness.scenario import IS_CONTROL, print_log, run_scenario
from harness.separate_hosts import deploy_sites, run_blocks, run_commands


def test_scenario() -> str | None:
    deploy_sites("--publishers 1")
    run_commands("stop_node user/run/agent")
    run_blocks("Add a cell")
    if not IS_CONTROL:
        run_commands("stop_nodes a a-frontend-4")
    print_log([line for line in run_blocks("Drain a cell", check=False).stdout.splitlines() if "safe to stop" in line])
    cells = {party: tomllib.loads(Path(f"{party}/g1/site.toml").read_text())["cells"] for party in "ab"}
    return None if cells == {"a": [0], "b": [0]} else f"the sites have the cells {cells}"


run_scenario(test_scenario)
