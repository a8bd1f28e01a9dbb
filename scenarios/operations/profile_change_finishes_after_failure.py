"""RES3, AVA1: one host that is down stops "Change the link profile" at a step that can be resumed, and lookups go on.

Trigger: a deployment with one stripe, as every upgraded one has, runs the block unchanged while host b-1 is down.
Expected: the block stops at the failed step, and checks are answered.
The bug: the loop ends with `break`, and the next line signs --finish although no group has moved. Workers and stores
adopt that at their reload, every frontend keeps the previous profile, and every lookup is refused with
operator_refused, also after the host has returned. --control ends the block before --finish.
"""

from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until
from harness.separate_hosts import check_url, deploy_sites, read_block, run_commands


def test_scenario() -> str | None:
    deploy_sites("--stripes 1")
    run_commands("stop_host b-1")
    block = read_block("Change the link profile").replace("--wait 60", "--wait 5")
    block = block.replace("sign_profiles --finish\napply_profiles\n", "") if IS_CONTROL else block
    run_commands(f"groups='0 1'\n{block}", check=False)
    print_log("while b-1 is down:", check_url("listed-10.example"))
    run_commands("start_host b-1; sleep 2; update_parties")
    is_answered = wait_until(lambda: check_url("listed-11.example")["status"] == "listed", 45)
    print_log("after its return:", check_url("listed-11.example"))
    return None if is_answered else "every lookup is refused"


run_scenario(test_scenario)
