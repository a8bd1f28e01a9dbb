"""OPS12, OPS4: a node with a revoked key names that cause, and `status` does not approve its restart.

Trigger: "A stolen key" for host a-1, pushed to one store on another host, as the manual says.
Expected: the nodes of a-1 report key_revoked, and `status --host a-1` exits with 1 ("cannot start again").
The bug: they report "the renewed delegation needs a reload" although none exists, and `status` prints "safe to stop".
After a restart they exit with "revoked". --control pushes the statement to a-1 too.
"""

import json
import time

from harness.scenario import IS_CONTROL, print_log, run_scenario
from harness.separate_hosts import deploy_sites, read_block, run_commands


def test_scenario() -> str | None:
    deploy_sites()
    run_commands(read_block("A stolen key"))
    if IS_CONTROL:
        run_commands("blindlist init push --dir a/$site --host a-1", check=False)
    time.sleep(10)
    result = run_commands("blindlist status --json --dir a/$site --host a-1", check=False)
    overview = json.loads(result.stdout)
    causes = {node["name"]: node["report"]["cause"] for node in overview["nodes"]}
    print_log(causes, overview["summary"], f"exit status {result.returncode}")
    restart = "restart_nodes a a-store-1; sleep 3; tail -n 1 a/run/g1/a-store-1.log"
    print_log("after a restart:", run_commands(restart).stdout.strip())
    is_wrong = result.returncode == 0 or set(causes.values()) != {"key_revoked"}
    return "revoked nodes report another cause, and are safe to stop" if is_wrong else None


run_scenario(test_scenario)
