//! The memory that the other operator can make a store hold.

use blindlist_fuzz::harness::{Harness, RECORDING, Step, Subject};
use blindlist_link::{Download, PlaintextTick, Shape};
use blindlist_protocol::messages::replication::HistoryObject;
use blindlist_protocol::{NodeId, Operator, Role, encode};

fn start_store() -> Harness {
    let subject = Subject::Server(NodeId::new(Operator::A, Role::Store, 0));
    let mut harness = Harness::new(subject, &RECORDING.final_disks[&subject]);
    harness.connect_peers();
    harness
}

/// Makes store `store_index` of operator B request `names` in one tick. Returns the size of all objects in memory.
fn request_objects(harness: &mut Harness, store_index: usize, names: &[HistoryObject]) -> u64 {
    let peer_index = harness.find_peer(Subject::Server(NodeId::new(Operator::B, Role::Store, store_index)));
    let tick = PlaintextTick::new(Shape { datagram_size: 1200, datagram_count: 1 }, |writer| {
        names.iter().for_each(|name| assert!(Download::new(encode(name), 1).write_request(writer, 0, 1)));
    });
    tick.iter_datagrams().flatten().for_each(|(kind, body)| harness.run_step(Step::Frame { peer_index, kind, body }));
    (0..2).for_each(|_| harness.run_step(Step::Tick));
    harness.get_store_status().unwrap().replica.served_object_bytes
}

#[test]
fn object_name_with_a_false_digest_loads_no_file() {
    let genuine = RECORDING.versions[0].id();
    let [mut snapshot, mut delta] = [genuine, RECORDING.versions[1].id()];
    (snapshot.digest.0[31], delta.digest.0[31]) = (!snapshot.digest.0[31], !delta.digest.0[31]);
    let names = [HistoryObject::Snapshot(snapshot), HistoryObject::Deltas { first: delta.number, last: delta }];
    // A false snapshot name takes the operator's quota of large objects, so each request goes to a new store.
    for name in names {
        assert_eq!(request_objects(&mut start_store(), 0, &[name]), 0);
    }
    let delta = HistoryObject::Deltas { first: delta.number, last: RECORDING.versions[1].id() };
    for name in [HistoryObject::Snapshot(genuine), delta] {
        assert_ne!(request_objects(&mut start_store(), 0, &[name]), 0);
    }
}

#[test]
fn peer_that_takes_over_objects_stays_within_its_limit() {
    let create_name = |(first, last)| HistoryObject::Certificates { first, last };
    let [first, second, third] = [(1, 1), (2, 2), (1, 2)].map(create_name);
    let snapshot = HistoryObject::Snapshot(RECORDING.versions[0].id());
    let expected = request_objects(&mut start_store(), 0, &[second, third, snapshot]);
    let mut harness = start_store();
    for name in [first, second, third, snapshot] {
        request_objects(&mut harness, 0, &[name]);
        request_objects(&mut harness, 1, &[name]);
    }
    assert_eq!(request_objects(&mut harness, 1, &[]), expected);
}
