//! Follows a version that the stores have saved while its publisher was down, so that no pointer names it.

use std::sync::Arc;

use blindlist_protocol::{CertifiedManifest, FileId, IssuedVersion, SavedVersion, decode_prefix};
use blindlist_runtime::lock;
use blindlist_table::PrefilterDelta;

use super::download::Download;
use crate::prefilter::{DownloadError, VersionedFilter};

impl Download<'_> {
    /// Returns the prefilter of the served child of `start`, if the source has the delta that preceded its proposal.
    pub fn fetch_staged_successor(&mut self, start: &VersionedFilter) -> Option<VersionedFilter> {
        let version = lock(&self.shared.state).large_successor.clone()?;
        let max_size = version.manifest().filter?.delta_size.checked_add(CertifiedManifest::MAX_SIZE as u64)?;
        // No pointer has the file's digest.
        let name = version.id().get_staged_delta_name();
        let file = FileId::compute(name.as_bytes());
        if version.manifest().parent != start.version.id() || self.check_backoff(file).is_err() {
            return None;
        }
        let reader = self.start_request(&name, max_size, None);
        self.meter.expect_bytes(max_size);
        let contents = reader.read_metered_bytes(max_size, self.is_cancelled, &self.meter).ok();
        let filter = contents.and_then(|contents| self.apply_staged_delta(start, version, &contents));
        if filter.is_none() {
            self.record_failure(file, &DownloadError::new_invalid(name), reader.get_received_size());
        }
        filter
    }

    /// Both operators serve `version`, so `contents` need no receipts.
    fn apply_staged_delta(
        &self,
        start: &VersionedFilter,
        version: Arc<SavedVersion>,
        contents: &[u8],
    ) -> Option<VersionedFilter> {
        let (signed, delta) = decode_prefix(contents).ok()?;
        let issued = IssuedVersion::verify(&signed, &self.shared.trust.to_historical(), version.manifest().issue_time);
        issued.ok().filter(|issued| issued.id() == version.id())?;
        let create_output = || self.shared.store.create_snapshot(None);
        let contents = start.contents.apply_deltas(create_output, &version, &[&PrefilterDelta::decode(delta).ok()?])?;
        Some(VersionedFilter { version, signed_manifest: Arc::new(signed), contents: Arc::new(contents) })
    }
}
