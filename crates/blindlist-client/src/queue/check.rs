//! One link check: its expressions, its progress and its result.

use std::sync::mpsc::Sender;

use blindlist_runtime::Time;
use blindlist_url::{CanonicalUrl, CheckTarget, UrlDefect, hash_expression};

use super::{Answer, Hash};
use crate::{CallerId, CheckEvent, CheckResult, CheckUpdate, Match, Refusal};

/// A check weighs one more for each this many bytes of its URL, so that the weight limit bounds memory.
const BYTES_PER_WEIGHT: usize = 1024;

/// A URL and its progress.
pub(crate) struct Check {
    id: u64,
    pub(super) caller: CallerId,
    events: Sender<CheckEvent>,
    defect: Option<UrlDefect>,
    /// `None` for text without a host, which has no expressions.
    url: Option<CanonicalUrl>,
    pub(super) hashes: Vec<Hash>,
    pub(super) deadline: Time,
    pub(super) attempt: u32,
    /// The lookups of this attempt that have no answer yet.
    pub(super) remaining_count: usize,
    /// The listed expressions found in this attempt, with their indices.
    pub(super) matches: Vec<(usize, Match)>,
    pub(super) is_suspected: bool,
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
        events: Sender<CheckEvent>,
    ) -> Self {
        let expressions = url.iter().flat_map(CanonicalUrl::get_expressions);
        Self {
            id,
            caller,
            events,
            defect,
            hashes: expressions.map(|expression| hash_expression(&expression)).collect(),
            url,
            deadline,
            attempt: 0,
            remaining_count: 0,
            matches: Vec::new(),
            is_suspected: false,
            refusal: Refusal::Timeout,
        }
    }

    pub fn send_refusal(self, now: Time, reason: Refusal) {
        self.send_update(now, CheckUpdate::Final(CheckResult::Refused { reason, suspected: self.is_suspected }));
    }

    pub(super) fn get_weight(&self) -> usize {
        1 + self.url.as_ref().map_or(0, |url| url.as_str().len() / BYTES_PER_WEIGHT)
    }

    pub(super) fn record_answer(&mut self, hash: &Hash, answer: &Answer) {
        let (Some(record), Some(url)) = (answer, &self.url) else { return };
        // This runs on the link thread, where building every expression of a long URL would delay the next request.
        if let Some(index) = self.hashes.iter().position(|candidate| candidate == hash)
            && let Some(expression) = url.get_expression(index)
        {
            self.matches
                .push((index, Match { expression, threat_type: record.threat_type(), detail: record.detail().into() }));
        }
    }

    pub(super) fn send_answer(mut self, now: Time, version: u64) {
        self.matches.sort_by_key(|&(index, _)| index);
        let matches: Vec<_> = self.matches.drain(..).map(|(_, found)| found).collect();
        let result = match self.defect {
            _ if !matches.is_empty() => CheckResult::Listed { version, matches },
            Some(defect) => CheckResult::Refused { reason: Refusal::InvalidUrl(defect), suspected: false },
            None => CheckResult::NotListed { version },
        };
        self.send_update(now, CheckUpdate::Final(result));
    }

    pub(super) fn send_update(&self, time: Time, update: CheckUpdate) {
        // A caller that dropped its receiver has lost interest.
        let _ = self.events.send(CheckEvent { check_id: self.id, time, update });
    }
}
