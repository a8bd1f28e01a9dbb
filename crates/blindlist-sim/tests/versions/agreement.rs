//! Crashes during a publication, and concurrent publishers.

use blindlist_runtime::simulation::{Crash, HostId, HostState};
use blindlist_server::PublishError;

use crate::cluster::*;

const SECOND_PUBLISHER: HostId = PUBLISHER + 1;

fn start_with_two_publishers(seed: u64) -> Cluster {
    let mut spec = create_spec();
    spec.publisher_count = 2;
    Cluster::start(&spec, seed)
}

fn has_staged(cluster: &Cluster, host: HostId) -> bool {
    cluster.get_status(host).is_some_and(|status| status.replica.staged_version.is_some())
}

#[test]
fn publisher_crash_at_any_time_blocks_nothing_and_a_retry_is_harmless() {
    let mut completed_count = 0;
    for step in 0..40 {
        let mut cluster = Cluster::start(&create_spec(), step.into());
        let changes = create_upserts(90..110, "second");
        cluster.submit_changes(PUBLISHER, changes.clone());
        cluster.run_for(POLL_INTERVAL * step);
        cluster.crash_hosts(&[PUBLISHER]);
        cluster.run_for(SECOND);
        assert!(STORES.iter().all(|&host| !has_staged(&cluster, host)), "the stores need the publisher at step {step}");
        let is_completed = cluster.get_newest_number() == 2;
        completed_count += u32::from(is_completed);
        if step % 2 == 0 {
            cluster.world.get_disk(PUBLISHER).wipe();
        }
        cluster.start_hosts(&[PUBLISHER]);
        assert_eq!(cluster.publish(changes).added, if is_completed { 0 } else { 10 });
        cluster.check_history(&[A[0], B[0]]);
    }
    assert!((1..40).contains(&completed_count), "the steps must span the publication: {completed_count} completed");
}

#[test]
fn crash_at_any_disk_operation_loses_no_saved_version() {
    for crash in [Crash::PowerLoss, Crash::Kill] {
        // A store writes a delta, a certificate and three states, with four operations each.
        for operation_count in 0..20 {
            let mut cluster = Cluster::start(&create_spec(), operation_count);
            cluster.run_for(SECOND / 5);
            (0..=PUBLISHER).for_each(|host| cluster.world.crash_host_after(host, crash, operation_count));
            let changes = create_upserts(90..110, "second");
            cluster.submit_changes(PUBLISHER, changes.clone());
            cluster.run_for(SECOND);
            assert!((0..=PUBLISHER).any(|host| cluster.world.get_state(host) == HostState::Down));
            let was_saved = cluster.get_newest_number() == 2;
            (0..=PUBLISHER).for_each(|host| cluster.world.restart_host(host, crash));
            let outcome = cluster.publish(changes);
            let parent_number = cluster.get_parent_number(outcome.version);
            assert!(!was_saved || (parent_number, outcome.added) == (2, 0), "operation_count={operation_count}");
            cluster.check_history(&[A[1], B[2]]);
        }
    }
}

#[test]
fn old_and_new_publisher_each_reach_one_operator() {
    let mut cluster = start_with_two_publishers(1);
    cluster.world.partition_both_ways(&[A[0], A[1], A[2], PUBLISHER], &[B[0], B[1], B[2], SECOND_PUBLISHER]);
    cluster.start_hosts(&[SECOND_PUBLISHER]);
    let (old_changes, new_changes) = (create_upserts(200..210, "old"), create_upserts(300..310, "new"));
    cluster.submit_changes(PUBLISHER, old_changes.clone());
    cluster.submit_changes(SECOND_PUBLISHER, new_changes.clone());
    cluster.run_for(3 * SECOND);
    assert!(A.iter().all(|&host| has_staged(&cluster, host)) && cluster.get_newest_number() == 1);
    cluster.world.heal_partitions();
    // The new publisher completes the version that operator A voted for, and only then writes its own.
    assert_eq!(cluster.wait_for_outcome(SECOND_PUBLISHER).unwrap().version, 3);
    assert_eq!(cluster.list_leaders(), [SECOND_PUBLISHER]);
    cluster.record_confirmation(2, old_changes);
    cluster.record_confirmation(3, new_changes);
    cluster.check_history(&STORES);
}

#[test]
fn fenced_publisher_cannot_save_what_it_proposed_to_a_minority() {
    let mut cluster = start_with_two_publishers(2);
    let majority = [A[1], A[2], B[1], B[2], SECOND_PUBLISHER];
    cluster.world.partition_both_ways(&[A[0], B[0], PUBLISHER], &majority);
    cluster.submit_changes(PUBLISHER, create_upserts(200..210, "old"));
    cluster.start_hosts(&[SECOND_PUBLISHER]);
    assert_eq!(cluster.publish_from(SECOND_PUBLISHER, create_upserts(300..310, "new")).version, 2);
    assert!(has_staged(&cluster, A[0]) && cluster.poll_outcome(PUBLISHER).is_none());
    cluster.world.heal_partitions();
    cluster.check_history(&STORES);
    assert!(matches!(cluster.wait_for_outcome(PUBLISHER), Err(PublishError::Interrupted)));
    cluster.run_for(SECOND);
    assert_eq!(cluster.list_file_names(A[0], ".delta").len(), 1, "the conflicting file is removed");
}

#[test]
fn publishers_that_start_together_leave_one_writer() {
    for seed in 0..12 {
        let mut cluster = start_with_two_publishers(seed);
        // The new process must outrank its predecessor even though its clock is behind.
        cluster.world.set_wall_clock_offset(PUBLISHER, -1000);
        cluster.restart_hosts(&[PUBLISHER, SECOND_PUBLISHER]);
        cluster.run_for(2 * SECOND);
        assert_eq!(cluster.list_leaders(), [PUBLISHER], "seed={seed}");
        assert_eq!(cluster.publish(create_upserts(0..1, "second")).version, 2);
    }
}

#[test]
fn version_is_not_saved_without_a_quorum_of_each_operator() {
    let mut cluster = Cluster::start(&create_spec(), 3);
    cluster.crash_hosts(&[A[0], B[0]]);
    cluster.publish_versions(1);
    cluster.crash_hosts(&[B[1]]);
    cluster.submit_changes(PUBLISHER, Vec::new());
    cluster.run_for(3 * SECOND);
    assert!(cluster.poll_outcome(PUBLISHER).is_none() && has_staged(&cluster, A[1]));
    assert_eq!(cluster.get_status(A[1]).unwrap().receipt_version, Some(2));
    cluster.start_hosts(&[B[0]]);
    assert_eq!(cluster.wait_for_outcome(PUBLISHER).unwrap().version, 3);
}

#[test]
fn receipt_from_before_a_wipe_completes_no_certificate() {
    let mut cluster = Cluster::start(&create_spec(), 4);
    let others = [B[0], B[1], B[2], PUBLISHER];
    let has_signed = |cluster: &Cluster, host| cluster.get_status(host).unwrap().receipt_version == Some(2);
    cluster.crash_hosts(&[A[2]]);
    // A slow disk keeps A[1] writing its receipt long after A[0] has sent its own.
    cluster.world.set_job_duration(A[1], 2 * SECOND..=2 * SECOND);
    cluster.submit_changes(PUBLISHER, create_upserts(0..1, "second"));
    cluster.wait_until("A[0] has signed", |cluster| has_signed(cluster, A[0]));
    cluster.run_for(SECOND / 5);
    // The new process of A[0] reaches only A[1], so the others keep the report with its old receipt.
    cluster.world.partition_both_ways(&[A[0]], &others);
    cluster.wipe_hosts(&[A[0]]);
    cluster.wait_until("A[1] has signed", |cluster| has_signed(cluster, A[1]));
    cluster.world.set_job_duration(A[1], POLL_INTERVAL..=POLL_INTERVAL);
    cluster.run_for(3 * SECOND);
    assert!(B.iter().all(|&host| has_signed(&cluster, host)));
    assert_eq!(cluster.get_newest_number(), 1);
    cluster.world.heal_partitions();
    assert_eq!(cluster.wait_for_outcome(PUBLISHER).unwrap().version, 2);
}

#[test]
fn publisher_that_started_during_a_partition_yields_to_the_later_standby() {
    let mut spec = create_spec();
    spec.publisher_count = 2;
    let (mut cluster, standby) = (Cluster::start(&spec, 20), PUBLISHER + 1);
    cluster.world.partition_both_ways(&[PUBLISHER], &STORES);
    cluster.restart_hosts(&[PUBLISHER]);
    cluster.run_for(2 * SECOND);
    cluster.world.set_wall_clock_offset(standby, -3600);
    cluster.start_hosts(&[standby]);
    cluster.publish_from(standby, Vec::new());
    cluster.world.heal_partitions();
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.list_leaders(), [standby]);
    assert!(cluster.get_publisher_status(PUBLISHER).unwrap().is_following);
    cluster.publish_from(standby, Vec::new());
}

#[test]
fn one_of_two_publishers_that_started_during_an_outage_leads() {
    for seed in 0..8 {
        let mut cluster = start_with_two_publishers(seed);
        cluster.crash_hosts(&[PUBLISHER]);
        B.iter().for_each(|&host| cluster.world.pause_host(host));
        for host in [SECOND_PUBLISHER, PUBLISHER] {
            cluster.start_hosts(&[host]);
            cluster.run_for(2 * SECOND);
        }
        B.iter().for_each(|&host| cluster.world.resume_host(host));
        cluster.run_for(2 * SECOND);
        assert_eq!(cluster.list_leaders(), [PUBLISHER], "seed={seed}");
        assert!(cluster.get_publisher_status(SECOND_PUBLISHER).unwrap().is_following);
        cluster.publish_versions(1);
    }
}
