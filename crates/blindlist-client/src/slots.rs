//! Slots in flight: key generation, the combination of shares, and verification.
//!
//! A dummy is a lookup of a random hash. It takes the same code path as a real one until its outcome is discarded.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use blindlist_dpf::{Prg, generate_keys};
use blindlist_link::FrameWriter;
use blindlist_protocol::messages::client::{ClientLayout, FragmentHeader, SlotHeader};
use blindlist_protocol::messages::{is_sequence_after, push_frame};
use blindlist_protocol::{Operator, SavedVersion, Trust};
use blindlist_runtime::{Random, Time};
use blindlist_table::{Geometry, SUBTABLE_COUNT, get_candidate_rows, verify_answer};
use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};
use zeroize::Zeroize;

use crate::Refusal;
use crate::queue::{Answer, Hash, Lookup};

/// The responses that may overtake a fragment in the network before it counts as lost.
const REORDER_TOLERANCE: u32 = 2;

/// What became of the slots that named a version, real and dummy alike.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotCounters {
    /// All slots. Those not counted below are in flight.
    pub sent: u64,
    /// Verified within the generation's deadline.
    pub on_time: u64,
    /// Verified after the deadline.
    pub late: u64,
    /// Refused by an operator.
    pub refused: u64,
    /// Given up without both shares.
    pub lost: u64,
    /// Complete, but not consistent with the manifest.
    pub invalid: u64,
}

/// The random values of one slot.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct SlotRandomness {
    dummy_hash: Hash,
    seeds: [[[u8; 16]; 2]; SUBTABLE_COUNT],
}

/// The keys of one request, generated ahead of its send time.
pub(crate) struct PreparedKeys {
    sequence: u32,
    version: u64,
    slot_keys_size: usize,
    /// For each operator, both keys of every slot.
    keys: [Vec<u8>; 2],
}

impl PreparedKeys {
    pub fn write_slots(&self, writer: &mut FrameWriter<'_>, operator: Operator) {
        for (slot_index, keys) in (0u16..).zip(self.keys[operator.index()].chunks(self.slot_keys_size)) {
            let header = SlotHeader {
                sequence: self.sequence.into(),
                slot_index: slot_index.into(),
                version: self.version.into(),
            };
            push_frame(writer, SlotHeader::KIND, &header, keys);
        }
    }
}

struct SentSlot {
    lookup: Option<Lookup>,
    hash: Hash,
    rows: [u32; SUBTABLE_COUNT],
    /// The XOR of the fragments that have arrived from both operators.
    combined: Vec<u8>,
    /// For each operator, a bit for each fragment that has arrived.
    fragment_masks: [u8; 2],
    /// For each operator, a bit for each frontend that has refused.
    refusal_masks: [u8; 2],
}

struct SentRequest {
    sequence: u32,
    send_time: Time,
    version: Arc<SavedVersion>,
    /// `None` once the slot has its outcome.
    slots: Vec<Option<SentSlot>>,
}

/// Which frontend a frame came from.
#[derive(Clone, Copy)]
pub(crate) struct FrameSource {
    pub operator: Operator,
    pub member_index: usize,
    /// A bit for each member of the group that may still answer.
    pub serving_mask: u8,
}

pub(crate) struct SlotTracker {
    geometry: Geometry,
    layout: ClientLayout,
    slot_count: usize,
    deadline: Duration,
    /// Oldest first.
    requests: VecDeque<SentRequest>,
    /// For each operator and group member, the sequence number in its most recent fragment.
    answered_sequences: [[u32; 2]; 2],
    /// The outcomes of real slots that the queue has not collected.
    pub outcomes: Vec<(Lookup, Result<Answer, Refusal>)>,
    pub counters: SlotCounters,
}

impl SlotTracker {
    pub fn new(trust: &Trust, layout: ClientLayout) -> Self {
        Self {
            geometry: trust.geometry(),
            layout,
            slot_count: trust.generation().slots_per_request.into(),
            deadline: trust.generation().deadline(),
            requests: VecDeque::new(),
            answered_sequences: Default::default(),
            outcomes: Vec::new(),
            counters: SlotCounters::default(),
        }
    }

    pub fn get_slot_count(&self) -> usize {
        self.slot_count
    }

    pub fn has_requests(&self) -> bool {
        !self.requests.is_empty()
    }

    /// Generates fresh keys for `lookups` and for dummies in the remaining slots.
    pub fn prepare_keys(
        &mut self,
        sequence: u32,
        send_time: Time,
        version: Arc<SavedVersion>,
        lookups: &[Lookup],
        random: &mut dyn Random,
    ) -> PreparedKeys {
        let (prg, key_size) = (Prg::derive(&version.id().digest.0), self.layout.key_size);
        let mut randomness = vec![SlotRandomness::new_zeroed(); self.slot_count];
        random.fill_bytes(randomness.as_mut_bytes());
        let mut keys = [(); 2].map(|()| vec![0; self.slot_count * SUBTABLE_COUNT * key_size]);
        let mut slots = Vec::with_capacity(self.slot_count);
        for (slot_index, randomness) in randomness.iter().enumerate() {
            let lookup = lookups.get(slot_index).copied();
            let hash = lookup.map_or(randomness.dummy_hash, |lookup| lookup.target.hash);
            let rows = get_candidate_rows(self.geometry, &version.manifest().seed.0, &hash);
            for (subtable, (&row, seeds)) in rows.iter().zip(&randomness.seeds).enumerate() {
                let offset = (slot_index * SUBTABLE_COUNT + subtable) * key_size;
                let key_pair = keys.each_mut().map(|keys| &mut keys[offset..offset + key_size]);
                generate_keys(&prg, self.geometry.row_count(), row, seeds, key_pair);
            }
            slots.push(Some(SentSlot {
                lookup,
                hash,
                rows,
                combined: Vec::new(),
                fragment_masks: [0; 2],
                refusal_masks: [0; 2],
            }));
        }
        randomness.as_mut_bytes().zeroize();
        self.counters.sent += self.slot_count as u64;
        let prepared =
            PreparedKeys { sequence, version: version.id().number, slot_keys_size: SUBTABLE_COUNT * key_size, keys };
        self.requests.push_back(SentRequest { sequence, send_time, version, slots });
        prepared
    }

    /// Adds the body of a fragment frame to its slot, and verifies the slot once both shares are complete.
    pub fn handle_fragment(&mut self, now: Time, source: FrameSource, body: &[u8]) -> Option<()> {
        let (header, fragment) = FragmentHeader::ref_from_prefix(body).ok()?;
        self.answered_sequences[source.operator.index()][source.member_index] = header.sequence.get();
        let request = self.requests.iter_mut().find(|request| request.sequence == header.sequence.get())?;
        let entry = request.slots.get_mut(usize::from(header.slot_index.get()))?;
        let slot = entry.as_mut()?;
        let operator_index = source.operator.index();
        let outcome = if fragment.is_empty() {
            slot.refusal_masks[operator_index] |= 1 << source.member_index;
            let has_share = slot.fragment_masks[operator_index] != 0;
            if has_share || source.serving_mask & !slot.refusal_masks[operator_index] != 0 {
                return None;
            }
            self.counters.refused += 1;
            Err(Refusal::OperatorRefused)
        } else {
            slot.add_fragment(&self.layout, operator_index, header.fragment_index.into(), fragment)?;
            let roots = request.version.manifest().roots.map(|root| root.0);
            let verified = verify_answer(self.geometry, &roots, slot.rows, &slot.combined);
            *match verified {
                Ok(_) if now - request.send_time <= self.deadline => &mut self.counters.on_time,
                Ok(_) => &mut self.counters.late,
                Err(_) => &mut self.counters.invalid,
            } += 1;
            verified.map(|rows| rows.find_record(&slot.hash).map(Box::new)).map_err(|_| Refusal::VerificationFailed)
        };
        self.outcomes.extend(entry.take()?.lookup.map(|lookup| (lookup, outcome)));
        Some(())
    }

    /// Gives up lost slots, so that their lookups take new ones. `serving_masks` is indexed by operator.
    ///
    /// Frontends answer in order, so a request is lost once every serving one has moved on, or half a deadline overdue.
    pub fn expire_requests(&mut self, now: Time, serving_masks: [u8; 2]) {
        let is_overtaken = |sequence: u32| {
            serving_masks.iter().zip(&self.answered_sequences).all(|(&mask, sequences)| {
                let has_moved_on =
                    |index: usize| is_sequence_after(sequences[index], sequence.wrapping_add(REORDER_TOLERANCE));
                mask != 0 && (0..sequences.len()).filter(|index| mask >> index & 1 == 1).all(has_moved_on)
            })
        };
        let is_over = |request: &mut SentRequest| {
            request.slots.iter().all(Option::is_none)
                || is_overtaken(request.sequence)
                || now - request.send_time > self.deadline * 3 / 2
        };
        while let Some(request) = self.requests.pop_front_if(is_over) {
            for slot in request.slots.into_iter().flatten() {
                self.counters.lost += 1;
                self.outcomes.extend(slot.lookup.map(|lookup| (lookup, Err(Refusal::NoResponse))));
            }
        }
    }
}

impl SentSlot {
    /// XORs a new, well-formed fragment into the slot. Returns `Some` if it was the last one of both shares.
    fn add_fragment(
        &mut self,
        layout: &ClientLayout,
        operator_index: usize,
        index: usize,
        fragment: &[u8],
    ) -> Option<()> {
        self.combined.resize(layout.answer_size, 0);
        let destination = self.combined.chunks_mut(layout.fragment_size).nth(index)?;
        if destination.len() != fragment.len() || self.fragment_masks[operator_index] >> index & 1 == 1 {
            return None;
        }
        self.fragment_masks[operator_index] |= 1 << index;
        destination.iter_mut().zip(fragment).for_each(|(byte, share)| *byte ^= share);
        self.fragment_masks.iter().all(|mask| mask.count_ones() as usize == layout.fragment_count).then_some(())
    }
}
