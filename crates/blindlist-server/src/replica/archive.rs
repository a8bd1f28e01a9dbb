//! Keeps the retained history on the disk complete and undamaged, and removes what is past its retention.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use blindlist_protocol::VersionKey;
use blindlist_runtime::{Disk, Now, Task, Time};

use super::files::{FileKind, FileName, HistoryError, encode_certificate_file};
use super::history::{Coverage, History};
use super::jobs::{DurableWrite, Jobs};
use super::save_times::SaveTimes;
use super::seed::SEED_FILE_NAME;
use super::transfer::ReadFailure;

/// The pause between two files of a scrub, which leaves the disk to new versions.
const SCRUB_PAUSE: Duration = Duration::from_millis(20);
const MIN_SCRUB_INTERVAL_SECONDS: u64 = 5;
const MAX_SCRUB_INTERVAL_SECONDS: u64 = 24 * 3600;
const RETENTION_INTERVAL: Duration = Duration::from_secs(1);
const CERTIFICATES_PER_WRITE: usize = 32;

/// Files of saved versions, with their contents.
pub(crate) type VersionFiles = Vec<(FileName, Vec<u8>)>;

/// A write whose files enter the history once they are durable.
pub(crate) struct HistoryWrite {
    write: DurableWrite,
    sizes: Vec<(FileName, usize)>,
}

impl HistoryWrite {
    pub fn start(jobs: &Jobs, now: Time, files: VersionFiles) -> Self {
        let sizes = files.iter().map(|(name, bytes)| (*name, bytes.len())).collect();
        let files = files.into_iter().map(|(name, bytes)| (name.to_string(), bytes)).collect();
        Self { write: DurableWrite::start(jobs, now, files), sizes }
    }

    /// Returns whether all files are durable.
    pub fn poll_completion(&mut self, jobs: &mut Jobs, history: &mut History, now: Time) -> bool {
        let is_complete = self.write.poll_completion(jobs, now);
        for &(file, size) in self.sizes.iter().filter(|_| is_complete) {
            history.set_file_size(file, Some(size));
        }
        is_complete
    }
}

pub(crate) struct Archive {
    pub history: History,
    /// What the files up to the newest saved version contain.
    pub coverage: Coverage,
    /// Whether every version whose issue time is within the retention can be rebuilt.
    pub is_complete: bool,
    /// Whether a version is missing that the node would keep.
    pub needs_backfill: bool,
    pub retention_seconds: u64,
    pub save_times: SaveTimes,
    /// The newest saved version and the history's change count from which `coverage` was computed.
    covered_state: (u64, u64),
    /// When this process saved or loaded the newest saved version.
    save_time: Time,
    /// When the retention is applied again without a new version, since a full disk saves none.
    next_retention_time: Time,
    repair: Option<HistoryWrite>,
    /// The newest saved version and the first kept version at the last removal.
    pruned_state: (u64, u64),
    removal: Option<Task<io::Result<()>>>,
    scrub: Option<Task<Result<(), ReadFailure>>>,
    scrubbed_file: Option<FileName>,
    /// The first scrub skips the files that this process has loaded or written.
    is_first_scrub: bool,
    next_scrub: Time,
}

impl Archive {
    pub fn new(retention_seconds: u64) -> Self {
        Self {
            history: History::default(),
            coverage: Coverage::default(),
            is_complete: true,
            needs_backfill: false,
            retention_seconds,
            save_times: SaveTimes::default(),
            covered_state: (0, 0),
            save_time: Time(0),
            next_retention_time: Time(0),
            repair: None,
            pruned_state: (0, 0),
            removal: None,
            scrub: None,
            scrubbed_file: None,
            is_first_scrub: true,
            next_scrub: Time(0),
        }
    }

    pub fn can_store_files(&self) -> bool {
        self.repair.is_none()
    }

    /// Writes downloaded files of older versions. If another write is running, they are downloaded again later.
    pub fn store_files(&mut self, jobs: &Jobs, now: Time, files: VersionFiles) {
        match self.repair {
            None => self.repair = Some(HistoryWrite::start(jobs, now, files)),
            Some(_) => jobs.drop_value(files),
        }
    }

    /// Records that a file cannot be read, so that it is written or downloaded again.
    pub fn handle_read_failure(&mut self, jobs: &mut Jobs, (file, error): ReadFailure) {
        let entry = self.history.get_entry(file.number);
        let is_expected = entry.is_some_and(|entry| entry.id.get_key() == file.key && entry.has_file(file.kind));
        if is_expected || !matches!(error, HistoryError::Disk(_)) {
            jobs.report_damaged_file(file, &error);
            self.history.set_file_size(file, None);
        }
    }

    /// `peer_aged_number` is the highest number that another store of the operator has held for the whole retention.
    pub fn maintain_files(&mut self, jobs: &mut Jobs, now: Now, saved: u64, peer_aged_number: u64) {
        self.repair.take_if(|write| write.poll_completion(jobs, &mut self.history, now.time));
        if let Some(Err(error)) = Task::take_finished(&mut self.removal) {
            jobs.report_disk_error(&error);
        }
        self.advance_scrub(jobs, now.time);
        if saved == 0
            || self.covered_state == (saved, self.history.change_count()) && now.time < self.next_retention_time
        {
            return;
        }
        if self.covered_state.0 != saved {
            self.save_time = now.time;
        }
        self.next_retention_time = now.time + RETENTION_INTERVAL;
        // A publisher whose disk is full or stalled would hold the retained versions in memory.
        let retention_seconds =
            if jobs.cache.as_ref().is_some_and(|cache| cache.is_full()) { 0 } else { self.retention_seconds };
        self.save_times.record_version(jobs, now, saved, retention_seconds);
        self.covered_state = (saved, self.history.change_count());
        self.coverage = self.history.compute_coverage(saved);
        // The retention must have passed on a store's clock and on the publisher's, so one wrong clock deletes nothing.
        let issue_time = self.history.get_entry(saved).map_or(0, |entry| entry.manifest().issue_time);
        let publisher_seconds = issue_time.saturating_add((now.time - self.save_time).as_secs());
        let unix_seconds = publisher_seconds.min(now.unix_seconds);
        let cutoff = unix_seconds.saturating_sub(retention_seconds);
        let aged_number = self.save_times.aged_number.max(peer_aged_number).min(saved);
        let floor = self.history.get_retention_floor(saved, cutoff, aged_number);
        let first_kept = self.coverage.find_snapshot(floor);
        self.needs_backfill = first_kept.is_none();
        // A publisher fetches no version that it has missed.
        let required_cutoff = if jobs.cache.is_some() { unix_seconds } else { cutoff };
        self.is_complete =
            self.coverage.find_snapshot(self.history.get_retention_floor(saved, required_cutoff, saved)).is_some();
        self.start_removal(jobs, saved, first_kept.unwrap_or(0));
        let unwritten =
            self.history.iter_entries(0..=saved).rev().filter(|entry| !entry.has_file(FileKind::Certificate));
        let files: VersionFiles = (unwritten.take(if self.repair.is_none() { CERTIFICATES_PER_WRITE } else { 0 }))
            .map(|entry| (FileName::new(entry.id, FileKind::Certificate), encode_certificate_file(&entry.certified)))
            .collect();
        if !files.is_empty() {
            self.store_files(jobs, now.time, files);
        }
    }

    fn start_removal(&mut self, jobs: &Jobs, saved: u64, first_kept: u64) {
        if self.pruned_state == (saved, first_kept) || self.removal.is_some() {
            return;
        }
        self.pruned_state = (saved, first_kept);
        self.history.remove_before(first_kept);
        self.coverage = self.history.compute_coverage(saved);
        let keys = self
            .history
            .iter_entries(0..=saved)
            .map(|entry| (entry.id.number, (entry.manifest().parent.number, entry.id.get_key())))
            .collect();
        self.removal = Some(jobs.spawn_disk(move |disk| remove_unused_files(disk, first_kept, &keys)));
    }

    /// Reads the files one after another, at the start and then periodically, to find damage before a peer's is needed.
    fn advance_scrub(&mut self, jobs: &mut Jobs, now: Time) {
        if let Some(Err(failure)) = Task::take_finished(&mut self.scrub) {
            self.handle_read_failure(jobs, failure);
        }
        if self.scrub.is_some() || now < self.next_scrub {
            return;
        }
        let Some(file) = self.history.find_next_file(self.scrubbed_file, self.is_first_scrub) else {
            let interval_seconds = match self.retention_seconds {
                0 => MAX_SCRUB_INTERVAL_SECONDS,
                seconds => (seconds / 7).clamp(MIN_SCRUB_INTERVAL_SECONDS, MAX_SCRUB_INTERVAL_SECONDS),
            };
            (self.scrubbed_file, self.is_first_scrub) = (None, false);
            self.next_scrub = now + Duration::from_secs(interval_seconds);
            return;
        };
        self.scrub =
            jobs.spawn_read(&[file], move |disk| file.read_or_remove(disk).map(drop).map_err(|error| (file, error)));
        if self.scrub.is_some() {
            self.scrubbed_file = Some(file);
        }
        self.next_scrub = now + SCRUB_PAUSE;
    }
}

/// Removes the versions below `first_kept`, the proposals that conflict with the saved versions in `keys`, and leftovers of writes.
///
/// `keys` maps each saved number to that of its parent and to its key.
fn remove_unused_files(disk: &dyn Disk, first_kept: u64, keys: &BTreeMap<u64, (u64, VersionKey)>) -> io::Result<()> {
    let is_conflicting = |file: FileName| {
        keys.range(file.number..).next().is_some_and(|(&number, &(parent_number, key))| {
            parent_number < file.number && (number, key) != (file.number, file.key)
        })
    };
    let is_unused = |name: &String| match FileName::parse(name) {
        Some(file) => file.number < first_kept || is_conflicting(file),
        // Until its version has a successor, the file shows a restarted store that it is part of a restore.
        None if name == SEED_FILE_NAME => keys.len() > 1,
        None => name.strip_suffix(".tmp").and_then(FileName::parse).is_some(),
    };
    // One file that cannot be removed must not keep the others, which a publisher may hold in memory.
    let results: Vec<_> =
        disk.list_files()?.iter().filter(|name| is_unused(name)).map(|name| disk.remove_file(name)).collect();
    results.into_iter().collect()
}
