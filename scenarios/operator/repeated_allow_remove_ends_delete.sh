#!/usr/bin/env bash
# PUB14 (bug 1005): `allow --remove` of an allowlisted URL keeps its confirmed manual delete.
# Trigger: the publisher of generation 2 is stopped, and the command is repeated as its error advises.
# Control: that publisher runs, so the first attempt succeeds.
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
site=g1 publish_url op,url delete,listed-7.example && run_command g1 allow listed-7.example || fail_harness "a command failed"
$is_control || stop_nodes publisher
if ! run_command g1 allow --remove listed-7.example; then
    start_nodes publisher && wait_until 30 has_feed_status g2 || fail_harness "generation 2 has no publisher"
    run_command g1 allow --remove listed-7.example || fail_harness "the repeated command failed"
fi
sleep 2
has_record_count g1 4999 && has_record_count g2 4999 && report_pass "the delete remains"
has_record_count g1 5000 || fail_harness "generation 1 has $(count_records g1) records"
report_bug "the delete is lost: $(run_command g1 feeds which listed-7.example)"
