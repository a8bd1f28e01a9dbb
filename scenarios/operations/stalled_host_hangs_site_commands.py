"""OPS2, OPS4, OPS5, DUR4: a host that does not answer fails its own step, and --wait and --timeout bound a command.

The hosts have non-loopback addresses, and the commands run in another network namespace, so `status` uses remote_command.
Trigger 1: the data disk of one store stalls. Then `init push` and `init restore` run.
Trigger 2: the host accepts the remote command, but its working directory has stalled. Then `status --wait 2` and
`rolling-restart --timeout 2` run.
Expected: each command names the host, and exits. The bug: none has ended or printed a host after 25 s.
--control makes the host unreachable instead.
"""

import glob
import os
import subprocess
from pathlib import Path

from harness.disks import mount_stalled_share
from harness.processes import run_command
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until
from harness.separate_hosts import read_block, run_blocks, run_commands


def list_hanging_commands(*commands: str) -> list[str]:
    processes = [
        subprocess.Popen(f"exec ip netns exec admin blindlist {command} >output-{index} 2>&1", shell=True)
        for index, command in enumerate(commands)
    ]
    wait_until(lambda: all(process.poll() is not None for process in processes), 25)
    for index, (command, process) in enumerate(zip(commands, processes, strict=True)):
        print_log(command, "->", process.poll(), Path(f"output-{index}").read_text().splitlines()[-1:])
    return [command for command, process in zip(commands, processes, strict=True) if process.poll() is None]


def test_scenario() -> str | None:
    run_command("ip", "address", "add", "10.9.0.1/16", "dev", "lo")
    run_commands("ip netns add admin; ip -n admin link set lo up")
    setup = 'network=10.9; rehearsal_options[1]="nsenter --target 1 --net ${rehearsal_options[1]}"\n'
    sites = read_block("Create the sites").replace("--base-port $port", "--base-port $((port += 100))")
    run_commands(setup + read_block("Plan") + sites)
    run_blocks("Sign the first version", "Start the servers", "Back up")
    print_log(run_commands("ip netns exec admin blindlist status --dir a/g1 --wait 20").stdout.splitlines()[-1])

    if IS_CONTROL:
        run_commands("stop_host a-0")
    else:
        mount_stalled_share(os.path.abspath(next(iter(glob.glob("hosts/a-0/data/g1/a-store-*/data")))))
    hanging = list_hanging_commands(
        "init push --dir a/g1", "init restore --dir a/g1 --seed publisher/g1/public/backup.seed"
    )
    if not IS_CONTROL:
        mount_stalled_share(os.path.abspath("hosts/a-0"))
    hanging += list_hanging_commands(
        "status --dir a/g1 --wait 2", "rolling-restart --dir a/g1 --host a-1 --timeout 2 --command false"
    )
    return f"{len(hanging)} of 4 commands do not end" if hanging else None


run_scenario(test_scenario)
