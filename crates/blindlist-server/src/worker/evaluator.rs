//! The path of a key through a worker: de-duplication, the hand-over to the scan job and the answer queues.

use std::collections::{HashMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use blindlist_dpf::get_key_size;
use blindlist_protocol::messages::batch::{BatchLayout, KeyHeader};
use blindlist_protocol::{ConfigError, LinkProfile, OperatorSettings, SlotFormat};
use blindlist_runtime::{Executor, Time};
use blindlist_scan::SliceSpec;
use serde::{Deserialize, Serialize};

use super::WorkerOptions;
use super::batch::{Answer, Destination, Query, ScanContext};
use super::load::LoadControl;
use super::rotation::Rotation;
use super::scan_job::ScanJob;
use super::table::VersionSlices;

/// What became of the keys that a worker received.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct EvaluatorCounters {
    /// Evaluated keys.
    pub evaluated: u64,
    /// Keys for a version that the worker does not hold.
    pub unknown_version: u64,
    /// Keys for a slot that the other member of the group has sent with other keys.
    #[serde(default)]
    pub conflicting: u64,
    /// Keys and answers that were dropped because they could no longer be on time.
    pub expired: u64,
}

pub(super) struct Evaluator {
    job: Arc<ScanJob>,
    format: SlotFormat,
    subtables: Range<usize>,
    layout: BatchLayout,
    /// The queries that have not been handed to the job.
    arrivals: Vec<Query>,
    /// Whether the job ran after the last hand-over.
    is_busy: bool,
    pub load: LoadControl,
    /// For each frontend, the answers that its link has not carried, oldest first.
    answers: Vec<VecDeque<Arc<Answer>>>,
    member_count: usize,
    /// The key tag of each owner tag in the current and the previous `reply_timeout`, so that a slot is evaluated once.
    seen_tags: [HashMap<[u8; 8], [u8; 8]>; 2],
    next_tag_rotation: Time,
    max_backlog: usize,
    /// The second member of a group gets a request, and answers it, this much later than the first.
    member_delay: Duration,
    reply_timeout: Duration,
    pub counters: EvaluatorCounters,
}

impl Evaluator {
    pub fn new(
        link_profile: &LinkProfile,
        settings: &OperatorSettings,
        layout: BatchLayout,
        specs: Vec<SliceSpec>,
        options: WorkerOptions,
        executor: Arc<dyn Executor>,
    ) -> Result<Self, ConfigError> {
        let format = link_profile.get_slot_format();
        Ok(Self {
            format,
            subtables: specs[0].subtable()..specs[specs.len() - 1].subtable() + 1,
            layout,
            arrivals: Vec::new(),
            is_busy: false,
            load: LoadControl::new(
                settings,
                layout.slot_count,
                format.stripe_count.into(),
                options.backend.get_block_key_count(&specs[0].coding()),
            ),
            job: ScanJob::new(Rotation::new(ScanContext::new(options.scanner, format, &specs)), executor),
            answers: vec![VecDeque::new(); settings.get_frontend_count(link_profile)],
            member_count: link_profile.frontends_per_client.into(),
            seen_tags: Default::default(),
            next_tag_rotation: Time::default(),
            max_backlog: layout.slot_count
                * (settings.reply_timeout_ms / settings.batch_interval_ms / 2).max(2) as usize,
            member_delay: settings.batch_interval() + link_profile.get_member_stagger(),
            reply_timeout: settings.reply_timeout(),
            counters: EvaluatorCounters::default(),
        })
    }

    /// Returns the keys that the scan is evaluating.
    pub fn count_active_keys(&self) -> usize {
        self.job.count_active_queries()[0]
    }

    pub fn handle_key(
        &mut self,
        now: Time,
        frontend_index: usize,
        version: Option<&Arc<VersionSlices>>,
        header: &KeyHeader,
        keys: &[u8],
    ) {
        let Some(version) = version else {
            self.counters.unknown_version += 1;
            return;
        };
        let (address, group_index) = (header.address, frontend_index / self.member_count);
        if let Some(key_tag) = self.seen_tags.iter().find_map(|seen_tags| seen_tags.get(&address.owner_tag)) {
            self.counters.conflicting += u64::from(*key_tag != address.key_tag);
            return;
        }
        self.seen_tags[0].insert(address.owner_tag, address.key_tag);
        let deadline = now + Duration::from_millis(header.timeout_ms.get().into());
        let geometry = version.table.format.get_geometry();
        let key_size = get_key_size(geometry.row_count());
        let mut subtable_keys = vec![0; self.subtables.len() * key_size];
        for (subtable, key) in self.subtables.clone().zip(subtable_keys.chunks_mut(key_size)) {
            self.format.write_subtable_key(&version.prg, geometry, keys, subtable, key);
        }
        let uses_spare_capacity = header.priority == KeyHeader::SPARE_PRIORITY;
        let destination = Destination { group_index, address, deadline, uses_spare_capacity };
        self.load.record_arrivals(1);
        self.arrivals.push(Query {
            priority: header.priority,
            stripe_index: self.format.get_stripe(address.sequence.get(), address.slot_index.get()).index(),
            version: Arc::clone(version),
            keys: subtable_keys,
            answer: Answer { destination, bytes: vec![0; self.layout.answer_size] },
        });
    }

    /// Moves the results of the scan job to the links' queues.
    pub fn collect_answers(&mut self, now: Time) {
        self.load.advance_time(now, self.is_busy);
        let progress = self.job.take_progress();
        self.load.record_drops(progress.expired_count);
        self.counters.expired += progress.expired_count as u64;
        for step in progress.steps {
            self.load.record_step(step.scanned_count);
            self.counters.evaluated += step.answers.len() as u64;
            for answer in step.answers.into_iter().map(Arc::new) {
                // Every member gets every answer, so a key that reached the worker through one of them serves both.
                let queues =
                    &mut self.answers[answer.destination.group_index * self.member_count..][..self.member_count];
                queues.iter_mut().for_each(|queue| queue.push_back(Arc::clone(&answer)));
            }
        }
        self.load.update_weight(self.job.count_active_queries());
    }

    /// Hands the keys that have arrived to the scan job.
    pub fn start_scan(&mut self, now: Time) {
        if now >= self.next_tag_rotation {
            self.seen_tags.swap(0, 1);
            self.seen_tags[0].clear();
            self.next_tag_rotation = now + self.reply_timeout;
        }
        let limits = self.load.compute_limits(now);
        self.is_busy = self.job.submit_queries(now, &mut self.arrivals, limits).unwrap_or(self.is_busy);
    }

    /// Returns the answers for one tick of the link to the frontend at `frontend_index` within the cell.
    ///
    /// Old answers are dropped first, so that a worker is useful again soon after a pause.
    pub fn take_answers(&mut self, now: Time, frontend_index: usize) -> impl Iterator<Item = Arc<Answer>> {
        let answers = &mut self.answers[frontend_index];
        let count = answers.len();
        answers.retain(|answer| now - answer.destination.deadline <= self.member_delay);
        trim_backlog(answers, self.layout.slot_count, self.max_backlog);
        if frontend_index.is_multiple_of(self.member_count) {
            self.counters.expired += (count - answers.len()) as u64;
        }
        answers.drain(..answers.len().min(self.layout.slot_count))
    }
}

/// Reduces `answers` to `max_backlog`. If they exceed the `slot_count` of one tick, those in spare capacity go last.
fn trim_backlog(answers: &mut VecDeque<Arc<Answer>>, slot_count: usize, max_backlog: usize) {
    // A link carries the answers to both members, which may have filled their spare room with different keys.
    if answers.len() > slot_count {
        answers.make_contiguous().sort_by_key(|answer| answer.destination.uses_spare_capacity);
        answers.truncate(answers.partition_point(|answer| !answer.destination.uses_spare_capacity).max(max_backlog));
    }
    answers.drain(..answers.len().saturating_sub(max_backlog));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn answers_in_spare_capacity_are_sent_last_and_dropped_first() {
        // Each letter is an answer, oldest first. Lowercase ones use spare capacity.
        let create_answer = |letter: u8| {
            let (address, uses_spare_capacity) = (zerocopy::FromZeros::new_zeroed(), letter.is_ascii_lowercase());
            let destination = Destination { group_index: 0, address, deadline: Time::MAX, uses_spare_capacity };
            Arc::new(Answer { destination, bytes: vec![letter] })
        };
        for (queued, expected) in [("aB", "aB"), ("aBC", "BCa"), ("aBcDeF", "BDFa"), ("ABcDEF", "BDEF")] {
            let mut answers = queued.bytes().map(create_answer).collect();
            trim_backlog(&mut answers, 2, 4);
            assert_eq!(String::from_iter(answers.iter().map(|answer| char::from(answer.bytes[0]))), expected);
        }
    }
}
