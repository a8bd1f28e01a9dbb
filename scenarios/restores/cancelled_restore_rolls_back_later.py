"""DUR4, B3: the replacement of one machine must not discard confirmed versions.

Trigger: all three parties sign a restore of a current backup (the first loop of "Restore"), cancel it, and start their
nodes again. They confirm two more publications. Operator a then follows "Replace a machine", with `init push --seed`
and the only backup that it has. Nobody passes --discard-later-versions.
Expected: the publications stay listed, or the push is refused.
The bug: the push writes the old certificate for the one new store, every store and publisher follows it into history
128, and both publications are not_listed. --control signs no restore.
"""

import time

from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_or_fail
from harness.separate_hosts import check_url, deploy_sites, publish_host, read_block, run_blocks, run_commands

HOSTS = ["later-1.example", "later-2.example"]


def test_scenario() -> str | None:
    deploy_sites()
    publish_host("kept.example")
    run_blocks("Back up")
    signatures = read_block("Restore").partition("done\n")
    run_commands("send_files publisher backup.seed" if IS_CONTROL else signatures[0] + signatures[1])
    run_commands("""for party in publisher a b; do start_nodes $party; done
        for party in publisher a b; do blindlist status --dir $party/$site --wait 60; done""")
    print_log("confirmed versions", [publish_host(host) for host in HOSTS])
    wait_or_fail(lambda: check_url(HOSTS[-1])["status"] == "listed", 60, "the publication is not listed")

    push_seed = "blindlist init push --dir a/$site --host a-0 --seed a/$site/public/backup.seed || true\n"
    run_commands(read_block("Replace a machine").replace("start_nodes a", push_seed + "start_nodes a"))
    time.sleep(10)
    version = publish_host("after.example")
    wait_or_fail(lambda: check_url("after.example").get("version", 0) >= version, 60, "the agent does not follow")
    results = [check_url(host) for host in HOSTS]
    print_log(results)
    lost = [result["url"] for result in results if result["status"] == "not_listed"]
    return f"the confirmed entries {lost} are lost in version {version}" if lost else None


run_scenario(test_scenario)
