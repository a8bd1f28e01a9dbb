//! Stores of operator B that lie.

use std::net::SocketAddr;
use std::sync::Arc;

use blindlist_link::Object;
use blindlist_protocol::messages::Message;
use blindlist_protocol::messages::replication::{Ballot, Recovery, ReplicaReport};
use blindlist_protocol::*;
use blindlist_runtime::simulation::{HostId, START_UNIX_SECONDS};
use blindlist_runtime::{Random, SeededRandom};

use crate::cluster::*;

/// Replaces store `index` of operator B by a probe that has its keys.
fn replace_store(cluster: &mut Cluster, index: usize) -> (HostId, NodeSecret) {
    let node = NodeId::new(Operator::B, Role::Store, index);
    cluster.crash_hosts(&[B[index]]);
    cluster.deployment.borrow_mut().replication.stores[1][index] = SocketAddr::from(([10, 0, 1, index as u8], 1));
    cluster.reload_nodes();
    let secret = cluster.deployment.borrow().secrets[&node].clone();
    (cluster.add_probe(node), secret)
}

fn count_rejections(cluster: &Cluster, host: HostId) -> u64 {
    cluster.get_status(host).unwrap().replica.rejected_message_count
}

#[test]
fn false_claims_and_false_data_delay_no_version() {
    let mut cluster = Cluster::start(&create_spec(), 1);
    cluster.publish(create_upserts(0..1000, "large"));
    let (probe, _) = replace_store(&mut cluster, 0);
    let claims = [(u64::MAX, (1, u64::MAX)), (u64::MAX, (u64::MAX, u64::MAX)), (1000, (0, 1)), (0, (5, 3))];
    for (saved, snapshots) in claims {
        cluster.with_probe(probe, |probe| {
            let (recovery, snapshots) = (Recovery::CaughtUp, Some(snapshots));
            probe.report = Some(ReplicaReport { saved, recovery, snapshots, ..ReplicaReport::default() });
            probe.served_object = Some(Object::new(Arc::new(vec![7; 100])));
        });
        cluster.wipe_hosts(&[A[0], PUBLISHER]);
        cluster.publish_versions(1);
        cluster.check_history(&[A[0]]);
    }
    assert!(count_rejections(&cluster, A[1]) > 0);
}

#[test]
fn forged_and_expired_ballots_fence_and_stage_nothing() {
    let mut cluster = Cluster::start(&create_spec(), 2);
    let (probe, store_secret) = replace_store(&mut cluster, 0);
    let root = cluster.deployment.borrow().root_secrets[Party::Publisher as usize].clone();
    let create_secret =
        |not_after| NodeSecret::generate(NodeId::new_publisher(0), &root, not_after, None, &mut SeededRandom::new(0));
    let version = Some(VersionId { number: 2, digest: Digest::default() });
    let ballot = Ballot { generation: cluster.trust.generation_digest(), epoch: u64::MAX, version };
    let ballots = [
        Delegated::sign(ballot, &store_secret),
        Delegated::sign(Ballot { generation: Digest::default(), ..ballot }, &create_secret(u64::MAX)),
        Delegated::sign(ballot, &create_secret(START_UNIX_SECONDS - 1)),
    ];
    let epoch = cluster.get_publisher_status(PUBLISHER).unwrap().epoch;
    for (index, ballot) in ballots.into_iter().enumerate() {
        let (promise, staged) = (Some(ballot.clone()), Some(ballot));
        cluster.with_probe(probe, |probe| {
            probe.report = Some(ReplicaReport { promise, staged, saved: 1, ..Default::default() })
        });
        cluster.run_for(SECOND);
        // Stores trust their own operator with expired ballots, so the last one reaches the rest of operator B.
        for peer_index in 0..if index < 2 { 5 } else { A.len() } {
            let report: ReplicaReport = cluster.get_message(probe, peer_index).unwrap();
            assert_eq!((report.promise.map(|ballot| ballot.get_unverified().epoch), report.staged), (epoch, None));
        }
    }
    assert_eq!(cluster.get_publisher_status(PUBLISHER).unwrap().epoch, epoch);
    assert!(count_rejections(&cluster, A[0]) > 0);
}

#[test]
fn other_operators_receipts_do_not_replace_the_own_quorum() {
    let mut cluster = Cluster::start(&create_spec(), 3);
    let probes = [0, 1].map(|index| replace_store(&mut cluster, index));
    cluster.crash_hosts(&[A[1], A[2]]);
    cluster.submit_changes(PUBLISHER, Vec::new());
    cluster.run_for(SECOND);
    let report: ReplicaReport = cluster.get_message(probes[0].0, A[0]).unwrap();
    let version = report.staged.unwrap().get_unverified().version.unwrap();
    for (probe, secret) in probes {
        cluster.with_probe(probe, |probe| {
            let receipt =
                Some(Delegated::sign(Receipt { version, incarnation: probe.links.local_incarnation() }, &secret));
            probe.report =
                Some(ReplicaReport { receipt, saved: 1, recovery: Recovery::CaughtUp, ..Default::default() });
        });
    }
    cluster.run_for(3 * SECOND);
    assert!(cluster.get_status(A[0]).unwrap().receipt_version < Some(2));
    cluster.start_hosts(&[A[1]]);
    cluster.wait_for_stores(&[A[0], A[1]], 2);
}

#[test]
fn mutated_reports_are_dropped_or_harmless() {
    let mut cluster = Cluster::start(&create_spec(), 4);
    let (probe, _) = replace_store(&mut cluster, 0);
    cluster.run_for(SECOND);
    let mut random = SeededRandom::new(4);
    for sequence in 0..200 {
        let report: ReplicaReport = cluster.get_message(probe, A[0]).unwrap();
        let mut body = encode(&ReplicaReport { sequence, receipt: None, ..report });
        let index = 2 + random.next_below(body.len() as u64 - 2) as usize;
        body[index] = random.next_u64() as u8;
        cluster.with_probe(probe, |probe| probe.frame = Some((ReplicaReport::KIND, body)));
        cluster.run_for(SECOND / 20);
    }
    assert!(count_rejections(&cluster, A[0]) > 0);
    cluster.publish_versions(1);
    cluster.check_history(&A);
}

#[test]
fn withheld_proposal_of_an_earlier_publisher_blocks_nothing() {
    let mut cluster = Cluster::start(&create_spec(), 5);
    let (probe, _) = replace_store(&mut cluster, 0);
    cluster.world.partition_both_ways(&[PUBLISHER], &STORES);
    cluster.submit_changes(PUBLISHER, create_upserts(500..501, "withheld"));
    cluster.run_for(SECOND);
    let ReplicaReport { promise, staged, snapshots, .. } = cluster.get_message(probe, PUBLISHER - 1).unwrap();
    assert!(staged.is_some());
    cluster.with_probe(probe, |probe| {
        probe.report = Some(ReplicaReport { promise, staged, snapshots, saved: 1, ..Default::default() })
    });
    cluster.wipe_hosts(&[PUBLISHER]);
    cluster.world.heal_partitions();
    assert_eq!(cluster.publish_versions(1), 2);
    cluster.check_history(&A);
}
