//! The decisions on URLs with a fragment that releases before 0.3.0 have stored for the URL without it.
//!
//! Those releases stored no expressions and no audit trail, which is how their decisions are recognized.

use std::collections::{BTreeMap, BTreeSet};

use blindlist_table::METADATA_SHARD_COUNT;
use blindlist_url::hash_expression;
use rayon::prelude::*;

use crate::catalog::Catalog;
use crate::contents::StatedEntry;
use crate::entry::Header;
use crate::reserved_keys::is_reserved_key;
use crate::statements::{Decision, Origin};
use crate::{Hash, SourceError, Sources, parse_argument};

/// Returns the hash that those releases gave to `expression`, if it has a fragment.
fn find_directory_hash(expression: &str) -> Option<Hash> {
    expression.split_once('#').map(|(directory, _)| hash_expression(directory))
}

impl Sources<'_> {
    /// Finds the new `records`, each with the ID of its feed, that the feed has listed without their fragment. Adds those
    /// that were allowlisted to `catalog`, and returns the deletes and removals of the others.
    pub(crate) fn inherit_fragment_decisions<'a>(
        &self,
        records: impl ParallelIterator<Item = (u32, &'a StatedEntry)>,
        catalog: &mut Catalog,
    ) -> Result<BTreeMap<Hash, Decision>, SourceError> {
        let find_decision = |feed_id: u32, record: &'a StatedEntry| {
            let Some(hash) = find_directory_hash(&record.expression).filter(|_| !self.is_listed(&record.hash)) else {
                return Ok(None);
            };
            let directory = self.find_entry(&hash)?;
            let is_same_report = directory.header.expression.is_empty()
                && directory.find_listing(feed_id).is_some()
                && self.metadata.get_value(&record.hash).is_none();
            Ok(is_same_report.then_some((record, hash, directory.statements)))
        };
        let inherited = records.filter_map(|(feed_id, record)| find_decision(feed_id, record).transpose());
        let mut decisions = BTreeMap::new();
        for (record, hash, statements) in inherited.collect::<Result<Vec<_>, SourceError>>()? {
            if self.catalog.allowlist.contains_key(&hash) {
                let expiry_time = self.catalog.expiry.allowlist.get(&hash).copied();
                catalog.add_allowed_url(record.hash, record.expression.to_string(), expiry_time);
            }
            if statements.has_delete() {
                let Decision { mut base, temporary } = statements.decision;
                base.take_if(|base| base.value.is_some());
                decisions.insert(record.hash, Decision { base, temporary });
            }
        }
        Ok(decisions)
    }

    /// Returns the listed entries with a fragment that an `allow` or a delete of such a release may have meant, in
    /// alphabetical order. It reads the header of every entry.
    pub(crate) fn list_unconfirmed_fragments(&self) -> Result<Vec<String>, SourceError> {
        let find_candidate = |(hash, value): (&Hash, &[u8])| {
            let header = Header::split_value(value)?.0;
            let Some(directory_hash) = find_directory_hash(header.expression).filter(|_| header.is_searchable()) else {
                return Ok(None);
            };
            let directory = self.find_entry(&directory_hash)?;
            let is_deleted = directory.header.expression.is_empty() && directory.statements.has_delete();
            let is_candidate = (is_deleted || self.catalog.allowlist.contains_key(&directory_hash))
                && self.decode_entry(hash, value)?.statements.decision.get_record_origin() != Some(Origin::Update);
            Ok(is_candidate.then(|| (header.expression.to_owned(), directory_hash, is_deleted)))
        };
        let values = (0..METADATA_SHARD_COUNT).into_par_iter().flat_map_iter(|index| self.metadata.iter_shard(index));
        let candidates =
            values.filter(|(key, _)| !is_reserved_key(key)).filter_map(|entry| find_candidate(entry).transpose());
        let mut candidates = candidates.collect::<Result<Vec<_>, SourceError>>()?;
        if !candidates.is_empty() {
            let notes = self.list_audit_events()?.into_iter().map(|event| event.note);
            let urls = notes.filter(|note| note.action == "allow").flat_map(|note| note.subjects);
            let locations: Vec<_> = urls.filter_map(|url| parse_argument(&url).ok()).collect();
            let confirmed: BTreeSet<_> = locations.iter().flat_map(|location| location.list_hashes()).collect();
            candidates.retain(|(_, hash, is_deleted)| *is_deleted || !confirmed.contains(hash));
        }
        candidates.sort_unstable();
        Ok(candidates.into_iter().map(|(expression, ..)| expression).collect())
    }
}
