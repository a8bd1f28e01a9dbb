"""OPS8: "Restore" must give the seed file to nodes whose data directory is the root of a new ext4 file system.

Such a directory holds only lost+found, which the nodes themselves ignore. The control has no lost+found.
A refusal by `init push --seed` keeps the promise.
"""

import re

from harness.agent import HostAgent
from harness.processes import run_shell
from harness.runbook import Runbook, read_runbook_blocks
from harness.scenario import IS_CONTROL, print_log, require, run_scenario, wait_until


def has_bug():
    runbook = Runbook()
    runbook.run_sections("Plan", "Create the sites", "Sign the first version", "Start the servers")
    agent = HostAgent(
        "agent", client_file="publisher/g1/public/client.toml", filter_source="publisher/data/g1/publisher-0/filters"
    )
    require(wait_until(lambda: agent.is_listed("listed-7.example"), 60), "the new deployment does not answer")
    runbook.run_sections("Back up")
    erase_line, restore_lines = "for party in publisher a b; do erase_data $party; done", read_runbook_blocks("Restore")
    directories = run_shell("ls -d hosts/*/data/g1/*/data").stdout.split()
    runbook.run_commands(erase_line)
    run_shell(f"mkdir -p {' '.join(directories)}")
    if not IS_CONTROL:
        run_shell("mkdir -m 700 " + " ".join(f"{directory}/lost+found" for directory in directories))
    status_line = next(line for line in restore_lines.splitlines() if "blindlist status" in line)
    result = runbook.run_commands(restore_lines.replace(status_line, ""), check=False)
    print_log(
        f"init push --seed and start_nodes: exit status {result.returncode}; "
        f"lines that mention the seed: {re.findall(r'.*seed.*', result.stdout + result.stderr)}"
    )
    if result.returncode != 0:
        return False
    result = runbook.run_commands(status_line.replace("--wait 900", "--wait 15"), check=False)
    print_log(f"status: exit status {result.returncode}\n{result.stdout[-900:]}")
    is_restored = result.returncode == 0 and wait_until(lambda: agent.is_listed("listed-8.example"), 40)
    if not is_restored:
        # The next ordinary update shows what the deployment then takes for its list.
        result = runbook.run_commands(
            "echo new.example | on_host publisher timeout 30 blindlist publish --update /dev/stdin "
            "--config g1/nodes/publisher-0/config.toml",
            check=False,
        )
        print_log(
            f"publish --update: exit status {result.returncode}: {result.stdout.strip()} {result.stderr.strip()[-200:]}"
        )
        agent = HostAgent(
            "new-agent",
            client_file="publisher/g1/public/client.toml",
            management_address="127.0.0.1:9001",
            filter_source="publisher/data/g1/publisher-0/filters",
        )
        wait_until(lambda: agent.is_listed("new.example"), 30)
    print_log(f"check: {agent.run_check('listed-9.example')}")
    return not is_restored


run_scenario(has_bug)
