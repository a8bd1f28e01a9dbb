//! The queue of profile `fleet` with four stripes: one slot in each tick, and a timeout of ten ticks.

use blindlist_table::{Geometry, Table, get_candidate_rows, verify_stripe_row};

use super::*;

const TICK: Duration = Duration::from_millis(300);
const URL: &str = "http://a.test/page";
const EXPRESSIONS: [&str; 2] = ["a.test/page", "a.test/"];

/// Every byte differs from that of the neighbouring versions and chunks.
fn create_detail(version: u64, size: usize) -> String {
    (0..size as u64).map(|offset| char::from(b'a' + ((version + offset) % 26) as u8)).collect()
}

struct StripedFixture {
    fixture: Fixture,
    /// The size of the detail of each listed expression.
    detail_sizes: Vec<(String, usize)>,
    tables: BTreeMap<u64, Table>,
    sequence: u32,
}

impl StripedFixture {
    fn new(detail_sizes: &[(&str, usize)], sequence: u32) -> Self {
        let mut fixture = Fixture::new(5);
        fixture.queue.slot_rate =
            SlotRate { request_interval: TICK, slots_per_request: 1, stripe_count: 4, deadline: TICK / 10 };
        let detail_sizes = detail_sizes.iter().map(|&(expression, size)| (expression.to_owned(), size)).collect();
        Self { fixture, detail_sizes, tables: BTreeMap::new(), sequence }
    }

    /// Plans `check` as a prefilter without false matches does.
    fn plan_check(&mut self, mut check: Check) {
        let is_listed =
            |hash: &Hash| self.detail_sizes.iter().any(|(expression, _)| hash_expression(expression) == *hash);
        match_every_expression(&mut check);
        let hashes = check.get_hashes().to_vec();
        check.filter_matches.retain(|found| is_listed(&hashes[found.expression_index]));
        check.has_applied_exceptions = true;
        let targets = hashes.into_iter().filter(is_listed).map(|hash| LookupTarget { hash, subtable: 0 }).collect();
        self.fixture.queue.submit_check(self.fixture.now, check, Some(targets));
    }

    fn submit(&mut self, id: u64, caller: u64, url: &str) {
        self.plan_check(self.fixture.create_check(id, caller, url));
    }

    fn set_version(&mut self, number: u64) {
        self.fixture.queue.set_version(FreshVersion { number, valid_until: Time::MAX });
        self.plan_checks();
    }

    fn plan_checks(&mut self) {
        self.fixture.queue.run_deferred_work(self.fixture.now);
        self.fixture.queue.take_unplanned_checks().into_iter().for_each(|check| self.plan_check(check));
    }

    fn send_slot(&mut self) -> Option<(Lookup, Stripe)> {
        let stripe = Stripe::new(4, self.sequence);
        (self.sequence, self.fixture.now) = (self.sequence + 1, self.fixture.now + TICK * 9 / 10);
        self.fixture.queue.take_lookup(self.fixture.now, stripe).map(|lookup| (lookup, stripe))
    }

    fn receive_slot(&mut self, slot: Option<(Lookup, Stripe)>, is_lost: bool) {
        if let Some((lookup, stripe)) = slot {
            let outcome = if is_lost { Err(Refusal::NoResponse) } else { Ok(self.read_answer(lookup, stripe)) };
            self.fixture.queue.complete_lookup(self.fixture.now, lookup, outcome, Time::MAX);
        }
        self.fixture.now += TICK / 10;
        self.plan_checks();
    }

    fn read_answer(&mut self, Lookup { version, target, .. }: Lookup, stripe: Stripe) -> Answer {
        let table = self.tables.entry(version).or_insert_with(|| {
            let records = self.detail_sizes.iter().map(|(expression, size)| {
                Record::new(hash_expression(expression), ThreatType::Malware, &create_detail(version, *size)).unwrap()
            });
            Table::build(Geometry::new(100).unwrap(), [0; 32], records).unwrap().with_stripes(4)
        });
        let (geometry, roots) = (table.geometry(), table.get_roots(stripe));
        (0..).zip(get_candidate_rows(geometry, &table.seed(), &target.hash)).find_map(|(subtable, row)| {
            let answer = table.read_stripe_answer(stripe, subtable.into(), row);
            verify_stripe_row(geometry, stripe, &roots, subtable, row, &answer)
                .unwrap()
                .find_record(&target.hash)
                .map(Box::new)
        })
    }

    /// Runs ticks until a check has a result, and returns their number with that result.
    fn run_until_result(&mut self) -> (usize, CheckResult) {
        for tick_count in 0.. {
            if let Some((_, result)) = self.fixture.take_results().pop() {
                return (tick_count, result);
            }
            self.run_ticks(1);
        }
        unreachable!("every check times out")
    }

    fn run_ticks(&mut self, count: usize) {
        for _ in 0..count {
            let slot = self.send_slot();
            self.receive_slot(slot, false);
        }
    }
}

fn list_details(result: &CheckResult) -> (u64, Vec<&str>) {
    let CheckResult::Listed { version, matches } = result else { panic!("{result:?}") };
    (*version, matches.iter().map(|found| found.detail.as_str()).collect())
}

#[test]
fn first_slot_decides_and_a_detail_takes_one_two_or_four_from_any_stripe() {
    for (size, max_count) in [(0, 1), (50, 1), (51, 2), (100, 2), (101, 4), (150, 4), (200, 4)] {
        for sequence in 0..4 {
            let mut fixture = StripedFixture::new(&[("a.test/", size)], sequence);
            fixture.submit(0, 0, URL);
            fixture.run_ticks(1);
            let events = Vec::from_iter(fixture.fixture.receiver.try_iter());
            assert_eq!(events.last().unwrap().threat_type, Some(ThreatType::Malware));
            fixture.fixture.sender.send(events.last().unwrap().clone()).unwrap();
            let (tick_count, result) = fixture.run_until_result();
            assert!(tick_count < max_count, "size={size} sequence={sequence}");
            assert_eq!(list_details(&result), (1, vec![&*create_detail(1, size)]));
        }
    }
}

#[test]
fn new_version_discards_the_chunks_unless_the_last_one_is_in_flight() {
    for slot_count in 1..=4 {
        let mut fixture = StripedFixture::new(&[("a.test/", 200)], 0);
        fixture.submit(0, 0, URL);
        fixture.run_ticks(slot_count - 1);
        let slot = fixture.send_slot();
        fixture.set_version(2);
        fixture.receive_slot(slot, false);
        let (expected_count, version) = if slot_count == 4 { (0, 1) } else { (4, 2) };
        let (tick_count, result) = fixture.run_until_result();
        assert_eq!(
            (tick_count, list_details(&result)),
            (expected_count, (version, vec![&*create_detail(version, 200)]))
        );
    }
}

#[test]
fn two_long_details_are_both_listed_or_else_the_most_specific_one() {
    for change_tick in [1, 2, 3, 4, 5, 6, 7, 8] {
        let mut fixture = StripedFixture::new(&[(EXPRESSIONS[0], 200), (EXPRESSIONS[1], 199)], 0);
        fixture.submit(0, 0, URL);
        fixture.run_ticks(change_tick);
        fixture.set_version(2);
        let (_, result) = fixture.run_until_result();
        let (version, details) = list_details(&result);
        let expected = [200, 199].map(|size| create_detail(version, size));
        assert_eq!(details, expected[..if change_tick == 8 { 2 } else { 1 }], "change_tick={change_tick}");
    }
}

#[test]
fn overlapping_long_details_are_both_answered_despite_frequent_versions() {
    for interval in 4..10 {
        for (first_tick, delay) in (0..interval).flat_map(|tick| (0..4).map(move |delay| (tick, delay))) {
            let mut fixture = StripedFixture::new(&[("a.test/", 200), ("b.test/", 200)], 0);
            fixture.submit(0, 0, "a.test");
            for tick in 0..24 {
                if tick == delay {
                    fixture.submit(1, 0, "b.test");
                }
                fixture.run_ticks(1);
                fixture.set_version(1 + (tick + interval - first_tick) / interval);
            }
            let outcomes = fixture.fixture.take_outcomes();
            assert!(
                matches!(outcomes[..], [(_, Ok(_)), (_, Ok(_))]),
                "interval={interval} first_tick={first_tick} delay={delay} outcomes={outcomes:?}"
            );
        }
    }
}

#[test]
fn pending_details_delay_and_refuse_no_decision() {
    let hosts = Vec::from_iter((0..8).map(|index| format!("host{index}.test/")));
    let sizes =
        Vec::from_iter(hosts.iter().enumerate().map(|(index, host)| (&**host, if index < 3 { 200 } else { 10 })));
    let mut fixture = StripedFixture::new(&sizes, 0);
    (0..3).for_each(|index| fixture.submit(index, 0, &hosts[index as usize]));
    fixture.run_ticks(3);
    // The restarted checks have had their decision.
    fixture.set_version(2);
    (3..8).for_each(|index| fixture.submit(index, 0, &hosts[index as usize]));
    fixture.run_ticks(5);
    assert_eq!(fixture.fixture.take_outcomes(), Vec::from_iter((3..8).map(|index| (index, Ok(2)))));
}

#[test]
fn decision_and_answer_of_two_versions_never_follow_each_other_in_descending_order() {
    // The first slot of a long detail gives a decision and no answer.
    for (old_size, new_size) in [(200, 10), (10, 200), (200, 200)] {
        let mut fixture = StripedFixture::new(&[("a.test/", old_size), ("b.test/", new_size)], 0);
        fixture.submit(0, 0, "a.test");
        let old_slot = fixture.send_slot();
        fixture.set_version(2);
        fixture.submit(1, 0, "b.test");
        fixture.run_ticks(1);
        fixture.receive_slot(old_slot, false);
        fixture.run_ticks(1);
        let versions = fixture.fixture.receiver.try_iter().filter_map(|event| match event.update {
            CheckUpdate::FirstMatch { version, .. } | CheckUpdate::Final(CheckResult::Listed { version, .. }) => {
                Some((event.check_id, version))
            }
            _ => None,
        });
        assert_eq!(Vec::from_iter(versions), [(1, 2), (0, 2)], "old_size={old_size} new_size={new_size}");
    }
}

#[test]
fn withheld_stripe_ends_in_a_refusal_with_the_verified_type() {
    let mut fixture = StripedFixture::new(&[("a.test/", 200)], 0);
    fixture.submit(0, 0, URL);
    for tick in 0..10 {
        let slot = fixture.send_slot();
        fixture.receive_slot(slot, tick % 4 == 2);
    }
    let expected = Suspicion::new_verified(ThreatType::Malware).into_refusal(Refusal::NoResponse);
    assert_eq!(fixture.fixture.take_results(), [(0, expected)]);
    assert_eq!(fixture.fixture.queue.count_pending_details(), 0);
}

#[test]
fn random_checks_losses_cancellations_and_versions_give_whole_records_of_one_version() {
    let sizes = [(EXPRESSIONS[0], 200), (EXPRESSIONS[1], 120), ("b.test/", 60), ("c.test/", 5)];
    let urls: [(&str, &[usize]); 4] = [(URL, &[200, 120]), ("a.test", &[120]), ("b.test", &[60]), ("c.test", &[5])];
    let mut answer_count = 0;
    for seed in 0..30 {
        let (mut fixture, mut random) = (StripedFixture::new(&sizes, 0), SeededRandom::new(seed));
        fixture.fixture.queue.cache_capacity = [0, 16][seed as usize % 2];
        let (mut expected_sizes, mut version, mut in_flight) = (BTreeMap::new(), 1, Vec::new());
        for id in 0..600 {
            match random.next_below(if id < 500 { 12 } else { 1 }) {
                0..=4 => in_flight.push(fixture.send_slot()),
                5..=7 => {
                    let (url, sizes) = urls[random.next_below(4) as usize];
                    expected_sizes.insert(id, sizes);
                    fixture.submit(id, id % 2, url);
                }
                8 => {
                    version += 1;
                    fixture.set_version(version);
                }
                9 => {
                    _ = fixture.fixture.queue.cancel_check(fixture.fixture.now, CallerId(id % 2), id.saturating_sub(2))
                }
                _ => {}
            }
            while random.next_below(3) < in_flight.len() as u64 {
                let slot = in_flight.swap_remove(random.next_below(in_flight.len() as u64) as usize);
                fixture.receive_slot(slot, random.next_below(10) == 0);
            }
        }
        for (id, result) in fixture.fixture.take_results() {
            let sizes = expected_sizes.remove(&id).expect("a check has one result");
            if !matches!(result, CheckResult::Refused { .. }) {
                let (version, details) = list_details(&result);
                let expected = Vec::from_iter(sizes.iter().map(|&size| create_detail(version, size)));
                assert_eq!(details, expected[..details.len().max(1)], "seed={seed} id={id}");
                answer_count += 1;
            }
        }
        assert!(expected_sizes.is_empty() && fixture.fixture.queue.count_pending_details() == 0, "seed={seed}");
    }
    assert!(answer_count > 1000, "answer_count={answer_count}");
}

#[test]
fn new_version_ends_a_check_with_its_first_record_only_if_the_others_would_time_out() {
    for (slots_per_request, expected_version, match_count) in [(1, 1, 1), (4, 2, 2)] {
        let mut fixture = StripedFixture::new(&EXPRESSIONS.map(|expression| (expression, 200)), 0);
        fixture.fixture.queue.slot_rate.slots_per_request = slots_per_request;
        fixture.submit(0, 0, URL);
        let run_slots = |fixture: &mut StripedFixture, count| {
            for _ in 0..count {
                let (now, slot) = (fixture.fixture.now, fixture.send_slot());
                fixture.receive_slot(slot, false);
                fixture.fixture.now = now + TICK / slots_per_request as u32;
            }
        };
        run_slots(&mut fixture, 6);
        fixture.set_version(2);
        run_slots(&mut fixture, 12);
        let (_, result) = fixture.fixture.take_results().pop().unwrap();
        let detail = create_detail(expected_version, 200);
        assert_eq!(list_details(&result), (expected_version, vec![&*detail; match_count]));
    }
}

#[test]
fn restarted_check_reads_all_stripes_in_one_round_trip() {
    let mut fixture = StripedFixture::new(&[("a.test/", 200)], 0);
    fixture.submit(0, 0, URL);
    fixture.run_ticks(1);
    fixture.set_version(2);
    let slots = [(); 5].map(|()| fixture.send_slot());
    assert_eq!(slots.map(|slot| slot.is_some()), [true, true, true, true, false]);
    slots.into_iter().for_each(|slot| fixture.receive_slot(slot, false));
    let (tick_count, result) = fixture.run_until_result();
    assert_eq!((tick_count, list_details(&result)), (0, (2, vec![&*create_detail(2, 200)])));
}

/// Returns a decided check at the end of its first timeout. Two of five slots have failed, and the version has changed.
fn exhaust_timeout_in_overload() -> StripedFixture {
    let mut fixture = StripedFixture::new(&[("a.test/", 200)], 0);
    fixture.submit(0, 0, URL);
    for slot_index in 0..10 {
        if slot_index == 7 {
            fixture.set_version(2);
        }
        let slot = fixture.send_slot();
        fixture.receive_slot(slot, [1, 2, 5, 8].contains(&slot_index));
    }
    fixture
}

#[test]
fn decided_check_collects_its_detail_despite_failed_slots_and_a_new_version() {
    let (_, result) = exhaust_timeout_in_overload().run_until_result();
    assert_eq!(list_details(&result), (2, vec![&*create_detail(2, 200)]));
}

#[test]
fn silent_operator_ends_a_decided_check_at_once() {
    let mut fixture = StripedFixture::new(&[("a.test/", 200)], 0);
    fixture.submit(0, 0, URL);
    fixture.run_ticks(1);
    fixture.set_version(2);
    fixture.fixture.queue.set_global_refusal(fixture.fixture.now, Some(Refusal::NoResponse));
    assert_eq!(fixture.fixture.take_outcomes(), [(0, Err(Refusal::NoResponse))]);
}
