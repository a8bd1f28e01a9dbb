//! What a file or a request states: entries with their expressions, and exceptions.

use std::collections::BTreeSet;

use blindlist_feed::{Import, Indicator};
use blindlist_table::{Change, Record};
use blindlist_url::hash_expression;
use rayon::prelude::*;

use crate::entry::RecordValue;
use crate::rewrite::Item;
use crate::state::{get_upsert, is_exception};
use crate::{Hash, SourceError};

/// One entry of [`Contents`], in a third of the size of a [`Change`].
#[derive(Clone)]
pub(crate) struct StatedEntry {
    pub hash: Hash,
    /// `None` for a delete.
    pub value: Option<RecordValue>,
    /// Empty if the entry came as a bare hash.
    pub expression: Box<str>,
}

impl StatedEntry {
    pub fn new_delete(hash: Hash) -> Self {
        Self { hash, value: None, expression: Box::default() }
    }

    pub fn to_record(&self) -> Option<Record> {
        self.value.as_ref().map(|value| value.to_record(&self.hash))
    }
}

impl Item for StatedEntry {
    fn get_hash(&self) -> Hash {
        self.hash
    }

    fn get_expression(&self) -> &str {
        &self.expression
    }
}

/// The entries and exceptions of a feed's file or of a publication.
#[derive(Clone, Default)]
pub struct Contents {
    /// Distinct, in ascending hash order.
    pub(crate) entries: Vec<StatedEntry>,
    pub(crate) exceptions: BTreeSet<String>,
    pub(crate) annotations: Annotations,
}

/// What a publication states about the source of its changes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Annotations {
    /// An upsert that they list lasts only as long as one of them.
    pub indicators: Vec<Indicator>,
    /// The deletes that withdraw a report, and so end no exception.
    pub withdrawn_hashes: BTreeSet<Hash>,
}

impl Annotations {
    /// Moves those of `import`.
    pub fn take_from(import: &mut Import) -> Self {
        Self {
            indicators: std::mem::take(&mut import.indicators),
            withdrawn_hashes: import.withdrawn_hashes.drain(..).collect(),
        }
    }
}

impl From<Import> for Contents {
    fn from(mut import: Import) -> Self {
        Self {
            annotations: Annotations::take_from(&mut import),
            entries: import.changes.par_iter().zip(import.expressions).map(convert_change).collect(),
            exceptions: import.exceptions.into_iter().map(|exception| exception.expression.into()).collect(),
        }
    }
}

fn convert_change((change, expression): (&Change, Box<str>)) -> StatedEntry {
    StatedEntry { hash: change.hash(), value: get_upsert(change).and_then(RecordValue::from_record), expression }
}

impl Contents {
    /// Of several `changes` with one hash, the last takes effect, except that an exception keeps an earlier delete.
    /// `expressions[i]` is that of `changes[i]`; an empty or missing one is unknown. An exception needs its expression.
    pub fn new(changes: Vec<Change>, mut expressions: Vec<Box<str>>) -> Result<Self, SourceError> {
        expressions.resize(changes.len(), Box::default());
        let is_exception = |change: &Change| get_upsert(change).is_some_and(is_exception);
        let is_invalid = |(change, expression): (&Change, &str)| {
            (is_exception(change) || !expression.is_empty()) && hash_expression(expression) != change.hash()
        };
        if let Some(index) =
            changes.par_iter().zip(expressions.par_iter().map(AsRef::as_ref)).position_first(is_invalid)
        {
            return Err(SourceError::ExpressionMismatch { index });
        }
        let mut exceptions = BTreeSet::new();
        for (change, expression) in changes.iter().zip(&expressions) {
            if is_exception(change) {
                exceptions.insert(expression.to_string());
            } else if !exceptions.is_empty() {
                exceptions.remove(&**expression);
            }
        }
        let changes = changes.par_iter().zip(expressions).rev().filter(|(change, _)| !is_exception(change));
        let mut entries: Vec<_> = changes.map(convert_change).collect();
        entries.par_sort_by_key(|entry| entry.hash);
        entries.dedup_by_key(|entry| entry.hash);
        let exception_hashes: BTreeSet<_> = exceptions.iter().map(|expression| hash_expression(expression)).collect();
        entries.retain(|entry| entry.value.is_none() || !exception_hashes.contains(&entry.hash));
        Ok(Self { entries, exceptions, ..Self::default() })
    }

    /// Replaces the annotations.
    pub fn with_annotations(self, annotations: Annotations) -> Self {
        Self { annotations, ..self }
    }

    /// Returns a digest that depends neither on the format nor on the order of a file.
    pub(crate) fn compute_digest(&self) -> [u8; 32] {
        let mut hasher = blake3::Hasher::new();
        for (hash, value) in self.entries.iter().filter_map(|entry| Some((&entry.hash, entry.value.as_ref()?))) {
            let detail = value.detail.as_bytes();
            hasher.update(hash).update(&[value.threat_type as u8, detail.len() as u8]).update(detail);
        }
        self.exceptions.iter().for_each(|expression| _ = hasher.update(&hash_expression(expression)));
        hasher.finalize().into()
    }
}

/// Returns the element of the sorted `entries` that has `hash`.
pub(crate) fn find_stated_entry<'a>(entries: &'a [StatedEntry], hash: &Hash) -> Option<&'a StatedEntry> {
    entries.binary_search_by(|entry| entry.hash.cmp(hash)).ok().map(|index| &entries[index])
}
