//! A frontend's side of its links to the workers: where keys go, and how answers become a share.

mod coded;
mod health;
mod pool;
mod probes;

use blindlist_link::FrameWriter;
use blindlist_protocol::messages::batch::{AnswerHeader, BatchLayout, KeyHeader, OwnerTag, SlotAddress};
use blindlist_protocol::messages::control::WorkerStatus;
use blindlist_protocol::messages::push_frame;
use blindlist_protocol::{ConfigError, OperatorSettings, SecretKey, Trust, WorkerAssignment};
use blindlist_runtime::{Random, Time, pop_and_prefetch, prefetch_buffer};
use smallvec::SmallVec;

use self::coded::CodedCell;
pub(super) use self::health::{Coverage, WorkerHealth};
use self::pool::Pool;
use crate::operator_links::BatchLink;
use crate::resources::{create_batch_layout, create_max_coding};

/// The keys of one slot on their way to the workers.
pub(super) struct SlotKeys {
    pub header: KeyHeader,
    pub keys: Vec<u8>,
}

/// What the workers have answered for one slot. It allocates with the first answer.
#[derive(Default)]
pub(super) struct SlotAnswers {
    /// One slice answer for each worker of a coded cell, or the parts of one share from a pool.
    bytes: Vec<u8>,
    /// For each partition of a coded cell, a bit for each shard that has answered. For a pool, a bit for each part.
    present: SmallVec<[u64; 2]>,
    /// When the answers first sufficed for a share.
    pub decodable_time: Option<Time>,
}

impl SlotAnswers {
    /// Forgets all answers, and keeps the allocations.
    pub fn clear(&mut self) {
        self.bytes.clear();
        self.present.clear();
        self.decodable_time = None;
    }

    /// Starts to load the buffer into the cache.
    pub fn prefetch_bytes(&self) {
        prefetch_buffer(&self.bytes);
    }

    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    /// Stores consecutive `parts` of a worker's whole answer.
    fn store_parts(&mut self, now: Time, layout: &BatchLayout, part_index: u8, parts: &[u8]) {
        self.bytes.resize(layout.answer_size, 0);
        self.present.resize(1, 0);
        self.bytes[usize::from(part_index) * layout.part_size..][..parts.len()].copy_from_slice(parts);
        self.present[0] |= layout.get_part_mask(part_index, parts.len());
        if self.present[0] == layout.get_part_mask(0, layout.answer_size) {
            self.decodable_time.get_or_insert(now);
        }
    }
}

enum Dispatcher {
    Coded(CodedCell),
    Pool(Pool),
}

/// Its methods take a worker's node index. Its parts take a `worker_index`, which is the position within the cell.
pub(super) struct Workers {
    pub layout: BatchLayout,
    pub health: WorkerHealth,
    dispatcher: Dispatcher,
}

impl Workers {
    pub fn new(
        trust: &Trust,
        settings: &OperatorSettings,
        ticket_key: &SecretKey,
        group_index: usize,
        random: Box<dyn Random>,
    ) -> Result<Self, ConfigError> {
        let (layout, assignment) = (create_batch_layout(trust.link_profile(), settings)?, settings.get_assignment());
        let dispatcher = if assignment.is_pool() {
            Dispatcher::Pool(Pool::new(trust.link_profile(), settings, layout, ticket_key, group_index, random))
        } else {
            // The zeros that follow the answers from a smaller table decode to the padding of its share.
            let coding = create_max_coding(trust.link_profile(), settings)?;
            Dispatcher::Coded(CodedCell::new(coding, trust.link_profile().get_slot_format(), assignment))
        };
        Ok(Self { layout, health: WorkerHealth::new(assignment), dispatcher })
    }

    /// Adopts the links to the workers, which are not empty. The remaining workers keep their state and their keys.
    pub fn set_links(&mut self, links: &[BatchLink], assignment: WorkerAssignment) {
        self.layout = links[0].layout;
        let node_indices = Vec::from_iter(links.iter().map(BatchLink::get_node_index));
        if let Dispatcher::Pool(pool) = &mut self.dispatcher {
            pool.set_workers(&self.health, &node_indices, self.layout.slot_count);
        }
        self.health.set_workers(&node_indices, assignment);
    }

    /// Records how many leases the group has taken.
    pub fn set_lease_count(&mut self, lease_count: usize) {
        if let Dispatcher::Pool(pool) = &mut self.dispatcher {
            pool.lease_count = lease_count;
        }
    }

    pub fn handle_status(&mut self, node_index: usize, status: WorkerStatus) {
        self.health.handle_status(self.get_worker_index(node_index), status);
    }

    /// Records that the worker with `node_index` does not expect to answer the keys with `owner_tags` in time.
    pub fn handle_declined_keys(&mut self, node_index: usize, owner_tags: &[OwnerTag]) {
        let worker_index = self.get_worker_index(node_index);
        if let Dispatcher::Pool(pool) = &mut self.dispatcher {
            self.health.record_backlog(worker_index);
            pool.add_declined_keys(worker_index, owner_tags);
        }
    }

    fn get_worker_index(&self, node_index: usize) -> usize {
        self.health.find_worker(node_index).expect("only the workers of the cell have links")
    }

    /// Returns a copy of `keys`, in the buffer of an earlier slot if one is free.
    pub fn copy_keys(&mut self, keys: &[u8]) -> Vec<u8> {
        let free_keys = match &mut self.dispatcher {
            Dispatcher::Coded(cell) => &mut cell.free_keys,
            Dispatcher::Pool(pool) => &mut pool.free_keys,
        };
        let mut buffer = pop_and_prefetch(free_keys, prefetch_buffer).unwrap_or_default();
        keys.clone_into(&mut buffer);
        buffer
    }

    /// Decides which workers get the slots of this tick. `is_awaited` tells whether an earlier slot still lacks its answer.
    pub fn dispatch_keys(&mut self, now: Time, batch: Vec<SlotKeys>, is_awaited: impl FnMut(&SlotAddress) -> bool) {
        self.health.advance_tick(now);
        match &mut self.dispatcher {
            Dispatcher::Coded(cell) => {
                cell.free_keys.extend(std::mem::replace(&mut cell.batch, batch).into_iter().map(|slot| slot.keys))
            }
            Dispatcher::Pool(pool) => pool.dispatch_keys(now, &mut self.health, batch, is_awaited),
        }
    }

    /// Writes the keys of this tick for the worker with `node_index`.
    pub fn write_keys(&mut self, now: Time, node_index: usize, writer: &mut FrameWriter<'_>) {
        let worker_index = self.get_worker_index(node_index);
        let push_keys = |header: &KeyHeader, keys: &[u8]| push_frame(writer, KeyHeader::KIND, header, keys);
        match &mut self.dispatcher {
            Dispatcher::Coded(cell) => cell.write_keys(worker_index, push_keys),
            Dispatcher::Pool(pool) => pool.write_keys(now, worker_index, push_keys),
        }
    }

    /// Stores `part` of an answer. `answers` is `None` if no client waits for the slot.
    pub fn store_answer(
        &mut self,
        now: Time,
        answers: Option<&mut SlotAnswers>,
        node_index: usize,
        header: &AnswerHeader,
        part: &[u8],
    ) {
        let worker_index = self.get_worker_index(node_index);
        match (&mut self.dispatcher, answers) {
            (Dispatcher::Coded(cell), Some(answers)) => cell.store_answer(now, answers, worker_index, part),
            (Dispatcher::Coded(_), None) => {}
            (Dispatcher::Pool(_), Some(answers)) if !self.health.is_excluded(worker_index) => {
                answers.store_parts(now, &self.layout, header.part_index, part);
            }
            (Dispatcher::Pool(pool), _) => pool.probes.store_answer(now, worker_index, header, part),
        }
    }

    /// Returns whether `answers` suffice for a share.
    pub fn is_complete(&self, answers: &SlotAnswers) -> bool {
        match &self.dispatcher {
            Dispatcher::Coded(cell) => cell.is_complete(&self.health, answers),
            Dispatcher::Pool(_) => answers.decodable_time.is_some(),
        }
    }

    /// Returns whether the slot has no share yet although enough workers are usable.
    pub fn is_pending(&self, answers: &SlotAnswers) -> bool {
        !self.is_complete(answers) && self.health.count_spare_workers() >= 0
    }

    /// Returns the operator's share of a slot, or `None` if the slot must be refused.
    pub fn decode_share<'a>(&'a mut self, answers: &'a SlotAnswers) -> Option<&'a [u8]> {
        match &mut self.dispatcher {
            Dispatcher::Coded(cell) => cell.decode_share(&mut self.health, answers),
            Dispatcher::Pool(_) => answers.decodable_time.map(|_| answers.bytes.as_slice()),
        }
    }

    /// Returns how many keys went to a second worker because the first had declined them or become unusable.
    pub fn get_repeated_key_count(&self) -> u64 {
        match &self.dispatcher {
            Dispatcher::Coded(_) => 0,
            Dispatcher::Pool(pool) => pool.repeated_key_count,
        }
    }
}
