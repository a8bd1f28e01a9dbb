#!/usr/bin/env bash
# variant: --publisher
# B2, DUR1, DUR2: a saved version survives one store with an old disk.
# Trigger: after a restore, a-store-0 starts with its disk from before the restore. Its oldest snapshot is newer than the
# backup, as with a backup that is older than retention_seconds (here 5 s instead of 7 days).
# With --publisher the publisher returns instead.
source "$(dirname "$0")/../harness/runbook.sh"
tick_ms=3000
if [[ " $* " == *" --publisher "* ]]; then
    returning_party=publisher returning_node=publisher-0
else
    returning_party=a returning_node=a-store-0
fi
edit_plan() { sed -i 's/^retention_seconds = .*/retention_seconds = 5/' plan/spec.toml; }
deploy_all
node_directory=$(print_data_root $returning_node)
run_sections "Back up" || fail_harness "no backup"
for index in 1 2 3; do publish_url lost-$index.example >/dev/null || fail_harness "publish failed"; done
# A delta of over a quarter of the table causes a snapshot.
python3 -c 'import json, os
for index in range(4500):
    print(json.dumps({"op": "upsert", "url": f"large-{index}.example", "threat_type": "malware", "detail": os.urandom(99).hex()}))' >large.jsonl
blindlist publish --update large.jsonl --config publisher/g1/nodes/publisher-0/config.toml &>>commands.log || fail_harness "publish failed"
index=3
while compgen -G "$node_directory/data/0000000001-*.snapshot" >/dev/null; do
    ((++index < 40)) && publish_url lost-$index.example >/dev/null || fail_harness "the first snapshot has not expired"
done
stop_nodes $returning_party $returning_node
cp -a $node_directory previous-disk
for party in publisher a b; do erase_data $party; done
run_sections Restore || fail_harness "the restore failed"
publish_url restored.example | jq -c '{version, added}'
wait_until 60 has_status restored.example listed || fail_harness "the restored deployment does not answer"
check_url restored.example

stop_nodes $returning_party $returning_node
$is_control || { rm -r $node_directory && mv previous-disk $node_directory; }
start_nodes $returning_party $returning_node
sleep 10
echo later.example | timeout 30 blindlist publish --update /dev/stdin --config publisher/g1/nodes/publisher-0/config.toml &>>commands.log
wait_until 30 has_status later.example listed
check_url restored.example
has_status restored.example not_listed && report_bug "a version that both operators saved after the restore is lost"
report_pass "restored.example is not reported as unlisted"
