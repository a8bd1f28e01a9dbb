#!/usr/bin/env bash
# COM1: the cluster directory of an earlier release starts with all its versions, its feed's entries and its allowlist.
# The arguments are the commit and the profile. The default is 384b76a with profile small.
# release: 384b76a
# release: a0def54
# release: 302496a
# release: da2446a
# variant: a0def54 fleet
# variant: 302496a fleet
# variant: 302496a reference
# variant: da2446a fleet
source "$(dirname "$0")/../harness/runbook.sh"
use_earlier_release "$1"
case $2 in
    fleet) options=(--profile fleet --tick-ms 5000 --clients 8) ;;
    reference) options=(--profile reference --clients 2 --slots-per-tick 64) ;;
    *) options=(--profile small --prefilter) ;;
esac
is_first_release() { [[ $commit == da2446a ]]; }
check_url() { blindlist check --json --dir run "$1" 2>&1; }
fetch_answer() { check_url "$1" >result.json; jq -e '.status != "refused"' result.json >/dev/null; }
expect_status() { wait_until 90 has_status "$1" "$2" || report_bug "$1 is not $2: $(check_url "$1")"; }
export_versions() {
    for operator in a b; do
        for number in $(seq "$version"); do
            blindlist export --dir run --operator $operator --version "$number" 2>>commands.log | jq -c '[.hash, .threat_type, .detail]'
        done
    done
}

mkdir feeds && seq -f 'feed-%.0f.example' 300 >feeds/feed.txt && touch -d '1 minute ago' feeds/feed.txt
{
    blindlist cluster up --dir run --feed-directory feeds --set generation.min_version_interval_ms=1000 "${options[@]}" &&
        wait_until 90 has_status feed-1.example listed &&
        { is_first_release || blindlist allow --dir run feed-2.example; } &&
        blindlist publish --dir run --update <(echo '{"op":"upsert","url":"a.example/x","threat_type":"malware","detail":"é"}') &&
        version=$(blindlist publish --dir run --update <(echo b.example) | jq -e .version) &&
        wait_until 90 has_status b.example listed &&
        blindlist cluster down --dir run
} &>>commands.log || fail_harness "the cluster of $commit has failed"
export_versions >expected.jsonl
(($(wc -l <expected.jsonl) > 1800)) || fail_harness "the export of $commit is incomplete"

select_release "$BLINDLIST_BIN"
blindlist cluster up --dir run || report_bug "the cluster does not start"
export_versions | cmp - expected.jsonl || report_bug "a saved version has changed"
wait_until 90 fetch_answer a.example/x || report_bug "a.example/x is refused: $(<result.json)"
[[ $(jq -r '.matches[0].detail' result.json) == é ]] || report_bug "the detail is lost: $(<result.json)"
expect_status c.example not_listed
blindlist publish --dir run --update <(printf 'c.example\nfeed-2.example\n') || report_bug "publish fails"
expect_status c.example listed
if ! is_first_release; then
    [[ $(blindlist allow --dir run --list) == feed-2.example/ ]] || report_bug "the allowlist has changed"
    expect_status feed-2.example not_listed
    blindlist feeds which --dir run feed-1.example | grep feed.txt || report_bug "the feed has lost its entry"
fi
blindlist feeds status --dir run || report_bug "the feed has a fault"
blindlist rollback --dir run --to $((version - 1)) || report_bug "rollback fails"
expect_status b.example not_listed
expect_status feed-1.example listed
report_pass "the cluster of $commit serves"
