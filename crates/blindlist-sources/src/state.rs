//! A saved version with the updates that will form its successor.

use std::sync::atomic::{AtomicBool, Ordering};

use blindlist_table::{
    Applied, Change, ChangeCounts, MAX_EXCEPTION_COUNT, Metadata, Record, RecordKind, Table, TableError,
    compact_metadata_changes, get_max_metadata_size,
};
use rayon::prelude::*;

use crate::catalog::Catalog;
use crate::entry::{Entry, Header};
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
    /// The metadata changes of the last layer, until `metadata` and `catalog` have them.
    unapplied_changes: Vec<u8>,
    has_listed_hashes: AtomicBool,
    /// The time of the operations.
    pub(crate) unix_seconds: u64,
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

pub(crate) fn is_exception(record: &Record) -> bool {
    record.kind() == RecordKind::Exception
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
        unix_seconds: u64,
    ) -> Result<Self, SourceError> {
        Ok(Self {
            table,
            staged,
            saved_metadata: metadata,
            layers: Vec::new(),
            metadata_change_size: 0,
            unapplied_changes: Vec::new(),
            has_listed_hashes: false.into(),
            unix_seconds,
            record_count: staged.map_or(table.record_count(), Applied::get_previous_record_count),
            metadata: metadata.clone(),
            popular_hosts,
            catalog: Catalog::decode(metadata)?,
        })
    }

    fn get_stored_record(&self, hash: &Hash) -> Option<Record> {
        match (self.layers.iter().rev().find_map(|changes| find_change(changes, hash)), self.staged) {
            (Some(change), _) => get_upsert(change).cloned(),
            (None, Some(staged)) => staged.get_previous_record(self.table, hash),
            (None, None) => self.table.get_record(hash),
        }
    }

    pub(crate) fn get_max_records(&self) -> u64 {
        self.staged.and_then(Applied::previous_table).unwrap_or(self.table).geometry().max_records()
    }

    /// Returns the record with which `hash` is listed. An exception is none.
    pub(crate) fn get_record(&self, hash: &Hash) -> Option<Record> {
        self.get_stored_record(hash).filter(|record| !is_exception(record))
    }

    pub(crate) fn has_exception(&self, hash: &Hash) -> bool {
        self.get_stored_record(hash).as_ref().is_some_and(is_exception)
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
            hashes.into_par_iter().filter(|hash| self.get_stored_record(hash).is_some()).collect()
        }
    }

    /// Counts `changes`, whose upserts all have an effect.
    pub(crate) fn count_changes(&self, changes: &[Change]) -> ChangeCounts {
        let count_change = |change: &Change| match (self.get_stored_record(&change.hash()), change) {
            (None, Change::Upsert(_)) => [1, 0, 0],
            (Some(_), Change::Upsert(_)) => [0, 1, 0],
            (Some(_), Change::Delete(_)) => [0, 0, 1],
            (None, Change::Delete(_)) => [0; 3],
        };
        let add_counts = |left: [u64; 3], right: [u64; 3]| std::array::from_fn(|index| left[index] + right[index]);
        let [added, changed, removed] = changes.par_iter().map(count_change).reduce(Default::default, add_counts);
        ChangeCounts { added, changed, removed }
    }

    /// Returns the effect of `update` on the table, unless the records, the exceptions or the metadata would exceed a limit.
    pub(crate) fn check_limits(&self, update: &Update) -> Result<ChangeCounts, SourceError> {
        let (counts, geometry) = (self.count_changes(&update.changes), self.table.geometry());
        let (record_count, max_records) = (self.record_count + counts.added - counts.removed, geometry.max_records());
        if record_count > max_records {
            return Err(TableError::TooManyRecords { record_count, max_records }.into());
        }
        let exception_count = self.count_exceptions_after(&update.changes);
        if exception_count > MAX_EXCEPTION_COUNT {
            return Err(SourceError::TooManyExceptions { exception_count });
        }
        let (changes, max_size) = (&update.metadata_changes, get_max_metadata_size(geometry));
        let mut size = self.metadata.get_encoded_size() + changes.len();
        if size > max_size {
            size = self.metadata.apply_changes(changes).expect("operations write sorted keys").get_encoded_size();
        }
        let size = size.max(self.metadata_change_size + changes.len());
        if size > max_size { Err(SourceError::StateTooLarge { size, max_size }) } else { Ok(counts) }
    }

    /// Runs `operation` on the result of the earlier ones, and applies its update. An error changes nothing.
    pub fn apply_operation<T>(
        &mut self,
        operation: impl FnOnce(&Sources<'_>) -> Result<(Update, T), SourceError>,
    ) -> Result<(ChangeCounts, T), SourceError> {
        self.apply_metadata_changes();
        let (update, value) = operation(self)?;
        let counts = self.check_limits(&update)?;
        self.record_count = self.record_count + counts.added - counts.removed;
        self.metadata_change_size += update.metadata_changes.len();
        self.unapplied_changes = update.metadata_changes;
        self.layers.push(update.changes);
        Ok((counts, value))
    }

    /// It copies each changed shard, so a version with one operation leaves that to the publisher.
    fn apply_metadata_changes(&mut self) {
        if !self.unapplied_changes.is_empty() {
            let changes = std::mem::take(&mut self.unapplied_changes);
            self.metadata = self.metadata.apply_changes(&changes).expect("operations write sorted keys");
            self.catalog = Catalog::decode(&self.metadata).expect("operations write a valid catalog");
        }
    }

    /// Returns all applied updates as one, in which the last change of each hash takes effect.
    pub fn into_update(mut self) -> Update {
        let metadata_changes = if self.unapplied_changes.len() == self.metadata_change_size {
            self.unapplied_changes
        } else {
            self.apply_metadata_changes();
            self.metadata.compute_changes(self.saved_metadata)
        };
        let concatenate = |mut changes: Vec<_>, layer| {
            changes.extend(layer);
            changes
        };
        Update {
            changes: self.layers.into_iter().reduce(concatenate).unwrap_or_default(),
            metadata_changes: compact_metadata_changes(metadata_changes, Header::find_expression),
            reads_whole_table: self.has_listed_hashes.into_inner(),
        }
    }
}

impl Sources<'_> {
    pub(crate) fn decode_entry<'a>(&self, hash: &Hash, value: &'a [u8]) -> Result<Entry<'a>, SourceError> {
        Entry::decode(value, self.catalog.get_default_origin(), || self.get_record(hash))
    }

    /// Returns the state of `hash`. It reads a whole shard of the metadata.
    pub(crate) fn find_entry(&self, hash: &Hash) -> Result<Entry<'_>, SourceError> {
        self.decode_entry(hash, self.metadata.get_value(hash).unwrap_or_default())
    }
}
