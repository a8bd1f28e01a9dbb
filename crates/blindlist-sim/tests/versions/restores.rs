//! Restores from a seed file, and the disks that return afterwards.

use blindlist_protocol::{DeploymentSpec, MIN_RESTORE_DISTANCE, NodeId};
use blindlist_runtime::simulation::{DiskImage, HostId, START_UNIX_SECONDS, SimulatedDisk};
use blindlist_runtime::{Disk, SeededRandom};
use blindlist_server::{FIRST_START_FILE_NAME, SEED_FILE_NAME, create_seed_file, export_seed_file, read_saved_version};

use crate::cluster::*;
use crate::history::publish_large_versions;

pub const REPLICAS: [HostId; 7] = [0, 1, 2, 3, 4, 5, PUBLISHER];
const STANDBY: HostId = PUBLISHER + 1;
const CLOCK_ERROR_SECONDS: i64 = 1_000_000;

pub struct Backup {
    number: u64,
    seed_file: Vec<u8>,
    records: Records,
}

impl Cluster {
    pub fn export_backup(&mut self) -> Backup {
        let number = self.publish(create_upserts(100..101, "backup")).version;
        self.wait_for_stores(&STORES, number);
        let seed_file = export_seed_file(&self.copy_durable_disk(A[0]), &self.trust, Some(number)).unwrap();
        Backup { number, seed_file, records: self.records.clone() }
    }

    /// Erases every disk and the prefilter directory, and gives `seeded_hosts` the seed file.
    pub fn erase_deployment(&mut self, backup: &Backup, seeded_hosts: &[HostId]) {
        self.crash_hosts(&REPLICAS);
        REPLICAS.iter().for_each(|&host| self.world.get_disk(host).wipe());
        self.filter_disk.wipe();
        for &host in seeded_hosts {
            self.world.get_disk(host).save_file(SEED_FILE_NAME, &[&backup.seed_file]).unwrap();
        }
        (self.records, self.confirmed) = (backup.records.clone(), [(backup.number, backup.records.clone())].into());
        self.run_for(2 * SECOND);
    }

    /// Returns the number of the first publication after the restore.
    fn restore_backup(&mut self, backup: &Backup, seeded_hosts: &[HostId]) -> u64 {
        self.erase_deployment(backup, seeded_hosts);
        self.start_hosts(&REPLICAS);
        self.publish(create_upserts(200..201, "restored")).version
    }

    pub fn copy_current_disk(&mut self, host: HostId) -> DiskImage {
        self.run_for(SECOND);
        self.world.get_disk(host).get_image()
    }

    pub fn start_with_disk(&mut self, host: HostId, image: &DiskImage) {
        self.crash_hosts(&[host]);
        self.world.get_disk(host).restore_image(image);
        self.start_hosts(&[host]);
    }

    fn set_clock_offsets(&mut self, hosts: &[HostId], offset_seconds: i64) {
        hosts.iter().for_each(|&host| self.world.set_wall_clock_offset(host, offset_seconds));
    }
}

pub fn start_cluster(retention_seconds: u64, seed: u64) -> Cluster {
    let spec =
        DeploymentSpec { publisher_count: 2, retention_seconds, replication_lane_bytes: 30_000, ..create_spec() };
    Cluster::start(&spec, seed)
}

#[test]
fn repeated_restores_continue_above_the_lost_numbers_whatever_the_publishers_clock() {
    for (seed, seeded_hosts) in (1..).zip([&REPLICAS[..], &[PUBLISHER], &[B[1]]]) {
        let mut cluster = start_cluster(3600, seed);
        let first_backup = cluster.export_backup();
        for offset_seconds in [CLOCK_ERROR_SECONDS, -CLOCK_ERROR_SECONDS, 0] {
            for backup in [&cluster.export_backup(), &first_backup] {
                let lost_number = cluster.publish_versions(3);
                cluster.set_clock_offsets(&[PUBLISHER], offset_seconds);
                assert!(cluster.restore_backup(backup, seeded_hosts) >= lost_number + MIN_RESTORE_DISTANCE);
                let number = cluster.publish_versions(1);
                assert_eq!(cluster.publish_versions(1), number + 1);
                cluster.wait_for_stores(&STORES, number + 1);
                assert!(
                    STORES.iter().all(|&host| cluster.export_records(host, number + 1).unwrap() == cluster.records)
                );
            }
        }
    }
}

#[test]
fn numbers_jump_after_a_restart_of_every_node_but_not_while_one_operator_keeps_running() {
    let mut cluster = start_cluster(3600, 4);
    let backup = cluster.export_backup();
    let lost_number = cluster.publish_versions(3);
    // The stores first run with empty disks, which leaves their state files.
    cluster.erase_deployment(&backup, &[]);
    cluster.start_hosts(&STORES);
    cluster.run_for(2 * SECOND);
    STORES
        .iter()
        .for_each(|&host| cluster.world.get_disk(host).save_file(SEED_FILE_NAME, &[&backup.seed_file]).unwrap());
    cluster.restart_hosts(&STORES);
    cluster.run_for(2 * SECOND);
    cluster.restart_hosts(&REPLICAS);
    let number = cluster.publish_versions(1);
    assert!(number >= lost_number + MIN_RESTORE_DISTANCE);
    cluster.run_for(SECOND);
    cluster.restart_hosts(&[A[0], A[1], A[2], B[0], PUBLISHER]);
    assert_eq!(cluster.publish_versions(1), number + 1);
    cluster.restart_hosts(&REPLICAS);
    let next_number = cluster.publish_versions(1);
    assert!(next_number >= number + MIN_RESTORE_DISTANCE);
    assert_eq!(cluster.get_number_before_jump(next_number), number + 1);
}

/// Starts twice from a first seed file. The first start has the marker of a local cluster, and the second if `has_marker_again`.
fn restore_first_seed_file(has_marker_again: bool) {
    let mut cluster = Cluster::new(&create_spec(), 31);
    let (secret, changes) =
        (cluster.deployment.borrow().secrets[&NodeId::new_publisher(0)].clone(), create_upserts(0..5, "first"));
    let seed_file =
        create_seed_file(&cluster.trust, &secret, 1, changes, &mut SeededRandom::new(0), START_UNIX_SECONDS);
    let backup = Backup { number: 1, seed_file: seed_file.unwrap(), records: Records::new() };
    let numbers = [true, has_marker_again].map(|has_marker| {
        cluster.erase_deployment(&backup, &REPLICAS);
        if has_marker {
            cluster.world.get_disk(PUBLISHER).save_file(FIRST_START_FILE_NAME, &[]).unwrap();
        }
        cluster.start_hosts(&REPLICAS);
        cluster.publish_versions(1)
    });
    assert!(numbers[0] == 2 && numbers[1] > MIN_RESTORE_DISTANCE, "{numbers:?}");
}

#[test]
fn first_seed_file_counts_from_1_only_at_the_first_start() {
    restore_first_seed_file(false);
}

#[test]
#[should_panic(expected = "two saved versions have one number")]
fn known_issue_104_copies_from_before_the_first_start_reuse_no_number() {
    restore_first_seed_file(true);
}

/// Restarts every node three times, and publishes until no node holds a version from before the last restart.
fn outlast_cold_starts(cluster: &mut Cluster) {
    for _ in 0..3 {
        cluster.run_for(20 * SECOND);
        cluster.restart_hosts(&REPLICAS);
        cluster.publish_versions(2);
    }
    let number = cluster.get_newest_number();
    while REPLICAS.iter().any(|&host| cluster.list_numbers(host)[0] <= number) {
        publish_large_versions(cluster, 5);
    }
}

/// The publisher knows the jumps from its own file or, after a refill, from the stores.
#[test]
fn stores_from_before_pruned_jumps_follow_the_publisher() {
    for (seed, (is_refilled, has_seed_file)) in (60..).zip([(false, false), (true, false), (true, true)]) {
        let mut cluster = start_cluster(1, seed);
        cluster.publish_versions(2);
        let images = STORES.map(|host| cluster.copy_current_disk(host));
        outlast_cold_starts(&mut cluster);
        let backup = cluster.export_backup();
        cluster.crash_hosts(&[PUBLISHER]);
        if is_refilled {
            cluster.world.get_disk(PUBLISHER).wipe();
        }
        if has_seed_file {
            cluster.world.get_disk(PUBLISHER).save_file(SEED_FILE_NAME, &[&backup.seed_file]).unwrap();
        }
        cluster.start_hosts(&[PUBLISHER]);
        let number = cluster.publish_versions(1);
        cluster.run_for(2 * SECOND);
        cluster.crash_hosts(&REPLICAS);
        STORES.into_iter().zip(&images).for_each(|(host, image)| cluster.start_with_disk(host, image));
        cluster.start_hosts(&[PUBLISHER]);
        let next_number = cluster.publish(Vec::new()).version;
        assert_eq!(cluster.get_number_before_jump(next_number), number, "seed={seed}");
        cluster.wait_for_stores(&STORES, next_number);
        assert!(cluster.export_records(B[0], next_number).unwrap() == cluster.records, "seed={seed}");
    }
}

#[test]
fn store_and_standby_from_before_pruned_jumps_rejoin_without_an_exit() {
    let mut cluster = start_cluster(1, 63);
    cluster.publish_versions(2);
    let images = [A[2], PUBLISHER].map(|host| cluster.copy_current_disk(host));
    outlast_cold_starts(&mut cluster);
    let number = cluster.get_newest_number();
    cluster.start_with_disk(A[2], &images[0]);
    cluster.wait_for_stores(&STORES, number);
    cluster.crash_hosts(&[PUBLISHER]);
    cluster.start_with_disk(STANDBY, &images[1]);
    assert_eq!(cluster.publish_from(STANDBY, Vec::new()).version, number + 1);
}

/// The returning disk has a version that the first of the pruned jumps skips.
#[test]
fn abandoned_disk_from_before_pruned_jumps_exits_with_its_files() {
    let mut cluster = start_cluster(1, 64);
    let backup = cluster.export_backup();
    let (lost_number, lost_records) = (cluster.publish_versions(2), cluster.records.clone());
    let image = cluster.copy_current_disk(A[2]);
    cluster.restore_backup(&backup, &REPLICAS);
    outlast_cold_starts(&mut cluster);
    cluster.start_with_disk(A[2], &image);
    cluster.run_for(5 * SECOND);
    assert!(cluster.world.get_exit_reason(A[2]).is_some_and(|reason| reason.contains("abandoned")));
    assert!(cluster.export_records(A[2], lost_number).unwrap() == lost_records);
}

#[test]
fn seed_file_or_empty_disk_refills_one_store_across_a_restore_without_another_jump() {
    let mut cluster = start_cluster(3600, 5);
    let backup = cluster.export_backup();
    cluster.restore_backup(&backup, &REPLICAS);
    publish_large_versions(&mut cluster, 12);
    let number = cluster.get_newest_number();
    cluster.wipe_hosts(&[A[0], B[0], PUBLISHER]);
    cluster.world.get_disk(A[0]).save_file(SEED_FILE_NAME, &[&backup.seed_file]).unwrap();
    assert_eq!(cluster.publish_versions(1), number + 1);
    cluster.run_for(10 * SECOND);
    let expected = cluster.list_numbers(A[1]);
    assert_eq!(expected[0], backup.number);
    assert_eq!([A[0], B[0]].map(|host| cluster.list_numbers(host)), [expected.clone(), expected]);
}

/// With `has_wrong_clocks` the abandoned history has the higher numbers and epochs. A retention of 1 s removes the
/// certificates that link it to the backup.
#[test]
fn node_with_an_abandoned_history_exits_with_its_files_and_moves_no_other_node() {
    let cases = [(A[2], 3600), (A[2], 1), (STANDBY, 3600)].map(|case| [(case, false), (case, true)]);
    for (seed, &((host, retention_seconds), has_wrong_clocks)) in (10..).zip(cases.as_flattened()) {
        let mut cluster = start_cluster(retention_seconds, seed);
        let backup = cluster.export_backup();
        if has_wrong_clocks {
            cluster.set_clock_offsets(&REPLICAS, CLOCK_ERROR_SECONDS);
            cluster.restore_backup(&backup, &REPLICAS);
        }
        publish_large_versions(&mut cluster, 30);
        let image = cluster.copy_current_disk(host.min(PUBLISHER));
        let (lost_number, lost_records) = (cluster.get_newest_number(), cluster.records.clone());
        cluster.set_clock_offsets(&REPLICAS, 0);
        let restored_number = cluster.restore_backup(&backup, &REPLICAS);
        assert_eq!(restored_number < lost_number, has_wrong_clocks, "seed={seed}");

        cluster.start_with_disk(host, &image);
        cluster.run_for(10 * SECOND);
        assert!(cluster.world.get_exit_reason(host).is_some_and(|reason| reason.contains("abandoned")), "seed={seed}");
        assert!(cluster.export_records(host, lost_number).unwrap() == lost_records, "seed={seed}");
        let number = cluster.publish(create_upserts(300..301, "later")).version;
        cluster.wait_for_stores(&[A[0], B[0]], number);
        for (store, number) in [(A[0], restored_number), (B[0], number)] {
            assert!(cluster.export_records(store, number).unwrap() == cluster.confirmed[&number], "seed={seed}");
        }
    }
}

#[test]
fn three_abandoned_disks_of_one_operator_exit_and_refill_once_erased() {
    let mut cluster = start_cluster(3600, 9);
    let backup = cluster.export_backup();
    cluster.publish_versions(3);
    let images = A.map(|host| cluster.copy_current_disk(host));
    let number = cluster.restore_backup(&backup, &REPLICAS);
    A.into_iter().zip(&images).for_each(|(host, image)| cluster.start_with_disk(host, image));
    cluster.run_for(5 * SECOND);
    assert_eq!(Vec::from_iter(REPLICAS.into_iter().filter(|&host| cluster.world.get_exit_reason(host).is_some())), A);
    cluster.wipe_hosts(&A);
    assert_eq!(cluster.publish_versions(1), number + 1);
}

/// Restarts each store that has exited, as its unit does, until a publication has an outcome.
fn publish_with_supervisor(cluster: &mut Cluster, description: &str) -> u64 {
    cluster.submit_changes(PUBLISHER, Vec::new());
    let mut result = None;
    cluster.wait_until(description, |cluster| {
        cluster.start_hosts(&STORES);
        result = cluster.poll_outcome(PUBLISHER);
        result.is_some()
    });
    result.unwrap().unwrap().version
}

#[test]
fn quorums_of_abandoned_disks_refill_and_keep_their_files_with_and_without_a_leader() {
    let cases = [
        (&A[..2], true),
        (&A[..2], false),
        (&A, false),
        (&[A[0], A[1], B[0]], false),
        (&[A[0], A[1], B[0], B[1]], true),
        (&[A[0], A[1], B[0], B[1]], false),
    ];
    for (seed, (hosts, has_leader)) in (40..).zip(cases) {
        let mut cluster = start_cluster(3600, seed);
        let backup = cluster.export_backup();
        let (lost_number, lost_records) = (cluster.publish_versions(3), cluster.records.clone());
        let images = Vec::from_iter(hosts.iter().map(|&host| cluster.copy_current_disk(host)));
        let restored_number = cluster.restore_backup(&backup, &REPLICAS);
        cluster.run_for(SECOND);
        hosts.iter().zip(&images).for_each(|(&host, image)| cluster.start_with_disk(host, image));
        if !has_leader {
            cluster.restart_hosts(&REPLICAS);
        }
        let number = publish_with_supervisor(&mut cluster, &format!("a version is saved with seed={seed}"));
        let previous_number =
            if has_leader { cluster.get_parent_number(number) } else { cluster.get_number_before_jump(number) };
        assert_eq!(previous_number, restored_number, "seed={seed}");
        cluster.wait_until("every store has refilled", |cluster| {
            cluster.start_hosts(&STORES);
            hosts
                .iter()
                .all(|&host| cluster.get_status(host).is_some_and(|status| status.saved_version >= Some(number)))
        });
        cluster.run_for(SECOND);
        for &host in hosts {
            assert!(cluster.export_records(host, number).unwrap() == cluster.records, "seed={seed}");
            let (disk, image) = (SimulatedDisk::default(), cluster.world.get_disk(host).get_durable_image());
            let moved_files =
                image.into_iter().filter_map(|(name, bytes)| Some((name.split_once('/')?.1.into(), bytes)));
            disk.restore_image(&moved_files.collect());
            let (_, table) = read_saved_version(&disk, &cluster.trust, Some(lost_number)).unwrap();
            assert!(Records::from_iter(table.iter_records().map(|record| (record.hash(), record))) == lost_records);
        }
    }
}

/// A seed file has no certificates of earlier jumps, so nothing links it to the older disk.
#[test]
#[should_panic(expected = "timeout before the node exits")]
fn known_issue_1600_disk_from_before_a_jump_that_the_backup_includes_blocks_no_restore() {
    for (seed, host) in (51..).zip([A[2], PUBLISHER]) {
        let mut cluster = start_cluster(3600, seed);
        cluster.publish_versions(1);
        let image = cluster.copy_current_disk(host);
        cluster.restart_hosts(&REPLICAS);
        let backup = cluster.export_backup();
        cluster.erase_deployment(&backup, &REPLICAS);
        cluster.start_with_disk(host, &image);
        cluster.start_hosts(&REPLICAS);
        cluster.wait_until("the node exits", |cluster| cluster.world.get_exit_reason(host).is_some());
        if host == PUBLISHER {
            cluster.wipe_hosts(&[host]);
        }
        let number = publish_with_supervisor(&mut cluster, "a version is saved");
        assert_eq!(cluster.get_number_before_jump(number), backup.number);
    }
}

#[test]
fn restore_continues_without_one_store_only_if_the_other_five_have_the_seed_file() {
    for seeded_hosts in [&REPLICAS[..], &REPLICAS[1..]] {
        let mut cluster = start_cluster(3600, 50);
        let backup = cluster.export_backup();
        let lost_number = cluster.publish_versions(1);
        cluster.erase_deployment(&backup, seeded_hosts);
        for _ in 0..2 {
            cluster.restart_hosts(&[A[0], A[1], A[2], B[0], B[1], PUBLISHER]);
            assert!(!cluster.run_until(5 * SECOND, |cluster| cluster.is_caught_up(A[0])));
        }
        let is_restored = cluster.run_until(TIMEOUT, |cluster| cluster.get_newest_number() > lost_number);
        assert_eq!(is_restored, seeded_hosts == REPLICAS);
    }
}

/// The numbers repeat, as after a restore by release 0.2.0.
#[test]
fn abandoned_history_that_shares_its_numbers_moves_no_other_node() {
    for (seed, (retention_seconds, restored_count)) in (20..).zip([(3600, 1), (1, 1), (3600, 40)]) {
        let [mut lost, mut cluster] = [(); 2].map(|()| start_cluster(retention_seconds, seed));
        publish_large_versions(&mut lost, 30);
        let lost_image = lost.copy_current_disk(A[2]);
        cluster.run_for(lost.world.get_time() - cluster.world.get_time());
        cluster.restart_hosts(&[PUBLISHER]);
        cluster.allows_repeated_numbers = true;
        (0..restored_count).for_each(|_| _ = cluster.publish(create_upserts(200..201, "restored")));

        cluster.start_with_disk(A[2], &lost_image);
        cluster.run_for(10 * SECOND);
        assert!(cluster.world.get_exit_reason(A[2]).is_some_and(|reason| reason.contains("abandoned")), "seed={seed}");
        let number = cluster.publish(Vec::new()).version;
        cluster.wait_for_stores(&B, number);
        assert!(cluster.export_records(B[0], number).unwrap() == cluster.records, "seed={seed}");
    }
}

/// Both clusters have the same keys and first version. The lost one has the higher numbers and epoch.
#[test]
#[should_panic(expected = "the lost history has replaced the restored one")]
fn known_issue_101_unlinked_disk_from_before_a_restore_without_a_jump_moves_no_other_node() {
    let [mut lost, mut cluster] = [(); 2].map(|()| start_cluster(1, 23));
    lost.restart_hosts(&[PUBLISHER]);
    publish_large_versions(&mut lost, 30);
    cluster.publish(create_upserts(200..201, "restored"));
    cluster.start_with_disk(A[2], &lost.copy_current_disk(A[2]));
    cluster.restart_hosts(&REPLICAS);
    let number = cluster.publish(Vec::new()).version;
    cluster.wait_for_stores(&B, number);
    let records = cluster.export_records(B[0], number).unwrap();
    assert!(records == cluster.records, "the lost history has replaced the restored one");
}

/// The nodes see what they see in the test above. P3 applies if one of the two other stores of operator A has
/// merely been down, which leaves the same disk.
#[test]
fn only_current_disk_keeps_its_versions_although_no_certificate_links_them() {
    for (seed, has_jumps) in (24..).zip([false, true]) {
        let mut cluster = start_cluster(1, seed);
        cluster.publish_versions(1);
        let images = [A[0], A[1], B[0], B[1], B[2], PUBLISHER].map(|host| (host, cluster.copy_current_disk(host)));
        if has_jumps {
            outlast_cold_starts(&mut cluster);
        }
        cluster.restart_hosts(&[PUBLISHER]);
        publish_large_versions(&mut cluster, 30);
        cluster.run_for(3 * SECOND);
        images.iter().for_each(|(host, image)| cluster.start_with_disk(*host, image));
        cluster.restart_hosts(&REPLICAS);
        let number = cluster.publish(Vec::new()).version;
        cluster.wait_for_stores(&B, number);
        assert!(cluster.export_records(B[0], number).unwrap() == cluster.records, "has_jumps={has_jumps}");
    }
}

#[test]
fn store_that_survives_a_restore_keeps_its_versions_in_the_history() {
    let mut cluster = start_cluster(3600, 6);
    let backup = cluster.export_backup();
    let kept_number = cluster.publish_versions(2);
    let (image, records) = (cluster.copy_current_disk(B[2]), cluster.records.clone());
    let lost_number = cluster.publish_versions(2);
    cluster.erase_deployment(&backup, &REPLICAS);
    cluster.start_with_disk(B[2], &image);
    cluster.start_hosts(&REPLICAS);
    let number = cluster.publish(Vec::new()).version;
    cluster.wait_for_stores(&STORES, number);
    assert!(number > lost_number && cluster.list_numbers(A[0]).contains(&kept_number));
    assert!(cluster.export_records(A[0], number).unwrap() == records);
}

#[test]
fn prefilter_directory_shows_the_lost_numbers_when_every_clock_is_behind() {
    let mut spec = create_spec();
    spec.generation.prefilter_bits = Some(40);
    let mut cluster = Cluster::start(&spec, 7);
    let backup = cluster.export_backup();
    let lost_number = cluster.restore_backup(&backup, &REPLICAS);
    cluster.run_for(SECOND);
    let filter_image = cluster.filter_disk.get_image();
    cluster.erase_deployment(&backup, &REPLICAS);
    cluster.filter_disk.restore_image(&filter_image);
    cluster.set_clock_offsets(&REPLICAS, -CLOCK_ERROR_SECONDS);
    cluster.start_hosts(&REPLICAS);
    assert!(cluster.publish(Vec::new()).version > lost_number);
}

#[test]
fn second_generation_starts_above_every_number_of_the_first() {
    let mut spec = create_spec();
    let max_number = spec.generation.get_clock_number(u64::MAX);
    spec.generation.number = 2;
    let mut cluster = Cluster::start(&spec, 8);
    let first_number = cluster.get_newest_number();
    assert!(first_number > max_number);
    cluster.wipe_hosts(&[A[0], PUBLISHER]);
    assert_eq!(cluster.publish_versions(2), first_number + 2);
    cluster.check_history(&STORES);
}

#[test]
fn stores_that_signed_a_lost_version_without_saving_it_rejoin_the_restored_history() {
    let mut cluster = start_cluster(3600, 30);
    let backup = cluster.export_backup();
    let lost_prefix = format!("{:010}-", cluster.publish_versions(1));
    let images = [A[1], A[2]].map(|host| (host, cluster.copy_current_disk(host)));
    let number = cluster.restore_backup(&backup, &REPLICAS);
    cluster.crash_hosts(&[PUBLISHER]);
    for (host, mut image) in images {
        image.retain(|name, _| !(name.starts_with(&lost_prefix) && name.ends_with(".certificate")));
        cluster.start_with_disk(host, &image);
    }
    cluster.wait_for_stores(&STORES, number);
    cluster.start_hosts(&[PUBLISHER]);
    assert_eq!(cluster.publish_versions(1), number + 1);
}

#[test]
fn proposal_whose_number_a_jump_skips_is_removed() {
    let mut cluster = start_cluster(3600, 32);
    cluster.crash_hosts(&STORES);
    cluster.submit_changes(PUBLISHER, Vec::new());
    cluster.run_for(SECOND);
    let [name]: [String; 1] = cluster.list_file_names(PUBLISHER, ".delta").try_into().unwrap();
    cluster.crash_hosts(&[PUBLISHER]);
    cluster.wipe_hosts(&STORES);
    cluster.start_hosts(&[PUBLISHER]);
    let number = cluster.publish_versions(1);
    cluster.run_for(SECOND);
    assert!(number > MIN_RESTORE_DISTANCE);
    assert_eq!(cluster.get_number_before_jump(number), 1);
    assert!(!cluster.list_file_names(PUBLISHER, ".delta").contains(&name), "{name} remains");
}

/// The publisher could lead with the four stores, and would jump above the restored history.
#[test]
fn abandoned_quorums_and_publisher_displace_no_restored_version() {
    let mut cluster = start_cluster(3600, 34);
    let backup = cluster.export_backup();
    cluster.publish_versions(3);
    let images = [A[0], A[1], B[0], B[1], PUBLISHER].map(|host| (host, cluster.copy_current_disk(host)));
    let restored_number = cluster.restore_backup(&backup, &REPLICAS);
    cluster.run_for(SECOND);
    images.iter().for_each(|(host, image)| cluster.start_with_disk(*host, image));
    cluster.restart_hosts(&REPLICAS);
    cluster.wait_until("the publisher exits", |cluster| {
        cluster.start_hosts(&STORES);
        cluster.world.get_exit_reason(PUBLISHER).is_some()
    });
    cluster.wipe_hosts(&[PUBLISHER]);
    let number = publish_with_supervisor(&mut cluster, "a version is saved");
    assert_eq!(cluster.get_number_before_jump(number), restored_number);
}

/// Both histories have jumped since the backup, so only the clocks order them.
#[test]
#[should_panic(expected = "timeout before a version is saved")]
fn known_issue_785_abandoned_quorums_of_both_operators_refill_without_a_leader() {
    let mut cluster = start_cluster(3600, 33);
    let backup = cluster.export_backup();
    cluster.restart_hosts(&REPLICAS);
    cluster.publish_versions(3);
    let images = [A[0], A[1], B[0], B[1]].map(|host| (host, cluster.copy_current_disk(host)));
    cluster.restore_backup(&backup, &REPLICAS);
    images.iter().for_each(|(host, image)| cluster.start_with_disk(*host, image));
    cluster.restart_hosts(&REPLICAS);
    publish_with_supervisor(&mut cluster, "a version is saved");
}

/// Returns the disks of `hosts` from a history that has jumped since a backup, with clocks that were
/// `offset_seconds` ahead, and the number of a publication after the restore of that backup.
fn restore_after_jump(cluster: &mut Cluster, offset_seconds: i64, hosts: &[HostId]) -> (Vec<(HostId, DiskImage)>, u64) {
    let backup = cluster.export_backup();
    cluster.set_clock_offsets(&REPLICAS, offset_seconds);
    cluster.restart_hosts(&REPLICAS);
    cluster.publish_versions(3);
    let images = Vec::from_iter(hosts.iter().map(|&host| (host, cluster.copy_current_disk(host))));
    cluster.set_clock_offsets(&REPLICAS, 0);
    let restored_number = cluster.restore_backup(&backup, &REPLICAS);
    cluster.run_for(SECOND);
    (images, restored_number)
}

#[test]
fn intact_stores_keep_their_history_beside_old_disks_with_higher_numbers() {
    let cases = [&[B[0], B[1], B[2], PUBLISHER][..], &[A[2], B[0], B[1]], &[A[2], B[0], B[1], B[2], PUBLISHER]];
    for (seed, hosts) in (60..).zip(cases) {
        let mut cluster = start_cluster(3600, seed);
        let (images, restored_number) = restore_after_jump(&mut cluster, CLOCK_ERROR_SECONDS, hosts);
        images.iter().for_each(|(host, image)| cluster.start_with_disk(*host, image));
        cluster.restart_hosts(&REPLICAS);
        cluster.run_for(20 * SECOND);
        assert_eq!(A[..2].iter().find_map(|&host| cluster.world.get_exit_reason(host)), None, "seed={seed}");
        cluster.wipe_hosts(hosts);
        let number = publish_with_supervisor(&mut cluster, &format!("a version is saved with seed={seed}"));
        assert_eq!(cluster.get_number_before_jump(number), restored_number, "seed={seed}");
    }
}

/// These disks hear the same reports as the intact stores of the previous test.
#[test]
#[should_panic(expected = "timeout before a version is saved")]
fn known_issue_785_abandoned_quorum_of_one_operator_refills_without_a_leader() {
    let mut cluster = start_cluster(3600, 63);
    let (images, _) = restore_after_jump(&mut cluster, 0, &A[..2]);
    images.iter().for_each(|(host, image)| cluster.start_with_disk(*host, image));
    cluster.restart_hosts(&REPLICAS);
    publish_with_supervisor(&mut cluster, "a version is saved");
}

#[test]
#[should_panic(expected = "timeout before a version is saved")]
fn known_issue_2206_empty_disks_refill_beside_an_abandoned_one_without_a_leader() {
    let mut cluster = start_cluster(3600, 66);
    let (images, _) = restore_after_jump(&mut cluster, 0, &A[..1]);
    images.iter().for_each(|(host, image)| cluster.start_with_disk(*host, image));
    cluster.wipe_hosts(&[A[1], B[0], B[1]]);
    cluster.restart_hosts(&[PUBLISHER]);
    publish_with_supervisor(&mut cluster, "a version is saved");
}

#[test]
#[should_panic(expected = "timeout before a version is saved")]
fn known_issue_2044_restore_finishes_beside_disks_of_two_histories() {
    let mut cluster = start_cluster(3600, 67);
    let backup = cluster.export_backup();
    let images = [A[1], A[0]].map(|host| {
        cluster.restore_backup(&backup, &REPLICAS);
        (host, cluster.copy_current_disk(host))
    });
    cluster.erase_deployment(&backup, &REPLICAS);
    images.iter().for_each(|(host, image)| cluster.world.get_disk(*host).restore_image(image));
    cluster.start_hosts(&REPLICAS);
    publish_with_supervisor(&mut cluster, "a version is saved");
}

#[test]
fn clocks_of_one_operator_decide_no_jump_while_a_store_of_the_other_is_down() {
    for (seed, offset_seconds) in (64..).zip([CLOCK_ERROR_SECONDS, -CLOCK_ERROR_SECONDS]) {
        let mut cluster = start_cluster(3600, seed);
        cluster.publish_versions(1);
        cluster.crash_hosts(&REPLICAS);
        cluster.set_clock_offsets(&B, offset_seconds);
        cluster.start_hosts(&STORES);
        cluster.run_for(5 * SECOND);
        cluster.crash_hosts(&[A[2]]);
        cluster.start_hosts(&[PUBLISHER]);
        let number = cluster.publish_versions(1);
        let expected = cluster.trust.generation().get_clock_number(cluster.world.read_clock(PUBLISHER).unix_seconds);
        assert!(number.abs_diff(expected) < 1000 * MIN_RESTORE_DISTANCE, "number={number} expected={expected}");
    }
}
