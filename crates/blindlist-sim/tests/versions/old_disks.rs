//! Operator A must not vouch for a version whose successor was saved more than `FRESHNESS_MS` ago.
//! Operator B is malicious: its stores are restored to an earlier state and so deny the successor.

use blindlist_protocol::DeploymentSpec;
use blindlist_runtime::simulation::HostId;

use crate::cluster::*;
use crate::freshness::{FRESHNESS_MS, list_validities_ms, start_spec_with_frontend, start_with_frontend};
use crate::restores::REPLICAS;

/// Returns the validity that a frontend derives for version `number`: the second highest of the three grants.
fn get_quorum_validity_ms(cluster: &Cluster, frontend: HostId, number: u64) -> u32 {
    let mut validities = list_validities_ms(cluster, frontend, number);
    validities.sort_unstable();
    validities[1]
}

/// Runs `save_successor`, then restarts `hosts` from the disks that they had before it.
fn roll_back_hosts(cluster: &mut Cluster, hosts: &[HostId], save_successor: impl FnOnce(&mut Cluster)) {
    let images: Vec<_> = hosts.iter().map(|&host| cluster.world.get_disk(host).get_durable_image()).collect();
    save_successor(cluster);
    cluster.crash_hosts(hosts);
    hosts.iter().zip(&images).for_each(|(&host, image)| cluster.world.get_disk(host).restore_image(image));
    cluster.start_hosts(hosts);
}

#[test]
fn three_old_disks_vouch_for_no_superseded_version() {
    let (mut cluster, frontend) = start_with_frontend(1);
    roll_back_hosts(&mut cluster, &STORES, |cluster| {
        cluster.publish_versions(1);
        cluster.crash_hosts(&[PUBLISHER]);
    });
    cluster.run_for(100 * SECOND);
    assert_eq!(get_quorum_validity_ms(&cluster, frontend, 1), 0);
}

#[test]
fn one_old_disk_and_one_dead_store_vouch_for_no_superseded_version() {
    let (mut cluster, frontend) = start_with_frontend(2);
    roll_back_hosts(&mut cluster, &[A[0], B[0], B[1], B[2]], |cluster| {
        cluster.world.partition_both_ways(&[A[2]], &[A[0], A[1], B[0], B[1], B[2], PUBLISHER]);
        cluster.publish_versions(1);
        cluster.crash_hosts(&[A[1], PUBLISHER]);
    });
    cluster.world.heal_partitions();
    cluster.run_for(100 * SECOND);
    assert_eq!(get_quorum_validity_ms(&cluster, frontend, 1), 0);
}

/// The first publisher keeps its memory, is fenced without knowing it, and reports version 1 in a new session.
#[test]
fn fenced_leader_does_not_renew_a_superseded_version() {
    let (mut cluster, frontend) = start_spec_with_frontend(DeploymentSpec { publisher_count: 2, ..create_spec() }, 3);
    let standby = PUBLISHER + 1;
    roll_back_hosts(&mut cluster, &[A[0], B[0], B[1], B[2]], |cluster| {
        cluster.world.partition_both_ways(&[A[2], PUBLISHER], &[A[0], A[1], B[0], B[1], B[2], standby]);
        cluster.start_hosts(&[standby]);
        cluster.publish_from(standby, create_upserts(500..501, "second"));
        cluster.crash_hosts(&[A[1], standby]);
    });
    cluster.world.heal_partitions();
    cluster.run_for(100 * SECOND);
    assert!(cluster.get_publisher_status(PUBLISHER).unwrap().is_leader);
    assert_eq!(get_quorum_validity_ms(&cluster, frontend, 1), 0);
}

/// To the first publisher and `A[2]` this looks like one dead store and a plain restart, so `A[0]` must not vote.
#[test]
fn fenced_leader_saves_no_second_version_with_one_number() {
    let (mut cluster, _) = start_spec_with_frontend(DeploymentSpec { publisher_count: 2, ..create_spec() }, 9);
    let standby = PUBLISHER + 1;
    roll_back_hosts(&mut cluster, &[A[0], B[0], B[1], B[2]], |cluster| {
        cluster.world.partition_both_ways(&[A[2], PUBLISHER], &[A[0], A[1], B[0], B[1], B[2], standby]);
        cluster.start_hosts(&[standby]);
        cluster.publish_from(standby, create_upserts(500..501, "second"));
        cluster.crash_hosts(&[A[1], standby]);
    });
    cluster.world.heal_partitions();
    cluster.submit_changes(PUBLISHER, create_upserts(600..601, "conflicting"));
    cluster.run_for(30 * SECOND);
    assert!(cluster.poll_outcome(PUBLISHER).is_none());
}

/// The restored publisher cannot lead, because the one store with a current disk is dead.
#[test]
fn restored_publisher_does_not_renew_a_superseded_version() {
    let (mut cluster, frontend) = start_with_frontend(4);
    roll_back_hosts(&mut cluster, &[A[0], B[0], B[1], B[2], PUBLISHER], |cluster| {
        cluster.world.partition_both_ways(&[A[2]], &[A[0], A[1], B[0], B[1], B[2], PUBLISHER]);
        cluster.publish_versions(1);
        cluster.crash_hosts(&[A[1]]);
    });
    cluster.world.heal_partitions();
    cluster.run_for(100 * SECOND);
    assert_eq!(get_quorum_validity_ms(&cluster, frontend, 1), 0);
}

/// Operator B replays saved version 2 to three stores that have forgotten versions 2 and 3.
#[test]
fn replayed_version_is_not_taken_for_a_new_one() {
    let (mut cluster, frontend) = start_with_frontend(5);
    roll_back_hosts(&mut cluster, &A, |cluster| {
        cluster.publish_versions(1);
        cluster.wait_for_stores(&STORES, 2);
        roll_back_hosts(cluster, &B, |cluster| {
            cluster.publish_versions(1);
            cluster.crash_hosts(&[PUBLISHER, A[0], A[1], A[2]]);
        });
    });
    cluster.wait_for_stores(&A, 2);
    cluster.run_for(100 * SECOND);
    assert_eq!(get_quorum_validity_ms(&cluster, frontend, 2), 0);
}

#[test]
fn rolling_restart_without_a_publisher_keeps_the_newest_version() {
    let (mut cluster, frontend) = start_with_frontend(6);
    cluster.crash_hosts(&[PUBLISHER]);
    for host in A {
        cluster.restart_hosts(&[host]);
        cluster.run_for(2 * SECOND);
    }
    cluster.run_for(100 * SECOND);
    assert_eq!(get_quorum_validity_ms(&cluster, frontend, 1), FRESHNESS_MS);
}

#[test]
fn restart_of_every_process_vouches_again_within_seconds() {
    let (mut cluster, frontend) = start_with_frontend(7);
    cluster.restart_hosts(&[0, 1, 2, 3, 4, 5, PUBLISHER]);
    cluster.run_for(5 * SECOND);
    assert_eq!(get_quorum_validity_ms(&cluster, frontend, cluster.get_newest_number()), FRESHNESS_MS);
}

/// This is outside the assumption of P3: no process has seen the lost version. Its number must not return.
#[test]
fn old_copies_of_every_disk_reuse_no_number_once_their_restore_is_declared() {
    let mut cluster = Cluster::start(&create_spec(), 8);
    for _ in 0..3 {
        let backup = cluster.export_backup();
        roll_back_hosts(&mut cluster, &REPLICAS, |cluster| _ = cluster.publish_versions(1));
        let lost_number = cluster.get_newest_number();
        cluster.declare_restore(&backup, &REPLICAS);
        cluster.start_hosts(&REPLICAS);
        assert!(cluster.publish(Vec::new()).version > lost_number);
    }
}
