//! The prefilter: verification of its files, and the copy that checks consult.

use std::collections::BTreeMap;
use std::io::{self, BufReader, Read};
use std::sync::{Arc, Mutex, Weak};

use blindlist_protocol::{
    CertifiedManifest, DecodeError, Digest, FilterFile, FilterFileKind, SavedVersion, Trust, TrustError, VersionId,
};
use blindlist_runtime::Now;
use blindlist_table::{Prefilter, PrefilterDelta};

use crate::checker::lock;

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
    /// `before_snapshot` gets the number of a snapshot's certified version before its payload is read.
    pub(crate) fn verify(
        trust: &Trust,
        now: Now,
        mut reader: impl Read,
        before_snapshot: impl FnOnce(u64),
    ) -> Result<Self, FilterError> {
        let mut start = Vec::new();
        reader.by_ref().take(2 * CertifiedManifest::MAX_SIZE as u64).read_to_end(&mut start)?;
        let file = FilterFile::decode(&start)?;
        let version = Arc::new(file.version.verify(trust, now.unix_seconds)?);
        let mismatch = || FilterError::Mismatch(version.id().number);
        let digests = version.manifest().filter.ok_or_else(mismatch)?;
        let mut payload = BufReader::new(file.payload.chain(reader));
        if file.kind == FilterFileKind::Delta {
            let mut bytes = Vec::new();
            payload.take(digests.delta_size.saturating_add(1)).read_to_end(&mut bytes)?;
            return Self::from_delta(version, &bytes);
        }
        before_snapshot(version.id().number);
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

/// The prefilter and its version.
pub(crate) struct FilterState {
    current: Option<(u64, Arc<Prefilter>)>,
    shared: SharedFilters,
}

impl FilterState {
    pub fn new(shared: SharedFilters) -> Self {
        Self { current: None, shared }
    }

    pub fn get_number(&self) -> Option<u64> {
        self.current.as_ref().map(|&(number, _)| number)
    }

    /// Returns the prefilter if it is that of the version `number`.
    pub fn get_filter(&self, number: u64) -> Option<&Prefilter> {
        self.current.as_ref().filter(|current| current.0 == number).map(|(_, filter)| &**filter)
    }

    /// Frees the prefilter if it is older than `snapshot_number` and not that of `fresh_number`, which checks use.
    pub fn drop_if_obsolete(&mut self, snapshot_number: u64, fresh_number: Option<u64>) {
        self.current.take_if(|&mut (number, _)| number < snapshot_number && Some(number) != fresh_number);
    }

    /// Advances to the version of `file`. If a delta does not yield the manifest's filter, there is no filter afterwards.
    pub fn apply_file(&mut self, file: VerifiedFilterFile) {
        let id = file.version.id();
        let previous = self.current.take();
        let mut shared = lock(&self.shared.0);
        shared.retain(|_, filter| filter.strong_count() > 0);
        let filter = shared.get(&id).and_then(Weak::upgrade).or_else(|| match file.payload {
            Payload::Snapshot(filter) => Some(filter),
            Payload::Delta(delta) => {
                let (_, mut filter) = previous?;
                // In place unless another client still uses the previous version.
                Arc::make_mut(&mut filter).apply_delta(&delta, &file.version.manifest().filter?.filter.0).ok()?;
                Some(filter)
            }
        });
        shared.extend(filter.iter().map(|filter| (id, Arc::downgrade(filter))));
        self.current = filter.map(|filter| (id.number, filter));
    }
}
