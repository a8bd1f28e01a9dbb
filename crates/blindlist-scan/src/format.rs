//! The header of encoded slices and patches, and the parser of patches. Integers are little-endian.
//!
//! Range `r` of a sub-table starts at leaf `r * leaf_count / range_count`. Data shard `j` holds the `j`-th
//! `ceil(row_size / k)` bytes of each row and `ceil(32 / k)` bytes of each node, zero-padded. Parity is over GF(2^8)
//! modulo 0x11d.
//!
//! The header is the magic (4 bytes), the format version (2), `k` and `m` (1 each), and `leaf_count`, `range_count` and
//! `worker_index` (4 each). A stripe adds `stripe_index + 1` times the number of workers to `worker_index`.
//! For each level from 0 (the rows) to `depth`:
//!
//! - A *slice* has the shard's part of every value that depends on the partition's rows, in index order.
//! - A *patch* has a 4-byte count, that many ascending 4-byte indices, and their nonzero XOR differences, so it applies
//!   in both directions.
//!
//! A *slice answer* is the shard's part of the row, then of levels 1 to `depth`. A node's selection bit is the XOR of
//! those of the partition's rows below it. The partitions' answers XOR to their sub-table's.

use std::ops::Range;

use crate::{SliceSpec, xor_into};

pub(crate) const SLICE_MAGIC: [u8; 4] = *b"BLSL";
pub(crate) const PATCH_MAGIC: [u8; 4] = *b"BLSP";
const FORMAT_VERSION: u16 = 1;

/// Why a slice or a patch was rejected.
#[derive(Debug, thiserror::Error)]
pub enum SliceError {
    /// The magic, the format version or the slice specification differs.
    #[error("header does not match format version {FORMAT_VERSION} and the slice of worker_index={worker_index}")]
    WrongHeader {
        /// The worker whose slice was expected.
        worker_index: usize,
    },
    /// A slice does not have [`SliceSpec::encoded_size`] bytes.
    #[error("encoded slice has {actual} bytes, expected {expected}")]
    WrongSize {
        /// The size that the specification gives.
        expected: usize,
        /// The size of the input.
        actual: usize,
    },
    /// A patch is truncated or has trailing bytes.
    #[error("patch length does not match its entry counts")]
    WrongPatchSize,
    /// A patch's indices are not ascending or lie outside the slice.
    #[error("patch has an unordered or out-of-range index at level {level}")]
    InvalidPatchIndex {
        /// The Merkle level, or 0 for rows.
        level: u32,
    },
    /// The CPU lacks the backend's instructions.
    #[error("this CPU does not support backend {0}")]
    UnsupportedBackend(crate::Backend),
    /// The operating system refused the memory.
    #[error("cannot allocate memory for a slice: {0}")]
    Allocation(#[from] std::io::Error),
    /// The reader of [`Slice::read_encoded`](crate::Slice::read_encoded) failed or ended early.
    #[error("cannot read the encoded slice: {0}")]
    Read(std::io::Error),
}

pub(crate) fn encode_header(magic: [u8; 4], spec: &SliceSpec) -> Vec<u8> {
    let coding = spec.coding();
    let mut header = magic.to_vec();
    header.extend(FORMAT_VERSION.to_le_bytes());
    header.extend([coding.data_shard_count() as u8, coding.parity_shard_count() as u8]);
    let slice_index = usize::from(coding.stripe().code()) * coding.worker_count() + spec.worker_index();
    for value in [coding.geometry().leaf_count(), coding.range_count() as u32, slice_index as u32] {
        header.extend(value.to_le_bytes());
    }
    header
}

pub(crate) fn strip_header<'a>(magic: [u8; 4], spec: &SliceSpec, bytes: &'a [u8]) -> Result<&'a [u8], SliceError> {
    bytes
        .strip_prefix(&encode_header(magic, spec)[..])
        .ok_or(SliceError::WrongHeader { worker_index: spec.worker_index() })
}

/// Returns the values of each level of an encoded slice.
pub(crate) fn parse_slice<'a>(spec: &SliceSpec, bytes: &'a [u8]) -> Result<Vec<&'a [u8]>, SliceError> {
    let mut body = strip_header(SLICE_MAGIC, spec, bytes)?;
    if bytes.len() != spec.encoded_size() {
        return Err(SliceError::WrongSize { expected: spec.encoded_size(), actual: bytes.len() });
    }
    Ok(spec.levels().filter_map(|level| body.split_off(..spec.get_level_size(level))).collect())
}

/// The entries of a patch at one level.
pub struct PatchLevel<'a> {
    /// The Merkle level, or 0 for rows.
    pub level: u32,
    indices: &'a [[u8; 4]],
    /// `width` bytes for each index.
    differences: &'a [u8],
    width: usize,
}

impl<'a> PatchLevel<'a> {
    /// Returns each changed row or node as its index and the XOR of its old and new values.
    pub fn entries(&self) -> impl Iterator<Item = (usize, &'a [u8])> {
        self.select_entries(0..usize::MAX)
    }

    pub(crate) fn count_entries(&self) -> usize {
        self.indices.len()
    }

    /// Returns the entries whose indices are in `range`.
    pub(crate) fn select_entries(&self, range: Range<usize>) -> impl Iterator<Item = (usize, &'a [u8])> {
        let start = self.indices.partition_point(|&index| (u32::from_le_bytes(index) as usize) < range.start);
        let indices = self.indices[start..].iter().map(|&index| u32::from_le_bytes(index) as usize);
        indices
            .take_while(move |&index| index < range.end)
            .zip(self.differences[start * self.width..].chunks_exact(self.width))
    }

    /// Applies the entries to the encoded `values` of their level.
    pub(crate) fn xor_into_level(&self, spec: &SliceSpec, values: &mut [u8]) {
        let first_index = spec.get_index_range(self.level).start;
        for (index, difference) in self.entries() {
            xor_into(&mut values[(index - first_index) * difference.len()..], difference);
        }
    }
}

/// Validates a whole patch.
pub(crate) fn parse_patch<'a>(spec: &SliceSpec, bytes: &'a [u8]) -> Result<Vec<PatchLevel<'a>>, SliceError> {
    let mut body = strip_header(PATCH_MAGIC, spec, bytes)?;
    let mut take = |count: usize, size: usize| {
        count.checked_mul(size).and_then(|length| body.split_off(..length)).ok_or(SliceError::WrongPatchSize)
    };
    let mut levels = Vec::new();
    for level in spec.levels() {
        let width = spec.coding().get_width(level);
        let count = u32::from_le_bytes(take(1, 4)?.as_chunks().0[0]) as usize;
        let indices = take(count, 4)?.as_chunks().0;
        let patch_level = PatchLevel { level, indices, differences: take(count, width)?, width };
        let mut allowed = spec.get_index_range(level);
        for (index, _) in patch_level.entries() {
            if !allowed.contains(&index) {
                return Err(SliceError::InvalidPatchIndex { level });
            }
            allowed.start = index + 1;
        }
        levels.push(patch_level);
    }
    if body.is_empty() { Ok(levels) } else { Err(SliceError::WrongPatchSize) }
}

/// Validates all `patches`, and returns the levels of all of them.
pub fn parse_patches<'a>(spec: &SliceSpec, patches: &[&'a [u8]]) -> Result<Vec<PatchLevel<'a>>, SliceError> {
    let mut levels = Vec::new();
    for patch in patches {
        levels.extend(parse_patch(spec, patch)?);
    }
    Ok(levels)
}
