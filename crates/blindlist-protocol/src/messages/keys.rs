//! The frames that spread [key statements](crate::KeyStatement).
//!
//! They take room that the lane would have had, so they change no link's shape. None is sent until a party has signed a
//! statement.

use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::KeyStatement;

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
    /// The `index` of a frame that has the signature of the link profiles by the publisher's newest root instead of a part.
    pub const PROFILE_SIGNATURE_INDEX: u8 = u8::MAX;
    /// The size of every part but the last. The frame fits in the smallest lane.
    pub const PART_SIZE: usize = 224;
    /// The parts of the largest statements of all parties.
    pub const MAX_COUNT: usize = (1 + 3 * KeyStatement::MAX_SIZE).div_ceil(Self::PART_SIZE);
}
