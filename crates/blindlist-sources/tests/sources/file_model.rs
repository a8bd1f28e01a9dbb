//! Random files, cuts, old copies, delays, failovers and commands against a model of the rules in `docs/feeds.md`.
//!
//! The model holds sets of text, and computes the whole list after each step. `entry_model` has the precedence of
//! replacements and of rollbacks of the whole list, and `takeover_model` checks that no takeover imports an old copy.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::time::Duration;

use blindlist_sources::{EditContext, ManualMode};
use blindlist_table::RecordKind;
use blindlist_url::hash_expression;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select, subsequence};

use crate::harness::{Publisher, Version, create_options};

/// A plain list, and an Adblock list with hosts and exceptions.
const FEED_NAMES: [&str; 2] = ["plain", "adblock"];
const EXCEPTIONS: [&str; 2] = ["h0.example/d/", "h1.example/d/"];
/// Steps of the clock, of which three reach `removal_delay`.
const CLOCK_STEP: Duration = Duration::from_mins(25);

type Texts = BTreeSet<String>;

fn list_entries(feed_index: usize) -> Vec<String> {
    let paths = EXCEPTIONS.into_iter().chain(["h0.example/d/kit", "www.h0.example/"]).filter(|_| feed_index == 0);
    paths.map(String::from).chain((0..14).map(|index| format!("h{index}.example/"))).collect()
}

/// Returns whether `entry` lists the URL `url`.
fn covers_url(entry: &str, url: &str) -> bool {
    let is_prefix = |url: &str| url == entry || (entry.ends_with('/') && url.starts_with(entry));
    is_prefix(url) || url.strip_prefix("www.").is_some_and(is_prefix)
}

#[derive(Clone, Debug, PartialEq)]
struct File {
    entries: Vec<String>,
    exceptions: Texts,
    is_terminated: bool,
    day: u64,
}

impl File {
    fn format_text(&self, feed_index: usize) -> String {
        let format_entry = |entry: &String| {
            if feed_index == 0 { entry.clone() } else { format!("||{}^", entry.trim_end_matches('/')) }
        };
        let lines: Vec<_> = self
            .exceptions
            .iter()
            .map(|text| format!("@@||{text}"))
            .chain(self.entries.iter().map(format_entry))
            .collect();
        lines.join("\n") + if self.is_terminated { "\n" } else { "" }
    }

    fn get_contents(&self) -> (Texts, Texts) {
        let is_covered = |text: &&String| self.entries.iter().any(|entry| covers_url(entry, text));
        (self.entries.iter().cloned().collect(), self.exceptions.iter().filter(is_covered).cloned().collect())
    }
}

#[derive(Clone, Debug)]
enum Operation {
    /// The feed, its new file, and whether a publisher runs meanwhile. The file's day is relative to the previous step's.
    Write(usize, File, bool),
    /// Downloads the feed's file again, up to a line and perhaps without its terminator.
    Cut(usize, Index, bool),
    DeleteFile(usize),
    AdvanceClock,
    Restart,
    /// A new publisher leads.
    FailOver,
    ElectStandby,
    /// The leader polls, and the standby takes over after the feed has got the file.
    DeliverDuringTakeover(usize, File),
    /// Writes an earlier file of the feed with a new time, before the next poll.
    RestoreCopy(usize, Index),
    Accept(usize),
    RollBackFeed(usize, Index),
    Update(String, bool),
    Allow(String),
    Disallow(String),
}

fn generate_file(feed_index: usize) -> impl Strategy<Value = File> {
    let entries = subsequence(list_entries(feed_index), 1..=14).prop_shuffle();
    let exceptions = subsequence(EXCEPTIONS.to_vec(), 0..=2 * feed_index);
    (entries, exceptions, prop::bool::weighted(0.8), select(vec![0, 6, 6, 6, 6])).prop_map(
        |(entries, exceptions, is_terminated, day)| File {
            entries,
            exceptions: exceptions.into_iter().map(String::from).collect(),
            is_terminated,
            day,
        },
    )
}

fn generate_operation() -> impl Strategy<Value = Operation> {
    let url = || select(list_entries(0)[..7].to_vec());
    let file = || (0..2usize).prop_flat_map(|index| (Just(index), generate_file(index), prop::bool::weighted(0.8)));
    prop_oneof![
        10 => file().prop_map(|(index, file, is_polled)| Operation::Write(index, file, is_polled)),
        4 => (0..2usize, any::<Index>(), any::<bool>()).prop_map(|(feed, line, is_terminated)| Operation::Cut(feed, line, is_terminated)),
        1 => (0..2usize).prop_map(Operation::DeleteFile),
        10 => Just(Operation::AdvanceClock),
        1 => Just(Operation::Restart),
        3 => Just(Operation::FailOver),
        4 => Just(Operation::ElectStandby),
        3 => file().prop_map(|(index, file, _)| Operation::DeliverDuringTakeover(index, file)),
        3 => (0..2usize, any::<Index>()).prop_map(|(feed, file)| Operation::RestoreCopy(feed, file)),
        3 => (0..2usize).prop_map(Operation::Accept),
        1 => (0..2usize, any::<Index>()).prop_map(|(feed, version)| Operation::RollBackFeed(feed, version)),
        2 => (url(), any::<bool>()).prop_map(|(url, is_upsert)| Operation::Update(url, is_upsert)),
        2 => url().prop_map(Operation::Allow),
        2 => url().prop_map(Operation::Disallow),
    ]
}

#[derive(Clone, Default)]
struct FeedModel {
    exists: bool,
    entries: Texts,
    exceptions: Texts,
    /// The last imported contents, and the clock step at which they first were.
    imported: Option<((Texts, Texts), u64)>,
    /// The clock step since which every file has lacked an entry or exception, or had it as a new unterminated line.
    delayed: BTreeMap<String, u64>,
    /// The text of each file that has applied, with the newest last.
    applied_texts: Vec<String>,
    last_entry: Option<String>,
    applied_count: usize,
    /// The latest day of any imported file, of a terminated one that was applied, and of one that has lost an entry.
    latest_day: u64,
    applied_day: u64,
    superseded_day: u64,
    importer: Option<u64>,
    is_rolled_back: bool,
}

impl FeedModel {
    fn apply_file(&mut self, file: &File) {
        (self.entries, self.exceptions) = file.get_contents();
        (self.last_entry, self.applied_count) = (file.entries.last().cloned(), file.entries.len());
        self.applied_texts.retain(|text| *text != file.format_text(0));
        self.applied_texts.push(file.format_text(0));
    }

    fn record_file(&mut self, file: &File, clock: u64, publisher: u64) -> u64 {
        self.delayed.clear();
        self.imported.take_if(|(contents, _)| *contents != file.get_contents());
        (self.exists, self.importer, self.latest_day) = (true, Some(publisher), self.latest_day.max(file.day));
        self.imported.get_or_insert((file.get_contents(), clock)).1
    }

    fn import_file(&mut self, file: &File, is_inherited: bool, clock: u64, publisher: u64) {
        let (mut entries, exceptions) = file.get_contents();
        let previous = self.delayed.clone();
        let missing_count = self.entries.difference(&entries).count() + self.exceptions.difference(&exceptions).count();
        let has_last_entry = self.last_entry.as_ref().is_some_and(|entry| entries.contains(entry));
        let is_complete = file.is_terminated && (has_last_entry || missing_count <= 5);
        let is_changed = self.imported.as_ref().is_none_or(|(contents, _)| *contents != file.get_contents());
        let is_continuation = is_complete
            && missing_count == 0
            && file.entries.last() != self.last_entry.as_ref()
            && file.day > self.superseded_day;
        let is_old = !is_continuation && file.day < if is_complete { self.applied_day } else { self.latest_day };
        let is_copy =
            missing_count > 5 && self.applied_texts.iter().rev().skip(2).any(|text| *text == file.format_text(0));
        if self.is_rolled_back || (is_changed && (is_old || is_copy || is_inherited)) {
            return;
        }
        let is_due = clock >= self.record_file(file, clock, publisher) + 3;
        let is_shrunk = entries.len() + 5 < self.applied_count;
        if entries.len() == 1 && self.applied_count > 10 && entries.is_disjoint(&self.entries) {
            return;
        }
        if (is_complete || is_due) && !is_shrunk {
            if file.is_terminated {
                self.superseded_day = if missing_count > 0 { self.applied_day } else { self.superseded_day };
                self.applied_day = self.applied_day.max(file.day);
            }
            return self.apply_file(file);
        }
        let last_line = file.entries.last().filter(|entry| !file.is_terminated && !self.entries.contains(*entry));
        let changes = self.entries.difference(&entries).chain(self.exceptions.difference(&exceptions)).chain(last_line);
        let changes = changes.filter(|_| !is_shrunk).map(|text| (text.clone(), *previous.get(text).unwrap_or(&clock)));
        let due: BTreeMap<_, _>;
        (due, self.delayed) = changes.partition(|(_, start)| clock >= start + 3);
        entries.retain(|entry| Some(entry) != last_line || due.contains_key(entry));
        for (known, stated) in [(&mut self.entries, entries), (&mut self.exceptions, exceptions)] {
            known.retain(|text| !due.contains_key(text));
            known.extend(stated);
        }
        if !is_shrunk && (self.delayed.is_empty() || !due.is_empty()) {
            self.applied_count = file.entries.len();
        }
    }
}

#[derive(Default)]
struct Model {
    feeds: [FeedModel; 2],
    /// Each file, and whether it is unchanged since the publisher started.
    files: [Option<(File, bool)>; 2],
    /// Whether each entry was published or deleted, and whether `allow --remove` has kept the delete.
    manual: BTreeMap<String, (bool, bool)>,
    allowlist: Texts,
    clock: u64,
    publisher: u64,
    standby: u64,
    written_files: [Vec<File>; 2],
}

impl Model {
    fn poll_files(&mut self) {
        let is_foreign = |feed: &FeedModel| feed.importer.is_some_and(|importer| importer != self.publisher);
        let predecessor = self.feeds.iter().find(|feed| feed.exists && is_foreign(feed)).and_then(|feed| feed.importer);
        for (feed, file) in self.feeds.iter_mut().zip(&self.files) {
            if let Some((file, is_initial)) = file {
                feed.importer = feed.importer.or(predecessor.filter(|_| *is_initial));
                feed.import_file(file, *is_initial && is_foreign(feed), self.clock, self.publisher);
            }
        }
    }

    fn start_term(&mut self, publisher: &mut Publisher, operation: &Operation) {
        for (index, file) in self.files.iter_mut().enumerate() {
            let Some((file, is_initial)) = file else { continue };
            *is_initial = true;
            if !matches!(operation, Operation::Restart) {
                // Another host has the file with another inode.
                publisher.write_dated_file(FEED_NAMES[index], file.format_text(index), file.day);
            }
        }
        match operation {
            Operation::FailOver => {
                self.publisher = self.publisher.max(self.standby) + 1;
                publisher.fail_over();
            }
            Operation::ElectStandby => {
                std::mem::swap(&mut self.publisher, &mut self.standby);
                publisher.elect_standby();
            }
            _ => return publisher.restart_watcher(),
        }
        // A new leader polls. The next poll may complete a file of which this one has applied the due removals.
        self.poll_files();
    }

    fn compute_listed_entries(&self) -> Texts {
        let stated = self.feeds.iter().flat_map(|feed| &feed.entries).chain(self.manual.keys());
        let is_listed =
            |entry: &&String| !self.allowlist.contains(*entry) && self.manual.get(*entry).is_none_or(|manual| manual.0);
        stated.filter(is_listed).cloned().collect()
    }

    fn compute_exceptions(&self) -> Texts {
        let listed = self.compute_listed_entries();
        let has_other_source =
            |entry: &String| self.feeds[0].entries.contains(entry) || self.manual.contains_key(entry);
        let is_effective = |url: &&String| {
            let covering: Vec<_> = listed.iter().filter(|entry| covers_url(entry, url)).collect();
            let is_permitted = self.allowlist.contains(*url) || !covering.iter().any(|entry| has_other_source(entry));
            !covering.is_empty() && !listed.contains(*url) && is_permitted
        };
        self.allowlist.iter().chain(&self.feeds[1].exceptions).filter(is_effective).cloned().collect()
    }

    fn accept_feed(&mut self, publisher: &Publisher, index: usize) {
        let (feed, file) = (&mut self.feeds[index], self.files[index].as_ref());
        let result = publisher.watcher.accept_feed(FEED_NAMES[index], EditContext::default());
        assert_eq!(result.is_ok(), feed.exists || file.is_some(), "{result:?}");
        if let Some((file, _)) = file {
            (feed.latest_day, feed.applied_day, feed.superseded_day) = (0, file.day, file.day);
            feed.is_rolled_back = false;
            feed.record_file(file, self.clock, self.publisher);
            feed.apply_file(file);
        } else {
            let (latest_day, importer) =
                (feed.latest_day, if feed.exists { Some(self.publisher) } else { feed.importer });
            *feed = FeedModel {
                latest_day,
                applied_day: latest_day,
                superseded_day: latest_day,
                importer,
                ..FeedModel::default()
            };
        }
    }

    /// Applies `operation` to the model and to `publisher`, and returns whether a poll follows.
    fn apply_operation(
        &mut self,
        publisher: &mut Publisher,
        operation: Operation,
        history: &[([FeedModel; 2], Version)],
    ) -> bool {
        let day = 2 * history.len() as u64;
        match operation {
            Operation::Write(index, mut file, is_polled) => {
                file.day += day;
                publisher.write_dated_file(FEED_NAMES[index], file.format_text(index), file.day);
                self.written_files[index].push(file.clone());
                self.files[index] = Some((file, false));
                return is_polled;
            }
            Operation::Cut(index, line, is_terminated) => {
                let Some((mut file, _)) = self.files[index].clone() else { return true };
                file.entries.truncate(line.index(file.entries.len()) + 1);
                let file = File { is_terminated, day: 6, ..file };
                return self.apply_operation(publisher, Operation::Write(index, file, true), history);
            }
            Operation::DeleteFile(index) => {
                self.files[index] = None;
                let _ = fs::remove_file(publisher.get_directory().join(FEED_NAMES[index]));
            }
            Operation::AdvanceClock => {
                self.clock += 1;
                publisher.advance_clock(CLOCK_STEP);
                self.poll_files();
            }
            Operation::Restart | Operation::FailOver | Operation::ElectStandby => {
                self.start_term(publisher, &operation)
            }
            Operation::DeliverDuringTakeover(index, file) => {
                publisher.watcher.poll_directory();
                self.poll_files();
                for step in [Operation::Write(index, file, false), Operation::ElectStandby] {
                    self.apply_operation(publisher, step, history);
                }
            }
            Operation::RestoreCopy(index, file) if !self.written_files[index].is_empty() => {
                let file = File { day: 6, ..file.get(&self.written_files[index]).clone() };
                return self.apply_operation(publisher, Operation::Write(index, file, false), history);
            }
            Operation::Accept(index) => self.accept_feed(publisher, index),
            Operation::RollBackFeed(index, version) if self.feeds[index].exists => {
                let ((feeds, version), feed) = (version.get(history), &mut self.feeds[index]);
                publisher.restore_version(version.to_target(), Some(FEED_NAMES[index]));
                (feed.entries, feed.exceptions) = (feeds[index].entries.clone(), feeds[index].exceptions.clone());
                feed.is_rolled_back = true;
            }
            Operation::RollBackFeed(..) | Operation::RestoreCopy(..) => {}
            Operation::Update(url, is_upsert) => {
                let text = format!("op,url\n{},{url}\n", if is_upsert { "upsert" } else { "delete" });
                publisher.publish_text(text, create_options(ManualMode::Update)).unwrap();
                self.manual.insert(url, (is_upsert, false));
            }
            Operation::Allow(url) => {
                let has_listed_variant = self.compute_listed_entries().contains(&format!("www.{url}"));
                assert_eq!(publisher.allow_urls(&[&url]).is_err(), has_listed_variant);
                self.allowlist.extend((!has_listed_variant).then_some(url));
            }
            Operation::Disallow(url) => {
                let is_allowlisted = self.allowlist.remove(&url);
                let ends_delete = !is_allowlisted && self.manual.get(&url) == Some(&(false, false));
                assert_eq!(publisher.disallow_url(&url).is_ok(), is_allowlisted || ends_delete);
                self.manual.entry(url.clone()).and_modify(|manual| manual.1 |= is_allowlisted);
                self.manual.retain(|entry, _| !ends_delete || *entry != url);
            }
        }
        true
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::with_cases(150) })]

    #[test]
    fn list_equals_the_model_after_every_file_failover_and_command(operations in vec(generate_operation(), 1..60)) {
        let (mut publisher, mut model, mut history) = (Publisher::with_capacity(100), Model { standby: 1, ..Model::default() }, Vec::new());
        // `succession_model` has the imports after the silence of an importer.
        publisher.timing.claim_timeout = Duration::MAX;
        publisher.watcher.poll_directory();
        model.poll_files();
        for operation in operations {
            history.push((model.feeds.clone(), publisher.get_version()));
            if !model.apply_operation(&mut publisher, operation, &history) {
                continue;
            }
            publisher.watcher.poll_directory();
            model.poll_files();
            let (listed, exceptions) = (model.compute_listed_entries(), model.compute_exceptions());
            let find_text = |hash| list_entries(0).into_iter().find(|text| hash_expression(text) == hash).unwrap();
            let records = publisher.list_records().into_iter();
            let actual: BTreeSet<_> = records.map(|record| (find_text(record.hash()), record.kind() == RecordKind::Exception)).collect();
            let expected = listed.iter().map(|text| (text.clone(), false)).chain(exceptions.into_iter().map(|text| (text, true)));
            prop_assert_eq!(actual, expected.collect());
            let narrower = listed.iter().filter(|entry| covers_url("h0.example/", entry) && *entry != "h0.example/");
            prop_assert_eq!(publisher.find_narrower_entries(&["h0.example"]), (Vec::from_iter(narrower.cloned()).join(" "), 0));
            // A feed that differs from its file has a fault.
            for (name, (feed, file)) in FEED_NAMES.into_iter().zip(model.feeds.iter().zip(&model.files)) {
                let contents = file.as_ref().map(|(file, _)| file.get_contents()).unwrap_or_default();
                prop_assert!(contents == (feed.entries.clone(), feed.exceptions.clone()) || publisher.get_fault(name) != "ok", "{}", name);
            }
        }
    }
}
