//! Disks that return with later versions, and restarts, while the first version of a restore is being signed.

use blindlist_protocol::get_first_number;
use blindlist_runtime::simulation::{DiskImage, HostId, NetworkConditions};
use blindlist_runtime::{Random, SeededRandom};

use crate::cluster::*;
use crate::restores::{REPLICAS, start_cluster};

const RETURNING_STORE: HostId = B[2];
const RESTORED_STORES: [HostId; 5] = [A[0], A[1], A[2], B[0], B[1]];

/// Restores every node but [`RETURNING_STORE`], which is down with a later version, and returns once the five stores vote.
fn restore_without_one_store(seed: u64) -> Cluster {
    let mut cluster = start_cluster(3600, seed);
    let backup = cluster.export_backup();
    cluster.publish_versions(1);
    let image = cluster.copy_current_disk(RETURNING_STORE);
    cluster.erase_deployment(&backup, &REPLICAS);
    cluster.world.get_disk(RETURNING_STORE).restore_image(&image);
    cluster.start_hosts(&RESTORED_STORES);
    cluster.run_for(TIMEOUT + SECOND);
    cluster
}

fn has_first_receipt(cluster: &Cluster, host: HostId) -> bool {
    let first_number = get_first_number(cluster.history_serial);
    cluster.get_status(host).is_some_and(|status| status.receipt_version >= Some(first_number))
}

/// Checks that all stores follow the publisher in the restored history, and vouch for its newest version.
#[track_caller]
fn check_recovery(cluster: &mut Cluster, description: &str) {
    cluster.world.heal_partitions();
    cluster.wait_until(&format!("every store vouches with {description}"), |cluster| {
        STORES.iter().all(|&host| cluster.get_status(host).is_some_and(|status| status.is_vouching))
    });
    cluster.check_restored_history(PUBLISHER);
}

/// Operator A has signed the first version, and operator B has only voted for it.
#[test]
fn receipts_of_one_operator_for_the_first_version_stop_no_version() {
    let cases: [(&[HostId], &[HostId]); 4] =
        [(&[], &[]), (&[], &A), (&[], &[A[0], A[1], B[0], B[1], PUBLISHER]), (&[RETURNING_STORE, PUBLISHER], &[])];
    for (seed, (isolated_hosts, restarted_hosts)) in (70..).zip(cases) {
        let mut cluster = restore_without_one_store(seed);
        cluster.world.partition_one_way(&B, &A);
        cluster.start_hosts(&[PUBLISHER]);
        cluster.run_for(5 * SECOND);
        cluster.world.heal_partitions();
        cluster.world.partition_one_way(&A, &B);
        cluster.world.partition_one_way(isolated_hosts, &RESTORED_STORES);
        cluster.wait_until("operator A has signed", |cluster| A.iter().all(|&host| has_first_receipt(cluster, host)));
        cluster.restart_hosts(restarted_hosts);
        cluster.start_hosts(&[RETURNING_STORE]);
        cluster.run_for(3 * SECOND);
        cluster.world.heal_partitions();
        cluster.world.partition_one_way(isolated_hosts, &RESTORED_STORES);
        cluster.run_for(3 * SECOND);
        check_recovery(&mut cluster, &format!("seed={seed}"));
    }
}

#[test]
fn restarted_publisher_does_not_follow_the_returning_store() {
    let mut cluster = restore_without_one_store(79);
    cluster.start_hosts(&[PUBLISHER]);
    cluster.wait_until("a store has signed", |cluster| STORES.iter().any(|&host| has_first_receipt(cluster, host)));
    cluster.crash_hosts(&[PUBLISHER]);
    cluster.world.partition_both_ways(&[RETURNING_STORE, PUBLISHER], &RESTORED_STORES);
    cluster.start_hosts(&REPLICAS);
    cluster.run_for(3 * SECOND);
    check_recovery(&mut cluster, "seed=79");
}

/// Bug 1300. Only `A[0]` has written the first version's certificate before a power loss, and it reaches only `A[1]`.
#[test]
fn restarted_signers_keep_one_history_although_the_certificate_is_unreachable() {
    let mut cluster = restore_without_one_store(80);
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
    check_recovery(&mut cluster, "seed=80");
}

/// Bug 1300. Each seed is one of the 729 choices of disks for A0, A1, A2, B0, B1 and the publisher: one with the lost
/// version, one with the restore's first version, and one with that and an updated state file.
#[test]
fn split_between_an_interrupted_restore_and_old_disks_ends_in_the_restored_history() {
    let decode_choices = |seed: u64| std::array::from_fn(|index| seed as usize * 100 / 3_usize.pow(index as u32) % 3);
    let fixed_choices = [
        [2, 2, 0, 0, 0, 0],
        [0, 0, 0, 2, 2, 0],
        [2, 2, 1, 0, 0, 1],
        [1, 1, 0, 0, 0, 1],
        [0, 0, 0, 0, 0, 1],
        [2, 0, 0, 2, 0, 0],
        [0, 0, 0, 1, 2, 0],
    ];
    let drawn_choices = crate::random_faults::read_seed_range().map(decode_choices);
    for choices in fixed_choices.into_iter().chain(drawn_choices).filter(|&choices| choices != [0; 6]) {
        let mut cluster = restore_without_one_store(82);
        let seeded_images = REPLICAS.map(|host| cluster.world.get_disk(host).get_image());
        cluster.start_hosts(&[PUBLISHER]);
        cluster.run_for(5 * SECOND);
        cluster.crash_hosts(&REPLICAS);
        for (host, choice) in [A[0], A[1], A[2], B[0], B[1], PUBLISHER].into_iter().zip(choices) {
            let mut image = cluster.world.get_disk(if choice == 0 { RETURNING_STORE } else { host }).get_image();
            if choice == 1 {
                image.extend(seeded_images[host].clone().into_iter().filter(|(name, _)| name == "state"));
            }
            cluster.world.get_disk(host).restore_image(&image);
        }
        cluster.start_hosts(&REPLICAS);
        check_recovery(&mut cluster, &format!("choices={choices:?}"));
    }
}

/// Bug 1443. All nodes restart after they have saved the first version and before they have updated their state files.
#[test]
fn old_disks_yield_to_an_interrupted_restore() {
    let cases = [
        (false, &[RETURNING_STORE][..]),
        (true, &[RETURNING_STORE]),
        (true, &[A[2], RETURNING_STORE]),
        (true, &B[1..]),
    ];
    for (has_earlier_restore, old_hosts) in cases {
        let mut cluster = start_cluster(3600, 81);
        let backup = cluster.export_backup();
        if has_earlier_restore {
            cluster.restore_backup(&backup, &REPLICAS);
        }
        cluster.publish_versions(1);
        let old_images = cluster.copy_current_disks(old_hosts);
        cluster.erase_deployment(&backup, &REPLICAS);
        cluster.start_hosts(&REPLICAS);
        cluster.wait_until("a store has signed", |cluster| STORES.iter().any(|&host| has_first_receipt(cluster, host)));
        let earlier_images = RESTORED_STORES.map(|host| cluster.world.get_disk(host).get_image());
        cluster.run_for(SECOND);
        cluster.crash_hosts(&REPLICAS);
        for (host, earlier_image) in RESTORED_STORES.into_iter().zip(earlier_images) {
            let mut image: DiskImage = cluster.world.get_disk(host).get_image();
            image.extend(earlier_image.into_iter().filter(|(name, _)| name == "state"));
            cluster.world.get_disk(host).restore_image(&image);
        }
        cluster.start_with_disks(&old_images);
        cluster.start_hosts(&REPLICAS);
        check_recovery(&mut cluster, &format!("old_hosts={old_hosts:?}"));
    }
}

#[test]
fn power_loss_at_any_disk_operation_of_the_change_of_history_loses_no_file() {
    let mut cluster = start_cluster(3600, 83);
    let backup = cluster.export_backup();
    let (lost_number, lost_records) = (cluster.publish_versions(1), cluster.records.clone());
    let image = cluster.copy_current_disk(RETURNING_STORE);
    let number = cluster.restore_backup(&backup, &REPLICAS);
    for operation_count in 0..40 {
        cluster.start_with_disk(RETURNING_STORE, &image);
        cluster.world.crash_host_after(
            RETURNING_STORE,
            blindlist_runtime::simulation::Crash::PowerLoss,
            operation_count,
        );
        cluster.run_for(2 * SECOND);
        cluster.world.get_disk(RETURNING_STORE).fail_after(None);
        cluster.restart_hosts(&[RETURNING_STORE]);
        cluster.wait_for_stores(&[RETURNING_STORE], number);
        assert!(cluster.export_abandoned_records(RETURNING_STORE, lost_number) == lost_records, "{operation_count}");
    }
}

/// `BLINDLIST_VERSION_SEEDS=START..END` runs other seeds.
#[test]
fn old_disk_and_restarts_at_random_times_stop_no_version() {
    for seed in crate::random_faults::read_seed_range() {
        let (mut cluster, mut random) = (restore_without_one_store(seed), SeededRandom::new(seed));
        let delay = POLL_INTERVAL / 10..=POLL_INTERVAL * 8;
        cluster.world.set_network_conditions(NetworkConditions { delay, ..NetworkConditions::default() });
        cluster.start_hosts(&[PUBLISHER]);
        cluster.wait_until("a store has signed", |cluster| STORES.iter().any(|&host| has_first_receipt(cluster, host)));
        for _ in 0..3 {
            for host in REPLICAS {
                let receivers = Vec::from_iter(REPLICAS.into_iter().filter(|_| random.next_below(2) == 0));
                cluster.world.partition_one_way(&[host], &receivers);
            }
            cluster.start_hosts(&[RETURNING_STORE]);
            cluster.run_for(POLL_INTERVAL * random.next_below(150) as u32);
            cluster.restart_hosts(&Vec::from_iter(REPLICAS.into_iter().filter(|_| random.next_below(4) == 0)));
            cluster.world.heal_partitions();
        }
        check_recovery(&mut cluster, &format!("seed={seed}"));
    }
}
