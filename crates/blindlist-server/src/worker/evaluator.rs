//! The path of a key through a worker: de-duplication, the hand-over to the scan job and the answer queues.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use blindlist_dpf::get_key_size;
use blindlist_link::UniformKeyMap;
use blindlist_protocol::messages::batch::{BatchLayout, KeyHeader, OwnerTag, SlotAddress};
use blindlist_protocol::{ConfigError, LinkProfile, OperatorSettings, SlotFormat, VersionKey};
use blindlist_runtime::{Executor, Time};
use blindlist_scan::{Backend, Coding, SliceSpec};
use blindlist_table::Stripe;
use serde::{Deserialize, Serialize};
use zerocopy::FromBytes;

use super::WorkerOptions;
use super::batch::{Answer, Destination, Query, ScanContext};
use super::load::LoadControl;
use super::rotation::Rotation;
use super::scan_job::ScanJob;
use super::table::VersionSlices;
use crate::operator_links::BatchLink;
use crate::peer_errors::MalformedFrame;

/// What became of the keys that a worker received.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct EvaluatorCounters {
    /// Evaluated keys.
    pub evaluated: u64,
    /// Keys for a version that the worker does not hold.
    pub unknown_version: u64,
    /// Keys for a slot that the other member of the group has sent with other keys.
    pub conflicting: u64,
    /// Keys and answers that were dropped because they could no longer be on time.
    pub expired: u64,
}

/// The links to the members of one frontend group.
struct GroupLinks {
    format: SlotFormat,
    layout: BatchLayout,
    /// The second member gets a request this much later than the first.
    stagger: Duration,
    /// The node index of each member, and what its link has not carried.
    queues: Vec<(usize, LinkOutput)>,
}

/// What a worker sends to a frontend besides its status.
#[derive(Default)]
pub(super) struct LinkOutput {
    /// Oldest first.
    pub answers: VecDeque<Arc<Answer>>,
    pub declined_tags: Vec<OwnerTag>,
}

pub(super) struct Evaluator {
    job: Arc<ScanJob>,
    subtables: Range<usize>,
    backend: Backend,
    is_pool: bool,
    /// That of a table with any stripes.
    coding: Coding,
    /// The queries that have not been handed to the job.
    arrivals: Vec<Query>,
    /// Whether the job ran after the last hand-over.
    is_busy: bool,
    pub load: LoadControl,
    /// By group index.
    groups: BTreeMap<usize, GroupLinks>,
    /// The group index of each frontend, by its node index.
    group_indices: BTreeMap<usize, usize>,
    /// The key tag of each owner tag in the current and the previous `reply_timeout`, so that a slot is evaluated once.
    seen_tags: [UniformKeyMap<[u8; 8], [u8; 8]>; 2],
    next_tag_rotation: Time,
    max_backlog_ticks: usize,
    batch_interval: Duration,
    reply_timeout: Duration,
    pub counters: EvaluatorCounters,
}

impl Evaluator {
    pub fn new(
        link_profile: &LinkProfile,
        settings: &OperatorSettings,
        specs: Vec<SliceSpec>,
        options: WorkerOptions,
        executor: Arc<dyn Executor>,
    ) -> Result<Self, ConfigError> {
        let format = link_profile.get_slot_format();
        Ok(Self {
            subtables: specs[0].subtable()..specs[specs.len() - 1].subtable() + 1,
            backend: options.backend,
            is_pool: settings.get_assignment().is_pool(),
            coding: specs[0].coding(),
            arrivals: Vec::new(),
            is_busy: false,
            load: LoadControl::new(
                settings,
                format.stripe_count.into(),
                options.backend.get_block_key_count(&specs[0].coding()),
            ),
            job: ScanJob::new(Rotation::new(ScanContext::new(options.scanner, &specs)), executor),
            groups: BTreeMap::new(),
            group_indices: BTreeMap::new(),
            seen_tags: Default::default(),
            next_tag_rotation: Time::default(),
            max_backlog_ticks: (settings.reply_timeout_ms / settings.batch_interval_ms / 2).max(2) as usize,
            batch_interval: settings.batch_interval(),
            reply_timeout: settings.reply_timeout(),
            counters: EvaluatorCounters::default(),
        })
    }

    /// Adopts the links to the frontends. A group that keeps its slot format keeps its queued answers.
    pub fn set_links(&mut self, links: &[BatchLink]) {
        let mut previous = std::mem::take(&mut self.groups);
        for members in links.chunk_by(|left, right| left.group_index == right.group_index) {
            let BatchLink { group_index, link_profile, layout, .. } = &members[0];
            let format = link_profile.get_slot_format();
            let kept = previous.remove(group_index).filter(|group| group.format == format);
            let mut kept_queues = BTreeMap::from_iter(kept.into_iter().flat_map(|group| group.queues));
            let indices = members.iter().map(BatchLink::get_node_index);
            let queues = indices.map(|index| (index, kept_queues.remove(&index).unwrap_or_default())).collect();
            let stagger = link_profile.get_member_stagger();
            self.groups.insert(*group_index, GroupLinks { format, layout: *layout, stagger, queues });
        }
        let stripe_counts = BTreeSet::from_iter(self.groups.values().map(|group| group.format.stripe_count));
        let stripe_count: u8 = stripe_counts.into_iter().sum();
        let block_key_count = self.backend.get_block_key_count(&self.coding.with_stripe(Stripe::new(stripe_count, 0)));
        self.load.set_stripe_count(stripe_count.into(), block_key_count);
        self.group_indices = links.iter().map(|link| (link.get_node_index(), link.group_index)).collect();
    }

    /// Returns the keys that the scan is evaluating.
    pub fn count_active_keys(&self) -> usize {
        self.job.count_active_queries()[0]
    }

    /// Loads the entries for the keys with `addresses` into the cache. In this short loop their cache misses overlap.
    pub fn prefetch_tags<'a>(&self, addresses: impl Iterator<Item = &'a SlotAddress>) {
        addresses.for_each(|address| _ = std::hint::black_box(self.find_key_tag(address)));
    }

    fn find_key_tag(&self, address: &SlotAddress) -> Option<[u8; 8]> {
        self.seen_tags.iter().find_map(|seen_tags| seen_tags.get(&address.owner_tag)).copied()
    }

    /// Handles the `body` of a key frame from the frontend with the node index `frontend_index`.
    pub fn handle_key<'a>(
        &mut self,
        now: Time,
        frontend_index: usize,
        body: &[u8],
        find_version: impl FnOnce(VersionKey) -> Option<&'a Arc<VersionSlices>>,
    ) -> Result<(), MalformedFrame> {
        let group_index = self.group_indices[&frontend_index];
        let GroupLinks { format, layout, .. } = &self.groups[&group_index];
        let frame = KeyHeader::ref_from_prefix(body).ok().filter(|(_, keys)| keys.len() == layout.keys_size);
        let (header, keys) = frame.ok_or(MalformedFrame)?;
        let stripe = format.get_stripe(header.address.sequence.get(), header.address.slot_index.get());
        let readable = find_version(header.version).and_then(|version| {
            let stripe_index = version.table.format.find_stripe_index(stripe)?;
            (version.table.format.get_geometry().depth() <= format.max_depth).then_some((version, stripe_index))
        });
        let Some((version, stripe_index)) = readable else {
            self.counters.unknown_version += 1;
            return Ok(());
        };
        let address = header.address;
        if let Some(key_tag) = self.find_key_tag(&address) {
            self.counters.conflicting += u64::from(key_tag != address.key_tag);
            return Ok(());
        }
        self.seen_tags[0].insert(address.owner_tag, address.key_tag);
        let deadline = now + Duration::from_millis(header.timeout_ms.get().into());
        let geometry = version.table.format.get_geometry();
        let key_size = get_key_size(geometry.row_count());
        let mut subtable_keys = vec![0; self.subtables.len() * key_size];
        for (subtable, key) in self.subtables.clone().zip(subtable_keys.chunks_mut(key_size)) {
            format.write_subtable_key(&version.prg, geometry, keys, subtable, key);
        }
        let uses_spare_capacity = header.priority == KeyHeader::SPARE_PRIORITY;
        let destination = Destination { group_index, address, deadline, uses_spare_capacity };
        self.load.record_arrivals(1);
        self.arrivals.push(Query {
            priority: header.priority,
            is_declined: false,
            stripe_index,
            format: *format,
            version: Arc::clone(version),
            keys: subtable_keys,
            answer: Answer { destination, bytes: vec![0; layout.answer_size] },
        });
        Ok(())
    }

    /// Moves the results of the scan job to the links' queues.
    pub fn collect_answers(&mut self, now: Time) {
        self.load.advance_time(now, self.is_busy);
        let progress = self.job.take_progress();
        self.load.record_drops(progress.expired_count);
        self.counters.expired += progress.expired_count as u64;
        for Destination { group_index, address, .. } in progress.declined.into_iter().filter(|_| self.is_pool) {
            let queues = self.groups.get_mut(&group_index).into_iter().flat_map(|group| &mut group.queues);
            queues.for_each(|(_, queue)| queue.declined_tags.push(address.owner_tag));
        }
        for step in progress.steps {
            self.load.record_step(step.scanned_count);
            self.counters.evaluated += step.answers.len() as u64;
            for answer in step.answers.into_iter().map(Arc::new) {
                // A reload may have removed the group, or changed its format, during the scan.
                let group = self.groups.get_mut(&answer.destination.group_index);
                let Some(group) = group.filter(|group| group.layout.answer_size == answer.bytes.len()) else {
                    continue;
                };
                // Every member gets every answer, so a key that reached the worker through one of them serves both.
                group.queues.iter_mut().for_each(|(_, queue)| queue.answers.push_back(Arc::clone(&answer)));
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

    /// Returns the layout of the link to the frontend with the node index `frontend_index`, and its output for one tick.
    ///
    /// Old answers are dropped first, so that a worker is useful again soon after a pause.
    pub fn take_output(&mut self, now: Time, frontend_index: usize) -> (BatchLayout, LinkOutput) {
        let group = self.groups.get_mut(&self.group_indices[&frontend_index]).expect("every frontend has a group");
        let member_index = group.queues.partition_point(|(index, _)| *index < frontend_index);
        let LinkOutput { answers, declined_tags } = &mut group.queues[member_index].1;
        let (count, slot_count) = (answers.len(), group.layout.slot_count);
        answers.retain(|answer| now - answer.destination.deadline <= self.batch_interval + group.stagger);
        trim_backlog(answers, slot_count, slot_count * self.max_backlog_ticks);
        if member_index == 0 {
            self.counters.expired += (count - answers.len()) as u64;
        }
        let answers = answers.drain(..answers.len().min(slot_count)).collect();
        (group.layout, LinkOutput { answers, declined_tags: std::mem::take(declined_tags) })
    }

    /// Returns the weight for the frontend with the node index `frontend_index`.
    ///
    /// The second member of a group routes a key later than the first. With a weight of that age it chooses the same worker.
    pub fn get_weight(&self, frontend_index: usize) -> u32 {
        let group = &self.groups[&self.group_indices[&frontend_index]];
        let age = if group.queues[0].0 == frontend_index { Duration::ZERO } else { group.stagger };
        self.load.get_weight(age)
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
