//! Stores and publishers that are isolated, paused or behind are not ready, and answer no query.

use std::sync::{Arc, OnceLock};

use blindlist_api::management::NotReadyCause;
use blindlist_publisher::{get_publisher_health, get_store_health};
use blindlist_runtime::simulation::HostId;
use blindlist_server::{Publication, Publisher};

use crate::cluster::*;
use crate::election::{PUBLISHERS, start_with_standbys};

fn get_cause(cluster: &Cluster, host: HostId) -> Option<NotReadyCause> {
    match host < PUBLISHER {
        true => get_store_health(&cluster.get_status(host).unwrap()).cause,
        false => get_publisher_health(&cluster.get_publisher_status(host).unwrap()).cause,
    }
}

/// Returns where the query puts the number of records.
fn submit_query(cluster: &mut Cluster, host: HostId) -> Arc<OnceLock<u64>> {
    let record_count = Arc::new(OnceLock::new());
    let result = Arc::clone(&record_count);
    let submit = |publisher: &mut Publisher, _| {
        publisher.submit_query(Box::new(move |table, _, _| result.set(table.record_count()).unwrap()))
    };
    cluster.world.with_node(host, submit).unwrap();
    record_count
}

#[test]
fn isolated_leader_is_not_ready_and_answers_nothing_from_its_old_version() {
    let mut cluster = start_with_standbys(3, 1);
    cluster.world.partition_both_ways(&[PUBLISHER], &STORES);
    cluster.publish_from(PUBLISHERS[1], create_upserts(100..110, "second"));
    let record_count = submit_query(&mut cluster, PUBLISHER);
    cluster.submit(PUBLISHER, Publication { dry_run: true, ..Publication::default() });
    cluster.run_for(5 * SECOND);
    assert!(record_count.get().is_none() && cluster.poll_outcome(PUBLISHER).is_none());
    assert_eq!(get_cause(&cluster, PUBLISHER), Some(NotReadyCause::NoQuorumHeard));
    cluster.world.heal_partitions();
    cluster.wait_until("the query has run", |_| record_count.get().is_some());
    assert_eq!((record_count.get(), get_cause(&cluster, PUBLISHER)), (Some(&110), None));
}

#[test]
fn standby_answers_no_query_in_the_first_second_of_its_isolation() {
    let mut cluster = start_with_standbys(3, 2);
    cluster.run_for(SECOND);
    cluster.world.partition_both_ways(&PUBLISHERS[1..2], &STORES);
    cluster.publish_versions(1);
    let record_count = submit_query(&mut cluster, PUBLISHERS[1]);
    assert!(!cluster.run_until(5 * SECOND, |_| record_count.get().is_some()));
}

#[test]
fn store_is_ready_while_it_hears_a_quorum_of_its_operator_and_another_party() {
    let (siblings, others) = (&A[1..], [&B[..], &[PUBLISHER]].concat());
    for (unreachable, is_ready) in
        [(siblings, false), (&others, false), (&A[2..], true), (&B, true), (&[PUBLISHER], true)]
    {
        let mut cluster = Cluster::start(&create_spec(), 3);
        cluster.world.partition_both_ways(&A[..1], unreachable);
        cluster.run_for(2 * SECOND);
        assert_eq!(get_cause(&cluster, A[0]), (!is_ready).then_some(NotReadyCause::NoQuorumHeard), "{unreachable:?}");
        assert!(cluster.get_status(A[0]).unwrap().is_vouching);
    }
}

#[test]
fn store_that_cannot_save_a_version_is_not_ready_after_30_s() {
    let mut cluster = Cluster::start(&create_spec(), 4);
    cluster.run_for(SECOND);
    cluster.world.set_stalled_executor(A[0], Some(0));
    cluster.publish_versions(1);
    assert!(!cluster.run_until(25 * SECOND, |cluster| get_cause(cluster, A[0]).is_some()));
    cluster.run_for(6 * SECOND);
    assert_eq!(get_cause(&cluster, A[0]), Some(NotReadyCause::CatchingUp));
}

#[test]
fn paused_leader_does_not_trust_the_reports_that_its_socket_has_queued() {
    let mut cluster = start_with_standbys(3, 5);
    cluster.run_for(SECOND);
    cluster.world.pause_host(PUBLISHER);
    cluster.run_for(SECOND / 5);
    // As if its socket were full.
    cluster.world.partition_both_ways(&[PUBLISHER], &STORES);
    cluster.publish_from(PUBLISHERS[1], create_upserts(100..110, "second"));
    cluster.run_for(SECOND);
    cluster.world.resume_host(PUBLISHER);
    cluster.submit(PUBLISHER, Publication { dry_run: true, ..Publication::default() });
    cluster.run_for(SECOND / 10);
    assert_eq!(get_cause(&cluster, PUBLISHER), Some(NotReadyCause::NoQuorumHeard));
    assert!(cluster.poll_outcome(PUBLISHER).is_none());
}

#[test]
fn publisher_is_isolated_only_if_another_may_be_leading() {
    let is_isolated =
        |cluster: &Cluster| cluster.world.get_node::<Publisher>(PUBLISHER).unwrap().get_command_status().is_isolated;
    for (unreachable, publisher_count, expected) in [(&STORES[..], 3, true), (&B, 3, true), (&B, 1, false)] {
        let mut cluster = start_with_standbys(publisher_count, 6);
        assert!(!is_isolated(&cluster));
        cluster.world.partition_both_ways(&[PUBLISHER], unreachable);
        cluster.run_for(10 * SECOND);
        assert_eq!(is_isolated(&cluster), expected, "{unreachable:?}, publisher_count={publisher_count}");
    }
}
