//! What the stores of operator A vouch for.

use blindlist_protocol::messages::replication::{CurrentVersion, Recovery, ReplicaReport};
use blindlist_protocol::{DeploymentSpec, NodeId, Operator, Role};
use blindlist_runtime::Time;
use blindlist_runtime::simulation::HostId;

use crate::cluster::*;

pub const FRESHNESS_MS: u32 = 10_000;

/// Returns a cluster with version 1, and the probe that receives the grants.
pub fn start_with_frontend(seed: u64) -> (Cluster, HostId) {
    start_spec_with_frontend(create_spec(), seed)
}

pub fn start_spec_with_frontend(mut spec: DeploymentSpec, seed: u64) -> (Cluster, HostId) {
    spec.generation.freshness_ms = FRESHNESS_MS;
    let mut cluster = Cluster::start(&spec, seed);
    let frontend = cluster.add_probe(NodeId::new(Operator::A, Role::Frontend, 0));
    cluster.run_for(SECOND);
    (cluster, frontend)
}

pub fn list_validities_ms(cluster: &Cluster, frontend: HostId, number: u64) -> [u32; 3] {
    [0, 1, 2].map(|store_index| cluster.get_validity_ms(frontend, store_index, number))
}

/// Starts `A[0]` while its peers are down or lagging, and expects no validity from it for version 1, and for version 2 only
/// one that counts down from a saved successor. Then starts the other stores of A, and expects them to vouch for `number`.
fn expect_refusal_until_renewal(cluster: &mut Cluster, frontend: HostId, number: u64) {
    cluster.start_hosts(&[A[0]]);
    cluster.wait_for_stores(&[A[0]], 2);
    cluster.run_for(SECOND / 2);
    let successor_age = cluster.save_times.get(&3).map(|&time| cluster.world.get_time() - time);
    let max_validity_ms = successor_age.map_or(0, |age| FRESHNESS_MS.saturating_sub(age.as_millis() as u32));
    assert_eq!(cluster.get_validity_ms(frontend, 0, 1), 0);
    assert!(cluster.get_validity_ms(frontend, 0, 2) <= max_validity_ms);
    cluster.start_hosts(&A);
    expect_renewal(cluster, frontend, number);
    assert_eq!(cluster.get_validity_ms(frontend, 0, 1), 0);
}

/// Expects that within 3 s version `number` is the newest, and that all stores of A vouch for it in full.
#[track_caller]
fn expect_renewal(cluster: &mut Cluster, frontend: HostId, number: u64) {
    cluster.run_for(3 * SECOND);
    assert_eq!(cluster.get_newest_number(), number);
    assert_eq!(list_validities_ms(cluster, frontend, number), [FRESHNESS_MS; 3]);
}

#[test]
fn newest_version_never_expires_and_its_parent_does() {
    let (mut cluster, frontend) = start_with_frontend(1);
    cluster.publish_versions(1);
    cluster.crash_hosts(&[PUBLISHER]);
    A.iter().for_each(|&host| cluster.world.set_wall_clock_offset(host, -3600));
    cluster.run_for(4 * SECOND);
    assert!(list_validities_ms(&cluster, frontend, 1).iter().all(|validity| (5500..=6100).contains(validity)));
    cluster.run_for(20 * SECOND);
    assert_eq!(list_validities_ms(&cluster, frontend, 1), [0; 3]);
    assert_eq!(list_validities_ms(&cluster, frontend, 2), [FRESHNESS_MS; 3]);
}

#[test]
fn validity_runs_from_the_receipt_because_a_certificate_may_form_elsewhere() {
    let (mut cluster, frontend) = start_with_frontend(2);
    // Operator A hears B's votes and signs, but nothing after that.
    B.iter().for_each(|&host| cluster.world.set_job_duration(host, SECOND / 2..=SECOND / 2));
    cluster.submit_changes(PUBLISHER, Vec::new());
    cluster.wait_until("A has signed", |cluster| {
        A.iter().all(|&host| cluster.get_status(host).unwrap().receipt_version == Some(2))
    });
    cluster.world.partition_one_way(&[B[0], B[1], B[2], PUBLISHER], &A);
    cluster.run_for(5 * SECOND);
    assert_eq!([A[0], B[0]].map(|host| cluster.get_status(host).unwrap().saved_version), [Some(1), Some(2)]);
    assert!(list_validities_ms(&cluster, frontend, 1).iter().all(|validity| (4000..=5100).contains(validity)));
    // Neither a restart nor a wipe renews the validity.
    cluster.restart_hosts(&[A[0]]);
    cluster.wait_for_stores(&[A[0]], 1);
    cluster.wipe_hosts(&[A[1]]);
    cluster.wait_for_stores(&[A[1]], 1);
    cluster.run_for(SECOND / 2);
    let validities = list_validities_ms(&cluster, frontend, 1);
    assert!(validities[..2] == [0; 2] && (1..=4600).contains(&validities[2]), "{validities:?}");
    cluster.restart_hosts(&A);
    cluster.wait_for_stores(&A, 1);
    cluster.run_for(SECOND / 2);
    assert_eq!(list_validities_ms(&cluster, frontend, 1), [0; 3]);
}

#[test]
fn staged_version_without_receipts_expires_nothing() {
    let (mut cluster, frontend) = start_with_frontend(3);
    cluster.crash_hosts(&B);
    cluster.submit_changes(PUBLISHER, Vec::new());
    cluster.run_for(12 * SECOND);
    assert_eq!(cluster.get_status(A[0]).unwrap().replica.staged_version, Some(2));
    assert_eq!(list_validities_ms(&cluster, frontend, 1), [FRESHNESS_MS; 3]);
}

#[test]
fn rolling_restart_keeps_the_newest_version_and_needs_no_other() {
    let (mut cluster, frontend) = start_with_frontend(4);
    let save_times = publish_timed_versions(&mut cluster, 2);
    for host in A {
        cluster.restart_hosts(&[host]);
        cluster.wait_until("the store vouches", |cluster| cluster.get_status(host).unwrap().is_vouching);
    }
    expect_renewal(&mut cluster, frontend, 3);
    expect_remaining_validities(&cluster, frontend, &save_times);
}

/// Publishes `count` versions, and returns the time at which the first node had the certificate of each.
fn publish_timed_versions(cluster: &mut Cluster, count: u64) -> Vec<Time> {
    let publish_version = |number| {
        cluster.submit_changes(PUBLISHER, Vec::new());
        cluster.wait_until("the version is saved", |cluster| cluster.get_newest_number() == number);
        cluster.world.get_time()
    };
    (2..2 + count).map(publish_version).collect()
}

/// Expects that all stores of A vouch for version 1 and its successors until the bound after the corresponding
/// `successor_times`, less at most 1.5 s.
#[track_caller]
fn expect_remaining_validities(cluster: &Cluster, frontend: HostId, successor_times: &[Time]) {
    for (number, &time) in (1..).zip(successor_times) {
        let remaining_ms = FRESHNESS_MS - (cluster.world.get_time() - time).as_millis() as u32;
        let (validities, expected) = (list_validities_ms(cluster, frontend, number), remaining_ms - 1500..remaining_ms);
        assert!(
            validities.iter().all(|validity| expected.contains(validity)),
            "{number}: {validities:?}, {expected:?}"
        );
    }
}

#[test]
fn slow_clock_of_a_store_extends_no_validity() {
    let mut spec = create_spec();
    spec.generation.freshness_ms = 100_000;
    let mut cluster = Cluster::start(&spec, 13);
    let frontend = cluster.add_probe(NodeId::new(Operator::A, Role::Frontend, 0));
    A.iter().for_each(|&host| cluster.world.set_clock_drift(host, -3800));
    publish_timed_versions(&mut cluster, 1);
    cluster.world.run_for(99 * SECOND);
    assert!(!list_validities_ms(&cluster, frontend, 1).contains(&0));
    cluster.world.run_for(SECOND + SECOND / 10);
    assert_eq!(list_validities_ms(&cluster, frontend, 1), [0; 3]);
}

#[test]
fn stores_that_restart_together_vouch_for_every_live_version_until_its_original_expiry() {
    let (mut cluster, frontend) = start_with_frontend(11);
    let save_times = publish_timed_versions(&mut cluster, 6);
    cluster.run_for(SECOND);
    cluster.crash_hosts(&A);
    cluster.run_for(SECOND);
    cluster.start_hosts(&A);
    expect_renewal(&mut cluster, frontend, 8);
    expect_remaining_validities(&cluster, frontend, &save_times);
    cluster.run_for(7 * SECOND);
    assert!((1..8).all(|number| list_validities_ms(&cluster, frontend, number) == [0; 3]));
}

#[test]
fn stores_that_restart_with_the_publisher_vouch_for_the_parent_from_their_start() {
    let (mut cluster, frontend) = start_with_frontend(12);
    cluster.publish_versions(1);
    cluster.restart_hosts(&[A[0], A[1], A[2], PUBLISHER]);
    expect_renewal(&mut cluster, frontend, 3);
    assert_eq!(list_validities_ms(&cluster, frontend, 1), [0; 3]);
    let validities = list_validities_ms(&cluster, frontend, 2);
    assert!(validities.iter().all(|validity| (6800..=7100).contains(validity)), "{validities:?}");
}

#[test]
fn store_vouches_for_nothing_before_it_has_caught_up() {
    let (mut cluster, frontend) = start_with_frontend(5);
    cluster.world.partition_both_ways(&[A[0]], &[A[1], A[2], B[0], B[1], B[2], PUBLISHER]);
    cluster.restart_hosts(&[A[0]]);
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster.get_status(A[0]).unwrap().responsive_frontend_count, 1);
    assert_eq!(list_validities_ms(&cluster, frontend, 1), [0, FRESHNESS_MS, FRESHNESS_MS]);
}

#[test]
fn witness_with_an_old_disk_does_not_renew_an_expired_version() {
    let (mut cluster, frontend) = start_with_frontend(6);
    let old_image = cluster.world.get_disk(A[1]).get_durable_image();
    cluster.world.partition_both_ways(&[A[2]], &[A[0], A[1], B[0], B[1], B[2], PUBLISHER]);
    cluster.publish_versions(1);
    cluster.crash_hosts(&[A[0], A[1]]);
    cluster.run_for(12 * SECOND);
    cluster.world.get_disk(A[1]).restore_image(&old_image);
    cluster.world.heal_partitions();
    cluster.world.partition_both_ways(&A, &[B[0], B[1], B[2], PUBLISHER]);
    // Stores 1 and 2 obtain version 2 slowly, so store 0 recovers from reports that do not know of it.
    [A[1], A[2]].iter().for_each(|&host| cluster.world.set_job_duration(host, SECOND / 2..=SECOND / 2));
    cluster.start_hosts(&[A[0], A[1]]);
    cluster.wait_for_stores(&A, 2);
    cluster.run_for(SECOND / 2);
    assert_eq!(list_validities_ms(&cluster, frontend, 1)[..2], [0; 2]);
    assert_eq!(list_validities_ms(&cluster, frontend, 2), [0, 0, FRESHNESS_MS]);
    [A[1], A[2]].iter().for_each(|&host| cluster.world.set_job_duration(host, POLL_INTERVAL..=POLL_INTERVAL));
    cluster.world.heal_partitions();
    expect_renewal(&mut cluster, frontend, 3);
    assert_eq!(list_validities_ms(&cluster, frontend, 1)[..2], [0; 2]);
}

#[test]
fn other_operator_does_not_renew_an_expired_version() {
    let (mut cluster, frontend) = start_with_frontend(7);
    let old_images = STORES.map(|host| cluster.world.get_disk(host).get_durable_image());
    cluster.crash_hosts(&[A[2]]);
    cluster.publish_versions(1);
    cluster.run_for(12 * SECOND);
    cluster.crash_hosts(&B);
    B.iter().for_each(|&host| cluster.world.get_disk(host).restore_image(&old_images[host]));
    // Operator B learns of version 2 again, and counts the validity of version 1 from then.
    cluster.world.partition_both_ways(&A, &B);
    cluster.start_hosts(&B);
    cluster.wait_for_stores(&B, 2);
    cluster.crash_hosts(&A);
    cluster.world.heal_partitions();
    // Version 3 renews operator B, and was proposed before the stores of A restart.
    expect_refusal_until_renewal(&mut cluster, frontend, 4);
}

#[test]
fn other_operator_and_one_lagging_peer_do_not_renew_an_expired_version() {
    let (mut cluster, frontend) = start_with_frontend(8);
    let old_images = STORES.map(|host| cluster.world.get_disk(host).get_durable_image());
    cluster.world.partition_both_ways(&[A[2]], &[A[0], A[1], B[0], B[1], B[2], PUBLISHER]);
    cluster.publish_versions(1);
    cluster.run_for(12 * SECOND);
    cluster.crash_hosts(&[A[0], A[1], B[0], B[1], B[2]]);
    B.iter().for_each(|&host| cluster.world.get_disk(host).restore_image(&old_images[host]));
    cluster.world.heal_partitions();
    cluster.start_hosts(&B);
    cluster.wait_for_stores(&[A[2], B[0], B[1], B[2]], 2);
    expect_refusal_until_renewal(&mut cluster, frontend, 3);
}

#[test]
fn other_operator_does_not_make_a_store_forget_its_receipt() {
    let (mut cluster, frontend) = start_with_frontend(9);
    // Operator A signs version 2, and never gets the receipts with which B completes the certificate.
    B.iter().for_each(|&host| cluster.world.set_job_duration(host, SECOND / 2..=SECOND / 2));
    cluster.submit_changes(PUBLISHER, Vec::new());
    cluster.wait_until("A[0] has signed", |cluster| cluster.get_status(A[0]).unwrap().receipt_version == Some(2));
    cluster.world.partition_one_way(&B, &[A[0], A[1], A[2], PUBLISHER]);
    cluster.run_for(12 * SECOND);
    assert_eq!([A[0], B[0]].map(|host| cluster.get_status(host).unwrap().saved_version), [Some(1), Some(2)]);
    cluster.crash_hosts(&A);
    let version = cluster.get_manifest(A[0], 1).compute_id();
    let (current, saved_key) = (Some(CurrentVersion { version, age_ms: 0 }), version.get_key());
    for index in 0..B.len() {
        let (probe, _) = cluster.replace_store_of_b(index);
        let report =
            ReplicaReport { saved: 1, saved_key, recovery: Recovery::CaughtUp, current, ..ReplicaReport::default() };
        cluster.with_probe(probe, |probe| probe.report = Some(report));
    }
    cluster.start_hosts(&[A[0]]);
    cluster.wait_for_stores(&[A[0]], 1);
    cluster.run_for(SECOND / 2);
    assert_eq!(cluster.get_validity_ms(frontend, 0, 1), 0);
}

#[test]
fn restarted_store_does_not_vouch_for_the_parent_of_a_staged_version() {
    let (mut cluster, frontend) = start_with_frontend(10);
    cluster.crash_hosts(&[A[0], A[2]]);
    cluster.submit_changes(PUBLISHER, Vec::new());
    cluster.run_for(SECOND);
    // Without a leader A[0] may not vote, so version 2 stays unfinished.
    cluster.crash_hosts(&[PUBLISHER]);
    cluster.start_hosts(&[A[0]]);
    cluster.run_for(25 * SECOND);
    assert_eq!(cluster.get_status(A[0]).unwrap().replica.staged_version, Some(2));
    assert_eq!(list_validities_ms(&cluster, frontend, 1), [0, FRESHNESS_MS, 0]);
    // A[0] does not get the certificate.
    cluster.world.partition_both_ways(&[A[0]], &[A[1], A[2], B[0], B[1], B[2]]);
    cluster.start_hosts(&[A[2]]);
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.get_validity_ms(frontend, 0, 1), 0);
    cluster.world.heal_partitions();
    cluster.start_hosts(&[PUBLISHER]);
    expect_renewal(&mut cluster, frontend, 3);
}

#[test]
fn store_that_may_not_vote_finishes_the_version_that_it_voted_for() {
    for step in 0..25 {
        let (mut cluster, frontend) = start_with_frontend(step.into());
        cluster.crash_hosts(&[A[2]]);
        cluster.submit_changes(PUBLISHER, Vec::new());
        cluster.run_for(2 * POLL_INTERVAL * step);
        cluster.crash_hosts(&[PUBLISHER]);
        cluster.restart_hosts(&[A[0]]);
        cluster.run_for(4 * SECOND);
        let number = cluster.get_newest_number();
        let receipt_numbers = [A[1], B[0]].map(|host| cluster.get_status(host).unwrap().receipt_version);
        assert_eq!(receipt_numbers, [Some(number); 2], "step={step}");
        assert_eq!(list_validities_ms(&cluster, frontend, number), [0, FRESHNESS_MS, 0], "step={step}");
        // A version without a quorum of votes is saved first, and is older than the restarted stores.
        let staged_number = cluster.get_status(A[1]).unwrap().replica.staged_version;
        cluster.start_hosts(&[A[2], PUBLISHER]);
        expect_renewal(&mut cluster, frontend, staged_number.unwrap_or(number) + 1);
    }
}
