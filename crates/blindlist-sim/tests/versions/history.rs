//! Retention, snapshots and key rotation.

use blindlist_protocol::{NodeSecret, Role};
use blindlist_runtime::SeededRandom;
use blindlist_runtime::simulation::START_UNIX_SECONDS;
use blindlist_server::HistoryError;

use crate::cluster::*;

/// Publishes versions whose deltas cause a snapshot after about every fifth.
pub fn publish_large_versions(cluster: &mut Cluster, count: u64) {
    for _ in 0..count {
        let detail = format!("{:0>200}", cluster.get_newest_number());
        cluster.publish(create_upserts(0..110, &detail));
    }
}

fn start_with_retention(retention_seconds: u64, seed: u64) -> Cluster {
    let mut spec = create_spec();
    (spec.retention_seconds, spec.replication_lane_bytes) = (retention_seconds, 30_000);
    Cluster::start(&spec, seed)
}

#[test]
fn versions_are_kept_for_the_retention_and_then_removed() {
    let mut cluster = start_with_retention(30, 1);
    publish_large_versions(&mut cluster, 11);
    cluster.crash_hosts(&[A[2]]);
    cluster.run_for(25 * SECOND);
    publish_large_versions(&mut cluster, 5);
    cluster.check_history(&[A[0]]);
    cluster.run_for(10 * SECOND);
    publish_large_versions(&mut cluster, 20);
    cluster.run_for(SECOND);
    // Version 12 was the newest less than 30 s ago, and the ones before it were not.
    let numbers = cluster.list_numbers(A[0]);
    assert!((7..=12).contains(&numbers[0]) && numbers.iter().copied().eq(numbers[0]..=37), "{numbers:?}");
    assert!(matches!(cluster.export_records(A[0], 1), Err(HistoryError::MissingVersion { number: 1 })));
    assert_eq!(cluster.list_file_names(A[0], ".certificate").len(), numbers.len());
    let publisher_numbers = cluster.list_numbers(PUBLISHER);
    assert!((7..=12).contains(&publisher_numbers[0]) && publisher_numbers.ends_with(&[37]), "{publisher_numbers:?}");
    // The store that was down is too far behind for the deltas, and the wiped one has nothing.
    cluster.run_for(30 * SECOND);
    publish_large_versions(&mut cluster, 2);
    cluster.run_for(SECOND);
    let oldest = cluster.list_numbers(A[0])[0];
    assert!(oldest > 13);
    cluster.confirmed.retain(|&number, _| number >= oldest);
    cluster.start_hosts(&[A[2]]);
    cluster.wipe_hosts(&[B[0]]);
    cluster.check_history(&[A[2], B[0]]);
    cluster.run_for(SECOND);
    assert_eq!(cluster.list_file_names(A[2], ".certificate").len(), cluster.list_numbers(A[0]).len());
}

#[test]
fn publisher_with_a_full_disk_keeps_only_the_newest_versions_in_memory() {
    let mut cluster = start_with_retention(3600, 1);
    cluster.world.get_disk(PUBLISHER).set_free_size(Some(0));
    publish_large_versions(&mut cluster, 36);
    cluster.run_for(SECOND);
    let oldest_version = cluster.get_publisher_status(PUBLISHER).unwrap().replica.oldest_version;
    assert!(oldest_version > Some(37 - 22), "{oldest_version:?}");
    assert_eq!(cluster.list_numbers(A[0])[0], 1);
}

#[test]
fn step_of_one_clock_removes_no_history() {
    let mut cluster = start_with_retention(3600, 2);
    publish_large_versions(&mut cluster, 8);
    cluster.world.set_wall_clock_offset(A[0], 1_000_000);
    publish_large_versions(&mut cluster, 18);
    cluster.world.set_wall_clock_offset(A[0], 0);
    for offset_seconds in [1_000_000, -1_000_000, 0] {
        cluster.world.set_wall_clock_offset(PUBLISHER, offset_seconds);
        publish_large_versions(&mut cluster, 2);
    }
    cluster.run_for(SECOND);
    assert!(cluster.list_numbers(A[0]).into_iter().eq(1..=33));
}

#[test]
fn publisher_clock_that_was_behind_removes_no_history() {
    for offsets_seconds in [[-700_000, -700_000], [-2_000_000, -1_000_000]] {
        let mut spec = create_spec();
        (spec.retention_seconds, spec.replication_lane_bytes) = (600_000, 30_000);
        let mut cluster = Cluster::new(&spec, 6);
        cluster.world.set_wall_clock_offset(PUBLISHER, offsets_seconds[0]);
        let mut cluster = cluster.publish_first_version();
        for offset_seconds in offsets_seconds.into_iter().chain([0]) {
            cluster.world.set_wall_clock_offset(PUBLISHER, offset_seconds);
            publish_large_versions(&mut cluster, 10);
        }
        cluster.wipe_hosts(&[A[0]]);
        cluster.check_history(&STORES);
    }
}

#[test]
fn restarted_store_with_a_full_disk_removes_expired_versions_without_a_new_one() {
    let mut cluster = start_with_retention(60, 7);
    publish_large_versions(&mut cluster, 12);
    cluster.run_for(30 * SECOND);
    publish_large_versions(&mut cluster, 16);
    cluster.wait_for_stores(&STORES, 29);
    cluster.crash_hosts(&[PUBLISHER]);
    cluster.restart_hosts(&A);
    cluster.world.get_disk(A[0]).set_free_size(Some(0));
    assert_eq!(cluster.list_numbers(A[0])[0], 1);
    cluster.run_for(40 * SECOND);
    assert!(!cluster.list_file_names(A[0], ".snapshot")[0].starts_with("0000000001"));
}

#[test]
fn wiped_store_serves_before_its_backfill_and_keeps_following() {
    let mut cluster = start_with_retention(3600, 3);
    publish_large_versions(&mut cluster, 12);
    cluster.publish_versions(40);
    publish_large_versions(&mut cluster, 5);
    cluster.wipe_hosts(&[A[0]]);
    cluster.wait_for_stores(&[A[0]], 58);
    assert!(!cluster.get_status(A[0]).unwrap().replica.is_history_complete);
    cluster.crash_hosts(&[A[1]]);
    cluster.publish_versions(1);
    cluster.check_history(&[A[0]]);
}

#[test]
fn history_outlives_the_keys_that_signed_it() {
    let mut cluster = Cluster::with_expiry(&create_spec(), 4, START_UNIX_SECONDS + 20).publish_first_version();
    // Operator A alone stages a version 2, whose ballot then expires with all other keys.
    cluster.crash_hosts(&B);

    cluster.submit_changes(PUBLISHER, create_upserts(0..5, "staged"));
    cluster.run_for(SECOND);
    cluster.crash_hosts(&[A[0], A[1], A[2], PUBLISHER]);
    cluster.run_for(20 * SECOND);
    let mut random = SeededRandom::new(4);
    let mut deployment = cluster.deployment.borrow_mut();
    let roots = deployment.root_secrets.clone();
    for (&node, secret) in deployment.secrets.iter_mut().filter(|(node, _)| node.role != Role::Frontend) {
        *secret = NodeSecret::generate(node, &roots[node.party as usize], u64::MAX, None, &mut random);
    }
    drop(deployment);
    cluster.wipe_hosts(&[B[0], PUBLISHER]);
    cluster.start_hosts(&STORES);
    // Only operator A vouches for the expired ballot, so the new publisher does not complete it.
    let number = cluster.publish(create_upserts(10..15, "new keys")).version;
    assert_eq!(cluster.get_parent_number(number), 1);
    cluster.check_history(&STORES);
}

#[test]
fn online_keys_rotate_one_node_at_a_time() {
    let mut cluster = Cluster::start(&create_spec(), 5);
    let mut random = SeededRandom::new(5);
    let is_replica = |node: &_| matches!(node, blindlist_protocol::NodeId { role: Role::Store | Role::Publisher, .. });
    let nodes: Vec<_> = cluster.deployment.borrow().secrets.keys().copied().filter(is_replica).collect();
    for (host, node) in nodes.into_iter().enumerate() {
        let root = cluster.deployment.borrow().root_secrets[node.party as usize].clone();
        let secret = NodeSecret::generate(node, &root, u64::MAX, None, &mut random);
        cluster.deployment.borrow_mut().secrets.insert(node, secret);
        cluster.restart_hosts(&[host]);
        cluster.publish_versions(1);
    }
    cluster.check_history(&STORES);
}
