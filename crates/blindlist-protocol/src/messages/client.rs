//! Frames between a client and a frontend.
//!
//! | Kind | Direction | Frame | Fields |
//! |---|---|---|---|
//! | 16 | to frontend | Request header | Sequence number, intent (join, query, release), ticket; only as the first frame of a datagram |
//! | 17 | to frontend | Slot | Sequence (4 bytes), slot index (2), version number (8), a random byte for the priority, the keys |
//! | 18 | to client | Status | Acknowledged sequence, ticket or "full", directory serial, up to three versions, each with its number, tag (6 bytes) and remaining validity |
//! | 19 | to client | Fragment | Sequence (4), slot index (2), fragment index (1), a fragment of the share; empty for a refusal |
//!
//! A response holds the status, then the fragments, then the lane.
//!
//! A listed version's **tag** is a keyed BLAKE3 hash of the manifest's digest. The key is the ticket ID, or 8 random
//! bytes beside "full". No third party knows it, so another manifest matches with probability 2^-48 and cannot be
//! searched for. A validity counts only for the manifest that matches.

use blindlist_link::{FRAME_HEADER_SIZE, FrameWriter, Shape};
use serde::{Deserialize, Serialize};
use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use super::fragments::FragmentLayout;
use super::{Message, ObjectName};
use crate::{ByteArray, CLIENT_DATAGRAM_SIZE, ConfigError, Digest, LinkProfile, SlotFormat, SlotKind, VersionId};

/// A frontend group's statement that a client holds a slot lease. Only frontends can check it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    /// Random. It stays the same when the ticket is renewed.
    pub id: [u8; 8],
    /// The lease's index within its group.
    #[serde(with = "postcard::fixint::le")]
    pub lease_index: u32,
    /// The last Unix second at which the ticket is valid.
    #[serde(with = "postcard::fixint::le")]
    pub not_after: u32,
    /// Whether the lease was granted just after a restart, and so yields to the tickets from before it.
    pub is_provisional: bool,
    /// Covers the other fields and the group. Each guess costs a request, so 64 bits suffice.
    pub mac: ByteArray<8>,
}

/// What a client wants from a frontend.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Intent {
    /// A lease and one status in reply. A client with a long tick sends this, at a faster pace, until it is admitted.
    Join,
    /// A lease and a response in every tick.
    Query,
    /// The end of its lease.
    Release,
}

/// The first frame of every request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestHeader {
    /// Counts the client's requests.
    #[serde(with = "postcard::fixint::le")]
    pub sequence: u32,
    /// What the client wants.
    pub intent: Intent,
    /// The client's most recent ticket for this group.
    pub ticket: Option<Ticket>,
}

impl Message for RequestHeader {
    const KIND: u8 = 16;
    const MAX_SIZE: usize = 31;
}

/// The start of a slot frame. The slot's keys follow.
#[derive(Clone, Copy, FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
pub struct SlotHeader {
    /// The request's sequence number.
    pub sequence: U32,
    /// The slot's index within the request.
    pub slot_index: U16,
    /// The number of the version to answer from, or 0 while the client knows none.
    pub version: U64,
    /// Random, and the same for both operators, which drop the slots of the lowest priority when they are overloaded.
    pub priority: u8,
}

impl SlotHeader {
    /// The frame kind.
    pub const KIND: u8 = 17;
}

/// A frontend's decision about a client's lease.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Admission {
    /// The client holds the lease of this ticket.
    Admitted(Ticket),
    /// Every lease of the group is taken. The key is random.
    Full(TagKey),
}

impl Admission {
    /// Returns the key of the version tags in the same status.
    pub fn get_tag_key(&self) -> TagKey {
        match *self {
            Self::Admitted(ticket) => ticket.id,
            Self::Full(key) => key,
        }
    }
}

/// A random value that only one client and the operator that sends the tags know.
pub type TagKey = [u8; 8];
/// Names a manifest in a status. A third party lacks the key, so it cannot search for a second manifest that matches.
pub type VersionTag = [u8; 6];

/// Returns the tag of `version` under `key`.
pub fn compute_version_tag(key: &TagKey, version: VersionId) -> VersionTag {
    compute_tag(key, version.digest)
}

/// Returns the tag of the manifest or key statement with `digest` under `key`.
pub fn compute_tag(key: &TagKey, digest: Digest) -> VersionTag {
    let hash = blake3::keyed_hash(&std::array::from_fn(|index| key[index % key.len()]), &digest.0);
    std::array::from_fn(|index| hash.as_bytes()[index])
}

/// A version that a frontend serves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedVersion {
    /// The version number.
    pub number: u64,
    /// Binds the validity to the manifest's digest.
    pub tag: VersionTag,
    /// How long the version stays fresh, counted from when the client sent the acknowledged request.
    pub validity_ms: u32,
}

impl ListedVersion {
    /// The longest validity that a status has room for, about three days. Every status renews it.
    pub const MAX_VALIDITY_MS: u32 = (1 << 28) - 1;

    /// Lists `version` in a status with `admission`.
    pub fn new(version: VersionId, validity_ms: u32, admission: &Admission) -> Self {
        let tag = compute_version_tag(&admission.get_tag_key(), version);
        Self { number: version.number, tag, validity_ms: validity_ms.min(Self::MAX_VALIDITY_MS) }
    }
}

/// The first frame of every response. It shares a datagram with the room that a handshake message needs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResponseStatus {
    /// The sequence number of the newest request that the frontend has received.
    #[serde(with = "postcard::fixint::le")]
    pub acknowledged_sequence: u32,
    /// The state of the lease after that request.
    pub admission: Admission,
    /// The serial of the operator's current directory.
    pub directory_serial: u32,
    /// At most [`MAX_LISTED_VERSIONS`](crate::MAX_LISTED_VERSIONS) versions, in ascending order.
    pub versions: Vec<ListedVersion>,
}

impl Message for ResponseStatus {
    const KIND: u8 = 18;
    const MAX_SIZE: usize = 96;
}

/// The size and count of the status in a response.
const STATUS_FRAME: (usize, usize) = (ResponseStatus::MAX_SIZE, 1);
/// The size of a status that lists three versions with numbers below 2^21. With located slots, `client_lane_bytes` is the
/// room beside this one.
const USUAL_STATUS_SIZE: usize = 68;

/// The sizes on a client link, which follow from the link profile alone.
#[derive(Clone, Copy, Debug)]
pub struct ClientLayout {
    /// The keys and the share of a slot.
    pub slot: SlotFormat,
    /// How a share is cut.
    pub fragments: FragmentLayout,
    /// What a client sends in every tick.
    pub request_shape: Shape,
    /// What a frontend sends to an admitted client in every tick.
    pub response_shape: Shape,
    /// What a frontend sends in reply to a request that joins or is refused.
    pub status_shape: Shape,
    client_lane_bytes: usize,
}

impl ClientLayout {
    /// The lane room in a reply to a joining client.
    pub const JOIN_LANE_BYTES: usize = 900;

    /// Computes the sizes for `link_profile`.
    pub fn new(link_profile: &LinkProfile) -> Result<Self, ConfigError> {
        link_profile.validate()?;
        let slot = link_profile.get_slot_format();
        let (fragments, response_shape) = choose_fragment_layout(link_profile, slot)?;
        let request_frames = [
            (RequestHeader::MAX_SIZE, 1),
            (size_of::<SlotHeader>() + slot.get_keys_size(), link_profile.slots_per_request.into()),
            // The request of a located slot is one datagram, in which the room of a hello holds the further ranges.
            match slot.kind {
                SlotKind::Located => (ObjectName::get_min_request_size(), 1),
                SlotKind::Paired => (ObjectName::get_short_request_size(), 1),
            },
        ];
        Ok(Self {
            slot,
            fragments,
            request_shape: Shape::fit_client_frames(CLIENT_DATAGRAM_SIZE, &request_frames)
                .map_err(ConfigError::from_cause)?,
            response_shape,
            status_shape: Shape::fit_frames(CLIENT_DATAGRAM_SIZE, &[STATUS_FRAME], Self::JOIN_LANE_BYTES)
                .map_err(ConfigError::from_cause)?,
            client_lane_bytes: link_profile.client_lane_bytes as usize,
        })
    }

    /// Returns the bytes to ask of a lane beside `status` and `announcement`. More would arrive a tick late.
    pub fn get_lane_size(&self, status: Option<&ResponseStatus>, announcement: Option<KeyAnnouncement>) -> usize {
        let Some(status) = status.filter(|_| self.slot.kind == SlotKind::Located) else {
            return self.client_lane_bytes;
        };
        let used_size = status.get_size() + announcement.map_or(0, |frame| FRAME_HEADER_SIZE + frame.get_size());
        self.client_lane_bytes + USUAL_STATUS_SIZE - used_size.clamp(USUAL_STATUS_SIZE, ResponseStatus::MAX_SIZE)
    }
}

/// Returns the division of a share that gives the smallest response, and that response's shape.
///
/// Full-size fragments suit many paired slots. With one slot, smaller ones also fill the first datagram.
fn choose_fragment_layout(
    link_profile: &LinkProfile,
    slot: SlotFormat,
) -> Result<(FragmentLayout, Shape), ConfigError> {
    let (share_size, lane_bytes) = (slot.get_share_size(), link_profile.client_lane_bytes as usize);
    let list_frames = |layout: &FragmentLayout| {
        [STATUS_FRAME, (layout.get_body_size(), layout.get_fragment_count() * link_profile.get_response_slot_count())]
    };
    if slot.kind == SlotKind::Located {
        let layout = FragmentLayout::new_coded(share_size);
        let lane_bytes = lane_bytes - (ResponseStatus::MAX_SIZE - USUAL_STATUS_SIZE);
        let shape = Shape::fit_displaceable_frames(CLIENT_DATAGRAM_SIZE, &list_frames(&layout), lane_bytes);
        return Ok((layout, shape.map_err(ConfigError::from_cause)?));
    }
    let layouts = (1..=FragmentLayout::MAX_FRAGMENT_COUNT).map(|count| FragmentLayout::new_plain(share_size, count));
    let best = layouts
        .filter_map(|layout| {
            Some((layout, Shape::fit_frames(CLIENT_DATAGRAM_SIZE, &list_frames(&layout), lane_bytes).ok()?))
        })
        .min_by_key(|(_, shape)| shape.get_cost());
    best.ok_or_else(|| ConfigError::Invalid(format!("no response shape holds shares of share_size={share_size}")))
}

/// The statements that a frontend holds. It follows the status of every response.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyAnnouncement {
    /// Indexed by party. It is 0 for a party without a statement.
    pub serials: [u16; 3],
    /// The [tag](compute_tag) of the other operator's statement, under the key of the status.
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
