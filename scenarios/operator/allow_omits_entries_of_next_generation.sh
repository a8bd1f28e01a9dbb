#!/usr/bin/env bash
# PUB13 (bug 1063): `allow HOST` names the narrower entries of a feed's present file that stay listed, and fails.
# Trigger: that feed fits only generation 2. Control: it fits both.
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
entry_count=15000
! $is_control || entry_count=1000
{ echo http://shop.example/cart; seq -f 'large-%.0f.example' $entry_count; } | write_feed b.txt
poll_feeds g1
poll_feeds g2
wait_until 20 has_record_count g2 $((5001 + entry_count)) || fail_harness "generation 2 has not imported b.txt"
if ! output=$(run_command g1 allow shop.example 2>&1); then
    [[ $output == *shop.example/cart* ]] && report_pass "allow names the entry and fails"
    fail_harness "allow has failed for another reason: $output"
fi
run_sections "Start an agent"
wait_until 60 has_status shop.example/cart listed || fail_harness "the agent does not answer listed"
report_bug "allow exited with 0 ($output), but: $(check_url shop.example/cart)"
