//! Slots in flight: key generation, the combination of shares, and verification.
//!
//! A dummy is a lookup of a random hash in a random sub-table. It takes the same code path as a real one until its outcome is discarded.
//!
//! The client gives a slot up when all serving members of one operator refuse it, when every serving frontend has
//! answered a request three ticks later, or at its timeout. That is the next tick, and at least half a deadline after
//! the slot was due; with a tick below the deadline it is also at least a deadline more than the measured round trip.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use blindlist_dpf::{Prg, generate_combined_keys, generate_keys, get_combined_key_size, get_key_size};
use blindlist_link::FrameWriter;
use blindlist_protocol::messages::client::{ClientLayout, SlotHeader};
use blindlist_protocol::messages::fragments::{FragmentHeader, PartialShare};
use blindlist_protocol::messages::{is_sequence_after, push_frame};
use blindlist_protocol::{LinkProfile, Operator, SavedVersion, SlotFormat, SlotKind, Trust};
use blindlist_runtime::{Random, Time};
use blindlist_table::{
    Geometry, Roots, SUBTABLE_COUNT, Stripe, VerifyError, get_candidate_rows, verify_answer, verify_stripe_row,
};
use serde::{Deserialize, Serialize};
use subtle::ConditionallySelectable;
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};
use zeroize::Zeroize;

use crate::Refusal;
use crate::queue::{Answer, Hash, Lookup, LookupTarget};
use crate::stripe_health::StripeHealth;

/// The later requests that may be answered before one counts as lost.
const REORDER_TOLERANCE: u32 = 2;
/// For this long after answers have arrived out of order, that tolerance is the requests of half a deadline.
const REORDERING_DURATION: Duration = Duration::from_secs(60);
/// More than the time from the start of a tick to its send, so that a lost lookup can take the next slot.
const MAX_SEND_DELAY: Duration = Duration::from_millis(250);

/// What became of the slots that named a version, real and dummy alike.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotCounters {
    /// All slots. Those not counted below are in flight.
    pub sent: u64,
    /// Verified within the deadline.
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
    dummy_subtable: u8,
    priority: u8,
    seeds: [[[u8; 16]; 2]; SUBTABLE_COUNT],
}

/// The keys of one request, generated ahead of its send time.
pub(crate) struct PreparedKeys {
    sequence: u32,
    version: u64,
    slot_keys_size: usize,
    priorities: Vec<u8>,
    /// For each operator, the keys of every slot.
    keys: [Vec<u8>; 2],
}

impl PreparedKeys {
    pub fn write_slots(&self, writer: &mut FrameWriter<'_>, operator: Operator) {
        for (slot_index, keys) in (0u16..).zip(self.keys[operator.index()].chunks(self.slot_keys_size)) {
            let header = SlotHeader {
                sequence: self.sequence.into(),
                slot_index: slot_index.into(),
                version: self.version.into(),
                priority: self.priorities[usize::from(slot_index)],
            };
            push_frame(writer, SlotHeader::KIND, &header, keys);
        }
    }
}

struct SentSlot {
    lookup: Option<Lookup>,
    target: LookupTarget,
    rows: [u32; SUBTABLE_COUNT],
    /// Indexed by operator.
    shares: [PartialShare; 2],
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
    trust: Trust,
    pub layout: ClientLayout,
    slot_count: usize,
    deadline: Duration,
    request_interval: Duration,
    /// For each operator, the time from the most recently acknowledged request to its status.
    round_trip_times: [Duration; 2],
    /// Oldest first.
    requests: VecDeque<SentRequest>,
    /// For each operator and group member, the sequence number in its most recent fragment.
    answered_sequences: [[u32; 2]; 2],
    /// Until this time the path is taken to reorder requests or responses.
    reordering_end: Time,
    pub stripe_health: StripeHealth,
    /// The outcomes of real slots that the queue has not collected.
    pub outcomes: Vec<(Lookup, Result<Answer, Refusal>)>,
    pub counters: SlotCounters,
}

impl SlotTracker {
    pub fn new(trust: &Trust, layout: ClientLayout) -> Self {
        Self {
            trust: trust.clone(),
            layout,
            slot_count: trust.link_profile().slots_per_request.into(),
            deadline: trust.link_profile().deadline(),
            request_interval: trust.link_profile().request_interval(),
            round_trip_times: Default::default(),
            requests: VecDeque::new(),
            answered_sequences: Default::default(),
            reordering_end: Time(0),
            stripe_health: StripeHealth::default(),
            outcomes: Vec::new(),
            counters: SlotCounters::default(),
        }
    }

    /// Gives up every slot in flight, and sends the following ones in `link_profile`, which has `layout`.
    pub fn set_link_profile(&mut self, link_profile: &LinkProfile, layout: ClientLayout) {
        self.reset_sequences();
        (self.layout, self.request_interval) = (layout, link_profile.request_interval());
    }

    pub fn get_slot_count(&self) -> usize {
        self.slot_count
    }

    /// Returns the stripe of a slot of the request with `sequence`.
    pub fn get_stripe(&self, sequence: u32, slot_index: u16) -> Stripe {
        self.layout.slot.get_stripe(sequence, slot_index)
    }

    pub fn has_requests(&self) -> bool {
        !self.requests.is_empty()
    }

    /// Returns whether slots are in flight, and none of them has a lookup.
    pub fn awaits_only_dummies(&self) -> bool {
        let mut slots = self.requests.iter().flat_map(|request| request.slots.iter().flatten()).peekable();
        slots.peek().is_some() && slots.all(|slot| slot.lookup.is_none())
    }

    pub fn record_round_trip(&mut self, operator: Operator, time: Duration) {
        self.round_trip_times[operator.index()] = time;
    }

    /// Generates fresh keys for `lookups` and for dummies in the other slots.
    pub fn prepare_keys(
        &mut self,
        sequence: u32,
        send_time: Time,
        version: Arc<SavedVersion>,
        lookups: &[Option<Lookup>],
        random: &mut dyn Random,
    ) -> PreparedKeys {
        let (prg, format) = (Prg::derive(&version.id().digest.0), self.layout.slot);
        let (slot_keys_size, geometry) = (format.get_keys_size(), self.trust.get_layout(version.manifest()).geometry);
        let mut randomness = vec![SlotRandomness::new_zeroed(); self.slot_count];
        random.fill_bytes(randomness.as_mut_bytes());
        let mut keys = [(); 2].map(|()| vec![0; self.slot_count * slot_keys_size]);
        let mut slots = Vec::with_capacity(self.slot_count);
        for (slot_index, randomness) in randomness.iter().enumerate() {
            let lookup = lookups.get(slot_index).copied().flatten();
            let dummy = LookupTarget { hash: randomness.dummy_hash, subtable: randomness.dummy_subtable & 1 };
            let target = lookup.map_or(dummy, |lookup| lookup.target);
            let rows = get_candidate_rows(geometry, &version.manifest().seed.0, &target.hash);
            let slot = SentSlot { lookup, target, rows, shares: Default::default(), refusal_masks: [0; 2] };
            let key_pair = keys.each_mut().map(|keys| &mut keys[slot_index * slot_keys_size..][..slot_keys_size]);
            slot.generate_keys(format, geometry, &prg, &randomness.seeds, key_pair);
            slots.push(Some(slot));
        }
        let priorities = randomness.iter().map(|randomness| randomness.priority).collect();
        randomness.as_mut_bytes().zeroize();
        self.counters.sent += self.slot_count as u64;
        let prepared = PreparedKeys { sequence, version: version.id().number, slot_keys_size, priorities, keys };
        self.requests.push_back(SentRequest { sequence, send_time, version, slots });
        prepared
    }

    /// Adds the body of a fragment frame to its slot, and verifies the slot once both shares are complete.
    pub fn handle_fragment(&mut self, now: Time, source: FrameSource, body: &[u8]) {
        let outcome = self.complete_slot(now, source, body);
        self.outcomes.extend(outcome);
    }

    /// Returns the lookup that the fragment `body` ends, if any, with its outcome.
    fn complete_slot(
        &mut self,
        now: Time,
        source: FrameSource,
        body: &[u8],
    ) -> Option<(Lookup, Result<Answer, Refusal>)> {
        let (header, fragment) = FragmentHeader::ref_from_prefix(body).ok()?;
        let answered_sequence = &mut self.answered_sequences[source.operator.index()][source.member_index];
        if is_sequence_after(std::mem::replace(answered_sequence, header.sequence.get()), header.sequence.get()) {
            self.reordering_end = now + REORDERING_DURATION;
        }
        let request = self.requests.iter_mut().find(|request| request.sequence == header.sequence.get())?;
        let entry = request.slots.get_mut(usize::from(header.slot_index.get()))?;
        let slot = entry.as_mut()?;
        let operator_index = source.operator.index();
        let stripe = self.layout.slot.get_stripe(request.sequence, header.slot_index.get());
        let outcome = if fragment.is_empty() {
            slot.refusal_masks[operator_index] |= 1 << source.member_index;
            let has_share = !slot.shares[operator_index].is_empty();
            if has_share || source.serving_mask & !slot.refusal_masks[operator_index] != 0 {
                return None;
            }
            self.counters.refused += 1;
            Err(Refusal::OperatorRefused)
        } else {
            slot.shares[operator_index].add_fragment(&self.layout.fragments, header.fragment_index.into(), fragment);
            let manifest = request.version.manifest();
            let (geometry, roots) = (self.trust.get_layout(manifest).geometry, manifest.get_roots(stripe)?);
            let verified = slot.verify_shares(self.layout.slot, geometry, stripe, &roots)?;
            *match verified {
                Ok(_) if now - request.send_time <= self.deadline => &mut self.counters.on_time,
                Ok(_) => &mut self.counters.late,
                Err(_) => &mut self.counters.invalid,
            } += 1;
            verified.map_err(|_| Refusal::VerificationFailed)
        };
        self.stripe_health.record_slot(stripe, outcome.is_ok());
        Some((entry.take()?.lookup?, outcome))
    }

    /// Gives up every slot in flight, before the sequence numbers start again.
    pub fn reset_sequences(&mut self) {
        self.expire_requests(Time::MAX, [0; 2]);
        (self.answered_sequences, self.round_trip_times, self.stripe_health) = Default::default();
    }

    /// Gives up lost slots, so that their lookups take new ones. `serving_masks` is indexed by operator.
    ///
    /// Frontends answer in the order of arrival, so a request is lost once every serving one has moved on, or at its timeout.
    pub fn expire_requests(&mut self, now: Time, serving_masks: [u8; 2]) {
        let timeout = self.get_timeout(serving_masks);
        let reordering_window = if now < self.reordering_end { self.deadline / 2 } else { Duration::ZERO };
        let tolerance = REORDER_TOLERANCE.max(reordering_window.div_duration_f64(self.request_interval) as u32);
        let is_overtaken = |sequence: u32| {
            serving_masks.iter().zip(&self.answered_sequences).all(|(&mask, sequences)| {
                let has_moved_on = |index: usize| is_sequence_after(sequences[index], sequence.wrapping_add(tolerance));
                mask != 0 && (0..sequences.len()).filter(|index| mask >> index & 1 == 1).all(has_moved_on)
            })
        };
        let is_over = |request: &mut SentRequest| {
            request.slots.iter().all(Option::is_none)
                || is_overtaken(request.sequence)
                || now - request.send_time > timeout
        };
        while let Some(request) = self.requests.pop_front_if(is_over) {
            for (slot_index, slot) in (0..).zip(request.slots).filter_map(|(index, slot)| Some((index, slot?))) {
                self.stripe_health.record_slot(self.layout.slot.get_stripe(request.sequence, slot_index), false);
                self.counters.lost += 1;
                self.outcomes.extend(slot.lookup.map(|lookup| (lookup, Err(Refusal::NoResponse))));
            }
        }
    }

    /// Returns when the oldest request times out, if that may precede the next tick.
    pub fn find_early_expiry(&self, serving_masks: [u8; 2]) -> Option<Time> {
        let request = self.requests.front().filter(|_| serving_masks.contains(&0))?;
        Some(request.send_time + self.get_timeout(serving_masks) + Duration::from_nanos(1))
    }

    /// Returns how long a slot's response counts: until the next tick, and for half a deadline after it was due.
    ///
    /// While an operator has no serving frontend only the latter applies, so that the slot counts as lost in its own tick.
    /// With a short tick, a client on a path that is too slow for the deadline waits for that path.
    fn get_timeout(&self, serving_masks: [u8; 2]) -> Duration {
        let tick_timeout =
            self.request_interval.saturating_sub(MAX_SEND_DELAY) * u32::from(!serving_masks.contains(&0));
        let timeout = (self.deadline * 3 / 2).max(tick_timeout);
        let [first, second] = self.round_trip_times;
        if self.request_interval < self.deadline { timeout.max(self.deadline + first.max(second)) } else { timeout }
    }
}

impl SentSlot {
    /// Returns the candidate row in the target's sub-table, without a branch or an index that depends on it.
    fn get_located_row(&self) -> u32 {
        u32::conditional_select(&self.rows[0], &self.rows[1], self.target.subtable.into())
    }

    /// Writes the keys for both operators to `keys`, which are zero.
    fn generate_keys(
        &self,
        format: SlotFormat,
        geometry: Geometry,
        prg: &Prg,
        seeds: &[[[u8; 16]; 2]],
        mut keys: [&mut [u8]; 2],
    ) {
        let row_count = geometry.row_count();
        if format.kind == SlotKind::Located {
            let keys = keys.map(|keys| &mut keys[..get_combined_key_size(row_count)]);
            let (subtable, row) = (self.target.subtable, self.get_located_row());
            return generate_combined_keys(prg, row_count, subtable, row, &seeds[0], keys);
        }
        for (subtable, (&row, seeds)) in self.rows.iter().zip(seeds).enumerate() {
            let start = format.get_key_range(subtable..subtable + 1).start;
            let keys = keys.each_mut().map(|keys| &mut keys[start..][..get_key_size(row_count)]);
            generate_keys(prg, row_count, row, seeds, keys);
        }
    }

    /// Combines and verifies both shares, or returns `None` while one is incomplete.
    fn verify_shares(
        &self,
        format: SlotFormat,
        geometry: Geometry,
        stripe: Stripe,
        roots: &Roots,
    ) -> Option<Result<Answer, VerifyError>> {
        let pairs = self.shares[0].get_share()?.iter().zip(self.shares[1].get_share()?);
        let padded: Vec<_> = pairs.map(|(first, second)| first ^ second).collect();
        let LookupTarget { hash, subtable } = &self.target;
        let record = format.remove_padding(geometry, &padded).and_then(|answer| match format.kind {
            SlotKind::Paired => verify_answer(geometry, roots, self.rows, &answer).map(|rows| rows.find_record(hash)),
            SlotKind::Located => verify_stripe_row(geometry, stripe, roots, *subtable, self.get_located_row(), &answer)
                .map(|row| row.find_record(hash)),
        });
        Some(record.map(|record| record.map(Box::new)))
    }
}
