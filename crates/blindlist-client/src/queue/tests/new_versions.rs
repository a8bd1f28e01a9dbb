//! Accepted checks in the queue of profile `fleet`, while new versions restart them.

use super::*;

const TICK: Duration = Duration::from_millis(300);
const TIMEOUT_SLOT_COUNT: u32 = 10;

/// The index of the slot after which a check has ended, and its version or refusal.
type Outcome = (u32, Result<u64, Refusal>);

fn create_fixture() -> Fixture {
    let mut fixture = Fixture::new(5);
    fixture.queue.slot_rate =
        SlotRate { stripe_count: 1, request_interval: TICK, slots_per_request: 1, deadline: TICK / 10 };
    fixture
}

/// Submits `checks`, each a caller and its number of lookups, and returns the outcomes of the accepted ones.
///
/// A new version follows each slot for whose index `is_change` holds.
fn run_checks(checks: &[(u64, usize)], is_change: impl Fn(u32) -> bool) -> Vec<Outcome> {
    let (mut fixture, mut version, mut outcomes) = (create_fixture(), 1, Vec::new());
    for (id, &(caller, lookup_count)) in (0..).zip(checks) {
        fixture.submit(id, caller, &format!("host{id}.test{}", &"/b/c/d/e"[..2 * (lookup_count - 1)]));
    }
    let accepted_count = checks.len() - fixture.take_outcomes().len();
    for slot_index in 0..2 * TIMEOUT_SLOT_COUNT {
        fixture.now += TICK;
        fixture.queue.expire_checks(fixture.now);
        let lookups = fixture.take_lookups(1);
        fixture.answer(&lookups);
        version += u64::from(is_change(slot_index));
        fixture.set_version(version);
        outcomes.extend(fixture.take_outcomes().into_iter().map(|(_, outcome)| (slot_index, outcome)));
    }
    assert_eq!(outcomes.len(), accepted_count, "checks={checks:?}");
    outcomes
}

/// Returns every sequence of one to four checks of two callers with up to `max_lookup_count` lookups each.
fn list_workloads(max_lookup_count: usize) -> Vec<Vec<(u64, usize)>> {
    let checks = Vec::from_iter((0..2).flat_map(|caller| (1..=max_lookup_count).map(move |count| (caller, count))));
    let append_check = |workloads: &Vec<Vec<(u64, usize)>>| {
        let pairs = workloads.iter().flat_map(|workload| checks.iter().map(move |&check| (workload, check)));
        let extended = pairs.map(|(workload, check)| [workload, &[check][..]].concat());
        // No queue accepts more lookups than its timeout has slots.
        Some(extended.filter(|workload| workload.iter().map(|(_, count)| count).sum::<usize>() < 10).collect())
    };
    let first_checks = (1..=max_lookup_count).map(|count| vec![(0, count)]).collect();
    std::iter::successors(Some(first_checks), append_check).take(4).flatten().collect()
}

#[test]
fn full_shares_of_two_callers_finish_despite_a_new_version() {
    for change_index in 0..TIMEOUT_SLOT_COUNT {
        let outcomes = run_checks(&[(0, 4), (0, 1), (1, 2)], |index| index == change_index);
        assert!(matches!(outcomes[..], [(_, Ok(_)), (_, Ok(_)), (_, Ok(_))]), "{change_index}: {outcomes:?}");
    }
}

#[test]
fn accepted_checks_of_up_to_four_lookups_finish_despite_a_new_version_every_four_slots() {
    for checks in list_workloads(4) {
        for (interval, offset) in (4..7).flat_map(|interval| (0..interval).map(move |offset| (interval, offset))) {
            let outcomes = run_checks(&checks, |index| index % interval == offset);
            assert!(
                outcomes.iter().all(|(_, outcome)| outcome.is_ok()),
                "checks={checks:?} interval={interval} offset={offset} outcomes={outcomes:?}"
            );
        }
    }
}

#[test]
fn no_accepted_check_times_out_whenever_versions_arrive() {
    let mut random = SeededRandom::new(843);
    for checks in list_workloads(5) {
        for change_mask in [(); 8].map(|()| random.next_u64() & random.next_u64()) {
            let outcomes = run_checks(&checks, |index| change_mask >> index & 1 == 1);
            assert!(
                outcomes.iter().all(|(_, outcome)| matches!(outcome, Ok(_) | Err(Refusal::QueueFull))),
                "checks={checks:?} change_mask={change_mask:#x} outcomes={outcomes:?}"
            );
        }
    }
}

/// Absence needs all five lookups in one version, and no version has more than four slots.
#[test]
fn check_with_more_lookups_than_any_version_has_slots_is_refused_at_the_version_that_leaves_too_few() {
    for (offset, expected_index) in [(0, 16), (1, 17), (2, 14), (3, 15)] {
        assert_eq!(run_checks(&[(0, 5)], |index| index % 4 == offset), [(expected_index, Err(Refusal::QueueFull))]);
    }
}

#[test]
fn only_a_restarted_check_without_a_failed_slot_has_its_default_timeout_twice() {
    for (version, failure, is_extensible, timeout_count) in
        [(1, None, true, 1), (2, None, true, 2), (2, None, false, 1), (2, Some(Refusal::NoResponse), true, 1)]
    {
        let mut fixture = create_fixture();
        let mut check = fixture.create_check(0, 0, "a.test");
        check.is_extensible = is_extensible;
        fixture.plan_check(check);
        fixture.set_version(version);
        if let Some(reason) = failure {
            let lookup = fixture.take_lookups(1)[0];
            fixture.queue.complete_lookup(fixture.now, lookup, Err(reason), Time::MAX);
        }
        let expiry = fixture.now + TIMEOUT * timeout_count;
        fixture.queue.expire_checks(Time(expiry.0 - 1));
        assert_eq!(fixture.take_outcomes(), []);
        fixture.queue.expire_checks(expiry);
        assert_eq!(fixture.take_outcomes(), [(0, Err(failure.unwrap_or(Refusal::Timeout)))]);
    }
}

#[test]
fn extended_check_delays_the_timeout_of_no_later_one() {
    let mut fixture = create_fixture();
    fixture.submit(0, 0, "a.test");
    fixture.now += TICK;
    fixture.set_version(2);
    fixture.submit(1, 0, "b.test");
    fixture.queue.expire_checks(fixture.now + TIMEOUT);
    assert_eq!(fixture.take_outcomes(), [(1, Err(Refusal::Timeout))]);
}
