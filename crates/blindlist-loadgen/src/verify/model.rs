//! The expected contents of the list after each source of a workload.

use std::collections::HashMap;

use blindlist_table::{Change, Record};

use crate::workload::Source;

/// Answers queries from the workload's files alone, without the table code of the servers.
pub(super) struct ListModel<'a> {
    list: &'a [Change],
    /// For each hash that an update names: the source index and the change, in ascending order of index.
    updates: HashMap<[u8; 32], Vec<(usize, &'a Change)>>,
    /// The number of threat records after each source.
    record_counts: Vec<u64>,
}

impl<'a> ListModel<'a> {
    pub fn new(sources: &'a [Source]) -> Self {
        let list = &sources[0].changes[..];
        let mut record_count = list.iter().filter_map(get_record).filter(|record| is_threat(record)).count() as u64;
        let mut model = Self { list, updates: HashMap::new(), record_counts: vec![record_count] };
        for (source_index, source) in sources.iter().enumerate().skip(1) {
            for change in &source.changes {
                record_count += u64::from(get_record(change).is_some_and(is_threat));
                record_count -= u64::from(model.find_record(&change.hash(), source_index).is_some_and(is_threat));
                model.updates.entry(change.hash()).or_default().push((source_index, change));
            }
            model.record_counts.push(record_count);
        }
        model
    }

    /// Returns the record with `hash` once the sources up to `source_index` have been applied.
    pub fn find_record(&self, hash: &[u8; 32], source_index: usize) -> Option<&'a Record> {
        let changes = self.updates.get(hash).into_iter().flatten();
        match changes.rev().find(|(index, _)| *index <= source_index) {
            Some((_, change)) => get_record(change),
            None => get_record(&self.list[self.list.binary_search_by_key(hash, Change::hash).ok()?]),
        }
    }

    /// Describes how `records` differ from the list after `source_index`, if they do.
    ///
    /// An exception may be missing, since the publisher omits one that no entry covers. The answers show any other.
    pub fn find_difference(&self, records: &[Record], source_index: usize) -> Option<String> {
        let is_wrong = |record: &&Record| self.find_record(&record.hash(), source_index) != Some(record);
        let wrong_count = records.iter().filter(is_wrong).count();
        let mut hashes: Vec<_> = records.iter().filter(|record| is_threat(record)).map(Record::hash).collect();
        let count = hashes.len();
        hashes.sort_unstable();
        hashes.dedup();
        let (distinct_count, expected_count) = (hashes.len(), self.record_counts[source_index]);
        (wrong_count > 0 || count != distinct_count || count as u64 != expected_count).then(|| {
            format!("{count} records, {distinct_count} distinct and {wrong_count} wrong; expected {expected_count}")
        })
    }
}

fn is_threat(record: &Record) -> bool {
    record.threat_type().is_some()
}

fn get_record(change: &Change) -> Option<&Record> {
    match change {
        Change::Upsert(record) => Some(record),
        Change::Delete(_) => None,
    }
}
