//! Installation of static prefilter files in the sessions that need them.

use std::collections::BTreeMap;
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;

use blindlist_client::{Checker, FilterLoader, Mirror, VerifiedFilterFile};
use blindlist_runtime::read_clock;

use super::{Checkers, get_poll_interval};
use crate::clock::sleep_for;

/// Reads and verifies each file once for all sessions.
pub(super) struct FilterInstaller {
    loader: FilterLoader<Mirror>,
    checkers: Checkers,
    snapshot: Option<VerifiedFilterFile>,
    /// By the number of the version that they apply to.
    deltas: BTreeMap<u64, VerifiedFilterFile>,
}

impl FilterInstaller {
    pub fn new(source: &str, checkers: Checkers) -> Self {
        Self { loader: FilterLoader::new(vec![Mirror::new(source)]), checkers, snapshot: None, deltas: BTreeMap::new() }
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
        let known_number = self.deltas.values().last().into_iter().chain(&self.snapshot).map(get_number).max();
        // With an old snapshot, each new session would apply the later deltas to it.
        if self.fetch_files(checker, known_number) && self.snapshot.as_ref().map(get_number) <= known_number {
            self.fetch_files(checker, None);
        }
    }

    /// Fetches what follows the version `number`, and returns whether there was anything.
    fn fetch_files(&mut self, checker: &Checker, number: Option<u64>) -> bool {
        let mut files = Vec::new();
        let result = self.loader.fetch_files(checker, read_clock(), number, true, &mut files);
        if let Err(error @ blindlist_client::LoadError::File { .. }) = &result {
            tracing::warn!("{error}");
        }
        for file in files {
            match file.get_parent_number() {
                Some(parent_number) => drop(self.deltas.insert(parent_number, file)),
                None => self.snapshot = Some(file),
            }
        }
        result.is_ok()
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
