"""PUB15: `init seed --list` lists a host of the publisher's popular_sites_file without a warning.

It follows the runbook. Control: the entry arrives later, through `publish`.
"""

import json
import subprocess

from harness.feed_cluster import write_file
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, run_scenario

RUNBOOK = """
source "$BLINDLIST_SRC/deploy/rehearsal.sh"
set -e
site=g1
blindlist plan --scan-rate 1 --publishers 1 --clients 1000 --records 10000 --machines 3 --machine-cpus 2 --tick-ms 5000 --generation 1 --output plan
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


def test_scenario():
    base = create_hosts("base", 200)
    write_file("popular.txt", ["bank.example"])
    write_file("first.txt", base + ["bank.example"] * (not IS_CONTROL))
    with open("runbook.log", "w") as log:
        status = subprocess.run(["bash", "-c", RUNBOOK], stdout=log, stderr=log).returncode
    if status == 3 and not IS_CONTROL:
        return False, "`init seed` is refused"
    assert status == 0, open(log.name).read()[-2000:]

    def run_command(*arguments):
        command = ["blindlist", *arguments, "--config", "publisher/g1/nodes/publisher-0/config.toml"]
        return json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True, timeout=120).stdout)

    print("held by `publish`:", run_command("publish", write_file("second.txt", base + ["bank.example"]))["held"])
    is_listed = any(entry["is_listed"] for entry in run_command("feeds", "which", "--json", "bank.example")["entries"])
    return is_listed, f"the host of popular_sites_file is listed: {is_listed}"


run_scenario(test_scenario)
