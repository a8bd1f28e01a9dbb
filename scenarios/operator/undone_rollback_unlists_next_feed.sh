#!/usr/bin/env bash
# variant: --replace
# COM5, PUB11 (bug 1107): a forwarded rollback or replacement keeps the reports of a feed that generation 1 lacks.
# Trigger: a rollback in generation 1 restores 50 entries that a feed of only generation 2 reports too. A second
# rollback (or a replacing `publish`) undoes it. Control: the first rollback is left out.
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
mkdir feeds && { seq -f 'shared-%.0f.example' 50; print_list; } | write_feed a.txt
create_sites
run_sections "Sign the first version" "Start the servers" && wait_until 30 has_feed_status g1 || fail_harness "g1 is not ready"
run_sections 'Raise `max_records`'
create_sites
run_sections "Seed the generation" "Start the servers" && wait_until 30 has_feed_status g2 || fail_harness "g2 is not ready"
roll_back() { run_command "$1" rollback --to "$2" --store-directory "$work_directory/a/data/$1/a-store-0/data"; }
{ seq -f 'shared-%.0f.example' 50; seq -f 'large-%.0f.example' 15000; } | write_feed b.txt
old_version=$(site=g1 get_saved_version publisher-0)
print_list | write_feed a.txt
poll_feeds g1
poll_feeds g2
wait_until 20 has_record_count g1 5000 && wait_until 20 has_record_count g2 20050 || fail_harness "the feeds are not imported"
new_version=$(site=g1 get_saved_version publisher-0)
if ! $is_control; then
    roll_back g1 "$old_version"
    wait_until 10 has_record_count g1 5050 || fail_harness "the first rollback failed"
fi
if [[ $1 == --replace ]]; then
    print_list | run_command g1 publish --allow-shrink /dev/stdin
else
    roll_back g1 "$new_version"
fi
wait_until 10 has_record_count g1 5000 || fail_harness "generation 1 has not removed the entries"
sleep 2
has_record_count g2 20050 && report_pass "generation 2 keeps the entries of its feed"
run_sections "Start an agent"
wait_until 60 has_status shared-7.example not_listed || fail_harness "the agent does not answer not_listed"
report_bug "generation 2 has $(count_records g2) records, expected 20050: $(check_url shared-7.example)"
