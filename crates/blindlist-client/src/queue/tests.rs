mod new_versions;
mod stripes;

use std::collections::BTreeSet;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;

use blindlist_runtime::{Random, SeededRandom};
use blindlist_table::{Record, RecordKind, ThreatType};
use blindlist_url::{CanonicalUrl, hash_expression};

use super::*;
use crate::{CheckEvent, CheckProgress, CheckResult, CheckUpdate, EventSink, Suspicion};

const TIMEOUT: Duration = Duration::from_secs(3);

struct Fixture {
    queue: CheckQueue,
    now: Time,
    sender: Sender<CheckEvent>,
    receiver: Receiver<CheckEvent>,
}

/// An expression is listed in every second version, so an answer from the wrong version is a wrong answer.
fn is_listed(version: u64, hash: &Hash) -> bool {
    (u64::from(hash[0]) + version).is_multiple_of(2)
}

/// Plans `check` as a prefilter does that matches every expression.
fn match_every_expression(check: &mut Check) {
    let create_match = |expression_index| PrefixMatch { expression_index, threat_type: Some(ThreatType::Unwanted) };
    check.filter_matches = (0..check.get_hashes().len()).map(create_match).collect();
}

impl Fixture {
    fn new(capacity: usize) -> Self {
        let (sender, receiver) = mpsc::channel();
        let slot_rate = SlotRate {
            stripe_count: 1,
            request_interval: TIMEOUT / 2,
            slots_per_request: capacity,
            deadline: Duration::ZERO,
        };
        let queue = CheckQueue::new(slot_rate, capacity, 16);
        let mut fixture = Self { queue, now: Time(1), sender, receiver };
        fixture.set_version(1);
        fixture
    }

    fn set_version(&mut self, number: u64) {
        self.queue.set_version(FreshVersion { number, valid_until: self.now + 10 * TIMEOUT });
        self.queue.run_deferred_work(self.now);
        self.queue.take_unplanned_checks().into_iter().for_each(|check| self.plan_check(check));
    }

    fn submit(&mut self, id: u64, caller: u64, url: &str) {
        self.plan_check(self.create_check(id, caller, url));
    }

    fn create_check(&self, id: u64, caller: u64, url: &str) -> Check {
        let target = blindlist_url::CheckTarget::parse(url.as_bytes()).unwrap();
        let mut check = Check::new(id, CallerId(caller), target, self.now + TIMEOUT, self.sender.clone());
        check.start_time = self.now;
        check
    }

    /// Submits `check` as a client without a prefilter does.
    fn plan_check(&mut self, check: Check) {
        let list_targets = |_| check.get_hashes().iter().map(|&hash| LookupTarget { hash, subtable: 0 }).collect();
        let targets = self.queue.get_fresh_version(self.now).map(list_targets);
        self.queue.submit_check(self.now, check, targets);
    }

    fn take_lookups(&mut self, count: usize) -> Vec<Lookup> {
        std::iter::from_fn(|| self.queue.take_lookup(self.now, Stripe::WHOLE)).take(count).collect()
    }

    fn answer(&mut self, lookups: &[Lookup]) {
        for &lookup in lookups {
            let record = Box::new((&Record::new(lookup.target.hash, ThreatType::Malware, "").unwrap()).into());
            self.queue.complete_lookup(
                self.now,
                lookup,
                Ok(is_listed(lookup.version, &lookup.target.hash).then_some(record)),
                Time::MAX,
            );
        }
    }

    fn take_results(&self) -> Vec<(u64, CheckResult)> {
        let results = self.receiver.try_iter().filter_map(|event| match event.update {
            CheckUpdate::Final(result) => Some((event.check_id, result)),
            CheckUpdate::Suspected | CheckUpdate::FirstMatch { .. } => None,
        });
        results.collect()
    }

    fn take_outcomes(&self) -> Vec<(u64, Result<u64, Refusal>)> {
        let get_outcome = |result| match result {
            CheckResult::Listed { version, .. } | CheckResult::NotListed { version } => Ok(version),
            CheckResult::Refused { reason, .. } => Err(reason),
        };
        self.take_results().into_iter().map(|(id, result)| (id, get_outcome(result))).collect()
    }
}

#[test]
fn idle_caller_may_check_a_url_whose_canonical_form_exceeds_the_weight_limit() {
    let mut fixture = Fixture::new(30);
    fixture.submit(0, 0, &format!("http://a.test/{}", "é".repeat(1_000_000)));
    let lookups = fixture.take_lookups(30);
    fixture.answer(&lookups);
    assert_eq!(fixture.take_outcomes(), [(0, Ok(1))]);
}

#[derive(Clone)]
struct ProgressSink(Sender<CheckProgress>);

impl EventSink for ProgressSink {
    fn send_event(&self, _: CheckEvent) {}

    fn send_progress(&self, _: u64, progress: CheckProgress) {
        self.0.send(progress).unwrap();
    }
}

#[test]
fn wait_is_reported_once_and_only_after_a_prefilter_without_a_match() {
    let filter_matches = CheckProgress::FilterMatches(vec![hash_expression("a.test/")]);
    let cases =
        [(false, false, vec![CheckProgress::Waiting]), (true, false, vec![]), (false, true, vec![filter_matches; 2])];
    for (is_filter_pending, has_match, expected) in cases {
        let (mut fixture, (sender, progress)) = (Fixture::new(10), mpsc::channel());
        let target = blindlist_url::CheckTarget::parse(b"a.test").unwrap();
        let mut check = Check::new(0, CallerId(0), target, fixture.now + TIMEOUT, ProgressSink(sender));
        check.is_filter_pending = is_filter_pending;
        if has_match {
            match_every_expression(&mut check);
        }
        fixture.plan_check(check);
        fixture.set_version(2);
        assert_eq!(Vec::from_iter(progress.try_iter()), expected);
    }
}

#[test]
fn slots_and_cache_are_shared_within_a_caller_only() {
    let mut fixture = Fixture::new(10);
    for (id, caller) in [(1, 0), (2, 0), (3, 1)] {
        fixture.submit(id, caller, "a.test");
    }
    let lookups = fixture.take_lookups(10);
    assert_eq!(lookups.len(), 2);
    fixture.answer(&lookups);
    assert_eq!(fixture.take_outcomes().len(), 3);
    fixture.submit(4, 0, "a.test");
    fixture.submit(5, 2, "a.test");
    assert_eq!(fixture.take_outcomes(), [(4, Ok(1))]);
}

#[test]
fn verified_absence_suppresses_suspected_for_its_caller_and_version_only() {
    let find_host = |expected: bool| {
        let mut hosts = (0..).map(|index| format!("host{index}.test/"));
        hosts.find(|host| is_listed(1, &hash_expression(host)) == expected).unwrap()
    };
    let is_suspected = |fixture: &mut Fixture, caller: u64, url: &str| {
        let mut check = fixture.create_check(0, caller, url);
        match_every_expression(&mut check);
        fixture.plan_check(check);
        let lookups = fixture.take_lookups(10);
        fixture.answer(&lookups);
        fixture.receiver.try_iter().filter(|event| event.update == CheckUpdate::Suspected).count() == 1
    };
    let (fixture, listed, absent) = (&mut Fixture::new(10), find_host(true), find_host(false));
    assert!(is_suspected(fixture, 0, &absent));
    assert!(!is_suspected(fixture, 0, &absent));
    assert!(is_suspected(fixture, 0, &format!("{absent}page")), "a second prefix match is unverified");
    assert!(is_suspected(fixture, 1, &absent), "caller 1 must not observe the cache of caller 0");
    assert!(is_suspected(fixture, 0, &listed) && is_suspected(fixture, 0, &listed));
    fixture.set_version(3);
    assert!(is_suspected(fixture, 0, &absent), "the absence was verified for version 1");
}

#[test]
fn overflow_is_refused_on_arrival_and_spares_other_callers() {
    let mut fixture = Fixture::new(2);
    for id in 0..3 {
        fixture.submit(id, 0, &format!("host{id}.test"));
    }
    fixture.submit(3, 1, "other.test");
    fixture.submit(4, 2, "a.b.test/c");
    let too_many = Refusal::TooManyLookups { lookup_count: 4, capacity: 2 };
    assert_eq!(fixture.take_outcomes(), [(2, Err(Refusal::QueueFull)), (4, Err(too_many))]);
    let callers: BTreeSet<_> = fixture.take_lookups(2).iter().map(|lookup| lookup.caller.0).collect();
    assert_eq!(callers, BTreeSet::from([0, 1]));
}

#[test]
fn check_of_a_new_caller_is_refused_beyond_the_slots_of_its_timeout_or_the_caller_limit() {
    for (capacity, accepted_count) in [(5, 10), (100, MAX_CALLERS as u64)] {
        let mut fixture = Fixture::new(capacity);
        (0..=accepted_count).for_each(|id| fixture.submit(id, id, "a.test"));
        assert_eq!(fixture.take_outcomes(), [(accepted_count, Err(Refusal::QueueFull))]);
    }
}

/// Returns the IDs of the checks that time out in a queue like that of `fleet`, if a version follows slot `change_index`.
///
/// Check 0 has four lookups. Each of `later_count` further callers checks one URL at a time.
fn list_timeouts(later_count: u64, change_index: u32) -> Vec<u64> {
    let (mut fixture, tick, mut timeout_ids) = (Fixture::new(5), TIMEOUT / 10, Vec::new());
    fixture.queue.slot_rate =
        SlotRate { stripe_count: 1, request_interval: tick, slots_per_request: 1, deadline: tick / 10 };
    fixture.submit(0, 0, "a.b.test/c");
    (1..=later_count).for_each(|caller| fixture.submit(caller, caller, "first.test"));
    for slot_index in 0..20 {
        fixture.now += tick;
        fixture.queue.expire_checks(fixture.now);
        let lookups = fixture.take_lookups(1);
        fixture.answer(&lookups);
        fixture.set_version(1 + u64::from(slot_index >= change_index));
        for (id, outcome) in fixture.take_outcomes() {
            timeout_ids.extend((outcome == Err(Refusal::Timeout)).then_some(id));
            if id > 0 {
                fixture.submit(id, id, &format!("host{slot_index}.test"));
            }
        }
    }
    timeout_ids
}

#[test]
fn later_callers_leave_the_slots_that_a_new_version_repeats() {
    for change_index in 0..10 {
        assert_eq!(list_timeouts(2, change_index), [0; 0], "change_index={change_index}");
    }
}

#[test]
fn checks_of_a_full_queue_finish_despite_a_new_version() {
    for (later_count, change_index) in (3..10).flat_map(|count| (0..10).map(move |index| (count, index))) {
        assert_eq!(
            list_timeouts(later_count, change_index),
            [0; 0],
            "later_count={later_count} change_index={change_index}"
        );
    }
}

#[test]
fn largest_check_of_one_caller_leaves_the_share_of_a_second() {
    let (mut fixture, tick) = (Fixture::new(5), TIMEOUT / 10);
    fixture.queue.slot_rate =
        SlotRate { stripe_count: 1, request_interval: tick, slots_per_request: 1, deadline: tick / 10 };
    fixture.submit(0, 0, "a.test/b/c/d/e");
    fixture.submit(1, 1, "f.test");
    assert_eq!((fixture.take_outcomes(), fixture.queue.count_queued_lookups()), (Vec::new(), 6));
}

#[test]
fn version_switch_restarts_only_checks_with_unsent_lookups() {
    let mut fixture = Fixture::new(10);
    fixture.submit(1, 0, "a.test");
    fixture.submit(2, 0, "b.test/path");
    let old_lookups = fixture.take_lookups(2);
    fixture.set_version(2);
    let new_lookups = fixture.take_lookups(10);
    assert_eq!(new_lookups.iter().map(|lookup| lookup.version).collect::<Vec<_>>(), [2, 2]);
    fixture.answer(&old_lookups);
    assert_eq!(fixture.take_outcomes(), [(1, Ok(1))]);
    fixture.answer(&new_lookups);
    assert_eq!(fixture.take_outcomes(), [(2, Ok(2))]);
}

#[test]
fn expired_version_answers_nothing_from_its_cache() {
    let mut fixture = Fixture::new(10);
    fixture.submit(1, 0, "a.test");
    let lookups = fixture.take_lookups(1);
    fixture.answer(&lookups);
    fixture.now += 10 * TIMEOUT;
    fixture.submit(2, 0, "a.test");
    assert!(fixture.take_lookups(1).is_empty());
    fixture.queue.expire_checks(fixture.now + TIMEOUT);
    assert_eq!(fixture.take_outcomes(), [(1, Ok(1)), (2, Err(Refusal::NoFreshVersion { filter_age: None }))]);
}

#[test]
fn expiry_reports_the_last_failure_and_frees_the_queue() {
    let mut fixture = Fixture::new(10);
    fixture.submit(1, 0, "a.test");
    let lookup = fixture.take_lookups(1)[0];
    fixture.queue.complete_lookup(fixture.now, lookup, Err(Refusal::VerificationFailed), Time::MAX);
    assert_eq!(fixture.queue.count_queued_lookups(), 1);
    fixture.queue.expire_checks(fixture.now + TIMEOUT);
    assert_eq!(fixture.take_outcomes(), [(1, Err(Refusal::VerificationFailed))]);
    assert_eq!(fixture.queue.count_queued_lookups(), 0);
}

#[test]
fn first_record_is_provisional_and_the_result_has_every_match() {
    let url = "a.b.c.test/d/e/f";
    for is_refused in [false, true] {
        let mut fixture = Fixture::new(30);
        fixture.submit(1, 0, url);
        let lookups = fixture.take_lookups(30);
        let listed = Vec::from_iter(lookups.iter().filter(|lookup| is_listed(1, &lookup.target.hash)));
        let (answered, remaining) = lookups.split_at(lookups.len() - 1);
        assert!(listed.len() > 2);
        fixture.answer(answered);
        let updates: Vec<_> = fixture.receiver.try_iter().map(|event| event.update).collect();
        let [CheckUpdate::FirstMatch { version: 1, found }] = &updates[..] else { panic!("{updates:?}") };
        assert_eq!(hash_expression(&found.expression), listed[0].target.hash);
        if is_refused {
            fixture.queue.expire_checks(fixture.now + TIMEOUT);
            assert_eq!(
                fixture.take_results(),
                [(1, Suspicion::new_verified(ThreatType::Malware).into_refusal(Refusal::Timeout))]
            );
        } else {
            fixture.answer(remaining);
            let results = fixture.take_results();
            assert!(
                matches!(&results[..], [(1, CheckResult::Listed { version: 1, matches })] if matches.len() == listed.len())
            );
        }
    }
}

#[test]
fn random_operations_give_each_check_one_result_that_is_exact_for_its_version() {
    for seed in 0..50 {
        let (mut fixture, mut random) = (Fixture::new(40), SeededRandom::new(seed));
        let (mut urls, mut in_flight, mut version) = (Vec::new(), Vec::new(), 1);
        for _ in 0..2000 {
            fixture.now += Duration::from_millis(random.next_below(20));
            match random.next_below(100) {
                0..15 => {
                    urls.push(format!(
                        "h{}.s{}.test/{}",
                        random.next_below(3),
                        random.next_below(5),
                        random.next_below(4)
                    ));
                    fixture.submit(urls.len() as u64 - 1, random.next_below(3), &urls[urls.len() - 1]);
                }
                15..40 => in_flight.extend(fixture.take_lookups(2)),
                40..97 if !in_flight.is_empty() => {
                    let lookup = in_flight.swap_remove(random.next_below(in_flight.len() as u64) as usize);
                    match random.next_below(8) {
                        0 => fixture.queue.complete_lookup(fixture.now, lookup, Err(Refusal::NoResponse), Time::MAX),
                        _ => fixture.answer(&[lookup]),
                    }
                }
                97 => version += 1,
                _ => fixture.queue.expire_checks(fixture.now),
            }
            fixture.set_version(version);
        }
        fixture.queue.expire_checks(fixture.now + 2 * TIMEOUT);
        let mut results = fixture.take_results();
        results.sort_by_key(|&(id, _)| id);
        assert!(results.iter().map(|&(id, _)| id).eq(0..urls.len() as u64), "seed {seed}");
        let mut answer_count = 0;
        for ((_, result), url) in results.into_iter().zip(&urls) {
            let (version, actual) = match result {
                CheckResult::Listed { version, matches } => {
                    (version, matches.into_iter().map(|found| found.expression).collect())
                }
                CheckResult::NotListed { version } => (version, Vec::new()),
                CheckResult::Refused { .. } => continue,
            };
            let mut expected = CanonicalUrl::parse(url.as_bytes()).unwrap().get_expressions();
            expected.retain(|expression| is_listed(version, &hash_expression(expression)));
            assert_eq!(actual, expected, "seed {seed}, {url} in version {version}");
            answer_count += 1;
        }
        assert!(answer_count > urls.len() / 2, "seed {seed}: {answer_count} of {} answered", urls.len());
        assert!(fixture.queue.callers.values().all(|caller| caller.check_weight == 0 && caller.queue.is_empty()));
    }
}

#[test]
fn check_in_flight_restarts_after_an_answer_from_a_newer_version() {
    let mut fixture = Fixture::new(10);
    fixture.submit(1, 0, "a.test");
    let old_lookups = fixture.take_lookups(1);
    fixture.set_version(2);
    fixture.submit(2, 0, "b.test");
    let new_lookups = fixture.take_lookups(1);
    fixture.answer(&[new_lookups, old_lookups].concat());
    fixture.set_version(2);
    let repeated_lookups = fixture.take_lookups(1);
    fixture.answer(&repeated_lookups);
    assert_eq!(fixture.take_outcomes(), [(2, Ok(2)), (1, Ok(2))]);
}

#[test]
fn prefilter_matches_beyond_the_capacity_are_looked_up_until_one_is_listed() {
    let url = b"https://www.evil.test/kit/login.php";
    let expressions = CanonicalUrl::parse(url).unwrap().get_expressions();
    assert_eq!(expressions.len(), 6);
    for (listed_range, expected_range) in [(0..6, 0..5), (5..6, 5..6), (0..0, 0..0)] {
        let listed_hashes = Vec::from_iter(expressions[listed_range].iter().map(|text| hash_expression(text)));
        let mut fixture = Fixture::new(5);
        let target = blindlist_url::CheckTarget::parse(url).unwrap();
        let mut check = Check::new(0, CallerId(0), target, fixture.now + TIMEOUT, fixture.sender.clone());
        match_every_expression(&mut check);
        fixture.plan_check(check);
        while let Some(lookup) = fixture.queue.take_lookup(fixture.now, Stripe::WHOLE) {
            let record = Box::new((&Record::new(lookup.target.hash, ThreatType::Malware, "").unwrap()).into());
            let answer = listed_hashes.contains(&lookup.target.hash).then_some(record);
            fixture.queue.complete_lookup(fixture.now, lookup, Ok(answer), Time::MAX);
            fixture.set_version(1);
        }
        let actual = match &fixture.take_results()[..] {
            [(0, CheckResult::Listed { matches, .. })] => {
                matches.iter().map(|found| found.expression.clone()).collect()
            }
            [(0, CheckResult::NotListed { .. })] => Vec::new(),
            results => panic!("{results:?}"),
        };
        assert_eq!(actual, expressions[expected_range]);
    }
}

#[test]
fn repeated_check_with_more_matches_than_the_capacity_is_answered_from_the_cache() {
    let mut fixture = Fixture::new(5);
    for expected_count in [5, 0] {
        let target = blindlist_url::CheckTarget::parse(b"http://a.test/1/2/3/page?query").unwrap();
        let mut check = Check::new(0, CallerId(0), target, fixture.now + TIMEOUT, fixture.sender.clone());
        match_every_expression(&mut check);
        fixture.plan_check(check);
        let lookups = fixture.take_lookups(6);
        assert_eq!(lookups.len(), expected_count);
        for lookup in lookups {
            let record = Box::new((&Record::new(lookup.target.hash, ThreatType::Malware, "").unwrap()).into());
            fixture.queue.complete_lookup(fixture.now, lookup, Ok(Some(record)), Time::MAX);
        }
        assert_eq!(fixture.take_outcomes(), [(0, Ok(1))]);
    }
}

#[test]
fn link_thread_leaves_the_answers_and_refusals_of_many_checks_to_the_worker() {
    const CHECK_COUNT: u64 = 1000;
    let no_fresh_version = Refusal::NoFreshVersion { filter_age: None };
    for expected in [Ok(1), Err(no_fresh_version), Err(Refusal::ServiceFull), Err(Refusal::Timeout)] {
        let mut fixture = Fixture::new(10);
        (0..CHECK_COUNT).for_each(|id| fixture.submit(id, 0, "a.test"));
        let (lookup, now) = (fixture.take_lookups(1)[0], fixture.now);
        let worker_time = now + if expected == Err(Refusal::Timeout) { TIMEOUT } else { TIMEOUT / 2 };
        match expected {
            Err(Refusal::ServiceFull) => fixture.queue.accept_refusal(now, Some(Refusal::ServiceFull)),
            Err(Refusal::Timeout) => fixture.queue.accept_refusal(worker_time, None),
            _ => {
                let expiry = if expected.is_ok() { Time::MAX } else { worker_time };
                fixture.queue.accept_outcome(now, SlotOutcome { lookup, result: Ok(None), expiry });
            }
        }
        assert_eq!((fixture.take_outcomes().len(), fixture.queue.has_deferred_work(worker_time)), (0, true));
        fixture.queue.run_deferred_work(worker_time);
        if expected == Err(no_fresh_version) {
            // The answer has expired meanwhile, so the checks wait for another slot.
            assert_eq!((fixture.take_outcomes().len(), fixture.take_lookups(2).len()), (0, 1));
            fixture.queue.expire_checks(now + TIMEOUT);
        }
        assert_eq!(fixture.take_outcomes(), Vec::from_iter((0..CHECK_COUNT).map(|id| (id, expected))));
    }
}

/// Answers `lookups` from a list with the `records`.
fn answer_from(fixture: &mut Fixture, lookups: &[Lookup], records: &[(&str, RecordKind)]) {
    for &lookup in lookups {
        let found = records.iter().find(|(expression, _)| hash_expression(expression) == lookup.target.hash);
        let record =
            found.map(|&(_, kind)| Box::new((&Record::new(lookup.target.hash, kind, "detail").unwrap()).into()));
        fixture.queue.complete_lookup(fixture.now, lookup, Ok(record), Time::MAX);
    }
}

#[test]
fn entry_that_an_exception_cancels_is_not_reported_as_a_false_match() {
    let (mut fixture, (sender, progress)) = (Fixture::new(10), mpsc::channel());
    // The second check is answered from the cache.
    for id in 0..2 {
        let target = blindlist_url::CheckTarget::parse(b"v.test/ok/").unwrap();
        let mut check = Check::new(id, CallerId(0), target, fixture.now + TIMEOUT, ProgressSink(sender.clone()));
        match_every_expression(&mut check);
        fixture.plan_check(check);
        let lookups = fixture.take_lookups(10);
        let records = [("v.test/", RecordKind::Threat(ThreatType::Phishing)), ("v.test/ok/", RecordKind::Exception)];
        answer_from(&mut fixture, &lookups, &records);
        assert_eq!(progress.try_iter().last(), Some(CheckProgress::FilterMatches(Vec::new())), "id={id}");
    }
}

#[test]
fn exception_cancels_the_entries_that_cover_it_in_any_order_and_from_the_cache() {
    let threat = RecordKind::Threat(ThreatType::Phishing);
    let records = [
        ("v.test/", threat),
        ("v.test/kit/", threat),
        ("v.test/allowed/", RecordKind::Exception),
        ("v.test/allowed/bad", threat),
        ("www.v.test/", RecordKind::Exception),
    ];
    for (url, expected) in [
        ("v.test/allowed/page", &[][..]),
        ("www.v.test/page", &[]),
        ("v.test/page", &["v.test/"]),
        ("v.test/allowed/bad", &["v.test/allowed/bad"]),
        ("www.v.test/kit/page", &["v.test/kit/"]),
        ("v.test/other/..%2Fallowed/page", &["v.test/"]),
        ("v.test/allowed/..%2Fpage", &["v.test/"]),
    ] {
        for is_reversed in [false, true] {
            let mut fixture = Fixture::new(30);
            fixture.submit(0, 0, url);
            let mut lookups = fixture.take_lookups(30);
            if is_reversed {
                lookups.reverse();
            }
            answer_from(&mut fixture, &lookups, &records);
            fixture.submit(1, 0, url);
            let updates = Vec::from_iter(fixture.receiver.try_iter().map(|event| event.update));
            assert_eq!(updates.iter().filter(|update| matches!(update, CheckUpdate::Final(_))).count(), 2);
            for update in updates {
                let matches = match update {
                    CheckUpdate::FirstMatch { found, .. } => vec![found.into()],
                    CheckUpdate::Final(CheckResult::Listed { matches, .. }) => matches,
                    CheckUpdate::Final(CheckResult::NotListed { .. }) => Vec::new(),
                    update => panic!("url={url} update={update:?}"),
                };
                assert_eq!(Vec::from_iter(matches.iter().map(|found| &found.expression)), expected, "url={url}");
            }
        }
    }
}

#[test]
fn record_that_an_unanswered_lookup_could_cancel_is_no_decision() {
    let mut fixture = Fixture::new(30);
    fixture.submit(0, 0, "v.test/page");
    let lookups = fixture.take_lookups(30);
    answer_from(&mut fixture, &lookups[1..], &[("v.test/", ThreatType::Phishing.into())]);
    assert_eq!(fixture.receiver.try_iter().count(), 0);
    fixture.queue.expire_checks(fixture.now + TIMEOUT);
    assert_eq!(fixture.receiver.try_recv().unwrap().update, CheckUpdate::Suspected);
    assert_eq!(
        fixture.take_results(),
        [(0, Suspicion::new(Some(ThreatType::Phishing)).into_refusal(Refusal::Timeout))]
    );
}

#[test]
fn exception_of_a_previous_version_cancels_nothing() {
    let (mut fixture, entry) = (Fixture::new(30), ("v.test/", ThreatType::Phishing.into()));
    fixture.submit(0, 0, "v.test/page");
    let lookups = fixture.take_lookups(1);
    answer_from(&mut fixture, &lookups, &[("v.test/page", RecordKind::Exception), entry]);
    fixture.set_version(2);
    let lookups = fixture.take_lookups(30);
    answer_from(&mut fixture, &lookups, &[entry]);
    let results = fixture.take_results();
    assert!(matches!(results[..], [(0, CheckResult::Listed { version: 2, .. })]), "{results:?}");
}
