#!/usr/bin/env bash
# variant: --links
# COM5 (bug 2045): `export --feed-state` "first saves a version that names the next generation, and fails otherwise", and `init seed`
# refuses an export that is not the latest "since the new site was configured on the exporting host".
# Trigger: the publisher of generation 2 has a host of its own. With --links both share a host, where g1 and g2 are symbolic links
# into two directories. Control: both share a host, without links.
source "$(dirname "$0")/common.sh"
has_links=false host_of_g2=host-1
[[ " $* " == *" --links "* ]] && has_links=true
$is_control || $has_links || host_of_g2=host-2
# The publisher's hosts have their own directories, as real ones have. The master sites stay in publisher/.
sed -e 's|^on_host() .*|on_host() { local path=${1%%-*}; env -C "$REHEARSAL_ROOT/${path/publisher/$publisher_host}" "${@:2}"; }|' \
    -e 's|"$party/$site/nodes/$name/config.toml"|"${party/publisher/$publisher_host}/$site/nodes/$name/config.toml"|' \
    -e 's|--data-root ../data|--data-root "$REHEARSAL_ROOT/publisher/data"|' "$REHEARSAL" >rehearsal.sh
export REHEARSAL=$work_directory/rehearsal.sh publisher_host=host-1
mkdir host-{1,2}
if $has_links && ! $is_control; then
    for number in 1 2; do mkdir -p volume-$number/g$number && ln -s ../volume-$number/g$number host-1/; done
fi
run_sections "Set up the shell" Plan "Create the sites" "Sign the first version" "Start the servers" || fail_harness "g1 is not ready"
publisher_host=$host_of_g2
if [[ $host_of_g2 == host-2 ]]; then
    addresses=$(print_addresses | sed "s/$network.3.1/$network.3.2/")
    print_addresses() { echo "$addresses"; }
fi
run_sections 'Raise `max_records`' Plan "Create the sites" || fail_harness "cannot create generation 2"
publisher_host=host-1 site=g1 run_publisher_command export --feed-state "$work_directory/feed-state" >export.jsonl 2>>commands.log ||
    report_refusal "next generation" "the export is refused"
sign_seed() {
    on_host publisher blindlist init seed --dir g2 --export - --feed-state "$work_directory/feed-state" "$@" <export.jsonl \
        >publisher/g2/public/first.seed 2>>commands.log
}
if ! sign_seed; then
    sign_seed --without-forwarding || fail_harness "--without-forwarding is refused"
    report_refusal "the export has not found" "the seed is refused"
fi
run_sections "Start the servers" "Start an agent" || fail_harness "g2 is not ready"
publisher_host=host-1 site=g1 run_publisher_command allow listed-7.example &>>commands.log ||
    report_refusal "generation" "the change is not confirmed"
publish_url marker.example >/dev/null && wait_until 60 has_status marker.example listed || fail_harness "the agent does not follow g2"
has_status listed-7.example not_listed && report_pass "generation 2 has the change"
has_status listed-7.example listed || fail_harness "the agent does not answer"
report_bug "every command has succeeded without a warning, but generation 2 lacks the change: $(check_url listed-7.example)"
