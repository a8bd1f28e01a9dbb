//! Frames between a frontend and a worker.
//!
//! | Kind | Direction | Frame | Fields |
//! |---|---|---|---|
//! | 32 | to worker | Key | Address, the first 8 bytes of the manifest digest, remaining time in ms (2), priority (1), the keys that the worker needs |
//! | 33 | to frontend | Answer | Address, part index (1), the worker's slice of the row and proof, or a part of the whole share |
//!
//! An **address** is an owner tag (8 bytes), a key tag (8), the lease index (4), the sequence (4) and the slot index
//! (2).

use blindlist_link::{FrameWriter, Shape, get_max_body_size};
use zerocopy::little_endian::{U16, U32};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use super::control::WorkerStatus;
use super::{Message, push_frame};
use crate::{ConfigError, LinkProfile, OperatorSettings, VersionKey};

/// Identifies a slot on its way to the workers and back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
pub struct SlotAddress {
    /// A MAC of the ticket ID and the last three fields. It tells a member that never saw the keys whose slot this is.
    pub owner_tag: [u8; 8],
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

/// The start of an answer frame. One part of the worker's answer follows.
#[derive(Clone, Copy, FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
pub struct AnswerHeader {
    /// The slot that the answer belongs to.
    pub address: SlotAddress,
    /// The index of the part.
    pub part_index: u8,
}

impl AnswerHeader {
    /// The frame kind.
    pub const KIND: u8 = 33;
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
    /// Computes the sizes. `slice_answer_size` is the size of the answer from one slice.
    ///
    /// A worker of a pool answers with a whole share, in as many parts as its datagrams require.
    pub fn new(
        link_profile: &LinkProfile,
        settings: &OperatorSettings,
        slice_answer_size: usize,
    ) -> Result<Self, ConfigError> {
        let (format, assignment) = (link_profile.get_slot_format(), settings.get_assignment());
        let slot_count = settings.get_link_slot_count(link_profile);
        let keys_size = format.get_key_range(assignment.get_subtables(0)).len();
        let (answer_size, part_count) = if assignment.is_pool() {
            let max_part_size = get_max_body_size(settings.datagram_size) - size_of::<AnswerHeader>();
            (format.get_share_size(), format.get_share_size().div_ceil(max_part_size))
        } else {
            (slice_answer_size, 1)
        };
        let part_size = answer_size.div_ceil(part_count);
        let fit_frames =
            |frames: &[_]| Shape::fit_frames(settings.datagram_size, frames, 0).map_err(ConfigError::from_cause);
        let answer_frames = (size_of::<AnswerHeader>() + part_size, slot_count * part_count);
        Ok(Self {
            slot_count,
            keys_size,
            answer_size,
            part_size,
            key_shape: fit_frames(&[(size_of::<KeyHeader>() + keys_size, slot_count)])?,
            answer_shape: fit_frames(&[(WorkerStatus::MAX_SIZE, 1), answer_frames])?,
        })
    }

    /// Returns the parts of an answer.
    pub fn get_part_count(&self) -> usize {
        self.answer_size.div_ceil(self.part_size)
    }

    /// Appends the frames of a worker's `answer` for the slot at `address`.
    pub fn write_answer(&self, writer: &mut FrameWriter<'_>, address: SlotAddress, answer: &[u8]) {
        for (part_index, part) in (0..).zip(answer.chunks(self.part_size)) {
            push_frame(writer, AnswerHeader::KIND, &AnswerHeader { address, part_index }, part);
        }
    }

    /// Splits the body of an answer frame, or returns `None` if its part has the wrong index or size.
    pub fn parse_answer<'a>(&self, body: &'a [u8]) -> Option<(&'a AnswerHeader, &'a [u8])> {
        let (header, part) = AnswerHeader::ref_from_prefix(body).ok()?;
        let remaining_size = self.answer_size.checked_sub(usize::from(header.part_index) * self.part_size)?;
        (!part.is_empty() && part.len() == remaining_size.min(self.part_size)).then_some((header, part))
    }
}
