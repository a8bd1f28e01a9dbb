//! Publication of a sequence of updates, and the record of which version holds which update.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, ScopedJoinHandle};
use std::time::Duration;

use blindlist_api::ApiError;
use blindlist_api::publisher_api::{PublishOptions, PublishReport, publish_changes, publish_with_expressions};
use blindlist_launcher::LocalCluster;
use blindlist_launcher::synthetic::DetailSizes;
use blindlist_protocol::{MIN_RESTORE_DISTANCE, is_start_number};
use blindlist_runtime::{Time, read_clock};
use blindlist_table::Change;

use crate::LoadError;
use crate::clock::sleep_for;
use crate::error::check_input;

const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// How often the updater looks for versions that the publisher issued by itself.
const POLL_INTERVAL: Duration = Duration::from_millis(250);
const POLL_TIMEOUT: Duration = Duration::from_secs(2);
/// How long the request in progress may take after an interrupt.
const INTERRUPT_TIMEOUT: Duration = Duration::from_secs(2);

/// What is known about one saved version.
#[derive(Clone, Debug)]
pub(crate) struct VersionRecord {
    /// The newest update in the version. There are two candidates if it was saved while the publisher was unreachable.
    pub steps: RangeInclusive<u64>,
    /// When the updater learned that it is saved.
    pub time: Time,
}

/// The only writer of a list during a run.
pub(crate) struct Updater {
    socket_path: PathBuf,
    /// The local cluster, whose leader replaces `socket_path`.
    pub cluster: Option<LocalCluster>,
    options: PublishOptions,
    /// The expression of every exception that is published, by hash.
    exceptions: BTreeMap<[u8; 32], Box<str>>,
    /// The newest saved update.
    step: u64,
    /// The newest update whose publication has begun.
    pub started_step: u64,
    /// Version numbers are consecutive, so this has every version since the first one seen.
    pub versions: BTreeMap<u64, VersionRecord>,
}

impl Updater {
    /// Connects to a publisher whose list has `step` as its newest update. With `list`, makes that the list first;
    /// `options` has the overrides of all publications.
    pub fn connect(
        socket_path: PathBuf,
        step: u64,
        list: Option<&[Change]>,
        exceptions: BTreeMap<[u8; 32], Box<str>>,
        options: PublishOptions,
        timeout: Duration,
        interrupt: &AtomicBool,
    ) -> Result<Self, LoadError> {
        let mut updater = Self {
            socket_path,
            cluster: None,
            options,
            exceptions,
            step,
            started_step: step,
            versions: BTreeMap::new(),
        };
        let deadline = read_clock().time + timeout;
        if list.is_some() {
            updater.check_list_is_synthetic(<DetailSizes as clap::ValueEnum>::value_variants(), deadline, interrupt)?;
        }
        let options = PublishOptions { replace: list.is_some(), dry_run: true, ..options };
        let changes = list.unwrap_or_default();
        let (mut report, _) = updater.retry_request(changes, options, deadline, interrupt)?;
        if report.has_changes() {
            (report, _) =
                updater.retry_request(changes, PublishOptions { dry_run: false, ..options }, deadline, interrupt)?;
        }
        updater.record_versions(report.version, step..=step);
        Ok(updater)
    }

    /// Fails unless the publisher's list is empty or synthetic with one of `details`, so that no run changes a list in use.
    pub fn check_list_is_synthetic(
        &self,
        details: &[DetailSizes],
        deadline: Time,
        interrupt: &AtomicBool,
    ) -> Result<(), LoadError> {
        let options = PublishOptions { dry_run: true, ..PublishOptions::default() };
        let record_count = self.retry_request(&[], options, deadline, interrupt)?.0.record_count;
        // Generated updates keep the record count, and modify only the first half of the records.
        let mut is_synthetic = record_count == 0;
        for sizes in details {
            let probe = [Change::Upsert(sizes.create_record(record_count * 3 / 4))];
            is_synthetic = is_synthetic || !self.retry_request(&probe, options, deadline, interrupt)?.0.has_changes();
        }
        check_input(
            is_synthetic,
            format_args!(
                "the list of {record_count} records behind --publisher-socket is not synthetic and may be in use; \
                 expected an empty list or that of `cluster up --synthetic` with the same --details"
            ),
        )
    }

    pub fn get_newest_version(&self) -> Option<u64> {
        self.versions.keys().next_back().copied()
    }

    /// Publishes each of `updates` at its time, then records further versions until `is_run_finished` is set.
    ///
    /// After `interrupt` it starts no further update. Only `stop` abandons a request.
    pub fn publish_updates(
        &mut self,
        updates: impl Iterator<Item = (Time, Vec<Change>)>,
        is_run_finished: &AtomicBool,
        interrupt: &AtomicBool,
        stop: &AtomicBool,
    ) -> Result<(), LoadError> {
        for (time, changes) in updates {
            while read_clock().time + POLL_INTERVAL < time && !interrupt.load(Ordering::Relaxed) {
                self.poll_version(stop)?;
            }
            if interrupt.load(Ordering::Relaxed) {
                break;
            }
            self.started_step += 1;
            sleep_for(time - read_clock().time, stop);
            self.publish_update(&changes, stop)?;
        }
        while !is_run_finished.load(Ordering::Relaxed) {
            self.poll_version(stop)?;
        }
        let options = PublishOptions { dry_run: true, ..PublishOptions::default() };
        let (report, _) = self.retry_request(&[], options, Time::MAX, stop)?;
        self.record_versions(report.version, self.step..=self.step);
        Ok(())
    }

    fn publish_update(&mut self, changes: &[Change], stop: &AtomicBool) -> Result<(), LoadError> {
        let (report, has_failed) = self.retry_request(changes, self.options, Time::MAX, stop)?;
        let (previous, step) = (self.step, self.step + 1);
        let parent = report.version.saturating_sub(1);
        if has_failed && !report.has_changes() {
            // An attempt that seemed to fail was saved, as the parent or before it.
            self.record_versions(parent.saturating_sub(1), previous..=step);
        } else {
            self.record_versions(parent, previous..=previous);
        }
        self.record_versions(report.version, step..=step);
        self.step = step;
        tracing::info!("update {step} is saved as version {}", report.version);
        Ok(())
    }

    /// Records the saved version if the publisher responds. Takes at least [`POLL_INTERVAL`].
    fn poll_version(&mut self, stop: &AtomicBool) -> Result<(), LoadError> {
        let end_time = read_clock().time + POLL_INTERVAL;
        let options = PublishOptions { dry_run: true, timeout: POLL_TIMEOUT, ..PublishOptions::default() };
        if let Ok(report) = publish_changes(&self.find_socket(), &[], options) {
            self.record_versions(report.version, self.step..=self.step);
        }
        sleep_for(end_time - read_clock().time, stop).then_some(()).ok_or(LoadError::Interrupted)
    }

    fn find_socket(&self) -> PathBuf {
        let find_leader = |cluster: &LocalCluster| cluster.get_api_socket(cluster.find_publisher());
        self.cluster.as_ref().map_or_else(|| self.socket_path.clone(), find_leader)
    }

    /// Assigns `steps` to the unrecorded versions up to `last_version`.
    fn record_versions(&mut self, last_version: u64, steps: RangeInclusive<u64>) {
        let record = VersionRecord { steps, time: read_clock().time };
        let first_version = match self.get_newest_version() {
            Some(version) if last_version < version + MIN_RESTORE_DISTANCE => version + 1,
            // No version has the numbers that a restore has skipped.
            Some(_) => (last_version - MIN_RESTORE_DISTANCE..=last_version)
                .rfind(|&number| is_start_number(number))
                .unwrap_or(u64::MAX),
            None => last_version,
        };
        self.versions.extend((first_version..=last_version).map(|version| (version, record.clone())));
    }

    /// Repeats a request while the publisher is unavailable. Also returns whether an attempt failed.
    fn retry_request(
        &self,
        changes: &[Change],
        options: PublishOptions,
        deadline: Time,
        stop: &AtomicBool,
    ) -> Result<(PublishReport, bool), LoadError> {
        let mut has_failed = false;
        loop {
            match self.send_request(changes.to_vec(), options, stop) {
                Err(LoadError::Api(error @ ApiError::Unavailable { .. })) if read_clock().time < deadline => {
                    if !std::mem::replace(&mut has_failed, true) {
                        tracing::info!("retrying: {error}");
                    }
                    sleep_for(RETRY_INTERVAL, stop).then_some(()).ok_or(LoadError::Interrupted)?;
                }
                result => return Ok((result?, has_failed)),
            }
        }
    }

    /// The request blocks for as long as the publisher is paused, so it runs on a thread that `stop` can abandon.
    fn send_request(
        &self,
        changes: Vec<Change>,
        options: PublishOptions,
        stop: &AtomicBool,
    ) -> Result<PublishReport, LoadError> {
        let ((sender, receiver), socket_path) = (mpsc::channel(), self.find_socket());
        let get_expression = |change: &Change| self.exceptions.get(&change.hash()).cloned().unwrap_or_default();
        let expressions = Vec::from_iter(changes.iter().filter(|_| !self.exceptions.is_empty()).map(get_expression));
        thread::spawn(move || {
            sender.send(publish_with_expressions(&socket_path, &changes, &expressions, options)).is_ok()
        });
        loop {
            match receiver.recv_timeout(RETRY_INTERVAL) {
                Ok(result) => return Ok(result?),
                Err(RecvTimeoutError::Timeout) if !stop.load(Ordering::Relaxed) => {}
                Err(_) => return Err(LoadError::Interrupted),
            }
        }
    }
}

/// Waits for the thread of [`Updater::publish_updates`], and sets its `stop` flag after `timeout` or soon after
/// an interrupt.
///
/// Neither is an error here: verification reports the updates that were not saved.
pub(crate) fn join_updater(
    thread: ScopedJoinHandle<Result<(), LoadError>>,
    stop: &AtomicBool,
    timeout: Duration,
    interrupt: &AtomicBool,
) -> Result<(), LoadError> {
    let mut deadline = read_clock().time + timeout;
    while !thread.is_finished() && read_clock().time < deadline {
        if interrupt.load(Ordering::Relaxed) {
            deadline = deadline.min(read_clock().time + INTERRUPT_TIMEOUT);
        }
        thread::sleep(RETRY_INTERVAL / 10);
    }
    stop.store(true, Ordering::Relaxed);
    match thread.join().expect("the updater does not panic") {
        Err(LoadError::Interrupted) => Ok(()),
        result => result,
    }
}
