//! The client's local filter: the set of prefixes of all record hashes, less the exempt popular sites.

mod bits;
mod block;
mod delta;
mod rice;
mod set;
mod state;
mod stream;

use std::fmt;
use std::io::Read;
use std::ops::RangeInclusive;

pub use delta::{PrefilterDelta, get_max_prefilter_delta_size};
use set::PrefixSet;
pub use state::{MAX_POPULAR_SITES, PopularSites, PrefilterApplied, PrefilterState};
pub use stream::ReadError;
use stream::{read_array, read_hashes, write_hashes};

use crate::delta::get_leading_bits;
use crate::encoding::{DecodeError, FORMAT_HEADER_SIZE, Format, Reader};
use crate::geometry::{Geometry, MAX_RECORDS};
use crate::parallel;

/// The supported values of `prefix_bits`.
pub const PREFIX_BITS_RANGE: RangeInclusive<u32> = 1..=64;

const FORMAT: Format = Format { magic: "BLPF", version: 1 };
const DIGEST_CONTEXT: &str = "blindlist prefilter digest v1";

/// A rejected prefilter operation. The filter is unchanged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PrefilterError {
    /// `prefix_bits` is outside [`PREFIX_BITS_RANGE`].
    #[error("prefix_bits is {0}, expected 1 to 64")]
    InvalidPrefixBits(u32),
    /// A set of hashes exceeds its limit.
    #[error("{count} hashes exceed the maximum of {max_count}")]
    TooManyHashes {
        /// Number of distinct hashes.
        count: usize,
        /// The limit.
        max_count: usize,
    },
    /// The delta was computed from other contents.
    #[error("delta does not apply to this prefilter")]
    DeltaMismatch,
    /// The result of the delta is not the filter that the manifest names.
    #[error("prefilter digest after the delta differs from expected_digest")]
    DigestMismatch,
}

/// Returns an upper bound of the size of [`Prefilter::encode`] for a list that fits `geometry`.
pub fn get_max_prefilter_size(geometry: Geometry, prefix_bits: u32) -> usize {
    let count = geometry.max_records() as usize;
    // A block has a count and two partial words; an entry takes at most `prefix_bits` low bits and 3 high bits.
    let blocks_size = (20 << set::get_block_bits(count)) + count * (prefix_bits as usize + 3).div_ceil(8);
    FORMAT_HEADER_SIZE + 1 + 4 + blocks_size + 4 + 32 * MAX_POPULAR_SITES
}

/// A filter that matches every listed hash and, by chance, `record_count / 2^prefix_bits` of all other hashes.
#[derive(Clone)]
pub struct Prefilter {
    prefixes: PrefixSet,
    /// Sorted hashes of the popular sites that are not listed although their prefix is in `prefixes`.
    exemptions: Vec<[u8; 32]>,
    digest: [u8; 32],
}

impl Prefilter {
    /// Returns the filter of the records with `hashes`, without exemptions.
    pub fn build(prefix_bits: u32, hashes: impl IntoIterator<Item = [u8; 32]>) -> Result<Self, PrefilterError> {
        let mut prefixes = sort_prefixes(prefix_bits, hashes)?;
        prefixes.dedup();
        check_hash_count(prefixes.len(), MAX_RECORDS as usize)?;
        Ok(Self::from_parts(PrefixSet::new(prefix_bits, &prefixes), Vec::new()))
    }

    /// Returns false only if no record has `hash`.
    pub fn contains(&self, hash: &[u8; 32]) -> bool {
        self.prefixes.contains(get_prefix(self.prefix_bits(), hash)) && self.exemptions.binary_search(hash).is_err()
    }

    /// Returns the width of a prefix.
    pub fn prefix_bits(&self) -> u32 {
        self.prefixes.prefix_bits()
    }

    /// Returns the number of distinct prefixes.
    pub fn prefix_count(&self) -> usize {
        self.prefixes.len()
    }

    /// Returns a digest that depends only on the contents, not on the deltas that produced them.
    pub fn digest(&self) -> [u8; 32] {
        self.digest
    }

    /// Returns the canonical encoding.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = FORMAT.encode_header();
        bytes.push(self.prefix_bits() as u8);
        write_hashes(&self.exemptions, &mut bytes);
        self.prefixes.write_to(&mut bytes);
        bytes
    }

    /// Decodes the output of [`Prefilter::encode`]. The caller compares the digest with the manifest.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut remaining = bytes;
        let filter = Self::read_from(&mut remaining).map_err(ReadError::into_decode_error)?;
        Reader(remaining).finish()?;
        Ok(filter)
    }

    /// Like [`Prefilter::decode`], without holding the encoding in memory beside the filter. It reads exactly the
    /// encoding, so the caller checks what follows. `reader` should be buffered.
    pub fn read_from(mut reader: impl Read) -> Result<Self, ReadError> {
        let header: [u8; FORMAT_HEADER_SIZE + 1] = read_array(&mut reader)?;
        let prefix_bits = read_prefix_bits(&mut FORMAT.open_reader(&header)?)?;
        let exemptions = read_hashes(&mut reader, MAX_POPULAR_SITES)?;
        Ok(Self::from_parts(PrefixSet::read_from(&mut reader, prefix_bits)?, exemptions))
    }

    /// Applies `delta` in place if the result has `expected_digest`. On error the filter is unchanged.
    pub fn apply_delta(&mut self, delta: &PrefilterDelta, expected_digest: &[u8; 32]) -> Result<(), PrefilterError> {
        if delta.prefix_bits != self.prefix_bits()
            || delta.removed_ranks.last().is_some_and(|&rank| rank >= self.prefix_count() as u64)
        {
            return Err(PrefilterError::DeltaMismatch);
        }
        let mut prefixes = Vec::new();
        toggle_sorted(&delta.added_prefixes, &self.prefixes.get_members(&delta.removed_ranks), &mut prefixes);
        self.toggle_members(&prefixes, &delta.toggled_exemptions);
        if self.digest != *expected_digest {
            self.toggle_members(&prefixes, &delta.toggled_exemptions);
            return Err(PrefilterError::DigestMismatch);
        }
        Ok(())
    }

    fn from_parts(prefixes: PrefixSet, exemptions: Vec<[u8; 32]>) -> Self {
        let mut filter = Self { prefixes, exemptions, digest: [0; 32] };
        filter.update_digest();
        filter
    }

    /// Replaces both sets by their symmetric differences with the sorted arguments. It is its own inverse.
    fn toggle_members(&mut self, prefixes: &[u64], exemptions: &[[u8; 32]]) {
        self.prefixes.toggle_prefixes(prefixes);
        toggle_sorted(&std::mem::take(&mut self.exemptions), exemptions, &mut self.exemptions);
        self.update_digest();
    }

    fn update_digest(&mut self) {
        let mut hasher = blake3::Hasher::new_derive_key(DIGEST_CONTEXT);
        hasher.update(self.prefixes.block_digests().as_flattened()).update(self.exemptions.as_flattened());
        hasher.update(&(self.exemptions.len() as u32).to_le_bytes()).update(&[self.prefix_bits() as u8]);
        self.digest = hasher.finalize().into();
    }
}

impl fmt::Debug for Prefilter {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut fields = formatter.debug_struct("Prefilter");
        fields.field("prefix_bits", &self.prefix_bits()).field("prefix_count", &self.prefix_count());
        fields.finish_non_exhaustive()
    }
}

fn get_prefix(prefix_bits: u32, hash: &[u8; 32]) -> u64 {
    get_leading_bits(hash) >> (u64::BITS - prefix_bits)
}

/// Returns the sorted prefixes of `hashes`, duplicates included.
fn sort_prefixes(prefix_bits: u32, hashes: impl IntoIterator<Item = [u8; 32]>) -> Result<Vec<u64>, PrefilterError> {
    if !PREFIX_BITS_RANGE.contains(&prefix_bits) {
        return Err(PrefilterError::InvalidPrefixBits(prefix_bits));
    }
    let mut prefixes: Vec<u64> = hashes.into_iter().map(|hash| get_prefix(prefix_bits, &hash)).collect();
    parallel::sort_by(&mut prefixes, u64::cmp);
    Ok(prefixes)
}

fn read_prefix_bits(reader: &mut Reader<'_>) -> Result<u32, DecodeError> {
    let prefix_bits = Some(u32::from(reader.read_u8()?)).filter(|bits| PREFIX_BITS_RANGE.contains(bits));
    prefix_bits.ok_or(DecodeError::Invalid("prefix_bits is not 1 to 64"))
}

fn check_hash_count(count: usize, max_count: usize) -> Result<(), PrefilterError> {
    if count > max_count { Err(PrefilterError::TooManyHashes { count, max_count }) } else { Ok(()) }
}

/// Sets `result` to the symmetric difference of two strictly increasing sequences. Fastest when `toggles` is short.
fn toggle_sorted<T: Ord + Copy>(mut members: &[T], toggles: &[T], result: &mut Vec<T>) {
    result.clear();
    for toggle in toggles {
        let (smaller, rest) = members.split_at(members.partition_point(|member| member < toggle));
        result.extend_from_slice(smaller);
        members = rest;
        if members.first() == Some(toggle) {
            members = &members[1..];
        } else {
            result.push(*toggle);
        }
    }
    result.extend_from_slice(members);
}
