//! A new table that the leader offers while the workers of operator A download it.

use blindlist_protocol::Party;
use blindlist_protocol::messages::control::SliceAssignment;
use blindlist_runtime::simulation::HostId;
use blindlist_server::{PublishError, Publisher, Request, RequestMode};
use blindlist_table::Geometry;

use crate::cluster::*;
use crate::keys::replace_keys;
use crate::workers::{add_worker, report_versions};

/// Returns a cluster whose workers hold version 1, and need over a minute for the table of a submitted resize.
fn start_resize(seed: u64, publisher_count: usize) -> (Cluster, [HostId; 3]) {
    let mut spec = create_spec();
    (spec.settings.worker_lane_bytes, spec.generation.freshness_ms) = (2000, 10_000);
    spec.publisher_count = publisher_count;
    let mut cluster = Cluster::new(&spec, seed);
    cluster.start_hosts(&Vec::from_iter(PUBLISHER + 1..PUBLISHER + publisher_count));
    let mut cluster = cluster.publish_first_version();
    let (first, workers) =
        (cluster.get_manifest(A[0], 1).compute_id(), [0, 1, 2].map(|index| add_worker(&mut cluster, index)));
    workers.iter().for_each(|&worker| report_versions(&mut cluster, worker, &[first]));
    cluster.run_for(SECOND);
    let request = Request::new_resize(Geometry::new(4000).ok(), RequestMode::Write);
    cluster.world.with_node(PUBLISHER, |publisher: &mut Publisher, _| publisher.submit_request(request));
    cluster.wait_until("the stores wait", |cluster| {
        A.iter().all(|&host| cluster.get_status(host).unwrap().is_waiting_for_workers)
    });
    cluster.run_for(SECOND);
    (cluster, workers)
}

/// Checks that a renewal replaces the offered table, and that versions continue in the first one.
fn check_withdrawal(cluster: &mut Cluster, worker: HostId) {
    cluster.wait_for_stores(&STORES, 2);
    assert_eq!(cluster.publish_versions(1), 3);
    cluster.wait_for_stores(&STORES, 3);
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_message::<SliceAssignment>(worker, 0).unwrap().staged, None);
    assert!(STORES.iter().all(|&host| cluster.get_status(host).unwrap().replica.max_records == 2000));
}

#[test]
fn limit_that_is_set_during_a_resize_ends_it_with_the_reason() {
    let (mut cluster, workers) = start_resize(1, 1);
    cluster.deployment.borrow_mut().topologies[1].settings.max_records_limit = Some(2000);
    cluster.reload_nodes();
    let error = cluster.wait_for_outcome(PUBLISHER).unwrap_err();
    assert!(error.to_string().contains("max_records is 4000; max_records_limit is 2000"), "{error}");
    check_withdrawal(&mut cluster, workers[0]);
}

#[test]
fn resize_that_the_workers_do_not_receive_ends_with_the_reason() {
    let (mut cluster, workers) = start_resize(2, 1);
    let mut result = None;
    cluster.run_until(200 * SECOND, |cluster| {
        result = cluster.poll_outcome(PUBLISHER);
        result.is_some()
    });
    assert!(matches!(&result, Some(Err(PublishError::Layout(reason))) if reason.contains("operator a")), "{result:?}");
    check_withdrawal(&mut cluster, workers[0]);
}

#[test]
fn revocation_of_the_saved_versions_signer_ends_a_resize_so_that_a_renewal_follows() {
    let (mut cluster, workers) = start_resize(5, 1);
    replace_keys(&cluster, Party::Publisher, None);
    cluster.reload_nodes();
    assert!(matches!(cluster.wait_for_outcome(PUBLISHER), Err(PublishError::SignerRevoked)));
    check_withdrawal(&mut cluster, workers[0]);
    cluster.run_for(15 * SECOND);
    assert!(STORES.iter().all(|&host| cluster.get_status(host).unwrap().is_vouching));
}

#[test]
fn next_leader_is_not_bound_by_an_offer() {
    let (mut cluster, _) = start_resize(3, 3);
    cluster.crash_hosts(&[PUBLISHER]);
    cluster.wait_for_stores(&STORES, 2);
    assert_eq!(cluster.get_status(A[0]).unwrap().replica.max_records, 2000);
}

#[test]
fn restarted_store_vouches_for_the_parent_of_an_offer_only_if_the_leader_is_confirmed() {
    for is_confirmed in [true, false] {
        let (mut cluster, _) = start_resize(4, 3);
        cluster.crash_hosts(&[A[0]]);
        if !is_confirmed {
            // For all that the store can tell, these two have elected another leader.
            cluster.crash_hosts(&[PUBLISHER + 1, PUBLISHER + 2]);
        }
        cluster.restart_hosts(&[A[1]]);
        cluster.wait_for_stores(&[A[1]], 1);
        cluster.run_for(15 * SECOND);
        assert_eq!(cluster.get_newest_number(), 1);
        assert_eq!(cluster.get_status(A[1]).unwrap().is_vouching, is_confirmed);
    }
}
