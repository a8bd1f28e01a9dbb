//! The static prefilter files. One signed pointer names immutable files by their digests, so any web server or cache
//! may host them.
//!
//! | File | Contents | Kept |
//! |---|---|---|
//! | `filter.pointer` | The newest version, the snapshots and the longest deltas; at most 24 KiB | Replaced with each version |
//! | `filter.directories` | [`PublishedDirectories`](crate::PublishedDirectories) | Replaced when they change |
//! | `N-DIGEST.delta` | The changes that lead to version N, over 1 version or an aligned range of 4, 16, 64 or 256 | Two weeks |
//! | `N-DIGEST.delta` with the digest of N's ID | If the lanes cannot carry N's delta, its signed manifest and that delta, written before N is proposed | Two weeks |
//! | `N-DIGEST.index` | The shorter deltas within a merged one | Two weeks |
//! | `N-DIGEST.index` with the digest of N's name | Once an operator has rotated its root, the key statements that verify the receipts | Two weeks |
//! | `N-DIGEST.snapshot` | The whole prefilter, at each multiple of 256 and when later deltas exceed an eighth of it | A day after its successor; at most 12 |
//! | `N-DIGEST.chunks` | The snapshot's manifest and the digests of its 64 chunks | With the snapshot |

use serde::{Deserialize, Serialize};

use crate::{
    ByteArray, CertifiedManifest, DecodeError, Delegated, Digest, KeyStatement, Role, Signable, Signed, Trust,
    TrustError, VersionId, VersionKey, decode, decode_prefix, encode,
};

/// A snapshot is verified and resumed in this many chunks. A resumed offset thus tells a mirror at most 6 bits.
pub const SNAPSHOT_CHUNK_COUNT: u64 = 64;

/// A merged delta ends at each multiple of each of these version counts, and covers that many versions.
pub const MERGED_DELTA_SPANS: [u64; 4] = [4, 16, 64, MAX_DELTA_SPAN];
/// The versions in the longest merged delta. Each multiple of it has a snapshot.
pub const MAX_DELTA_SPAN: u64 = 256;

/// The start of the BLAKE3 digest of a file or a chunk.
pub type FileDigest = ByteArray<16>;

/// The size and the digest of an immutable file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FileId {
    /// The size in bytes.
    pub size: u64,
    /// The digest of the whole file.
    pub digest: FileDigest,
}

impl FileId {
    /// Returns the ID of the file that has `contents`.
    pub fn compute(contents: &[u8]) -> Self {
        Self { size: contents.len() as u64, digest: ByteArray(Digest::compute(contents).0.as_chunks().0[0]) }
    }

    /// Returns the file's name. `number` is the version that it leads to.
    fn format_name(&self, number: u64, extension: &str) -> String {
        format!("{number}-{}.{extension}", self.digest)
    }

    /// Returns the version number and the extension in the name of an immutable file.
    pub fn parse_name(name: &str) -> Option<(u64, &str)> {
        let (number, remainder) = name.split_once('-')?;
        let (digest, extension) = remainder.split_once('.')?;
        hex::decode_to_slice(digest, &mut FileDigest::default().0).ok()?;
        Some((number.parse().ok()?, extension))
    }
}

impl VersionId {
    /// Returns the name of the delta file that precedes the version's proposal, and that no pointer names.
    pub fn get_staged_delta_name(&self) -> String {
        FileId::compute(&encode(self)).format_name(self.number, "delta")
    }
}

/// Names a version in a [`FilterPointer`]. The key tells the histories before and after a restore from a backup apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ShortVersionId {
    /// The version number.
    pub number: u64,
    /// The start of the manifest's digest.
    pub key: VersionKey,
}

impl From<VersionId> for ShortVersionId {
    fn from(id: VersionId) -> Self {
        Self { number: id.number, key: id.get_key() }
    }
}

/// A [`FilterFile`] with the delta between two versions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeltaEntry {
    /// The version that the delta applies to.
    pub parent: ShortVersionId,
    /// The version that it leads to.
    pub version: ShortVersionId,
    /// The delta file.
    pub file: FileId,
}

impl DeltaEntry {
    /// Returns the name of `file`.
    pub fn get_name(&self) -> String {
        self.file.format_name(self.version.number, "delta")
    }

    /// Returns the fewest of `deltas` that lead from `start` to the version `end_number`.
    pub fn find_route(deltas: &[Self], mut start: ShortVersionId, end_number: u64) -> Option<Vec<Self>> {
        let mut route = Vec::new();
        while start.number != end_number {
            let is_next = |delta: &&Self| {
                delta.parent == start && delta.version.number > start.number && delta.version.number <= end_number
            };
            let delta = *deltas.iter().filter(is_next).max_by_key(|delta| delta.version.number)?;
            start = delta.version;
            route.push(delta);
        }
        Some(route)
    }
}

/// A delta that no longer delta includes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeEntry {
    /// The delta over the whole range.
    pub delta: DeltaEntry,
    /// For a merged delta, the file with the encoded `Vec<DeltaEntry>` of every shorter delta within the range.
    pub index: Option<FileId>,
    /// The issue time of the range's last version.
    pub issue_time: u64,
}

impl RangeEntry {
    /// Returns the name and the ID of `index`.
    pub fn get_index_file(&self) -> Option<(String, FileId)> {
        self.index.map(|index| (index.format_name(self.delta.version.number, "index"), index))
    }
}

/// A file with the encoded prefilter of one version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotEntry {
    /// The version of the prefilter.
    pub version: ShortVersionId,
    /// The snapshot file.
    pub file: FileId,
    /// The file with the encoded [`SnapshotChunks`].
    pub chunks: FileId,
    /// The issue time of `version`.
    pub issue_time: u64,
}

impl SnapshotEntry {
    /// Returns the name of `file`.
    pub fn get_name(&self) -> String {
        self.file.format_name(self.version.number, "snapshot")
    }

    /// Returns the name of `chunks`.
    pub fn get_chunks_name(&self) -> String {
        self.chunks.format_name(self.version.number, "chunks")
    }
}

/// What a client needs to verify a snapshot while it arrives.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SnapshotChunks {
    /// The version of the snapshot.
    pub version: CertifiedManifest,
    /// The consecutive parts of the snapshot.
    pub chunks: Vec<FileId>,
}

/// The contents of the only static file that changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FilterPointer {
    /// The digest of the configuration generation.
    pub deployment: Digest,
    /// The newest version that the files lead to.
    pub version: ShortVersionId,
    /// The kept snapshots, oldest first.
    pub snapshots: Vec<SnapshotEntry>,
    /// Consecutive ranges, from the oldest version that can catch up by deltas to `version`.
    pub ranges: Vec<RangeEntry>,
}

impl Signable for FilterPointer {
    const CONTEXT: &'static str = "blindlist filter pointer v1";
}

impl FilterPointer {
    /// The name of the file with the encoded `Delegated<FilterPointer>`. It sorts after the immutable files.
    pub const NAME: &'static str = "filter.pointer";
    /// The most elements of `snapshots`.
    pub const MAX_SNAPSHOT_COUNT: usize = 12;
    /// The most elements of `ranges`: more than two weeks have at a version in 30 s.
    pub const MAX_RANGE_COUNT: usize = 192;
    /// An upper bound of the size of the file.
    pub const MAX_SIZE: u64 = (24 << 10) + KeyStatement::MAX_SIZE as u64;

    /// Returns the issue time of `version`.
    pub fn get_issue_time(&self) -> u64 {
        let snapshot_time = self.snapshots.last().map_or(0, |entry| entry.issue_time);
        self.ranges.last().map_or(snapshot_time, |range| range.issue_time)
    }

    /// Returns the name of the file with the encoded `Vec<Signed<KeyStatement>>` whose roots verify all receipts.
    pub fn get_statements_name(&self) -> String {
        FileId::compute(&encode(&self.version)).format_name(self.version.number, "index")
    }

    /// Returns every delta that a route from or to one of the versions `numbers` can need.
    ///
    /// `read_index` is called with the name and the ID of the index of each range that has such a version inside.
    pub fn list_deltas<Error>(
        &self,
        numbers: &[u64],
        mut read_index: impl FnMut(String, FileId) -> Result<Vec<DeltaEntry>, Error>,
    ) -> Result<Vec<DeltaEntry>, Error> {
        let mut deltas = Vec::new();
        for range @ RangeEntry { delta, .. } in &self.ranges {
            deltas.push(*delta);
            if numbers.iter().any(|&number| delta.parent.number < number && number < delta.version.number)
                && let Some((name, file)) = range.get_index_file()
            {
                deltas.extend(read_index(name, file)?);
            }
        }
        Ok(deltas)
    }
}

impl Delegated<FilterPointer> {
    /// Returns the contents of the file: the pointer, and then the publisher's key statement if it has one.
    pub fn encode_file(&self, statement: Option<&Signed<KeyStatement>>) -> Vec<u8> {
        [encode(self), statement.map(encode).unwrap_or_default()].concat()
    }

    /// Splits the contents of the file into its parts, without verifying them.
    pub fn decode_file(bytes: &[u8]) -> Result<(Self, Option<Signed<KeyStatement>>), DecodeError> {
        let (pointer, rest) = decode_prefix(bytes)?;
        Ok((pointer, (!rest.is_empty()).then(|| decode(rest)).transpose()?))
    }

    /// Returns the pointer if a publisher signed it for the generation of `trust`.
    pub fn verify_pointer(&self, trust: &Trust, unix_seconds: u64) -> Result<&FilterPointer, TrustError> {
        let pointer = self.verify(trust, Role::Publisher, unix_seconds)?;
        trust.check_deployment(pointer.deployment)?;
        Ok(pointer)
    }
}

/// What the payload of a [`FilterFile`] is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FilterFileKind {
    /// The whole prefilter of the version. Only releases before 0.3.0 write it.
    Snapshot,
    /// The difference from the prefilter of an earlier version.
    Delta,
}

/// A delta file.
#[derive(Clone, Debug)]
pub struct FilterFile<'a> {
    /// What `payload` is.
    pub kind: FilterFileKind,
    /// The version that the file leads to.
    pub version: CertifiedManifest,
    /// The encoded prefilter or prefilter delta.
    pub payload: &'a [u8],
}

impl<'a> FilterFile<'a> {
    const HEADER: &'static str = "blindlist filter file 1\n";

    /// Returns the contents of the file.
    pub fn encode(&self) -> Vec<u8> {
        [Self::HEADER.as_bytes(), &encode(&(self.kind, &self.version)), self.payload].concat()
    }

    /// Splits the contents of a file into its parts, without verifying them.
    pub fn decode(bytes: &'a [u8]) -> Result<Self, DecodeError> {
        let body = bytes.strip_prefix(Self::HEADER.as_bytes()).ok_or(DecodeError::WrongHeader(Self::HEADER))?;
        let ((kind, version), payload) = decode_prefix(body)?;
        Ok(Self { kind, version, payload })
    }
}
