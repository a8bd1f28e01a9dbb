//! The client's local filter: a set with one member for each record, less the exempt popular sites. A member is the
//! prefix of the record's hash, which a located filter pairs with the record's sub-table.
//!
//! | Digest | Definition |
//! |---|---|
//! | Block | Keyed BLAKE3 of the words; the key is `"blindlist prefilter block v1"` and `n` (u32) |
//! | Filter | BLAKE3 in key derivation mode, of the block digests, the exemptions, their count (u32) and `prefix_bits` (u8). The context is `"blindlist prefilter digest v1"` or `"blindlist located prefilter digest v1"` |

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
pub use layered::LayeredPrefilter;
pub use popular_sites::{MAX_POPULAR_SITES, PopularSites};
use set::MemberSet;
pub use snapshot::SnapshotStorage;
#[cfg(feature = "builder")]
pub use state::{PrefilterApplied, PrefilterState};

const UNLOCATED_DIGEST_CONTEXT: &str = "blindlist prefilter digest v1";
const LOCATED_DIGEST_CONTEXT: &str = "blindlist located prefilter digest v1";

/// A rejected prefilter operation. The filter is unchanged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PrefilterError {
    /// `prefix_bits` is outside [`PREFIX_BITS_RANGE`].
    #[error("prefix_bits is {0}, expected 1 to 64, or 1 to 63 for a located prefilter")]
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
    /// A block of a [`SnapshotStorage`] cannot be read or has changed.
    #[error("a block of the prefilter's snapshot cannot be read or has changed since its verification")]
    DamagedSnapshot,
}

/// The sub-tables that can hold the record with a given hash, in the version of a [`Prefilter`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Location {
    /// No record has the hash.
    Absent,
    /// Only this sub-table, 0 or 1. Its candidate row alone proves presence or absence.
    Subtable(u8),
    /// Either sub-table: the filter is unlocated, or holds both pairs of the prefix.
    Unknown,
}

/// A filter that matches every listed hash and, by chance, `record_count / 2^prefix_bits` of all other hashes.
#[derive(Clone)]
pub struct Prefilter {
    format: PrefilterFormat,
    members: MemberSet,
    /// Sorted hashes of the popular sites that are not listed although their prefix is in `members`.
    exemptions: Vec<[u8; 32]>,
    digest: [u8; 32],
}

impl Prefilter {
    /// Returns the unlocated filter of the records with `hashes`, without exemptions.
    #[cfg(feature = "builder")]
    pub fn build(prefix_bits: u32, hashes: impl IntoIterator<Item = [u8; 32]>) -> Result<Self, PrefilterError> {
        let prefix_bits = u8::try_from(prefix_bits).map_err(|_| PrefilterError::InvalidPrefixBits(prefix_bits))?;
        let format = PrefilterFormat { prefix_bits, is_located: false }.validate()?;
        let mut members: Vec<u64> = hashes.into_iter().map(|hash| format.get_member(&hash, 0)).collect();
        crate::parallel::sort_by(&mut members, u64::cmp);
        members.dedup();
        check_hash_count(members.len(), crate::MAX_RECORDS as usize)?;
        Ok(Self::from_parts(format, MemberSet::new(format.member_bits(), &members), Vec::new()))
    }

    /// Returns false only if no record has `hash`.
    pub fn contains(&self, hash: &[u8; 32]) -> bool {
        self.locate(hash) != Location::Absent
    }

    /// Returns the sub-tables that can hold the record with `hash`.
    pub fn locate(&self, hash: &[u8; 32]) -> Location {
        let members = self.members.iter_range(self.format.get_candidate_members(hash));
        get_location(self.format, &self.exemptions, hash, members)
    }

    /// Returns the kind of the filter and the width of a prefix.
    pub fn format(&self) -> PrefilterFormat {
        self.format
    }

    /// Returns the width of a prefix.
    pub fn prefix_bits(&self) -> u32 {
        self.format.prefix_bits.into()
    }

    /// Returns the number of distinct prefixes, or of distinct pairs if the filter is located.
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
        self.toggle_exemptions(&delta.toggled_exemptions);
        if self.digest != *expected_digest {
            self.revert_delta(delta, &toggled_members);
            return Err(PrefilterError::DigestMismatch);
        }
        Ok(())
    }

    fn from_parts(format: PrefilterFormat, members: MemberSet, exemptions: Vec<[u8; 32]>) -> Self {
        let mut filter = Self { format, members, exemptions, digest: [0; 32] };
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
        self.toggle_exemptions(&delta.toggled_exemptions);
    }

    /// Replaces the exemptions by their symmetric difference with the sorted `hashes`, and updates the digest.
    fn toggle_exemptions(&mut self, hashes: &[[u8; 32]]) {
        toggle_sorted(&std::mem::take(&mut self.exemptions), hashes, &mut self.exemptions);
        self.update_digest();
    }

    fn update_digest(&mut self) {
        self.digest = compute_digest(self.format, self.members.block_digests(), &self.exemptions);
    }
}

fn compute_digest(format: PrefilterFormat, block_digests: &[[u8; 32]], exemptions: &[[u8; 32]]) -> [u8; 32] {
    let context = if format.is_located { LOCATED_DIGEST_CONTEXT } else { UNLOCATED_DIGEST_CONTEXT };
    let mut hasher = blake3::Hasher::new_derive_key(context);
    hasher.update(block_digests.as_flattened()).update(exemptions.as_flattened());
    hasher.update(&(exemptions.len() as u32).to_le_bytes()).update(&[format.prefix_bits]);
    hasher.finalize().into()
}

/// Returns the location of `hash` in a filter that holds `members` of its candidate members.
fn get_location(
    format: PrefilterFormat,
    exemptions: &[[u8; 32]],
    hash: &[u8; 32],
    mut members: impl Iterator<Item = u64>,
) -> Location {
    match members.next() {
        None => Location::Absent,
        Some(_) if exemptions.binary_search(hash).is_ok() => Location::Absent,
        Some(member) if format.is_located && members.next().is_none() => Location::Subtable(member as u8 & 1),
        Some(_) => Location::Unknown,
    }
}

impl fmt::Debug for Prefilter {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut fields = formatter.debug_struct("Prefilter");
        fields.field("format", &self.format).field("prefix_count", &self.prefix_count()).finish_non_exhaustive()
    }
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
