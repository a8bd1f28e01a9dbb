//! Random commands, feed changes and restarts against a model of the rules in `docs/feeds.md`.

use std::collections::BTreeMap;

use blindlist_sources::{ManualMode, ManualOptions, SizeOverrides, SourceError, Sources, Update};
use blindlist_table::{Change, Record, ThreatType};
use blindlist_url::hash_expression;
use proptest::collection::{btree_map, vec};
use proptest::prelude::*;

use crate::harness::{Publisher, Version, create_contents, create_options};

const HOST_COUNT: usize = 4;
/// In ascending specificity. The last detail is too long to be repeated in the feed state.
const VALUES: [(ThreatType, &str); 4] = [
    (ThreatType::Other, ""),
    (ThreatType::Other, "ticket 17"),
    (ThreatType::Phishing, ""),
    (ThreatType::Malware, "a detail that is longer than thirty-two bytes"),
];

/// The index into [`VALUES`] for each host index.
type Contents = BTreeMap<usize, usize>;

fn format_url(host_index: usize) -> String {
    format!("host-{host_index}.example/")
}

fn create_record(host_index: usize, value: usize) -> Record {
    Record::new(hash_expression(&format_url(host_index)), VALUES[value].0, VALUES[value].1).unwrap()
}

fn create_upserts(contents: &Contents) -> Vec<Change> {
    let mut changes: Vec<_> =
        contents.iter().map(|(&index, &value)| Change::Upsert(create_record(index, value))).collect();
    changes.sort_by_key(Change::hash);
    changes
}

#[derive(Clone, Debug)]
enum Operation {
    WriteFeed(usize, Contents),
    Update(usize, Option<usize>),
    Replace(Contents),
    Rollback(prop::sample::Index),
    Allow(usize),
    Disallow(usize),
    Reset,
    Restart,
}

fn generate_contents() -> impl Strategy<Value = Contents> {
    btree_map(0..HOST_COUNT, 0..VALUES.len(), 1..HOST_COUNT)
}

fn generate_operation() -> impl Strategy<Value = Operation> {
    prop_oneof![
        5 => (0..2usize, generate_contents()).prop_map(|(feed, contents)| Operation::WriteFeed(feed, contents)),
        3 => (0..HOST_COUNT, prop::option::of(0..VALUES.len())).prop_map(|(index, value)| Operation::Update(index, value)),
        2 => generate_contents().prop_map(Operation::Replace),
        3 => any::<prop::sample::Index>().prop_map(Operation::Rollback),
        2 => (0..HOST_COUNT).prop_map(Operation::Allow),
        3 => (0..HOST_COUNT).prop_map(Operation::Disallow),
        1 => Just(Operation::Reset),
        1 => Just(Operation::Restart),
    ]
}

/// Returns operations with rollbacks before and while host 0 is allowlisted, which few random sequences have.
fn generate_hidden_rollbacks() -> impl Strategy<Value = Vec<Operation>> {
    let generate_rollbacks = || vec(any::<prop::sample::Index>().prop_map(Operation::Rollback), 1..3);
    (vec(generate_operation(), 1..8), generate_rollbacks(), generate_rollbacks()).prop_map(|(start, before, during)| {
        [start, before, vec![Operation::Allow(0)], during, vec![Operation::Disallow(0)]].concat()
    })
}

#[derive(Clone, Copy, Default)]
struct HostModel {
    feeds: [Option<usize>; 2],
    first_list: Option<usize>,
    replacement: Option<usize>,
    update: Option<Option<usize>>,
    temporary: Option<Option<usize>>,
    is_allowlisted: bool,
    is_delete_retained: bool,
}

impl HostModel {
    fn get_permanent_value(&self) -> Option<usize> {
        let from_feeds = self.feeds[0].max(self.feeds[1]);
        match self.update.or(self.replacement.map(Some)) {
            Some(Some(0)) if from_feeds >= Some(2) => from_feeds,
            Some(value) => value,
            None => from_feeds.or(self.first_list),
        }
    }

    fn get_listed_value(&self) -> Option<usize> {
        self.temporary.unwrap_or(self.get_permanent_value()).filter(|_| !self.is_allowlisted)
    }

    fn apply_operation(&mut self, index: usize, operation: &Operation, history: &[Snapshot]) {
        match operation {
            Operation::WriteFeed(feed, contents) => {
                let (old, new) = (self.feeds[*feed], contents.get(&index).copied());
                if old != new && (old.is_none() || self.temporary != Some(None)) {
                    (self.temporary, self.first_list) = (None, None);
                }
                self.feeds[*feed] = new;
            }
            Operation::Update(host, value) if *host == index => {
                (self.update, self.temporary, self.replacement, self.first_list) = (Some(*value), None, None, None);
                self.is_delete_retained = false;
            }
            Operation::Replace(contents) => {
                let value = contents.get(&index).copied();
                let is_removal = value.is_none() && (self.get_listed_value().is_some() || self.temporary.is_some());
                (self.temporary, self.first_list) = (is_removal.then_some(None), None);
                self.update = self.update.filter(|old| old.is_some() == value.is_some()).map(|_| value);
                self.replacement = value.filter(|_| self.update.is_none() && self.feeds == [None; 2]);
            }
            Operation::Rollback(target) => {
                let old = target.get(history).0[index];
                let stays_hidden = self.is_allowlisted && old.get_listed_value().is_none();
                let first_list = old.first_list.filter(|_| self.feeds == [None; 2]);
                // A removal lasts, unless the rollback restores a record that no feed supplies.
                let own_value = old.temporary.or(old.update).unwrap_or(old.replacement.or(first_list));
                let removal = self.temporary.filter(|value| value.is_none() && own_value.is_none());
                let temporary = if stays_hidden { removal.or(old.temporary) } else { Some(old.get_listed_value()) };
                *self = Self {
                    feeds: self.feeds,
                    is_allowlisted: self.is_allowlisted,
                    is_delete_retained: self.is_delete_retained,
                    temporary,
                    first_list,
                    ..old
                };
            }
            Operation::Allow(host) if *host == index => self.is_allowlisted = true,
            Operation::Disallow(host) if *host == index && self.is_allowlisted => {
                (self.is_allowlisted, self.is_delete_retained) = (false, true)
            }
            Operation::Disallow(host) if *host == index && !self.is_delete_retained => {
                (self.update, self.temporary) =
                    (self.update.filter(Option::is_some), self.temporary.filter(Option::is_some));
            }
            Operation::Reset => {
                let has_feed = history.last().unwrap().0.iter().any(|host| host.feeds != [None; 2]);
                (self.temporary, self.first_list) = (None, self.first_list.filter(|_| !has_feed));
            }
            _ => {}
        }
        self.temporary = self.temporary.filter(|value| *value != self.get_permanent_value());
        self.is_delete_retained &= self.update == Some(None) || self.temporary == Some(None);
    }
}

type Snapshot = ([HostModel; HOST_COUNT], Version);

/// A refusal changes nothing, which the comparison with the model checks.
fn submit_edit(publisher: &Publisher, edit: impl FnOnce(&Sources<'_>) -> Result<Update, SourceError> + Send + 'static) {
    let _ = publisher.edit_list(edit);
}

fn run_operation(publisher: &mut Publisher, operation: Operation, history: &[Snapshot]) {
    let publish_changes = |changes, options: ManualOptions| {
        submit_edit(publisher, move |sources| Ok(sources.publish_manually(create_contents(changes), &options)?.0));
    };
    match operation {
        Operation::WriteFeed(feed, contents) => {
            let format_line = |(index, value): (usize, usize)| {
                let (url, (threat_type, detail)) = (format_url(index), VALUES[value]);
                format!("{}\n", serde_json::json!({ "url": url, "threat_type": threat_type, "detail": detail }))
            };
            let fault =
                publisher.update_feed(&feed.to_string(), String::from_iter(contents.into_iter().map(format_line)));
            assert!(["ok", "overridden"].contains(&fault.as_str()), "{fault}");
        }
        Operation::Update(index, value) => {
            let delete = Change::Delete(hash_expression(&format_url(index)));
            let change = value.map_or(delete, |value| Change::Upsert(create_record(index, value)));
            publish_changes(vec![change], create_options(ManualMode::Update));
        }
        Operation::Replace(contents) => {
            // The model has no guard, which refuses a list of only allowlisted entries.
            publish_changes(
                create_upserts(&contents),
                ManualOptions { size_overrides: SizeOverrides::ALL, ..create_options(ManualMode::Replace) },
            );
        }
        Operation::Rollback(target) => drop(publisher.restore_version(target.get(history).1.to_target(), None)),
        Operation::Allow(index) => drop(publisher.allow_urls(&[&format_url(index)]).unwrap()),
        Operation::Disallow(index) => {
            submit_edit(publisher, move |sources| sources.disallow_urls(&[format_url(index)]))
        }
        Operation::Reset => submit_edit(publisher, |sources| sources.reset_to_feeds(Default::default())),
        Operation::Restart => {
            publisher.fail_over();
        }
    }
}

fn compare_with_model(first_list: &Contents, operations: Vec<Operation>) -> Result<(), TestCaseError> {
    let (mut publisher, changes) = (Publisher::with_capacity(100), create_upserts(first_list));
    submit_edit(&publisher, |_| Ok(Update { changes, ..Update::default() }));
    let create_host = |index| HostModel { first_list: first_list.get(&index).copied(), ..HostModel::default() };
    let (mut hosts, mut history) = (std::array::from_fn(create_host), Vec::new());
    let is_empty = |hosts: &[HostModel]| hosts.iter().all(|host| host.get_listed_value().is_none());
    for operation in operations {
        let previous_hosts = hosts;
        history.push((hosts, publisher.get_version()));
        hosts.iter_mut().enumerate().for_each(|(index, host)| host.apply_operation(index, &operation, &history));
        // The guard refuses a reset that empties the list.
        if matches!(operation, Operation::Reset) && is_empty(&hosts) && !is_empty(&previous_hosts) {
            hosts = previous_hosts;
        }
        run_operation(&mut publisher, operation, &history);
        let expected = (0..HOST_COUNT).filter_map(|index| Some(create_record(index, hosts[index].get_listed_value()?)));
        prop_assert_eq!(publisher.list_records(), expected.collect());
        for (name, report) in publisher.watcher.read_report().unwrap().feeds {
            let has_feed = |host: &HostModel| {
                name.parse().map_or(host.feeds == [None; 2], |feed: usize| host.feeds[feed].is_some())
            };
            let count =
                hosts.iter().filter(|host| host.temporary.is_some() && !host.is_allowlisted && has_feed(host)).count();
            prop_assert_eq!((report.overridden_count, report.fault.is_some()), (count as u64, count > 0));
        }
    }
    Ok(())
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::with_cases(200) })]

    #[test]
    fn list_equals_the_model_after_every_command(first_list in generate_contents(), operations in vec(generate_operation(), 1..30)) {
        compare_with_model(&first_list, operations)?;
    }

    #[test]
    fn list_equals_the_model_after_rollbacks_of_an_allowlisted_entry(first_list in generate_contents(), operations in generate_hidden_rollbacks()) {
        compare_with_model(&first_list, operations)?;
    }
}

#[test]
fn entry_that_covers_only_the_requested_path_of_an_allowlisted_url_is_held() {
    let publisher = Publisher::new();
    publisher.allow_urls(&["https://shop.example/go/..%2Fcart"]).unwrap();
    publisher.update_feed("feed", "a.example\nshop.example/go/\n");
    publisher.expect_list("a.example\n");
}

#[test]
fn repeated_removal_from_the_allowlist_keeps_a_delete_until_it_is_published_again() {
    for mode in [ManualMode::Update, ManualMode::Replace] {
        let publisher = Publisher::new();
        publisher.update_feed("feed", "a.example\nb.example\n");
        let delete_entry = || {
            let changes = vec![Change::Delete(hash_expression("a.example/"))];
            submit_edit(&publisher, |sources| {
                Ok(sources.publish_manually(create_contents(changes), &create_options(ManualMode::Update))?.0)
            });
        };
        let disallow_entry = || submit_edit(&publisher, |sources| sources.disallow_urls(&["a.example".into()]));
        if mode == ManualMode::Update {
            delete_entry();
        } else {
            publisher.publish_text("b.example\n", create_options(mode)).unwrap();
        }
        publisher.allow_urls(&["a.example"]).unwrap();
        for _ in 0..3 {
            disallow_entry();
            publisher.expect_list("b.example\n");
        }
        delete_entry();
        disallow_entry();
        publisher.expect_list("a.example\nb.example\n");
    }
}

#[test]
fn accepted_popular_site_returns_when_it_leaves_the_allowlist() {
    let publisher = Publisher::new();
    publisher.update_feed("feed", "bit.ly\n");
    submit_edit(&publisher, |sources| sources.accept_entry("bit.ly"));
    publisher.allow_urls(&["bit.ly"]).unwrap();
    submit_edit(&publisher, |sources| sources.disallow_urls(&["bit.ly".into()]));
    publisher.expect_list("bit.ly\n");
}

#[test]
fn manual_changes_from_before_the_feed_directory_outlast_feeds_and_reset() {
    let publisher = Publisher::new();
    for (text, mode) in
        [("a.example\n", ManualMode::Replace), ("op,url\nupsert,b.example\ndelete,c.example\n", ManualMode::Update)]
    {
        publisher.publish_text(text, ManualOptions { has_feed_directory: false, ..create_options(mode) }).unwrap();
    }
    publisher.update_feed("feed", "c.example\nd.example\n");
    submit_edit(&publisher, |sources| sources.reset_to_feeds(Default::default()));
    publisher.expect_list("a.example\nb.example\nd.example\n");
}
