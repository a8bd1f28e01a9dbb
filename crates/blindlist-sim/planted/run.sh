#!/usr/bin/env bash
# Plants bugs in a copy of the source, enables one at a time, and expects a test to report it. The copy compiles once.
# Usage: run.sh [NAME...]
set -euo pipefail
cd "$(dirname "$0")/../../.."
output_directory=$(realpath -m "${CARGO_TARGET_DIR:-target}")/planted
export CARGO_TARGET_DIR=$output_directory/target RUST_BACKTRACE=0 CARGO_PROFILE_DEV_DEBUG=0 CARGO_INCREMENTAL=0
selected_names=" $* "
mutations=() expectations=()
# Cargo unifies features over the selected packages, so with one selection each dependency compiles once.
export package_options="-p blindlist-sim -p blindlist-server"
declare -A test_targets
test_target=(--test simulation)

# Arguments: NAME FILE ORIGINAL REPLACEMENT TEST EXPECTED_OUTPUT
# ORIGINAL is in the body of a function. If that returns `impl Trait`, REPLACEMENT must keep the type.
check_planted_bug() {
    [[ $selected_names == "  " || $selected_names == *" $1 "* ]] || return 0
    mutations+=("$1" "crates/$2" "$3" "$4")
    expectations+=("$1" "${test_target[*]}" "$5" "$6")
    test_targets[${test_target[*]}]=1
}

# Arguments: NAME TEST_TARGET TEST EXPECTED_OUTPUT
expect_test_failure() {
    local name=$1 test_name=$3 expected=$4 output
    # shellcheck disable=SC2086 # TEST_TARGET is a list of options.
    if output=$(PLANTED_BUG=$name cargo test -q --locked $package_options $2 -- "$test_name" 2>&1); then
        echo "$name: NOT CAUGHT by $test_name"
        return 1
    elif [[ $output == *"test result: FAILED"* && $output == *"$expected"* ]]; then
        echo "$name: caught in $SECONDS s: $(grep -m1 -F "$expected" <<<"$output" | cut -c1-170)"
    else
        printf '%s: the output lacks "%s":\n%s\n' "$name" "$expected" "$output"
        return 1
    fi
}

check_planted_bug skipped-verification blindlist-table/src/proof.rs \
    'if is_valid.into() {' 'if true {' \
    wrong_shares_fail_verification 'promise: ExactAnswers'
check_planted_bug key-bit-follows-row blindlist-dpf/src/key.rs \
    'let offset = ' 'let first_root = first_root & !2 | u128::from(row & 1) << 1; let offset = ' \
    keys_and_their_evaluations 'promise: Privacy'
check_planted_bug ignored-lease blindlist-client/src/view/mod.rs \
    'now < self.filter_valid_until' 'now.0 > 0' \
    prefilter_of_an_isolated_client_expires 'promise: Freshness'
check_planted_bug longer-lease-wins blindlist-client/src/versions/mod.rs \
    'get_expiry(version)).min()' 'get_expiry(version)).max()' \
    inflated_validity 'promise: Freshness'
check_planted_bug unbounded-queue blindlist-client/src/queue/mod.rs \
    'if check.admission_version.is_some() {' 'if true {' \
    overload_fills_every_slot 'promise: Overload'
check_planted_bug chunks-of-two-versions blindlist-client/src/queue/details.rs \
    'self.0.extract_if(.., |detail| !keeps_sent || detail.get_unsent_chunks() != 0).collect()' \
    '{ self.0.iter_mut().for_each(|detail| detail.lookup.version += 1); Vec::new() }' \
    striped_answers 'promise: ExactAnswers'
check_planted_bug first-record-ends-check blindlist-client/src/queue/delivery.rs \
    'check.report_first_match(now, version, &self.answered_version);' \
    'check.report_first_match(now, version, &self.answered_version); self.answer_with_whole_records(now, waiter.check_serial, version);' \
    striped_slots_of_busy 'promise: ExactAnswers'
check_planted_bug check-never-expires blindlist-client/src/queue/deferred.rs \
    'self.expire_checks(now);' '' \
    too_few_workers 'promise: Overload'
check_planted_bug silence-towards-dead-peer blindlist-server/src/worker/mod.rs \
    'self.links.peers.send_tick(now, store_index,' \
    'if self.links.peers.get_silence(store_index, now).as_secs() == 5 { continue; } self.links.peers.send_tick(now, store_index,' \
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
check_planted_bug unchecked-slot-tag blindlist-server/src/frontend/requests.rs \
    '.filter(|slot| slot.address == *address)' '' \
    clients_with_the_same_lease 'assertion'
check_planted_bug ignored-incarnation blindlist-agreement/src/lib.rs \
    'first.incarnations[index] == second.incarnations[index]' 'true' \
    receipt_from_before_a_wipe 'assertion'
check_planted_bug receipt-starts-no-expiry blindlist-server/src/store/acceptor.rs \
    'self.freshness.record_newer_version(version.number, now.time);' '' \
    stores_that_never_hear 'promise: Freshness'
check_planted_bug vouching-from-disk blindlist-server/src/store/freshness.rs \
    'self.rule.allows_number(version.number)' 'true' \
    three_old_disks_and_an_operator 'promise: Freshness'

check_planted_bug dummy-in-one-subtable blindlist-client/src/slots.rs \
    'randomness.dummy_subtable & 1' 'randomness.dummy_subtable >> 3 & randomness.dummy_subtable & 1' \
    located_keys_distinguish 'dummies prefer one sub-table'
check_planted_bug key-shows-subtable blindlist-client/src/slots.rs \
    'let row_count = geometry.row_count();' \
    'let (row_count, mut seeds) = (geometry.row_count(), seeds.to_vec());
     seeds[0][0][5] = seeds[0][0][5] & !1 | self.target.subtable;
     let seeds = &seeds[..];' \
    located_keys_distinguish 'follows label'
check_planted_bug priority-follows-lookup blindlist-client/src/slots.rs \
    'map(|randomness| randomness.priority)' 'map(|randomness| randomness.priority | u8::from(lookups.iter().any(Option::is_some)))' \
    send_the_same_located_requests 'promise: Privacy'
check_planted_bug stagger-follows-lookup blindlist-client/src/node/tick.rs \
    'self.step = TickState::Sending { send_times, keys };' \
    'send_times[2] += Duration::from_nanos(blindlist_runtime::lock(&self.shared.state).queue.count_queued_lookups().min(99) as u64);
     self.step = TickState::Sending { send_times, keys };' \
    send_the_same_located_requests 'promise: Privacy'
check_planted_bug unverified-subtable blindlist-table/src/proof.rs \
    '&root.ct_eq(&roots[1]), Choice::from(subtable))' '&Choice::from(1), Choice::from(subtable))' \
    one_altered_bit 'altered shares were verified'
check_planted_bug one-row-for-both-pairs blindlist-client/src/view/mod.rs \
    '_ => &[0, 1],' \
    '(_, FilterMatch::Prefix { .. }, _) => &[0], _ => &[0, 1],' \
    lookups_find_records 'promise: ExactAnswers'
check_planted_bug location-of-older-filter blindlist-client/src/view/mod.rs \
    '&[subtable, 1 - subtable]' '&[subtable]' \
    lookups_find_records 'promise: ExactAnswers'
check_planted_bug queued-lookup-keeps-location blindlist-client/src/queue/deferred.rs \
    'self.unplan_queued_lookups();' \
    'for caller in self.callers.values_mut() {
         for target in caller.queue.clone() {
             let waiters = caller.waiters.remove(&(self.version.number, target)).unwrap_or_default();
             caller.waiters.insert((version.number, target), waiters);
         }
         caller.take_cache();
     }
     self.version = version;
     return;' \
    lookups_find_records 'promise: ExactAnswers'
check_planted_bug unpaced-links blindlist-server/src/operator_links.rs \
    'settings.get_pacing_interval()' 'Duration::ZERO' \
    repeated_keys_change_no_link 'shares its offset'
check_planted_bug repetition-adds-datagrams blindlist-server/src/frontend/mod.rs \
    'self.workers.dispatch_keys(now.time, batch, |address| self.clients.is_answer_awaited(address));' \
    'let repeated_count = self.workers.get_repeated_key_count();
     self.workers.dispatch_keys(now.time, batch, |address| self.clients.is_answer_awaited(address));
     if self.workers.get_repeated_key_count() > repeated_count {
         self.links.peers.send_tick(now, STORE_COUNT, output, |_| ());
     }' \
    repeated_keys_change_no_link 'promise: ConstantTraffic'

check_planted_bug keys-never-repeated blindlist-server/src/frontend/workers/pool.rs \
    'self.queues[worker_index].unsent.push_front(RoutedKeys { is_repeatable: false, ..routed });' 'drop((worker_index, routed));' \
    every_seed_keeps 'Liveness violated'
check_planted_bug worker-without-version blindlist-server/src/frontend/workers/health.rs \
    'get_usable_status(worker_index).filter(|status| status.held.contains(&version))' 'get_usable_status(worker_index)' \
    every_seed_keeps 'Liveness violated'
check_planted_bug ignored-version-tag blindlist-client/src/versions/listings.rs \
    ' && self.tag == compute_version_tag(&self.key, version)' '' \
    every_seed_keeps 'one operator has never listed'
check_planted_bug missing-suspected blindlist-client/src/queue/mod.rs \
    'check.report_suspected(now);' 'if targets.is_some() { check.report_suspected(now); }' \
    every_seed_keeps 'was not suspected at once'
check_planted_bug wrong-suspected blindlist-client/src/queue/check.rs \
    'if !self.filter_matches.is_empty() {
            self.send_suspicion(' 'if true { self.send_suspicion(' \
    every_seed_keeps 'suspected without a match'
check_planted_bug missing-first-match blindlist-client/src/queue/delivery.rs \
    'check.report_first_match(now, version, &self.answered_version);' '' \
    every_seed_keeps 'had no first match'
check_planted_bug wrong-first-match blindlist-client/src/queue/delivery.rs \
    'check.report_first_match(now, version, &self.answered_version);' \
    'check.report_first_match(now, FreshVersion { number: version.number.max(2) - 1, ..version }, &Default::default());' \
    every_seed_keeps 'had a wrong first match'
check_planted_bug ignored-exception-of-prefilter blindlist-client/src/view/mod.rs \
    'cancel_filter_matches(&exception_indices)' 'cancel_filter_matches(&exception_indices[..0])' \
    every_seed_keeps 'ExactAnswers violated'
check_planted_bug ignored-exception-of-slot blindlist-client/src/queue/findings.rs \
    'self.exception_indices.push(index);' '' \
    every_seed_keeps 'ExactAnswers violated'
check_planted_bug exception-cancels-every-entry blindlist-url/src/coverage.rs \
    '&& covers_expression(entry, exception)' '&& !entry.is_empty()' \
    every_seed_keeps 'ExactAnswers violated'
check_planted_bug decision-before-exceptions blindlist-client/src/queue/findings.rs \
    'open_indices.sort_unstable();' 'open_indices.clear();' \
    every_seed_keeps 'had a wrong first match'
check_planted_bug wrong-suspected-type blindlist-table/src/prefilter/format.rs \
    'ThreatType::ALL[type_index as usize]' 'ThreatType::ALL[type_index as usize ^ 1]' \
    every_seed_keeps 'was suspected of another threat'

test_target=(--test lookup_path)
check_planted_bug keys-of-dead-worker-never-repeated blindlist-server/src/frontend/workers/pool.rs \
    '} else if routed.is_repeatable' '} else if false' \
    keys_of_a_killed_worker_go_to_others '0 passed; 1 failed'
check_planted_bug adoption-by-lease-index blindlist-server/src/frontend/clients/slots.rs \
    'self.tagger.is_owner(holder.ticket_id, address)' 'true' \
    share_never_reaches '0 passed; 2 failed'
check_planted_bug adoption-of-fifth-sequence blindlist-server/src/frontend/requests.rs \
    '(1..=MAX_ADOPTION_DISTANCE)' '(1..=MAX_ADOPTION_DISTANCE + 1)' \
    member_adopts_up_to_four 'assertion'
check_planted_bug adoption-renews-lease blindlist-server/src/frontend/clients/slots.rs \
    'let is_owner =' 'session.last_heard = session.last_heard + std::time::Duration::from_secs(5); let is_owner =' \
    renews_no_lease 'assertion'
check_planted_bug different-keys-mix blindlist-server/src/frontend/tags.rs \
    'Aad::from(keys)' 'Aad::from(&keys[..0])' \
    different_keys_at_the_two_members 'panicked'
check_planted_bug second-key-for-one-slot blindlist-server/src/worker/evaluator.rs \
    'seen_tags.get(&address.owner_tag)' 'seen_tags.get(&address.owner_tag).filter(|tag| **tag == address.key_tag)' \
    different_keys_at_the_two_members 'answered_count'
check_planted_bug unlimited-reservations blindlist-server/src/frontend/phases.rs \
    '(count as usize) < share' '(count as usize) < 1000 * share' \
    each_misbehavior 'CrowdedBatches'
check_planted_bug unlimited-requests blindlist-server/src/frontend/clients/admission.rs \
    'if class == RateClass::OverRate {' 'if false {' \
    slots_beyond_the_rate 'assertion'
check_planted_bug chosen-priority blindlist-server/src/frontend/clients/slots.rs \
    'priority: compute_priority(header)' 'priority: header.priority' \
    chosen_priority_gains 'on_time_share'
check_planted_bug new-session-postpones-response blindlist-server/src/frontend/clients/mod.rs \
    'if let (None, Some(phase)) = (new.phase, old.phase)' 'if let (Some(_), Some(phase)) = (new.phase, old.phase)' \
    when_a_client_replaces_its_session 'gaps='
check_planted_bug unnoticed-pause blindlist-server/src/frontend/clients/admission.rs \
    'due_tick_count.saturating_sub(1)' 'due_tick_count.min(0)' \
    repeated_pauses 'is_tick_first=false'
check_planted_bug pause-ends-leases blindlist-server/src/frontend/clients/admission.rs \
    '!is_frontend_late && next_tick >= self.recovery_end_tick' 'true' \
    repeated_pauses 'is_tick_first=true'
check_planted_bug no-stagger blindlist-client/src/node/tick.rs \
    'if self.get_intent() == Intent::Join { window }' 'if true { window }' \
    burst_of_loss 'assertion'
check_planted_bug independent-shedding blindlist-server/src/worker/rotation.rs \
    'query.priority)' 'query.answer.destination.address.key_tag[0] | query.priority & 0)' \
    clients_verify_nine_tenths 'with capacity'
check_planted_bug link-sheds-by-age blindlist-server/src/frontend/workers/pool.rs \
    '> MAX_BACKLOG_TICKS *' '> 1000 * MAX_BACKLOG_TICKS *' \
    overloaded_links 'Outcomes'

test_target=(--lib)
check_planted_bug spare-answers-in-order blindlist-server/src/worker/evaluator.rs \
    'if answers.len() > slot_count {' 'if answers.len() > 1000 * slot_count {' \
    answers_in_spare_capacity 'assertion'

((${#mutations[@]} > 0)) || { echo "no planted bug has one of the names: $*" >&2; exit 2; }
rm -rf "$output_directory/source"
mkdir -p "$output_directory/source"
tar --exclude=target -cf - Cargo.toml Cargo.lock crates deploy fuzz | tar --touch -C "$output_directory/source" -xf -
cd "$output_directory/source"
python3 -B crates/blindlist-sim/planted/insert.py "${mutations[@]}"
# The tests run no code of these packages, which only the example `faulty_node` and the client's downloads use.
printf '[profile.dev.package.%s]\nopt-level = 0\n' blindlist-{api,deploy,feed,publisher,sources} clap_builder psl rustls ureq >>Cargo.toml
# The mutations cause warnings, which would be repeated in the output that must contain EXPECTED_OUTPUT.
export RUSTFLAGS="${RUSTFLAGS:-} --cap-lints=allow"
# shellcheck disable=SC2068,SC2086 # These are lists of options.
cargo test -q --locked --no-run $package_options ${!test_targets[@]}
echo "built in $SECONDS s"
export -f expect_test_failure
# A test of many seeds finishes the seed of each of its threads after the first failure, so more threads only add work.
export RAYON_NUM_THREADS=4
printf '%s\0' "${expectations[@]}" | xargs -0 -n 4 -P $((($(nproc) + 2) / 3)) bash -c 'expect_test_failure "$@"' bash
