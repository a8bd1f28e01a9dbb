//! Frames between a store and the workers and frontends of its operator.

use std::collections::BTreeMap;

use blindlist_link::{FrameWriter, Shape};
use serde::{Deserialize, Serialize};

use super::{Message, ObjectName};
use crate::{ConfigError, LinkProfile, OperatorSettings, VersionId, VersionKey, encode};

/// The versions that a worker should hold. Only a store that has caught up sends it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SliceAssignment {
    /// The saved versions from the oldest in use, at most [`MAX_LIVE_VERSIONS`](crate::MAX_LIVE_VERSIONS), in
    /// ascending order.
    pub live: Vec<VersionId>,
    /// A version that is not saved yet.
    pub staged: Option<VersionId>,
    /// The store serves [`ObjectName::SlicePatches`] from any of these saved versions to any other, and to `staged`.
    /// After a restore from a backup, a worker may hold other versions with the same numbers.
    pub patch_bases: Vec<VersionKey>,
    /// The store serves [`ObjectName::Slice`] for every listed version whose number is at least this.
    pub slice_floor: u64,
}

impl SliceAssignment {
    /// The largest length of `patch_bases`.
    pub const MAX_PATCH_BASE_COUNT: usize = 16;
}

impl Message for SliceAssignment {
    const KIND: u8 = 48;
    const MAX_SIZE: usize = 519;
}

/// What a store adds to the [`SliceAssignment`] that precedes it in the tick.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AssignmentDetails {
    /// The saved versions of the table before that of `patch_bases`. The store serves patches from any to any other.
    pub previous_bases: Vec<VersionKey>,
    /// The next saved versions at which the changed rows add up to many, in ascending order. No patch reaches past one.
    pub large_versions: Vec<VersionId>,
    /// The store's `worker_lane_bytes`, which it may have reloaded before or after the worker.
    pub lane_bytes: u32,
    /// Whether the store serves [`ObjectName::CellPatch`] wherever it has patches to a newer version.
    pub has_cell_patches: bool,
}

impl AssignmentDetails {
    /// The largest length of `large_versions`.
    pub const MAX_LARGE_VERSION_COUNT: usize = 4;
}

impl Message for AssignmentDetails {
    const KIND: u8 = 54;
    const MAX_SIZE: usize = 304;
}

/// The versions that a worker holds completely. It goes to the stores and to the frontends of the worker's cell.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerStatus {
    /// At most one more than [`MAX_LIVE_VERSIONS`](crate::MAX_LIVE_VERSIONS).
    pub held: Vec<VersionKey>,
    /// The worker's slots per second, reduced for its backlog, by which frontends weight the workers of a pool. It is
    /// 0 while the scan stalls, and towards a frontend that the worker does not hear.
    pub speed: u32,
}

impl Message for WorkerStatus {
    const KIND: u8 = 49;
    const MAX_SIZE: usize = 78;
}

/// A frontend's request for a freshness lease.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FreshnessRequest {
    /// Identifies the run of the frontend, whose clock `send_time` was read from.
    pub incarnation: u64,
    /// The frontend's monotonic time in nanoseconds.
    pub send_time: u64,
}

impl Message for FreshnessRequest {
    const KIND: u8 = 50;
    const MAX_SIZE: usize = 20;
}

/// The oldest valid version that a frontend's clients use. The stores keep it and its successors on the workers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionUse {
    /// The version number, or `None` if no client uses a valid version.
    pub oldest_number: Option<u64>,
}

impl Message for VersionUse {
    const KIND: u8 = 52;
    const MAX_SIZE: usize = 11;
}

/// The newest saved version that a frontend or worker knows of. A store votes for no version that contradicts it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HighestVersion {
    /// The version, with number 0 if there is none.
    pub version: VersionId,
}

impl HighestVersion {
    /// Appends the frame in the room that the shape reserves for a handshake, unless the tick has one.
    pub fn write_if_fitting(&self, writer: &mut FrameWriter<'_>) {
        writer.push_bytes(Self::KIND, &encode(self));
    }
}

impl Message for HighestVersion {
    const KIND: u8 = 53;
    const MAX_SIZE: usize = 42;
}

/// A store's statement that a saved version stays within the freshness bound.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionValidity {
    /// The saved version.
    pub version: VersionId,
    /// The remaining validity when the store sent the grant.
    pub validity_ms: u32,
}

/// The frontend groups of an operator, as one store sees them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupCounts {
    /// The groups of all cells.
    pub total_count: u32,
    /// Those with a member that the store has heard recently.
    pub responsive_count: u32,
}

impl GroupCounts {
    /// Counts the groups of `frontends`, which has the node index of each frontend and whether it is responsive.
    pub fn count_groups(link_profile: &LinkProfile, frontends: impl Iterator<Item = (usize, bool)>) -> Self {
        let mut groups = BTreeMap::<_, bool>::new();
        for (node_index, is_responsive) in frontends {
            *groups.entry(node_index / usize::from(link_profile.frontends_per_client)).or_default() |= is_responsive;
        }
        Self { total_count: groups.len() as u32, responsive_count: groups.into_values().map(u32::from).sum() }
    }
}

/// A store's answer to the newest [`FreshnessRequest`]. Only a store that has caught up sends it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FreshnessGrant {
    /// The frontend counts each validity from the `send_time` of this request.
    pub request: FreshnessRequest,
    /// At most [`MAX_LIVE_VERSIONS`](crate::MAX_LIVE_VERSIONS) versions, newest first, so that a frontend that serves
    /// fewer takes the newest.
    pub validities: Vec<VersionValidity>,
    /// The frontend shares the leases of the groups that are missing.
    pub groups: GroupCounts,
}

impl Message for FreshnessGrant {
    const KIND: u8 = 51;
    const MAX_SIZE: usize = 407;
}

/// What each control link carries in every control interval.
#[derive(Clone, Copy, Debug)]
pub struct ControlShapes {
    /// A [`SliceAssignment`], its [`AssignmentDetails`] and the lane.
    pub store_to_worker: Shape,
    /// A [`WorkerStatus`] and a lane request.
    pub worker_to_store: Shape,
    /// A [`FreshnessGrant`] and the lane.
    pub store_to_frontend: Shape,
    /// A [`FreshnessRequest`], a [`VersionUse`] and a lane request.
    pub frontend_to_store: Shape,
}

impl ControlShapes {
    /// Computes the shapes for `settings`.
    pub fn new(settings: &OperatorSettings) -> Result<Self, ConfigError> {
        let fit_frames = |sizes: &[usize], lane_bytes| {
            let frames: Vec<_> = sizes.iter().map(|&size| (size, 1)).collect();
            Shape::fit_frames(settings.datagram_size, &frames, lane_bytes).map_err(ConfigError::from_cause)
        };
        Ok(Self {
            store_to_worker: fit_frames(
                &[SliceAssignment::MAX_SIZE, AssignmentDetails::MAX_SIZE],
                settings.worker_lane_bytes,
            )?,
            worker_to_store: fit_frames(&[WorkerStatus::MAX_SIZE, ObjectName::get_long_request_size()], 0)?,
            store_to_frontend: fit_frames(&[FreshnessGrant::MAX_SIZE], settings.frontend_lane_bytes)?,
            frontend_to_store: fit_frames(
                &[FreshnessRequest::MAX_SIZE, VersionUse::MAX_SIZE, ObjectName::get_short_request_size()],
                0,
            )?,
        })
    }
}
