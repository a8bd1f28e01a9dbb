"""DUR5: "each store and publisher, also one that returns later" enters the restored history. "Erase nothing."

Trigger: host a-1 is down during a restore. Operator a then replaces its root and retires the previous one. The host
returns, gets `init push`, and starts.
Expected: a-store-1 moves its files to abandoned-before-128 and becomes ready.
The bug: it stays in the abandoned history with "has not caught up", and logs no reason. Operator a has no spare store.
--control does not retire the previous root.
"""

from pathlib import Path

from harness.scenario import IS_CONTROL, print_log, require, run_scenario
from harness.separate_hosts import deploy_sites, publish_host, read_block, run_blocks, run_commands


def test_scenario() -> str | None:
    deploy_sites()
    run_blocks("Back up")
    publish_host("lost.example")
    run_commands("stop_host a-1")
    # The push to a-1 fails, and the other hosts start nevertheless.
    restore = read_block("Restore").replace("--wait 60", "--wait 1")
    run_commands("restore_options=--discard-later-versions\n" + restore, check=False)
    print_log("the restored history has version", publish_host("restored.example"))
    run_blocks("Replace a root", *([] if IS_CONTROL else ["Retire the previous root"]), check=False)
    statement = Path("a/g1/public/a-keys.toml").read_text()
    require("rotations" in statement and ("previously_revoked" in statement) == IS_CONTROL, statement)
    run_commands("rm down/a-1; update_parties; start_nodes a --host a-1")
    result = run_commands("blindlist status --dir a/$site --wait 60", check=False)
    print_log(*(line for line in result.stdout.splitlines() if line.startswith("a-store-1")))
    is_restored = Path("hosts/a-1/data/g1/a-store-1/data/abandoned-before-128").exists()
    return None if result.returncode == 0 and is_restored else "a-store-1 stays in the abandoned history"


run_scenario(test_scenario)
