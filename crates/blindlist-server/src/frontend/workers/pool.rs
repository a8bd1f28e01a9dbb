//! A pool of whole-table workers: each key goes to one, and once more to another if that one becomes unusable.
//!
//! The repetition leaks nothing. The operator cannot tell real keys from dummies, and its links have a constant size.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::time::Duration;

use blindlist_protocol::messages::batch::{BatchLayout, KeyHeader, SlotAddress};
use blindlist_protocol::{OperatorSettings, SecretKey, encode};
use blindlist_runtime::{Random, Time};

use super::probes::Probes;
use super::{SlotKeys, WorkerHealth};

/// No worker gets more than this many times the mean share, which its link could not carry.
const MAX_RELATIVE_WEIGHT: f64 = 1.6;
/// A link whose backlog exceeds this many ticks sends the keys of the highest priority first.
const MAX_BACKLOG_TICKS: usize = 2;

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
}

pub(super) struct Pool {
    /// Both members of a group have the same key, and so choose the same worker for a slot.
    routing_key: [u8; 32],
    link_slot_count: usize,
    reply_timeout: Duration,
    queues: Vec<WorkerQueues>,
    /// 0 for an unusable worker.
    weights: Vec<f64>,
    pub probes: Probes,
    pub repeated_key_count: u64,
}

impl Pool {
    pub fn new(
        settings: &OperatorSettings,
        layout: BatchLayout,
        ticket_key: &SecretKey,
        group_index: usize,
        random: Box<dyn Random>,
    ) -> Self {
        Self {
            routing_key: blake3::derive_key("blindlist key routing v1", &encode(&(ticket_key, group_index))),
            link_slot_count: layout.slot_count,
            reply_timeout: settings.reply_timeout(),
            queues: std::iter::repeat_with(WorkerQueues::default).take(settings.get_worker_count()).collect(),
            weights: vec![0.0; settings.get_worker_count()],
            probes: Probes::new(layout, settings.reply_timeout(), random),
            repeated_key_count: 0,
        }
    }

    pub fn dispatch_keys(
        &mut self,
        now: Time,
        health: &mut WorkerHealth,
        batch: Vec<SlotKeys>,
        mut is_awaited: impl FnMut(&SlotAddress) -> bool,
    ) {
        let deadline = now + self.reply_timeout;
        for (worker_index, slot) in self.probes.advance_probes(now, health) {
            self.queues[worker_index].unsent.push_back(RoutedKeys { slot, deadline, is_repeatable: false });
        }
        self.update_weights(health);
        for worker_index in 0..self.queues.len() {
            let queues = &mut self.queues[worker_index];
            queues.unsent.retain(|routed| routed.deadline > now);
            while queues.sent.pop_front_if(|routed| routed.deadline <= now).is_some() {}
            if self.weights[worker_index] == 0.0 {
                self.repeat_keys(now, health, worker_index, &mut is_awaited);
            }
        }
        for slot in batch {
            if let Some(worker_index) = self.select_worker(health, &slot.header) {
                self.queues[worker_index].unsent.push_back(RoutedKeys { slot, deadline, is_repeatable: true });
            }
        }
    }

    pub fn write_keys(&mut self, now: Time, worker_index: usize, mut push_keys: impl FnMut(&KeyHeader, &[u8])) {
        let WorkerQueues { unsent, sent } = &mut self.queues[worker_index];
        // The order of arrival would make every key of an overloaded link late. Probes and repeated keys stay first.
        if unsent.len() > MAX_BACKLOG_TICKS * self.link_slot_count {
            unsent.make_contiguous().sort_by_key(|routed| (routed.is_repeatable, Reverse(routed.slot.header.priority)));
        }
        for routed in unsent.drain(..unsent.len().min(self.link_slot_count)) {
            let timeout_ms = u16::try_from((routed.deadline - now).as_millis()).unwrap_or(u16::MAX).into();
            push_keys(&KeyHeader { timeout_ms, ..routed.slot.header }, &routed.slot.keys);
            if routed.is_repeatable {
                sent.push_back(routed);
            }
        }
    }

    fn update_weights(&mut self, health: &WorkerHealth) {
        for (worker_index, weight) in self.weights.iter_mut().enumerate() {
            *weight = health.get_usable_status(worker_index).map_or(0.0, |status| status.speed.max(1).into());
        }
        let mean =
            self.weights.iter().sum::<f64>() / self.weights.iter().filter(|&&weight| weight > 0.0).count() as f64;
        for weight in self.weights.iter_mut().filter(|weight| **weight > 0.0) {
            *weight = weight.min(mean * MAX_RELATIVE_WEIGHT);
        }
    }

    /// Moves the unanswered keys of an unusable worker to the front of other queues.
    ///
    /// A timeout for each key would repeat many keys without any fault, so only the worker's state triggers this.
    fn repeat_keys(
        &mut self,
        now: Time,
        health: &WorkerHealth,
        worker_index: usize,
        is_awaited: &mut impl FnMut(&SlotAddress) -> bool,
    ) {
        let WorkerQueues { unsent, sent } = std::mem::take(&mut self.queues[worker_index]);
        for mut routed in sent.into_iter().chain(unsent).rev() {
            // A worker that is left out still gets its probes.
            if routed.slot.header.address.lease_index == SlotAddress::PROBE_LEASE_INDEX {
                self.queues[worker_index].unsent.push_front(routed);
            } else if routed.is_repeatable
                && routed.deadline > now
                && is_awaited(&routed.slot.header.address)
                && let Some(other_index) = self.select_worker(health, &routed.slot.header)
            {
                routed.is_repeatable = false;
                self.queues[other_index].unsent.push_front(routed);
                self.repeated_key_count += 1;
            }
        }
    }

    /// Chooses among the holders of the key's version by weighted rendezvous hashing.
    ///
    /// The choice does not depend on the sequence number, so that a worker can limit the rate of a lease.
    fn select_worker(&self, health: &WorkerHealth, header: &KeyHeader) -> Option<usize> {
        let mut hasher = blake3::Hasher::new_keyed(&self.routing_key);
        hasher.update(&header.address.lease_index.to_bytes()).update(&header.address.slot_index.to_bytes());
        let mut stream = hasher.finalize_xof();
        let mut best = None;
        for (block_index, weights) in self.weights.chunks(16).enumerate() {
            let mut block = [[0; 4]; 16];
            stream.fill(block.as_flattened_mut());
            for (worker_index, (weight, bytes)) in (16 * block_index..).zip(weights.iter().zip(block)) {
                // The smallest of exponential variables with these rates is each worker's in proportion to its rate.
                let uniform = (f64::from(u32::from_le_bytes(bytes)) + 0.5) / 2f64.powi(32);
                let score = -uniform.ln() / weight;
                let is_holder = || {
                    health.get_usable_status(worker_index).is_some_and(|status| status.held.contains(&header.version))
                };
                if best.is_none_or(|(best_score, _)| score < best_score) && is_holder() {
                    best = Some((score, worker_index));
                }
            }
        }
        best.map(|(_, worker_index)| worker_index)
    }
}
