#!/usr/bin/env bash
# COM5 (bug 1062): from the export on, generation 1 confirms a change only once generation 2 has saved it too.
# Trigger: the publisher's host is replaced, and `allow` runs before the site of generation 2 is pushed there.
# Control: the same publishers stop and start, but the host keeps its disk.
source "$(dirname "$0")/common.sh"
has_allowlist() { site=$1 run_publisher_command allow --list &>/dev/null; }
# The publisher's host has its own directory, as a real one has. The master sites stay in publisher/.
edit_rehearsal() {
    sed -e 's|^on_host() .*|on_host() { local path=${1%%-*}; env -C "$REHEARSAL_ROOT/${path/publisher/host}" "${@:2}"; }|' \
        -e 's|"$party/$site/nodes/$name/config.toml"|"${party/publisher/host}/$site/nodes/$name/config.toml"|' \
        "$REHEARSAL" >rehearsal.sh
    export REHEARSAL=$work_directory/rehearsal.sh
}
edit_rehearsal
mkdir host
run_sections "Set up the shell" Plan "Create the sites" "Sign the first version" "Start the servers" || fail_harness "g1 is not ready"
run_sections 'Raise `max_records`' Plan "Create the sites" "Seed the generation" "Start the servers" || fail_harness "g2 is not ready"
ln -s ../host/data publisher/data
run_sections "Start an agent"
wait_until 60 has_status listed-7.example listed || fail_harness "the agent of generation 2 does not answer"
for site in g1 g2; do stop_nodes publisher; done
# "Replace the publisher's host", with the same address.
push_site() {
    local site=$1
    { blindlist init push --dir "publisher/$site" && sign_offline publisher && update_parties; } &>>commands.log ||
        fail_harness "cannot configure $site on the new host"
}
$is_control || { rm -r host && mkdir host && push_site g1; }
site=g1 start_nodes publisher && wait_until 60 has_allowlist g1 || fail_harness "generation 1 has no publisher"
site=g1 run_publisher_command allow listed-7.example &>>commands.log || {
    $is_control && report_refusal "but the next one has not confirmed it" "the change is not confirmed"
    report_refusal "generation 2, which has no site on this host" "the change is not confirmed"
}
$is_control || push_site g2
site=g2 start_nodes publisher && wait_until 60 has_allowlist g2 || fail_harness "generation 2 has no publisher"
version=$(publish_url marker.example | jq .version)
wait_until 60 has_status marker.example listed || fail_harness "the agent lacks version $version"
has_status listed-7.example not_listed && report_pass "generation 2 has the change"
has_status listed-7.example listed || fail_harness "the agent does not answer"
report_bug "allow exited with 0, but generation 2 lacks the change: $(check_url listed-7.example)"
