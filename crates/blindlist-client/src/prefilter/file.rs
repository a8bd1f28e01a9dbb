//! The prefilter: verification of its files, and their application.

use std::collections::BTreeMap;
use std::io::{self, Cursor, Read};
use std::sync::{Arc, Mutex, Weak};

use blindlist_protocol::{
    CertifiedManifest, DecodeError, Delegated, Digest, FilterFile, FilterFileKind, Manifest, SavedVersion, Trust,
    TrustError, VersionId,
};
use blindlist_runtime::Now;
use blindlist_table::{LayeredPrefilter, PrefilterDelta, get_max_prefilter_size};

use crate::shared::{Shared, lock};
use crate::store::{ClientStore, Snapshot};

/// Why a prefilter file is not accepted.
#[derive(Debug, thiserror::Error)]
pub enum FilterError {
    /// The file cannot be read.
    #[error("cannot read the prefilter file: {0}")]
    Io(#[from] io::Error),
    /// The header is malformed.
    #[error("not a prefilter file: {0}")]
    Header(#[from] DecodeError),
    /// The manifest or its certificate is not accepted.
    #[error("the prefilter file is not of a saved version: {0}")]
    Trust(#[from] TrustError),
    /// The payload is not the one that the manifest names.
    #[error("the prefilter file is incomplete or does not match the manifest of version {0}")]
    Mismatch(u64),
    /// A snapshot or another delta was served in place of the delta from this version.
    #[error("the prefilter file is not the delta from version {0}")]
    UnexpectedFile(u64),
}

/// The verified start of a static prefilter file.
pub(crate) struct FileHeader {
    kind: FilterFileKind,
    pub version: Arc<SavedVersion>,
    signed_manifest: Delegated<Manifest>,
    /// The offset of the payload.
    pub size: u64,
}

impl FileHeader {
    /// Returns the header of `reader` and a reader of the payload.
    ///
    /// With `delta_parent`, only the delta from the version of that number is accepted.
    pub fn read(
        trust: &Trust,
        now: Now,
        mut reader: impl Read,
        delta_parent: Option<u64>,
    ) -> Result<(Self, impl Read), FilterError> {
        let mut start = Vec::new();
        reader.by_ref().take(2 * CertifiedManifest::MAX_SIZE as u64).read_to_end(&mut start)?;
        let FilterFile { kind, version: certified, payload } = FilterFile::decode(&start)?;
        let version = Arc::new(certified.verify(trust, now.unix_seconds)?);
        if let Some(parent_number) = delta_parent
            && (kind != FilterFileKind::Delta || version.manifest().parent.number != parent_number)
        {
            return Err(FilterError::UnexpectedFile(parent_number));
        }
        let header =
            Self { kind, version, signed_manifest: certified.manifest, size: (start.len() - payload.len()) as u64 };
        Ok((header, Cursor::new(payload.to_vec()).chain(reader)))
    }

    /// Verifies `payload`. A snapshot goes straight to the client's store.
    ///
    /// If the store has the start of this snapshot, `resume` may return a reader of the payload from that offset.
    pub fn read_payload(
        self,
        shared: &Shared,
        mut payload: impl Read,
        resume: impl Fn(u64) -> io::Result<Option<Box<dyn Read>>>,
    ) -> Result<VerifiedFilterFile, FilterError> {
        let Self { kind, version, signed_manifest, .. } = self;
        let mismatch = || FilterError::Mismatch(version.id().number);
        let digests = version.manifest().filter.ok_or_else(mismatch)?;
        if kind == FilterFileKind::Delta {
            let mut bytes = Vec::new();
            payload.take(digests.delta_size.saturating_add(1)).read_to_end(&mut bytes)?;
            return VerifiedFilterFile::from_delta(version, signed_manifest, &bytes);
        }
        let format = shared.trust.generation().get_prefilter_format().ok_or_else(mismatch)?;
        // A longer file is cut here and then fails verification.
        let max_size = get_max_prefilter_size(shared.trust.geometry(), format) as u64 + 1;
        let snapshot = shared.store.create_snapshot(Some(digests.filter), &mut |output| {
            let offset = output.stream_position()?;
            let mut remainder = if offset > 0 { resume(offset)? } else { None };
            if remainder.is_none() {
                output.rewind()?;
            }
            let reader = remainder.as_mut().map_or(&mut payload as &mut dyn Read, |reader| reader);
            io::copy(&mut StoppableReader { reader, shared }.take(max_size), output).map(drop)
        })?;
        let contents = FilterContents::open(&version, snapshot, &[]).ok_or_else(mismatch)?;
        Ok(VerifiedFilterFile::from_contents(version, signed_manifest, contents))
    }
}

/// Ends a download when its client stops.
struct StoppableReader<'a> {
    reader: &'a mut dyn Read,
    shared: &'a Shared,
}

impl Read for StoppableReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let size = self.reader.read(buffer)?;
        if self.shared.is_stopped() { Err(io::Error::other("the client has stopped")) } else { Ok(size) }
    }
}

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

    /// Returns the number of the version that a delta applies to, or `None` for a snapshot.
    pub fn get_parent_number(&self) -> Option<u64> {
        matches!(self.payload, Payload::Delta(_)).then_some(self.version.manifest().parent.number)
    }

    pub(crate) fn from_contents(
        version: Arc<SavedVersion>,
        signed_manifest: Delegated<Manifest>,
        contents: FilterContents,
    ) -> Self {
        Self { version, signed_manifest: Arc::new(signed_manifest), payload: Payload::Snapshot(Arc::new(contents)) }
    }

    pub(crate) fn from_delta(
        version: Arc<SavedVersion>,
        signed_manifest: Delegated<Manifest>,
        bytes: &[u8],
    ) -> Result<Self, FilterError> {
        let digests = version.manifest().filter.filter(|digests| digests.delta == Digest::compute(bytes));
        let delta = digests.and_then(|_| PrefilterDelta::decode(bytes).ok());
        let delta = delta.ok_or(FilterError::Mismatch(version.id().number))?;
        Ok(Self { version, signed_manifest: Arc::new(signed_manifest), payload: Payload::Delta(Arc::new(delta)) })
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

/// Lets the clients of one process hold one prefilter per version, and apply each delta once.
#[derive(Clone, Debug, Default)]
pub struct SharedFilters(Arc<Mutex<BTreeMap<VersionId, Weak<FilterContents>>>>);

impl SharedFilters {
    /// Returns the prefilter that `file` leads to, or `None` if it is a delta that does not yield it from `previous`.
    pub(crate) fn apply_file(
        &self,
        store: &dyn ClientStore,
        previous: Option<&VersionedFilter>,
        file: VerifiedFilterFile,
    ) -> Option<VersionedFilter> {
        let id = file.version.id();
        let mut filters = lock(&self.0);
        filters.retain(|_, filter| filter.strong_count() > 0);
        let known = filters.get(&id).and_then(Weak::upgrade);
        let contents = known.or_else(|| match &file.payload {
            Payload::Snapshot(contents) => Some(Arc::clone(contents)),
            Payload::Delta(delta) => previous?.contents.apply_delta(store, &file.version, delta).map(Arc::new),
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
        let filter = LayeredPrefilter::open(snapshot.bytes, changes).ok()?;
        let contents = Self { filter, snapshot_id: snapshot.id };
        (contents.filter.digest() == version.manifest().filter?.filter.0).then_some(contents)
    }

    fn apply_delta(&self, store: &dyn ClientStore, version: &SavedVersion, delta: &PrefilterDelta) -> Option<Self> {
        if let Some(filter) = self.filter.apply_delta(delta, &version.manifest().filter?.filter.0).ok()? {
            return Some(Self { filter, snapshot_id: self.snapshot_id });
        }
        let create_snapshot = || store.create_snapshot(None, &mut |output| self.filter.write_successor(delta, output));
        // A store whose disk has just failed keeps the next snapshot in memory.
        Self::open(version, create_snapshot().or_else(|_| create_snapshot()).ok()?, &[])
    }
}

/// A prefilter with the manifest that it matches.
#[derive(Clone)]
pub(crate) struct VersionedFilter {
    pub version: Arc<SavedVersion>,
    pub signed_manifest: Arc<Delegated<Manifest>>,
    pub contents: Arc<FilterContents>,
}
