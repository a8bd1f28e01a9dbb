//! Watched feeds and commands across takeovers, with the production watcher, editor and request handler.
//!
//! Those block, so each operation runs in a thread. Simulated time passes only while that thread waits for a publisher.

use std::sync::{Arc, mpsc};
use std::time::{Duration, SystemTime};
use std::{fs, thread};

use blindlist_api::publisher_api::{Command, Request, Response};
use blindlist_feed::{ImportMode, ImportOptions};
use blindlist_publisher::{RequestHandler, Submitter};
use blindlist_runtime::{Random, SeededRandom};
use blindlist_server::Publisher;
use blindlist_sources::{
    EditContext, Failure, FeedDirectory, FeedWatcher, FileTiming, IsCurrent, ListEditor, Planner, PopularHosts, Query,
    VersionWriter,
};
use blindlist_url::hash_expression;
use tempfile::TempDir;

use crate::cluster::*;
use crate::election::{PUBLISHERS, start_followers, start_with_standbys};

/// Passes queries through the test's thread, which so knows when one waits.
struct ObservedWriter(Arc<Submitter>, mpsc::Sender<Query>);

impl VersionWriter for ObservedWriter {
    fn write_version(&self, planner: Planner, dry_run: bool, is_current: IsCurrent) -> Result<u64, Failure> {
        self.0.write_version(planner, dry_run, is_current)
    }

    fn submit_query(&self, query: Query) {
        self.1.send(query).unwrap();
    }

    fn get_term_start(&self) -> Option<Duration> {
        self.0.get_term_start()
    }

    fn set_input_stalled(&self, is_stalled: bool) {
        self.0.set_input_stalled(is_stalled);
    }
}

struct Process {
    handler: Arc<RequestHandler>,
    exchange_requests: Box<dyn FnMut(&mut Publisher)>,
    queries: mpsc::Receiver<Query>,
}

impl Process {
    fn start(directory: &TempDir, publisher_id: u64) -> Self {
        let ((submitter, exchange_requests), (sender, queries)) = (Submitter::new(|| true), mpsc::channel());
        let submitter = Arc::new(submitter);
        let writer = Arc::new(ObservedWriter(Arc::clone(&submitter), sender));
        let (editor, write_versions) = ListEditor::new(writer, PopularHosts::default());
        thread::spawn(write_versions);
        let (path, options) = (directory.path().join("feeds"), ImportOptions::new(ImportMode::Replace, 1));
        fs::create_dir_all(&path).unwrap();
        let directory = FeedDirectory::new(Some(path), options, directory.path(), publisher_id, FileTiming::UNTIMED);
        let watcher = Arc::new(FeedWatcher::new(directory, editor.clone()));
        let handler = Arc::new(RequestHandler { editor, submitter, watcher, has_feed_directory: true });
        Self { handler, exchange_requests: Box::new(exchange_requests), queries }
    }
}

/// Three publishers, named by their index. Each has its own copy of one feed.
struct FeedCluster {
    cluster: Cluster,
    directories: [TempDir; 3],
    processes: [Process; 3],
}

impl FeedCluster {
    /// Every host has revision 0, and publisher 0 has imported it.
    fn start(seed: u64) -> Self {
        let directories = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let processes = std::array::from_fn(|index| Process::start(&directories[index], index as u64));
        let mut feeds = Self { cluster: start_with_standbys(3, seed), directories, processes };
        feeds.deliver_revision(&[0, 1, 2], 0);
        feeds.poll_publishers(&[0, 1, 2]);
        feeds
    }

    /// Each revision has one entry, and the newest modification time.
    fn deliver_revision(&self, indices: &[usize], revision: u64) {
        // File times lag by up to one timer interrupt, and must not precede a term that has started.
        let start = SystemTime::now();
        while tempfile::tempfile().unwrap().metadata().unwrap().modified().unwrap() < start {
            thread::sleep(Duration::from_millis(1));
        }
        for directory in indices.iter().map(|&index| self.directories[index].path()) {
            // The link keeps the file system from reusing the inode.
            let path = tempfile::NamedTempFile::new_in(directory).unwrap().keep().unwrap().1;
            fs::write(&path, format!("revision-{revision}.example\n")).unwrap();
            fs::hard_link(&path, directory.join("next")).unwrap();
            fs::rename(directory.join("next"), directory.join("feeds/feed")).unwrap();
        }
    }

    /// Returns whether the publisher `index` has an unfinished write.
    fn exchange_requests(&mut self, index: usize) -> bool {
        let exchange_requests = &mut self.processes[index].exchange_requests;
        let exchange = |publisher: &mut Publisher, now| {
            exchange_requests(publisher);
            publisher.get_status(now).pending_publication_count > 0
        };
        self.cluster.world.with_node(PUBLISHERS[index], exchange).unwrap()
    }

    fn run_operation<T: Send + 'static>(
        &mut self,
        index: usize,
        operation: impl FnOnce(&RequestHandler) -> T + Send + 'static,
    ) -> T {
        self.exchange_requests(index);
        let (handler, open_queries) = (Arc::clone(&self.processes[index].handler), Arc::new(()));
        let (thread, end_time) = (thread::spawn(move || operation(&handler)), self.cluster.world.get_time() + TIMEOUT);
        while !thread.is_finished() {
            for query in self.processes[index].queries.try_iter() {
                let token = Arc::clone(&open_queries);
                self.processes[index].handler.submitter.submit_query(Box::new(move |table, staged, metadata| {
                    query(table, staged, metadata);
                    drop(token);
                }));
            }
            if self.exchange_requests(index) || Arc::strong_count(&open_queries) > 1 {
                assert!(self.cluster.world.get_time() < end_time, "timeout in an operation of publisher {index}");
                self.cluster.run_for(POLL_INTERVAL);
            } else {
                thread::sleep(Duration::from_micros(200));
            }
        }
        thread.join().unwrap()
    }

    /// Polls as a process does: again if its term has started or ended.
    fn poll_publishers(&mut self, indices: &[usize]) {
        for &index in indices {
            // The previous version reaches the standbys.
            self.cluster.run_for(SECOND);
            self.run_operation(index, |handler| {
                let term_start = handler.submitter.get_term_start();
                handler.watcher.poll_directory();
                if handler.submitter.get_term_start() != term_start {
                    handler.watcher.poll_directory();
                }
            });
        }
    }

    fn get_leader(&self) -> usize {
        let [host] = self.cluster.list_leaders()[..] else { panic!("leaders: {:?}", self.cluster.list_leaders()) };
        host - PUBLISHER
    }

    /// Crashes the leader, and returns its index once its successor has polled.
    fn crash_leader(&mut self) -> usize {
        let index = self.get_leader();
        self.cluster.crash_hosts(&[PUBLISHERS[index]]);
        self.cluster.wait_until("a successor leads", |cluster| !cluster.list_leaders().is_empty());
        self.poll_publishers(&[self.get_leader()]);
        index
    }

    fn restart_publisher(&mut self, index: usize) {
        self.processes[index] = Process::start(&self.directories[index], index as u64);
        start_followers(&mut self.cluster, &[PUBLISHERS[index]]);
    }

    fn list_revisions(&mut self) -> Vec<u64> {
        let number = self.cluster.get_newest_number();
        self.cluster.wait_for_stores(&A, number);
        let records = self.cluster.export_records(A[0], number).unwrap();
        (0..32)
            .filter(|revision| records.contains_key(&hash_expression(&format!("revision-{revision}.example/"))))
            .collect()
    }
}

#[test]
fn file_that_precedes_a_takeover_waits_for_its_last_importer_or_for_the_next_delivery() {
    for does_importer_return in [true, false] {
        let mut feeds = FeedCluster::start(1);
        feeds.deliver_revision(&[0, 1, 2], 1);
        feeds.crash_leader();
        feeds.poll_publishers(&[2, 1]);
        assert_eq!((feeds.get_leader(), feeds.list_revisions()), (1, vec![0]));
        let fault = feeds.processes[1].handler.watcher.get_report().feeds["feed"].fault.clone();
        assert!(fault.as_ref().is_some_and(|fault| fault.starts_with("outdated")), "{fault:?}");
        if !does_importer_return {
            feeds.deliver_revision(&[0, 1, 2], 2);
            feeds.poll_publishers(&[1]);
        }
        feeds.restart_publisher(0);
        feeds.poll_publishers(&[0, 1, 2, 0, 1, 2]);
        let expected = if does_importer_return { (0, vec![1]) } else { (1, vec![2]) };
        assert_eq!((feeds.get_leader(), feeds.list_revisions()), expected);
    }
}

#[test]
fn last_importer_takes_over_from_a_leader_without_its_feed_at_the_next_delivery() {
    let mut feeds = FeedCluster::start(5);
    fs::remove_file(feeds.directories[1].path().join("feeds/feed")).unwrap();
    feeds.crash_leader();
    feeds.restart_publisher(0);
    feeds.poll_publishers(&[0, 2]);
    assert_eq!(feeds.get_leader(), 1);
    feeds.deliver_revision(&[0, 2], 1);
    feeds.poll_publishers(&[2, 0]);
    assert_eq!((feeds.get_leader(), feeds.list_revisions()), (0, vec![1]));
}

#[test]
fn returning_leader_imports_a_revert_that_has_reached_every_host() {
    let mut feeds = FeedCluster::start(2);
    feeds.deliver_revision(&[0, 1, 2], 1);
    feeds.poll_publishers(&[0, 1, 2]);
    feeds.deliver_revision(&[0, 1, 2], 0);
    feeds.crash_leader();
    feeds.poll_publishers(&[2]);
    assert_eq!(feeds.list_revisions(), [1]);
    feeds.restart_publisher(0);
    feeds.poll_publishers(&[0]);
    assert_eq!((feeds.get_leader(), feeds.list_revisions()), (0, vec![0]));
}

#[test]
fn no_publisher_takes_over_for_an_old_copy() {
    for late_indices in [&[1][..], &[1, 2]] {
        let mut feeds = FeedCluster::start(3);
        feeds.deliver_revision(&[0], 2);
        feeds.poll_publishers(&[0]);
        feeds.deliver_revision(late_indices, 1);
        feeds.crash_leader();
        feeds.restart_publisher(0);
        feeds.poll_publishers(&[0, 2, 1]);
        assert_eq!((feeds.get_leader(), feeds.list_revisions()), (1, vec![2]), "{late_indices:?}");
    }
}

#[test]
fn newest_delivery_is_listed_after_random_takeovers_and_the_list_never_returns_to_an_older_one() {
    for seed in 0..4 {
        let (mut feeds, mut random, mut listed) = (FeedCluster::start(seed), SeededRandom::new(seed), vec![0]);
        for revision in 1..=12 {
            feeds.deliver_revision(&[0, 1, 2], revision);
            match random.next_below(4) {
                0 => {
                    let index = feeds.crash_leader();
                    feeds.restart_publisher(index);
                }
                1 => {
                    // A command at a standby makes that the leader.
                    let command =
                        Command::Allow { urls: vec!["a.example".into()], dry_run: false, lifetime_seconds: None };
                    let allow = |handler: &RequestHandler| {
                        handler.handle_request(Request::Command(command), EditContext::default())
                    };
                    let response = feeds.run_operation((feeds.get_leader() + 1) % 3, allow);
                    assert!(matches!(response, Response::Completed(_)), "seed={seed}");
                }
                2 => feeds.poll_publishers(&[feeds.get_leader()]),
                _ => feeds.poll_publishers(&[random.next_below(3) as usize]),
            }
            feeds.cluster.run_for(SECOND);
            if revision % 3 == 0 {
                // A deposed leader leaves its first poll to the successor.
                feeds.poll_publishers(&[feeds.get_leader(), 0, 1, 2, 0, 1, 2]);
                assert_eq!(feeds.list_revisions(), [revision], "seed={seed}");
            }
            let previous = std::mem::replace(&mut listed, feeds.list_revisions());
            assert!(listed.len() == 1 && listed >= previous, "seed={seed}: {listed:?} follows {previous:?}");
        }
    }
}

#[test]
fn standby_imports_the_feed_while_the_leaders_disk_or_feed_directory_stalls() {
    for is_disk in [true, false] {
        let mut feeds = FeedCluster::start(4);
        if is_disk {
            // The disk's executor is the first.
            feeds.cluster.world.set_stalled_executor(PUBLISHER, Some(0));
            feeds.cluster.publish_versions(1);
        } else {
            feeds.processes[0].handler.submitter.set_input_stalled(true);
            feeds.exchange_requests(0);
        }
        feeds.cluster.wait_until("the standby leads", |cluster| cluster.list_leaders() == [PUBLISHERS[1]]);
        feeds.poll_publishers(&[1]);
        feeds.deliver_revision(&[1, 2], 1);
        feeds.poll_publishers(&[1]);
        assert_eq!(feeds.list_revisions(), [1]);
        assert!(!feeds.cluster.run_until(60 * SECOND, |cluster| cluster.list_leaders() != [PUBLISHERS[1]]));
    }
}

#[test]
fn command_that_lapses_at_an_isolated_standby_changes_nothing_and_deposes_no_leader() {
    let resize = Command::Resize { max_records: Some(1000), dry_run: false };
    for command in [resize, Command::Freeze { is_frozen: true, dry_run: false }] {
        let mut feeds = FeedCluster::start(11);
        let number = feeds.cluster.get_newest_number();
        feeds.cluster.world.partition_both_ways(&PUBLISHERS[1..2], &STORES);
        let (handler, connection) = (Arc::clone(&feeds.processes[1].handler), Arc::new(()));
        let requester = Arc::downgrade(&connection);
        let context = EditContext { is_current: Arc::new(move || requester.strong_count() > 0), ..Default::default() };
        let thread = thread::spawn(move || handler.handle_request(Request::Command(command), context));
        while !feeds.exchange_requests(1) {
            assert!(!thread.is_finished(), "the request has not been queued");
            thread::yield_now();
        }
        feeds.cluster.run_for(2 * SECOND);
        drop(connection);
        assert!(!feeds.exchange_requests(1), "the request is still queued");
        assert!(matches!(thread.join().unwrap(), Response::Unavailable(_)));
        feeds.cluster.world.heal_partitions();
        feeds.cluster.run_for(20 * SECOND);
        assert_eq!((feeds.get_leader(), feeds.cluster.get_newest_number()), (0, number));
    }
}
