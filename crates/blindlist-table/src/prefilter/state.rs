//! The server-side state that turns a table delta into the next prefilter and its delta.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use super::set::PrefixSet;
use super::stream::{ReadError, read_hashes, write_hashes};
use super::{Prefilter, PrefilterDelta, PrefilterError, check_hash_count, get_prefix, sort_prefixes, toggle_sorted};
use crate::delta::{Delta, Operation};
use crate::encoding::{DecodeError, FORMAT_HEADER_SIZE, Format};
use crate::table::Table;

/// Maximum number of hashes in [`PopularSites`].
pub const MAX_POPULAR_SITES: usize = 1 << 20;

const POPULAR_SITES_FORMAT: Format = Format { magic: "BLPS", version: 1 };

/// Hashes of popular expressions. They match the prefilter only when they are listed, so that grinding a prefix
/// collision cannot make a popular site `suspected`. The default is the empty set.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct PopularSites(Arc<[[u8; 32]]>);

impl PopularSites {
    /// Largest size of [`PopularSites::encode`].
    pub const MAX_ENCODED_SIZE: usize = FORMAT_HEADER_SIZE + 4 + 32 * MAX_POPULAR_SITES;

    /// Returns the set of `hashes`. Fails above [`MAX_POPULAR_SITES`] distinct hashes.
    pub fn new(hashes: impl IntoIterator<Item = [u8; 32]>) -> Result<Self, PrefilterError> {
        let mut hashes: Vec<_> = hashes.into_iter().collect();
        hashes.sort_unstable();
        hashes.dedup();
        check_hash_count(hashes.len(), MAX_POPULAR_SITES)?;
        Ok(Self(hashes.into()))
    }

    /// Returns the sorted hashes.
    pub fn as_slice(&self) -> &[[u8; 32]] {
        &self.0
    }

    /// Returns the canonical encoding.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = POPULAR_SITES_FORMAT.encode_header();
        write_hashes(&self.0, &mut bytes);
        bytes
    }

    /// Decodes the output of [`PopularSites::encode`].
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut reader = POPULAR_SITES_FORMAT.open_reader(bytes)?;
        let hashes = read_hashes(&mut reader.0, MAX_POPULAR_SITES).map_err(ReadError::into_decode_error)?;
        reader.finish()?;
        Ok(Self(hashes.into()))
    }

    fn find_by_prefix(&self, prefix_bits: u32, prefix: u64) -> impl Iterator<Item = &[u8; 32]> {
        let start = self.0.partition_point(|hash| get_prefix(prefix_bits, hash) < prefix);
        self.0[start..].iter().take_while(move |hash| get_prefix(prefix_bits, hash) == prefix)
    }
}

impl fmt::Debug for PopularSites {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("PopularSites").field("count", &self.0.len()).finish()
    }
}

/// The result of [`PrefilterState::apply_delta`].
pub struct PrefilterApplied {
    delta: PrefilterDelta,
    new_digest: [u8; 32],
    toggled_prefixes: Vec<u64>,
    /// Previous entries of `shared_prefixes`; a count below 2 stands for no entry.
    old_multiplicities: Vec<(u64, u64)>,
    old_popular_sites: PopularSites,
    old_record_count: u64,
}

impl PrefilterApplied {
    /// Returns the delta that clients apply.
    pub fn delta(&self) -> &PrefilterDelta {
        &self.delta
    }
}

impl fmt::Debug for PrefilterApplied {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("PrefilterApplied").field("delta", &self.delta).finish_non_exhaustive()
    }
}

/// The changes of the prefix multiset that a table delta causes. Each list is sorted by prefix.
#[derive(Default)]
struct PrefixChanges {
    added: Vec<u64>,
    removed: Vec<u64>,
    /// (prefix, new number of records) for each prefix that is or becomes shared.
    multiplicities: Vec<(u64, u64)>,
    /// The popular hashes whose exemption may change.
    popular_hashes: Vec<[u8; 32]>,
}

/// The prefilter of a table, with what a store or the publisher needs to update it from a [`Delta`].
#[derive(Clone)]
pub struct PrefilterState {
    filter: Prefilter,
    /// The number of records of each prefix that has more than one.
    shared_prefixes: BTreeMap<u64, u64>,
    popular_sites: PopularSites,
    record_count: u64,
}

impl PrefilterState {
    /// Computes the filter of `table`.
    pub fn from_table(prefix_bits: u32, table: &Table, popular_sites: &PopularSites) -> Result<Self, PrefilterError> {
        let hashes = table.iter_occupied_cells().map(|cell| *table.get_cell_record(cell).hash());
        let mut prefixes = sort_prefixes(prefix_bits, hashes)?;
        let shared_groups = prefixes.chunk_by(u64::eq).filter(|group| group.len() > 1);
        let shared_prefixes = shared_groups.map(|group| (group[0], group.len() as u64)).collect();
        prefixes.dedup();
        let prefixes = PrefixSet::new(prefix_bits, &prefixes);
        let exemptions = popular_sites.0.iter().filter(|hash| is_exempt(&prefixes, table, hash)).copied().collect();
        let filter = Prefilter::from_parts(prefixes, exemptions);
        Ok(Self { filter, shared_prefixes, popular_sites: popular_sites.clone(), record_count: table.record_count() })
    }

    /// Returns the filter that clients hold.
    pub fn filter(&self) -> &Prefilter {
        &self.filter
    }

    /// Returns the current popular-site list.
    pub fn popular_sites(&self) -> &PopularSites {
        &self.popular_sites
    }

    /// Updates the filter for `delta`, which `table` must already have applied, and adopts `new_popular_sites` if
    /// given. The result equals [`PrefilterState::from_table`]. On error the state is unchanged.
    pub fn apply_delta(
        &mut self,
        delta: &Delta,
        table: &Table,
        new_popular_sites: Option<&PopularSites>,
    ) -> Result<PrefilterApplied, PrefilterError> {
        if self.record_count + delta.counts().added != table.record_count() + delta.counts().removed {
            return Err(PrefilterError::DeltaMismatch);
        }
        let popular_sites = new_popular_sites.unwrap_or(&self.popular_sites).clone();
        let changes = self.compute_prefix_changes(delta, table, &popular_sites)?;
        let removed_ranks = self.filter.prefixes.get_ranks(&changes.removed);
        let mut toggled_prefixes = Vec::new();
        toggle_sorted(&changes.added, &changes.removed, &mut toggled_prefixes);
        self.filter.prefixes.toggle_prefixes(&toggled_prefixes);

        let is_exempt_now = |hash: &[u8; 32]| is_exempt(&self.filter.prefixes, table, hash);
        let mut toggled_exemptions = changes.popular_hashes;
        if new_popular_sites.is_some() {
            let exemptions: Vec<_> = popular_sites.0.iter().copied().filter(is_exempt_now).collect();
            toggle_sorted(&self.filter.exemptions, &exemptions, &mut toggled_exemptions);
        } else {
            toggled_exemptions.retain(|hash| is_exempt_now(hash) != self.filter.exemptions.binary_search(hash).is_ok());
        }
        self.filter.toggle_members(&[], &toggled_exemptions);

        let prefix_bits = self.filter.prefix_bits();
        Ok(PrefilterApplied {
            delta: PrefilterDelta { prefix_bits, added_prefixes: changes.added, removed_ranks, toggled_exemptions },
            new_digest: self.filter.digest,
            toggled_prefixes,
            old_multiplicities: self.replace_multiplicities(changes.multiplicities),
            old_popular_sites: std::mem::replace(&mut self.popular_sites, popular_sites),
            old_record_count: std::mem::replace(&mut self.record_count, table.record_count()),
        })
    }

    /// Restores the state before the [`PrefilterState::apply_delta`] that returned `applied`.
    ///
    /// # Panics
    /// If the filter is not in the state that that call left. Undo several deltas in reverse order.
    pub fn undo(&mut self, applied: PrefilterApplied) {
        assert!(self.filter.digest == applied.new_digest, "applied is not the last delta of this filter");
        self.filter.toggle_members(&applied.toggled_prefixes, &applied.delta.toggled_exemptions);
        self.replace_multiplicities(applied.old_multiplicities);
        self.popular_sites = applied.old_popular_sites;
        self.record_count = applied.old_record_count;
    }

    fn compute_prefix_changes(
        &self,
        delta: &Delta,
        table: &Table,
        popular_sites: &PopularSites,
    ) -> Result<PrefixChanges, PrefilterError> {
        let prefix_bits = self.filter.prefix_bits();
        let mut changes = PrefixChanges::default();
        let mut entries = (0..delta.len()).map(|index| delta.get_entry(index)).peekable();
        while let Some(prefix) = entries.peek().map(|(_, hash)| get_prefix(prefix_bits, hash)) {
            let old_count = self.count_records(prefix);
            let popular_count = changes.popular_hashes.len();
            changes.popular_hashes.extend(popular_sites.find_by_prefix(prefix_bits, prefix));
            let is_popular_prefix = changes.popular_hashes.len() > popular_count;
            let mut new_count = old_count as i64;
            while let Some((operation, hash)) = entries.next_if(|(_, hash)| get_prefix(prefix_bits, hash) == prefix) {
                // An exemption derived from a table that lacks the delta could hide a listed site.
                if is_popular_prefix && table.find_cell(hash).is_some() == (operation == Operation::Remove) {
                    return Err(PrefilterError::DeltaMismatch);
                }
                new_count += i64::from(operation == Operation::Add) - i64::from(operation == Operation::Remove);
            }
            let new_count = u64::try_from(new_count).map_err(|_| PrefilterError::DeltaMismatch)?;
            match (old_count, new_count) {
                (0, 1..) => changes.added.push(prefix),
                (1.., 0) => changes.removed.push(prefix),
                _ => {}
            }
            if old_count.max(new_count) > 1 {
                changes.multiplicities.push((prefix, new_count));
            }
        }
        Ok(changes)
    }

    fn count_records(&self, prefix: u64) -> u64 {
        if self.filter.prefixes.contains(prefix) { self.shared_prefixes.get(&prefix).copied().unwrap_or(1) } else { 0 }
    }

    /// Stores the (prefix, record count) pairs of `multiplicities` and returns the pairs that restore the old ones.
    fn replace_multiplicities(&mut self, mut multiplicities: Vec<(u64, u64)>) -> Vec<(u64, u64)> {
        for (prefix, count) in &mut multiplicities {
            let shared = &mut self.shared_prefixes;
            *count = if *count > 1 { shared.insert(*prefix, *count) } else { shared.remove(prefix) }.unwrap_or(0);
        }
        multiplicities
    }
}

impl fmt::Debug for PrefilterState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("PrefilterState").field("filter", &self.filter).finish_non_exhaustive()
    }
}

/// Returns true if the popular `hash` would match `prefixes` although `table` does not list it.
fn is_exempt(prefixes: &PrefixSet, table: &Table, hash: &[u8; 32]) -> bool {
    prefixes.contains(get_prefix(prefixes.prefix_bits(), hash)) && table.find_cell(hash).is_none()
}
