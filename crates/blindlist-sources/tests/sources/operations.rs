//! The precedence of feeds, manual publications and the allowlist.

use std::collections::{BTreeMap, BTreeSet};

use blindlist_sources::{FeedAction, FeedBatch, ManualMode, ParsedFile, PopularHosts, SourceError, Sources, Update};
use blindlist_table::{Change, Geometry, Metadata, Record, Seed, Table, ThreatType};
use blindlist_url::hash_expression;
use proptest::collection::{btree_map, vec};
use proptest::prelude::*;

use crate::harness::{create_bare_target, create_contents, create_options};

/// The threat type of each expression.
type Contents = BTreeMap<String, ThreatType>;

fn create_upserts(contents: &Contents) -> Vec<Change> {
    let create_record = |(expression, threat_type): (&String, &ThreatType)| {
        Record::new(hash_expression(expression), *threat_type, "").unwrap()
    };
    contents.iter().map(create_record).map(Change::Upsert).collect()
}

fn parse_contents(expressions: &str) -> Contents {
    expressions.split_whitespace().map(|expression| (expression.to_owned(), ThreatType::Other)).collect()
}

struct List {
    table: Table,
    metadata: Metadata,
    popular_hosts: PopularHosts,
    /// The changes and metadata changes that the next version will have.
    pending_updates: Vec<(Vec<Change>, Vec<u8>)>,
}

impl List {
    fn new(max_records: u64) -> Self {
        let table = Table::new(Geometry::new(max_records).unwrap(), Seed::default());
        Self {
            table,
            metadata: Metadata::default(),
            popular_hosts: PopularHosts::default(),
            pending_updates: Vec::new(),
        }
    }

    fn open_sources(&self) -> Sources<'_> {
        let mut sources = Sources::open(&self.table, None, &self.metadata, &self.popular_hosts, 0).unwrap();
        for (changes, metadata_changes) in self.pending_updates.clone() {
            sources.apply_operation(|_| Ok((Update { changes, metadata_changes, ..Update::default() }, ()))).unwrap();
        }
        sources
    }

    fn run_query<T>(&self, query: impl FnOnce(&Sources<'_>) -> Result<T, SourceError>) -> Result<T, SourceError> {
        Ok(self.open_sources().apply_operation(|sources| Ok((Update::default(), query(sources)?)))?.1)
    }

    fn apply_operation(
        &mut self,
        operation: impl FnOnce(&Sources<'_>) -> Result<Update, SourceError>,
    ) -> Result<(), SourceError> {
        let update = self.run_query(operation)?;
        self.pending_updates.push((update.changes, update.metadata_changes));
        Ok(())
    }

    /// Saves the pending updates as one version. While it is staged, queries must see the previous one.
    fn save_version(&mut self) {
        let run_queries = |table: &Table, staged| {
            let sources = Sources::open(table, staged, &self.metadata, &self.popular_hosts, 0).unwrap();
            let entries: Vec<_> = (0..12).map(|index| sources.find_sources(&format!("host-{index}.example"))).collect();
            format!("{entries:?} {:?}", sources.count_entries())
        };
        let (update, expected) = (self.open_sources().into_update(), run_queries(&self.table, None));
        let (delta, _) = self.table.compute_delta(update.changes, false).unwrap();
        // A new seed replaces the table instead of patching it.
        let applied = self.table.apply_delta(&delta, &[u8::from(delta.len() > 4); 32]).unwrap();
        assert_eq!(run_queries(&self.table, Some(&applied)), expected);
        self.metadata = self.metadata.apply_changes(&update.metadata_changes).unwrap();
        self.pending_updates.clear();
    }

    /// Returns the names of the refused feeds.
    fn update_feeds(&mut self, create_action: fn(ParsedFile) -> FeedAction, feeds: &[(&str, Contents)]) -> Vec<String> {
        let mut batch = FeedBatch::default();
        for (name, contents) in feeds {
            batch.add_feed(
                name.to_string(),
                create_action(ParsedFile::default()),
                create_contents(create_upserts(contents)),
            );
        }
        let (update, refusals) = self.run_query(|sources| sources.update_feeds(&batch)).unwrap();
        self.apply_operation(|_| Ok(update)).unwrap();
        refusals.into_keys().collect()
    }

    fn set_feed(&mut self, name: &str, expressions: &str) {
        assert_eq!(self.update_feeds(FeedAction::Accept, &[(name, parse_contents(expressions))]), [""; 0]);
    }

    fn publish_manually(&mut self, mode: ManualMode, changes: Vec<Change>) {
        self.apply_operation(|sources| {
            Ok(sources.publish_manually(create_contents(changes), &create_options(mode))?.0)
        })
        .unwrap();
    }

    #[track_caller]
    fn expect_contents(&mut self, expected: &Contents) {
        self.save_version();
        let actual: BTreeSet<_> =
            self.table.iter_records().map(|record| (record.hash(), record.threat_type().unwrap())).collect();
        let hashes = expected.iter().map(|(expression, threat_type)| (hash_expression(expression), *threat_type));
        assert!(actual == hashes.collect(), "expected {expected:?}; the table has {} records", actual.len());
    }

    #[track_caller]
    fn expect_entries(&mut self, expressions: &str) {
        self.expect_contents(&parse_contents(expressions));
    }
}

#[derive(Clone, Debug)]
enum Operation {
    Import(u8, Contents),
    Accept(u8, Contents),
    Remove(u8),
    Allow(String),
    Disallow(String),
    Upsert(String),
    Delete(String),
}

fn generate_operation() -> impl Strategy<Value = Operation> {
    let expression = || (0..12u8).prop_map(|index| format!("host-{index}.example/"));
    let contents = || btree_map(expression(), prop::sample::select(ThreatType::ALL.to_vec()), 1..12);
    prop_oneof![
        5 => (0..3u8, contents()).prop_map(|(feed, contents)| Operation::Import(feed, contents)),
        1 => (0..3u8, contents()).prop_map(|(feed, contents)| Operation::Accept(feed, contents)),
        1 => (0..3u8).prop_map(Operation::Remove),
        1 => expression().prop_map(Operation::Allow),
        1 => expression().prop_map(Operation::Disallow),
        1 => expression().prop_map(Operation::Upsert),
        1 => expression().prop_map(Operation::Delete),
    ]
}

/// Computes the list from all of its sources, without increments.
#[derive(Default)]
struct Model {
    /// The accepted count and the contents of each feed.
    feeds: BTreeMap<u8, (usize, Contents)>,
    /// Whether each entry was published or deleted.
    manual: BTreeMap<String, bool>,
    allowlist: BTreeSet<String>,
    /// The entries that have left the allowlist since their last delete.
    disallowed: BTreeSet<String>,
}

impl Model {
    fn compute_contents(&self) -> Contents {
        let mut entries: Vec<_> = self.feeds.values().flat_map(|(_, contents)| contents.clone()).collect();
        entries.sort_by_key(|entry| std::cmp::Reverse(entry.1));
        entries.extend(self.manual.keys().map(|expression| (expression.clone(), ThreatType::Unwanted)));
        entries.retain(|(expression, _)| {
            !self.allowlist.contains(expression) && self.manual.get(expression) != Some(&false)
        });
        entries.into_iter().collect()
    }

    fn apply_operation(&mut self, list: &mut List, operation: Operation) {
        match operation {
            Operation::Import(feed, contents) => {
                list.update_feeds(FeedAction::Import, &[(&feed.to_string(), contents.clone())]);
                let (accepted_count, kept) = self.feeds.entry(feed).or_default();
                let is_error_response =
                    contents.len() == 1 && *accepted_count > 10 && !contents.keys().any(|key| kept.contains_key(key));
                if is_error_response {
                    return;
                }
                if kept.keys().filter(|key| !contents.contains_key(*key)).count() <= 5
                    && contents.len() + 5 >= *accepted_count
                {
                    kept.clear();
                    *accepted_count = contents.len();
                }
                kept.extend(contents);
            }
            Operation::Accept(feed, contents) => {
                list.update_feeds(FeedAction::Accept, &[(&feed.to_string(), contents.clone())]);
                self.feeds.insert(feed, (contents.len(), contents));
            }
            Operation::Remove(feed) => {
                list.update_feeds(|_| FeedAction::Remove, &[(&feed.to_string(), Contents::new())]);
                self.feeds.remove(&feed);
            }
            Operation::Allow(url) => {
                list.apply_operation(|sources| Ok(sources.allow_urls(std::slice::from_ref(&url), None)?.0)).unwrap();
                self.allowlist.insert(url);
            }
            Operation::Disallow(url) => {
                let result = list.apply_operation(|sources| sources.disallow_urls(std::slice::from_ref(&url)));
                let is_allowlisted = self.allowlist.remove(&url);
                self.disallowed.extend(is_allowlisted.then(|| url.clone()));
                let ends_delete = self.manual.get(&url) == Some(&false) && !self.disallowed.contains(&url);
                assert_eq!(result.is_ok(), is_allowlisted || ends_delete);
                self.manual.retain(|expression, _| !ends_delete || *expression != url);
            }
            Operation::Upsert(url) => {
                list.publish_manually(
                    ManualMode::Update,
                    create_upserts(&[(url.clone(), ThreatType::Unwanted)].into()),
                );
                self.manual.insert(url, true);
            }
            Operation::Delete(url) => {
                list.publish_manually(ManualMode::Update, vec![Change::Delete(hash_expression(&url))]);
                self.disallowed.remove(&url);
                self.manual.insert(url, false);
            }
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..ProptestConfig::with_cases(48) })]

    #[test]
    fn list_equals_a_model_after_every_version(operations in vec(generate_operation(), 1..30)) {
        for operations_per_version in [1, 4] {
            let (mut list, mut model) = (List::new(100), Model::default());
            for operations in operations.chunks(operations_per_version) {
                operations.iter().for_each(|operation| model.apply_operation(&mut list, operation.clone()));
                list.expect_contents(&model.compute_contents());
                assert_eq!(list.run_query(|sources| sources.count_entries()).unwrap().unattributed, 0);
            }
        }
    }
}

#[test]
fn rollback_lasts_until_the_feeds_agree_or_are_reset() {
    let mut list = List::new(100);
    list.set_feed("feed", "kept.test/ bad-1.test/ bad-2.test/");
    let target = create_bare_target("kept.test\nold-1.test\nold-2.test\n");
    list.apply_operation(|sources| Ok(sources.restore_version(&target, true)?.0)).unwrap();
    list.set_feed("feed", "kept.test/ bad-1.test/ bad-2.test/ new.test/");
    list.expect_entries("kept.test/ old-1.test/ old-2.test/ new.test/");
    list.set_feed("feed", "old-1.test/ bad-2.test/");
    list.set_feed("feed", "bad-1.test/ bad-2.test/");
    list.expect_entries("bad-1.test/ old-2.test/");

    list.publish_manually(ManualMode::Update, create_upserts(&parse_contents("manual.test/")));
    list.apply_operation(|sources| sources.reset_to_feeds(Default::default())).unwrap();
    list.expect_entries("bad-1.test/ bad-2.test/ manual.test/");
}

#[test]
fn replacement_keeps_its_own_entries_and_leaves_the_others_to_their_feeds() {
    let mut list = List::new(100);
    list.set_feed("feed", "shared.test/ omitted.test/");
    list.publish_manually(ManualMode::Replace, create_upserts(&parse_contents("shared.test/ own.test/")));
    list.set_feed("feed", "omitted.test/ own.test/");
    list.set_feed("feed", "omitted.test/");
    list.expect_entries("own.test/");
}

#[test]
fn unattributed_record_stays_until_a_feed_lists_and_drops_it() {
    let mut list = List::new(100);
    let changes = create_upserts(&parse_contents("seed-1.test/ seed-2.test/"));
    list.apply_operation(|_| Ok(Update { changes, ..Update::default() })).unwrap();
    list.save_version();
    list.set_feed("feed", "seed-1.test/");
    assert_eq!(list.run_query(|sources| sources.count_entries()).unwrap().unattributed, 1);
    list.set_feed("feed", "new.test/");
    list.expect_entries("seed-2.test/ new.test/");
}

#[test]
fn feed_that_overfills_the_list_is_refused_alone() {
    let mut list = List::new(4);
    list.set_feed("large", "a.test/");
    let feeds = [("large", parse_contents("b.test/ c.test/ d.test/ e.test/")), ("small", parse_contents("f.test/"))];
    assert_eq!(list.update_feeds(FeedAction::Import, &feeds), ["large"]);
    list.expect_entries("a.test/ f.test/");
}

#[test]
fn manual_entry_without_a_threat_type_takes_that_of_a_feed() {
    let (mut list, contents) = (List::new(100), Contents::from([("a.test/".to_owned(), ThreatType::Malware)]));
    list.update_feeds(FeedAction::Import, &[("feed", contents.clone())]);
    list.publish_manually(ManualMode::Update, create_upserts(&parse_contents("a.test/")));
    list.expect_contents(&contents);
}

#[test]
fn removal_of_a_damaged_record_makes_the_publisher_verify_it() {
    let hash = hash_expression("a.test/");
    let removals: [&dyn Fn(&mut List); 3] = [
        &|list| list.set_feed("feed", "b.test/"),
        &|list| list.publish_manually(ManualMode::Update, vec![Change::Delete(hash)]),
        &|list| list.publish_manually(ManualMode::Replace, create_upserts(&parse_contents("b.test/"))),
    ];
    for (index, remove_record) in removals.into_iter().enumerate() {
        let mut list = List::new(100);
        list.set_feed("feed", "a.test/ b.test/");
        list.save_version();
        list.table.flip_record_bit(&hash, 160);
        remove_record(&mut list);
        let update = list.open_sources().into_update();
        assert!(!list.table.verify_candidate_rows(&update.changes), "index={index}");
    }
    let list = List::new(100);
    let sources = list.open_sources();
    sources.publish_manually(Default::default(), &create_options(ManualMode::Replace)).unwrap();
    assert!(sources.into_update().reads_whole_table);
}
