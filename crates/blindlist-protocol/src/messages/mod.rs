//! The frames that links carry, and the fixed shape of each link.
//!
//! Frame kinds are grouped by link: 16 to 31 on client links, 32 to 47 between frontends and workers, 48 to 63
//! between stores and the other nodes of their operator, and from 64 among stores and publishers.

pub mod batch;
pub mod client;
pub mod control;
mod fetcher;
pub mod fragments;
pub mod keys;
pub mod replication;

pub use fetcher::Fetcher;

use blindlist_link::{FrameWriter, get_lane_request_size, get_min_lane_request_size, record_frame_overflow};
use postcard::ser_flavors::Size;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use zerocopy::{Immutable, IntoBytes};

use crate::{DecodeError, Operator, Party, VersionId, decode, encode, encode_into};

/// A control message that is one postcard-encoded frame.
pub trait Message: Serialize + DeserializeOwned {
    /// The frame kind.
    const KIND: u8;
    /// An upper bound of the encoded size, which link shapes reserve.
    const MAX_SIZE: usize;

    /// Returns the encoded size.
    fn get_size(&self) -> usize {
        postcard::serialize_with_flavor(self, Size::default()).unwrap_or(usize::MAX)
    }

    /// Appends the message to the tick, and returns whether it had room. Lack of room is a frame overflow.
    fn write_frame(&self, writer: &mut FrameWriter<'_>) -> bool {
        let size = self.get_size();
        if size > Self::MAX_SIZE {
            record_frame_overflow(Self::KIND, size);
            return false;
        }
        writer.push_reserved(Self::KIND, size).map(|body| encode_into(self, body)).is_some()
    }

    /// Decodes the body of a frame.
    fn decode_frame(body: &[u8]) -> Result<Self, DecodeError> {
        decode(body)
    }
}

/// Appends a frame whose body is a fixed-layout `header` and then `payload`. The link's shape reserves the room.
pub fn push_frame(writer: &mut FrameWriter<'_>, kind: u8, header: &(impl IntoBytes + Immutable), payload: &[u8]) {
    let header = header.as_bytes();
    if let Some(body) = writer.push_reserved(kind, header.len() + payload.len()) {
        body[..header.len()].copy_from_slice(header);
        body[header.len()..].copy_from_slice(payload);
    }
}

/// Returns whether the sequence number `later` follows `earlier`, allowing for wrap-around.
pub fn is_sequence_after(later: u32, earlier: u32) -> bool {
    later.wrapping_sub(earlier).cast_signed() > 0
}

/// The name of an object that a client, frontend or worker pulls through its lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ObjectName {
    /// The encoded [`CertifiedManifest`](crate::CertifiedManifest) of the saved version with this number.
    CertifiedManifest(u64),
    /// The encoded prefilter delta that leads to the saved version with this number.
    FilterDelta(u64),
    /// The encoded, signed [`Directory`](crate::Directory) with this serial, without its endpoints.
    Directory(u32),
    /// The manifest of a version, and one of the requesting worker's slices of it.
    Slice {
        /// A saved or staged version.
        version: VersionId,
        /// The index among the worker's slices. A worker of a coded cell has only one.
        index: usize,
    },
    /// The manifest of `target`, and the XOR patches that turn the requesting worker's slices of `base` into its slices.
    SlicePatches {
        /// A saved version, which may be newer than `target`.
        base: VersionId,
        /// A saved or staged version.
        target: VersionId,
    },
    /// The encoded, signed manifest of the saved version with this number.
    ///
    /// Clients fetch no certificates: those differ between nodes, so that one lane would have to carry the whole object.
    Manifest(u64),
    /// [`Self::Manifest`], followed by the prefilter delta that leads to the version if that fits a client's lanes.
    FilterUpdate(u64),
    /// The encoded [`DirectoryId`](crate::DirectoryId) of the other operator's directory.
    PeerDirectoryId,
    /// The encoded, signed directory of either operator with this serial, with its endpoints.
    WholeDirectory(Operator, u32),
    /// The encoded, signed [`KeyStatement`](crate::KeyStatement) of a party with this serial.
    KeyStatement(Party, u16),
    /// The encoded, signed [`LinkProfiles`](crate::LinkProfiles) with this serial.
    LinkProfiles(u32),
    /// The manifest of `target`, and the changed cells from which a pool's worker derives [`Self::SlicePatches`].
    CellPatch {
        /// A saved version, which is older than `target`.
        base: VersionId,
        /// A saved or staged version.
        target: VersionId,
    },
}

impl ObjectName {
    /// Returns the size of a lane request for the longest name on a client or frontend link.
    pub fn get_short_request_size() -> usize {
        get_lane_request_size(encode(&Self::CertifiedManifest(u64::MAX)).len())
    }

    /// Returns the least size of a lane request for that name. Only a tick with a client's hello needs so short a one.
    pub fn get_min_request_size() -> usize {
        get_min_lane_request_size(encode(&Self::CertifiedManifest(u64::MAX)).len())
    }

    /// Returns the size of a lane request for the longest name on a worker link.
    pub fn get_long_request_size() -> usize {
        let target = VersionId { number: u64::MAX, ..VersionId::default() };
        get_lane_request_size(encode(&Self::SlicePatches { base: target, target }).len())
    }
}
