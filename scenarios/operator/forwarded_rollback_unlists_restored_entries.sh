#!/usr/bin/env bash
# variant: --replace
# PUB14 (bug 1066): a record that a confirmed rollback restores stays until a feed reports or withdraws it, or a reset.
# A feed fits only generation 2, so its mistaken withdrawals are rolled back there.
# Trigger: one unrelated entry is then removed by `rollback` (or a replacing `publish`) in generation 1.
# Control: it is removed by `publish --update`.
source "$(dirname "$0")/common.sh"
create_sites() {
    run_sections Plan "Create the sites"
    sed -i "1i publisher.feed_directory = \"$work_directory/feeds\"" publisher/$site/site.toml
    blindlist init push --dir publisher/$site &>>commands.log || fail_harness "cannot set feed_directory"
}
write_feed() { cat >download && touch -d '3 seconds ago' download && mv download "feeds/$1"; }
run_command() { site=$1 run_publisher_command "${@:2}"; }
count_records() { run_command "$1" export 2>/dev/null | wc -l; }
has_record_count() { (($(count_records "$1") == $2)); }
has_feed_status() { [[ $(run_command "$1" feeds status 2>/dev/null) ]]; }
# A publisher polls at its start, so a restart replaces the wait for publish_interval_ms.
poll_feeds() { site=$1 restart_nodes publisher && wait_until 30 has_feed_status "$1" || fail_harness "$1 has not polled"; }
run_sections "Set up the shell"
mkdir feeds && print_list | write_feed a.txt
create_sites
run_sections "Sign the first version" "Start the servers" && wait_until 30 has_feed_status g1 || fail_harness "g1 is not ready"
run_sections 'Raise `max_records`'
create_sites
run_sections "Seed the generation" "Start the servers" && wait_until 30 has_feed_status g2 || fail_harness "g2 is not ready"
roll_back() { run_command "$1" rollback --to "$2" --store-directory "$work_directory/a/data/$1/a-store-0/data"; }
{ seq -f 'withdrawn-%.0f.example' 100; seq -f 'large-%.0f.example' 15000; } | write_feed b.txt
poll_feeds g2
wait_until 20 has_record_count g2 20100 || fail_harness "generation 2 has not imported b.txt"
good_version=$(site=g2 get_saved_version publisher-0)
seq -f 'large-%.0f.example' 15000 | write_feed b.txt
poll_feeds g2
wait_until 20 has_record_count g2 20000 || fail_harness "generation 2 has not imported the withdrawals"
roll_back g2 "$good_version" && wait_until 10 has_record_count g2 20100 || fail_harness "the first rollback failed"
old_version=$(site=g1 publish_url kept.example | jq .version)
site=g1 publish_url wrong.example || fail_harness "the update failed"
if $is_control; then
    site=g1 publish_url op,url delete,wrong.example
elif [[ $1 == --replace ]]; then
    { echo kept.example; print_list; } | run_command g1 publish /dev/stdin
else
    roll_back g1 "$old_version"
fi
wait_until 10 has_record_count g1 5001 || fail_harness "generation 1 has not removed the entry"
wait_until 3 has_record_count g2 20101 && report_pass "generation 2 keeps its rollback"
run_sections "Start an agent"
wait_until 60 has_status withdrawn-7.example not_listed || fail_harness "the agent does not answer not_listed"
report_bug "generation 2 has $(count_records g2) records, expected 20101: $(check_url withdrawn-7.example)"
