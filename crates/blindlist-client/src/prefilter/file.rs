//! Prefilters and deltas that have matched a manifest, and the application of deltas.

use std::collections::BTreeMap;
use std::io::{BufWriter, Seek, SeekFrom};
use std::sync::{Arc, Mutex, Weak};

use blindlist_protocol::{
    CertifiedManifest, Delegated, Digest, IssuedVersion, Manifest, SavedVersion, Trust, VersionId,
};
use blindlist_runtime::lock;
use blindlist_table::{LayeredPrefilter, PrefilterDelta};

use super::{DownloadError, Snapshot, SnapshotOutput};

const WRITE_BUFFER_SIZE: usize = 64 << 10;

#[derive(Clone)]
enum Payload {
    Snapshot(Arc<FilterContents>),
    Delta(Arc<PrefilterDelta>),
}

/// A prefilter snapshot or delta that matches the manifest of a saved version. Clones share their memory.
#[derive(Clone)]
pub struct VerifiedFilterFile {
    pub(crate) version: Arc<SavedVersion>,
    signed_manifest: Arc<Delegated<Manifest>>,
    payload: Payload,
}

impl VerifiedFilterFile {
    /// Returns the number of the version that the file leads to.
    pub fn get_version_number(&self) -> u64 {
        self.version.id().number
    }

    /// Returns `None` unless `bytes` are the delta that the manifest of `version` names.
    pub(crate) fn from_delta(
        version: Arc<SavedVersion>,
        signed_manifest: Delegated<Manifest>,
        bytes: &[u8],
    ) -> Option<Self> {
        version.manifest().filter.filter(|digests| digests.delta == Digest::compute(bytes))?;
        let payload = Payload::Delta(Arc::new(PrefilterDelta::decode(bytes).ok()?));
        Some(Self { version, signed_manifest: Arc::new(signed_manifest), payload })
    }

    pub(crate) fn get_snapshot(&self) -> Option<VersionedFilter> {
        let Payload::Snapshot(contents) = &self.payload else { return None };
        Some(self.create_filter(Arc::clone(contents)))
    }

    pub(crate) fn is_same_file(&self, other: &Self) -> bool {
        self.version.id() == other.version.id()
            && std::mem::discriminant(&self.payload) == std::mem::discriminant(&other.payload)
    }

    /// Returns whether the file advances a prefilter of the version `current`.
    pub(crate) fn can_follow(&self, current: Option<VersionId>) -> bool {
        match self.payload {
            Payload::Snapshot(_) => current.is_none_or(|current| current.number < self.get_version_number()),
            Payload::Delta(_) => current == Some(self.version.manifest().parent),
        }
    }

    fn create_filter(&self, contents: Arc<FilterContents>) -> VersionedFilter {
        VersionedFilter {
            version: Arc::clone(&self.version),
            signed_manifest: Arc::clone(&self.signed_manifest),
            contents,
        }
    }
}

impl From<VersionedFilter> for VerifiedFilterFile {
    fn from(VersionedFilter { version, signed_manifest, contents }: VersionedFilter) -> Self {
        Self { version, signed_manifest, payload: Payload::Snapshot(contents) }
    }
}

/// Lets the clients of one process hold one prefilter per version, and apply each delta once.
#[derive(Clone, Debug, Default)]
pub struct SharedFilters(Arc<Mutex<BTreeMap<VersionId, Weak<FilterContents>>>>);

impl SharedFilters {
    /// Forgets the damaged prefilter of the version `id`, so that a snapshot of that version replaces it.
    #[cfg(feature = "system")]
    pub(crate) fn remove_filter(&self, id: VersionId) {
        lock(&self.0).remove(&id);
    }

    /// Returns the prefilter that `file` leads to, or `None` if it is a delta that does not yield it from `previous`.
    pub(crate) fn apply_file(
        &self,
        create_output: impl FnOnce() -> Box<dyn SnapshotOutput>,
        previous: Option<&VersionedFilter>,
        file: VerifiedFilterFile,
    ) -> Option<VersionedFilter> {
        let id = file.version.id();
        let mut filters = lock(&self.0);
        filters.retain(|_, filter| filter.strong_count() > 0);
        let known = filters.get(&id).and_then(Weak::upgrade);
        let contents = known.or_else(|| match &file.payload {
            Payload::Snapshot(contents) => Some(Arc::clone(contents)),
            Payload::Delta(delta) => {
                previous?.contents.apply_deltas(create_output, &file.version, &[delta]).map(Arc::new)
            }
        })?;
        filters.insert(id, Arc::downgrade(&contents));
        Some(file.create_filter(contents))
    }
}

/// An immutable prefilter that has matched a manifest.
#[derive(Debug)]
pub(crate) struct FilterContents {
    pub filter: LayeredPrefilter,
    /// See [`Snapshot::id`].
    pub snapshot_id: u64,
}

impl FilterContents {
    /// Returns `snapshot` with `changes` if that is the prefilter of `version`.
    pub fn open(version: &SavedVersion, snapshot: Snapshot, changes: &[PrefilterDelta]) -> Option<Self> {
        let filter = LayeredPrefilter::open(snapshot.storage, changes).ok()?;
        let contents = Self { filter, snapshot_id: snapshot.id };
        (contents.filter.digest() == version.manifest().filter?.filter.0).then_some(contents)
    }

    /// Returns the prefilter of `version`, or `None` if `deltas` do not lead to it or the snapshot is damaged.
    pub fn apply_deltas(
        &self,
        create_output: impl FnOnce() -> Box<dyn SnapshotOutput>,
        version: &SavedVersion,
        deltas: &[&PrefilterDelta],
    ) -> Option<Self> {
        // No check may start a repair, so each version looks for damage in a part of the snapshot.
        self.filter.scrub_snapshot(version.id().number).ok()?;
        if let Some(filter) = self.filter.apply_deltas(deltas, &version.manifest().filter?.filter.0).ok()? {
            return Some(Self { filter, snapshot_id: self.snapshot_id });
        }
        let mut output = BufWriter::with_capacity(WRITE_BUFFER_SIZE, create_output());
        self.filter.write_successor(deltas, &mut output).ok()?.ok()?;
        let size = output.seek(SeekFrom::End(0)).ok()?;
        Self::open(version, output.into_inner().ok()?.finish_snapshot(size), &[])
    }
}

/// A prefilter with the manifest that it matches.
#[derive(Clone)]
pub(crate) struct VersionedFilter {
    pub version: Arc<SavedVersion>,
    pub signed_manifest: Arc<Delegated<Manifest>>,
    pub contents: Arc<FilterContents>,
}

impl VersionedFilter {
    /// Returns the prefilter that `create_contents` makes for `certified`, which a verified pointer has led to.
    pub(crate) fn verify(
        trust: &Trust,
        certified: CertifiedManifest,
        create_contents: impl FnOnce(&SavedVersion) -> Option<FilterContents>,
    ) -> Result<Self, DownloadError> {
        // An immutable file outlives the delegations in it. That of the pointer is current.
        let issue_time = certified.manifest.get_unverified().issue_time;
        let issued = IssuedVersion::verify(&certified.manifest, &trust.to_historical(), issue_time);
        // The loader has verified the receipts. Like a stored prefilter, this one proves no absence until both
        // operators list its manifest.
        let version = issued.map_err(DownloadError::new_invalid)?.confirm(|_, _| true).expect("the condition is true");
        let contents = create_contents(&version).ok_or_else(|| {
            DownloadError::new_invalid(format_args!(
                "the local prefilter does not match version {}",
                version.id().number
            ))
        })?;
        Ok(Self {
            version: Arc::new(version),
            signed_manifest: Arc::new(certified.manifest),
            contents: Arc::new(contents),
        })
    }

    pub fn get_number(&self) -> u64 {
        self.version.id().number
    }
}
