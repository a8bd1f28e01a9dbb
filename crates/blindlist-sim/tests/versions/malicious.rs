//! Stores of operator B that send false reports, ballots and requests.

use std::sync::Arc;

use blindlist_link::Object;
use blindlist_protocol::messages::Message;
use blindlist_protocol::messages::replication::{Ballot, HistoryObject, Recovery, ReplicaReport};
use blindlist_protocol::*;
use blindlist_runtime::simulation::{HostId, START_UNIX_SECONDS};
use blindlist_runtime::{Disk, Random, SeededRandom};

use crate::cluster::*;

/// The lifetime of the delegation of a stolen publisher key.
const STOLEN_KEY_SECONDS: u64 = 10;

fn generate_publisher_secret(cluster: &Cluster, not_after: u64) -> NodeSecret {
    let root = &cluster.deployment.borrow().root_secrets[Party::Publisher as usize];
    NodeSecret::generate(NodeId::new_publisher(0), root, not_after, None, &mut SeededRandom::new(0))
}

/// Returns the highest epoch whose counter is `counter`.
fn get_last_epoch(counter: u64) -> u64 {
    ((counter + 1) << 30) - 1
}

fn count_rejections(cluster: &Cluster, host: HostId) -> u64 {
    cluster.get_status(host).unwrap().replica.rejected_message_count
}

#[test]
fn false_claims_and_false_data_delay_no_version() {
    let mut cluster = Cluster::start(&create_spec(), 1);
    cluster.publish(create_upserts(0..1000, "large"));
    let (probe, _) = cluster.replace_store_of_b(0);
    let claims =
        [(u64::MAX, (1, u64::MAX)), (u64::MAX, (u64::MAX, u64::MAX)), (1000, (0, 1)), (0, (5, 3)), (1, (1, 1))];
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
    let saved_key = cluster.get_manifest(A[0], 1).compute_id().get_key();
    let (probe, store_secret) = cluster.replace_store_of_b(0);
    let create_secret = |not_after| generate_publisher_secret(&cluster, not_after);
    let version = Some(VersionId { number: 2, digest: Digest::default() });
    let ballot = Ballot { history_id: cluster.trust.deployment_id(), epoch: u64::MAX, version };
    let ballots = [
        Delegated::sign(ballot, &store_secret),
        Delegated::sign(Ballot { history_id: Digest::default(), ..ballot }, &create_secret(u64::MAX)),
        Delegated::sign(ballot, &create_secret(START_UNIX_SECONDS - 1)),
    ];
    let epoch = cluster.get_publisher_status(PUBLISHER).unwrap().epoch;
    for ballot in ballots {
        let (promise, staged) = (Some(ballot.clone()), Some(ballot));
        cluster.with_probe(probe, |probe| {
            probe.report = Some(ReplicaReport { promise, staged, saved: 1, saved_key, ..Default::default() })
        });
        cluster.run_for(SECOND);
        for peer_index in 0..5 {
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
    let saved_key = cluster.get_manifest(A[0], 1).compute_id().get_key();
    let probes = [0, 1].map(|index| cluster.replace_store_of_b(index));
    cluster.crash_hosts(&[A[1], A[2]]);
    cluster.submit_changes(PUBLISHER, Vec::new());
    cluster.run_for(SECOND);
    let report: ReplicaReport = cluster.get_message(probes[0].0, A[0]).unwrap();
    let version = report.staged.unwrap().get_unverified().version.unwrap();
    for (probe, secret) in probes {
        cluster.with_probe(probe, |probe| {
            let receipt =
                Some(Delegated::sign(Receipt { version, incarnation: probe.links.local_incarnation() }, &secret));
            probe.report = Some(ReplicaReport {
                receipt,
                saved: 1,
                saved_key,
                recovery: Recovery::CaughtUp,
                ..Default::default()
            });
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
    let (probe, _) = cluster.replace_store_of_b(0);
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
    let saved_key = cluster.get_manifest(A[0], 1).compute_id().get_key();
    let (probe, _) = cluster.replace_store_of_b(0);
    cluster.world.partition_both_ways(&[PUBLISHER], &STORES);
    cluster.submit_changes(PUBLISHER, create_upserts(500..501, "withheld"));
    cluster.run_for(SECOND);
    let ReplicaReport { promise, staged, snapshots, .. } = cluster.get_message(probe, PUBLISHER - 1).unwrap();
    assert!(staged.is_some());
    cluster.with_probe(probe, |probe| {
        probe.report = Some(ReplicaReport { promise, staged, snapshots, saved: 1, saved_key, ..Default::default() })
    });
    cluster.wipe_hosts(&[PUBLISHER]);
    cluster.world.heal_partitions();
    assert_eq!(cluster.publish_versions(1), 2);
    cluster.check_history(&A);
}

#[test]
fn expired_publisher_key_and_one_store_stop_neither_operator() {
    for epoch in [u64::MAX, get_last_epoch(START_UNIX_SECONDS + STOLEN_KEY_SECONDS)] {
        let mut cluster = Cluster::start(&create_spec(), 6);
        let saved_key = cluster.get_manifest(A[0], 1).compute_id().get_key();
        let (probe, _) = cluster.replace_store_of_b(0);
        let secret = generate_publisher_secret(&cluster, START_UNIX_SECONDS + STOLEN_KEY_SECONDS);
        cluster.run_for(SECOND * (STOLEN_KEY_SECONDS as u32 + 1));
        // A ballot for the staged version has the most effect, since every party reports that version.
        cluster.world.partition_both_ways(&[B[1], B[2]], &[A[0], A[1], A[2], PUBLISHER]);
        cluster.submit_changes(PUBLISHER, Vec::new());
        cluster.run_for(SECOND);
        let report: ReplicaReport = cluster.get_message(probe, A[0]).unwrap();
        let ballot = Some(Delegated::sign(Ballot { epoch, ..*report.staged.unwrap().get_unverified() }, &secret));
        cluster.with_probe(probe, |probe| {
            probe.report = Some(ReplicaReport {
                promise: ballot.clone(),
                staged: ballot,
                saved: 1,
                saved_key,
                ..Default::default()
            })
        });
        cluster.run_for(SECOND);
        cluster.world.heal_partitions();
        assert_eq!(cluster.world.get_exit_reason(PUBLISHER), None, "epoch={epoch}");
        cluster.wait_for_stores(&A, 2);
        cluster.wait_for_outcome(PUBLISHER).ok();
        assert_eq!(cluster.publish_versions(1), 3);
    }
}

#[test]
fn publisher_with_a_longer_delegation_exceeds_every_epoch_of_a_stolen_key() {
    let not_after = START_UNIX_SECONDS + 1000;
    let mut cluster = Cluster::start(&create_spec(), 7);
    let (probe, _) = cluster.replace_store_of_b(0);
    let secret = generate_publisher_secret(&cluster, not_after);
    for epoch in [get_last_epoch(not_after), u64::MAX] {
        let ballot = Ballot { history_id: cluster.trust.deployment_id(), epoch, version: None };
        let promise = Some(Delegated::sign(ballot, &secret));
        cluster.with_probe(probe, |probe| probe.report = Some(ReplicaReport { promise, ..Default::default() }));
        cluster.run_for(SECOND);
        cluster.restart_hosts(&[PUBLISHER]);
        cluster.publish_versions(1);
    }
    cluster.check_history(&A);
}

#[test]
fn store_that_lost_its_disk_gives_no_vote_after_a_recovery_through_the_other_operator() {
    let mut spec = create_spec();
    spec.publisher_count = 2;
    let mut cluster = Cluster::start(&spec, 8);
    let second_publisher = PUBLISHER + 1;
    let old_images = STORES.map(|host| cluster.world.get_disk(host).get_durable_image());
    // The first publisher and A[1] miss both the takeover and version 2.
    cluster.world.partition_both_ways(&[A[1], PUBLISHER], &[A[0], A[2], B[0], B[1], B[2], second_publisher]);
    cluster.start_hosts(&[second_publisher]);
    assert_eq!(cluster.publish_from(second_publisher, create_upserts(200..210, "saved")).version, 2);
    // Operator B denies version 2 by returning to its earlier state.
    cluster.crash_hosts(&[A[0], A[2], B[0], B[1], B[2], second_publisher]);
    B.iter().for_each(|&host| cluster.world.get_disk(host).restore_image(&old_images[host]));
    cluster.world.get_disk(A[0]).wipe();
    cluster.world.heal_partitions();
    cluster.start_hosts(&[A[0], B[0], B[1], B[2]]);
    cluster.submit_changes(PUBLISHER, create_upserts(300..310, "conflicting"));
    cluster.run_for(8 * SECOND);
    assert!(cluster.is_caught_up(A[0]) && cluster.poll_outcome(PUBLISHER).is_none());
    assert!(cluster.get_status(A[1]).unwrap().receipt_version < Some(2));
}

#[test]
fn other_operator_keeps_one_large_object_in_memory() {
    let mut spec = create_spec();
    spec.replication_lane_bytes = 30_000;
    let mut cluster = Cluster::start(&spec, 9);
    (0..4).for_each(|index| _ = cluster.publish(create_upserts(0..700, &format!("{index:0>200}"))));
    let probes = [0, 1, 2].map(|index| cluster.replace_store_of_b(index).0);
    cluster.run_for(5 * SECOND);
    let names = cluster.list_file_names(A[0], ".snapshot");
    assert!(names.len() >= probes.len());
    let disk = cluster.world.get_disk(A[0]).clone();
    let max_size = names.iter().map(|name| disk.read_file(name).unwrap().len() as u64).max().unwrap();
    for (probe, name) in probes.into_iter().zip(names.iter().rev().take(probes.len()).rev()) {
        let version = cluster.get_manifest(A[0], name[..10].parse().unwrap()).compute_id();
        cluster.with_probe(probe, |probe| probe.requested_objects = vec![HistoryObject::Snapshot(version)]);
        let mut peak_size = 0;
        cluster.run_until(4 * SECOND, |cluster| {
            peak_size = peak_size.max(cluster.get_status(A[0]).unwrap().replica.served_object_bytes);
            false
        });
        assert!(peak_size <= max_size, "{peak_size} bytes are in memory; the largest snapshot has {max_size}");
        // A newer snapshot has priority, because a recovery waits for it.
        let served_size = cluster.get_status(A[0]).unwrap().replica.served_object_bytes;
        assert_eq!(served_size, disk.read_file(name).unwrap().len() as u64);
    }
}

#[test]
fn other_operator_keeps_one_copy_of_a_large_delta_in_memory() {
    let mut spec = DeploymentSpec::new(Profile::Small, 30_000).unwrap();
    spec.generation.min_version_interval_ms = 0;
    (spec.settings, spec.replication_lane_bytes) = (create_spec().settings, 250_000);
    let mut cluster = Cluster::start(&spec, 10);
    cluster.publish(create_upserts(0..20_000, &"x".repeat(200)));
    let newest = cluster.publish_versions(2);
    let (probe, _) = cluster.replace_store_of_b(0);
    let delta_size = cluster.world.get_disk(A[0]).read_file(&cluster.list_file_names(A[0], ".delta")[0]).unwrap().len();
    assert!(delta_size > HistoryObject::DELTA_BATCH_SIZE);
    // Each of these objects ends after the large delta of version 2.
    let names = (2..=newest)
        .map(|number| HistoryObject::Deltas { first: 2, last: cluster.get_manifest(A[0], number).compute_id() });
    let names = names.collect();
    cluster.with_probe(probe, |probe| probe.requested_objects = names);
    cluster.run_for(8 * SECOND);
    assert_eq!(cluster.get_status(A[0]).unwrap().replica.served_object_bytes as usize / delta_size, 1);
}
