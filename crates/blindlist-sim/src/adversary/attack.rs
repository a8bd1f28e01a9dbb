//! What a malicious operator does to the frames of its client links.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use blindlist_link::{FRAME_LANE_CHUNK, FRAME_LANE_REQUEST, FrameWriter, LaneSender, Object, SessionId};
use blindlist_protocol::messages::client::{KeyAnnouncement, ListedVersion, ResponseStatus, SlotHeader};
use blindlist_protocol::messages::fragments::FragmentHeader;
use blindlist_protocol::messages::{Message, ObjectName};
use blindlist_protocol::{
    ByteArray, Delegated, MAX_LISTED_VERSIONS, Manifest, NodeSecret, ProfileListing, VersionId, decode, encode,
};
use blindlist_runtime::Random;
use blindlist_table::RECORD_SIZE;
use zerocopy::FromBytes;

const MAX_RECORDED_FRAME_COUNT: usize = 256;

/// The kind and body of a frame.
pub(super) type Frame = (u8, Vec<u8>);

/// A behaviour of a malicious operator. None may cause anything worse than refusals.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Attack {
    /// Flips one bit in every record of every share.
    AlterShares,
    /// Flips one bit in every fragment, which may be in a row or in a path.
    AlterOneBit,
    /// Gives half of the fragments a random index, so that they are inconsistent with the others.
    MislabelFragments,
    /// Answers from the version before the named one.
    AnswerFromOldVersion,
    /// Keeps listing the versions of the attack's start, with the largest validity.
    InflateValidity,
    /// Lists each version with the tag of another manifest, as an operator does that serves a lost history.
    ListOtherManifests,
    /// Lists a version that does not exist, and answers every lane request with a manifest that it signed itself.
    ForgeManifest,
    /// Sends earlier shares, of any client, under current sequence numbers, and earlier statuses.
    ReplayResponses,
    /// Acknowledges a request that the client has not sent.
    AcknowledgeFutureRequest,
    /// Overwrites random bytes of frames, truncates frames and changes their kinds.
    CorruptFrames,
    /// Announces that no party has a key statement.
    HideKeyStatements,
    /// Announces key statements that do not exist.
    AnnounceFalseKeyStatements,
    /// Lists random serials of link profiles, and random groups as moved and draining, in one of four responses.
    ListFalseProfiles,
}

impl Attack {
    /// Every attack that needs no key statement and no signed link profiles.
    pub const ALL: [Self; 10] = [
        Self::AlterShares,
        Self::AlterOneBit,
        Self::MislabelFragments,
        Self::AnswerFromOldVersion,
        Self::InflateValidity,
        Self::ListOtherManifests,
        Self::ForgeManifest,
        Self::ReplayResponses,
        Self::AcknowledgeFutureRequest,
        Self::CorruptFrames,
    ];
}

/// One malicious frontend's memory.
pub(super) struct Attacker {
    secret: NodeSecret,
    random: Box<dyn Random>,
    /// The versions that were listed before the attack.
    frozen_versions: Vec<ListedVersion>,
    /// Responses from before the attack, oldest first.
    recorded_frames: VecDeque<Frame>,
    lanes: BTreeMap<SessionId, LaneSender>,
}

impl Attacker {
    pub fn new(secret: NodeSecret, random: Box<dyn Random>) -> Self {
        Self { secret, random, frozen_versions: Vec::new(), recorded_frames: VecDeque::new(), lanes: BTreeMap::new() }
    }

    /// Returns the number of frames that it changed.
    pub fn rewrite_request(&mut self, attack: Option<Attack>, session: SessionId, frames: &mut [Frame]) -> u64 {
        let mut changed_count = 0;
        for (kind, body) in frames {
            match (attack, *kind) {
                (Some(Attack::AnswerFromOldVersion), SlotHeader::KIND) => {
                    if let Ok((header, _)) = SlotHeader::mut_from_prefix(body) {
                        header.version = header.version.get().saturating_sub(1).into();
                        changed_count += 1;
                    }
                }
                (Some(Attack::ForgeManifest), FRAME_LANE_REQUEST) => {
                    self.lanes.entry(session).or_default().handle_request(body);
                }
                _ => {}
            }
        }
        changed_count
    }

    /// Returns the number of frames that it changed.
    pub fn rewrite_response(&mut self, attack: Option<Attack>, session: SessionId, frames: &mut Vec<Frame>) -> u64 {
        let Some(attack) = attack else {
            self.lanes.remove(&session);
            self.record_frames(frames);
            return 0;
        };
        if attack == Attack::ForgeManifest {
            frames.retain(|(kind, _)| *kind != FRAME_LANE_CHUNK);
        }
        let mut changed_count = 0;
        for frame in frames {
            let original = frame.clone();
            self.rewrite_frame(attack, frame);
            changed_count += u64::from(*frame != original);
        }
        changed_count
    }

    pub fn write_forged_chunks(&mut self, attack: Option<Attack>, session: SessionId, writer: &mut FrameWriter<'_>) {
        if let Some(lane) = self.lanes.get_mut(&session).filter(|_| attack == Some(Attack::ForgeManifest)) {
            lane.write_chunks(writer, |name| match decode(name).ok()? {
                ObjectName::Manifest(number) | ObjectName::FilterUpdate(number) => {
                    Some(Object::new(Arc::new(encode(&forge_manifest(number, &self.secret)))))
                }
                _ => None,
            });
        }
    }

    fn record_frames(&mut self, frames: &[Frame]) {
        self.recorded_frames.extend(frames.iter().cloned());
        self.recorded_frames.drain(..self.recorded_frames.len().saturating_sub(MAX_RECORDED_FRAME_COUNT));
        let mut statuses = frames.iter().filter(|(kind, _)| *kind == ResponseStatus::KIND);
        if let Some(Ok(status)) = statuses.next().map(|(_, body)| ResponseStatus::decode_frame(body)) {
            self.frozen_versions = status.versions;
        }
    }

    fn rewrite_frame(&mut self, attack: Attack, (kind, body): &mut Frame) {
        const HEADER_SIZE: usize = size_of::<FragmentHeader>();
        match (attack, *kind) {
            (Attack::AlterShares, FragmentHeader::KIND) => {
                let start = HEADER_SIZE + self.random.next_below(RECORD_SIZE as u64) as usize;
                body.iter_mut().skip(start).step_by(RECORD_SIZE).for_each(|byte| *byte ^= 1);
            }
            (Attack::AlterOneBit, FragmentHeader::KIND) if body.len() > HEADER_SIZE => {
                let bit = self.random.next_below(8 * (body.len() - HEADER_SIZE) as u64) as usize;
                body[HEADER_SIZE + bit / 8] ^= 1 << (bit % 8);
            }
            (Attack::MislabelFragments, FragmentHeader::KIND) => {
                let index = self.random.next_below(8) as u8;
                if let (Ok((header, _)), 0..4) = (FragmentHeader::mut_from_prefix(body), index) {
                    header.fragment_index = index;
                }
            }
            (Attack::InflateValidity | Attack::ForgeManifest, ResponseStatus::KIND) => {
                let Ok(mut status) = ResponseStatus::decode_frame(body) else { return };
                let versions = if attack == Attack::InflateValidity {
                    self.frozen_versions.clone()
                } else {
                    let number = status.versions.last().map_or(1, |version| version.number + 1);
                    [status.versions, vec![ListedVersion { number, tag: [0; 6], validity_ms: 0 }]].concat()
                };
                let listed = &versions[versions.len().saturating_sub(MAX_LISTED_VERSIONS)..];
                status.versions =
                    listed.iter().map(|&version| ListedVersion { validity_ms: u32::MAX, ..version }).collect();
                *body = encode(&status);
            }
            (Attack::ListOtherManifests, ResponseStatus::KIND) => {
                let Ok(mut status) = ResponseStatus::decode_frame(body) else { return };
                for listed in &mut status.versions {
                    let version = VersionId { number: listed.number, ..VersionId::default() };
                    *listed = ListedVersion::new(version, listed.validity_ms, &status.admission);
                }
                *body = encode(&status);
            }
            (Attack::AcknowledgeFutureRequest, ResponseStatus::KIND) => {
                let Ok(mut status) = ResponseStatus::decode_frame(body) else { return };
                status.acknowledged_sequence = status.acknowledged_sequence.wrapping_add(1 << 20);
                *body = encode(&status);
            }
            (Attack::HideKeyStatements, KeyAnnouncement::KIND) => *body = encode(&KeyAnnouncement::default()),
            (Attack::AnnounceFalseKeyStatements, KeyAnnouncement::KIND) => {
                *body = encode(&KeyAnnouncement { serials: [u16::MAX; 3], ..KeyAnnouncement::default() });
            }
            (Attack::ListFalseProfiles, ProfileListing::KIND) if self.random.next_below(4) == 0 => {
                *body = encode(&draw_profile_listing(&mut *self.random));
            }
            (Attack::ReplayResponses, _) => {
                let start = self.random.next_below(self.recorded_frames.len() as u64) as usize;
                let is_similar = |(other_kind, other): &&Frame| other_kind == kind && other.len() == body.len();
                if let Some((_, recorded)) = self.recorded_frames.range(start..).find(is_similar) {
                    let kept_size = if *kind == FragmentHeader::KIND { HEADER_SIZE } else { 0 };
                    body[kept_size..].copy_from_slice(&recorded[kept_size..]);
                }
            }
            (Attack::CorruptFrames, _) => {
                // Headers and whole statuses lie within the first bytes.
                let offset = self.random.next_below(body.len().min(64) as u64) as usize;
                match self.random.next_below(8) {
                    0 => body.truncate(offset),
                    1 => *kind = 1 + self.random.next_below(24) as u8,
                    2 | 3 => body.iter_mut().skip(offset).take(1).for_each(|byte| *byte = self.random.next_u64() as u8),
                    4 => body.iter_mut().skip(offset).take(8).for_each(|byte| *byte = 0xff),
                    _ => {}
                }
            }
            _ => {}
        }
    }
}

fn draw_profile_listing(random: &mut dyn Random) -> ProfileListing {
    let [serial, newest_serial, first, count] = [4, 3, 3, 3].map(|end| random.next_below(end) as u32);
    ProfileListing { serial, newest_serial, draining_groups: (count < 2).then_some((first, count)) }
}

/// Returns the manifest of an empty list, signed by `secret`.
fn forge_manifest(number: u64, secret: &NodeSecret) -> Delegated<Manifest> {
    let zero = ByteArray::default();
    let manifest = Manifest {
        deployment: zero,
        extension: None,
        number,
        epoch: 1,
        parent: VersionId::default(),
        issue_time: 0,
        seed: zero,
        roots: [zero; 2],
        record_count: 0,
        delta: zero,
        filter: None,
    };
    Delegated::sign(manifest, secret)
}
