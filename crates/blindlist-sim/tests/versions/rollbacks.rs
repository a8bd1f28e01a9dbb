//! Old copies of disks without a declared restore: a recovery if one node has the newest version, and else a conflict.

use blindlist_protocol::NodeId;
use blindlist_runtime::simulation::HostId;
use blindlist_server::{HistoryConflict, PublishError};

use crate::cluster::*;
use crate::history::publish_large_versions;
use crate::restores::{REPLICAS, STANDBY, start_cluster};

/// Restarts every node three times, and publishes until no node holds a version from before the last restart.
fn outlast_cold_starts(cluster: &mut Cluster) {
    for _ in 0..3 {
        cluster.run_for(20 * SECOND);
        cluster.restart_hosts(&REPLICAS);
        cluster.publish_versions(2);
    }
    let number = cluster.get_newest_number();
    while REPLICAS.iter().any(|&host| cluster.list_numbers(host)[0] <= number) {
        publish_large_versions(cluster, 5);
    }
}

#[track_caller]
fn expect_conflict(cluster: &mut Cluster) -> HistoryConflict {
    let number = cluster.get_newest_number();
    cluster.run_for(5 * SECOND);
    cluster.submit_changes(PUBLISHER, Vec::new());
    let result = cluster.wait_for_outcome(PUBLISHER);
    let Err(PublishError::HistoryConflict(conflict)) = result else { panic!("{result:?}") };
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.get_newest_number(), number);
    conflict
}

#[test]
fn only_current_disk_keeps_its_versions_although_no_certificate_links_them() {
    for (seed, current_host) in (24..).zip([A[2], PUBLISHER]) {
        let mut cluster = start_cluster(1, seed);
        cluster.publish_versions(1);
        let old_hosts = Vec::from_iter(REPLICAS.into_iter().filter(|&host| host != current_host));
        let images = cluster.copy_current_disks(&old_hosts);
        outlast_cold_starts(&mut cluster);
        let last_number = cluster.get_newest_number();
        cluster.run_for(3 * SECOND);
        cluster.start_with_disks(&images);
        cluster.restart_hosts(&REPLICAS);
        assert_eq!(cluster.publish(Vec::new()).version, last_number + 1);
        cluster.wait_for_stores(&STORES, last_number + 1);
        assert!(cluster.export_records(B[0], last_number + 1).unwrap() == cluster.records, "seed={seed}");
    }
}

#[test]
fn store_and_standby_from_before_pruned_cold_starts_rejoin() {
    let mut cluster = start_cluster(1, 63);
    cluster.publish_versions(2);
    let images = [A[2], PUBLISHER].map(|host| cluster.copy_current_disk(host));
    outlast_cold_starts(&mut cluster);
    let number = cluster.get_newest_number();
    cluster.start_with_disk(A[2], &images[0]);
    cluster.wait_for_stores(&STORES, number);
    cluster.crash_hosts(&[PUBLISHER]);
    cluster.start_with_disk(STANDBY, &images[1]);
    assert_eq!(cluster.publish_from(STANDBY, Vec::new()).version, number + 1);
}

/// Rolls back every disk, publishes `repeated_count` versions, and starts `hosts` with disks that have 30 lost ones.
fn return_lost_disks(
    retention_seconds: u64,
    repeated_count: u64,
    hosts: &[HostId],
    seed: u64,
) -> (Cluster, u64, Records) {
    let mut cluster = start_cluster(retention_seconds, seed);
    let (images, records) = (cluster.copy_current_disks(&REPLICAS), cluster.records.clone());
    publish_large_versions(&mut cluster, 30);
    let (lost_images, lost_number) = (cluster.copy_current_disks(hosts), cluster.get_newest_number());
    let lost_records = std::mem::replace(&mut cluster.records, records);
    cluster.allows_repeated_numbers = true;
    cluster.start_with_disks(&images);
    (0..repeated_count).for_each(|_| _ = cluster.publish(create_upserts(200..201, "repeated")));
    cluster.run_for(SECOND);
    cluster.start_with_disks(&lost_images);
    (cluster, lost_number, lost_records)
}

/// Bug 101 without a declaration. With `has_cold_start` no store vouches when the disk returns.
#[test]
fn disk_with_lost_versions_stops_publication_and_replaces_no_version() {
    let cases = [(3600, 1), (1, 1), (3600, 30), (3600, 40)].map(|case| [(case, false), (case, true)]);
    for (seed, &((retention_seconds, repeated_count), has_cold_start)) in (20..).zip(cases.as_flattened()) {
        let (mut cluster, lost_number, lost_records) =
            return_lost_disks(retention_seconds, repeated_count, &[A[2]], seed);
        if has_cold_start {
            cluster.restart_hosts(&REPLICAS);
        }
        expect_conflict(&mut cluster);
        assert!(!cluster.get_status(A[2]).unwrap().is_vouching, "seed={seed}");
        assert!(cluster.export_records(A[2], lost_number).unwrap() == lost_records, "seed={seed}");
        cluster.wipe_hosts(&[A[2]]);
        cluster.run_for(5 * SECOND);
        let number = cluster.publish(Vec::new()).version;
        cluster.wait_for_stores(&STORES, number);
        assert!(
            STORES.iter().all(|&host| cluster.export_records(host, number).unwrap() == cluster.records),
            "seed={seed}"
        );
    }
}

#[test]
fn declared_restore_ends_a_conflict_between_quorums() {
    let (mut cluster, ..) = return_lost_disks(3600, 2, &[], 30);
    let backup = cluster.export_backup();
    let (mut cluster, lost_number, lost_records) = return_lost_disks(3600, 2, &[A[0], A[1], B[0], B[1]], 30);
    let conflict = expect_conflict(&mut cluster);
    assert!(conflict.witness.is_some_and(|node| node != NodeId::new_publisher(0)), "{conflict}");
    cluster.declare_restore(&backup, &[PUBLISHER]);
    cluster.start_hosts(&REPLICAS);
    cluster.check_restored_history(PUBLISHER);
    assert!(cluster.export_abandoned_records(A[0], lost_number) == lost_records);
}

#[test]
fn prefilter_directory_with_lost_versions_stops_publication_until_the_restore_is_declared() {
    let mut spec = create_spec();
    spec.generation.prefilter_bits = Some(40);
    let mut cluster = Cluster::start(&spec, 7);
    let backup = cluster.export_backup();
    let images = cluster.copy_current_disks(&REPLICAS);
    let lost_number = cluster.publish_versions(2);
    cluster.run_for(SECOND);
    let expected_files = cluster.filter_disk.get_image();
    cluster.start_with_disks(&images);
    assert_eq!(expect_conflict(&mut cluster), HistoryConflict { witness: None, number: lost_number });
    assert!(cluster.filter_disk.get_image() == expected_files);
    cluster.declare_restore(&backup, &REPLICAS);
    cluster.start_hosts(&REPLICAS);
    cluster.check_restored_history(PUBLISHER);
}
