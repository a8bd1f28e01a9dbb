//! What the stores of operator A vouch for.

use blindlist_protocol::{NodeId, Operator, Role};
use blindlist_runtime::simulation::HostId;

use crate::cluster::*;

const FRESHNESS_MS: u32 = 10_000;

/// Returns a cluster with version 1, and the probe that receives the grants.
fn start_with_frontend(seed: u64) -> (Cluster, HostId) {
    let mut spec = create_spec();
    spec.generation.freshness_ms = FRESHNESS_MS;
    let mut cluster = Cluster::start(&spec, seed);
    let frontend = cluster.add_probe(NodeId::new(Operator::A, Role::Frontend, 0));
    cluster.run_for(SECOND);
    (cluster, frontend)
}

fn list_validities_ms(cluster: &Cluster, frontend: HostId, number: u64) -> [u32; 3] {
    [0, 1, 2].map(|store_index| cluster.get_validity_ms(frontend, store_index, number))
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
fn trap_validity_runs_from_the_receipt_because_a_certificate_may_form_elsewhere() {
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
    assert!(validities.iter().all(|&validity| (1..=validities[2] + 100).contains(&validity)), "{validities:?}");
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
fn rolling_restart_keeps_the_live_versions() {
    let (mut cluster, frontend) = start_with_frontend(4);
    cluster.publish_versions(2);
    for host in A {
        cluster.restart_hosts(&[host]);
        cluster.wait_for_stores(&[host], 3);
    }
    cluster.run_for(SECOND / 2);
    for number in 1..=3 {
        assert!(list_validities_ms(&cluster, frontend, number).iter().all(|&validity| validity > 5000));
    }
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
    assert_eq!(list_validities_ms(&cluster, frontend, 2), [FRESHNESS_MS; 3]);
}
