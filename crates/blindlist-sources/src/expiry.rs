//! The end of manual decisions that have an expiry time.

use std::collections::{BTreeMap, BTreeSet};

use blindlist_table::METADATA_SHARD_COUNT;
use blindlist_url::hash_expression;
use rayon::prelude::*;

use crate::catalog::{Catalog, SourceId};
use crate::entry::Header;
use crate::reserved_keys::is_reserved_key;
use crate::rewrite::{Effect, Scope};
use crate::state::{find_change, get_upsert};
use crate::{AuditNote, Hash, SourceError, Sources, Update};

/// The most expressions that the audit event of an expiry names.
const MAX_NAMED_EXPRESSIONS: usize = 100;

impl Catalog {
    /// Records that a statement about an entry expires at `expiry_time`.
    pub(crate) fn schedule_expiry(&mut self, expiry_time: Option<u64>) {
        self.expiry.next_entry_time = self.expiry.next_entry_time.into_iter().chain(expiry_time).min();
    }

    /// Records that a published indicator ends at `expiry_time`.
    pub(crate) fn schedule_indicator_expiry(&mut self, expiry_time: Option<u64>) {
        self.next_indicator_time = self.next_indicator_time.into_iter().chain(expiry_time).min();
    }

    /// Makes `stated` the published exceptions among the expressions that `is_replaced`, until `expiry_time` or for good.
    pub(crate) fn replace_exceptions(
        &mut self,
        stated: &BTreeSet<String>,
        is_replaced: impl Fn(&String) -> bool,
        expiry_time: Option<u64>,
    ) {
        let published = self.exceptions.get(&SourceId::Publication).into_iter().flatten();
        let candidates = published.chain(stated).chain(self.expiry.exceptions.keys());
        let replaced: BTreeSet<_> =
            candidates.chain(self.exception_overrides.keys()).filter(|text| is_replaced(text)).cloned().collect();
        for expression in replaced {
            self.end_expiring_exception(&expression);
            self.exception_overrides.remove(&expression);
            if self.set_published_exception(&expression, stated.contains(&expression)) {
                self.expiry.exceptions.extend(expiry_time.map(|time| (expression, time)));
            }
        }
    }

    /// Returns whether that is a change.
    fn set_published_exception(&mut self, expression: &str, is_stated: bool) -> bool {
        let mut is_changed = false;
        self.edit_exceptions(SourceId::Publication, |published| {
            is_changed = if is_stated { published.insert(expression.to_owned()) } else { published.remove(expression) };
        });
        is_changed
    }

    /// Undoes the addition or removal of the exception `expression` if it has an expiry time, and a rollback to it.
    fn end_expiring_exception(&mut self, expression: &str) {
        if self.expiry.exceptions.remove(expression).is_some() {
            let is_stated = self.list_exception_sources(expression).contains(&SourceId::Publication);
            self.set_published_exception(expression, !is_stated);
            self.exception_overrides.remove(expression);
        }
    }
}

/// The entries whose indicators have an end, each with its expression and those ends.
type IndicatorEnds<'a> = [(Hash, &'a str, Vec<u64>)];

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
        let times = expiry.allowlist.values().chain(expiry.exceptions.values()).chain(&expiry.next_entry_time);
        times.chain(&self.catalog.next_indicator_time).any(|time| *time <= self.unix_seconds)
    }

    /// Ends the expired records, indicators, deletes and exceptions of publications, and the expired URLs of the allowlist.
    /// If they exceed a limit of the list together, it ends as many as fit, and fails only if that is none.
    pub(crate) fn end_expired_decisions(&self) -> Result<Update, SourceError> {
        let (expiring_entries, expiry) = (self.list_expiring_entries()?, &self.catalog.expiry);
        let entries =
            expiring_entries.iter().filter_map(|(hash, header)| Some((**hash, header.expression, header.expiry_time?)));
        let indicator_ends = self.select_indicated_entries(|hash, expression, listings| {
            let times = listings.iter().map(|listing| listing.expiry_time).filter(|time| *time != u64::MAX);
            Some((*hash, expression, Vec::from_iter(times))).filter(|(.., times)| !times.is_empty())
        })?;
        let indicated =
            indicator_ends.iter().flat_map(|(hash, text, times)| times.iter().map(|time| (*hash, *text, *time)));
        let allowed = expiry
            .allowlist
            .iter()
            .filter_map(|(hash, time)| Some((*hash, self.catalog.allowlist.get(hash)?.as_str(), *time)));
        let exceptions = expiry.exceptions.iter().map(|(text, time)| (hash_expression(text), text.as_str(), *time));
        let expired =
            entries.chain(indicated).chain(allowed).chain(exceptions).filter(|(.., time)| *time <= self.unix_seconds);
        let mut expired = Vec::from_iter(BTreeMap::from_iter(expired.map(|(hash, expression, _)| (hash, expression))));

        let update = self.end_decisions(&expired, &expiring_entries, &indicator_ends)?;
        let Err(error) = self.check_limits(&update) else { return Ok(update) };
        // The decisions whose end frees or keeps a record go first, and those whose end needs one last.
        expired.sort_by_cached_key(|(hash, _)| {
            let is_upsert = find_change(&update.changes, hash).map(|change| get_upsert(change).is_some());
            (!self.is_listed(hash) && !self.has_exception(hash), is_upsert != Some(false), is_upsert == Some(true))
        });
        let (mut result, mut counts) = (Err(error), 1..expired.len());
        while !counts.is_empty() {
            let count = counts.start.midpoint(counts.end);
            let update = self.end_decisions(&expired[..count], &expiring_entries, &indicator_ends)?;
            if self.check_limits(&update).is_ok() {
                (result, counts.start) = (Ok(update), count + 1);
            } else {
                counts.end = count;
            }
        }
        result
    }

    /// Ends the expired decisions on the hashes and expressions of `expired`.
    fn end_decisions(
        &self,
        expired: &[(Hash, &str)],
        expiring_entries: &[(&Hash, Header<'_>)],
        indicator_ends: &IndicatorEnds<'_>,
    ) -> Result<Update, SourceError> {
        let (mut catalog, is_due) = (self.catalog.clone(), |time: &u64| *time <= self.unix_seconds);
        for (hash, expression) in expired {
            if catalog.expiry.allowlist.get(hash).is_some_and(is_due) {
                catalog.remove_allowed_url(hash);
            }
            if catalog.expiry.exceptions.get(*expression).is_some_and(is_due) {
                catalog.end_expiring_exception(expression);
            }
        }
        let selected: BTreeSet<Hash> = expired.iter().map(|(hash, _)| *hash).collect();
        let is_ended = |hash: &Hash, time: &u64| is_due(time) && selected.contains(hash);
        let times = expiring_entries
            .iter()
            .filter_map(|(hash, header)| header.expiry_time.filter(|time| !is_ended(hash, time)));
        catalog.expiry.next_entry_time = times.min();
        let times =
            indicator_ends.iter().flat_map(|(hash, _, times)| times.iter().filter(|time| !is_ended(hash, time)));
        catalog.next_indicator_time = times.min().copied();
        let mut hashes: Vec<_> = selected.iter().chain(catalog.held.keys()).copied().collect();
        hashes.sort_unstable();
        let mut update = self.rewrite_entries(&catalog, &hashes, Scope::Items, |hash, _, entry| {
            if entry.statements.expiry.as_ref().is_some_and(|expiry| is_ended(hash, &expiry.time)) {
                entry.statements.end_expiring_decision();
            }
            entry.statements.end_indicators(|listing| is_ended(hash, &listing.expiry_time));
            Effect::Changed
        })?;
        let subjects: Vec<_> = expired.iter().take(MAX_NAMED_EXPRESSIONS).map(|(_, text)| (*text).to_owned()).collect();
        if !subjects.is_empty() {
            let note = AuditNote { user: "publisher".into(), action: "expire".into(), subjects, reason: None };
            self.append_audit_event(&mut update, note)?;
        }
        Ok(update)
    }
}
