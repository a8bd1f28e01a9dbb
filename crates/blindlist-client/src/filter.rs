//! The prefilter: verification of its files, and their application.

use std::collections::BTreeMap;
use std::io::{self, BufReader, Read};
use std::sync::{Arc, Mutex, Weak};

use blindlist_protocol::{
    CertifiedManifest, DecodeError, Digest, FilterFile, FilterFileKind, SavedVersion, Trust, TrustError, VersionId,
};
use blindlist_runtime::Now;
use blindlist_table::{Prefilter, PrefilterDelta};

use crate::shared::lock;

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

#[derive(Clone)]
enum Payload {
    Snapshot(Arc<Prefilter>),
    Delta(Arc<PrefilterDelta>),
}

/// A prefilter snapshot or delta that matches the manifest of a saved version. Clones share their memory.
#[derive(Clone)]
pub struct VerifiedFilterFile {
    pub(crate) version: Arc<SavedVersion>,
    payload: Payload,
}

impl VerifiedFilterFile {
    /// Returns the number of the version that the file leads to.
    pub fn get_version_number(&self) -> u64 {
        self.version.id().number
    }

    /// Streams the file, so that a snapshot is never in memory twice.
    ///
    /// With `delta_parent`, only the delta from the version of that number is accepted.
    pub(crate) fn verify(
        trust: &Trust,
        now: Now,
        mut reader: impl Read,
        delta_parent: Option<u64>,
    ) -> Result<Self, FilterError> {
        let mut start = Vec::new();
        reader.by_ref().take(2 * CertifiedManifest::MAX_SIZE as u64).read_to_end(&mut start)?;
        let file = FilterFile::decode(&start)?;
        let version = Arc::new(file.version.verify(trust, now.unix_seconds)?);
        if let Some(parent_number) = delta_parent
            && (file.kind != FilterFileKind::Delta || version.manifest().parent.number != parent_number)
        {
            return Err(FilterError::UnexpectedFile(parent_number));
        }
        let mismatch = || FilterError::Mismatch(version.id().number);
        let digests = version.manifest().filter.ok_or_else(mismatch)?;
        let mut payload = BufReader::new(file.payload.chain(reader));
        if file.kind == FilterFileKind::Delta {
            let mut bytes = Vec::new();
            payload.take(digests.delta_size.saturating_add(1)).read_to_end(&mut bytes)?;
            return Self::from_delta(version, &bytes);
        }
        let filter = Prefilter::read_from(&mut payload).map_err(|_| mismatch())?;
        if filter.digest() != digests.filter.0 || payload.read(&mut [0])? != 0 {
            return Err(mismatch());
        }
        Ok(Self { version, payload: Payload::Snapshot(Arc::new(filter)) })
    }

    pub(crate) fn from_delta(version: Arc<SavedVersion>, bytes: &[u8]) -> Result<Self, FilterError> {
        let digests = version.manifest().filter.filter(|digests| digests.delta == Digest::compute(bytes));
        let delta = digests.and_then(|_| PrefilterDelta::decode(bytes).ok());
        let delta = delta.ok_or(FilterError::Mismatch(version.id().number))?;
        Ok(Self { version, payload: Payload::Delta(Arc::new(delta)) })
    }

    pub(crate) fn get_snapshot(&self) -> Option<VersionedFilter> {
        let Payload::Snapshot(contents) = &self.payload else { return None };
        Some(VersionedFilter::new(&self.version, Arc::clone(contents)))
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
}

/// Lets the clients of one process hold one prefilter per version, and apply each delta once.
#[derive(Clone, Debug, Default)]
pub struct SharedFilters(Arc<Mutex<BTreeMap<VersionId, Weak<Prefilter>>>>);

impl SharedFilters {
    /// Returns the prefilter that `file` leads to, or `None` if it is a delta that does not yield it from `previous`.
    pub(crate) fn apply_file(
        &self,
        previous: Option<&VersionedFilter>,
        file: VerifiedFilterFile,
    ) -> Option<VersionedFilter> {
        let id = file.version.id();
        let mut filters = lock(&self.0);
        filters.retain(|_, filter| filter.strong_count() > 0);
        let contents = filters.get(&id).and_then(Weak::upgrade).or_else(|| match file.payload {
            Payload::Snapshot(contents) => Some(contents),
            Payload::Delta(delta) => {
                let mut contents = Prefilter::clone(&previous?.contents);
                contents.apply_delta(&delta, &file.version.manifest().filter?.filter.0).ok()?;
                Some(Arc::new(contents))
            }
        })?;
        filters.insert(id, Arc::downgrade(&contents));
        Some(VersionedFilter::new(&file.version, contents))
    }
}

/// An immutable prefilter with the manifest that it matches.
#[derive(Clone)]
pub(crate) struct VersionedFilter {
    pub id: VersionId,
    /// Unix seconds on the publisher's clock.
    pub issue_time: u64,
    pub contents: Arc<Prefilter>,
}

impl VersionedFilter {
    fn new(version: &SavedVersion, contents: Arc<Prefilter>) -> Self {
        Self { id: version.id(), issue_time: version.manifest().issue_time, contents }
    }
}
