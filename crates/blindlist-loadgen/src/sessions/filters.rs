//! Installation of prefilters in the sessions that need one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use blindlist_client::{Checker, FilterLoader, SystemFetcher, VerifiedFilterFile};
use blindlist_protocol::MAX_LIVE_VERSIONS;
use blindlist_runtime::{OsRandom, Time, read_clock};

use super::{SessionHandles, get_poll_interval};
use crate::clock::sleep_for;

/// Consecutive sessions get different download times, and every range of this many has them all.
const DOWNLOAD_TIME_COUNT: usize = 101;

/// What the installer knows of one session.
#[derive(Clone, Default)]
struct SessionState {
    had_filter: bool,
    /// When the simulated download of a newer prefilter ends.
    download_end_time: Option<Time>,
}

impl SessionState {
    /// Starts the download of the session with `index` unless one runs, and returns whether it has ended.
    fn advance_download(&mut self, now: Time, index: usize, max_download_time: Duration) -> bool {
        let share = (index % DOWNLOAD_TIME_COUNT) as f64 / DOWNLOAD_TIME_COUNT as f64;
        now >= *self.download_end_time.get_or_insert(now + max_download_time.mul_f64(share))
    }
}

/// Downloads and verifies each version once for all sessions.
pub(super) struct FilterInstaller {
    loader: FilterLoader,
    handles: SessionHandles,
    max_download_time: Duration,
    /// The newest prefilters, by version number.
    filters: BTreeMap<u64, VerifiedFilterFile>,
}

impl FilterInstaller {
    pub fn new(source: &str, handles: SessionHandles, max_download_time: Duration) -> Self {
        let loader = FilterLoader::new(vec![source.into()], Arc::new(SystemFetcher::default()), Box::new(OsRandom));
        Self { loader, handles, max_download_time, filters: BTreeMap::new() }
    }

    pub fn run(mut self, stop: &AtomicBool) {
        let handles = self.handles.clone();
        let mut states = vec![SessionState::default(); handles.len()];
        while sleep_for(get_poll_interval(handles.len()), stop) {
            let (now, mut has_fetched) = (read_clock(), false);
            for (index, (handle, state)) in handles.iter().zip(&mut states).enumerate() {
                let Some(handle) = handle.get() else { continue };
                let (checker, status) = (&handle.checker, handle.get_status(now));
                state.had_filter |= status.filter_version.is_some();
                if !status.needs_filter_file {
                    state.download_end_time = None;
                    continue;
                }
                if status.filter_version.is_some() && !state.advance_download(now.time, index, self.max_download_time) {
                    continue;
                }
                // A session discards its prefilter after a restore from a backup, which reuses version numbers.
                if state.had_filter && status.filter_version.is_none() && !has_fetched {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn downloads_end_evenly_over_the_maximum_time_and_at_once_without_one() {
        let count_ended = |states: &mut [SessionState], seconds, max_seconds| {
            let (now, max_time) = (Time::default() + Duration::from_secs(seconds), Duration::from_secs(max_seconds));
            let results =
                states.iter_mut().enumerate().map(|(index, state)| state.advance_download(now, index, max_time));
            results.filter(|&has_ended| has_ended).count()
        };
        let mut states = vec![SessionState::default(); DOWNLOAD_TIME_COUNT];
        assert_eq!(count_ended(&mut states.clone(), 10, 0), 101);
        assert_eq!([10, 40, 70, 100].map(|seconds| count_ended(&mut states, seconds, 90)), [1, 34, 68, 101]);
    }
}
