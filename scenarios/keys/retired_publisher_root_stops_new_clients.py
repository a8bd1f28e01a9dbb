"""KEY6: the publisher replaces its root without an outage, although the operators act later.

Trigger: the deployment has once changed its link profile. The publisher follows "Replace a root" and "Retire the
previous root" on its own site, and sends the files. Neither operator has run `init push` yet. An agent restarts.
Expected: its checks are answered, as they are in a deployment that has never changed its profile.
The bug: the retirement reaches the frontends through the links, but the profiles that the new root has signed do not.
Every client with new links rejects the served ones, and gets no lookup. All nodes are ready. --control keeps the first
profile.
"""

import time

from harness.processes import run_command
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until
from harness.separate_hosts import check_url, deploy_sites, read_block, run_commands

PUBLISHER_ONLY = """parties=publisher
update_parties() { blindlist init push --dir publisher/$site; reload_nodes publisher; sleep 5; }
"""


def test_scenario() -> str | None:
    deploy_sites()
    if not IS_CONTROL:
        run_commands("groups='0 1'\n" + read_block("Change the link profile"))
    run_commands(PUBLISHER_ONLY + read_block("Replace a root") + read_block("Retire the previous root"))
    run_commands("stop_node user/run/agent; start_process user/run/agent agent --config user/agent.toml")
    time.sleep(15)
    result = check_url("listed-10.example")
    statuses = run_commands("for party in publisher a b; do blindlist status --dir $party/$site | tail -n 1; done")
    print_log(result, statuses.stdout.splitlines())
    print_log(run_command("curl", "-s", "127.0.4.1:20000/health", check=False).stdout)
    if result["status"] == "listed":
        return None
    run_commands("blindlist init push --dir a/$site; reload_nodes a")
    is_answered = wait_until(lambda: check_url("listed-11.example")["status"] == "listed", 30)
    return f"a restarted agent gets no lookup; answered after operator a's reload: {is_answered}"


run_scenario(test_scenario)
