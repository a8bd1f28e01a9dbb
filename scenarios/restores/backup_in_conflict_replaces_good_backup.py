"""DUR10, DUR6: `export` fails unless the stores confirm that the node has the newest version.

Trigger: the disks of all stores and publishers return to an old copy. The deployment notices that, and stops with a
history conflict. Before the parties declare the restore, the regular "Back up" block runs once more.
Expected: `export` fails, so backup.seed keeps the lost versions, and the restore brings them back.
The bug: `export` succeeds with the old version, and the block replaces the only file with the later ones. After the
restore, a confirmed and backed-up entry is not_listed. --control leaves out that run of the block.
"""

import time

from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_or_fail
from harness.separate_hosts import check_url, deploy_sites, publish_host, run_blocks, run_commands

STOP_REPLICAS = """stop_nodes publisher; for party in a b; do stop_nodes $party "$party-store-*"; done
directories=$(echo hosts/*/data/g1/{*-store-*,publisher-*}/data)
"""
START_NODES = "for party in publisher a b; do start_nodes $party; done\n"


def list_conflicts() -> list[str]:
    output = run_commands(
        "for party in publisher a b; do blindlist status --dir $party/$site; done", check=False
    ).stdout
    return [line.split()[0] for line in output.splitlines() if "knows of a saved version" in line]


def test_scenario() -> str | None:
    deploy_sites()
    publish_host("first.example")
    run_commands(STOP_REPLICAS + "tar -cf old-disks.tar $directories\n" + START_NODES)
    print_log("confirmed versions", [publish_host(f"later-{index}.example") for index in range(3)])
    print_log(run_blocks("Back up").stderr.strip())

    run_commands(STOP_REPLICAS + "rm -r $directories; tar -xf old-disks.tar\n" + START_NODES)
    wait_or_fail(lambda: "publisher-0" in list_conflicts(), 60, "the publisher reports no history conflict")
    time.sleep(20)
    print_log("these nodes report the conflict:", list_conflicts())
    if not IS_CONTROL:
        result = run_blocks("Back up", check=False)
        print_log(f"the block exits with {result.returncode}: {result.stderr.strip()}")

    run_blocks("Restore")
    wait_or_fail(lambda: check_url("first.example").get("version", 0) >> 40 == 128, 60, "the agent does not follow")
    result = check_url("later-2.example")
    print_log(result)
    return "the backup has lost confirmed versions" if result["status"] == "not_listed" else None


run_scenario(test_scenario)
