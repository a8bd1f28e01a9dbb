//! The frames that spread [key statements](crate::KeyStatement).
//!
//! They take room that the lane would have had, so they change no link's shape. None is sent until a party has signed a
//! statement.

use blindlist_link::{FRAME_HEADER_SIZE, FrameWriter};
use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use super::Message;
use super::client::{ResponseStatus, VersionTag};
use crate::KeyStatement;

/// The statements that a frontend holds. It follows the status of every response.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyAnnouncement {
    /// Indexed by party. It is 0 for a party without a statement.
    pub serials: [u16; 3],
    /// The [tag](super::client::compute_tag) of the other operator's statement, under the key of the status.
    pub peer_tag: VersionTag,
}

impl Message for KeyAnnouncement {
    const KIND: u8 = 24;
    const MAX_SIZE: usize = 15;
}

impl KeyAnnouncement {
    /// Appends the frame within the room that is reserved for `status`. Only three versions with numbers from 2^56 on leave none.
    pub fn write_after_status(&self, writer: &mut FrameWriter<'_>, status: &ResponseStatus) {
        if status.get_size() + FRAME_HEADER_SIZE + self.get_size() <= ResponseStatus::MAX_SIZE {
            self.write_frame(writer);
        }
    }
}

/// The start of a part of the encoded `Vec<Signed<KeyStatement>>` that a store or publisher sends in a cycle.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
pub struct KeyFragmentHeader {
    /// The first bytes of the digest of all parts.
    pub digest: [u8; 8],
    /// The index of this part.
    pub index: u8,
    /// The number of parts.
    pub count: u8,
}

impl KeyFragmentHeader {
    /// The frame kind, on replication and control links.
    pub const KIND: u8 = 63;
    /// The size of every part but the last. The frame fits in the smallest lane.
    pub const PART_SIZE: usize = 224;
    /// The parts of the largest statements of all parties.
    pub const MAX_COUNT: usize = (1 + 3 * KeyStatement::MAX_SIZE).div_ceil(Self::PART_SIZE);
}
