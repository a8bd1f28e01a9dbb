//! For how long a store has held its versions by its own clock, so that the publisher's clock alone prunes none.

use blindlist_protocol::{decode, encode};
use blindlist_runtime::{Disk, Now};

use super::files::{open_file, seal_file};
use super::jobs::{DurableWrite, Jobs};

/// The name of the file with the samples, and of its format.
pub(crate) const FILE_NAME: &str = "save-times";
/// A version outlasts its retention by at most the interval between two samples.
const SAMPLES_PER_RETENTION: u64 = 128;

#[derive(Default)]
pub(crate) struct SaveTimes {
    /// Ascending version numbers, each with a Unix time at which the store held that version.
    samples: Vec<(u64, u64)>,
    write: Option<DurableWrite>,
    /// The highest number that has been held for the whole retention, or 0.
    pub aged_number: u64,
}

impl SaveTimes {
    /// Returns the stored samples. Without them the versions count as saved just now, which only keeps them longer.
    pub fn read(disk: &dyn Disk) -> Self {
        let samples = disk.read_file(FILE_NAME).ok().and_then(|bytes| decode(open_file(FILE_NAME, &bytes).ok()?).ok());
        Self { samples: samples.unwrap_or_default(), ..Self::default() }
    }

    /// Records that the store holds the version `saved` at `now`, and updates `aged_number`.
    pub fn record_version(&mut self, jobs: &mut Jobs, now: Now, saved: u64, retention_seconds: u64) {
        if retention_seconds == 0 {
            self.aged_number = saved;
            return;
        }
        self.write.take_if(|write| write.poll_completion(jobs, now.time));
        let is_aged = |&(_, time): &(u64, u64)| now.unix_seconds.saturating_sub(time) > retention_seconds;
        let aged_index = self.samples.iter().rposition(is_aged);
        self.aged_number = aged_index.map_or(0, |index| self.samples[index].0);
        self.samples.drain(..aged_index.unwrap_or(0));
        self.samples.retain(|&(number, _)| number <= saved);
        let is_due = self.samples.last().is_none_or(|&(number, time)| {
            number < saved && now.unix_seconds.abs_diff(time) >= retention_seconds / SAMPLES_PER_RETENTION
        });
        if is_due {
            self.samples.push((saved, now.unix_seconds));
            let file = (FILE_NAME.to_owned(), seal_file(FILE_NAME, &[&encode(&self.samples)]));
            self.write.get_or_insert_with(|| DurableWrite::start(jobs, now.time, vec![file]));
        }
    }
}
