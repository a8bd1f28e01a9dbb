#!/usr/bin/env bash
# Plants one bug at a time in a temporary copy of the source, and expects a simulator test to report it.
# Usage: run.sh [NAME...]
set -euo pipefail
root=$(cd "$(dirname "$0")/../../.." && pwd)
copy=$(mktemp -d)
trap 'rm -rf "$copy"' EXIT
tar -C "$root" --exclude=target --exclude=.git --exclude=node_modules -cf - . | tar -C "$copy" -xf -
cd "$copy"
export CARGO_TARGET_DIR=$copy/target RUST_BACKTRACE=0
selected_names=" $* "
failure_count=0

# Arguments: NAME FILE ORIGINAL REPLACEMENT TEST EXPECTED_OUTPUT
check_planted_bug() {
    local name=$1 file=crates/$2 original=$3 replacement=$4 test_name=$5 expected=$6 source output
    [[ $selected_names == "  " || $selected_names == *" $name "* ]] || return 0
    source=$(<"$file")
    if [[ $source != *"$original"* ]]; then
        echo "$name: $file no longer contains: $original" >&2
        exit 2
    fi
    printf '%s\n' "${source/"$original"/"$replacement"}" >"$file"
    if output=$(cargo test -q -p blindlist-sim --test simulation -- "$test_name" 2>&1); then
        echo "$name: NOT CAUGHT by $test_name"
        failure_count=$((failure_count + 1))
    elif [[ $output == *"test result: FAILED"* && $output == *"$expected"* ]]; then
        echo "$name: caught: $(grep -m1 -F "$expected" <<<"$output" | cut -c1-170)"
    else
        printf '%s: the output lacks "%s":\n%s\n' "$name" "$expected" "$output"
        failure_count=$((failure_count + 1))
    fi
    printf '%s\n' "$source" >"$file"
}

check_planted_bug skipped-verification blindlist-table/src/proof.rs \
    'if is_valid.into() {' 'if true {' \
    wrong_shares_fail_verification 'promise: ExactAnswers'
check_planted_bug key-bit-follows-row blindlist-dpf/src/key.rs \
    'let offset = ' 'let first_root = first_root & !2 | u128::from(row & 1) << 1; let offset = ' \
    keys_and_their_evaluations 'promise: Privacy'
check_planted_bug ignored-lease blindlist-client/src/view/mod.rs \
    'now < self.filter_valid_until' 'now.0 > 0 && self.is_filter_current()' \
    prefilter_of_an_isolated_client_expires 'promise: Freshness'
check_planted_bug longer-lease-wins blindlist-client/src/versions.rs \
    'get_expiry(version)).min()' 'get_expiry(version)).max()' \
    inflated_validity 'promise: Freshness'
check_planted_bug unbounded-queue blindlist-client/src/queue/mod.rs \
    'if is_full {' 'if is_full && false {' \
    overload_fills_every_slot 'promise: Overload'
check_planted_bug check-never-expires blindlist-client/src/node.rs \
    'queue.expire_checks(now);' '' \
    too_few_workers 'promise: Overload'
check_planted_bug silence-towards-dead-peer blindlist-server/src/worker/mod.rs \
    'self.links.links.send_tick(now, store_index,' \
    'if self.links.links.get_silence(store_index, now).as_secs() == 5 { continue; } self.links.links.send_tick(now, store_index,' \
    one_dead_store 'promise: ConstantTraffic'
check_planted_bug response-after-removal blindlist-server/src/frontend/mod.rs \
    'for id in self.clients.remove_silent_sessions(now.time) {' \
    'let lease_count = self.clients.leases.count_leases();
     let removed_ids = self.clients.remove_silent_sessions(now.time);
     for index in (0..64).filter(|_| self.clients.leases.count_leases() < lease_count).collect::<Vec<_>>() {
         if let Some(session) = self.clients.get_session(index).filter(|session| session.phase.is_some()) {
             self.listener.send_tick(now, session.id, self.layout.response_shape, output, |_| ());
         }
     }
     for id in removed_ids {' \
    every_seed_keeps 'ConstantTraffic violated'
check_planted_bug frame-overflow blindlist-server/src/frontend/responses.rs \
    'status.write_frame(writer);' 'for _ in 0..200 { status.write_frame(writer); }' \
    one_dead_store 'frame overflow'
check_planted_bug lease-needs-every-store blindlist-server/src/frontend/versions.rs \
    'expiries[STORE_COUNT - STORE_QUORUM]' 'expiries[0]' \
    every_tolerated_fault 'promise: Liveness'
check_planted_bug unchecked-slot-tag blindlist-server/src/frontend/clients.rs \
    'slot.tag == address.tag' 'true' \
    clients_with_the_same_lease 'assertion'
check_planted_bug ignored-incarnation blindlist-server/src/replica/agreement.rs \
    'first.incarnations[index] == second.incarnations[index]' 'true' \
    receipt_from_before_a_wipe 'assertion'
check_planted_bug receipt-starts-no-expiry blindlist-server/src/store/acceptor.rs \
    'self.freshness.record_newer_version(version.number, now.time);' '' \
    stores_that_never_hear 'promise: Freshness'
check_planted_bug vouching-from-disk blindlist-server/src/store/freshness.rs \
    'self.rule.allows_number(version.number)' 'true' \
    three_old_disks_and_an_operator 'promise: Freshness'

exit $((failure_count > 0))
