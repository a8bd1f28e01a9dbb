//! The end of manual decisions that have an expiry time.

use std::collections::BTreeSet;

use blindlist_table::METADATA_SHARD_COUNT;
use rayon::prelude::*;

use crate::catalog::{Catalog, SourceId};
use crate::entry::Header;
use crate::reserved_keys::is_reserved_key;
use crate::rewrite::{Effect, Scope};
use crate::{AuditNote, Hash, SourceError, Sources, Update};

/// The most expressions that the audit event of an expiry names.
const MAX_NAMED_EXPRESSIONS: usize = 100;

impl Catalog {
    /// Records that a statement about an entry expires at `expiry_time`.
    pub(crate) fn schedule_expiry(&mut self, expiry_time: Option<u64>) {
        self.expiry.next_entry_time = self.expiry.next_entry_time.into_iter().chain(expiry_time).min();
    }

    /// Returns the published exceptions after every expiry.
    pub(crate) fn list_permanent_exceptions(&self) -> BTreeSet<String> {
        let published = self.exceptions.get(&SourceId::Publication).cloned().unwrap_or_default();
        &published ^ &self.expiry.exceptions.keys().cloned().collect()
    }
}

impl Sources<'_> {
    /// Returns the entries whose manual statement has an expiry time. It reads every header.
    fn list_expiring_entries(&self) -> Result<Vec<(&Hash, Header<'_>)>, SourceError> {
        let values = (0..METADATA_SHARD_COUNT).into_par_iter().flat_map_iter(|index| self.metadata.iter_shard(index));
        let headers = values
            .filter(|(key, _)| !is_reserved_key(key))
            .map(|(hash, value)| Ok((hash, Header::split_value(value)?.0)));
        headers.filter(|result| !matches!(result, Ok((_, Header { expiry_time: None, .. })))).collect()
    }

    /// Returns when a decision with `lifetime_seconds` ends.
    pub(crate) fn compute_expiry_time(&self, lifetime_seconds: Option<u64>) -> Option<u64> {
        lifetime_seconds.map(|seconds| self.unix_seconds.saturating_add(seconds))
    }

    /// Returns whether [`end_expired_decisions`](Self::end_expired_decisions) must run.
    pub(crate) fn has_expired_decisions(&self) -> bool {
        let expiry = &self.catalog.expiry;
        let mut times = expiry.allowlist.values().chain(expiry.exceptions.values()).chain(&expiry.next_entry_time);
        times.any(|time| *time <= self.unix_seconds)
    }

    /// Ends the expired records, deletes and exceptions of publications, and the expired URLs of the allowlist.
    pub(crate) fn end_expired_decisions(&self) -> Result<Update, SourceError> {
        let (mut catalog, mut subjects) = (self.catalog.clone(), Vec::new());
        let mut hashes: Vec<Hash> = catalog.held.keys().copied().collect();
        for (hash, _) in catalog.expiry.allowlist.extract_if(.., |_, time| *time <= self.unix_seconds) {
            subjects.extend(catalog.allowlist.remove(&hash));
            catalog.requested_expressions.remove(&hash);
            hashes.push(hash);
        }
        let expired: Vec<_> = catalog.expiry.exceptions.extract_if(.., |_, time| *time <= self.unix_seconds).collect();
        for (expression, _) in expired {
            catalog.edit_exceptions(SourceId::Publication, |published| {
                if !published.remove(&expression) {
                    published.insert(expression.clone());
                }
            });
            subjects.push(expression);
        }
        catalog.expiry.next_entry_time = None;
        for (hash, header) in self.list_expiring_entries()? {
            if header.expiry_time > Some(self.unix_seconds) {
                catalog.schedule_expiry(header.expiry_time);
            } else {
                hashes.push(*hash);
                subjects.push(header.expression.to_owned());
            }
        }
        hashes.sort_unstable();
        let mut update = self.rewrite_entries(&catalog, &hashes, Scope::Items, |_, _, entry| {
            if entry.statements.expiry_time.is_some_and(|time| time <= self.unix_seconds) {
                entry.statements.end_base();
            }
            Effect::Changed
        })?;
        subjects.truncate(MAX_NAMED_EXPRESSIONS);
        if !subjects.is_empty() {
            let note = AuditNote { user: "publisher".into(), action: "expire".into(), subjects, reason: None };
            self.append_audit_event(&mut update, note)?;
        }
        Ok(update)
    }
}
