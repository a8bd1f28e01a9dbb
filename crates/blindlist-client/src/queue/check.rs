//! One link check: its expressions, its progress and its result.

use std::time::Duration;

use blindlist_runtime::Time;
use blindlist_table::ThreatType;
use blindlist_url::{CanonicalUrl, CheckTarget, UrlDefect};

use super::caller::needs_detail;
use super::findings::{Findings, is_cancelled};
use super::{Answer, FreshVersion, Hash, LookupTarget};
use crate::answered_version::AnsweredVersion;
use crate::versions::RUN_SLOT_COUNT;
use crate::view::ReadMatches;
use crate::{CallerId, CheckEvent, CheckProgress, CheckResult, CheckUpdate, EventSink, Refusal, Suspicion};

/// A check weighs one more for each this many bytes of its URL, so that the weight limit bounds memory.
const BYTES_PER_WEIGHT: usize = 1024;

/// The age that the prefilter had at `time`.
#[derive(Clone, Copy)]
struct FilterAge {
    time: Time,
    age: Duration,
}

/// An expression whose prefix is in the prefilter.
#[derive(Clone, Copy)]
pub(crate) struct PrefixMatch {
    pub expression_index: usize,
    pub threat_type: Option<ThreatType>,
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
    pub caller: CallerId,
    pub mode: CheckMode,
    /// Why the input can get no answer. It can still be suspected.
    pub input_refusal: Option<Refusal>,
    /// What has been read for the check, which holds for as long as the prefilter does.
    pub read_matches: Option<ReadMatches>,
    events: Box<dyn EventSink>,
    defect: Option<UrlDefect>,
    /// `None` for text without a host, which has no expressions.
    url: Option<CanonicalUrl>,
    hashes: Vec<Hash>,
    /// What the prefilter matched when the check was last planned, unless it is cancelled or verified to be absent.
    pub filter_matches: Vec<PrefixMatch>,
    /// Whether the last plan has preceded a prefilter that is being loaded, so that `filter_matches` says nothing.
    pub is_filter_pending: bool,
    has_reported_wait: bool,
    /// Whether the plan has applied the exceptions of the version that it looks up.
    pub has_applied_exceptions: bool,
    pub start_time: Time,
    /// The time for which its lookups are admitted and scheduled.
    pub deadline: Time,
    /// False if the program has set the timeout, and may rely on it.
    pub is_extensible: bool,
    /// Whether a new version has made it miss `deadline`, so that it has its timeout once more.
    pub(super) is_extended: bool,
    /// The position in the order of submission, from when the queue has accepted the check.
    pub(super) serial: Option<u64>,
    pub(super) attempt: u32,
    /// The version of the first attempt that had lookups in the queue. Later attempts need no room.
    pub(super) admission_version: Option<u64>,
    /// The queue's `overtake_count` from which one more lookup that overtakes this check could make it time out.
    pub(super) overtake_limit: u64,
    /// The number of the version that this attempt looks up.
    pub(super) version: u64,
    /// The lookups of this attempt that have no answer yet.
    pub(super) remaining_count: usize,
    /// Whether this attempt leaves out lookups, so that it can only prove that the URL is listed.
    pub(super) has_deferred_targets: bool,
    /// Whether any attempt has found a record that one striped slot does not hold.
    pub(super) has_long_detail: bool,
    pub(super) findings: Findings,
    /// What the provisional updates have reported.
    suspicion: Suspicion,
    /// The type of the threat that the last verified record of any attempt has left uncancelled.
    found_threat_type: Option<ThreatType>,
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
        Self {
            id,
            caller,
            mode: CheckMode::Cancellable,
            input_refusal: None,
            read_matches: None,
            events: Box::new(events),
            defect,
            hashes: url.as_ref().map(CanonicalUrl::hash_expressions).unwrap_or_default(),
            filter_matches: Vec::new(),
            is_filter_pending: false,
            has_reported_wait: false,
            has_applied_exceptions: false,
            url,
            start_time: Time(0),
            deadline,
            is_extensible: true,
            is_extended: false,
            serial: None,
            attempt: 0,
            admission_version: None,
            overtake_limit: u64::MAX,
            version: 0,
            remaining_count: 0,
            has_deferred_targets: false,
            has_long_detail: false,
            findings: Findings::default(),
            suspicion: Suspicion::default(),
            found_threat_type: None,
            filter_age: None,
            refusal: Refusal::Timeout,
        }
    }

    pub fn is_cancellable_as(&self, caller: CallerId, id: u64) -> bool {
        self.mode == CheckMode::Cancellable && (self.caller, self.id) == (caller, id)
    }

    /// Returns when the check is refused.
    pub fn get_expiry(&self) -> Time {
        if self.is_extended { self.get_extended_deadline() } else { self.deadline }
    }

    pub(super) fn get_extended_deadline(&self) -> Time {
        self.deadline + (self.deadline - self.start_time) * self.is_extensible.into()
    }

    /// Returns whether the links, which now name `version`, have changed it since the admission.
    ///
    /// After a failed slot that holds only for a decided check, whose caller no longer waits to act.
    pub(super) fn may_extend(&self, version: u64) -> bool {
        !self.is_extended
            && (self.refusal == Refusal::Timeout || self.is_decided())
            && self.admission_version.is_some_and(|number| number != version)
    }

    pub fn get_hashes(&self) -> &[Hash] {
        &self.hashes
    }

    pub fn set_filter_age(&mut self, time: Time, age: Duration) {
        self.filter_age = Some(FilterAge { time, age });
    }

    /// Removes the prefilter matches that an exception for one of the expressions `exception_indices` cancels.
    pub fn cancel_filter_matches(&mut self, exception_indices: &[usize]) {
        if let Some(url) = &self.url {
            self.filter_matches.retain(|found| !is_cancelled(url, found.expression_index, exception_indices));
        }
    }

    /// Starts an attempt on `version` whose plan has the lookups `targets`.
    pub(super) fn start_attempt(&mut self, version: u64, targets: &[LookupTarget]) {
        self.version = version;
        let open_targets = if self.has_applied_exceptions { &[] } else { targets };
        self.findings = Findings::new(open_targets.iter().filter_map(|target| self.find_index(&target.hash)).collect());
    }

    /// Removes the prefilter matches that the cache has disproved. It has answered all lookups other than `targets`.
    pub(super) fn remove_disproved_matches(&mut self, targets: &[LookupTarget]) {
        if self.findings.get_threat_type().is_none() {
            let is_open = |index: usize| targets.iter().any(|target| target.hash == self.hashes[index]);
            self.filter_matches.retain(|found| is_open(found.expression_index));
            self.cancel_filter_matches(&Vec::from(self.findings.get_exception_indices()));
        }
    }

    /// Sends [`CheckProgress::FilterMatches`] if there are any.
    pub(super) fn report_filter_matches(&self) {
        if !self.filter_matches.is_empty() {
            let hashes = self.filter_matches.iter().map(|found| self.hashes[found.expression_index]);
            self.events.send_progress(self.id, CheckProgress::FilterMatches(hashes.collect()));
        }
    }

    /// Sends [`CheckProgress::Waiting`] once, if that describes a check that the queue has accepted.
    pub(super) fn report_wait(&mut self) {
        if !self.is_filter_pending && !self.suspicion.is_suspected && !self.has_reported_wait {
            self.has_reported_wait = true;
            self.events.send_progress(self.id, CheckProgress::Waiting);
        }
    }

    /// Sends [`CheckUpdate::Suspected`] for a match of the prefilter, unless the check has sent a provisional update.
    pub fn report_suspected(&mut self, now: Time) {
        if !self.filter_matches.is_empty() {
            self.send_suspicion(now, self.filter_matches.iter().find_map(|found| found.threat_type));
        }
    }

    /// Sends [`CheckUpdate::FirstMatch`] once, if the check has a threat of `version` that no exception can cancel.
    ///
    /// Callers act on it as on an answer, so it is subject to `answered_version` too.
    pub(super) fn report_first_match(&mut self, now: Time, version: FreshVersion, answered_version: &AnsweredVersion) {
        if !self.is_decided()
            && let Some(found) = self.url.as_ref().and_then(|url| self.findings.get_decision(url))
            && answered_version.record_answer(version.number)
        {
            self.suspicion = Suspicion::new_verified(found.threat_type);
            let update = CheckUpdate::FirstMatch { version: version.number, found };
            self.send_update(now, Some(version.valid_until), self.suspicion.threat_type, update);
        }
    }

    pub fn send_refusal(mut self, now: Time, mut reason: Refusal) {
        if let Refusal::NoFreshVersion { filter_age } | Refusal::LinksDisabled { filter_age } = &mut reason {
            *filter_age = self.filter_age.map(|FilterAge { time, age }| age + (now - time));
        }
        // The lookups that could have found an exception for this record will not finish.
        if self.found_threat_type.is_some() {
            self.send_suspicion(now, self.found_threat_type);
        }
        self.send_update(
            now,
            None,
            self.suspicion.threat_type,
            CheckUpdate::Final(self.suspicion.into_refusal(reason)),
        );
    }

    /// Sends [`CheckUpdate::Suspected`], unless the check has sent a provisional update.
    fn send_suspicion(&mut self, now: Time, threat_type: Option<ThreatType>) {
        if !self.suspicion.is_suspected {
            self.suspicion = Suspicion::new(threat_type);
            self.send_update(now, None, threat_type, CheckUpdate::Suspected);
        }
    }

    /// Keeps the first, most specific `capacity` of `targets` if the prefilter matches them all. More specific cached records count.
    ///
    /// One threat record decides the verdict, since the exceptions that can cancel it are more specific. If there is none among them, the next attempt continues with the others.
    pub(super) fn defer_excess_targets(&mut self, targets: &mut Vec<LookupTarget>, capacity: usize) {
        let match_indices = self.findings.list_threat_indices();
        let has_excess = match_indices.len() + targets.len() > capacity;
        // After a restart, the lookups must fit the slots for which the client is sure to keep a version.
        let capacity = if self.admission_version.is_some() {
            capacity.min((capacity / 2).max(RUN_SLOT_COUNT as usize))
        } else {
            capacity
        };
        let capacity = if has_excess {
            let is_target = |hash: &Hash| targets.iter().any(|target| target.hash == *hash);
            let hashes = self.get_hashes().iter().enumerate();
            let candidates = hashes.filter(|(index, hash)| is_target(hash) || match_indices.contains(index));
            candidates.take(capacity).filter(|(_, hash)| is_target(hash)).count()
        } else {
            capacity
        };
        let is_match = |target: &LookupTarget| {
            self.filter_matches.iter().any(|found| self.hashes[found.expression_index] == target.hash)
        };
        self.has_deferred_targets = targets.len() > capacity && targets.iter().all(is_match);
        if self.has_deferred_targets {
            targets.truncate(capacity);
        }
    }

    pub fn get_weight(&self) -> usize {
        1 + self.url.as_ref().map_or(0, |url| url.get_memory_size() / BYTES_PER_WEIGHT)
    }

    pub(super) fn record_answer(&mut self, hash: &Hash, answer: &Answer) {
        let (Some(index), Some(url)) = (self.find_index(hash), &self.url) else { return };
        self.findings.record_kind(url, index, answer.as_ref().map(|record| record.kind()));
        if answer.is_some() {
            self.found_threat_type = self.findings.get_threat_type();
        }
        self.has_long_detail |= needs_detail(answer);
        self.record_detail(hash, answer);
    }

    /// Records the detail of `answer`, if it is whole.
    pub(super) fn record_detail(&mut self, hash: &Hash, answer: &Answer) {
        if let Some((index, detail)) = self.find_index(hash).zip(answer.as_ref().and_then(|record| record.get_detail()))
        {
            self.findings.record_detail(index, detail);
        }
    }

    /// Returns whether the check has reported a verified decision.
    pub(super) fn is_decided(&self) -> bool {
        self.suspicion.verified_threat_type.is_some()
    }

    /// Returns whether the check has every decision of `version`, and the whole of its most specific record.
    pub(super) fn has_whole_record(&self, version: u64) -> bool {
        self.version == version && self.remaining_count == 0 && self.findings.has_whole_record()
    }

    pub fn send_answer(self, now: Time, FreshVersion { number: version, valid_until }: FreshVersion) {
        let matches = self.url.as_ref().map(|url| self.findings.list_matches(url)).unwrap_or_default();
        // An exception may have cancelled a match that is true for other URLs.
        if matches.is_empty() && !self.findings.get_exception_indices().is_empty() {
            self.events.send_progress(self.id, CheckProgress::FilterMatches(Vec::new()));
        }
        let (threat_type, result) = match (matches.first(), self.defect) {
            (Some(first), _) => (Some(first.threat_type), CheckResult::Listed { version, matches }),
            (None, Some(defect)) => {
                (self.suspicion.threat_type, self.suspicion.into_refusal(Refusal::InvalidUrl(defect)))
            }
            (None, None) => (None, CheckResult::NotListed { version }),
        };
        self.send_update(now, Some(valid_until), threat_type, CheckUpdate::Final(result));
    }

    fn find_index(&self, hash: &Hash) -> Option<usize> {
        self.hashes.iter().position(|candidate| candidate == hash)
    }

    fn send_update(&self, time: Time, valid_until: Option<Time>, threat_type: Option<ThreatType>, update: CheckUpdate) {
        self.events.send_event(CheckEvent { check_id: self.id, time, valid_until, threat_type, update });
    }
}
