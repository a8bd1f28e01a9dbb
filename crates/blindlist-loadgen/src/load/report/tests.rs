use blindlist_client::{CheckResult, Refusal, SlotCounters};
use blindlist_protocol::{DeploymentSpec, Profile};
use serde_json::{Value, json};

use super::*;
use crate::load::answers::tests::{LIST, create_matches};
use crate::measurement::{CheckOutcome, Sample};
use crate::synthetic::Target;

const LIMITS: Limits = Limits { max_refused_share: 0.001, max_missed_slot_share: 0.001 };
const SECONDS: u64 = 70;

/// Returns the record of `clients` sessions with one slot per second, all on time and from version 1.
fn create_record(clients: u64) -> LoadRecord {
    let link_profile = LinkProfile {
        request_interval_ms: 1000,
        deadline_ms: 1000,
        slots_per_request: 1,
        freshness_ms: 20_000,
        ..DeploymentSpec::new(Profile::Small, 1000).unwrap().create_link_profile()
    };
    let duration = Duration::from_secs(SECONDS);
    let create_sample = |second| {
        let mut sample = Sample { offset: Duration::from_secs(second), ..Sample::default() };
        let Sample { totals, sessions, .. } = &mut sample;
        totals.slots = SlotCounters { sent: second * clients, on_time: second * clients, ..SlotCounters::default() };
        totals.sent_bytes = 100 * second * clients;
        (sessions.started_clients, sessions.active_clients) = (clients, clients);
        sessions.clients_by_version = [(1, clients)].into();
        sample
    };
    let mut counts = RunCounts::default();
    (counts.clients, counts.samples) = (clients as usize, (0..=SECONDS).map(create_sample).collect());
    (counts.duration, counts.sample_interval) = (duration, Duration::from_secs(1));
    counts.set_due_counts(&link_profile);
    let parameters = RunParameters { link_profile, list: LIST, initial_step: 0, start_unix_ms: Some(1), duration };
    LoadRecord { parameters, counts, answers: AnswerCounts::default(), publications: None }
}

/// Version 1 has no update, and version 2 has the first from second 10.
fn create_publisher_record() -> LoadRecord {
    let create_version =
        |step| PublishedVersion { steps: StepRange::new_single(step), offset: Duration::from_secs(10 * step) };
    let versions = [(1, create_version(0)), (2, create_version(1))].into();
    LoadRecord { publications: Some(Publications { versions, final_step: 1 }), ..create_record(0) }
}

/// Adds a check that was suspected at once and ended after `wait_ms`.
fn add_result(record: &mut LoadRecord, second: u64, wait_ms: u64, target: Target, result: CheckResult) {
    let start = Duration::from_secs(second);
    let end = start + Duration::from_millis(wait_ms);
    let outcome =
        CheckOutcome { result, submitted: start, end, suspected: Some(start), decided: None, is_striped: false };
    record.counts.record_outcome(start, target == Target::Unlisted, &outcome);
    record.answers.record_outcome(&LIST, target, &outcome);
}

fn add_answer(record: &mut LoadRecord, second: u64, version: u64, shows_update: bool) {
    let result = match create_matches(Target::Added(0), shows_update) {
        matches if matches.is_empty() => CheckResult::NotListed { version },
        matches => CheckResult::Listed { version, matches },
    };
    add_result(record, second, 0, Target::Added(0), result);
}

fn merge_records(records: &[LoadRecord]) -> Result<LoadSummary, LoadError> {
    merge_with_series(records, None)
}

fn merge_with_series(records: &[LoadRecord], series: Option<PathBuf>) -> Result<LoadSummary, LoadError> {
    let directory = tempfile::tempdir().unwrap();
    let paths: Vec<_> = (0..records.len()).map(|index| directory.path().join(index.to_string())).collect();
    records.iter().zip(&paths).for_each(|(record, path)| record.write(path).unwrap());
    merge_load_records(&MergeOptions { records: paths, series, limits: LIMITS })
}

fn get_exit_code(record: &LoadRecord, limits: Limits) -> u8 {
    record.create_summary(limits, false).verdict.get_exit_code()
}

#[test]
fn answer_that_only_the_publisher_can_refute_is_inconclusive_alone_and_wrong_when_merged() {
    for (shows_update, expected_count) in [(true, 0), (false, 1)] {
        let mut record = create_record(1);
        add_answer(&mut record, 12, 2, shows_update);
        assert_eq!(get_exit_code(&record, LIMITS), 3);
        let summary = merge_records(&[record, create_publisher_record()]).unwrap();
        assert_eq!((summary.wrong_answers, summary.verdict.get_exit_code()), (expected_count, expected_count as u8));
    }
}

#[test]
fn lone_process_succeeds_only_on_an_unchanged_list() {
    for (shows_update, expected) in [(false, 0), (true, 3)] {
        let mut record = create_record(1);
        record.parameters.start_unix_ms = None;
        add_answer(&mut record, 12, 2, shows_update);
        assert_eq!(get_exit_code(&record, LIMITS), expected);
    }
}

#[test]
fn answer_beyond_the_freshness_bound_fails() {
    for (second, expected_count) in [(30, 0), (31, 1)] {
        let mut record = create_record(1);
        add_answer(&mut record, second, 1, false);
        let summary = merge_records(&[create_publisher_record(), record.clone()]).unwrap();
        assert_eq!((summary.stale_versions, summary.verdict.get_exit_code()), (expected_count, expected_count as u8));
        // Another session's answer proves as well that version 2 was saved.
        add_answer(&mut record, 10, 2, true);
        assert_eq!(record.create_summary(LIMITS, false).stale_versions, expected_count);
    }
}

#[test]
fn refusals_late_slots_and_unsent_slots_fail_beyond_their_limits() {
    type Damage = fn(&mut LoadRecord);
    let refuse: Damage = |record| {
        add_result(
            record,
            1,
            0,
            Target::Unlisted,
            CheckResult::Refused {
                reason: Refusal::Timeout,
                suspected: true,
                threat_type: None,
                verified_threat_type: None,
            },
        );
    };
    let delay: Damage = |record| {
        let slots = &mut record.counts.samples.last_mut().unwrap().totals.slots;
        (slots.on_time, slots.late) = (slots.on_time - 2, 2);
    };
    let stop: Damage = |record| {
        let slots = record.counts.samples[60].totals.slots;
        record.counts.samples[60..].iter_mut().for_each(|sample| sample.totals.slots = slots);
    };
    let slot_limits = Limits { max_missed_slot_share: 0.2, ..LIMITS };
    for (damage, limits) in
        [(refuse, Limits { max_refused_share: 1.0, ..LIMITS }), (delay, slot_limits), (stop, slot_limits)]
    {
        let mut record = create_record(10);
        assert_eq!(get_exit_code(&record, LIMITS), 0);
        damage(&mut record);
        assert_eq!((get_exit_code(&record, LIMITS), get_exit_code(&record, limits)), (1, 0));
    }
}

#[test]
fn merged_figures_cover_all_processes() {
    let mut records = [create_record(90), create_record(9), create_record(1), create_publisher_record()];
    for (record, (adoption_second, wait_ms)) in records.iter_mut().zip([(12, 1), (15, 2), (40, 2)]) {
        let clients = record.counts.clients as u64;
        record.counts.samples[adoption_second..]
            .iter_mut()
            .for_each(|sample| sample.sessions.clients_by_version = [(2, clients)].into());
        for _ in 0..clients {
            add_result(record, 1, wait_ms, Target::Unlisted, CheckResult::NotListed { version: 1 });
        }
    }
    for sample in &mut records[0].counts.samples[45..] {
        (sample.totals.slots.on_time, sample.totals.slots.lost) = (sample.totals.slots.on_time - 30, 30);
    }
    let summary = serde_json::to_value(merge_records(&records).unwrap()).unwrap();
    let shares: Vec<_> = summary["windows"].as_array().unwrap().iter().map(|window| &window["on_time_share"]).collect();
    assert_eq!(json!(shares), json!([1.0, 0.99, 1.0]));
    let expected: [(&str, Value); 5] = [
        ("/adoption_ms", json!({"2": 5000})),
        ("/record_wait_ms/p50", json!(1)),
        ("/record_wait_ms/p99", json!(2)),
        ("/harmless_suspected", json!(100)),
        ("/bytes_per_client_per_second", json!(100.0)),
    ];
    expected.iter().for_each(|(pointer, value)| assert_eq!(summary.pointer(pointer), Some(value), "{summary}"));
}

#[test]
fn records_of_different_runs_or_of_two_publishers_are_rejected() {
    let mut other = create_record(1);
    other.parameters.start_unix_ms = Some(2);
    let get_error = |records: &[LoadRecord]| merge_records(records).unwrap_err().to_string();
    assert!(get_error(&[create_record(1), other]).contains("another run"));
    assert!(get_error(&[create_publisher_record(), create_publisher_record()]).contains("second record"));
}

#[test]
fn merged_series_sums_a_late_process_and_one_that_ended_early() {
    let (mut late, mut early) = (create_record(10), create_record(1));
    late.counts.samples.rotate_right(20);
    late.counts.samples[..20].fill(Sample::default());
    late.counts.samples.iter_mut().zip(0..).for_each(|(sample, second)| sample.offset = Duration::from_secs(second));
    early.counts.samples.truncate(41);
    early.counts.duration = Duration::from_secs(40);
    for record in [&mut late, &mut early] {
        record.counts.samples[30].results.harmless_refused = 2;
        record.counts.set_due_counts(&record.parameters.link_profile);
    }
    assert_eq!((late.counts.min_due_count, early.counts.min_due_count), (440, 39));
    let file = tempfile::NamedTempFile::new().unwrap();
    let summary = json!(merge_with_series(&[early, late], Some(file.path().into())).unwrap());
    assert_eq!((&summary["slots"]["on_time"], &summary["missed_slots"]), (&json!(540), &json!(0)));
    let lines: Vec<Value> = serde_json::Deserializer::from_reader(file).into_iter().map(Result::unwrap).collect();
    let get_fields = |index: usize| {
        ["/time_ms", "/slots/on_time", "/clients_by_version/1", "/harmless_refused"]
            .map(|name| lines[index].pointer(name))
    };
    let expected = json!([[10_000, 1, 1, 0], [30_000, 11, 11, 4], [41_000, 10, 10, 0], [70_000, 10, 10, 0]]);
    assert_eq!(json!([9, 29, 40, 69].map(get_fields)), expected);
}

#[test]
fn due_slots_include_a_skipped_tick_and_follow_the_link_profile() {
    let mut record = create_record(100);
    for sample in &mut record.counts.samples[30..] {
        sample.totals.slots.on_time -= 70;
    }
    let summary = json!(merge_records(&[record.clone(), record.clone()]).unwrap());
    let figures = ["/missed_slots", "/due_slots", "/due_on_time_share"].map(|name| summary.pointer(name));
    assert_eq!(json!(figures), json!([0, 14_000, 0.99]));
    for sample in &mut record.counts.samples[60..] {
        sample.sessions.link_profiles.entry(1).or_default().tick_ms = 500;
        sample.sessions.link_profiles.entry(1).or_default().clients = 40;
    }
    record.counts.set_due_counts(&record.parameters.link_profile);
    assert_eq!(record.counts.mean_due_count, 7400);
}

#[test]
fn missed_slots_name_the_generator_only_if_it_lagged() {
    for (lateness_ms, expected) in [(10, false), (300, true)] {
        let mut record = create_record(10);
        record.counts.samples[5].max_lateness = Duration::from_millis(lateness_ms);
        assert_eq!(get_exit_code(&record, LIMITS), 0);
        record.counts.samples.last_mut().unwrap().totals.slots.late = 5;
        assert_eq!(record.create_summary(LIMITS, false).verdict.failures[0].contains("the generator"), expected);
    }
}

#[test]
fn abandoned_update_may_be_only_in_a_version_after_the_recorded_ones() {
    for (version, expected_count) in [(1, 1), (2, 0)] {
        let (mut record, mut publisher) = (create_record(1), create_publisher_record());
        publisher.publications.as_mut().unwrap().versions.remove(&2);
        add_answer(&mut record, 12, version, true);
        assert_eq!(merge_records(&[record, publisher]).unwrap().wrong_answers, expected_count);
    }
}
