//! Removes duplicate entries and enforces `max_records`.

use std::collections::{HashMap, HashSet};

use blindlist_table::Change;
use rayon::prelude::*;

use crate::RefusalReason;
use crate::entry::Entry;

/// The entries of one file or of a whole import.
#[derive(Default)]
pub(crate) struct EntrySet {
    /// Entries with equal hashes are in input order.
    entries: Vec<Entry>,
    /// Length of `entries` after the last call of `remove_duplicates`.
    distinct_count: usize,
}

impl EntrySet {
    pub fn append_entries(&mut self, mut entries: Vec<Entry>) {
        self.entries.append(&mut entries);
    }

    pub fn append_set(&mut self, other: Self) {
        if self.entries.is_empty() { *self = other } else { self.append_entries(other.entries) }
    }

    /// Returns those of `hashes` that have an upsert.
    pub fn select_listed_hashes(&self, hashes: &HashSet<&[u8; 32]>) -> HashSet<[u8; 32]> {
        let upserts = self.entries.iter().filter(|entry| hashes.contains(&entry.hash) && entry.threat_type.is_some());
        upserts.map(|entry| entry.hash).collect()
    }

    /// Removes the upserts of `hashes`, and returns their number for each hash that had any.
    pub fn cancel_entries(&mut self, hashes: &HashSet<&[u8; 32]>) -> HashMap<[u8; 32], u64> {
        let mut removed_counts = HashMap::new();
        for entry in self.entries.extract_if(.., |entry| hashes.contains(&entry.hash) && entry.threat_type.is_some()) {
            *removed_counts.entry(entry.hash).or_default() += u64::from(entry.occurrence_count);
        }
        removed_counts
    }

    /// Keeps memory proportional to `max_records` and refuses an oversized list before its end. Requiring growth by
    /// half between two sorts keeps the total work linear for a list with many duplicates.
    pub fn enforce_max_records(&mut self, max_records: u64) -> Result<(), RefusalReason> {
        let length = self.entries.len();
        if length as u64 > max_records && length > self.distinct_count + self.distinct_count / 2 {
            self.remove_duplicates(max_records)?;
        }
        Ok(())
    }

    /// Call it after `remove_duplicates`.
    pub fn find_entry(&self, hash: &[u8; 32]) -> Option<&Entry> {
        self.entries.binary_search_by(|entry| entry.hash.cmp(hash)).ok().map(|index| &self.entries[index])
    }

    /// Returns how many entries had `hash`. Call it after `remove_duplicates`.
    pub fn get_occurrence_count(&self, hash: &[u8; 32]) -> usize {
        self.find_entry(hash).map_or(0, |entry| entry.occurrence_count as usize)
    }

    /// Returns the changes and their expressions.
    pub fn into_changes(self) -> (Vec<Change>, Vec<Box<str>>) {
        self.entries.into_par_iter().map(Entry::into_change).unzip()
    }

    /// Leaves one entry per hash, in ascending hash order.
    pub fn remove_duplicates(&mut self, max_records: u64) -> Result<(), RefusalReason> {
        let get_prefix = |entry: &Entry| entry.hash.first_chunk().map(|&prefix| u64::from_be_bytes(prefix));
        self.entries.par_sort_by(|a, b| get_prefix(a).cmp(&get_prefix(b)).then_with(|| a.hash.cmp(&b.hash)));
        self.entries.dedup_by(|later, kept| {
            let is_duplicate = later.hash == kept.hash;
            if is_duplicate {
                kept.merge_duplicate(later);
            }
            is_duplicate
        });
        self.distinct_count = self.entries.len();

        let upsert_count = self.entries.par_iter().filter(|entry| entry.threat_type.is_some()).count();
        let entry_count = upsert_count.max(self.distinct_count - upsert_count) as u64;
        if entry_count > max_records { Err(RefusalReason::TooManyRecords { entry_count, max_records }) } else { Ok(()) }
    }
}
