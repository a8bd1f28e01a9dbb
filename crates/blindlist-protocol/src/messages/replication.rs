//! Frames among the publishers and the stores of both operators. `docs/versions.md` describes the protocol.

use blindlist_link::{Shape, get_lane_request_size};
use serde::{Deserialize, Serialize};

use super::Message;
use crate::{
    ConfigError, Delegated, Digest, HistoryCertificate, HistoryScope, LayoutLimits, MAX_PUBLISHERS, Receipt,
    Replication, Role, STORE_COUNT, Signable, VersionId, VersionKey,
};

/// A publisher's claim to an epoch, and its proposal of a version in that epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ballot {
    /// The [ID](crate::HistoryScope::id) of the history in which the ballot counts.
    pub history_id: Digest,
    /// Unique to one publisher process. Seed files use 0, in which no store votes.
    pub epoch: u64,
    /// `None` only fences the lower epochs.
    pub version: Option<VersionId>,
}

impl Signable for Ballot {
    const CONTEXT: &'static str = "blindlist ballot v1";
}

/// How far the state in a [`ReplicaReport`] can be relied on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Recovery {
    /// The store found its disk empty or damaged, and has not caught up since. The publisher has heard too few voters.
    #[default]
    Incomplete,
    /// The store's disk shows no damage, but it may be an old copy. The publisher knows the epoch of every earlier leader.
    Unconfirmed,
    /// The store has caught up since its start and may vote, or the publisher leads.
    CaughtUp,
}

/// How far one operator's stores are from choosing a proposed version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Progress {
    /// No quorum is known to hold the version.
    #[default]
    Pending,
    /// A quorum holds it, and may vote for it.
    Staged,
    /// A quorum has voted for it in one epoch.
    Chosen,
}

/// A saved version that a store knows no successor of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CurrentVersion {
    /// The version.
    pub version: VersionId,
    /// For how long the stores of the sender's operator have held it.
    pub age_ms: u64,
}

/// The whole replication state of a store or publisher, sent in every tick once its disk is loaded.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaReport {
    /// Orders the reports of one process.
    pub sequence: u64,
    /// The [ID](crate::HistoryScope::id) of the sender's history. Nodes of other histories ignore the report.
    pub history_id: Digest,
    /// Whether the sender's state is complete.
    pub recovery: Recovery,
    /// The process of each store of the sender's operator, as the sender knows it, or 0.
    pub incarnations: [u64; STORE_COUNT],
    /// The ballot with the highest epoch that the store has seen, or that of the publisher's own epoch.
    pub promise: Option<Delegated<Ballot>>,
    /// The publishers in the sender's configuration.
    pub publisher_count: u8,
    /// The highest epoch that the publisher's process has seen.
    pub known_epoch: u64,
    /// The process of each publisher whose `known_epoch` is at least that of the store's `promise`, or 0.
    pub endorsers: [u64; MAX_PUBLISHERS],
    /// Whether the publisher of `promise` works: the sender itself, or one that the store hears and that says so.
    pub has_leader: bool,
    /// What the leader sees of `staged` at each operator.
    pub progress: [Progress; 2],
    /// The number of the newest saved version that the sender holds, or 0.
    pub saved: u64,
    /// The key of that version.
    pub saved_key: VersionKey,
    /// The ballot of the successor of `saved` that the sender holds durably.
    pub staged: Option<Delegated<Ballot>>,
    /// Whether the store accepted `staged` before it promised a higher epoch.
    pub is_vote: bool,
    /// The store's latest receipt.
    pub receipt: Option<Delegated<Receipt>>,
    /// The numbers of the sender's oldest and newest snapshot. It holds every version from the oldest to `saved`.
    pub snapshots: Option<(u64, u64)>,
    /// The version `saved`, if the store vouches for it for the whole freshness bound and has voted for no successor,
    /// or if the leader has proposed no successor and cannot renew it before a new table reaches the workers.
    pub current: Option<CurrentVersion>,
    /// The tables that the store's operator can serve.
    pub layout_limits: LayoutLimits,
}

impl Message for ReplicaReport {
    const KIND: u8 = 64;
    const MAX_SIZE: usize = 1093;
}

/// Sent in every tick once the sender's history has one, so that a node that has missed the restore follows it.
impl Message for HistoryCertificate {
    const KIND: u8 = 68;
    const MAX_SIZE: usize = 270;
}

/// A publisher's statement of how long ago its process created its newest versions. None was saved before that.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CreationAges {
    /// At most [`MAX_LIVE_VERSIONS`](crate::MAX_LIVE_VERSIONS) versions, each with its age on the monotonic clock.
    pub ages_ms: Vec<(VersionId, u32)>,
}

impl Message for CreationAges {
    const KIND: u8 = 65;
    const MAX_SIZE: usize = 377;
}

/// A version with a new table that the leader has built and not proposed. Stores stage it for their workers.
///
/// It takes no part in the agreement, so the leader may withdraw it at any time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    /// The successor of the leader's saved version, or `None` if it offers nothing.
    pub version: Option<VersionId>,
}

impl Message for Offer {
    const KIND: u8 = 69;
    const MAX_SIZE: usize = 43;
}

/// Whether a store's workers allow a vote for its staged version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Readiness {
    /// They would be left without a version to serve.
    #[default]
    Waiting,
    /// They hold the version, or will get it in time.
    Ready,
    /// They will not get it in time, and the wait for them has timed out.
    TimedOut,
}

/// A store's answer to an [`Offer`], sent in every tick.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OfferResponse {
    /// The staged version, if any.
    pub version: Option<VersionKey>,
    /// The state of the store's workers.
    pub readiness: Readiness,
}

impl Message for OfferResponse {
    const KIND: u8 = 70;
    const MAX_SIZE: usize = 10;
}

/// A store's statement that a proposed version does not follow from its parent. The publisher then checks its memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rejection {
    /// The invalid version.
    pub version: VersionId,
}

impl Message for Rejection {
    const KIND: u8 = 66;
    const MAX_SIZE: usize = 42;
}

/// What a store or publisher adds to each [`ReplicaReport`]. It takes the room of a [`Rejection`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaSummary {
    /// Whether the store has a seed file, and no version that follows the start of its history.
    pub is_seeded: bool,
    /// The number of a saved version that the store knows of and that its history lacks, or 0.
    pub lost_number: u64,
    /// The sender's wall clock.
    pub unix_seconds: u64,
    /// The highest number that the stores of the sender's operator have held for the whole retention, or 0.
    pub aged_number: u64,
}

impl Message for ReplicaSummary {
    const KIND: u8 = 67;
    const MAX_SIZE: usize = Rejection::MAX_SIZE;
}

/// The name of an object that a store or publisher pulls through its lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum HistoryObject {
    /// An encoded `Vec<CertifiedManifest>` of consecutive saved versions. A skipped number stands for the next version.
    Certificates {
        /// The lowest version number.
        first: u64,
        /// The highest version number.
        last: u64,
    },
    /// The delta files of consecutive versions, each after its encoded size. It ends early if they are large.
    Deltas {
        /// The lowest version number.
        first: u64,
        /// The highest version, which alone may be unsaved.
        last: VersionId,
    },
    /// The snapshot file of a version.
    Snapshot(VersionId),
}

impl HistoryObject {
    /// The most versions in one object.
    pub const MAX_VERSION_COUNT: u64 = 32;
    /// An object gets no further delta file once it has this size.
    pub const DELTA_BATCH_SIZE: usize = 1 << 22;
    const MAX_NAME_SIZE: usize = 53;
}

/// Returns what every replication link carries in each tick: a report, a history certificate, two lane requests and the lane.
///
/// A publisher also sends its [`CreationAges`] and [`Offer`], and a store its last [`Rejection`] and [`OfferResponse`].
pub fn compute_replication_shape(replication: &Replication, sender: Role) -> Result<Shape, ConfigError> {
    let (offer_size, statement_size) = match sender {
        Role::Publisher => (Offer::MAX_SIZE, CreationAges::MAX_SIZE),
        _ => (OfferResponse::MAX_SIZE, Rejection::MAX_SIZE),
    };
    let frames = [
        (ReplicaReport::MAX_SIZE, 1),
        (HistoryCertificate::MAX_SIZE, 1),
        (offer_size, 1),
        (statement_size, 1),
        (get_lane_request_size(HistoryObject::MAX_NAME_SIZE), 2),
    ];
    Shape::fit_frames(replication.datagram_size, &frames, replication.get_lane_bytes(sender))
        .map_err(ConfigError::from_cause)
}

impl HistoryScope {
    /// Returns whether `ballot` counts in this history. That of a seed file precedes the restore whose base it names.
    pub fn accepts_ballot(&self, ballot: &Ballot) -> bool {
        ballot.history_id == self.id()
            || ballot.epoch == 0 && ballot.version.is_some() && ballot.version == self.get_base()
    }
}

#[cfg(test)]
mod tests {
    use blindlist_runtime::SeededRandom;

    use super::*;
    use crate::{NodeId, NodeSecret, RestoreDeclaration, SecretKey, Signed, encode};

    #[test]
    fn largest_report_and_name_fit_their_bounds() {
        let mut random = SeededRandom::new(1);
        let root = SecretKey::generate(&mut random);
        // `init` signs no later expiry.
        let secret = NodeSecret::generate(NodeId::new_publisher(u32::MAX as usize), &root, 1 << 40, None, &mut random)
            .with_key_serial(u16::MAX, &root);
        let version = VersionId { number: u64::MAX, digest: Digest::default() };
        let ballot = Ballot { history_id: Digest::default(), epoch: u64::MAX, version: Some(version) };
        let report = ReplicaReport {
            sequence: u64::MAX,
            recovery: Recovery::CaughtUp,
            incarnations: [u64::MAX; STORE_COUNT],
            promise: Some(Delegated::sign(ballot, &secret)),
            publisher_count: u8::MAX,
            known_epoch: u64::MAX,
            endorsers: [u64::MAX; MAX_PUBLISHERS],
            has_leader: true,
            progress: [Progress::Chosen; 2],
            saved: u64::MAX,
            saved_key: VersionKey::default(),
            history_id: Digest::default(),
            staged: Some(Delegated::sign(ballot, &secret)),
            is_vote: true,
            receipt: Some(Delegated::sign(Receipt { version, incarnation: u64::MAX }, &secret)),
            snapshots: Some((u64::MAX, u64::MAX)),
            current: Some(CurrentVersion { version, age_ms: u64::MAX }),
            layout_limits: LayoutLimits {
                min_leaf_count: u32::MAX,
                max_records_limit: Some(u64::MAX),
                profiles_serial: u32::MAX,
            },
        };
        assert_eq!(encode(&report).len(), ReplicaReport::MAX_SIZE);
        let ages = CreationAges { ages_ms: vec![(version, u32::MAX); crate::MAX_LIVE_VERSIONS] };
        assert_eq!(encode(&ages).len(), CreationAges::MAX_SIZE);
        assert_eq!(encode(&Rejection { version }).len(), Rejection::MAX_SIZE);
        assert_eq!(encode(&Offer { version: Some(version) }).len(), Offer::MAX_SIZE);
        let response = OfferResponse { version: Some(version.get_key()), readiness: Readiness::TimedOut };
        assert_eq!(encode(&response).len(), OfferResponse::MAX_SIZE);
        let summary =
            ReplicaSummary { is_seeded: true, lost_number: u64::MAX, unix_seconds: u64::MAX, aged_number: u64::MAX };
        assert!(encode(&summary).len() <= ReplicaSummary::MAX_SIZE);
        let declaration =
            RestoreDeclaration { format_version: 1, deployment: version.digest, serial: u16::MAX, base: version };
        let certificate = HistoryCertificate::new([(); 3].map(|()| Signed::sign(declaration, &root))).unwrap();
        assert_eq!(encode(&certificate).len(), HistoryCertificate::MAX_SIZE);
        let name = HistoryObject::Deltas { first: u64::MAX, last: version };
        assert_eq!(encode(&name).len(), HistoryObject::MAX_NAME_SIZE);
    }
}
