#!/usr/bin/env bash
# COM5, PUB13 (bug 1061): an `allow` that reports "the request has succeeded" unlists the host in both generations.
# Trigger: the download of a feed is an error page. Control: it is unchanged.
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
$is_control || echo '<html><body>503 Service Unavailable</body></html>' | write_feed a.txt
for attempt in 1 2 3; do
    output=$(run_command g1 allow listed-7.example 2>&1) && break
    print_log "attempt $attempt: $output"
    [[ $output == *"has succeeded"* ]] || fail_harness "allow has failed for another reason"
done
[[ $(run_command g1 allow --list) == listed-7.example/ ]] || fail_harness "generation 1 lacks the change"
[[ $(run_command g2 allow --list) == listed-7.example/ ]] && report_pass "both generations have the change"
run_sections "Start an agent"
wait_until 60 has_status listed-7.example listed || fail_harness "the agent does not answer listed"
report_bug "generation 2 lacks the change after 3 attempts: $(check_url listed-7.example)"
