//! Whether a new client could download the prefilter now.

use blindlist_protocol::SnapshotChunks;
use blindlist_runtime::{Now, OsRandom, lock};

use super::FilterLoader;
use super::backoff::BackoffTable;
use super::catch_up::is_pointer_old;
use super::download::Download;
use crate::Checker;
use crate::prefilter::{DownloadError, DownloadFault};

impl Checker {
    /// Returns why a new client could download no current prefilter, if so. It blocks, and is meant for monitoring.
    ///
    /// Each call contacts the filter sources, so never call it because of a check.
    pub fn probe_filter_sources(&self, now: Now) -> Option<DownloadFault> {
        let (sources, fetcher) = (lock(&self.get_shared().filter_sources).clone(), self.get_shared().fetcher.get()?);
        FilterLoader::new(sources, fetcher.upgrade()?, Box::new(OsRandom)).probe_sources(self, now)
    }
}

impl FilterLoader {
    /// Returns the fault of the first source, unless some source has a current pointer and its newest chunk list.
    fn probe_sources(&self, checker: &Checker, now: Now) -> Option<DownloadFault> {
        let (shared, (target, _)) = (checker.get_shared(), self.read_target(checker, now));
        let probe_source = |location: &str| -> Result<SnapshotChunks, DownloadError> {
            let mut download = Download {
                shared,
                fetcher: &*self.fetcher,
                location,
                backoff: &mut BackoffTable::new(location),
                round_start: now,
                progress: &mut Default::default(),
                partials: &mut Default::default(),
                is_cancelled: &|| shared.is_stopped(),
                meter: Default::default(),
            };
            let pointer = download.fetch_pointer(now)?;
            let entry = pointer.snapshots.last().filter(|_| !is_pointer_old(&pointer, &target, now));
            let entry = entry.ok_or_else(|| DownloadError::new(DownloadFault::Outdated, "the pointer is old"))?;
            download.fetch_index(entry.get_chunks_name(), entry.chunks)
        };
        let faults = self.sources.iter().map(|source| Some(probe_source(&source.location).err()?.fault));
        faults.collect::<Option<Vec<_>>>()?.first().copied()
    }
}
