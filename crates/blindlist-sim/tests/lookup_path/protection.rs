//! The protection state names each outage, and no check waits for an operator that is known to be silent.

use std::sync::mpsc::{self, Receiver};
use std::time::Duration;

use blindlist_client::Protection::{self, Degraded, Off, Protected};
use blindlist_client::ProtectionCause::*;
use blindlist_client::{CallerId, Refusal};
use blindlist_protocol::{Operator, Profile, Role};

use crate::cluster::{Cluster, SECOND, create_spec};
use crate::start_fleet;

const LISTED_HOST: u64 = 5;
const UNLISTED_HOST: u64 = 1000;

fn subscribe_to_protection(cluster: &Cluster) -> Receiver<Protection> {
    let (sender, changes) = mpsc::channel();
    cluster.clients[0].1.subscribe_to_protection(sender);
    changes
}

#[track_caller]
fn expect_changes(cluster: &Cluster, changes: &Receiver<Protection>, expected: &[Protection]) {
    assert_eq!(changes.try_iter().collect::<Vec<_>>(), expected);
    assert_eq!(Some(&cluster.get_client_status(0).protection), expected.last());
}

#[test]
fn silent_operator_ends_checks_while_the_version_is_fresh() {
    for seed in 0..4 {
        let mut cluster = start_fleet(1, seed);
        let changes = subscribe_to_protection(&cluster);
        cluster.world.run_for(40 * SECOND);
        let frontends = cluster.list_hosts(Operator::B, Role::Frontend);
        frontends.iter().for_each(|&host| cluster.world.suspend_host(host));
        // The client learns of the outage from its next request: within a tick and twice the deadline.
        cluster.submit_check(0, LISTED_HOST);
        let results = cluster.collect_results(37 * SECOND);
        assert_eq!((results.suspected_refusal_count, &results.refusals[..]), (1, &[Refusal::NoResponse][..]));
        for _ in 0..20 {
            cluster.submit_check_as(CallerId(1), 0, LISTED_HOST);
            cluster.submit_check(0, UNLISTED_HOST);
            let results = cluster.collect_results(Duration::ZERO);
            assert_eq!((results.suspected_count, results.suspected_refusal_count, results.answer_count), (1, 1, 1));
            cluster.world.run_for(7 * SECOND);
        }
        expect_changes(&cluster, &changes, &[Protected, Degraded(OperatorUnreachable)]);
        frontends.iter().for_each(|&host| cluster.world.resume_host(host));
        cluster.world.run_for(100 * SECOND);
        expect_changes(&cluster, &changes, &[Protected]);
        cluster.submit_check(0, LISTED_HOST);
        assert_eq!(cluster.collect_results(34 * SECOND).answer_count, 1, "seed={seed}");
    }
}

#[test]
fn first_start_is_off_until_the_prefilter_arrives_and_updates_change_nothing() {
    let mut cluster = Cluster::start(&create_spec(Profile::Fleet, 30_000, 1, 1), 1);
    cluster.world.run_for(10 * SECOND);
    cluster.add_clients(1);
    let changes = subscribe_to_protection(&cluster);
    cluster.world.run_for(10 * SECOND);
    expect_changes(&cluster, &changes, &[Off(Connecting), Off(PrefilterLoading)]);
    cluster.install_snapshot(0);
    for _ in 0..3 {
        cluster.world.run_for(150 * SECOND);
        cluster.publish_version();
    }
    expect_changes(&cluster, &changes, &[Protected]);
}

#[test]
fn responding_operator_without_workers_or_stores_has_its_own_cause() {
    for (role, duration, cause) in [(Role::Worker, 70, LookupsFailing), (Role::Store, 620, NoFreshVersion)] {
        let mut cluster = start_fleet(1, 2);
        cluster.list_hosts(Operator::B, role).into_iter().for_each(|host| cluster.world.suspend_host(host));
        cluster.world.run_for(duration * SECOND);
        assert_eq!(cluster.get_client_status(0).protection, Degraded(cause));
    }
}
