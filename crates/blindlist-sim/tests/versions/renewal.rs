//! The age limit of a version, and the unchanged versions with which the publisher keeps stores vouching.

use blindlist_protocol::messages::replication::{Recovery, ReplicaReport};
use blindlist_protocol::{DeploymentSpec, NodeId, Operator, Role};
use blindlist_runtime::simulation::HostId;

use crate::cluster::*;
use crate::freshness::{FRESHNESS_MS, list_validities_ms, start_spec_with_frontend};

const MAX_AGE_SECONDS: u32 = 30;

/// Returns a cluster whose publisher has no periodic versions.
fn start_with_age_limit(seed: u64) -> (Cluster, HostId) {
    let mut spec = DeploymentSpec { max_version_age_seconds: MAX_AGE_SECONDS.into(), ..create_spec() };
    spec.generation.publish_interval_ms = u32::MAX;
    start_spec_with_frontend(spec, seed)
}

#[test]
fn other_operator_freezes_the_list_only_until_the_age_limit() {
    let (mut cluster, frontend) = start_with_age_limit(1);
    cluster.crash_hosts(&B);
    A.iter().for_each(|&host| cluster.world.set_wall_clock_offset(host, -1_000_000));
    cluster.run_for((MAX_AGE_SECONDS - 6) * SECOND);
    assert!(list_validities_ms(&cluster, frontend, 1).iter().all(|validity| (4000..=5100).contains(validity)));
    cluster.run_for(6 * SECOND);
    assert_eq!(list_validities_ms(&cluster, frontend, 1), [0; 3]);
    assert!(!cluster.get_status(A[0]).unwrap().is_vouching);
    // The successor has been staged since before the limit, and its age counts from then.
    cluster.run_for(MAX_AGE_SECONDS * SECOND);
    cluster.start_hosts(&B);
    cluster.run_for(3 * SECOND);
    let expected = [[0; 3], [0; 3], [FRESHNESS_MS; 3]];
    assert_eq!([1, 2, 3].map(|number| list_validities_ms(&cluster, frontend, number)), expected);
}

#[test]
fn rolling_restarts_do_not_reset_the_age() {
    let (mut cluster, frontend) = start_with_age_limit(2);
    cluster.crash_hosts(&[PUBLISHER]);
    for host in A {
        cluster.run_for(4 * SECOND);
        cluster.restart_hosts(&[host]);
    }
    cluster.run_for(2 * SECOND);
    assert_eq!(list_validities_ms(&cluster, frontend, 1), [FRESHNESS_MS; 3]);
    cluster.run_for((MAX_AGE_SECONDS - 14) * SECOND);
    assert_eq!(list_validities_ms(&cluster, frontend, 1), [0; 3]);
}

#[test]
fn idle_publisher_renews_the_version_before_the_age_limit_whatever_its_clock() {
    let (mut cluster, frontend) = start_with_age_limit(3);
    cluster.world.set_wall_clock_offset(PUBLISHER, -1_000_000);
    for _ in 0..3 * MAX_AGE_SECONDS {
        cluster.run_for(SECOND);
        let validities = (1..=cluster.get_newest_number()).map(|number| list_validities_ms(&cluster, frontend, number));
        assert!(validities.flatten().max() > Some(FRESHNESS_MS - 1500));
    }
    // One version for each `MAX_AGE_SECONDS` less the freshness bound.
    assert_eq!(cluster.get_newest_number(), 5);
    assert!(cluster.export_records(A[0], 5).unwrap() == cluster.records);
}

#[test]
fn renewal_does_not_wait_for_the_least_interval_but_has_its_own_and_starves_no_publication() {
    let mut spec = create_spec();
    spec.generation.min_version_interval_ms = 20_000;
    let (mut cluster, frontend) = start_spec_with_frontend(spec, 4);
    cluster.restart_hosts(&A);
    cluster.run_for(2 * SECOND);
    assert_eq!(list_validities_ms(&cluster, frontend, 2), [FRESHNESS_MS; 3]);
    cluster.submit_changes(PUBLISHER, create_upserts(500..501, "waiting"));
    // Operator B asks for a renewal all the time.
    for _ in 0..22 {
        cluster.restart_hosts(&B);
        cluster.run_for(2 * SECOND);
    }
    assert_eq!(cluster.poll_outcome(PUBLISHER).unwrap().unwrap().version, 3);
    assert_eq!(cluster.get_newest_number(), 4);
}

#[test]
fn one_store_that_reports_no_current_version_causes_no_renewal() {
    let (mut cluster, _) = start_spec_with_frontend(create_spec(), 5);
    let (probe, _) = cluster.replace_store_of_b(0);
    let saved_key = cluster.get_manifest(A[0], 1).compute_id().get_key();
    let report = ReplicaReport { saved: 1, saved_key, recovery: Recovery::CaughtUp, ..ReplicaReport::default() };
    cluster.with_probe(probe, |probe| probe.report = Some(report));
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.get_newest_number(), 1);
}

#[test]
fn age_limit_below_two_freshness_bounds_is_refused() {
    let (cluster, _) = start_with_age_limit(6);
    let (deployment, node) = (cluster.deployment.borrow(), NodeId::new(Operator::A, Role::Store, 0));
    let mut config = deployment.get_node_config(node);
    config.replication.as_mut().unwrap().max_version_age_seconds = 19;
    let error = config
        .validate(&config.create_trust().unwrap(), Role::Store, &deployment.secrets[&node], 0)
        .err()
        .unwrap()
        .to_string();
    assert!(error.contains("max_version_age_seconds is 19; expected 20 to"), "{error}");
}

/// No store vouches for the parent of a jump, so only a consecutive successor reaches the check of the parent's age.
#[test]
fn expired_version_stays_expired_when_one_restarted_operator_saves_its_successor() {
    let (mut cluster, frontend) = start_with_age_limit(9);
    cluster.crash_hosts(&[PUBLISHER]);
    cluster.run_for(MAX_AGE_SECONDS * SECOND);
    cluster.restart_hosts(&[A[0], A[1], A[2], PUBLISHER]);
    cluster.run_for(3 * SECOND);
    assert_eq!([1, 2].map(|number| list_validities_ms(&cluster, frontend, number)), [[0; 3], [FRESHNESS_MS; 3]]);
}

#[test]
fn expired_version_stays_expired_when_restarted_stores_save_its_successor() {
    let (mut cluster, frontend) = start_with_age_limit(9);
    cluster.crash_hosts(&[PUBLISHER]);
    cluster.run_for(MAX_AGE_SECONDS * SECOND);
    cluster.restart_hosts(&[0, 1, 2, 3, 4, 5, PUBLISHER]);
    cluster.run_for(3 * SECOND);
    let newest_number = cluster.get_newest_number();
    assert_eq!(cluster.get_parent_number(newest_number), 1);
    assert_eq!(
        [1, newest_number].map(|number| list_validities_ms(&cluster, frontend, number)),
        [[0; 3], [FRESHNESS_MS; 3]]
    );
}
