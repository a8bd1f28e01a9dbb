"""B3, DUR4, OPS2: repeating "Restore" after its failure, as the manual says, loses no version that was saved since.

Trigger: host b-2 is down, so the restore needs --discard-later-versions, although the backup is current. The block
restores the service, and fails in its last line. A publication is confirmed. The host returns, and the block is
repeated in the same shell ("Remove the cause and repeat the block").
--control runs `update_parties` instead of the repetition.
"""

from harness.scenario import IS_CONTROL, print_log, require, run_scenario, wait_until
from harness.separate_hosts import deploy_sites, publish_host, read_block, run_blocks, run_commands
from harness.separate_hosts import run_publisher_command as run_at_publisher


def test_scenario() -> str | None:
    deploy_sites()
    run_blocks("Back up")
    run_commands("stop_host b-2")
    restore = "restore_options=--discard-later-versions\n" + read_block("Restore").replace("--wait 60", "--wait 15")
    require(run_commands(restore, check=False).returncode == 1, "the first run has not failed")
    number = publish_host("confirmed.example")
    run_commands("start_host b-2")
    result = run_commands("update_parties" if IS_CONTROL else restore, check=False)
    print_log(f"exit status {result.returncode}:", [line for line in result.stderr.splitlines() if "restore" in line])
    export = wait_until(lambda: run_at_publisher("export --urls", check=False).stdout, 20)
    require(export, "the export has failed")
    return None if "confirmed.example" in export else f"the confirmed version {number} is abandoned"


run_scenario(test_scenario)
