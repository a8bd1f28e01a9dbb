//! Three hosts with their own feed directories, against the promise that no takeover imports an old copy.
//!
//! The model knows no import rule. It numbers the source's revisions, whose contents repeat, and every delivery has a
//! new modification time. So only the model can tell which of two files is older.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use blindlist_sources::{EditContext, Failure, FeedWatcher, IsCurrent, ListEditor, Planner, Query, VersionWriter};
use blindlist_table::{Geometry, Table};
use proptest::collection::vec;
use proptest::prelude::*;

use crate::harness::{MemoryWriter, Publisher, Version, advance_file_clock, create_watcher, format_hosts};

const HOST_COUNT: usize = 3;
const FEED_NAMES: [&str; 2] = ["first", "second"];
/// The contents that every import refuses. Each of the lower ones is one entry.
const INVALID_CONTENTS: usize = 3;
/// One entry that no random revision has.
const NEW_CONTENTS: usize = 4;

/// The index of the leader's host, and the start of its term.
pub type Term = Arc<Mutex<(usize, Duration)>>;

/// Takes over for a write, as a standby does.
struct HostWriter {
    writer: Arc<MemoryWriter>,
    term: Term,
    host_index: usize,
}

impl VersionWriter for HostWriter {
    fn write_version(&self, planner: Planner, dry_run: bool, is_current: IsCurrent) -> Result<u64, Failure> {
        if self.get_term_start().is_none() {
            *self.term.lock().unwrap() = (self.host_index, advance_file_clock());
        }
        self.writer.write_version(planner, dry_run, is_current)
    }

    fn submit_query(&self, query: Query) {
        self.writer.submit_query(query);
    }

    fn get_term_start(&self) -> Option<Duration> {
        let (leader_index, start) = *self.term.lock().unwrap();
        (leader_index == self.host_index).then_some(start)
    }

    fn read_unix_seconds(&self) -> u64 {
        self.writer.read_unix_seconds()
    }

    fn read_monotonic_time(&self) -> Instant {
        self.writer.read_monotonic_time()
    }
}

/// Answers queries from an earlier version.
struct LaggingWriter(HostWriter, Version);

impl VersionWriter for LaggingWriter {
    fn write_version(&self, planner: Planner, dry_run: bool, is_current: IsCurrent) -> Result<u64, Failure> {
        self.0.write_version(planner, dry_run, is_current)
    }

    fn submit_query(&self, query: Query) {
        query(&self.1.table, None, &self.1.metadata);
    }

    fn get_term_start(&self) -> Option<Duration> {
        self.0.get_term_start()
    }
}

/// Returns a new process of the host `host_index`, whose directory is that of `files`.
pub fn start_watcher(
    list: &Publisher,
    term: &Term,
    host_index: usize,
    files: &Publisher,
    publisher_id: u64,
) -> FeedWatcher {
    let writer = HostWriter { writer: list.writer.clone(), term: term.clone(), host_index };
    let (editor, write_versions) = ListEditor::new(Arc::new(writer), Default::default());
    std::thread::spawn(write_versions);
    create_watcher(files.get_directory(), files.get_directory(), publisher_id, &editor)
}

struct Host {
    /// Only its directory is used.
    files: Publisher,
    publisher_id: u64,
    watcher: FeedWatcher,
    /// The revision of each feed's file.
    revisions: [Option<usize>; 2],
    has_led: bool,
}

#[derive(Clone, Copy, Debug)]
enum Operation {
    /// The feed, its next contents, and the hosts that get them.
    Revise(usize, usize, [bool; HOST_COUNT]),
    /// The host gets the feed's present revision.
    Deliver(usize, usize),
    /// The host gets this revision of the feed, unless it has led. A leader takes that for an edit.
    DeliverLate(usize, usize, usize),
    Poll(usize),
    Elect(usize),
    Restart(usize),
    /// A new publisher replaces that of the host, with copies of this revision, or the newest.
    Replace(usize, usize),
    ChangeMode(usize, usize),
    /// The source retires the feed, and a person removes it at the leader.
    Remove(usize),
    /// Hours pass while every host polls.
    Wait,
}

fn generate_operation() -> impl Strategy<Value = Operation> {
    let (host, feed) = (0..HOST_COUNT, 0..FEED_NAMES.len());
    prop_oneof![
        6 => (feed.clone(), 0..=INVALID_CONTENTS, any::<[bool; HOST_COUNT]>())
            .prop_map(|(feed, contents, hosts)| Operation::Revise(feed, contents, hosts)),
        2 => (host.clone(), feed.clone()).prop_map(|(host, feed)| Operation::Deliver(host, feed)),
        3 => (host.clone(), feed.clone(), 0..4usize).prop_map(|(host, feed, revision)| Operation::DeliverLate(host, feed, revision)),
        8 => host.clone().prop_map(Operation::Poll),
        4 => host.clone().prop_map(Operation::Elect),
        1 => host.clone().prop_map(Operation::Restart),
        1 => (host.clone(), 0..8usize).prop_map(|(host, revision)| Operation::Replace(host, revision)),
        2 => (host, feed.clone()).prop_map(|(host, feed)| Operation::ChangeMode(host, feed)),
        1 => feed.prop_map(Operation::Remove),
    ]
}

fn generate_timed_operation() -> impl Strategy<Value = Operation> {
    prop_oneof![12 => generate_operation(), 1 => Just(Operation::Wait)]
}

struct System {
    list: Publisher,
    term: Term,
    hosts: Vec<Host>,
    /// The contents of each revision of each feed. `None` is its removal.
    sources: [Vec<Option<usize>>; 2],
    /// The newest revision of each feed that the list has been seen to follow.
    listed_revisions: [usize; 2],
    has_replaced_host: bool,
    has_late_delivery: bool,
}

impl System {
    /// Every host has revision 0, and host 0 has imported it.
    fn start() -> Self {
        let (term, sources) = (Arc::new(Mutex::new((0, Duration::ZERO))), [vec![Some(0)], vec![Some(0)]]);
        let (list, hosts) = (Publisher::with_capacity(100), Vec::new());
        let mut system = Self {
            list,
            term,
            hosts,
            sources,
            listed_revisions: [0; 2],
            has_replaced_host: false,
            has_late_delivery: false,
        };
        for index in 0..HOST_COUNT {
            let (files, publisher_id) = (Publisher::with_capacity(1), index as u64);
            let watcher = start_watcher(&system.list, &system.term, index, &files, publisher_id);
            system.hosts.push(Host { files, publisher_id, watcher, revisions: [None; 2], has_led: index == 0 });
            (0..FEED_NAMES.len()).for_each(|feed| system.deliver_revision(index, feed, 0));
        }
        system.hosts[0].watcher.poll_directory();
        system
    }

    fn get_term(&self) -> (usize, Duration) {
        *self.term.lock().unwrap()
    }

    /// Delivers the newest revision up to `max_revision`.
    fn deliver_revision(&mut self, host_index: usize, feed: usize, max_revision: usize) {
        let (revision, name) = (max_revision.min(self.sources[feed].len() - 1), FEED_NAMES[feed]);
        let host = &mut self.hosts[host_index];
        host.revisions[feed] = Some(revision);
        match self.sources[feed][revision] {
            Some(INVALID_CONTENTS) => host.files.write_file(name, "<html></html>"),
            Some(contents) => host.files.write_file(name, format!("{name}-{contents}.example\n")),
            None => drop(fs::remove_file(host.files.get_directory().join(name))),
        }
    }

    fn get_listed_contents(&self, feed: usize) -> Option<usize> {
        (0..=NEW_CONTENTS).find(|contents| self.list.is_listed(&format!("{}-{contents}.example/", FEED_NAMES[feed])))
    }

    /// Polls, and checks the promise.
    fn poll_host(&mut self, host_index: usize) {
        let (term, previous) = (self.get_term(), [0, 1].map(|feed| self.get_listed_contents(feed)));
        self.hosts[host_index].has_led |= term.0 == host_index;
        let host = &self.hosts[host_index];
        host.watcher.poll_directory();
        for (feed, name) in FEED_NAMES.into_iter().enumerate() {
            let (listed, revision) = (self.get_listed_contents(feed), host.revisions[feed].unwrap());
            if listed != previous[feed] {
                assert_eq!(listed, self.sources[feed][revision]);
                assert!(revision > self.listed_revisions[feed], "{name}: revision {revision} is an old copy");
            }
            if term.0 == host_index && listed == self.sources[feed][revision] {
                self.listed_revisions[feed] = self.listed_revisions[feed].max(revision);
            } else if term.0 == host_index {
                assert!(host.watcher.get_report().feeds[name].fault.is_some(), "{name} differs without a fault");
            }
        }
        if self.get_term() != term {
            self.poll_host(host_index);
        }
    }

    fn apply_operation(&mut self, operation: Operation) {
        let leader_index = self.get_term().0;
        match operation {
            Operation::Revise(feed, contents, hosts) => {
                self.sources[feed].push(Some(contents));
                for index in (0..HOST_COUNT).filter(|index| hosts[*index]) {
                    self.deliver_revision(index, feed, usize::MAX);
                }
            }
            Operation::Deliver(index, feed) => self.deliver_revision(index, feed, usize::MAX),
            Operation::DeliverLate(index, feed, revision) if !self.hosts[index].has_led => {
                self.has_late_delivery = true;
                self.deliver_revision(index, feed, revision)
            }
            // Without the last importer, an old copy that arrives late equals a delivery.
            Operation::Wait if self.has_replaced_host && self.has_late_delivery => {}
            Operation::Wait => self.wait_for_claims(),
            Operation::Poll(index) => self.poll_host(index),
            Operation::Elect(index) => {
                *self.term.lock().unwrap() = (index, advance_file_clock());
                self.poll_host(index);
            }
            Operation::Restart(index) => {
                let host = &self.hosts[index];
                self.hosts[index].watcher =
                    start_watcher(&self.list, &self.term, index, &host.files, host.publisher_id);
                if index == leader_index {
                    self.apply_operation(Operation::Elect(index));
                }
            }
            Operation::Replace(index, revision) => {
                (0..FEED_NAMES.len()).for_each(|feed| self.deliver_revision(index, feed, revision));
                self.hosts[index].publisher_id += HOST_COUNT as u64;
                (self.hosts[index].has_led, self.has_replaced_host) = (false, true);
                // The new host's copies have new times.
                self.has_late_delivery |= self.sources.iter().any(|source| revision < source.len() - 1);
                self.apply_operation(Operation::Restart(index));
            }
            Operation::ChangeMode(index, feed) => {
                let path = self.hosts[index].files.get_directory().join(FEED_NAMES[feed]);
                let _ = fs::set_permissions(path, fs::Permissions::from_mode(0o640));
            }
            Operation::Remove(feed) if self.get_listed_contents(feed).is_some() => {
                self.listed_revisions[feed] = self.sources[feed].len();
                self.sources[feed].push(None);
                self.deliver_revision(leader_index, feed, usize::MAX);
                self.hosts[leader_index].watcher.accept_feed(FEED_NAMES[feed], EditContext::default()).unwrap();
            }
            Operation::Remove(_) | Operation::DeliverLate(..) => {}
        }
    }

    fn wait_for_claims(&mut self) {
        self.settle_leadership();
        self.list.shift_clocks(Duration::from_hours(2));
        self.settle_leadership();
    }

    /// Polls every host until the leadership stays, which each feed delays by at most two rounds.
    fn settle_leadership(&mut self) {
        let terms: Vec<_> = (0..6 * HOST_COUNT)
            .map(|step| {
                self.poll_host(step % HOST_COUNT);
                self.get_term()
            })
            .collect();
        assert!(terms[4 * HOST_COUNT..].iter().all(|term| *term == self.get_term()), "the leadership moves: {terms:?}");
    }
}

fn check_operations(operations: &[Operation], successor_index: usize) {
    let mut system = System::start();
    operations.iter().for_each(|operation| system.apply_operation(*operation));
    system.settle_leadership();
    // A revision that reaches every host just before a takeover applies, unless a host is lost. Then the next one does.
    for contents in [1, 2] {
        system.apply_operation(Operation::Revise(0, contents, [true; HOST_COUNT]));
        if contents == 1 {
            system.apply_operation(Operation::Elect(successor_index));
        }
        system.settle_leadership();
        assert!(system.get_listed_contents(0) == Some(contents) || (contents == 1 && system.has_replaced_host));
    }
    // So do new contents, although the importer's host is lost for good before its poll.
    let importer_index = system.get_term().0;
    system.apply_operation(Operation::Revise(0, NEW_CONTENTS, [true; HOST_COUNT]));
    *system.term.lock().unwrap() = ((importer_index + 1) % HOST_COUNT, advance_file_clock());
    let successor = &system.hosts[system.get_term().0].watcher;
    for delay in [Duration::ZERO, Duration::ZERO, Duration::from_hours(2)] {
        assert_eq!(system.get_listed_contents(0), Some(2), "the importer has had no time to answer");
        system.list.shift_clocks(delay);
        successor.poll_directory();
    }
    assert_eq!(system.get_listed_contents(0), Some(NEW_CONTENTS));
}

#[test]
fn last_importer_rejects_the_claim_for_an_old_copy_however_long_it_stays() {
    let operations = [
        Operation::Revise(0, 1, [false; HOST_COUNT]),
        Operation::Revise(0, 0, [true, false, false]),
        Operation::Poll(0),
        Operation::Poll(1),
        Operation::DeliverLate(1, 0, 1),
        Operation::Elect(1),
        Operation::Wait,
        Operation::Elect(1),
        Operation::Wait,
    ];
    check_operations(&operations, 2);
}

#[test]
fn old_copy_of_a_standby_precedes_its_term_although_the_clock_of_its_file_system_is_ahead() {
    let mut system = System::start();
    let term_start = advance_file_clock();
    system.apply_operation(Operation::Revise(0, 1, [true, false, false]));
    for operation in [Operation::Poll(0), Operation::DeliverLate(1, 0, 0), Operation::Poll(1)] {
        system.apply_operation(operation);
    }
    *system.term.lock().unwrap() = (1, term_start);
    system.poll_host(1);
    assert_eq!(system.get_listed_contents(0), Some(1));
}

#[test]
fn first_version_of_the_last_importer_has_its_import_unless_the_leader_has_imported_meanwhile() {
    let mut system = System::start();
    system.apply_operation(Operation::Revise(0, 1, [true; HOST_COUNT]));
    system.apply_operation(Operation::Elect(1));
    let number = system.list.get_version().number;
    system.hosts[0].watcher.poll_directory();
    system.hosts[0].watcher.poll_directory();
    assert_eq!((system.list.get_version().number, system.get_listed_contents(0)), (number + 1, Some(1)));

    // Host 0 reads a version that precedes the leader's import of a newer file.
    system.apply_operation(Operation::Revise(0, 2, [true; HOST_COUNT]));
    system.apply_operation(Operation::Elect(1));
    let stale_version = system.list.get_version();
    system.apply_operation(Operation::Revise(0, NEW_CONTENTS, [false, true, false]));
    system.poll_host(1);
    system.deliver_revision(0, 0, 2);
    let writer = HostWriter { writer: system.list.writer.clone(), term: system.term.clone(), host_index: 0 };
    let (editor, write_versions) = ListEditor::new(Arc::new(LaggingWriter(writer, stale_version)), Default::default());
    std::thread::spawn(write_versions);
    let directory = system.hosts[0].files.get_directory();
    create_watcher(directory, directory, 0, &editor).poll_directory();
    assert_eq!((system.get_term().0, system.get_listed_contents(0)), (0, Some(NEW_CONTENTS)));
}

#[test]
fn deposed_importer_takes_over_only_after_the_second_poll_of_its_successor_has_had_half_an_interval() {
    const INTERVAL: Duration = Duration::from_secs(2);
    let wait_until = |is_met: &dyn Fn() -> bool| {
        let start = Instant::now();
        while !is_met() {
            assert!(start.elapsed() < Duration::from_mins(2), "timeout");
            std::thread::sleep(Duration::from_millis(5));
        }
    };
    let mut system = System::start();
    system.apply_operation(Operation::Revise(0, 1, [true; HOST_COUNT]));
    let watcher = start_watcher(&system.list, &system.term, 0, &system.hosts[0].files, 0);
    std::thread::spawn(move || watcher.watch_directory(INTERVAL));
    wait_until(&|| system.get_listed_contents(0) == Some(1));
    let start = Instant::now();
    *system.term.lock().unwrap() = (1, Duration::MAX);
    system.apply_operation(Operation::Revise(0, 2, [true; HOST_COUNT]));
    wait_until(&|| system.get_listed_contents(0) == Some(2));
    assert!(start.elapsed() >= INTERVAL + INTERVAL / 2, "it has taken over after {:?}", start.elapsed());
}

#[test]
fn last_importer_takes_over_again_once_the_cause_of_a_refusal_has_ended() {
    for is_frozen in [true, false] {
        let system = System::start();
        let hosts = format_hosts("first", 0..if is_frozen { 10 } else { 100 });
        system.list.editor.set_frozen(EditContext::default(), is_frozen).unwrap();
        system.hosts.iter().for_each(|host| host.files.write_file("first", &hosts));
        system.hosts[0].watcher.poll_directory();
        *system.term.lock().unwrap() = (1, advance_file_clock());
        system.list.editor.set_frozen(EditContext::default(), false).unwrap();
        if !is_frozen {
            let version = system.list.get_version();
            let table = Table::build(Geometry::new(200).unwrap(), version.table.seed(), version.table.iter_records());
            system.list.set_version(Version { table: table.unwrap(), ..version });
        }
        (0..3 * HOST_COUNT).for_each(|step| system.hosts[step % HOST_COUNT].watcher.poll_directory());
        system.list.expect_list(hosts + "second-0.example\n");
    }
}

#[test]
fn standby_that_has_missed_the_last_delivery_accepts_neither_its_file_nor_the_absence_of_one() {
    let mut system = System::start();
    system.apply_operation(Operation::Revise(0, 1, [true, false, true]));
    system.poll_host(0);
    fs::remove_file(system.hosts[1].files.get_directory().join("second")).unwrap();
    for name in FEED_NAMES {
        let failure = system.hosts[1].watcher.accept_feed(name, EditContext::default()).unwrap_err();
        assert!(failure.to_string().contains("at the leader"), "{failure}");
    }
    system.hosts[2].watcher.accept_feed("first", EditContext::default()).unwrap();
    system.list.expect_list("first-1.example\nsecond-0.example\n");
}

#[test]
fn successor_ignores_reverted_contents_that_the_last_importer_has_never_had() {
    let operations = [
        Operation::Poll(1),
        Operation::Revise(0, 1, [false; HOST_COUNT]),
        Operation::Revise(0, 0, [true, false, false]),
        Operation::Poll(0),
        Operation::DeliverLate(1, 0, 1),
        Operation::Elect(1),
    ];
    check_operations(&operations, 2);
}

#[test]
fn two_importers_of_refused_files_take_over_only_once() {
    let operations = [
        // Host 1 becomes the importer of feed 1 only.
        Operation::Revise(0, INVALID_CONTENTS, [true; HOST_COUNT]),
        Operation::Elect(1),
        Operation::Revise(1, INVALID_CONTENTS, [true; HOST_COUNT]),
        Operation::Elect(2),
    ];
    check_operations(&operations, 0);
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::with_cases(100) })]

    #[test]
    fn list_never_returns_to_an_older_revision(operations in vec(generate_operation(), 1..50), successor_index in 0..HOST_COUNT) {
        check_operations(&operations, successor_index);
    }

    #[test]
    fn no_timeout_returns_the_list_to_an_older_revision(operations in vec(generate_timed_operation(), 1..50), successor_index in 0..HOST_COUNT) {
        check_operations(&operations, successor_index);
    }
}
