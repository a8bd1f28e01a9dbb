//! Standby publishers, the relay between the operators, and a publisher's stalled disk.

use std::time::Duration;

use blindlist_api::management::NotReadyCause;
use blindlist_protocol::DeploymentSpec;
use blindlist_publisher::get_publisher_health;
use blindlist_runtime::simulation::HostId;
use blindlist_server::{Publication, PublishError};

use crate::cluster::*;

pub const PUBLISHERS: [HostId; 3] = [PUBLISHER, PUBLISHER + 1, PUBLISHER + 2];

pub fn start_with_standbys(publisher_count: usize, seed: u64) -> Cluster {
    let mut cluster = Cluster::new(&DeploymentSpec { publisher_count, ..create_spec() }, seed);
    cluster.start_hosts(&PUBLISHERS[..publisher_count]);
    let mut cluster = cluster.publish_first_version();
    start_followers(&mut cluster, &PUBLISHERS[1..publisher_count]);
    cluster
}

#[track_caller]
pub fn start_followers(cluster: &mut Cluster, hosts: &[HostId]) {
    cluster.start_hosts(hosts);
    cluster.wait_until("the standbys follow", |cluster| {
        let mut statuses = hosts.iter().map(|&host| cluster.get_publisher_status(host).unwrap());
        statuses.all(|status| status.is_following && status.saved_version == Some(cluster.get_newest_number()))
    });
}

fn get_epoch(cluster: &Cluster, host: HostId) -> Option<u64> {
    cluster.get_publisher_status(host)?.epoch
}

#[test]
fn successor_saves_a_version_within_10_s_and_the_returning_leader_follows() {
    for publisher_count in [2, 3] {
        let mut cluster = start_with_standbys(publisher_count, 1);
        for round in 0..4 {
            let [leader, successor] = [round, round + 1].map(|index| PUBLISHERS[index % publisher_count]);
            let number = cluster.publish_from(leader, create_upserts(0..5, &format!("round {round}"))).version;
            cluster.crash_hosts(&[leader]);
            assert!(cluster.run_until(10 * SECOND, |cluster| cluster.get_newest_number() > number));
            let epoch = get_epoch(&cluster, successor);
            if round % 2 == 1 {
                cluster.world.get_disk(leader).wipe();
            }
            start_followers(&mut cluster, &[leader]);
            cluster.run_for(20 * SECOND);
            assert_eq!((cluster.list_leaders(), get_epoch(&cluster, successor)), (vec![successor], epoch));
        }
        cluster.check_history(&STORES);
    }
}

#[test]
fn leader_that_loses_one_operator_is_replaced_and_a_standby_that_does_deposes_nobody() {
    let mut cluster = start_with_standbys(3, 2);
    cluster.world.partition_both_ways(&[PUBLISHER], &B);
    cluster.wait_until("the successor leads", |cluster| cluster.list_leaders() == [PUBLISHERS[1]]);
    let epoch = get_epoch(&cluster, PUBLISHERS[1]);
    cluster.run_for(60 * SECOND);
    cluster.publish_from(PUBLISHERS[1], create_upserts(0..5, "second"));
    assert_eq!(get_epoch(&cluster, PUBLISHERS[1]), epoch);
}

#[test]
fn one_of_three_publishers_keeps_leading_but_is_not_elected() {
    let mut cluster = start_with_standbys(3, 3);
    cluster.crash_hosts(&PUBLISHERS[1..]);
    cluster.publish_versions(1);
    cluster.restart_hosts(&[PUBLISHER]);
    cluster.run_for(30 * SECOND);
    assert!(cluster.list_leaders().is_empty());
    cluster.wipe_hosts(&PUBLISHERS[2..]);
    cluster.publish_versions(1);
}

#[test]
fn publisher_with_another_count_is_elected_only_once_the_stores_have_it() {
    let mut cluster = start_with_standbys(3, 6);
    let publishers = cluster.deployment.borrow().replication.publishers.clone();
    let restart_stores = |cluster: &mut Cluster| {
        for host in STORES {
            cluster.restart_hosts(&[host]);
            cluster.run_for(3 * SECOND);
        }
    };
    cluster.crash_hosts(&PUBLISHERS);
    cluster.deployment.borrow_mut().replication.publishers.truncate(2);
    cluster.start_hosts(&PUBLISHERS[1..2]);
    assert!(!cluster.run_until(30 * SECOND, |cluster| get_epoch(cluster, PUBLISHERS[1]).is_some()));
    restart_stores(&mut cluster);
    cluster.publish_from(PUBLISHERS[1], create_upserts(0..5, "two publishers"));

    // The leader stays while the stores change, and the added publisher then elects its next process.
    cluster.deployment.borrow_mut().replication.publishers = publishers;
    restart_stores(&mut cluster);
    cluster.publish_from(PUBLISHERS[1], create_upserts(0..5, "mixed counts"));
    cluster.restart_hosts(&PUBLISHERS[1..2]);
    cluster.start_hosts(&PUBLISHERS[2..]);
    cluster.publish_from(PUBLISHERS[1], create_upserts(0..5, "three publishers"));
    cluster.check_history(&STORES);
}

#[test]
fn standby_is_not_ready_while_its_publisher_count_differs_from_that_of_the_stores() {
    let (mut cluster, standby) = (start_with_standbys(3, 8), PUBLISHERS[1]);
    let publishers = cluster.deployment.borrow().replication.publishers.clone();
    for (publisher_count, expected) in [(2, Some(NotReadyCause::OtherPublisherCount)), (3, None)] {
        cluster.crash_hosts(&[standby]);
        cluster.deployment.borrow_mut().replication.publishers = publishers[..publisher_count].to_vec();
        start_followers(&mut cluster, &[standby]);
        cluster.run_for(SECOND);
        assert_eq!(get_publisher_health(&cluster.get_publisher_status(standby).unwrap()).cause, expected);
    }
}

#[test]
fn standby_reports_a_lag_until_it_has_caught_up_and_not_during_ordinary_versions() {
    let (mut cluster, standby) = (start_with_standbys(2, 7), PUBLISHERS[1]);
    let get_status = |cluster: &Cluster| cluster.get_publisher_status(standby).unwrap();
    cluster.run_for(SECOND);
    cluster.submit_changes(PUBLISHER, create_upserts(0..500, "second"));
    assert!(!cluster.run_until(40 * SECOND, |cluster| get_status(cluster).is_lagging));
    cluster.wait_for_outcome(PUBLISHER).unwrap();

    cluster.crash_hosts(&[standby]);
    let number = cluster.publish(create_upserts(0..1500, "third")).version;
    cluster.start_hosts(&[standby]);
    cluster.wait_until("the standby follows", |cluster| get_status(cluster).is_following);
    assert!(get_status(&cluster).is_lagging && get_status(&cluster).saved_version < Some(number));
    assert_eq!(get_publisher_health(&get_status(&cluster)).cause, Some(NotReadyCause::CatchingUp));
    cluster.wait_until("the standby has caught up", |cluster| !get_status(cluster).is_lagging);
    assert!(get_status(&cluster).saved_version >= Some(number));
    assert!(get_publisher_health(&get_status(&cluster)).is_ready);
}

/// The restarted store stays down for longer than any election timeout, and a new leader could not recover it.
#[test]
fn one_dead_store_and_one_restart_stop_no_version_beside_standbys() {
    for (publisher_count, is_leader_dead) in [(2, false), (3, false), (3, true)] {
        let mut cluster = start_with_standbys(publisher_count, 4);
        let (leader, old_disk) =
            (PUBLISHERS[usize::from(is_leader_dead)], cluster.world.get_disk(A[1]).get_durable_image());
        cluster.crash_hosts(&[&[A[0]], &PUBLISHERS[..usize::from(is_leader_dead)]].concat());
        cluster.wait_until("a publisher leads", |cluster| cluster.list_leaders() == [leader]);
        for disk in [None, Some(old_disk), Some(Default::default())] {
            cluster.crash_hosts(&[A[1]]);
            disk.inspect(|image| cluster.world.get_disk(A[1]).restore_image(image));
            cluster.run_for(30 * SECOND);
            cluster.start_hosts(&[A[1]]);
            cluster.publish_from(leader, create_upserts(0..5, &cluster.get_newest_number().to_string()));
            cluster.wait_until("the store vouches", |cluster| cluster.get_status(A[1]).unwrap().is_vouching);
        }
        cluster.check_history(&[A[1], A[2], B[0]]);
    }
}

/// The second store stops before, during or after the ticks of a takeover, or its disk has stalled long before.
#[test]
fn write_at_a_standby_deposes_no_leader_that_a_restarting_store_needs() {
    for (step, is_stalled) in (0..400).step_by(50).map(|step| (step, false)).chain([(3000, true)]) {
        let mut cluster = start_with_standbys(3, step);
        cluster.crash_hosts(&[A[0]]);
        cluster.publish_versions(1);
        cluster.run_for(2 * SECOND);
        cluster.world.set_stalled_executor(A[1], is_stalled.then_some(0));
        cluster.submit_changes(PUBLISHERS[1], create_upserts(0..5, "standby"));
        cluster.run_for(Duration::from_millis(step));
        cluster.crash_hosts(&[A[1]]);
        cluster.world.set_stalled_executor(A[1], None);
        cluster.run_for(3 * SECOND);
        cluster.start_hosts(&[A[1]]);
        cluster.publish_versions(1);
        let result = cluster.wait_for_outcome(PUBLISHERS[1]);
        assert!(matches!(result, Err(PublishError::NotLeader { leader_index: 0 })), "step={step}: {result:?}");
    }
}

#[test]
fn stores_that_have_just_stopped_do_not_count_for_a_takeover() {
    let mut cluster = start_with_standbys(3, 1);
    cluster.run_for(SECOND);
    cluster.crash_hosts(&A[..2]);
    cluster.run_for(POLL_INTERVAL);
    cluster.submit_changes(PUBLISHERS[1], create_upserts(0..5, "standby"));
    cluster.run_for(3 * SECOND);
    cluster.start_hosts(&[A[1]]);
    cluster.publish_versions(1);
    cluster.start_hosts(&[A[0]]);
    cluster.wait_for_outcome(PUBLISHERS[1]).unwrap();
}

#[test]
fn write_at_a_standby_replaces_a_dead_leader_beside_a_dead_store() {
    let mut cluster = start_with_standbys(3, 2);
    cluster.crash_hosts(&[A[0], PUBLISHER]);
    cluster.publish_from(PUBLISHERS[2], create_upserts(0..5, "second"));
}

/// The elector of the dead successor has restarted, and can learn of its epoch from no voter.
#[test]
fn stale_leader_and_restarted_elector_save_no_second_version_with_one_number() {
    let mut cluster = start_with_standbys(3, 5);
    let restored = [A[0], B[0], B[1], B[2]];
    let images = restored.map(|host| cluster.world.get_disk(host).get_durable_image());
    cluster.world.partition_both_ways(&[A[2], PUBLISHER], &[&restored[..], &[A[1]], &PUBLISHERS[1..]].concat());
    cluster.publish_from(PUBLISHERS[1], create_upserts(500..501, "second"));
    cluster.crash_hosts(&[&restored[..], &[A[1]], &PUBLISHERS[1..]].concat());
    restored.iter().zip(&images).for_each(|(&host, image)| cluster.world.get_disk(host).restore_image(image));
    cluster.world.heal_partitions();
    cluster.wipe_hosts(&PUBLISHERS[2..]);
    cluster.start_hosts(&restored);
    cluster.submit_changes(PUBLISHER, create_upserts(600..601, "conflicting"));
    cluster.run_for(30 * SECOND);
    assert_eq!(cluster.list_leaders(), [PUBLISHER]);
    assert!(cluster.poll_outcome(PUBLISHER).is_none() && !cluster.get_status(A[0]).unwrap().is_voter);
}

#[test]
fn standby_answers_a_dry_run_and_takes_over_only_for_a_write() {
    let mut cluster = start_with_standbys(2, 6);
    let changes = create_upserts(95..105, "first");
    cluster.submit(PUBLISHERS[1], Publication { changes: changes.clone(), replace: false, dry_run: true });
    assert_eq!(
        cluster.wait_for_outcome(PUBLISHERS[1]).map(|outcome| (outcome.version, outcome.added)).unwrap(),
        (1, 5)
    );
    assert_eq!(cluster.list_leaders(), [PUBLISHER]);
    assert_eq!(cluster.publish_from(PUBLISHERS[1], changes).version, 2);
    assert_eq!(cluster.list_leaders(), [PUBLISHERS[1]]);
}

#[test]
fn two_publishers_that_write_without_pause_both_save_versions() {
    let (mut cluster, mut saved_counts) = (start_with_standbys(2, 7), [0; 2]);
    cluster.wait_until("each has saved three versions", |cluster| {
        for (&host, count) in PUBLISHERS.iter().zip(&mut saved_counts) {
            *count += u32::from(matches!(cluster.poll_outcome(host), Some(Ok(_))));
            if cluster.get_publisher_status(host).unwrap().pending_publication_count == 0 {
                cluster.submit_changes(host, Vec::new());
            }
        }
        saved_counts.iter().all(|&count| count >= 3)
    });
}

#[test]
fn cut_between_the_operators_at_any_step_stops_no_version() {
    let mut one_sided_count = 0;
    for step in (0..40).step_by(2) {
        let (mut cluster, changes) = (Cluster::start(&create_spec(), step.into()), create_upserts(90..110, "second"));
        // A store that has just started delays its votes.
        cluster.run_for(SECOND);
        cluster.submit_changes(PUBLISHER, changes.clone());
        cluster.run_for(POLL_INTERVAL * step);
        // Until the publisher is heard again, only operator A can learn of both quorums.
        cluster.world.partition_one_way(&[A[0], A[1], A[2], PUBLISHER], &B);
        cluster.run_for(SECOND);
        cluster.world.heal_partitions();
        cluster.world.partition_both_ways(&A, &B);
        let has_receipt = |host| cluster.get_status(host).unwrap().receipt_version == Some(2);
        one_sided_count += u32::from(A.into_iter().any(has_receipt) != B.into_iter().any(has_receipt));
        let version = cluster.wait_for_outcome(PUBLISHER).unwrap().version;
        cluster.record_confirmation(version, changes);
        cluster.publish_versions(2);
        cluster.check_history(&STORES);
    }
    assert!(one_sided_count > 0, "no cut has left the receipts at one operator");
}

#[test]
fn stalled_disk_delays_one_version_is_reported_and_catches_up() {
    let mut cluster = Cluster::start(&create_spec(), 8);
    cluster.run_for(SECOND);
    // The disk's executor is the first.
    cluster.world.set_stalled_executor(PUBLISHER, Some(0));
    let end_time = cluster.world.get_time() + 15 * SECOND;
    let number = cluster.publish_versions(5);
    assert!(cluster.world.get_time() < end_time && cluster.list_numbers(PUBLISHER) == [1]);
    let is_stalled = |cluster: &mut Cluster| cluster.get_publisher_status(PUBLISHER).unwrap().is_disk_stalled;
    cluster.wait_until("the publisher reports the stall", is_stalled);
    cluster.world.set_stalled_executor(PUBLISHER, None);
    cluster.run_for(SECOND);
    assert!(!is_stalled(&mut cluster));
    cluster.check_history(&STORES);
    assert!(cluster.export_records(PUBLISHER, number).unwrap() == cluster.records);
}

#[test]
fn publisher_reads_no_file_while_idle_and_serves_its_proposal_from_memory() {
    let mut cluster = Cluster::start(&create_spec(), 8);
    cluster.run_for(10 * SECOND);
    // Any read of the lost files would now be counted as damage.
    cluster.world.get_disk(PUBLISHER).wipe();
    cluster.run_for(60 * SECOND);
    assert_eq!(cluster.get_publisher_status(PUBLISHER).unwrap().replica.damaged_file_count, 0);

    let changes = create_upserts(0..5, "second");
    cluster.submit_changes(PUBLISHER, changes);
    cluster.wait_until("the delta is written", |cluster| !cluster.list_file_names(PUBLISHER, ".delta").is_empty());
    cluster.world.get_disk(PUBLISHER).wipe();
    cluster.world.set_stalled_executor(PUBLISHER, Some(0));
    assert_eq!(cluster.wait_for_outcome(PUBLISHER).unwrap().version, 2);
    assert_eq!(cluster.get_publisher_status(PUBLISHER).unwrap().replica.damaged_file_count, 0);
}

#[test]
fn stalled_leaders_stop_no_version_and_change_only_every_five_minutes_until_one_recovers() {
    let mut cluster = start_with_standbys(2, 9);
    PUBLISHERS[..2].iter().for_each(|&host| cluster.world.set_stalled_executor(host, Some(0)));
    cluster.publish_versions(1);
    cluster.run_for(60 * SECOND);
    let [leader] = cluster.list_leaders()[..] else { panic!("leaders: {:?}", cluster.list_leaders()) };
    let (epoch, standby) = (get_epoch(&cluster, leader), PUBLISHERS[0] + PUBLISHERS[1] - leader);
    assert!(!cluster.run_until(240 * SECOND, |cluster| get_epoch(cluster, leader) != epoch));
    cluster.publish_from(leader, create_upserts(0..5, "second"));
    cluster.world.set_stalled_executor(standby, None);
    assert!(cluster.run_until(60 * SECOND, |cluster| cluster.list_leaders() == [standby]));
    cluster.check_history(&STORES);
}
