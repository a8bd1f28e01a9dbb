//! The client's local filter: a set with one member for each threat record, less the exempt popular sites, and the
//! full hashes of the exception records. A member is the prefix of the record's hash, its threat type and, in a located
//! filter, its sub-table. Format 1 has no threat types and no exceptions.
//!
//! | Digest | Definition |
//! |---|---|
//! | Block | Keyed BLAKE3 of the words; the key is `"blindlist prefilter block v1"` and `n` (u32) |
//! | Filter, format 2 | BLAKE3 in key derivation mode, of the block digests, the exemptions, their count (u32), the exceptions, their count (u32), `is_located` (u8) and `prefix_bits` (u8). The context is `"blindlist prefilter digest v2"` |
//! | Filter, format 1 | BLAKE3 in key derivation mode, of the block digests, the exemptions, their count (u32) and `prefix_bits` (u8). The context is `"blindlist prefilter digest v1"` or `"blindlist located prefilter digest v1"` |

mod bits;
mod block;
mod delta;
#[cfg(feature = "builder")]
mod difference;
mod format;
mod hash_list;
mod layered;
mod popular_sites;
mod rice;
mod set;
mod snapshot;
#[cfg(feature = "builder")]
mod state;

use std::fmt;

pub use delta::PrefilterDelta;
pub use format::{PREFIX_BITS_RANGE, PrefilterFormat};
use hash_list::HashLists;
pub use hash_list::{MAX_EXCEPTION_COUNT, MAX_POPULAR_SITES};
pub use layered::LayeredPrefilter;
pub use popular_sites::PopularSites;
use set::MemberSet;
pub use snapshot::SnapshotStorage;
#[cfg(feature = "builder")]
pub use state::{PrefilterApplied, PrefilterState};

use crate::record::ThreatType;

const TYPED_DIGEST_CONTEXT: &str = "blindlist prefilter digest v2";
const UNLOCATED_DIGEST_CONTEXT: &str = "blindlist prefilter digest v1";
const LOCATED_DIGEST_CONTEXT: &str = "blindlist located prefilter digest v1";

/// A rejected prefilter operation. The filter is unchanged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PrefilterError {
    /// `prefix_bits` is outside [`PREFIX_BITS_RANGE`].
    #[error("prefix_bits is {0}, expected at least 1, and at most 64 together with the threat type and the sub-table")]
    InvalidPrefixBits(u32),
    /// A set of hashes exceeds its limit.
    #[error("{count} hashes exceed the maximum of {max_count}")]
    TooManyHashes {
        /// Number of distinct hashes.
        count: usize,
        /// The limit.
        max_count: usize,
    },
    /// The table has more than [`MAX_EXCEPTION_COUNT`] exception records.
    #[error("the list would have {0} exceptions, and the prefilter holds at most {MAX_EXCEPTION_COUNT}")]
    TooManyExceptions(usize),
    /// The delta was computed from other contents.
    #[error("delta does not apply to this prefilter")]
    DeltaMismatch,
    /// The result of the delta is not the filter that the manifest names.
    #[error("prefilter digest after the delta differs from expected_digest")]
    DigestMismatch,
    /// A block of a [`SnapshotStorage`] cannot be read or has changed.
    #[error("a block of the prefilter's snapshot cannot be read or has changed since its verification")]
    DamagedSnapshot,
}

/// What a [`Prefilter`] states about a hash, in its version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FilterMatch {
    /// No record has the hash.
    Absent,
    /// An exception record has the hash.
    Exception,
    /// At least one threat record has the prefix of the hash.
    Prefix {
        /// The sub-table, 0 or 1, if the filter is located and that one holds all those records. Its candidate row alone
        /// proves presence or absence.
        subtable: Option<u8>,
        /// The threat type with the lowest code among those records, if the filter is typed.
        threat_type: Option<ThreatType>,
    },
}

/// A filter that matches every listed hash and, by chance, `record_count / 2^prefix_bits` of all other hashes.
#[derive(Clone)]
pub struct Prefilter {
    format: PrefilterFormat,
    members: MemberSet,
    hashes: HashLists,
    digest: [u8; 32],
}

impl Prefilter {
    /// Returns the unlocated filter of format 1 for the records with `hashes`, without exemptions.
    #[cfg(feature = "builder")]
    pub fn build(prefix_bits: u32, hashes: impl IntoIterator<Item = [u8; 32]>) -> Result<Self, PrefilterError> {
        let prefix_bits = u8::try_from(prefix_bits).map_err(|_| PrefilterError::InvalidPrefixBits(prefix_bits))?;
        let format = PrefilterFormat { prefix_bits, is_located: false, is_typed: false }.validate()?;
        let mut members: Vec<u64> = hashes.into_iter().map(|hash| format.get_prefix(&hash)).collect();
        crate::parallel::sort_by(&mut members, u64::cmp);
        members.dedup();
        check_hash_count(members.len(), crate::MAX_RECORDS as usize)?;
        Ok(Self::from_parts(format, MemberSet::new(format.member_bits(), &members), HashLists::default()))
    }

    /// Returns false only if no threat record has `hash`.
    pub fn contains(&self, hash: &[u8; 32]) -> bool {
        matches!(self.find_match(hash), FilterMatch::Prefix { .. })
    }

    /// Returns what the filter states about `hash`.
    pub fn find_match(&self, hash: &[u8; 32]) -> FilterMatch {
        self.hashes.find_match(hash).unwrap_or_else(|| {
            self.format.describe_members(self.members.iter_range(self.format.get_candidate_members(hash)))
        })
    }

    /// Returns the kind of the filter and the width of a prefix.
    pub fn format(&self) -> PrefilterFormat {
        self.format
    }

    /// Returns the width of a prefix.
    pub fn prefix_bits(&self) -> u32 {
        self.format.prefix_bits.into()
    }

    /// Returns the number of distinct members.
    pub fn prefix_count(&self) -> usize {
        self.members.len()
    }

    /// Returns a digest that depends only on the contents, not on the deltas that produced them.
    pub fn digest(&self) -> [u8; 32] {
        self.digest
    }

    /// Applies `delta` in place if the result has `expected_digest`. On error the filter is unchanged.
    pub fn apply_delta(&mut self, delta: &PrefilterDelta, expected_digest: &[u8; 32]) -> Result<(), PrefilterError> {
        delta.check_base(self.format, self.members.len())?;
        let toggled_members = self.update_members(delta);
        self.toggle_hashes(&delta.toggled_hashes);
        if self.digest != *expected_digest {
            self.revert_delta(delta, &toggled_members);
            return Err(PrefilterError::DigestMismatch);
        }
        Ok(())
    }

    fn from_parts(format: PrefilterFormat, members: MemberSet, hashes: HashLists) -> Self {
        let mut filter = Self { format, members, hashes, digest: [0; 32] };
        filter.update_digest();
        filter
    }

    /// Applies the sequences of `delta` without updating the digest. Returns the added and removed members.
    fn update_members(&mut self, delta: &PrefilterDelta) -> Vec<u64> {
        let (added_members, mut toggled_members): (Vec<_>, _) = (delta.added_members.iter().collect(), Vec::new());
        toggle_sorted(&added_members, &self.members.get_members(delta.removed_ranks.iter()), &mut toggled_members);
        self.members.flip_lowest_bits(delta.moved_ranks.iter());
        self.members.toggle_members(&toggled_members);
        toggled_members
    }

    /// Reverses `delta`, for which [`Prefilter::update_members`] returned `toggled_members`.
    fn revert_delta(&mut self, delta: &PrefilterDelta, toggled_members: &[u64]) {
        self.members.toggle_members(toggled_members);
        self.members.flip_lowest_bits(delta.moved_ranks.iter());
        self.toggle_hashes(&delta.toggled_hashes);
    }

    /// Replaces the hash lists by their symmetric difference with `toggled`, and updates the digest.
    fn toggle_hashes(&mut self, toggled: &HashLists) {
        self.hashes = HashLists::combine([&self.hashes, toggled]);
        self.update_digest();
    }

    fn update_digest(&mut self) {
        self.digest = compute_digest(self.format, self.members.block_digests(), &self.hashes);
    }
}

fn compute_digest(format: PrefilterFormat, block_digests: &[[u8; 32]], hashes: &HashLists) -> [u8; 32] {
    let mut hasher = blake3::Hasher::new_derive_key(match format {
        PrefilterFormat { is_typed: true, .. } => TYPED_DIGEST_CONTEXT,
        PrefilterFormat { is_located: true, .. } => LOCATED_DIGEST_CONTEXT,
        _ => UNLOCATED_DIGEST_CONTEXT,
    });
    let HashLists { exemptions, exceptions } = hashes;
    hasher.update(block_digests.as_flattened());
    hasher.update(exemptions.as_flattened()).update(&(exemptions.len() as u32).to_le_bytes());
    if format.is_typed {
        hasher.update(exceptions.as_flattened()).update(&(exceptions.len() as u32).to_le_bytes());
        hasher.update(&[format.is_located.into()]);
    }
    hasher.update(&[format.prefix_bits]).finalize().into()
}

impl fmt::Debug for Prefilter {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut fields = formatter.debug_struct("Prefilter");
        fields.field("format", &self.format).field("prefix_count", &self.prefix_count()).finish_non_exhaustive()
    }
}

/// Returns the sorted values that occur an odd number of times.
fn cancel_pairs<T: Ord + Copy>(values: impl Iterator<Item = T>) -> Vec<T> {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable();
    values.chunk_by(T::eq).filter(|run| run.len() % 2 == 1).map(|run| run[0]).collect()
}

fn check_hash_count(count: usize, max_count: usize) -> Result<(), PrefilterError> {
    if count > max_count { Err(PrefilterError::TooManyHashes { count, max_count }) } else { Ok(()) }
}

/// Sets `result` to the symmetric difference of two strictly increasing sequences. Fastest when `toggles` is short.
fn toggle_sorted<T: Ord + Copy>(mut members: &[T], toggles: &[T], result: &mut Vec<T>) {
    result.clear();
    result.reserve(members.len() + toggles.len());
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
