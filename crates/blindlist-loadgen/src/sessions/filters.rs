//! Installation of prefilters in the sessions that need one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use blindlist_client::{Checker, FilterLoader, SystemFetcher, VerifiedFilterFile};
use blindlist_protocol::MAX_LIVE_VERSIONS;
use blindlist_runtime::{OsRandom, read_clock};

use super::{SessionHandles, get_poll_interval};
use crate::clock::sleep_for;

/// Downloads and verifies each version once for all sessions.
pub(super) struct FilterInstaller {
    loader: FilterLoader,
    handles: SessionHandles,
    /// The newest prefilters, by version number.
    filters: BTreeMap<u64, VerifiedFilterFile>,
}

impl FilterInstaller {
    pub fn new(source: &str, handles: SessionHandles) -> Self {
        let loader = FilterLoader::new(vec![source.into()], Arc::new(SystemFetcher::default()), Box::new(OsRandom));
        Self { loader, handles, filters: BTreeMap::new() }
    }

    pub fn run(mut self, stop: &AtomicBool) {
        let handles = self.handles.clone();
        let mut had_filter = vec![false; handles.len()];
        while sleep_for(get_poll_interval(handles.len()), stop) {
            let (now, mut has_fetched) = (read_clock(), false);
            for (handle, had_filter) in handles.iter().zip(&mut had_filter) {
                let Some(handle) = handle.get() else { continue };
                let (checker, status) = (&handle.checker, handle.get_status(now));
                *had_filter |= status.filter_version.is_some();
                if !status.needs_filter_file {
                    continue;
                }
                // A session discards its prefilter after a restore from a backup, which reuses version numbers.
                if *had_filter && status.filter_version.is_none() && !has_fetched {
                    self.filters.clear();
                }
                let is_missing = self.filters.keys().last().is_none_or(|&newest| Some(newest) < status.served_version);
                if is_missing && !std::mem::replace(&mut has_fetched, true) {
                    self.fetch_filter(checker);
                }
                let served = self.filters.range(..=status.served_version.unwrap_or(u64::MAX)).next_back();
                let selected = served.or(self.filters.first_key_value());
                if let Some((_, filter)) = selected.filter(|&(&number, _)| Some(number) > status.filter_version) {
                    checker.install_verified_file(filter.clone());
                }
            }
        }
    }

    fn fetch_filter(&mut self, checker: &Checker) {
        match self.loader.fetch_filter(checker, read_clock()) {
            Ok(filter) => drop(self.filters.insert(filter.get_version_number(), filter)),
            Err(error) => tracing::warn!("{error}"),
        }
        if self.filters.len() > MAX_LIVE_VERSIONS {
            self.filters.pop_first();
        }
    }
}
