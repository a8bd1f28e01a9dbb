//! Protocol messages, signed values and lane frames.

use std::fmt::Debug;
use std::sync::Arc;

use blindlist_link::{
    Download, FRAME_LANE_CHUNK, FRAME_LANE_REQUEST, Frames, LaneSender, Object, PlaintextTick, Shape,
};
use blindlist_protocol::messages::client::{KeyAnnouncement, RequestHeader, ResponseStatus};
use blindlist_protocol::messages::control::{
    FreshnessGrant, FreshnessRequest, SliceAssignment, VersionUse, WorkerStatus,
};
use blindlist_protocol::messages::replication::{CreationAges, HistoryObject, Rejection, ReplicaReport};
use blindlist_protocol::messages::{Message, ObjectName};
use blindlist_protocol::{
    CertifiedManifest, Delegated, FilterFile, FilterPointer, KeyStatement, NodeId, Operator, Party,
    PublishedDirectories, Signed, TrustAnchors, VersionId, decode, encode,
};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::harness::{DEPLOYMENT, RECORDING, Step, TRUST, iter_steps};

// Selectors of the values that are not frames. They follow the frame kinds.
const DIRECTORIES_FILE: u8 = 240;
const KEY_STATEMENT: u8 = 248;
const POINTER_FILE: u8 = 249;
const OBJECT_NAME: u8 = 250;
const HISTORY_OBJECT: u8 = 251;
const ANCHORS: u8 = 252;
const DELEGATION: u8 = 253;
const DIRECTORY: u8 = 254;
const CERTIFIED_MANIFEST: u8 = 255;

const LANE_SHAPE: Shape = Shape { datagram_size: 400, datagram_count: 2 };
const LANE_BYTES: usize = 300;
const OBJECT_SIZE: usize = 1000;
const MAX_LANE_TICKS: usize = 10_000;

/// An input is a frame kind or another selector, and then the encoded value.
pub fn create_message_seeds() -> Vec<Vec<u8>> {
    let version = VersionId::default();
    let (pointer, _) = Delegated::decode_file(&RECORDING.filter_files[FilterPointer::NAME]).unwrap();
    let delta = pointer.get_unverified().ranges.last().unwrap().delta;
    let values = [
        (OBJECT_NAME, encode(&ObjectName::SlicePatches { base: version, target: version })),
        (OBJECT_NAME, encode(&ObjectName::CellPatch { base: version, target: version })),
        (KeyAnnouncement::KIND, encode(&KeyAnnouncement { serials: [1001, 0, 2000], peer_tag: [1; 6] })),
        (KEY_STATEMENT, encode(&DEPLOYMENT.key_statements[&Party::B])),
        (DIRECTORIES_FILE, encode(&create_directories_file())),
        (POINTER_FILE, RECORDING.filter_files[FilterPointer::NAME].to_vec()),
        (HISTORY_OBJECT, encode(&HistoryObject::Deltas { first: 1, last: version })),
        (ANCHORS, encode(&DEPLOYMENT.trust)),
        (DELEGATION, encode(&DEPLOYMENT.secrets.values().next().unwrap().delegation)),
        (DIRECTORY, encode(&DEPLOYMENT.directories[0])),
        (CERTIFIED_MANIFEST, encode(&FilterFile::decode(&RECORDING.filter_files[&delta.get_name()]).unwrap().version)),
    ];
    let frames = RECORDING.scripts.values().flatten().flat_map(|script| iter_steps(script));
    let last_frames: std::collections::BTreeMap<_, _> = frames
        .filter_map(|step| if let Step::Frame { kind, body, .. } = step { Some((kind, body.to_vec())) } else { None })
        .collect();
    let seeds = last_frames.into_iter().chain(values).map(|(selector, body)| [vec![selector], body].concat());
    seeds.filter(|seed| run_message(seed)).collect()
}

pub fn run_message(input: &[u8]) -> bool {
    let [selector, ref bytes @ ..] = *input else { return false };
    match selector {
        RequestHeader::KIND => check_round_trip::<RequestHeader>(bytes).is_some(),
        ResponseStatus::KIND => check_round_trip::<ResponseStatus>(bytes).is_some(),
        SliceAssignment::KIND => check_round_trip::<SliceAssignment>(bytes).is_some(),
        WorkerStatus::KIND => check_round_trip::<WorkerStatus>(bytes).is_some(),
        FreshnessRequest::KIND => check_round_trip::<FreshnessRequest>(bytes).is_some(),
        FreshnessGrant::KIND => check_round_trip::<FreshnessGrant>(bytes).is_some(),
        VersionUse::KIND => check_round_trip::<VersionUse>(bytes).is_some(),
        CreationAges::KIND => check_round_trip::<CreationAges>(bytes).is_some(),
        Rejection::KIND => check_round_trip::<Rejection>(bytes).is_some(),
        ReplicaReport::KIND => check_round_trip::<ReplicaReport>(bytes).is_some(),
        KeyAnnouncement::KIND => check_round_trip::<KeyAnnouncement>(bytes).is_some(),
        KEY_STATEMENT => check_round_trip::<Signed<KeyStatement>>(bytes).is_some_and(|signed| {
            check_verdict(
                TRUST.fork().add_key_statement(&signed) == Ok(true),
                DEPLOYMENT.key_statements.values().any(|genuine| *genuine == signed),
            )
        }),
        POINTER_FILE => Delegated::decode_file(bytes).is_ok_and(|(pointer, statement)| {
            let decoded = Delegated::decode_file(&pointer.encode_file(statement.as_ref())).unwrap();
            assert_eq!((&decoded.0, decoded.1), (&pointer, statement));
            pointer.verify_pointer(&TRUST, 0).is_ok()
        }),
        DIRECTORIES_FILE => check_round_trip::<Delegated<PublishedDirectories>>(bytes).is_some_and(|signed| {
            check_verdict(signed.verify_directories(&TRUST, 0).is_ok(), signed == create_directories_file())
        }),
        OBJECT_NAME => check_round_trip::<ObjectName>(bytes).is_some(),
        HISTORY_OBJECT => check_round_trip::<HistoryObject>(bytes).is_some(),
        // The values are checked without the signature, which a mutation would break.
        ANCHORS => check_round_trip::<TrustAnchors>(bytes).is_some_and(|anchors| {
            blindlist_protocol::messages::client::ClientLayout::new(
                &anchors.generation.get_unverified().create_link_profile(),
            )
            .is_ok()
        }),
        DELEGATION => check_round_trip::<Signed<_>>(bytes).is_some_and(|signed| {
            let is_genuine = DEPLOYMENT.secrets.values().any(|secret| secret.delegation == signed);
            check_verdict(TRUST.verify_delegation(&signed, 0).is_ok(), is_genuine)
        }),
        DIRECTORY => check_round_trip::<Signed<_>>(bytes).is_some_and(|signed| {
            check_verdict(TRUST.verify_directory(Operator::A, &signed, 0).is_ok(), signed == DEPLOYMENT.directories[0])
        }),
        CERTIFIED_MANIFEST => check_round_trip::<CertifiedManifest>(bytes)
            .and_then(|certified| certified.verify(&TRUST, 0).ok())
            .is_some_and(|saved| check_verdict(true, RECORDING.versions.contains(&saved))),
        _ => false,
    }
}

fn create_directories_file() -> Delegated<PublishedDirectories> {
    let secret = &DEPLOYMENT.secrets[&NodeId::new_publisher(0)];
    Delegated::sign(PublishedDirectories::new(&DEPLOYMENT.directories, &TRUST), secret)
}

fn check_verdict(is_accepted: bool, is_genuine: bool) -> bool {
    assert_eq!(is_accepted, is_genuine, "exactly the genuine values verify");
    is_accepted
}

/// Integers may have leading zeros on the wire, so the values are compared and not the bytes.
fn check_round_trip<T: Serialize + DeserializeOwned + PartialEq + Debug>(bytes: &[u8]) -> Option<T> {
    let value: T = decode(bytes).ok()?;
    assert_eq!(decode::<T>(&encode(&value)).unwrap(), value);
    assert!(decode::<T>(&[bytes, &[0]].concat()).is_err(), "a trailing byte is accepted");
    Some(value)
}

/// A download with two sources. Source 1 is honest.
struct Lane {
    download: Download,
    sender: LaneSender,
    object: Object,
}

impl Lane {
    fn new() -> Self {
        let object = Object::new(Arc::new((0..OBJECT_SIZE).map(|index| index as u8).collect::<Vec<_>>()));
        Self { download: Download::new("name", 4 * OBJECT_SIZE), sender: LaneSender::new(), object }
    }

    /// Asks both sources, and returns the frames to and from the honest one.
    fn run_tick(&mut self) -> Vec<u8> {
        let [_, request] = [0, 1].map(|source| {
            PlaintextTick::new(LANE_SHAPE, |writer| {
                self.download.write_request(writer, source, LANE_BYTES);
            })
        });
        request.iter_datagrams().flatten().for_each(|(_, body)| self.sender.handle_request(body));
        let chunks =
            PlaintextTick::new(LANE_SHAPE, |writer| self.sender.write_chunks(writer, |_| Some(self.object.clone())));
        chunks.iter_datagrams().flatten().for_each(|(_, body)| self.download.handle_chunk(1, body));
        let frames = request.iter_datagrams().chain(chunks.iter_datagrams()).flatten();
        frames.flat_map(|(kind, body)| [&[kind], &(body.len() as u16).to_le_bytes()[..], body].concat()).collect()
    }

    /// Returns whether the genuine object has arrived, and restarts the download if another one has.
    fn poll_object(&mut self) -> bool {
        let Some(object) = self.download.take_complete() else { return false };
        let is_genuine = object.verify().is_ok_and(|bytes| bytes == self.object.get_bytes());
        if !is_genuine {
            self.download.restart();
        }
        is_genuine
    }
}

pub fn create_lane_seeds() -> Vec<Vec<u8>> {
    let mut lane = Lane::new();
    vec![(0..3).flat_map(|_| [lane.run_tick(), vec![16, 0, 0]].concat()).collect()]
}

/// An input is the frames of source 0, among which any other kind of frame ends a tick. The download must complete.
pub fn run_lane(input: &[u8]) -> bool {
    let mut lane = Lane::new();
    for (kind, body) in Frames::new(input) {
        match kind {
            FRAME_LANE_REQUEST => lane.sender.handle_request(body),
            FRAME_LANE_CHUNK => lane.download.handle_chunk(0, body),
            _ => drop(lane.run_tick()),
        }
        if lane.poll_object() {
            return true;
        }
    }
    for _ in 0..MAX_LANE_TICKS {
        lane.run_tick();
        if lane.poll_object() {
            return true;
        }
    }
    panic!("the honest source did not complete the download in {MAX_LANE_TICKS} ticks");
}
