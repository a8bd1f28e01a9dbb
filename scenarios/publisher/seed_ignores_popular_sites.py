"""PUB15: `init seed --list` lists a host of the publisher's popular_sites_file without a warning.

It follows the runbook, and needs BLINDLIST_SRC for deploy/rehearsal.sh. Control: the entry arrives later, through `publish`.
"""

import json
import os
import subprocess

from common import create_hosts, run_scenario

RUNBOOK = """
source "$BLINDLIST_SRC/deploy/rehearsal.sh"
set -e
site=g1
blindlist plan --publishers 1 --clients 1000 --records 10000 --machines 3 --machine-cpus 2 --tick-ms 5000 --generation 1 --output plan
for party in publisher a b; do
    blindlist init site --dir $party/$site --party $party --plan plan --addresses <(print_addresses) --base-port 20000 "${rehearsal_options[@]}"
    if [[ $party == publisher ]]; then
        grep -q '^.publisher.$' $party/$site/site.toml || echo '[publisher]' >>$party/$site/site.toml
        sed -i "/^.publisher.$/a popular_sites_file = \\"$PWD/popular.txt\\"" $party/$site/site.toml
    fi
    blindlist init push --dir $party/$site
    blindlist init sign --dir $party/$site --root-key $party/offline/root.toml --new-root
done
for party in a b; do send_files $party $party-{root,addresses,directory}.toml; done
blindlist init push --dir publisher/$site
grep popular_sites_file publisher/$site/nodes/publisher-0/config.toml
on_host publisher blindlist init seed --dir $site --list - <first.txt >publisher/$site/public/first.seed || exit 3
send_files publisher publisher-{root,addresses,generation}.toml first.seed
for party in a b; do blindlist init push --dir $party/$site --seed $party/$site/public/first.seed; done
for party in publisher a b; do start_nodes $party; done
blindlist status --dir publisher/$site --wait 120
"""


def run_case(cluster, is_control):
    base = create_hosts("base", 200)
    cluster.write_file("popular.txt", ["bank.example"])
    cluster.write_file("first.txt", base + ["bank.example"] * (not is_control))
    environment = os.environ | {"PATH": f"{os.environ['BLINDLIST_BIN']}:{os.environ['PATH']}"}
    with open(f"{cluster.root}/runbook.log", "w") as log:
        status = subprocess.run(
            ["bash", "-c", RUNBOOK], cwd=cluster.root, env=environment, stdout=log, stderr=log
        ).returncode
    if status == 3 and not is_control:
        return False, "`init seed` is refused"
    assert status == 0, open(log.name).read()[-2000:]

    def run_command(*arguments):
        command = [cluster.binary, *arguments, "--config", f"{cluster.root}/publisher/g1/nodes/publisher-0/config.toml"]
        return json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True, timeout=120).stdout)

    print(
        "held by `publish`:", run_command("publish", cluster.write_file("second.txt", base + ["bank.example"]))["held"]
    )
    is_listed = any(entry["is_listed"] for entry in run_command("feeds", "which", "--json", "bank.example")["entries"])
    return is_listed, f"the host of popular_sites_file is listed: {is_listed}"


run_scenario(run_case)
