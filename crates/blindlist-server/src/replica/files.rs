//! The files in the data directory of a store or publisher.
//!
//! Every file is the line `blindlist FORMAT 1\n`, a body, and the BLAKE3 hash of both. Bodies use the postcard
//! encoding. `NUMBER` has at least ten digits and `KEY` is the first 8 bytes of the manifest digest in hexadecimal. Files are
//! written under a temporary name, synced and renamed. `crates/blindlist-sim/tests/versions/fixtures/format-1` is a
//! sample directory.
//!
//! | File | `FORMAT` | Body |
//! |---|---|---|
//! | `NUMBER-KEY.delta` | `delta` | Signed manifest, size of the popular-site set (0 if unchanged), that set, the delta |
//! | `NUMBER-KEY.snapshot` | `snapshot` | Signed manifest, size of the popular-site set, that set, the table snapshot |
//! | `NUMBER-KEY.certificate` | `certificate` | Signed manifest and four receipts. Its presence marks the version as saved. |
//! | `state` (stores only) | `state` | Promise, saved number, staged ballot, vote flag, latest receipt's version, and whether the disk is complete |
//! | `save-times` (stores only) | `save-times` | Version numbers, each with a Unix time at which the store held it |
//! | `history`, `next-history` | `history` | The certificate of the last restore, and of one that the node has yet to enter |
//! | `seed` | `seed` | A ballot of epoch 0 or a certificate, then a whole snapshot file |
//!
//! A node without a version imports `seed` at its start, and later removes it. A seed without a certificate is saved
//! once a publisher has proposed it.
//!
//! The manifest's `delta` is `BLAKE3(BLAKE3(popular-site set) || BLAKE3(delta))`. The first version has only a
//! snapshot. The lanes carry these same delta and snapshot files.

use std::fmt;
use std::io::{self, Write};

use blindlist_protocol::{
    CertifiedManifest, DecodeError, Delegated, Digest, Manifest, SavedVersion, Trust, TrustError, VersionId,
    VersionKey, decode, decode_prefix, encode,
};
use blindlist_runtime::{Disk, ExitReason};
use blindlist_table::{Metadata, PrefilterError, TableError};

use super::metadata::{MetadataDigests, VersionMetadata, has_metadata_section};

/// The name of the file with a store's durable state, and of its format.
pub(crate) const STATE_FILE_NAME: &str = "state";
const FORMAT_VERSION: u32 = 1;
const CHECKSUM_SIZE: usize = 32;
/// The time at which history is verified, so that it outlives the delegations that signed it.
pub(crate) const BEFORE_ANY_EXPIRY: u64 = 0;

/// A version that the list holds and that is not saved at this node.
#[derive(Clone)]
pub(crate) struct Staged {
    pub id: VersionId,
    pub signed: Delegated<Manifest>,
    pub file: FileName,
    pub file_size: usize,
}

/// Why a stored or downloaded version cannot be used.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum HistoryError {
    #[error("cannot access the data directory: {0}")]
    Disk(#[from] io::Error),
    #[error("the file does not match its checksum")]
    Checksum,
    #[error("the file is not in the format {expected:?}")]
    UnsupportedFormat { expected: String },
    #[error("the file belongs to other root keys or to another generation: {0}")]
    Untrusted(#[from] TrustError),
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    #[error(transparent)]
    MalformedList(#[from] blindlist_table::DecodeError),
    #[error(transparent)]
    Table(#[from] TableError),
    #[error(transparent)]
    Prefilter(#[from] PrefilterError),
    #[error("the {field} of version {number} does not match its manifest")]
    Mismatch { number: u64, field: &'static str },
    #[error("the data directory holds no saved version")]
    NoVersion,
    #[error("the data directory does not hold version {number}; it is not saved, or past its retention")]
    MissingVersion { number: u64 },
}

impl HistoryError {
    /// Returns the error after `context`. A failed disk operation is temporary, and wrong contents are permanent.
    pub(crate) fn to_exit_reason(&self, context: &str) -> ExitReason {
        let message = format!("{context}: {self}");
        if matches!(self, Self::Disk(_)) { ExitReason::Temporary(message) } else { ExitReason::Permanent(message) }
    }

    /// Returns whether the file is undamaged but was written by another deployment or release.
    pub(crate) fn is_foreign(&self) -> bool {
        matches!(self, Self::UnsupportedFormat { .. } | Self::Untrusted(_))
    }
}

/// Returns a [`HistoryError::Mismatch`] unless `is_equal`.
pub(crate) fn check_field(number: u64, field: &'static str, is_equal: bool) -> Result<(), HistoryError> {
    if is_equal { Ok(()) } else { Err(HistoryError::Mismatch { number, field }) }
}

fn get_header(format: &str) -> String {
    format!("blindlist {format} {FORMAT_VERSION}\n")
}

/// Returns a file in `format`: its header, `parts` and a checksum of both.
pub(crate) fn seal_file(format: &str, parts: &[&[u8]]) -> Vec<u8> {
    seal_in_place(format, parts, Vec::new())
}

/// Like [`seal_file`], with `bytes` as the last part. It is not copied, since a snapshot takes gigabytes.
fn seal_in_place(format: &str, parts: &[&[u8]], mut bytes: Vec<u8>) -> Vec<u8> {
    let header = get_header(format);
    let (prefix_size, size) = (header.len() + parts.iter().map(|part| part.len()).sum::<usize>(), bytes.len());
    bytes.reserve_exact(prefix_size + CHECKSUM_SIZE);
    bytes.resize(prefix_size + size, 0);
    bytes.copy_within(..size, prefix_size);
    let mut prefix = &mut bytes[..prefix_size];
    for part in [header.as_bytes()].iter().chain(parts) {
        prefix.write_all(part).expect("prefix_size is the size of the parts");
    }
    let checksum = Digest::compute(&bytes);
    bytes.extend_from_slice(&checksum.0);
    bytes
}

/// Returns the concatenated parts of a file from [`seal_file`].
pub(crate) fn open_file<'a>(format: &str, bytes: &'a [u8]) -> Result<&'a [u8], HistoryError> {
    let (contents, _) = bytes
        .split_last_chunk::<CHECKSUM_SIZE>()
        .filter(|(contents, checksum)| Digest::compute(contents).0 == **checksum)
        .ok_or(HistoryError::Checksum)?;
    let expected = get_header(format);
    contents.strip_prefix(expected.as_bytes()).ok_or(HistoryError::UnsupportedFormat { expected })
}

/// The kinds of file that belong to one version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum FileKind {
    Certificate,
    Delta,
    Snapshot,
}

impl FileKind {
    pub const ALL: [Self; 3] = [Self::Certificate, Self::Delta, Self::Snapshot];

    /// Returns the kind of file by which a successor of the version `parent_number` is staged.
    pub fn select_staged(parent_number: u64) -> Self {
        if parent_number == 0 { Self::Snapshot } else { Self::Delta }
    }

    /// Returns the file name extension, which is also the name of the format.
    pub fn as_str(self) -> &'static str {
        ["certificate", "delta", "snapshot"][self as usize]
    }
}

/// The name of a file of one version. It includes the key, so conflicting proposals never overwrite each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct FileName {
    pub number: u64,
    pub kind: FileKind,
    pub key: VersionKey,
}

impl FileName {
    pub fn new(version: VersionId, kind: FileKind) -> Self {
        Self { number: version.number, kind, key: version.get_key() }
    }

    pub fn parse(name: &str) -> Option<Self> {
        let (stem, extension) = name.split_once('.')?;
        let (number, key) = stem.split_once('-')?;
        let kind = FileKind::ALL.into_iter().find(|kind| kind.as_str() == extension)?;
        let parsed = Self { number: number.parse().ok()?, kind, key: u64::from_str_radix(key, 16).ok()?.to_be_bytes() };
        (parsed.to_string() == name).then_some(parsed)
    }

    /// Returns the whole file if it matches its checksum. Removes it if it does not.
    pub fn read_or_remove(self, disk: &dyn Disk) -> Result<Vec<u8>, HistoryError> {
        let bytes = disk.read_file(&self.to_string())?;
        if let Err(error) = open_file(self.kind.as_str(), &bytes) {
            disk.remove_file(&self.to_string())?;
            return Err(error);
        }
        Ok(bytes)
    }
}

impl fmt::Display for FileName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:010}-{:016x}.{}", self.number, u64::from_be_bytes(self.key), self.kind.as_str())
    }
}

pub(crate) fn encode_certificate_file(certified: &CertifiedManifest) -> Vec<u8> {
    seal_file(FileKind::Certificate.as_str(), &[&encode(certified)])
}

pub(crate) fn decode_certificate_file(
    trust: &Trust,
    bytes: &[u8],
) -> Result<(CertifiedManifest, SavedVersion), HistoryError> {
    let certified: CertifiedManifest = decode(open_file(FileKind::Certificate.as_str(), bytes)?)?;
    let saved = certified.verify(&trust.to_historical(), BEFORE_ANY_EXPIRY)?;
    Ok((certified, saved))
}

/// A delta file or a snapshot file, with a verified manifest.
pub(crate) struct VersionFile<'a> {
    pub signed: Delegated<Manifest>,
    /// The encoded popular-site set. It is empty without a prefilter, and in a delta that does not change the set.
    pub popular_sites: &'a [u8],
    /// The encoded delta or table.
    pub payload: &'a [u8],
    /// Present if the version has or changes metadata.
    pub metadata_digests: Option<MetadataDigests>,
    /// The encoded changes to the parent's metadata in a delta, and the whole metadata in a snapshot.
    pub metadata: &'a [u8],
}

impl<'a> VersionFile<'a> {
    /// Returns the digest of a delta file with these parts. Without metadata it is the value of [`Manifest::delta`].
    pub fn compute_delta_digest(popular_sites: &[u8], payload: &[u8], metadata: Option<&[u8]>) -> Digest {
        let parts = [popular_sites, payload].into_iter().chain(metadata);
        Digest::compute(&parts.flat_map(|part| Digest::compute(part).0).collect::<Vec<_>>())
    }

    pub fn encode(&self, kind: FileKind) -> Vec<u8> {
        self.encode_with_payload(kind, Vec::new())
    }

    /// Returns the file with `payload` appended to its own.
    pub fn encode_with_payload(&self, kind: FileKind, payload: Vec<u8>) -> Vec<u8> {
        let header = encode(&(&self.signed, self.popular_sites.len()));
        let metadata_header = self.metadata_digests.map(|digests| encode(&(digests, self.metadata.len())));
        let parts = [&header, &metadata_header.unwrap_or_default(), self.metadata, self.popular_sites, self.payload];
        seal_in_place(kind.as_str(), &parts, payload)
    }

    /// Checks the checksum, the signature and a delta's digest. Only the roots authenticate a snapshot's payload.
    pub fn decode(trust: &Trust, kind: FileKind, bytes: &'a [u8]) -> Result<Self, HistoryError> {
        let ((signed, popular_size), rest): ((Delegated<Manifest>, usize), _) =
            decode_prefix(open_file(kind.as_str(), bytes)?)?;
        let manifest = signed.verify_manifest(&trust.to_historical(), BEFORE_ANY_EXPIRY)?;
        let Manifest { number, delta, .. } = *manifest;
        let split_part = |bytes: &'a [u8], size| {
            bytes.split_at_checked(size).ok_or(HistoryError::Mismatch { number, field: "size" })
        };
        let (metadata_digests, (metadata, rest)) = if has_metadata_section(manifest) {
            let ((digests, size), rest): ((MetadataDigests, usize), _) = decode_prefix(rest)?;
            check_field(number, "metadata digest", digests.compute_manifest_field() == delta)?;
            (Some(digests), split_part(rest, size)?)
        } else {
            (None, split_part(rest, 0)?)
        };
        let (popular_sites, payload) = split_part(rest, popular_size)?;
        if kind == FileKind::Delta {
            let actual = Self::compute_delta_digest(popular_sites, payload, metadata_digests.map(|_| metadata));
            check_field(number, "delta", actual == metadata_digests.map_or(delta, |digests| digests.changes))?;
        }
        Ok(Self { signed, popular_sites, payload, metadata_digests, metadata })
    }

    /// Returns the version's metadata. `parent` is that of the parent for a delta file, and empty for a snapshot.
    pub fn apply_metadata(&self, parent: &Metadata) -> Result<VersionMetadata, HistoryError> {
        let contents = parent.apply_changes(self.metadata)?;
        let is_expected = match self.metadata_digests {
            Some(digests) => digests.contents.0 == contents.compute_digest(),
            None => contents.is_empty(),
        };
        check_field(self.manifest().number, "metadata", is_expected)?;
        Ok(VersionMetadata { contents, digests: self.metadata_digests })
    }

    /// Like [`decode`](Self::decode), for a file that must belong to `version`.
    pub fn decode_version(
        trust: &Trust,
        kind: FileKind,
        version: VersionId,
        bytes: &'a [u8],
    ) -> Result<Self, HistoryError> {
        let file = Self::decode(trust, kind, bytes)?;
        check_field(version.number, "digest", file.manifest().compute_id() == version)?;
        Ok(file)
    }

    pub fn manifest(&self) -> &Manifest {
        self.signed.get_unverified()
    }
}
