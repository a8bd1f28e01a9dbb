//! Several edits in one version.

use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use blindlist_feed::ImportMode;
use blindlist_sources::{
    EditContext, Failure, IsCurrent, ListEditor, ManualMode, Planner, Query, Update, VersionWriter,
};
use blindlist_table::{Geometry, Metadata, Table};

use crate::harness::{Publisher, create_options, format_hosts, import_text};

#[test]
fn queued_edits_share_one_version_and_fail_alone() {
    // Nothing shows that a thread has queued its edit, so a slow start repeats the attempt with a longer wait.
    let run_attempt = |wait_ms| {
        let publisher = Publisher::with_capacity(10);
        let publish_hosts = |indices, is_current, started: mpsc::Sender<()>| {
            let changes = import_text(format_hosts("a", indices).as_bytes(), ImportMode::Update).unwrap().into();
            let context = EditContext { is_current: Arc::new(move || is_current), ..EditContext::default() };
            drop(started);
            publisher
                .editor
                .edit_list(context, |sources| sources.publish_manually(changes, &create_options(ManualMode::Update)))
        };
        let [first, second, overfull, withdrawn] = thread::scope(|scope| {
            let (previous_version, (started, all_started)) = (publisher.writer.0.lock().unwrap(), mpsc::channel());
            let threads = [(0..2, true), (2..5, true), (10..21, true), (5..6, false)].map(|(indices, is_current)| {
                let started = started.clone();
                scope.spawn(move || publish_hosts(indices, is_current, started))
            });
            drop(started);
            all_started.recv().unwrap_err();
            thread::sleep(Duration::from_millis(wait_ms));
            drop(previous_version);
            threads.map(|thread| thread.join().unwrap().map(|(report, _)| report).map_err(|error| error.to_string()))
        });
        assert_eq!([first.unwrap().added, second.unwrap().added], [2, 3]);
        assert!(overfull.unwrap_err().contains("max_records is 10") && withdrawn.unwrap_err().contains("withdrawn"));
        publisher.expect_list(format_hosts("a", 0..5));
        publisher.get_version().number
    };
    assert!([20, 200, 5000].into_iter().any(|wait_ms| run_attempt(wait_ms) == 1));
}

/// Reports an interruption before the planner has run, as a publisher does that renews its epoch at that moment.
struct InterruptedWriter(mpsc::Sender<Planner>);

impl VersionWriter for InterruptedWriter {
    fn write_version(&self, planner: Planner, _: bool, _: IsCurrent) -> Result<u64, Failure> {
        self.0.send(planner).unwrap();
        Err(Failure::Unavailable("interrupted".into()))
    }

    fn submit_query(&self, _: Query) {}

    fn get_term_start(&self) -> Option<Duration> {
        None
    }
}

#[test]
fn planner_of_an_interrupted_version_does_not_wait_for_the_next_edit() {
    let ((planner_sender, planners), (result_sender, results)) = (mpsc::channel(), mpsc::channel());
    let (editor, write_versions) = ListEditor::new(Arc::new(InterruptedWriter(planner_sender)), Default::default());
    thread::spawn(write_versions);
    thread::spawn(move || {
        result_sender.send(editor.edit_list(EditContext::default(), |_| Ok((Update::default(), ()))))
    });
    thread::spawn(move || {
        let planner = planners.recv().unwrap();
        thread::sleep(Duration::from_millis(200));
        planner(&Table::new(Geometry::new(10).unwrap(), [0; 32]), &Metadata::default())
    });
    assert!(matches!(results.recv_timeout(Duration::from_secs(20)), Ok(Err(Failure::Unavailable(_)))));
}

/// Fails the first request once the test has withdrawn it, and runs the planners of the others.
struct WithdrawingWriter(mpsc::Sender<()>);

impl VersionWriter for WithdrawingWriter {
    fn write_version(&self, planner: Planner, _: bool, is_current: IsCurrent) -> Result<u64, Failure> {
        if self.0.send(()).is_err() {
            let table = Table::new(Geometry::new(10).unwrap(), [0; 32]);
            return planner(&table, &Metadata::default()).map(|_| 1).map_err(Failure::Refused);
        }
        while is_current() {
            thread::sleep(Duration::from_millis(1));
        }
        Err(Failure::Unavailable("withdrawn".into()))
    }

    fn submit_query(&self, _: Query) {}

    fn get_term_start(&self) -> Option<Duration> {
        None
    }
}

#[test]
fn withdrawal_of_an_edit_does_not_fail_those_behind_it() {
    let ((start_sender, starts), connection) = (mpsc::channel(), Arc::new(()));
    let (editor, write_versions) = ListEditor::new(Arc::new(WithdrawingWriter(start_sender)), Default::default());
    thread::spawn(write_versions);
    let spawn_edit = |context| {
        let editor = editor.clone();
        thread::spawn(move || editor.edit_list(context, |_| Ok((Update::default(), ()))).is_ok())
    };
    let requester = Arc::downgrade(&connection);
    let first =
        spawn_edit(EditContext { is_current: Arc::new(move || requester.strong_count() > 0), ..Default::default() });
    starts.recv().unwrap();
    drop(starts);
    let second = spawn_edit(EditContext::default());
    // The result is the same if the second edit is not queued yet.
    thread::sleep(Duration::from_millis(100));
    drop(connection);
    assert_eq!([first, second].map(|thread| thread.join().unwrap()), [false, true]);
}
