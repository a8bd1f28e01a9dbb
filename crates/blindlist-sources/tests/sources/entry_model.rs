//! Random commands, feed changes, takeovers and steps of the clock against `decision_rules`.
//!
//! `PROPTEST_CASES` and `PROPTEST_RNG_SEED` select other sequences.

use std::time::{Duration, SystemTime};

use blindlist_sources::{EditContext, ManualMode, ManualOptions, RollbackReport, SizeOverrides};
use blindlist_table::{Change, Record, ThreatType};
use blindlist_url::hash_expression;
use proptest::collection::{btree_map, btree_set, vec};
use proptest::option;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use crate::decision_rules::{Bundle, Contents, HOST_COUNT, INDICATOR_COUNT, Indicator, List, Operation, select_target};
use crate::harness::{Publisher, Version, create_contents, create_options};

/// The last detail is too long to be repeated in the feed state.
const VALUES: [(ThreatType, &str); 4] = [
    (ThreatType::Other, ""),
    (ThreatType::Other, "ticket 17"),
    (ThreatType::Phishing, ""),
    (ThreatType::Malware, "a detail that is longer than thirty-two bytes"),
];
const FEED_NAMES: [&str; 2] = ["0", "1"];
/// Every timer ends in the middle of a step, so the time that the test takes has no effect.
const CLOCK_STEP: Duration = Duration::from_mins(40);
/// In steps.
const MAX_LIFETIME: u32 = 3;

fn format_url(host_index: usize) -> String {
    format!("host-{host_index}.example/")
}

fn create_record(host_index: usize, value: usize) -> Record {
    Record::new(hash_expression(&format_url(host_index)), VALUES[value].0, VALUES[value].1).unwrap()
}

fn format_rows(contents: &Contents) -> String {
    let format_row =
        |(&index, &value): (_, &usize)| format!("{},{},{}\n", format_url(index), VALUES[value].0, VALUES[value].1);
    contents.iter().map(format_row).collect()
}

fn format_file(contents: &Contents) -> String {
    format!("url,threat_type,detail\n{}", format_rows(contents))
}

/// Returns the indicators as lines. `now` is the present time of the publisher.
fn format_bundle(bundle: &Bundle, now: SystemTime) -> String {
    let format_indicator = |(id, indicator): (&usize, &Indicator)| {
        let comparisons = indicator.hosts.iter().map(|index| format!("url:value = '{}'", format_url(*index)));
        let end = indicator.lifetime.map(|steps| now + CLOCK_STEP * steps - CLOCK_STEP / 2);
        let (threat_type, detail) = VALUES[indicator.value];
        let object = serde_json::json!({
            "type": "indicator",
            "id": format!("indicator--{id}"),
            "modified": format!("2026-01-01T00:00:00.00{}Z", indicator.modified),
            "revoked": indicator.is_revoked,
            "pattern": format!("[{}]", Vec::from_iter(comparisons).join(" OR ")),
            "valid_until": end.map(|end| humantime::format_rfc3339_seconds(end).to_string()),
            "labels": [threat_type.to_string()],
            "name": detail,
        });
        format!("{object}\n")
    };
    bundle.iter().map(format_indicator).collect()
}

fn generate_bundle() -> impl Strategy<Value = Bundle> {
    let (hosts, lifetime) = (btree_set(0..HOST_COUNT, 1..3), option::of(0..=MAX_LIFETIME));
    let indicator = (0..3u8, prop::bool::weighted(0.15), hosts, 0..VALUES.len(), lifetime).prop_map(
        |(modified, is_revoked, hosts, value, lifetime)| Indicator { modified, is_revoked, hosts, value, lifetime },
    );
    btree_map(0..INDICATOR_COUNT, indicator, 1..=INDICATOR_COUNT)
}

/// Returns the operations of [`generate_operation`] and publications of indicators.
fn generate_stix_operation() -> impl Strategy<Value = Operation> {
    prop_oneof![
        10 => generate_operation(),
        5 => (generate_bundle(), option::weighted(0.2, 1..=MAX_LIFETIME))
            .prop_map(|(bundle, lifetime)| Operation::UpdateWithBundle(bundle, lifetime)),
        1 => generate_bundle().prop_map(Operation::ReplaceWithBundle),
        1 => Just(Operation::AdvanceClock),
    ]
}

fn generate_contents() -> impl Strategy<Value = Contents> {
    // Most records are equal, so that sources often agree.
    btree_map(0..HOST_COUNT, prop_oneof![Just(2), 0..VALUES.len()], 1..HOST_COUNT)
}

fn generate_rollback() -> impl Strategy<Value = Operation> {
    (prop_oneof![1..4usize, 0..30usize], option::weighted(0.4, 0..2usize))
        .prop_map(|(distance, feed)| Operation::Rollback { distance, feed })
}

fn generate_operation() -> impl Strategy<Value = Operation> {
    let lifetime = || option::of(1..=MAX_LIFETIME);
    prop_oneof![
        8 => (0..2usize, generate_contents(), prop::bool::weighted(0.3))
            .prop_map(|(feed, contents, is_truncated)| Operation::WriteFeed { feed, contents, is_truncated }),
        2 => (0..2usize).prop_map(Operation::AcceptFeed),
        4 => (0..HOST_COUNT, option::of(0..VALUES.len()), lifetime())
            .prop_map(|(host, value, lifetime)| Operation::Update { host, value, lifetime }),
        2 => generate_contents().prop_map(Operation::Replace),
        1 => Just(Operation::PublishExport),
        5 => generate_rollback(),
        4 => (0..HOST_COUNT, lifetime()).prop_map(|(host, lifetime)| Operation::Allow { host, lifetime }),
        3 => (0..HOST_COUNT).prop_map(Operation::Disallow),
        1 => Just(Operation::Reset),
        1 => Just(Operation::FailOver),
        2 => Just(Operation::AdvanceClock),
    ]
}

/// Returns operations with rollbacks before and while host 0 is allowlisted, which few random sequences have.
fn generate_hidden_rollbacks() -> impl Strategy<Value = Vec<Operation>> {
    let generate_rollbacks = || vec(generate_rollback(), 1..3);
    (vec(generate_operation(), 1..8), generate_rollbacks(), generate_rollbacks()).prop_map(|(start, before, during)| {
        let allow = Operation::Allow { host: 0, lifetime: None };
        [start, before, vec![allow], during, vec![Operation::Disallow(0)]].concat()
    })
}

/// Returns the report of a rollback. A refusal changes nothing, which the comparison with the model checks.
fn run_operation(
    publisher: &mut Publisher,
    operation: &Operation,
    history: &[Version],
    now: SystemTime,
) -> Option<RollbackReport> {
    let convert_lifetime =
        |lifetime: Option<u32>| lifetime.map(|steps| (CLOCK_STEP * steps - CLOCK_STEP / 2).as_secs());
    // The model has no guard.
    let create_options = |mode| ManualOptions { size_overrides: SizeOverrides::ALL, ..create_options(mode) };
    match *operation {
        Operation::WriteFeed { feed, ref contents, is_truncated } => {
            // The unterminated line repeats the first.
            let rows = format_rows(contents);
            let last_line = rows.lines().next().filter(|_| is_truncated).unwrap_or("");
            publisher.write_file(FEED_NAMES[feed], format_file(contents) + last_line);
            publisher.watcher.poll_directory();
        }
        Operation::AcceptFeed(feed) => drop(publisher.watcher.accept_feed(FEED_NAMES[feed], EditContext::default())),
        Operation::Update { host, value, lifetime } => {
            let delete = Change::Delete(hash_expression(&format_url(host)));
            let change = value.map_or(delete, |value| Change::Upsert(create_record(host, value)));
            let contents = blindlist_sources::Contents::new(vec![change], vec![format_url(host).into()]).unwrap();
            let options =
                ManualOptions { lifetime_seconds: convert_lifetime(lifetime), ..create_options(ManualMode::Update) };
            publisher.edit_list(move |sources| Ok(sources.publish_manually(contents, &options)?.0)).unwrap();
        }
        Operation::Replace(ref contents) => {
            publisher.publish_text(format_file(contents), create_options(ManualMode::Replace)).unwrap();
        }
        Operation::UpdateWithBundle(ref bundle, lifetime) => {
            let options =
                ManualOptions { lifetime_seconds: convert_lifetime(lifetime), ..create_options(ManualMode::Update) };
            publisher.publish_text(format_bundle(bundle, now), options).unwrap();
        }
        Operation::ReplaceWithBundle(ref bundle) => {
            publisher.publish_text(format_bundle(bundle, now), create_options(ManualMode::Replace)).unwrap();
        }
        Operation::PublishExport => {
            let contents = create_contents(publisher.list_records().into_iter().map(Change::Upsert).collect());
            let options = create_options(ManualMode::ReplaceWithExport);
            publisher.edit_list(move |sources| Ok(sources.publish_manually(contents, &options)?.0)).unwrap();
        }
        Operation::Rollback { distance, feed } => {
            let name = feed.map(|feed| FEED_NAMES[feed]);
            let has_feed = name.is_none_or(|name| publisher.get_directory().join(name).exists());
            return has_feed.then(|| publisher.restore_version(select_target(history, distance).to_target(), name));
        }
        Operation::Allow { host, lifetime } => {
            let (urls, lifetime_seconds) = ([format_url(host)], convert_lifetime(lifetime));
            publisher.edit_list(move |sources| Ok(sources.allow_urls(&urls, lifetime_seconds)?.0)).unwrap();
        }
        Operation::Disallow(host) => drop(publisher.disallow_url(&format_url(host))),
        Operation::Reset => drop(publisher.edit_list(|sources| sources.reset_to_feeds(SizeOverrides::ALL)).unwrap()),
        Operation::FailOver => publisher.fail_over(),
        Operation::AdvanceClock => publisher.advance_clock(CLOCK_STEP),
    }
    None
}

fn compare_records(publisher: &Publisher, list: &List) -> Result<(), TestCaseError> {
    let records = publisher.list_records();
    let find_value = |index| (0..VALUES.len()).find(|&value| records.contains(&create_record(index, value)));
    let expected = list.hosts.map(|host| host.get_listed_value());
    prop_assert_eq!((std::array::from_fn(find_value), records.len()), (expected, expected.iter().flatten().count()));
    Ok(())
}

fn compare_faults(publisher: &Publisher, list: &List) -> Result<(), TestCaseError> {
    for (name, report) in publisher.watcher.read_report().unwrap().feeds {
        let feed = name.parse::<usize>().ok();
        let hosts =
            list.hosts.iter().filter(|host| feed.map_or(host.feeds == [None; 2], |feed| host.feeds[feed].is_some()));
        let count = hosts.filter(|host| host.is_overridden()).count() as u64;
        let expected = feed.and_then(|feed| list.feeds[feed].get_fault()).or((count > 0).then_some("overridden"));
        let fault = report.fault.as_ref().and_then(|fault| fault.split(':').next());
        prop_assert_eq!((report.overridden_count, fault), (count, expected), "feed {}", name);
    }
    Ok(())
}

/// Expects `report` to name exactly the hosts whose record or decisions differ between `before` and `after`, and at
/// most the allowlisted ones besides.
fn compare_report(report: &RollbackReport, before: &List, after: &List) -> Result<(), TestCaseError> {
    for (index, (before, after)) in before.hosts.iter().zip(&after.hosts).enumerate() {
        let url = format_url(index);
        let names_record = report.undone.values().flat_map(|changes| &changes.entries).any(|entry| entry.url == url);
        prop_assert_eq!(names_record, before.get_listed_value() != after.get_listed_value(), "{}", url);
        if !names_record && !report.omissions.allowlisted.contains(&url) {
            let names_decision = report.decisions.entries.iter().any(|entry| entry.url == url);
            prop_assert_eq!(names_decision, before.get_decisions() != after.get_decisions(), "{}", url);
        }
    }
    Ok(())
}

fn compare_with_model(
    first_list: &Contents,
    first_bundle: &Bundle,
    operations: Vec<Operation>,
) -> Result<(), TestCaseError> {
    let (mut publisher, mut list) = (Publisher::with_capacity(100), List::new(first_list, first_bundle));
    let start = publisher.stop_clock();
    let files = [format_file(first_list), format_bundle(first_bundle, start)];
    publisher.write_first_files(&files[..if first_bundle.is_empty() { 1 } else { 2 }]);
    let (mut lists, mut versions) = (Vec::new(), Vec::new());
    for operation in operations.into_iter().chain((0..MAX_LIFETIME).map(|_| Operation::AdvanceClock)) {
        lists.push(list.clone());
        versions.push(publisher.get_version());
        list.apply_operation(&operation, &lists);
        if let Some(report) = run_operation(&mut publisher, &operation, &versions, start + CLOCK_STEP * list.time) {
            compare_records(&publisher, &list)?;
            compare_report(&report, lists.last().unwrap(), &list)?;
            // It ends the restored decisions that have expired.
            publisher.watcher.poll_directory();
        }
        list.run_timers();
        compare_records(&publisher, &list)?;
        compare_faults(&publisher, &list)?;
    }
    Ok(())
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::with_cases(200) })]

    #[test]
    fn list_equals_the_model_after_every_command(first_list in generate_contents(), operations in vec(generate_operation(), 1..30)) {
        compare_with_model(&first_list, &Bundle::new(), operations)?;
    }

    #[test]
    fn list_equals_the_model_with_published_indicators(first_list in generate_contents(), first_bundle in generate_bundle(), operations in vec(generate_stix_operation(), 1..30)) {
        compare_with_model(&first_list, &first_bundle, operations)?;
    }

    #[test]
    fn list_equals_the_model_after_rollbacks_of_an_allowlisted_entry(first_list in generate_contents(), operations in generate_hidden_rollbacks()) {
        compare_with_model(&first_list, &Bundle::new(), operations)?;
    }
}
