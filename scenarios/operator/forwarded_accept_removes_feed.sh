#!/usr/bin/env bash
# COM5, PUB12 (bug 110): `feeds accept a.txt` applies the present file, and both generations get the same change.
# Trigger: generation 2's publisher runs without feed_directory, as after "Repeat Start the servers". Control: it has the setting.
source "$(dirname "$0")/common.sh"
create_sites() {
    run_sections Plan
    sed -i 's/^publish_interval_ms = .*/publish_interval_ms = 30000/' plan/spec.toml
    run_sections "Create the sites"
    [[ $site == g1 ]] || $is_control || return 0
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
run_publisher_command feeds status &>>commands.log
print_list | head -n 3000 | write_feed
site=g1 run_publisher_command feeds accept a.txt || { $is_control && fail_harness "feeds accept failed"; }
record_count=$(count_records g2)
((record_count >= 3000)) && report_pass "generation 2 has $record_count records"
run_publisher_command export >/dev/null && has_record_count g1 3000 || fail_harness "export failed"
report_bug "after the confirmed feeds accept, g1 has 3000 records and g2 has $record_count"
