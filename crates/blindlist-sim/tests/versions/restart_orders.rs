//! Orders of restarts with intact disks, after which a quorum of each operator must vouch again.

use blindlist_protocol::DeploymentSpec;
use blindlist_runtime::simulation::HostId;
use blindlist_runtime::{Random, SeededRandom};

use crate::cluster::*;
use crate::election::start_with_standbys;

fn count_vouching(cluster: &Cluster, hosts: [HostId; 3]) -> usize {
    hosts.into_iter().filter(|&host| cluster.get_status(host).is_some_and(|status| status.is_vouching)).count()
}

#[test]
fn every_store_vouches_after_random_restarts_once_all_processes_run() {
    let mut failures = Vec::new();
    for seed in 0..60 {
        let (mut spec, mut random) = (create_spec(), SeededRandom::new(seed));
        (spec.publisher_count, spec.generation.publish_interval_ms) = (1 + seed as usize % 2, u32::MAX);
        let mut cluster = Cluster::start(&spec, seed);
        for step in 0..12 {
            if cluster.get_publisher_status(PUBLISHER).is_some() && random.next_below(3) == 0 {
                cluster.submit_changes(PUBLISHER, create_upserts(500 + step..501 + step, "update"));
            }
            cluster.run_for(POLL_INTERVAL * random.next_below(60) as u32);
            let hosts = Vec::from_iter((0..=PUBLISHER).filter(|_| random.next_below(3) == 0));
            match random.next_below(3) {
                0 => cluster.crash_hosts(&hosts),
                1 => cluster.start_hosts(&hosts),
                _ => cluster.restart_hosts(&hosts),
            }
        }
        cluster.start_hosts(&Vec::from_iter(0..=PUBLISHER));
        if !cluster.run_until(TIMEOUT, |cluster| [A, B].map(|hosts| count_vouching(cluster, hosts)) == [3, 3]) {
            failures.push((seed, [A, B].map(|hosts| count_vouching(&cluster, hosts))));
        }
    }
    assert_eq!(failures, []);
}

/// No report shows that the dead and the restarted store have not saved a version that the publisher does not know.
#[test]
fn store_that_must_wait_for_a_dead_peer_names_it_and_recovers_when_it_starts_with_any_disk() {
    for (publisher_count, restarted) in [(1, &[A[1], PUBLISHER][..]), (2, &[A[1]])] {
        for start_store in [Cluster::start_hosts, Cluster::wipe_hosts] {
            let mut cluster = Cluster::start(&DeploymentSpec { publisher_count, ..create_spec() }, 1);
            cluster.crash_hosts(&[A[2]]);
            cluster.run_for(5 * SECOND);
            cluster.restart_hosts(restarted);
            cluster.run_for(5 * SECOND);
            let list_awaited = |cluster: &Cluster| {
                let stores = [A[0], A[1]].into_iter().flat_map(|host| cluster.get_status(host).unwrap().awaited_stores);
                Vec::from_iter(stores.filter_map(|(name, is_awaited)| is_awaited.then_some(name)))
            };
            assert_eq!(list_awaited(&cluster), ["a-store-2"]);
            assert_eq!(count_vouching(&cluster, A), 1);
            start_store(&mut cluster, &[A[2]]);
            assert!(cluster.run_until(5 * SECOND, |cluster| count_vouching(cluster, A) == 3));
            assert!(list_awaited(&cluster).is_empty());
        }
    }
}

/// Operator B's stores cannot save versions, so version 2 stays staged at operator A.
#[test]
fn single_restarts_keep_a_quorum_while_a_successor_stays_staged() {
    let mut cluster = Cluster::start(&create_spec(), 2);
    cluster.run_for(2 * SECOND);
    cluster.world.partition_both_ways(&[A[0], A[1], A[2], PUBLISHER], &B);
    cluster.submit_changes(PUBLISHER, create_upserts(500..501, "staged"));
    cluster.run_for(5 * SECOND);
    assert_eq!([A, B].map(|hosts| count_vouching(&cluster, hosts)), [3, 3]);
    for host in [A[0], A[1]] {
        cluster.restart_hosts(&[host]);
        cluster.run_for(60 * SECOND);
    }
    assert_eq!([A, B].map(|hosts| count_vouching(&cluster, hosts)), [3, 3]);
}

#[test]
fn confirmed_leader_recovers_a_store_beside_a_dead_one_without_help_from_the_other_operator() {
    for (publisher_count, is_partitioned) in [(1, true), (3, true), (1, false), (3, false)] {
        let mut cluster = start_with_standbys(publisher_count, 3);
        cluster.crash_hosts(&[A[2], B[2]]);
        cluster.publish_versions(2);
        if is_partitioned {
            cluster.world.partition_both_ways(&A, &B);
            cluster.restart_hosts(&[A[0]]);
        } else {
            cluster.wipe_hosts(&[A[0], B[0]]);
        }
        cluster.publish_versions(1);
        cluster.wait_until("two stores of each operator vouch", |cluster| {
            [A, B].map(|hosts| count_vouching(cluster, hosts)) == [2, 2]
        });
        cluster.check_history(&[A[0], A[1], B[0], B[1]]);
    }
}
