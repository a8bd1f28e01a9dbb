//! A saved version with the updates that will form its successor.

use std::sync::atomic::{AtomicBool, Ordering};

use blindlist_table::{Applied, Change, ChangeCounts, Metadata, Record, Table, TableError, get_max_metadata_size};
use rayon::prelude::*;

use crate::catalog::Catalog;
use crate::{Hash, PopularHosts, SourceError};

/// The changes that one operation makes.
#[derive(Default)]
pub struct Update {
    /// The changes to the table. Those of an operation are sorted by hash, and each upsert has an effect. A delete
    /// of an absent record makes the publisher verify its rows, in which damage could hide it.
    pub changes: Vec<Change>,
    /// The input of [`Metadata::apply_changes`].
    pub metadata_changes: Vec<u8>,
    /// Whether the changes depend on every record of the table.
    pub reads_whole_table: bool,
}

/// A list with the sources of its entries.
pub struct Sources<'a> {
    table: &'a Table,
    /// The change to `table` that is not saved yet, and that reads ignore.
    staged: Option<&'a Applied>,
    saved_metadata: &'a Metadata,
    /// The changes of each applied update, oldest first.
    layers: Vec<Vec<Change>>,
    /// The total size of the metadata changes of those updates.
    metadata_change_size: usize,
    has_listed_hashes: AtomicBool,
    pub(crate) record_count: u64,
    pub(crate) metadata: Metadata,
    pub(crate) popular_hosts: &'a PopularHosts,
    pub(crate) catalog: Catalog,
}

pub(crate) fn get_upsert(change: &Change) -> Option<&Record> {
    match change {
        Change::Upsert(record) => Some(record),
        Change::Delete(_) => None,
    }
}

/// Returns the change of `hash` among `changes`, which are sorted.
pub(crate) fn find_change<'a>(changes: &'a [Change], hash: &Hash) -> Option<&'a Change> {
    changes.binary_search_by_key(hash, Change::hash).ok().map(|index| &changes[index])
}

impl<'a> Sources<'a> {
    /// Opens the version that has `metadata`, and `table` without the change `staged`. With such a change only queries
    /// are valid. The time does not grow with the list.
    pub fn open(
        table: &'a Table,
        staged: Option<&'a Applied>,
        metadata: &'a Metadata,
        popular_hosts: &'a PopularHosts,
    ) -> Result<Self, SourceError> {
        Ok(Self {
            table,
            staged,
            saved_metadata: metadata,
            layers: Vec::new(),
            metadata_change_size: 0,
            has_listed_hashes: false.into(),
            record_count: staged.map_or(table.record_count(), Applied::get_previous_record_count),
            metadata: metadata.clone(),
            popular_hosts,
            catalog: Catalog::decode(metadata)?,
        })
    }

    pub(crate) fn get_record(&self, hash: &Hash) -> Option<Record> {
        match (self.layers.iter().rev().find_map(|changes| find_change(changes, hash)), self.staged) {
            (Some(change), _) => get_upsert(change).cloned(),
            (None, Some(staged)) => staged.get_previous_record(self.table, hash),
            (None, None) => self.table.get_record(hash),
        }
    }

    pub(crate) fn is_listed(&self, hash: &Hash) -> bool {
        self.get_record(hash).is_some()
    }

    /// Returns the hashes of all records in ascending order.
    pub(crate) fn list_hashes(&self) -> Vec<Hash> {
        assert!(self.staged.is_none(), "edits run while no version is staged");
        self.has_listed_hashes.store(true, Ordering::Relaxed);
        let changed_hashes = self.layers.iter().flatten().map(Change::hash);
        let mut hashes: Vec<_> = self.table.iter_records().map(|record| record.hash()).chain(changed_hashes).collect();
        hashes.par_sort_unstable();
        hashes.dedup();
        if self.layers.is_empty() {
            hashes
        } else {
            hashes.into_par_iter().filter(|hash| self.is_listed(hash)).collect()
        }
    }

    /// Counts `changes`, whose upserts all have an effect.
    pub(crate) fn count_changes<'b>(&self, changes: impl ParallelIterator<Item = &'b Change>) -> ChangeCounts {
        let changes: Vec<_> =
            changes.filter(|change| get_upsert(change).is_some() || self.is_listed(&change.hash())).collect();
        let removed = changes.par_iter().filter(|change| get_upsert(change).is_none()).count() as u64;
        let added = changes.par_iter().filter(|change| !self.is_listed(&change.hash())).count() as u64;
        ChangeCounts { added, changed: changes.len() as u64 - added - removed, removed }
    }

    /// Returns the effect of `update` on the table and its resulting metadata, unless either exceeds its limit.
    pub(crate) fn check_limits(&self, update: &Update) -> Result<(ChangeCounts, Metadata), SourceError> {
        let (counts, geometry) = (self.count_changes(update.changes.par_iter()), self.table.geometry());
        let (record_count, max_records) = (self.record_count + counts.added - counts.removed, geometry.max_records());
        if record_count > max_records {
            return Err(TableError::TooManyRecords { record_count, max_records }.into());
        }
        let metadata = self.metadata.apply_changes(&update.metadata_changes).expect("operations write sorted keys");
        let size = metadata.get_encoded_size().max(self.metadata_change_size + update.metadata_changes.len());
        let max_size = get_max_metadata_size(geometry);
        if size > max_size { Err(SourceError::StateTooLarge { size, max_size }) } else { Ok((counts, metadata)) }
    }

    /// Applies the result of an operation on `self`, so that the next operation sees it. An error changes nothing.
    pub fn apply_update(&mut self, update: Update) -> Result<ChangeCounts, SourceError> {
        let (counts, metadata) = self.check_limits(&update)?;
        (self.catalog, self.metadata) = (Catalog::decode(&metadata)?, metadata);
        self.record_count = self.record_count + counts.added - counts.removed;
        self.metadata_change_size += update.metadata_changes.len();
        self.layers.push(update.changes);
        Ok(counts)
    }

    /// Returns all applied updates as one, in which the last change of each hash takes effect.
    pub fn into_update(self) -> Update {
        let concatenate = |mut changes: Vec<_>, layer| {
            changes.extend(layer);
            changes
        };
        Update {
            changes: self.layers.into_iter().reduce(concatenate).unwrap_or_default(),
            metadata_changes: self.metadata.compute_changes(self.saved_metadata),
            reads_whole_table: self.has_listed_hashes.into_inner(),
        }
    }
}
