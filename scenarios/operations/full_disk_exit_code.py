"""OPS2, DUR6: a store whose disk is full at its first start must continue, or exit with a code that its unit restarts.

The data directory has room for the seed file but not for the snapshot in it. The control has room for both.
"""

import subprocess
from pathlib import Path

from harness.processes import run_shell, start_process
from harness.runbook import Runbook, read_unit_setting
from harness.scenario import IS_CONTROL, print_log, run_scenario


def has_bug():
    runbook = Runbook()
    runbook.run_sections("Plan", "Create the sites", "Sign the first version")
    runbook.run_commands("send_files publisher publisher-{root,addresses,generation}.toml first.seed")
    host_directory = runbook.run_commands(
        "blindlist init push --dir a/g1 >&2; print_node_directory a-store-0"
    ).stdout.strip()
    directory = Path(host_directory, "data/g1/a-store-0/data")
    directory.mkdir(parents=True)
    run_shell(f"mount -t tmpfs -o size=4m none {directory}")
    runbook.run_commands("blindlist init push --dir a/g1 --seed a/g1/public/first.seed")
    if not IS_CONTROL:
        run_shell(f"cat /dev/zero >{directory}/filler", check=False)
    process = start_process(f"blindlist node --config {host_directory}/g1/nodes/a-store-0/config.toml", "store.log")
    try:
        exit_code = process.wait(10)
    except subprocess.TimeoutExpired:
        print_log("the store still runs")
        return False
    permanent_codes = (read_unit_setting("RestartPreventExitStatus") or "").split()
    print_log(f"exit code {exit_code}; the unit does not restart after {permanent_codes}")
    print_log(Path("store.log").read_text().splitlines()[-1])
    return str(exit_code) in permanent_codes


run_scenario(has_bug)
