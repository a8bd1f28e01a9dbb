//! A flipped bit in the table of a store or of the publisher.

use blindlist_runtime::simulation::HostId;
use blindlist_server::{PublishError, Publisher, Store};
use blindlist_table::Change;

use crate::cluster::*;

/// In the hash, the threat type, the detail and the padding of a record.
const BIT_INDICES: [usize; 4] = [3, 8 * 32 + 1, 8 * 35, 8 * 255];
const DETAIL_BIT_INDEX: usize = BIT_INDICES[2];

/// Damages the record with index 7 at `host`.
fn flip_bit(cluster: &mut Cluster, host: HostId, bit_index: usize) {
    let (world, hash) = (&cluster.world, compute_hash(7));
    match host {
        PUBLISHER => world.get_node::<Publisher>(host).unwrap().flip_record_bit(&hash, bit_index),
        _ => world.get_node::<Store>(host).unwrap().flip_record_bit(&hash, bit_index),
    }
}

/// Returns each host once for every memory fault that it reports.
fn list_corrupted_hosts(cluster: &Cluster) -> Vec<HostId> {
    let stores = STORES.map(|host| cluster.get_status(host).unwrap().replica);
    let replicas = stores.into_iter().chain([cluster.get_publisher_status(PUBLISHER).unwrap().replica]);
    replicas.enumerate().flat_map(|(host, status)| vec![host; status.table_mismatch_count as usize]).collect()
}

#[test]
fn idle_node_finds_and_repairs_a_flipped_bit() {
    for (host, bit_index) in [A[0], PUBLISHER].into_iter().flat_map(|host| BIT_INDICES.map(|index| (host, index))) {
        let mut cluster = Cluster::start(&create_spec(), 1);
        flip_bit(&mut cluster, host, bit_index);
        cluster.run_for(10 * SECOND);
        assert_eq!(list_corrupted_hosts(&cluster), [host], "bit_index={bit_index}");
        cluster.publish(create_upserts(8..1000, "copies every row"));
        cluster.check_history(&STORES);
        assert_eq!(list_corrupted_hosts(&cluster), [host], "bit_index={bit_index}");
    }
}

#[test]
fn stores_that_cannot_apply_a_version_repair_their_own_memory() {
    let mut cluster = Cluster::start(&create_spec(), 2);
    A.iter().for_each(|&host| flip_bit(&mut cluster, host, DETAIL_BIT_INDEX));
    let start_time = cluster.world.get_time();
    cluster.publish(create_upserts(8..600, ""));
    assert!(cluster.world.get_time() - start_time < 2 * SECOND);
    cluster.check_history(&STORES);
    assert_eq!(list_corrupted_hosts(&cluster), A);
}

#[test]
fn publisher_withdraws_a_version_that_it_built_from_a_corrupt_table() {
    let mut cluster = Cluster::start(&create_spec(), 3);
    flip_bit(&mut cluster, PUBLISHER, DETAIL_BIT_INDEX);
    // The new table has the damaged record and matching hashes, so only the stores can notice.
    let changes = create_upserts(1000..1600, "");
    cluster.submit_changes(PUBLISHER, remove_changes_to_damaged_rows(&cluster, changes.clone()));
    cluster.wait_until("the version is staged", |cluster| {
        cluster.get_publisher_status(PUBLISHER).unwrap().replica.staged_version == Some(2)
    });
    assert!(matches!(cluster.wait_for_outcome(PUBLISHER), Err(PublishError::CorruptMemory)));
    assert_eq!(cluster.publish(changes).version, 2);
    cluster.check_history(&STORES);
    assert_eq!(list_corrupted_hosts(&cluster), [PUBLISHER]);
}

fn remove_changes_to_damaged_rows(cluster: &Cluster, mut changes: Vec<Change>) -> Vec<Change> {
    let seed = cluster.get_manifest(A[0], 1).seed.0;
    let get_rows = |hash| blindlist_table::get_candidate_rows(cluster.trust.initial_geometry(), &seed, &hash);
    let damaged_rows = get_rows(compute_hash(7));
    changes.retain(|change| get_rows(change.hash()).iter().zip(damaged_rows).all(|(&row, damaged)| row != damaged));
    changes
}

#[test]
fn damaged_hash_does_not_hide_a_record_from_its_deletion() {
    let mut cluster = Cluster::start(&create_spec(), 4);
    flip_bit(&mut cluster, PUBLISHER, BIT_INDICES[0]);
    let deletion = vec![Change::Delete(compute_hash(7))];
    cluster.submit_changes(PUBLISHER, deletion.clone());
    assert!(matches!(cluster.wait_for_outcome(PUBLISHER), Err(PublishError::CorruptMemory)));
    assert_eq!(cluster.publish(deletion).removed, 1);
    assert_eq!(list_corrupted_hosts(&cluster), [PUBLISHER]);
}

#[test]
fn store_that_cannot_repair_its_memory_exits_and_recovers_at_its_start() {
    let mut cluster = Cluster::start(&create_spec(), 5);
    cluster.world.get_disk(A[0]).wipe();
    flip_bit(&mut cluster, A[0], DETAIL_BIT_INDEX);
    cluster.wait_until("the store exits", |cluster| cluster.get_status(A[0]).is_none());
    cluster.start_hosts(&[A[0]]);
    cluster.check_history(&A);
}
