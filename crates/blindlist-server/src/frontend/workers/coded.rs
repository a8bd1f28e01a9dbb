//! An erasure-coded cell: every key goes to every worker, and any `k` answers of each partition decode to the share.

use blindlist_protocol::messages::batch::KeyHeader;
use blindlist_protocol::{SlotFormat, WorkerAssignment};
use blindlist_runtime::Time;
use blindlist_scan::{Coding, DecodeError, Decoder};

use super::{SlotAnswers, SlotKeys, WorkerHealth};

pub(super) struct CodedCell {
    coding: Coding,
    format: SlotFormat,
    assignment: WorkerAssignment,
    decoder: Decoder,
    share: Vec<u8>,
    /// The slots of the current tick.
    pub batch: Vec<SlotKeys>,
    /// The key buffers of earlier batches.
    pub free_keys: Vec<Vec<u8>>,
}

impl CodedCell {
    pub fn new(coding: Coding, format: SlotFormat, assignment: WorkerAssignment) -> Self {
        let share = vec![0; format.get_share_size()];
        Self {
            coding,
            format,
            assignment,
            decoder: Decoder::new(coding),
            share,
            batch: Vec::new(),
            free_keys: Vec::new(),
        }
    }

    pub fn write_keys(&self, worker_index: usize, mut push_keys: impl FnMut(&KeyHeader, &[u8])) {
        let range = self.format.get_key_range(self.assignment.get_subtables(worker_index));
        self.batch.iter().for_each(|slot| push_keys(&slot.header, &slot.keys[range.clone()]));
    }

    /// Stores `answer`, which has the size of a slice answer.
    pub fn store_answer(&self, now: Time, answers: &mut SlotAnswers, worker_index: usize, answer: &[u8]) {
        if answers.bytes.is_empty() {
            answers.bytes.resize(self.coding.worker_count() * answer.len(), 0);
            answers.present.resize(self.coding.partition_count(), 0);
        }
        answers.bytes[worker_index * answer.len()..][..answer.len()].copy_from_slice(answer);
        answers.present[worker_index / self.coding.shard_count()] |= 1 << (worker_index % self.coding.shard_count());
        if answers.decodable_time.is_none() && answers.present.iter().all(|&shards| self.is_sufficient(shards)) {
            answers.decodable_time = Some(now);
        }
    }

    pub fn is_complete(&self, health: &WorkerHealth, answers: &SlotAnswers) -> bool {
        answers.decodable_time.is_some()
            && (0..answers.present.len())
                .all(|index| self.is_sufficient(self.get_trusted_shards(health, answers, index)))
    }

    /// Decodes the share, and leaves out the workers whose answers the spare ones contradict.
    pub fn decode_share(&mut self, health: &mut WorkerHealth, answers: &SlotAnswers) -> Option<&[u8]> {
        answers.decodable_time?;
        self.share.fill(0);
        let shard_count = self.coding.shard_count();
        for (partition, shard_answers) in
            answers.bytes.chunks(shard_count * self.coding.slice_answer_size()).enumerate()
        {
            let shards = self.get_trusted_shards(health, answers, partition);
            let output = &mut self.share[self.format.get_share_range(partition / self.coding.range_count())];
            let result = self.decoder.decode(shard_answers, shards, output);
            health.inconsistency_count += u64::from(matches!(result, Err(DecodeError::Inconsistent)));
            let faulty_shards = result.ok()?.faulty_shards;
            for shard in (0..shard_count).filter(|shard| faulty_shards >> shard & 1 == 1) {
                health.exclude_worker(partition * shard_count + shard);
            }
        }
        Some(&self.share)
    }

    /// Returns a bit for each shard of `partition` that has answered and is not left out.
    fn get_trusted_shards(&self, health: &WorkerHealth, answers: &SlotAnswers, partition: usize) -> u64 {
        let shard_count = self.coding.shard_count();
        let trusted_shards = (0..shard_count).filter(|shard| !health.is_excluded(partition * shard_count + shard));
        answers.present[partition] & trusted_shards.map(|shard| 1 << shard).sum::<u64>()
    }

    fn is_sufficient(&self, shards: u64) -> bool {
        shards.count_ones() as usize >= self.coding.data_shard_count()
    }
}
