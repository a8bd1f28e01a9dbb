"""RES6, DUR3: `init push --seed` with a current backup refills an operator that has lost its data.

Trigger: the deployment has had a restore, and operator b has since retired the root that signed it.
--control refills the stores without the backup.
"""

from harness.scenario import IS_CONTROL, print_log, run_scenario
from harness.separate_hosts import deploy_sites, publish_host, read_block, run_blocks, run_commands


def test_scenario() -> str | None:
    deploy_sites()
    run_blocks("Back up")
    run_commands("restore_options=--discard-later-versions\n" + read_block("Restore"))
    run_commands("parties=b\n" + read_block("Replace a root") + "sleep 3\n" + read_block("Retire the previous root"))
    print_log("confirmed version", publish_host("later.example"))
    run_blocks("Back up")
    push = "true" if IS_CONTROL else "blindlist init push --dir a/$site --seed publisher/$site/public/backup.seed"
    run_commands(f"erase_data a; {push}; start_nodes a")
    result = run_commands("blindlist status --dir a/$site --wait 90", check=False)
    return None if result.returncode == 0 else result.stdout


run_scenario(test_scenario)
