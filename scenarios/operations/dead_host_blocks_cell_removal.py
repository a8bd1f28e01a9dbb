"""RES5: "Drain a cell" removes a cell that has no client and is in no directory.

Trigger: one host of that cell is lost, so SSH fails too. The block runs twice. --control stops only the host's nodes.
"""

import tomllib
from pathlib import Path

from harness.scenario import IS_CONTROL, print_log, run_scenario
from harness.separate_hosts import deploy_sites, run_blocks, run_commands


def test_scenario() -> str | None:
    deploy_sites("--publishers 1")
    run_commands("stop_node user/run/agent")
    run_blocks("Add a cell")
    run_commands("stop_nodes a --host a-1-c1" if IS_CONTROL else "stop_host a-1-c1")
    for _ in range(2):
        result = run_blocks("Drain a cell", check=False)
        print_log(f"exit status {result.returncode}")
    cells = {party: tomllib.loads(Path(f"{party}/g1/site.toml").read_text())["cells"] for party in "ab"}
    return None if cells == {"a": [0], "b": [0]} else f"the sites have the cells {cells}"


run_scenario(test_scenario)
