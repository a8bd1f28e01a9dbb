"""DUR3, RES6: stores that get the site's backup with `init push --seed` catch up.

Trigger: the deployment has restored backup.seed, and a party has later replaced and retired its root. Operator a loses
the data of --hosts, and shortens the recovery with that file, the only backup that the manual sends to its site.
Expected: the stores join, as they do without the seed file (--control).
The bug: without --restore they get no certificate, start in the abandoned history, and never catch up.
"""

import re

from harness.scenario import IS_CONTROL, get_option, run_scenario
from harness.separate_hosts import deploy_sites, publish_host, read_block, run_blocks, run_commands

HOSTS, PARTIES = get_option("hosts", "a-0 a-1 a-2"), get_option("parties", "a")


def test_scenario() -> str | None:
    deploy_sites()
    run_blocks("Back up", "Restore")
    publish_host("first.example")
    run_commands(f"parties='{PARTIES}'\n" + read_block("Replace a root") + read_block("Retire the previous root"))
    publish_host("second.example")
    seed_option = "" if IS_CONTROL else "--seed a/$site/public/backup.seed"
    run_commands(f"""for host in {HOSTS}; do stop_nodes a --host $host; rm -r hosts/$host/data; done
        for host in {HOSTS}; do blindlist init push --dir a/$site --host $host {seed_option}; done
        start_nodes a""")
    status = run_commands("blindlist status --dir a/$site --wait 30", check=False)
    if status.returncode == 0:
        return None
    return "operator a is not ready:\n" + "\n".join(re.findall(r"(?m)^a-store.{0,150}", status.stdout))


run_scenario(test_scenario)
