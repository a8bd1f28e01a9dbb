"""KEY4: the block "A stolen key" revokes the keys of a-1, on the hosts that the manual's own plan creates.

Trigger: each host has only its own files. The nodes of operator b must then get the key statement of a within seconds.
"""

import json
import time

from harness.scenario import print_log, run_scenario
from harness.separate_hosts import deploy_sites, read_block, run_commands


def test_scenario() -> str | None:
    deploy_sites()
    result = run_commands(read_block("A stolen key"), check=False)
    time.sleep(8)
    nodes = json.loads(run_commands("blindlist status --json --dir b/$site", check=False).stdout)["nodes"]
    serials = {node["report"]["details"]["key_statement_serials"][0] for node in nodes}
    print_log(f"the block exits with {result.returncode}; b's nodes have the statements {serials} of a")
    return "no key is revoked" if 0 in serials else None


run_scenario(test_scenario)
