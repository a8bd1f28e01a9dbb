#!/usr/bin/env bash
# COM5, PUB14 (bug 1067): confirmed commands leave both generations with the same list, and a rollback's removal lasts.
# A feed's false positive is rolled back, and a page of that host is allowlisted for a while.
# Trigger: the same rollback runs again during that time. Control: it does not.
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
roll_back() { run_command g1 rollback --to "$1" --store-directory "$work_directory/a/data/g1/a-store-0/data"; }
is_listed() { [[ $(run_command "$1" feeds which --json shop.example | jq '.entries[0].is_listed') == true ]]; }
good_version=$(site=g1 publish_url kept.example | jq .version)
{ echo shop.example; print_list; } | write_feed a.txt
roll_back "$good_version" && run_command g1 allow shop.example/cart || fail_harness "a command failed"
$is_control || roll_back "$good_version" || fail_harness "the second rollback failed"
run_command g1 allow --remove shop.example/cart || fail_harness "allow --remove failed"
! is_listed g2 || fail_harness "generation 2 lists the host"
is_listed g1 || report_pass "both generations keep the rollback"
site=g1 run_sections "Start an agent"
wait_until 60 has_status shop.example listed || fail_harness "the agent does not answer listed"
report_bug "only generation 1 lists the host that two rollbacks have removed: $(check_url shop.example)"
