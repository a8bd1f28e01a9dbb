#!/usr/bin/env bash
# COM5, PUB15 (bug 1001): a confirmed `feeds accept-entry` lists the entry in both generations.
# Trigger: only generation 2 has imported the held entry when the command is sent to generation 1.
# Control: both have imported it.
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
{ echo bit.ly; print_list; } | write_feed a.txt
poll_feeds g2
! $is_control || poll_feeds g1
run_command g1 feeds accept-entry bit.ly || report_pass "the command is not confirmed"
poll_feeds g1
wait_until 10 has_record_count g2 5001 || fail_harness "generation 2 lacks the entry"
site=g1 run_sections "Start an agent"
wait_until 60 has_status listed-7.example listed || fail_harness "the agent does not answer"
has_status bit.ly listed && report_pass "both generations list the entry"
run_command g1 feeds which bit.ly
has_record_count g1 5000 || fail_harness "generation 1 has $(count_records g1) records"
report_bug "accept-entry exited with 0, but generation 1 holds the entry: $(check_url bit.ly)"
