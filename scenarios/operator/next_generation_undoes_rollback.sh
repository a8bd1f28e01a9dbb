#!/usr/bin/env bash
# COM5, PUB14 (bug 110): a rollback that both generations have confirmed overrides the feed in both.
# Trigger: the rollback is sent after generation 1 has imported a bad file and before generation 2's next poll.
# Control: it is sent after both have imported the file.
source "$(dirname "$0")/common.sh"
create_sites() {
    run_sections Plan
    sed -i 's/^publish_interval_ms = .*/publish_interval_ms = 30000/' plan/spec.toml
    run_sections "Create the sites"
    sed -i "1i publisher.feed_directory = \"$work_directory/feeds\"" publisher/$site/site.toml
    blindlist init push --dir publisher/$site &>>commands.log || fail_harness "cannot set feed_directory"
}
write_feed() { cat >download && touch -d '3 seconds ago' download && mv download feeds/a.txt; }
count_records() { site=$1 run_publisher_command export 2>/dev/null | wc -l; }
has_record_count() { (($(count_records "$1") == $2)); }
has_import_count() { (($(grep -c 'published the feed directory' "publisher/run/$1/publisher-0.log") >= $2)); }
run_sections "Set up the shell"
mkdir feeds && print_list | write_feed
create_sites
run_sections "Sign the first version" "Start the servers" || fail_harness "generation 1 is not ready"
wait_until 40 has_import_count g1 1 || fail_harness "no import"
run_sections 'Raise `max_records`'
create_sites
run_sections "Seed the generation" "Start the servers" || fail_harness "generation 2 is not ready"
# A publisher polls at its start, so the two restarts only fix the phase between the generations' polls.
wait_until 40 has_import_count g2 1 && restart_nodes publisher &&
    wait_until 20 run_publisher_command feeds status &>>commands.log || fail_harness "generation 2 has not polled"
sleep 1
good_version=$(site=g1 get_saved_version publisher-0)
{ seq -f 'false-positive-%.0f.example' 100; print_list; } | write_feed
site=g1 restart_nodes publisher
wait_until 20 has_record_count g1 5100 || fail_harness "generation 1 has not imported the file"
! $is_control || wait_until 45 has_record_count g2 5100 || fail_harness "generation 2 has not imported the file"
$is_control || ! has_import_count g2 2 || fail_harness "generation 2 polled before the rollback"
site=g1 run_publisher_command rollback --to "$good_version" --store-directory "$work_directory/a/data/g1/a-store-0/data" || fail_harness "rollback failed"
run_sections "Start an agent"
wait_until 45 has_import_count g2 2 || fail_harness "generation 2 has not polled"
restart_nodes publisher && wait_until 20 run_publisher_command feeds status &>>commands.log ||
    fail_harness "generation 2 has not polled after the rollback"
sleep 2
has_record_count g1 5000 || fail_harness "generation 1 lacks the rollback"
has_record_count g2 5000 && report_pass "both generations have the rollback"
wait_until 40 has_status false-positive-7.example listed || fail_harness "the agent does not answer listed"
report_bug "after the confirmed rollback, g1 has 5000 records and g2 has $(count_records g2): $(check_url false-positive-7.example)"
