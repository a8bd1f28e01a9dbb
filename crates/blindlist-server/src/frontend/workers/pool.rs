//! A pool of whole-table workers: each key goes to one, and once more to another if that one will not answer in time.
//!
//! The repetition leaks nothing. The operator cannot tell real keys from dummies, and its links have a constant size.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use blindlist_protocol::messages::batch::{BatchLayout, KeyHeader, OwnerTag, SlotAddress};
use blindlist_protocol::{LinkProfile, OperatorSettings, SecretKey, VersionKey, encode};
use blindlist_runtime::{PREFETCH_COUNT, Random, Time, prefetch_buffer};
use twox_hash::XxHash3_64;

use super::probes::Probes;
use super::{SlotKeys, WorkerHealth};

/// With every lease taken, a worker's keys fill at most this fraction of its link, so that the link's queue stays short.
const MAX_LINK_UTILIZATION: f64 = 0.95;
/// A link whose backlog exceeds this many ticks sends the keys of the highest priority first.
const MAX_BACKLOG_TICKS: usize = 2;
/// A repeated key needs this many ticks: one for each direction, and one for the scan.
const REPETITION_TICKS: u32 = 3;
/// A worker that was behind within this fraction of `reply_timeout` has no room for the keys of another.
const BEHIND_FRACTION: f64 = 0.25;
/// No key moves if more workers than this and than a quarter of the pool are behind. They then have a common cause, such
/// as overload, which the others would share with their keys.
const MIN_BEHIND_LIMIT: usize = 2;

struct RoutedKeys {
    slot: SlotKeys,
    deadline: Time,
    is_repeatable: bool,
}

/// The keys that were assigned to one worker.
#[derive(Default)]
struct WorkerQueues {
    unsent: VecDeque<RoutedKeys>,
    /// Kept until their deadline.
    sent: VecDeque<RoutedKeys>,
    /// The keys that the worker has declined since the last tick.
    declined_tags: Vec<OwnerTag>,
}

pub(super) struct Pool {
    /// Both members of a group have the same key, and so choose the same worker for a slot.
    routing_key: [u8; 32],
    link_slot_count: usize,
    /// The slots of one batch while `leases_per_group` leases are taken.
    leased_slot_count: usize,
    leases_per_group: usize,
    /// The leases that are taken, including those of missing groups.
    pub lease_count: usize,
    reply_timeout: Duration,
    /// A key with at most this time left cannot be repeated in a later tick.
    last_repetition_time: Duration,
    queues: Vec<WorkerQueues>,
    /// The keys of the workers that a reload has removed since the last tick.
    orphaned_keys: Vec<RoutedKeys>,
    /// The workers' weights for each version that a key has named in this tick. Only its usable holders have more than 0.
    weights: BTreeMap<VersionKey, Vec<f64>>,
    pub probes: Probes,
    /// The key buffers of slots that are past their deadline.
    pub free_keys: Vec<Vec<u8>>,
    pub repeated_key_count: u64,
}

impl Pool {
    pub fn new(
        link_profile: &LinkProfile,
        settings: &OperatorSettings,
        layout: BatchLayout,
        ticket_key: &SecretKey,
        group_index: usize,
        random: Box<dyn Random>,
    ) -> Self {
        let leased_slot_count =
            settings.get_leases_per_batch(link_profile) * usize::from(link_profile.slots_per_request);
        Self {
            routing_key: blake3::derive_key("blindlist key routing v1", &encode(&(ticket_key, group_index))),
            link_slot_count: layout.slot_count,
            leased_slot_count,
            leases_per_group: settings.leases_per_group as usize,
            lease_count: 0,
            reply_timeout: settings.reply_timeout(),
            last_repetition_time: settings.batch_interval() * (2 * REPETITION_TICKS + 1) / 2,
            queues: Vec::new(),
            orphaned_keys: Vec::new(),
            weights: BTreeMap::new(),
            probes: Probes::new(layout, settings.reply_timeout(), random),
            free_keys: Vec::new(),
            repeated_key_count: 0,
        }
    }

    /// Changes from the workers of `previous` to those with `node_indices`, whose links carry `link_slot_count` slots.
    pub fn set_workers(&mut self, previous: &WorkerHealth, node_indices: &[usize], link_slot_count: usize) {
        let mut previous_queues = std::mem::take(&mut self.queues);
        for &node_index in node_indices {
            let kept = previous.find_worker(node_index).map(|index| std::mem::take(&mut previous_queues[index]));
            self.queues.push(kept.unwrap_or_default());
        }
        let orphaned = previous_queues.into_iter().flat_map(|queues| queues.sent.into_iter().chain(queues.unsent));
        self.orphaned_keys.extend(orphaned);
        self.probes.cancel_probes();
        self.link_slot_count = link_slot_count;
    }

    pub fn add_declined_keys(&mut self, worker_index: usize, owner_tags: &[OwnerTag]) {
        self.queues[worker_index].declined_tags.extend(owner_tags);
    }

    pub fn dispatch_keys(
        &mut self,
        now: Time,
        health: &mut WorkerHealth,
        batch: Vec<SlotKeys>,
        mut is_awaited: impl FnMut(&SlotAddress) -> bool,
    ) {
        let deadline = now + self.reply_timeout;
        for (worker_index, slot) in self.probes.advance_probes(now, health, &batch) {
            self.queues[worker_index].unsent.push_back(RoutedKeys { slot, deadline, is_repeatable: false });
        }
        self.weights.clear();
        let orphaned = std::mem::take(&mut self.orphaned_keys);
        self.repeat_keys(now, health, (None, orphaned.into_iter()), &mut is_awaited);
        for worker_index in 0..self.queues.len() {
            let queues = &mut self.queues[worker_index];
            queues.unsent.retain(|routed| routed.deadline > now);
            while let Some(expired) = queues.sent.pop_front_if(|routed| routed.deadline <= now) {
                self.free_keys.push(expired.slot.keys);
            }
            if health.get_usable_status(worker_index).is_none() {
                let WorkerQueues { unsent, sent, .. } = std::mem::take(queues);
                self.repeat_keys(now, health, (Some(worker_index), sent.into_iter().chain(unsent)), &mut is_awaited);
            } else {
                self.offload_keys(now, health, worker_index, &mut is_awaited);
            }
        }
        for slot in batch {
            if let Some(worker_index) = self.select_worker(health, &slot.header, |_| true) {
                let deadline = now + Duration::from_millis(slot.header.timeout_ms.get().into());
                self.queues[worker_index].unsent.push_back(RoutedKeys { slot, deadline, is_repeatable: true });
            }
        }
    }

    pub fn write_keys(&mut self, now: Time, worker_index: usize, mut push_keys: impl FnMut(&KeyHeader, &[u8])) {
        let WorkerQueues { unsent, sent, .. } = &mut self.queues[worker_index];
        // The order of arrival would make every key of an overloaded link late. Probes and repeated keys stay first.
        if unsent.len() > MAX_BACKLOG_TICKS * self.link_slot_count {
            unsent.make_contiguous().sort_by_key(|routed| (routed.is_repeatable, Reverse(routed.slot.header.priority)));
        }
        for _ in 0..self.link_slot_count {
            let Some(routed) = unsent.pop_front() else { break };
            if let Some(later) = unsent.get(PREFETCH_COUNT) {
                prefetch_buffer(&later.slot.keys);
            }
            let timeout_ms = u16::try_from((routed.deadline - now).as_millis()).unwrap_or(u16::MAX).into();
            push_keys(&KeyHeader { timeout_ms, ..routed.slot.header }, &routed.slot.keys);
            if routed.is_repeatable {
                sent.push_back(routed);
            }
        }
    }

    /// Returns the weights of the holders of `version`, limited so that each one's share of the taken leases fits its link.
    fn get_weights(&mut self, health: &WorkerHealth, version: VersionKey) -> &[f64] {
        self.weights.entry(version).or_insert_with(|| {
            let mut weights =
                Vec::from_iter((0..health.get_worker_count()).map(|index| health.get_weight(index, version)));
            let load_factor = self.lease_count.max(1) as f64 / self.leases_per_group as f64;
            let slot_count = load_factor * self.leased_slot_count as f64;
            limit_weights(&mut weights, MAX_LINK_UTILIZATION * self.link_slot_count as f64 / slot_count);
            weights
        })
    }

    /// Moves the unanswered `keys` of an unusable or removed worker to the front of other queues.
    ///
    /// A timeout for each key would repeat many keys without any fault, so only the worker's state triggers this.
    fn repeat_keys(
        &mut self,
        now: Time,
        health: &WorkerHealth,
        (worker_index, keys): (Option<usize>, impl DoubleEndedIterator<Item = RoutedKeys>),
        is_awaited: &mut impl FnMut(&SlotAddress) -> bool,
    ) {
        for routed in keys.rev() {
            // A worker that is left out still gets its probes.
            if let Some(worker_index) = worker_index
                && routed.slot.header.address.lease_index == SlotAddress::PROBE_LEASE_INDEX
            {
                self.queues[worker_index].unsent.push_front(routed);
            } else if routed.is_repeatable
                && routed.deadline > now
                && is_awaited(&routed.slot.header.address)
                && let Some(other_index) =
                    self.select_worker(health, &routed.slot.header, |index| Some(index) != worker_index)
            {
                self.queue_repetition(other_index, routed);
            }
        }
    }

    /// Repeats the sent keys that a usable worker is not expected to answer in time, as far as other workers have room.
    fn offload_keys(
        &mut self,
        now: Time,
        health: &WorkerHealth,
        worker_index: usize,
        is_awaited: &mut impl FnMut(&SlotAddress) -> bool,
    ) {
        let mut declined_tags = std::mem::take(&mut self.queues[worker_index].declined_tags);
        // The keys with at most this time left are at risk.
        let max_time = match (health.is_stalled(worker_index), health.has_missed_tick(worker_index)) {
            (true, _) => Duration::MAX,
            (false, true) => self.last_repetition_time,
            (false, false) => Duration::ZERO,
        };
        let behind_time = self.reply_timeout.mul_f64(BEHIND_FRACTION);
        let has_room = |index| index != worker_index && !health.was_behind(index, behind_time);
        let count_behind = || (0..self.queues.len()).filter(|&index| health.was_behind(index, behind_time)).count();
        if (max_time.is_zero() && declined_tags.is_empty())
            || count_behind() > MIN_BEHIND_LIMIT.max(self.queues.len() / 4)
            || !(0..self.queues.len()).any(has_room)
        {
            return;
        }
        declined_tags.sort_unstable();
        for routed in std::mem::take(&mut self.queues[worker_index].sent).into_iter().rev() {
            let header = &routed.slot.header;
            if (routed.deadline - now <= max_time || declined_tags.binary_search(&header.address.owner_tag).is_ok())
                && is_awaited(&header.address)
                && let Some(other_index) = self.select_worker(health, header, has_room)
                && self.queues[other_index].unsent.len() < MAX_BACKLOG_TICKS * self.link_slot_count
            {
                self.queue_repetition(other_index, routed);
            } else {
                self.queues[worker_index].sent.push_front(routed);
            }
        }
    }

    fn queue_repetition(&mut self, worker_index: usize, routed: RoutedKeys) {
        self.queues[worker_index].unsent.push_front(RoutedKeys { is_repeatable: false, ..routed });
        self.repeated_key_count += 1;
    }

    /// Chooses among the holders of the key's version by weighted rendezvous hashing.
    ///
    /// A worker's score depends on its node index, so members that differ in one worker agree on the keys of the others.
    fn select_worker(
        &mut self,
        health: &WorkerHealth,
        header: &KeyHeader,
        is_candidate: impl Fn(usize) -> bool,
    ) -> Option<usize> {
        let mut hasher = blake3::Hasher::new_keyed(&self.routing_key);
        hasher.update(&header.address.lease_index.to_bytes()).update(&header.address.slot_index.to_bytes());
        let seed = u64::from_le_bytes(hasher.finalize().as_bytes().as_chunks().0[0]);
        let mut best = None;
        for (worker_index, weight) in self.get_weights(health, header.version).iter().enumerate() {
            // The smallest of exponential variables with these rates is each worker's in proportion to its rate.
            let bits = XxHash3_64::oneshot_with_seed(seed, &(health.get_node_index(worker_index) as u64).to_le_bytes());
            let score = -(((bits >> 32) as f64 + 0.5) / 2f64.powi(32)).ln() / weight;
            if best.is_none_or(|(best_score, _)| score < best_score) && is_candidate(worker_index) && *weight > 0.0 {
                best = Some((score, worker_index));
            }
        }
        best.map(|(_, worker_index)| worker_index)
    }
}

/// Lowers the largest `weights` until none exceeds `max_share` of their sum, or all positive ones are equal.
fn limit_weights(weights: &mut [f64], max_share: f64) {
    let mut descending: Vec<f64> = weights.iter().copied().filter(|&weight| weight > 0.0).collect();
    descending.sort_by(|left, right| right.total_cmp(left));
    let (mut remaining_sum, mut remaining_share, mut limit) = (descending.iter().sum::<f64>(), 1.0, f64::INFINITY);
    for weight in descending {
        if weight * remaining_share <= max_share * remaining_sum {
            limit = max_share * remaining_sum / remaining_share;
            break;
        }
        (remaining_sum, remaining_share, limit) = (remaining_sum - weight, remaining_share - max_share, weight);
    }
    weights.iter_mut().for_each(|weight| *weight = weight.min(limit));
}

#[cfg(test)]
mod tests {
    use blindlist_runtime::SeededRandom;

    use super::*;

    #[test]
    fn limited_weights_fit_the_links_and_only_full_links_lose_weight() {
        let mut random = SeededRandom::new(1);
        for _ in 0..2000 {
            let original = Vec::from_iter((0..1 + random.next_below(12)).map(|_| random.next_below(6).pow(2) as f64));
            let (mut weights, max_share) = (original.clone(), (1 + random.next_below(120)) as f64 / 100.0);
            limit_weights(&mut weights, max_share);
            let usable_count = original.iter().filter(|&&weight| weight > 0.0).count().max(1);
            let limit = max_share.max(1.0 / usable_count as f64) * weights.iter().sum::<f64>();
            for (weight, original) in weights.iter().zip(&original) {
                assert!((weight - original.min(limit)).abs() < 1e-9, "{weights:?} max_share={max_share}");
                assert_eq!(*weight > 0.0, *original > 0.0);
            }
        }
    }
}
