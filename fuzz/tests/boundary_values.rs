//! Sends each kind of frame to each node truncated, and with an extreme integer, at every offset near its ends.

use std::collections::BTreeMap;

use blindlist_fuzz::harness::{Harness, RECORDING, Step, Subject, iter_steps};
use blindlist_protocol::{NodeId, Party, Role, encode};
use blindlist_runtime::simulation::DiskImage;

/// The fields that no signature covers are mostly within this many bytes of an end of a body.
const EDGE_SIZE: usize = 48;
const CHANGE_COUNT: usize = 4;
const VARIANT_COUNT: usize = 2 * EDGE_SIZE * CHANGE_COUNT;
/// A kind of frame that is too rare for this many replays gets several variants in place of each original.
const MAX_REPLAY_COUNT: usize = 24;

/// Returns `body` truncated at an offset, or with an extreme varint in place of one or two bytes there.
fn create_variant(body: &[u8], variant_index: usize) -> Vec<u8> {
    let position = variant_index % VARIANT_COUNT / CHANGE_COUNT;
    let offset = if position < EDGE_SIZE { position } else { body.len().saturating_sub(2 * EDGE_SIZE - position) };
    let (head, tail) = body.split_at(offset.min(body.len()));
    let replace_bytes = |count, value: u64| [head, &encode(&value), tail.get(count..).unwrap_or_default()].concat();
    match variant_index % CHANGE_COUNT {
        0 => head.to_vec(),
        1 => replace_bytes(1, u64::MAX),
        2 => replace_bytes(1, u32::MAX.into()),
        _ => replace_bytes(2, u32::MAX.into()),
    }
}

/// Replays `script` until every variant of the frames of `kind` has been sent. Each peer sends at most `frame_count`.
///
/// A variant precedes its original, since a node ignores a second frame with one sequence number. All peers go through the
/// variants in the same order, so that a value also has a quorum.
fn replay_variants(subject: Subject, disk: &DiskImage, script: &[u8], kind: u8, frame_count: usize) {
    let burst_size = VARIANT_COUNT.div_ceil(frame_count * MAX_REPLAY_COUNT);
    for first_index in (0..VARIANT_COUNT).step_by(frame_count * burst_size) {
        println!("frame kind {kind}, from variant {first_index}");
        let (mut harness, mut variant_indices) = (Harness::new(subject, disk), BTreeMap::new());
        harness.connect_peers();
        for step in iter_steps(script) {
            if let Step::Frame { peer_index, kind: step_kind, body } = step
                && step_kind == kind
            {
                for index in variant_indices.entry(peer_index).or_insert(first_index..).take(burst_size) {
                    harness.run_step(Step::Frame { peer_index, kind, body: &create_variant(body, index) });
                }
            }
            harness.run_step(step);
        }
    }
}

/// The harness panics on a wrong answer, a tick of another size, or a deadline that does not advance.
fn check_node(subject: Subject) {
    for (script, disk) in RECORDING.scripts[&subject].iter().zip(&RECORDING.initial_disks[&subject]) {
        let mut frame_counts = BTreeMap::<u8, BTreeMap<u8, usize>>::new();
        for step in iter_steps(script) {
            if let Step::Frame { peer_index, kind, .. } = step {
                *frame_counts.entry(kind).or_default().entry(peer_index).or_default() += 1;
            }
        }
        assert!(!frame_counts.is_empty(), "a recording of {subject:?} has no frame");
        for (kind, peer_counts) in frame_counts {
            replay_variants(subject, disk, script, kind, peer_counts.into_values().max().unwrap());
        }
    }
}

fn check_server(party: Party, role: Role, index: u32) {
    check_node(Subject::Server(NodeId { party, role, index }));
}

#[test]
fn client_survives_boundary_values() {
    check_node(Subject::Client);
}

#[test]
fn frontend_survives_boundary_values() {
    check_server(Party::A, Role::Frontend, 0);
}

#[test]
fn worker_survives_boundary_values() {
    check_server(Party::A, Role::Worker, 0);
}

#[test]
fn store_survives_boundary_values() {
    check_server(Party::A, Role::Store, 1);
}

#[test]
fn publisher_survives_boundary_values() {
    check_server(Party::Publisher, Role::Publisher, 0);
}
