//! Finds a worker of a pool that returns wrong data, which no parity would notice, or whose answers arrive too late.
//!
//! A probe is a random key that goes to three workers. It selects half of the rows of a random stripe, so one flipped
//! bit in a worker's table spoils half of the probes of its stripe, and the two answers that agree name the third.

use std::collections::VecDeque;
use std::time::Duration;

use blindlist_protocol::messages::batch::{AnswerHeader, BatchLayout, KeyHeader, SlotAddress};
use blindlist_runtime::{Random, Time};
use zerocopy::{FromZeros, IntoBytes};

use super::{SlotAnswers, SlotKeys, WorkerHealth};

/// Each frontend probes every worker once in this time, so it misses a flipped bit for a minute once in 2^28 times, or
/// with four stripes once in 50.
const ROUND_TIME: Duration = Duration::from_secs(2);
const WORKERS_PER_PROBE: usize = 3;

struct Probe {
    address: SlotAddress,
    deadline: Time,
    /// The worker indices and their answers.
    answers: Vec<(usize, SlotAnswers)>,
}

pub(super) struct Probes {
    layout: BatchLayout,
    timeout: Duration,
    random: Box<dyn Random>,
    /// Oldest first.
    pending: VecDeque<Probe>,
    /// The workers that the current round has not probed, in random order.
    remaining_workers: Vec<usize>,
    next_probe_time: Time,
}

impl Probes {
    pub fn new(layout: BatchLayout, timeout: Duration, random: Box<dyn Random>) -> Self {
        Self {
            layout,
            timeout,
            random,
            pending: VecDeque::new(),
            remaining_workers: Vec::new(),
            next_probe_time: Time::default(),
        }
    }

    /// Compares the answers of finished probes, and returns the keys of the probes that are due with their workers.
    pub fn advance_probes(
        &mut self,
        now: Time,
        health: &mut WorkerHealth,
        batch: &[SlotKeys],
    ) -> Vec<(usize, SlotKeys)> {
        let is_finished = |probe: &mut Probe| {
            now >= probe.deadline || probe.answers.iter().all(|(_, answers)| answers.decodable_time.is_some())
        };
        while let Some(probe) = self.pending.pop_front_if(is_finished) {
            probe.compare_answers(health, self.timeout);
        }
        let interval = ROUND_TIME / health.get_worker_count().div_ceil(WORKERS_PER_PROBE) as u32;
        if now - self.next_probe_time > ROUND_TIME {
            self.next_probe_time = now;
        }
        let mut keys = Vec::new();
        while now >= self.next_probe_time {
            self.next_probe_time += interval;
            keys.extend(self.start_probe(now, health, batch).unwrap_or_default());
        }
        keys
    }

    /// Forgets the probes and the round in progress, which name workers by their position.
    pub fn cancel_probes(&mut self) {
        self.pending.clear();
        self.remaining_workers.clear();
    }

    pub fn store_answer(&mut self, now: Time, worker_index: usize, header: &AnswerHeader, part: &[u8]) {
        let probes = self.pending.iter_mut().filter(|probe| probe.address == header.address);
        if let Some((_, answers)) =
            probes.flat_map(|probe| &mut probe.answers).find(|(index, _)| *index == worker_index)
        {
            answers.store_parts(now, &self.layout, header.part_index, part);
        }
    }

    fn start_probe(&mut self, now: Time, health: &WorkerHealth, batch: &[SlotKeys]) -> Option<Vec<(usize, SlotKeys)>> {
        if self.remaining_workers.is_empty() {
            self.remaining_workers = self.shuffle_workers(health);
        }
        let held = &health
            .get_responsive_status(*self.remaining_workers.last()?)
            .or_else(|| {
                self.remaining_workers.pop();
                None
            })?
            .held;
        // Each version has its own changed rows, but one that no client uses would cost the scan a vector of keys.
        let index = self.random.next_u64() as usize;
        let used_version = index.checked_rem(batch.len()).map(|index| batch[index].header.version);
        let version = used_version.filter(|version| held.contains(version)).unwrap_or(held[index % held.len()]);
        let is_holder =
            |&index: &usize| health.get_responsive_status(index).is_some_and(|status| status.held.contains(&version));
        let mut workers =
            self.remaining_workers.split_off(self.remaining_workers.len().saturating_sub(WORKERS_PER_PROBE));
        workers.retain(is_holder);
        for other_index in self.shuffle_workers(health).into_iter().filter(is_holder) {
            if workers.len() < WORKERS_PER_PROBE && !workers.contains(&other_index) {
                workers.push(other_index);
            }
        }
        if workers.len() < 2 {
            return None;
        }
        let mut header = KeyHeader { version, priority: u8::MAX, ..KeyHeader::new_zeroed() };
        self.random.fill_bytes(header.address.as_mut_bytes());
        header.address.lease_index = SlotAddress::PROBE_LEASE_INDEX.into();
        // Every byte string of the right size is a valid key.
        let mut keys = vec![0; self.layout.keys_size];
        self.random.fill_bytes(&mut keys);
        let answers = workers.iter().map(|&index| (index, SlotAnswers::default())).collect();
        self.pending.push_back(Probe { address: header.address, deadline: now + self.timeout, answers });
        Some(workers.into_iter().map(|index| (index, SlotKeys { header, keys: keys.clone() })).collect())
    }

    /// Returns the responsive workers in random order.
    fn shuffle_workers(&mut self, health: &WorkerHealth) -> Vec<usize> {
        let mut workers: Vec<_> =
            (0..health.get_worker_count()).filter(|&index| health.get_responsive_status(index).is_some()).collect();
        workers.sort_by_cached_key(|_| self.random.next_u64());
        workers
    }
}

impl Probe {
    fn compare_answers(&self, health: &mut WorkerHealth, timeout: Duration) {
        let complete = self.answers.iter().filter(|(_, answers)| answers.decodable_time.is_some());
        if complete.clone().next().is_some() {
            for (worker_index, answers) in &self.answers {
                health.record_probe(*worker_index, answers.decodable_time.is_some(), timeout);
            }
        }
        let count_equal = |bytes: &[u8]| complete.clone().filter(|(_, other)| other.bytes == bytes).count();
        let outliers: Vec<_> = complete.clone().filter(|(_, answers)| count_equal(&answers.bytes) == 1).collect();
        match (complete.clone().count(), &outliers[..]) {
            (0 | 1, _) | (_, []) => {}
            (_, [(worker_index, _)]) => health.exclude_worker(*worker_index),
            _ => health.inconsistency_count += 1,
        }
    }
}
