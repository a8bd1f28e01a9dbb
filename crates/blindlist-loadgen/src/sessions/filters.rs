//! Installation of static prefilter files in the sessions that need them.

use std::collections::BTreeMap;
use std::io::Read;
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;

use blindlist_client::{Checker, VerifiedFilterFile};
use blindlist_protocol::FilterFile;
use blindlist_runtime::read_clock;

use super::{Checkers, get_poll_interval};
use crate::clock::sleep_for;

/// Opens a static prefilter file, given the value of `--filter-source` and the file's name.
pub type OpenFilterFile = fn(&str, &str) -> Option<Box<dyn Read>>;

/// Reads and verifies each file once for all sessions.
pub(super) struct FilterInstaller {
    source: String,
    open_file: OpenFilterFile,
    checkers: Checkers,
    snapshot: Option<VerifiedFilterFile>,
    /// By the number of the version that they apply to.
    deltas: BTreeMap<u64, VerifiedFilterFile>,
}

impl FilterInstaller {
    pub fn new(source: String, open_file: OpenFilterFile, checkers: Checkers) -> Self {
        Self { source, open_file, checkers, snapshot: None, deltas: BTreeMap::new() }
    }

    pub fn run(mut self, stop: &AtomicBool) {
        let checkers = self.checkers.clone();
        while sleep_for(get_poll_interval(checkers.len()), stop) {
            let now = read_clock();
            let statuses = checkers.iter().filter_map(OnceLock::get).map(|checker| (checker, checker.get_status(now)));
            for (index, (checker, status)) in statuses.filter(|(_, status)| status.needs_filter_file).enumerate() {
                if index == 0 {
                    self.fetch_new_files(checker);
                }
                self.install_files(checker, status.filter_version);
            }
        }
    }

    fn fetch_new_files(&mut self, checker: &Checker) {
        let fetch_file = |name: &str| {
            let file = (self.open_file)(&self.source, name)?;
            checker.verify_filter_file(read_clock(), file).inspect_err(|error| tracing::warn!("{name}: {error}")).ok()
        };
        let known_number = self.deltas.values().last().into_iter().chain(&self.snapshot).map(get_number).max();
        let mut number = known_number;
        while let Some((parent, delta)) = number.and_then(|parent| {
            Some((parent, fetch_file(&FilterFile::get_delta_name(parent)).filter(|delta| get_number(delta) > parent)?))
        }) {
            number = Some(get_number(&delta));
            self.deltas.insert(parent, delta);
        }
        // With an old snapshot, each new session would copy the filter to apply the deltas to it.
        if known_number.is_none() || number != known_number {
            self.snapshot = fetch_file(FilterFile::SNAPSHOT_NAME).or(self.snapshot.take());
        }
    }

    fn install_files(&self, checker: &Checker, filter_version: Option<u64>) {
        let find_delta = |number: u64| self.deltas.get(&number);
        let newer_snapshot = self.snapshot.as_ref().filter(|snapshot| Some(get_number(snapshot)) > filter_version);
        let first = newer_snapshot.or_else(|| find_delta(filter_version?));
        for file in std::iter::successors(first, |file| find_delta(get_number(file))) {
            checker.install_verified_file(file.clone());
        }
    }
}

fn get_number(file: &VerifiedFilterFile) -> u64 {
    file.get_version_number()
}
