//! One link check: its expressions, its progress and its result.

use std::time::Duration;

use blindlist_runtime::Time;
use blindlist_url::{CanonicalUrl, CheckTarget, UrlDefect, hash_expression};

use super::{Answer, FreshVersion, Hash, LookupTarget};
use crate::versions::RUN_SLOT_COUNT;
use crate::{CallerId, CheckEvent, CheckResult, CheckUpdate, EventSink, Match, Refusal};

/// A check weighs one more for each this many bytes of its URL, so that the weight limit bounds memory.
const BYTES_PER_WEIGHT: usize = 1024;

/// The age that the prefilter had at `time`.
#[derive(Clone, Copy)]
struct FilterAge {
    time: Time,
    age: Duration,
}

/// How a check was submitted.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CheckMode {
    /// The program has chosen its ID, and may cancel it.
    Cancellable,
    /// The library has chosen its ID, which may equal one of the program's.
    Internal,
    /// Like `Internal`, and refused with [`Refusal::Timeout`] unless the prefilter or the cache answers it.
    Local,
}

/// A URL and its progress.
pub(crate) struct Check {
    pub(super) id: u64,
    pub(super) caller: CallerId,
    pub mode: CheckMode,
    events: Box<dyn EventSink>,
    defect: Option<UrlDefect>,
    /// `None` for text without a host, which has no expressions.
    url: Option<CanonicalUrl>,
    hashes: Vec<Hash>,
    /// The hashes that the prefilter matched when the check was last planned, unless they are verified to be absent.
    pub filter_matches: Vec<Hash>,
    pub deadline: Time,
    /// The position in the order of submission, from when the queue has accepted the check.
    pub(super) serial: Option<u64>,
    pub(super) attempt: u32,
    /// Whether an attempt has had lookups in the queue. Later attempts then need no room.
    pub(super) is_admitted: bool,
    /// The queue's `overtake_count` from which one more lookup that overtakes this check could make it time out.
    pub(super) overtake_limit: u64,
    /// The lookups of this attempt that have no answer yet.
    pub(super) remaining_count: usize,
    /// Whether this attempt leaves out lookups, so that it can only prove that the URL is listed.
    pub(super) has_deferred_targets: bool,
    /// The listed expressions found in this attempt, with their indices.
    pub(super) matches: Vec<(usize, Match)>,
    is_suspected: bool,
    has_reported_match: bool,
    filter_age: Option<FilterAge>,
    /// What to report if the deadline passes.
    pub(super) refusal: Refusal,
}

impl Check {
    /// Expands and hashes `url`. This is the costly part of a check, so it runs without the queue's lock.
    pub fn new(
        id: u64,
        caller: CallerId,
        CheckTarget { url, defect }: CheckTarget,
        deadline: Time,
        events: impl EventSink,
    ) -> Self {
        let expressions = url.iter().flat_map(CanonicalUrl::get_expressions);
        Self {
            id,
            caller,
            mode: CheckMode::Cancellable,
            events: Box::new(events),
            defect,
            hashes: expressions.map(|expression| hash_expression(&expression)).collect(),
            filter_matches: Vec::new(),
            url,
            deadline,
            serial: None,
            attempt: 0,
            is_admitted: false,
            overtake_limit: u64::MAX,
            remaining_count: 0,
            has_deferred_targets: false,
            matches: Vec::new(),
            is_suspected: false,
            has_reported_match: false,
            filter_age: None,
            refusal: Refusal::Timeout,
        }
    }

    pub fn get_hashes(&self) -> &[Hash] {
        &self.hashes
    }

    pub fn set_filter_age(&mut self, time: Time, age: Duration) {
        self.filter_age = Some(FilterAge { time, age });
    }

    /// Sends [`CheckUpdate::Suspected`] for a match of the prefilter, unless the check has sent a provisional update.
    pub fn report_suspected(&mut self, now: Time) {
        if !self.filter_matches.is_empty() && !std::mem::replace(&mut self.is_suspected, true) {
            self.send_update(now, CheckUpdate::Suspected);
        }
    }

    /// Sends [`CheckUpdate::FirstMatch`] once, if the check has a record of `version`.
    pub(super) fn report_first_match(&mut self, now: Time, version: u64) {
        if let Some((_, found)) = self.matches.first().filter(|_| !self.has_reported_match) {
            self.send_update(now, CheckUpdate::FirstMatch { version, found: found.clone() });
            (self.has_reported_match, self.is_suspected) = (true, true);
        }
    }

    pub fn send_refusal(self, now: Time, mut reason: Refusal) {
        if let Refusal::NoFreshVersion { filter_age } | Refusal::LinksDisabled { filter_age } = &mut reason {
            *filter_age = self.filter_age.map(|FilterAge { time, age }| age + (now - time));
        }
        self.send_update(now, CheckUpdate::Final(CheckResult::Refused { reason, suspected: self.is_suspected }));
    }

    /// Keeps the first, most specific `capacity` of `targets` if the prefilter matches them all. More specific cached records count.
    ///
    /// One record decides the verdict. If there is none among them, the next attempt continues with the others.
    pub(super) fn defer_excess_targets(&mut self, targets: &mut Vec<LookupTarget>, capacity: usize) {
        let has_excess = self.matches.len() + targets.len() > capacity;
        // After a restart, the lookups must fit the slots for which the client is sure to keep a version.
        let capacity =
            if self.is_admitted { capacity.min((capacity / 2).max(RUN_SLOT_COUNT as usize)) } else { capacity };
        let capacity = if has_excess {
            let match_indices = Vec::from_iter(self.matches.iter().map(|&(index, _)| index));
            let is_target = |hash: &Hash| targets.iter().any(|target| target.hash == *hash);
            let hashes = self.get_hashes().iter().enumerate();
            let candidates = hashes.filter(|(index, hash)| is_target(hash) || match_indices.contains(index));
            candidates.take(capacity).filter(|(_, hash)| is_target(hash)).count()
        } else {
            capacity
        };
        self.has_deferred_targets =
            targets.len() > capacity && targets.iter().all(|target| self.filter_matches.contains(&target.hash));
        if self.has_deferred_targets {
            targets.truncate(capacity);
        }
    }

    pub(super) fn get_weight(&self) -> usize {
        1 + self.url.as_ref().map_or(0, |url| url.get_size() / BYTES_PER_WEIGHT)
    }

    pub(super) fn record_answer(&mut self, hash: &Hash, answer: &Answer) {
        let (Some(record), Some(url)) = (answer, &self.url) else { return };
        // This runs on the link thread, where building every expression of a long URL would delay the next request.
        if let Some(index) = self.hashes.iter().position(|candidate| candidate == hash)
            && let Some(threat_type) = record.threat_type()
            && let Some(expression) = url.get_expression(index)
        {
            self.matches.push((index, Match { expression, threat_type, detail: record.detail().into() }));
        }
    }

    pub fn send_answer(mut self, now: Time, FreshVersion { number: version, valid_until }: FreshVersion) {
        self.matches.sort_by_key(|&(index, _)| index);
        let matches: Vec<_> = self.matches.drain(..).map(|(_, found)| found).collect();
        let result = match self.defect {
            _ if !matches.is_empty() => CheckResult::Listed { version, matches },
            Some(defect) => CheckResult::Refused { reason: Refusal::InvalidUrl(defect), suspected: self.is_suspected },
            None => CheckResult::NotListed { version },
        };
        let update = CheckUpdate::Final(result);
        self.events.send_event(CheckEvent { check_id: self.id, time: now, valid_until: Some(valid_until), update });
    }

    fn send_update(&self, time: Time, update: CheckUpdate) {
        self.events.send_event(CheckEvent { check_id: self.id, time, valid_until: None, update });
    }
}
