//! Restarts with current, old, empty, corrupt and full disks.

use blindlist_runtime::{Disk, SeededRandom};

use crate::cluster::*;

#[test]
fn all_stores_restart_at_once_without_a_deadlock() {
    let mut cluster = Cluster::start(&create_spec(), 1);
    let number = cluster.publish_versions(2);
    cluster.crash_hosts(&[PUBLISHER]);
    cluster.restart_hosts(&STORES);
    cluster.wait_for_stores(&STORES, number);
    // It also holds when one store stays down, and for one operator alone.
    cluster.crash_hosts(&STORES);
    cluster.start_hosts(&STORES[1..]);
    cluster.wait_for_stores(&STORES[1..], number);
    cluster.crash_hosts(&STORES);
    cluster.start_hosts(&A);
    cluster.wait_for_stores(&A, number);
}

#[test]
fn restart_with_one_dead_store_of_each_operator_needs_the_leader_or_a_replacement() {
    let mut cluster = Cluster::start(&create_spec(), 15);
    let intact_stores = [A[0], A[1], B[1], B[2]];
    cluster.crash_hosts(&STORES);
    cluster.start_hosts(&intact_stores);
    let number = cluster.publish_versions(1);
    cluster.crash_hosts(&[PUBLISHER]);
    cluster.restart_hosts(&intact_stores);
    // One of the two disks of each operator may be old, and the other store may have missed a version.
    assert!(!cluster.run_until(4 * SECOND, |cluster| intact_stores.iter().any(|&host| cluster.is_caught_up(host))));
    cluster.wipe_hosts(&[A[2]]);
    cluster.wait_for_stores(&intact_stores, number);
    cluster.wipe_hosts(&[B[0], PUBLISHER]);
    cluster.publish_versions(1);
    cluster.check_history(&STORES);
}

#[test]
fn one_peer_is_not_enough() {
    let mut cluster = Cluster::start(&create_spec(), 2);
    let old_disk = cluster.world.get_disk(A[0]).get_durable_image();
    cluster.world.partition_both_ways(&[A[1]], &[A[0], A[2], B[0], B[1], B[2], PUBLISHER]);
    let number = cluster.publish_versions(1);
    // A[0] has signed version 2 and forgets it, and A[1] has never heard of it.
    cluster.crash_hosts(&[A[0], A[2], B[0], B[1], B[2], PUBLISHER]);
    cluster.world.get_disk(A[0]).restore_image(&old_disk);
    cluster.world.heal_partitions();
    cluster.start_hosts(&[A[0]]);
    assert!(!cluster.run_until(5 * SECOND, |cluster| cluster.is_caught_up(A[0])));
    cluster.start_hosts(&[A[2]]);
    cluster.wait_until("A[0] has caught up", |cluster| cluster.is_caught_up(A[0]));
    assert_eq!(cluster.get_status(A[0]).unwrap().saved_version, Some(number));
}

#[test]
fn one_dead_store_and_one_restart_do_not_stop_the_operator() {
    let mut cluster = Cluster::start(&create_spec(), 3);
    cluster.crash_hosts(&[A[2], B[2]]);
    let number = cluster.publish_versions(2);
    cluster.world.pause_host(PUBLISHER);
    cluster.wipe_hosts(&[A[0]]);
    cluster.wait_for_stores(&[A[0]], number);
    assert!(!cluster.get_status(A[0]).unwrap().is_voter);
    cluster.world.resume_host(PUBLISHER);
    let number = cluster.publish_versions(1);
    // A publisher that has restarted too proves nothing, so the next vote waits for a replacement of the dead store.
    cluster.wipe_hosts(&[A[0], PUBLISHER]);
    cluster.wait_for_stores(&[A[0]], number);
    assert!(!cluster.run_until(3 * SECOND, |cluster| cluster.get_status(A[0]).unwrap().is_voter));
    cluster.wipe_hosts(&[A[2]]);
    cluster.publish_versions(1);
    cluster.check_history(&[A[0], A[1]]);
}

#[test]
fn other_operator_alone_does_not_complete_a_recovery() {
    let mut cluster = Cluster::start(&create_spec(), 4);
    cluster.crash_hosts(&[A[1], A[2]]);
    cluster.world.partition_both_ways(&[A[0]], &[PUBLISHER]);
    cluster.restart_hosts(&[A[0]]);
    assert!(!cluster.run_until(5 * SECOND, |cluster| cluster.is_caught_up(A[0])));
    cluster.world.heal_partitions();
    cluster.wait_for_stores(&[A[0]], 1);
}

#[test]
fn two_empty_stores_are_no_witnesses_for_each_other() {
    let mut cluster = Cluster::start(&create_spec(), 5);
    cluster.world.partition_both_ways(&[A[1], B[1]], &[A[0], A[2], B[0], B[2], PUBLISHER]);
    let number = cluster.publish_versions(1);
    // Of the four stores that saved version 2, two are down and two are empty.
    cluster.crash_hosts(&[A[2], B[2], PUBLISHER]);
    cluster.wipe_hosts(&[A[0], B[0]]);
    cluster.world.heal_partitions();
    let has_caught_up = |cluster: &mut Cluster| cluster.is_caught_up(A[0]) || cluster.is_caught_up(B[0]);
    assert!(!cluster.run_until(3 * SECOND, has_caught_up));
    // They have copied version 1 by now, and a restart must not make their disks look complete.
    cluster.restart_hosts(&[A[0], B[0]]);
    assert!(!cluster.run_until(3 * SECOND, has_caught_up));
    cluster.start_hosts(&[B[2]]);
    cluster.wait_for_stores(&[A[0], B[0]], number);
}

#[test]
fn every_disk_of_one_operator_is_restored_with_its_history() {
    let mut cluster = Cluster::start(&create_spec(), 6);
    cluster.publish(create_upserts(0..1000, &"x".repeat(100)));
    cluster.publish_versions(3);
    assert_eq!(cluster.list_file_names(B[0], ".snapshot").len(), 2, "the older history needs a backfill");
    cluster.wipe_hosts(&[A[0], A[1], A[2], PUBLISHER]);
    cluster.crash_hosts(&[B[2]]);
    cluster.publish_versions(1);
    cluster.start_hosts(&[B[2]]);
    cluster.publish_versions(1);
    cluster.check_history(&STORES);
}

#[test]
fn three_old_disks_of_one_operator_catch_up_from_the_other() {
    let mut cluster = Cluster::start(&create_spec(), 7);
    let old_disks = A.map(|host| cluster.world.get_disk(host).get_durable_image());
    cluster.publish_versions(3);
    cluster.crash_hosts(&A);
    A.iter().zip(&old_disks).for_each(|(&host, image)| cluster.world.get_disk(host).restore_image(image));
    cluster.restart_hosts(&[A[0], A[1], A[2], PUBLISHER]);
    assert_eq!(cluster.publish_versions(1), 5);
    cluster.check_history(&STORES);
}

#[test]
fn each_corrupt_file_is_detected_and_replaced() {
    let mut spec = create_spec();
    spec.retention_seconds = 10;
    let mut cluster = Cluster::start(&spec, 8);
    let number = cluster.publish_versions(2);
    cluster.wait_for_stores(&STORES, number);
    let names = cluster.list_file_names(A[0], "");
    assert_eq!(names.len(), 8);
    for (name, is_restarted) in names.iter().flat_map(|name| [(name, true), (name, false)]) {
        // The process writes these from its memory, and reads them only at its start.
        let is_state = name == "state" || name == "save-times";
        if is_state && !is_restarted {
            continue;
        }
        let mut bytes = cluster.world.get_disk(A[0]).read_file(name).unwrap();
        let middle = bytes.len() / 2;
        bytes[middle] ^= 1;
        cluster.world.get_disk(A[0]).save_file(name, &[&bytes]).unwrap();
        if is_restarted {
            cluster.restart_hosts(&[A[0]]);
        }
        cluster.wait_until(&format!("{name} is replaced"), |cluster| {
            cluster.world.get_disk(A[0]).read_file(name).is_ok_and(|current| current != bytes)
        });
        cluster.run_for(SECOND);
        cluster.check_history(&[A[0]]);
        assert!(is_state || cluster.get_status(A[0]).unwrap().replica.damaged_file_count > 0);
    }
}

#[test]
fn publisher_recovers_from_a_corrupt_disk() {
    let mut cluster = Cluster::start(&create_spec(), 9);
    let mut random = SeededRandom::new(9);
    for number in 2..8 {
        cluster.crash_hosts(&[PUBLISHER]);
        cluster.world.get_disk(PUBLISHER).corrupt_file(&mut random).unwrap();
        cluster.start_hosts(&[PUBLISHER]);
        assert_eq!(cluster.publish_versions(1), number);
    }
    cluster.check_history(&STORES);
}

#[test]
fn publisher_with_the_only_copy_of_a_proposal_survives_corrupt_files() {
    let mut cluster = Cluster::start(&create_spec(), 13);
    cluster.publish_versions(2);
    cluster.world.partition_both_ways(&[PUBLISHER], &STORES);
    let changes = create_upserts(0..1, "fourth");
    cluster.submit_changes(PUBLISHER, changes.clone());
    cluster.run_for(SECOND / 2);
    let names = cluster.list_file_names(PUBLISHER, ".delta");
    assert_eq!(names.len(), 3);
    names.iter().for_each(|name| cluster.world.get_disk(PUBLISHER).save_file(name, &[b"corrupt"]).unwrap());
    // A publisher's scrub is daily, and paused hosts take no simulated steps.
    (0..=PUBLISHER).for_each(|host| cluster.world.pause_host(host));
    cluster.world.run_for(24 * 3600 * SECOND);
    (0..=PUBLISHER).for_each(|host| cluster.world.resume_host(host));
    cluster.wait_until("the scrub has found the saved deltas", |cluster| {
        cluster.get_publisher_status(PUBLISHER).unwrap().replica.damaged_file_count == 2
    });
    cluster.world.heal_partitions();
    assert_eq!(cluster.wait_for_outcome(PUBLISHER).unwrap().version, 4);
    cluster.record_confirmation(4, changes);
    cluster.check_history(&STORES);
}

#[test]
fn full_disk_gives_no_receipt_and_heals() {
    // The sizes let none, part or all of the first files of the publication fit.
    for free_size in [0, 300, 1000, 2000] {
        let mut cluster = Cluster::start(&create_spec(), 10);
        cluster.crash_hosts(&[A[2]]);
        cluster.run_for(SECOND);
        cluster.world.get_disk(A[0]).set_free_size(Some(free_size));
        let changes = create_upserts(100..140, "second");
        cluster.submit_changes(PUBLISHER, changes.clone());
        cluster.run_for(3 * SECOND);
        let status = cluster.get_status(A[0]).unwrap();
        assert!(status.replica.disk_error_count > 0 && status.receipt_version < Some(2), "free_size={free_size}");
        assert_eq!(cluster.get_newest_number(), 1);
        cluster.world.get_disk(A[0]).set_free_size(None);
        assert_eq!(cluster.wait_for_outcome(PUBLISHER).unwrap().version, 2);
        cluster.record_confirmation(2, changes);
        cluster.check_history(&[A[0]]);
    }
}

#[test]
fn directory_of_another_deployment_is_refused_and_left_unchanged() {
    let (mut cluster, other) = (Cluster::new(&create_spec(), 11), Cluster::start(&create_spec(), 12));
    let image = other.world.get_disk(A[0]).get_durable_image();
    cluster.world.get_disk(A[0]).restore_image(&image);
    cluster.start_hosts(&STORES);
    cluster.run_for(SECOND);
    assert!(cluster.world.get_exit_reason(A[0]).unwrap().contains("other root keys"));
    assert!(cluster.world.get_disk(A[0]).get_image() == image);
}

#[test]
fn old_disk_at_each_operator_neither_serves_nor_replaces_a_saved_version() {
    let mut cluster = Cluster::start(&create_spec(), 14);
    let hosts = [A[0], B[0], PUBLISHER];
    let old_images = hosts.map(|host| cluster.world.get_disk(host).get_durable_image());
    cluster.world.partition_both_ways(&[A[1], B[1]], &[A[0], A[2], B[0], B[2], PUBLISHER]);
    cluster.publish_versions(1);
    // Of the four stores that saved version 2, two are down and two have forgotten it.
    cluster.crash_hosts(&[A[0], A[2], B[0], B[2], PUBLISHER]);
    hosts.iter().zip(&old_images).for_each(|(&host, image)| cluster.world.get_disk(host).restore_image(image));
    cluster.world.heal_partitions();
    cluster.start_hosts(&hosts);
    let changes = create_upserts(300..310, "third");
    cluster.submit_changes(PUBLISHER, changes.clone());
    assert!(!cluster.run_until(8 * SECOND, |cluster| cluster.is_caught_up(A[0]) || cluster.is_caught_up(B[0])));
    cluster.start_hosts(&[A[2], B[2]]);
    let number = cluster.wait_for_outcome(PUBLISHER).unwrap().version;
    assert_eq!(cluster.get_parent_number(number), 2);
    cluster.record_confirmation(number, changes);
    cluster.check_history(&STORES);
}

#[test]
fn full_disk_of_the_publisher_stops_no_version() {
    let mut cluster = Cluster::start(&create_spec(), 16);
    cluster.world.get_disk(PUBLISHER).set_free_size(Some(0));
    cluster.publish(create_upserts(0..1000, &"x".repeat(100)));
    cluster.publish_versions(2);
    assert!(cluster.get_publisher_status(PUBLISHER).unwrap().replica.disk_error_count > 0);
    cluster.restart_hosts(&[PUBLISHER]);
    cluster.publish_versions(1);
    cluster.world.get_disk(PUBLISHER).set_free_size(None);
    cluster.publish_versions(1);
    cluster.restart_hosts(&[PUBLISHER]);
    assert_eq!(cluster.publish_versions(1), 7);
    cluster.check_history(&STORES);
}
