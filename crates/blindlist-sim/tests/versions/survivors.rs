//! A store that returns with later versions while the first version of a restore is being signed.

use blindlist_protocol::MIN_RESTORE_DISTANCE;
use blindlist_runtime::simulation::{DiskImage, HostId, NetworkConditions};
use blindlist_runtime::{Random, SeededRandom};

use crate::cluster::*;
use crate::restores::{REPLICAS, start_cluster};

const SURVIVOR: HostId = B[2];
const RESTORED_STORES: [HostId; 5] = [A[0], A[1], A[2], B[0], B[1]];

/// Restores every node but [`SURVIVOR`], which is down, and returns once the five stores vote.
fn restore_without_survivor(seed: u64) -> Cluster {
    let mut cluster = start_cluster(3600, seed);
    let backup = cluster.export_backup();
    cluster.publish_versions(1);
    let image = cluster.copy_current_disk(SURVIVOR);
    cluster.erase_deployment(&backup, &REPLICAS);
    cluster.world.get_disk(SURVIVOR).restore_image(&image);
    cluster.start_hosts(&RESTORED_STORES);
    cluster.run_for(TIMEOUT + SECOND);
    cluster
}

fn has_jump_receipt(cluster: &Cluster, host: HostId) -> bool {
    cluster.get_status(host).is_some_and(|status| status.receipt_version > Some(MIN_RESTORE_DISTANCE))
}

/// Restarts the stores that exit, and checks that all of them follow the publisher above every earlier number.
fn check_recovery(cluster: &mut Cluster, seed: u64) {
    cluster.world.heal_partitions();
    let mut has_submitted = false;
    cluster.wait_until(&format!("a version is saved with seed={seed}"), |cluster| {
        cluster.start_hosts(&STORES);
        assert_eq!(cluster.world.get_exit_reason(PUBLISHER), None, "seed={seed}");
        if !std::mem::replace(&mut has_submitted, true) {
            cluster.submit_changes(PUBLISHER, Vec::new());
        }
        let outcome = cluster.poll_outcome(PUBLISHER);
        has_submitted = outcome.is_none();
        outcome.is_some_and(|result| result.is_ok())
    });
    cluster.wait_until(&format!("every store vouches for the highest number with seed={seed}"), |cluster| {
        cluster.start_hosts(&STORES);
        let number = Some(cluster.get_newest_number());
        let mut statuses = STORES.into_iter().map(|host| cluster.get_status(host));
        statuses.all(|status| status.is_some_and(|status| status.is_vouching && status.saved_version == number))
    });
}

/// Operator A has signed the jump, and operator B has only voted for it.
#[test]
fn receipts_of_one_operator_for_a_jump_stop_no_version() {
    let cases: [(&[HostId], &[HostId]); 4] =
        [(&[], &[]), (&[], &A), (&[], &[A[0], A[1], B[0], B[1], PUBLISHER]), (&[SURVIVOR, PUBLISHER], &[])];
    for (seed, (isolated_hosts, restarted_hosts)) in (70..).zip(cases) {
        let mut cluster = restore_without_survivor(seed);
        cluster.world.partition_one_way(&B, &A);
        cluster.start_hosts(&[PUBLISHER]);
        cluster.run_for(5 * SECOND);
        cluster.world.heal_partitions();
        cluster.world.partition_one_way(&A, &B);
        cluster.world.partition_one_way(isolated_hosts, &RESTORED_STORES);
        cluster.wait_until("operator A has signed", |cluster| A.iter().all(|&host| has_jump_receipt(cluster, host)));
        cluster.restart_hosts(restarted_hosts);
        cluster.start_hosts(&[SURVIVOR]);
        cluster.run_for(3 * SECOND);
        cluster.world.heal_partitions();
        cluster.world.partition_one_way(isolated_hosts, &RESTORED_STORES);
        cluster.run_for(3 * SECOND);
        check_recovery(&mut cluster, seed);
    }
}

#[test]
fn restarted_publisher_does_not_follow_the_survivor_alone() {
    let mut cluster = restore_without_survivor(79);
    cluster.start_hosts(&[PUBLISHER]);
    cluster.wait_until("a store has signed", |cluster| STORES.iter().any(|&host| has_jump_receipt(cluster, host)));
    cluster.crash_hosts(&[PUBLISHER]);
    cluster.world.partition_both_ways(&[SURVIVOR, PUBLISHER], &RESTORED_STORES);
    cluster.start_hosts(&REPLICAS);
    cluster.run_for(3 * SECOND);
    check_recovery(&mut cluster, 79);
}

/// Only `A[0]` has written the jump's certificate before a power loss. It reaches `A[1]` while the others take the
/// survivor's version, so each operator has a quorum of another history.
#[test]
#[should_panic(expected = "timeout before a version is saved")]
fn known_issue_1300_restarted_signers_keep_one_history_although_the_certificate_is_unreachable() {
    let mut cluster = restore_without_survivor(80);
    cluster.start_hosts(&[PUBLISHER]);
    cluster.run_for(5 * SECOND);
    let prefix = format!("{}-", cluster.get_newest_number());
    cluster.crash_hosts(&REPLICAS);
    for host in [A[1], A[2], B[0], B[1], PUBLISHER] {
        let mut image = cluster.world.get_disk(host).get_image();
        image.retain(|name, _| !(name.starts_with(&prefix) && name.ends_with(".certificate")));
        cluster.world.get_disk(host).restore_image(&image);
    }
    cluster.start_hosts(&RESTORED_STORES[1..]);
    cluster.run_for(2 * SECOND);
    cluster.world.partition_both_ways(&A[..2], &[A[2], B[0], B[1], B[2], PUBLISHER]);
    cluster.start_hosts(&REPLICAS);
    cluster.run_for(5 * SECOND);
    check_recovery(&mut cluster, 80);
}

/// Returns the disks that `host` can have after a restore without [`SURVIVOR`]: with that one's version, with the jump,
/// and with the jump and an updated state file. `seeded_image` precedes the jump.
fn list_split_images(cluster: &mut Cluster, host: HostId, seeded_image: DiskImage) -> [DiskImage; 3] {
    let [survivor_image, complete_image] = [SURVIVOR, host].map(|host| cluster.world.get_disk(host).get_image());
    let add_version_files = |source: &DiskImage| {
        let files = source.clone().into_iter().filter(|(name, _)| name.starts_with(char::is_numeric));
        files.chain(seeded_image.clone()).collect()
    };
    [add_version_files(&survivor_image), add_version_files(&complete_image), complete_image]
}

/// Starts all nodes, erases a publisher that asks for it, and returns the records of the next publication.
fn resolve_split(cluster: &mut Cluster, description: &str) -> Records {
    let lost_number = cluster.get_newest_number();
    cluster.start_hosts(&REPLICAS);
    cluster.wait_until(&format!("every store vouches with {description}"), |cluster| {
        cluster.start_hosts(&STORES);
        if let Some(reason) = cluster.world.get_exit_reason(PUBLISHER) {
            assert!(reason.contains("erase the directory"), "{reason}");
            cluster.wipe_hosts(&[PUBLISHER]);
        }
        STORES.iter().all(|&host| cluster.get_status(host).is_some_and(|status| status.is_vouching))
    });
    let number = cluster.publish(Vec::new()).version;
    assert!(number > lost_number, "{description}");
    cluster.wait_for_stores(&STORES, number);
    cluster.export_records(A[0], number).unwrap()
}

/// Each element of `splits` selects one of [`list_split_images`] for A0, A1, A2, B0, B1 and the publisher.
fn check_splits(splits: impl IntoIterator<Item = [usize; 6]>) {
    let mut cluster = restore_without_survivor(82);
    let backup_number = cluster.list_numbers(A[0])[0];
    let expected = [backup_number, backup_number + 1].map(|number| cluster.export_records(SURVIVOR, number).unwrap());
    let seeded_images = REPLICAS.map(|host| cluster.world.get_disk(host).get_image());
    cluster.start_hosts(&[PUBLISHER]);
    cluster.run_for(5 * SECOND);
    let images = REPLICAS.map(|host| list_split_images(&mut cluster, host, seeded_images[host].clone()));
    let hosts = [A[0], A[1], A[2], B[0], B[1], PUBLISHER];
    for choices in splits {
        cluster.crash_hosts(&REPLICAS);
        for (host, choice) in hosts.into_iter().zip(choices).chain([(SURVIVOR, 0)]) {
            cluster.world.get_disk(host).restore_image(&images[host][choice]);
        }
        let description = format!("choices={choices:?}");
        assert!(expected.contains(&resolve_split(&mut cluster, &description)), "{description}");
    }
}

#[test]
#[should_panic(expected = "timeout before every store vouches")]
fn known_issue_1300_restore_that_a_quorum_has_completed_displaces_the_survivors_history() {
    check_splits([[2, 2, 0, 0, 0, 0], [0, 0, 0, 2, 2, 0], [2, 2, 1, 0, 0, 1]]);
}

/// Each seed is one of the 729 choices of disks.
#[test]
#[should_panic(expected = "timeout before every store vouches")]
fn known_issue_1300_split_between_an_interrupted_restore_and_a_survivor_ends_in_one_history() {
    let decode_choices = |seed: u64| std::array::from_fn(|index| seed as usize * 100 / 3_usize.pow(index as u32) % 3);
    let fixed_choices =
        [[2, 2, 0, 0, 0, 0], [1, 1, 0, 0, 0, 1], [0, 0, 0, 0, 0, 1], [2, 0, 0, 2, 0, 0], [0, 0, 0, 1, 2, 0]];
    check_splits(fixed_choices.into_iter().chain(crate::random_faults::read_seed_range().map(decode_choices)));
}

/// Two stores of operator A have intact disks with a confirmed version. All other nodes have a seed file with a version
/// that the restore has abandoned.
#[test]
fn completed_restore_and_seed_file_of_the_abandoned_history_do_not_displace_each_other() {
    for (seed, has_publication) in (170..).zip([false, true]) {
        let mut cluster = start_cluster(3600, seed);
        let backup = cluster.export_backup();
        cluster.publish_versions(1);
        let (lost_backup, lost_number) = (cluster.export_backup(), cluster.get_newest_number());
        cluster.erase_deployment(&backup, &REPLICAS);
        cluster.start_hosts(&REPLICAS);
        cluster.run_for(5 * SECOND);
        let number = cluster.publish_versions(has_publication.into());
        let images = [A[0], A[1]].map(|host| (host, cluster.copy_current_disk(host)));
        cluster.erase_deployment(&lost_backup, &REPLICAS);
        images.iter().for_each(|(host, image)| cluster.start_with_disk(*host, image));
        cluster.start_hosts(&REPLICAS);
        cluster.run_for(10 * SECOND);
        let get_saved_number = |host| cluster.get_status(host).map(|status| status.saved_version.unwrap_or(0));
        let expected = [number, number].into_iter().chain([lost_number; 4]).map(Some);
        assert_eq!(Vec::from_iter(STORES.map(get_saved_number)), Vec::from_iter(expected), "seed={seed}");
    }
}

/// All nodes restart after they have saved the jump and before they have updated their state files. `old_hosts` have their
/// disks from before the restore.
fn interrupt_restore(has_earlier_jump: bool, old_hosts: &[HostId]) {
    let mut cluster = start_cluster(3600, 81);
    let backup = cluster.export_backup();
    if has_earlier_jump {
        cluster.restart_hosts(&REPLICAS);
    }
    cluster.publish_versions(1);
    let old_images = Vec::from_iter(old_hosts.iter().map(|&host| (host, cluster.copy_current_disk(host))));
    cluster.erase_deployment(&backup, &REPLICAS);
    cluster.start_hosts(&REPLICAS);
    cluster.wait_until("a store has signed", |cluster| STORES.iter().any(|&host| has_jump_receipt(cluster, host)));
    let earlier_images = RESTORED_STORES.map(|host| cluster.world.get_disk(host).get_image());
    cluster.run_for(SECOND);
    cluster.crash_hosts(&REPLICAS);
    for (host, earlier_image) in RESTORED_STORES.into_iter().zip(earlier_images) {
        let mut image = cluster.world.get_disk(host).get_image();
        image.extend(earlier_image.into_iter().filter(|(name, _)| name == "state"));
        cluster.world.get_disk(host).restore_image(&image);
    }
    old_images.iter().for_each(|(host, image)| cluster.world.get_disk(*host).restore_image(image));
    cluster.start_hosts(&REPLICAS);
    check_recovery(&mut cluster, 81);
}

#[test]
fn old_disk_yields_to_an_interrupted_restore() {
    interrupt_restore(false, &[SURVIVOR]);
}

#[test]
#[should_panic(expected = "timeout before a version is saved")]
fn known_issue_1443_old_disk_with_its_own_jump_yields_to_an_interrupted_restore() {
    interrupt_restore(true, &[SURVIVOR]);
}

#[test]
#[should_panic(expected = "timeout before a version is saved")]
fn known_issue_1443_old_disk_of_each_operator_yields_to_an_interrupted_restore() {
    interrupt_restore(true, &[A[2], SURVIVOR]);
}

#[test]
#[should_panic(expected = "timeout before a version is saved")]
fn known_issue_1443_old_quorum_with_its_own_jump_yields_to_an_interrupted_restore() {
    interrupt_restore(true, &B[1..]);
}

/// `BLINDLIST_VERSION_SEEDS=START..END` runs other seeds.
#[test]
fn survivor_at_a_random_time_stops_no_version() {
    for seed in crate::random_faults::read_seed_range() {
        let (mut cluster, mut random) = (restore_without_survivor(seed), SeededRandom::new(seed));
        let delay = POLL_INTERVAL / 10..=POLL_INTERVAL * 8;
        cluster.world.set_network_conditions(NetworkConditions { delay, ..NetworkConditions::default() });
        cluster.start_hosts(&[PUBLISHER]);
        cluster.wait_until("a store has signed", |cluster| STORES.iter().any(|&host| has_jump_receipt(cluster, host)));
        for _ in 0..3 {
            for host in REPLICAS {
                let receivers = Vec::from_iter(REPLICAS.into_iter().filter(|_| random.next_below(2) == 0));
                cluster.world.partition_one_way(&[host], &receivers);
            }
            cluster.start_hosts(&[SURVIVOR]);
            cluster.run_for(POLL_INTERVAL * random.next_below(150) as u32);
            cluster.world.heal_partitions();
        }
        check_recovery(&mut cluster, seed);
    }
}
