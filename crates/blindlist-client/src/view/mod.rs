//! The version and the prefilter that checks are planned against. Only [`ReadMatches`] reads the
//! prefilter's contents.

mod read_matches;

use std::time::Duration;

use blindlist_protocol::{Manifest, SlotKind, VersionId};
use blindlist_runtime::{Now, Time};
use blindlist_table::FilterMatch;

pub(crate) use self::read_matches::ReadMatches;
use crate::answered_version::AnsweredVersion;
use crate::prefilter::VersionedFilter;
use crate::queue::{Check, FreshVersion, Hash, LookupTarget, PrefixMatch};

/// What a check needs under one revision of the [`ListView`].
pub(crate) enum CheckPlan {
    /// Nothing: no expression is listed in `version`, or exceptions cancel those that may be.
    NotListed { version: FreshVersion },
    /// These lookups in the view's version.
    Lookups(Vec<LookupTarget>),
    /// A fresh version that is new enough, or the prefilter that is being computed for it.
    Wait,
}

/// Its lock is held only to clone or assign it. A writer holds the queue's lock too, and takes that first.
#[derive(Clone, Default)]
pub(crate) struct ListView {
    slot_kind: SlotKind,
    /// Incremented by every change. The queue accepts only plans of the current revision.
    revision: u64,
    /// The version that the links name.
    version: FreshVersion,
    version_id: Option<VersionId>,
    /// The newest prefilter, of any age.
    filter: Option<VersionedFilter>,
    /// Until this time `filter` proves that an expression is not listed.
    filter_valid_until: Time,
    /// The version of the prefilter once its updates are applied, and the expiry of that version.
    filter_validity: Option<(VersionId, Time)>,
    /// Whether the link thread has passed on files that `filter` does not yet include.
    is_filter_updating: bool,
    /// Until this time checks wait for the version's prefilter to be loaded, rather than look up every expression.
    filter_deadline: Time,
    /// From this time the running update of the prefilter is overdue, as when the disk stalls.
    update_deadline: Option<Time>,
    /// Whether `filter` belongs to a history that the links' version has replaced, whatever its number.
    is_filter_replaced: bool,
    /// Whether a scrub, and so no check, has found a damaged block in `filter`.
    is_filter_damaged: bool,
    pub answered_version: AnsweredVersion,
}

impl ListView {
    pub fn new(slot_kind: SlotKind, answered_version: AnsweredVersion) -> Self {
        Self { slot_kind, answered_version, ..Self::default() }
    }

    pub fn get_revision(&self) -> u64 {
        self.revision
    }

    pub fn get_version_id(&self) -> Option<VersionId> {
        self.version_id
    }

    pub fn get_filter(&self) -> Option<&VersionedFilter> {
        self.filter.as_ref()
    }

    pub fn get_filter_number(&self) -> Option<u64> {
        self.filter.as_ref().map(|filter| filter.version.id().number)
    }

    pub fn is_filter_updating(&self) -> bool {
        self.is_filter_updating
    }

    pub fn is_filter_damaged(&self) -> bool {
        self.is_filter_damaged
    }

    /// Lasts until [`replace_filter`](Self::replace_filter).
    pub fn mark_filter_damaged(&mut self) {
        self.is_filter_damaged = true;
    }

    /// Returns whether the links have left the prefilter's version, and checks no longer wait for its successor.
    pub fn is_filter_behind(&self, now: Time) -> bool {
        let is_overdue = self.is_filter_updating && self.update_deadline.is_some_and(|deadline| now >= deadline);
        self.get_filter_number().is_some_and(|number| number < self.version.number)
            && (is_overdue || !self.is_filter_expected(now))
    }

    /// Returns the prefilter's version if it is fresh at `now`, or else the links' version if that is.
    pub fn get_fresh_version(&self, now: Time) -> Option<u64> {
        self.get_fresh_filter_number(now).or((now < self.version.valid_until).then_some(self.version.number))
    }

    /// Returns the time until which the version `number` is known to be fresh, if checks are answered from it.
    pub fn get_expiry(&self, number: u64) -> Option<Time> {
        let filter_expiry = (self.get_filter_number() == Some(number)).then_some(self.filter_valid_until);
        let expiry = (self.version.number == number).then_some(self.version.valid_until).or(filter_expiry);
        expiry.filter(|_| !self.answered_version.is_above(number))
    }

    /// Adopts the version that the links name. `has_new_files` starts an update of the prefilter.
    pub fn set_version(&mut self, version: FreshVersion, version_id: Option<VersionId>, has_new_files: bool) {
        (self.version, self.version_id) = (version, version_id);
        self.is_filter_updating |= has_new_files;
        self.finish_change();
    }

    /// Sets the deadline of the next update of the prefilter, unless one is running.
    pub fn set_update_deadline(&mut self, deadline: Time) {
        if !self.is_filter_updating {
            self.update_deadline = Some(deadline);
        }
    }

    /// Call [`set_version`](Self::set_version) afterwards.
    pub fn set_filter_deadline(&mut self, deadline: Time) {
        self.filter_deadline = deadline;
    }

    /// Sets until when the prefilter of a version is valid. Call [`set_version`](Self::set_version) afterwards.
    pub fn set_filter_validity(&mut self, validity: Option<(VersionId, Time)>) {
        self.filter_validity = validity;
    }

    /// Compares the prefilter with the links' manifest `current`. Call [`set_version`](Self::set_version) afterwards.
    pub fn compare_filter_history(&mut self, current: Option<&Manifest>) {
        self.is_filter_replaced = self
            .filter
            .as_ref()
            .zip(current)
            .is_some_and(|(filter, current)| current.replaces(filter.version.manifest()));
    }

    /// Returns the previous prefilter, so that the caller frees it without holding a lock.
    pub fn replace_filter(&mut self, filter: Option<VersionedFilter>, is_updating: bool) -> Option<VersionedFilter> {
        let previous = std::mem::replace(&mut self.filter, filter);
        (self.filter_valid_until, self.is_filter_updating) = (Time::default(), is_updating);
        (self.is_filter_replaced, self.is_filter_damaged) = (false, false);
        self.finish_change();
        previous
    }

    /// Reads the prefilter for `check` if that needs no disk. Returns false if [`plan_check`](Self::plan_check) may block.
    pub fn load_matches(&self, check: &mut Check) -> bool {
        let Some(filter) = &self.filter else { return true };
        let read = check.read_matches.take().filter(|read| read.is_from(filter));
        check.read_matches = read.or_else(|| ReadMatches::read_cached(filter, check.get_hashes()));
        check.read_matches.is_some()
    }

    /// Consults the prefilter for `check` in the view's version, and records its matches whatever its age.
    ///
    /// The link thread must not call this: a read from the disk would delay it according to the URL.
    pub fn plan_check(&self, now: Now, check: &mut Check) -> CheckPlan {
        let expressions = self.match_expressions(check);
        if let Some(filter) = &self.filter {
            check.set_filter_age(
                now.time,
                Duration::from_secs(now.unix_seconds.saturating_sub(filter.version.manifest().issue_time)),
            );
        }
        let has_matches = !check.filter_matches.is_empty();
        if let Some(version) = self.get_fresh_filter_number(now.time)
            && !has_matches
            && !self.answered_version.is_above(version)
        {
            return CheckPlan::NotListed {
                version: FreshVersion { number: version, valid_until: self.filter_valid_until },
            };
        }
        if now.time >= self.version.valid_until
            || self.is_filter_expected(now.time) && !self.is_filter_current()
            || self.answered_version.is_above(self.version.number)
            // An older version than the prefilter's cannot clear its match.
            || has_matches && self.get_newest_number() > self.version.number
        {
            return CheckPlan::Wait;
        }
        // Another version's prefilter has other exceptions, so every expression is then looked up.
        check.has_applied_exceptions = self.is_filter_current();
        let is_match = |index: &usize| check.filter_matches.iter().any(|found| found.expression_index == *index);
        let (mut indices, other_indices): (Vec<_>, Vec<_>) = (0..expressions.len()).partition(is_match);
        if !check.has_applied_exceptions {
            // The matches stay first, since they are the likely records.
            indices.extend(other_indices);
        }
        let mut targets = Vec::new();
        for index in indices {
            self.add_targets(&mut targets, check.get_hashes()[index], expressions[index]);
        }
        if targets.is_empty() { CheckPlan::NotListed { version: self.version } } else { CheckPlan::Lookups(targets) }
    }

    /// Returns what the prefilter states about each expression of `check`, which keeps the matches that no exception of
    /// that prefilter cancels.
    fn match_expressions(&self, check: &mut Check) -> Vec<FilterMatch> {
        let expressions = match (&self.filter, check.read_matches.take()) {
            (Some(filter), Some(read)) if read.is_from(filter) => read.matches,
            (Some(filter), _) => ReadMatches::read(filter, check.get_hashes()).matches,
            (None, _) => vec![FilterMatch::Absent; check.get_hashes().len()],
        };
        let mut exception_indices = Vec::new();
        check.filter_matches.clear();
        for (expression_index, found) in expressions.iter().enumerate() {
            match *found {
                FilterMatch::Absent => {}
                FilterMatch::Exception => exception_indices.push(expression_index),
                FilterMatch::Prefix { threat_type, .. } => {
                    check.filter_matches.push(PrefixMatch { expression_index, threat_type })
                }
            }
        }
        check.cancel_filter_matches(&exception_indices);
        expressions
    }

    /// Adds the lookups that find the record with `hash`, about which the prefilter states `found`.
    ///
    /// One row proves absence only if the prefilter of this very version has the prefix in exactly one sub-table.
    fn add_targets(&self, targets: &mut Vec<LookupTarget>, hash: Hash, found: FilterMatch) {
        let subtables: &[u8] = match (self.slot_kind, found, self.is_filter_current()) {
            (SlotKind::Paired, ..) => &[0],
            (_, FilterMatch::Prefix { subtable: Some(subtable), .. }, true) => &[subtable],
            (_, FilterMatch::Prefix { subtable: Some(subtable), .. }, false) => &[subtable, 1 - subtable],
            _ => &[0, 1],
        };
        targets.extend(subtables.iter().map(|&subtable| LookupTarget { hash, subtable }));
    }

    pub fn get_fresh_filter_number(&self, now: Time) -> Option<u64> {
        self.get_filter_number().filter(|_| now < self.filter_valid_until)
    }

    /// Returns the number of the links' version or of the prefilter's, whichever is newer.
    pub fn get_newest_number(&self) -> u64 {
        self.get_filter_number().filter(|_| !self.is_filter_replaced).unwrap_or(0).max(self.version.number)
    }

    fn is_filter_expected(&self, now: Time) -> bool {
        self.is_filter_updating || now < self.filter_deadline
    }

    /// Compares digests, so that the prefilter of another manifest with the version's number proves nothing.
    fn is_filter_current(&self) -> bool {
        self.filter.as_ref().is_some_and(|filter| Some(filter.version.id()) == self.version_id)
    }

    /// While its successor is computed, a prefilter keeps the validity that it had as the current one.
    fn finish_change(&mut self) {
        self.revision += 1;
        self.answered_version.limit_number(self.get_newest_number());
        let filter_id = self.filter.as_ref().filter(|_| self.version_id.is_some()).map(|filter| filter.version.id());
        if self.is_filter_current() {
            self.filter_valid_until = self.version.valid_until;
        } else if let Some((_, expiry)) = self.filter_validity.filter(|&(version, _)| Some(version) == filter_id) {
            self.filter_valid_until = expiry;
        } else if !self.is_filter_updating || self.version_id.is_none() {
            self.filter_valid_until = Time::default();
        }
    }
}

#[cfg(test)]
mod tests;
