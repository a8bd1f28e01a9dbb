//! The rule that decides which exception records the table has.
//!
//! An exception is in the table only while a listed entry covers it. That of the allowlist then always is. Records name
//! no source, so that of a feed or a publication is omitted while another source lists a covering entry.

use std::collections::{BTreeMap, BTreeSet};

use blindlist_table::{Change, Record, RecordKind};
use blindlist_url::hash_expression;
use rayon::prelude::*;

use crate::catalog::{Catalog, SourceId};
use crate::entry::Entry;
use crate::rewrite::{Rewrite, list_expressions};
use crate::state::{find_change, get_upsert, is_exception};
use crate::{Hash, SourceError, Sources};

/// Returns the exception record of `hash`.
pub fn create_exception(hash: Hash) -> Record {
    Record::new(hash, RecordKind::Exception, "").expect("the detail is empty")
}

impl Catalog {
    /// Returns the expressions that may have an exception record, by hash.
    pub(crate) fn list_exception_candidates(&self) -> BTreeMap<Hash, &str> {
        let stated = self.exceptions.values().flatten().chain(self.exception_overrides.keys());
        let expressions = stated.chain(self.allowlist.values());
        expressions.map(|expression| (hash_expression(expression), expression.as_str())).collect()
    }

    /// Returns the sources that state an exception for `expression`.
    pub(crate) fn list_exception_sources(&self, expression: &str) -> BTreeSet<SourceId> {
        let sources = self.exceptions.iter().filter(|(_, expressions)| expressions.contains(expression));
        sources.map(|(source, _)| *source).collect()
    }
}

impl Sources<'_> {
    /// Returns the number of exception records.
    pub(crate) fn count_exceptions(&self) -> u64 {
        self.count_exceptions_after(&[]) as u64
    }

    /// Returns the number of exception records after the sorted `changes`.
    pub(crate) fn count_exceptions_after(&self, changes: &[Change]) -> usize {
        let is_kept = |hash: &&Hash| self.has_exception(hash) && find_change(changes, hash).is_none();
        let added_count = changes.par_iter().filter_map(get_upsert).filter(|record| is_exception(record)).count();
        self.catalog.list_exception_candidates().keys().filter(is_kept).count() + added_count
    }

    /// Returns whether no source but `sources` has a record for `hash` after `rewrite`.
    fn is_listed_only_by(
        &self,
        rewrite: &Rewrite,
        hash: &Hash,
        sources: &BTreeSet<SourceId>,
    ) -> Result<bool, SourceError> {
        let value = rewrite.find_value(hash).or_else(|| self.metadata.get_value(hash)).unwrap_or_default();
        let entry = Entry::decode(value, rewrite.catalog.get_default_origin(), || rewrite.get_record(self, hash))?;
        Ok(entry.list_source_ids().all(|source| sources.contains(&source)))
    }

    /// Returns whether the table must have the exception `expression` after `rewrite`, and whether that overrides its sources.
    fn resolve_exception(&self, rewrite: &Rewrite, hash: &Hash, expression: &str) -> Result<(bool, bool), SourceError> {
        let catalog = &rewrite.catalog;
        let mut covering_hashes: Vec<_> =
            list_expressions(expression).iter().map(|text| hash_expression(text)).collect();
        covering_hashes.retain(|covering| rewrite.get_record(self, covering).is_some());
        if covering_hashes.is_empty() || covering_hashes.contains(hash) {
            return Ok((false, false));
        }
        if catalog.allowlist.contains_key(hash) {
            return Ok((true, false));
        }
        let sources = catalog.list_exception_sources(expression);
        let mut is_stated = !sources.is_empty();
        for covering in &covering_hashes {
            is_stated = is_stated && self.is_listed_only_by(rewrite, covering, &sources)?;
        }
        // A restored exception yields to every later statement about a covering entry.
        let has_new_statement =
            !rewrite.is_rollback && covering_hashes.iter().any(|hash| rewrite.find_value(hash).is_some());
        Ok(match catalog.exception_overrides.get(expression) {
            Some(true) if has_new_statement => (is_stated, false),
            Some(&is_present) => (is_present, is_present != is_stated),
            None => (is_stated, false),
        })
    }

    /// Adds and removes exception records, and ends the overrides with which their sources agree.
    pub(crate) fn rewrite_exceptions(&self, rewrite: &mut Rewrite) -> Result<(), SourceError> {
        let mut candidates = self.catalog.list_exception_candidates();
        candidates.extend(rewrite.catalog.list_exception_candidates());
        let resolve = |(hash, expression): (Hash, &str)| {
            Ok((hash, expression.to_owned(), self.resolve_exception(rewrite, &hash, expression)?))
        };
        let results: Vec<_> = candidates.into_par_iter().map(resolve).collect::<Result<_, SourceError>>()?;
        for (hash, expression, (is_present, is_overridden)) in results {
            if !is_overridden {
                rewrite.catalog.exception_overrides.remove(&expression);
            }
            if is_present {
                rewrite.set_change(&hash, (!self.has_exception(&hash)).then(|| Change::Upsert(create_exception(hash))));
            } else if self.has_exception(&hash) && rewrite.get_record(self, &hash).is_none() {
                rewrite.set_change(&hash, Some(Change::Delete(hash)));
            }
        }
        Ok(())
    }
}
