//! Frames between a frontend and a worker.
//!
//! | Kind | Direction | Frame | Fields |
//! |---|---|---|---|
//! | 32 | to worker | Key | Address, the first 8 bytes of the manifest digest, remaining time in ms (2), priority (1), the keys that the worker needs |
//! | 33 | to frontend | Answer | Address, index of the first part (1), consecutive parts of the answer |
//! | 34 | to frontend | Declined keys | The owner tags of keys that a worker of a pool does not expect to answer in time |
//!
//! In a coded cell an answer is one **part**: the worker's slice of the row and proof. In a pool it is the whole share, in
//! parts of a 64th of its size, rounded up. So a share can continue in the next datagram, and all datagrams are full.
//!
//! An **address** is an owner tag (8 bytes), a key tag (8), the lease index (4), the sequence (4) and the slot index
//! (2).

use blindlist_link::{FRAME_HEADER_SIZE, FrameWriter, Shape};
use zerocopy::little_endian::{U16, U32};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use super::control::WorkerStatus;
use super::{Message, push_frame};
use crate::{ConfigError, LinkProfile, OperatorSettings, VersionKey};

/// See [`SlotAddress::owner_tag`].
pub type OwnerTag = [u8; 8];

/// Identifies a slot on its way to the workers and back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
pub struct SlotAddress {
    /// A MAC of the ticket ID and the last three fields. It tells a member that never saw the keys whose slot this is.
    pub owner_tag: OwnerTag,
    /// A MAC of the slot header and the keys. It keeps apart the answers to different keys for one slot.
    pub key_tag: [u8; 8],
    /// The index of the client's lease within its group, or [`Self::PROBE_LEASE_INDEX`].
    pub lease_index: U32,
    /// The request's sequence number.
    pub sequence: U32,
    /// The slot's index within the request.
    pub slot_index: U16,
}

impl SlotAddress {
    /// Marks a key that a frontend made up to compare the workers of a pool.
    pub const PROBE_LEASE_INDEX: u32 = u32::MAX;
}

/// The start of a key frame. The part of the slot's keys that the worker needs follows.
#[derive(Clone, Copy, FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
pub struct KeyHeader {
    /// The slot that the key belongs to.
    pub address: SlotAddress,
    /// The version to evaluate the key against.
    pub version: VersionKey,
    /// The time in which the answer must be back, counted from when this frame was sent.
    pub timeout_ms: U16,
    /// An overloaded worker evaluates the keys of the highest priority.
    pub priority: u8,
}

impl KeyHeader {
    /// The frame kind.
    pub const KIND: u8 = 32;
    /// The priority of a slot that may use only capacity that no other needs.
    pub const SPARE_PRIORITY: u8 = 0;
}

/// The start of an answer frame. Consecutive parts of the worker's answer follow.
#[derive(Clone, Copy, FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
pub struct AnswerHeader {
    /// The slot that the answer belongs to.
    pub address: SlotAddress,
    /// The index of the first part.
    pub part_index: u8,
}

impl AnswerHeader {
    /// The frame kind.
    pub const KIND: u8 = 33;
}

/// The frame with the owner tags of keys that another worker should evaluate. It takes room that the answers leave.
pub struct DeclinedKeys;

impl DeclinedKeys {
    /// The frame kind.
    pub const KIND: u8 = 34;

    /// Appends as many of `owner_tags` as the tick has room for.
    pub fn write_frames(writer: &mut FrameWriter<'_>, mut owner_tags: &[OwnerTag]) {
        while let Some(size) = writer.get_max_next_size(size_of::<OwnerTag>()).filter(|_| !owner_tags.is_empty()) {
            let fitting;
            (fitting, owner_tags) = owner_tags.split_at(owner_tags.len().min(size / size_of::<OwnerTag>()));
            writer.push_bytes(Self::KIND, fitting.as_flattened());
        }
    }

    /// Returns the owner tags in the body of a frame, or `None` if it ends within one.
    pub fn parse_frame(body: &[u8]) -> Option<&[OwnerTag]> {
        <[OwnerTag]>::ref_from_bytes(body).ok()
    }
}

/// The sizes on a link between a frontend and a worker.
#[derive(Clone, Copy, Debug)]
pub struct BatchLayout {
    /// The slots that a link carries in each tick, in either direction.
    pub slot_count: usize,
    /// The size of the keys that a worker gets for a slot.
    pub keys_size: usize,
    /// The size of a worker's answer.
    pub answer_size: usize,
    /// The size of every part of an answer but the last, which may be shorter.
    pub part_size: usize,
    /// What a frontend sends to each worker in every batch interval.
    pub key_shape: Shape,
    /// What a worker sends to each frontend in every batch interval.
    pub answer_shape: Shape,
}

impl BatchLayout {
    const MAX_PART_COUNT: usize = u64::BITS as usize;

    /// Computes the sizes. `slice_answer_size` is the size of the answer from one slice.
    pub fn new(
        link_profile: &LinkProfile,
        settings: &OperatorSettings,
        slice_answer_size: usize,
    ) -> Result<Self, ConfigError> {
        let (format, assignment) = (link_profile.get_slot_format(), settings.get_assignment());
        let slot_count = settings.get_link_slot_count(link_profile);
        let keys_size = format.get_key_range(assignment.get_subtables(0)).len();
        let fit_frames = |frames: &[_]| Shape::fit_frames(settings.datagram_size, frames, 0);
        let (answer_size, part_size, answer_shape) = if assignment.is_pool() {
            let answer_size = format.get_share_size();
            let (part_size, header_size) =
                (answer_size.div_ceil(Self::MAX_PART_COUNT), FRAME_HEADER_SIZE + size_of::<AnswerHeader>());
            // The status is not divisible, so it may also leave its own size unused.
            let total_size =
                2 * (FRAME_HEADER_SIZE + WorkerStatus::MAX_SIZE) + slot_count * (header_size + answer_size);
            (
                answer_size,
                part_size,
                Shape::fit_divisible_frames(settings.datagram_size, total_size, header_size + part_size),
            )
        } else {
            let answer_frames = (size_of::<AnswerHeader>() + slice_answer_size, slot_count);
            (slice_answer_size, slice_answer_size, fit_frames(&[(WorkerStatus::MAX_SIZE, 1), answer_frames]))
        };
        Ok(Self {
            slot_count,
            keys_size,
            answer_size,
            part_size,
            key_shape: fit_frames(&[(size_of::<KeyHeader>() + keys_size, slot_count)])
                .map_err(ConfigError::from_cause)?,
            answer_shape: answer_shape.map_err(ConfigError::from_cause)?,
        })
    }

    /// Returns a bit for each part in the `size` bytes from the part at `part_index`. `size` is positive.
    pub fn get_part_mask(&self, part_index: u8, size: usize) -> u64 {
        u64::MAX >> (Self::MAX_PART_COUNT - size.div_ceil(self.part_size)) << part_index
    }

    /// Appends the frames of a worker's `answer` for the slot at `address`. Each has as many parts as its datagram holds.
    pub fn write_answer(&self, writer: &mut FrameWriter<'_>, address: SlotAddress, mut answer: &[u8]) {
        let mut header = AnswerHeader { address, part_index: 0 };
        while !answer.is_empty() {
            let max_size = writer.get_max_next_size(size_of_val(&header) + self.part_size.min(answer.len()));
            let room = max_size.map(|size| size - size_of_val(&header)).filter(|&room| room < answer.len());
            let parts;
            (parts, answer) = answer.split_at(room.map_or(answer.len(), |room| room - room % self.part_size));
            push_frame(writer, AnswerHeader::KIND, &header, parts);
            header.part_index += (parts.len() / self.part_size) as u8;
        }
    }

    /// Splits the body of an answer frame, or returns `None` unless it has one or more whole parts of an answer.
    pub fn parse_answer<'a>(&self, body: &'a [u8]) -> Option<(&'a AnswerHeader, &'a [u8])> {
        let (header, parts) = AnswerHeader::ref_from_prefix(body).ok()?;
        let remaining_size = self.answer_size.checked_sub(usize::from(header.part_index) * self.part_size)?;
        let is_whole = parts.len() == remaining_size || parts.len().is_multiple_of(self.part_size);
        ((1..=remaining_size).contains(&parts.len()) && is_whole).then_some((header, parts))
    }
}

#[cfg(test)]
mod tests {
    use blindlist_link::PlaintextTick;
    use blindlist_runtime::{Random, SeededRandom};
    use zerocopy::FromZeros;

    use super::*;
    use crate::{DeploymentSpec, Profile};

    #[test]
    fn full_tick_of_a_pool_fits_beside_a_handshake_and_fills_its_datagrams() {
        let mut random = SeededRandom::new(1);
        let mut spec = DeploymentSpec::new(Profile::Fleet, 1000).unwrap();
        for _ in 0..300 {
            let (stripe_count, max_depth) = ([1, 4][random.next_below(2) as usize], 10 + random.next_below(17) as u32);
            let link_profile = LinkProfile { stripe_count, max_depth, ..spec.create_link_profile() };
            spec.settings.leases_per_group = 1 + random.next_below(60_000) as u32;
            spec.settings.datagram_size = 600 + random.next_below(2000) as usize;
            let layout = BatchLayout::new(&link_profile, &spec.settings, 0).unwrap();
            let mut answers = vec![0; layout.slot_count * layout.answer_size];
            random.fill_bytes(&mut answers);
            let tick = PlaintextTick::new(layout.answer_shape, |writer| {
                // A frame stands for the handshake message. The largest one has 321 bytes.
                writer.push(1, random.next_below(319) as usize).unwrap();
                writer.push(1, WorkerStatus::MAX_SIZE).unwrap();
                for (index, answer) in (0..).zip(answers.chunks(layout.answer_size)) {
                    layout.write_answer(
                        writer,
                        SlotAddress { sequence: U32::new(index), ..FromZeros::new_zeroed() },
                        answer,
                    );
                }
            });
            let (mut received, mut masks) = (vec![0; answers.len()], vec![0; layout.slot_count]);
            for (_, body) in tick.iter_datagrams().flatten().skip(2) {
                let (header, parts) = layout.parse_answer(body).unwrap();
                let (index, offset) =
                    (header.address.sequence.get() as usize, usize::from(header.part_index) * layout.part_size);
                received[index * layout.answer_size + offset..][..parts.len()].copy_from_slice(parts);
                masks[index] ^= layout.get_part_mask(header.part_index, parts.len());
            }
            let whole_mask = layout.get_part_mask(0, layout.answer_size);
            assert!(received == answers && masks.iter().all(|&mask| mask == whole_mask), "{layout:?}");
            assert!(layout.answer_shape.get_total_size() < answers.len() * 5 / 4 + 1000, "{layout:?}");
        }
    }

    #[test]
    fn answer_frame_must_hold_whole_parts_within_the_answer() {
        let spec = DeploymentSpec::new(Profile::Fleet, 1000).unwrap();
        let layout = BatchLayout::new(&spec.create_link_profile(), &spec.settings, 0).unwrap();
        let layout = BatchLayout { answer_size: 100, part_size: 16, ..layout };
        let is_valid = |&(part_index, size): &(u8, usize)| {
            let header = AnswerHeader { part_index, ..FromZeros::new_zeroed() };
            layout.parse_answer(&[header.as_bytes(), &vec![0; size]].concat()).is_some()
        };
        assert!([(0, 100), (0, 16), (0, 96), (2, 32), (5, 20), (6, 4)].iter().all(is_valid));
        assert!(![(0, 0), (0, 17), (0, 112), (1, 100), (6, 16), (7, 4), (255, 16)].iter().any(is_valid));
    }
}
