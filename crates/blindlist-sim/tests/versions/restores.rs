//! Declared restores, and the disks that return afterwards.

use blindlist_protocol::messages::Message;
use blindlist_protocol::{
    DeploymentSpec, HistoryCertificate, NodeId, RestoreDeclaration, Signed, encode, get_first_number,
};
use blindlist_runtime::simulation::{DiskImage, HostId, START_UNIX_SECONDS, SimulatedDisk};
use blindlist_runtime::{Disk, SeededRandom};
use blindlist_server::{
    SEED_FILE_NAME, create_seed_file, export_seed_file, read_saved_version, verify_seed_file, write_next_history,
};

use crate::cluster::*;
use crate::history::publish_large_versions;

pub const REPLICAS: [HostId; 7] = [0, 1, 2, 3, 4, 5, PUBLISHER];
pub const STANDBY: HostId = PUBLISHER + 1;
const CLOCK_ERROR_SECONDS: i64 = 1_000_000;

pub struct Backup {
    pub number: u64,
    seed_file: Vec<u8>,
    pub records: Records,
}

impl Cluster {
    pub fn export_backup(&mut self) -> Backup {
        let number = self.publish(create_upserts(100..101, "backup")).version;
        self.wait_for_stores(&STORES, number);
        let seed_file = export_seed_file(&self.copy_durable_disk(A[0]), &self.trust, Some(number)).unwrap();
        Backup { number, seed_file, records: self.records.clone() }
    }

    /// Stops every node, and gives `seeded_hosts` the seed file and a new certificate. Returns the history's first number.
    pub fn declare_restore(&mut self, backup: &Backup, seeded_hosts: &[HostId]) -> u64 {
        self.crash_hosts(&REPLICAS);
        self.history_serial = self.trust.generation().get_min_history_serial().max(self.history_serial + 1);
        let base = verify_seed_file(&self.trust, &backup.seed_file, 0).unwrap().compute_id();
        let certificate = self.deployment.borrow().sign_restore(&self.trust, self.history_serial, base);
        for &host in seeded_hosts {
            self.world.get_disk(host).save_file(SEED_FILE_NAME, &[&backup.seed_file]).unwrap();
            write_next_history(&**self.world.get_disk(host), &certificate).unwrap();
        }
        (self.records, self.confirmed) = (backup.records.clone(), [(backup.number, backup.records.clone())].into());
        self.run_for(2 * SECOND);
        get_first_number(self.history_serial)
    }

    /// Like `declare_restore`, after the loss of every disk and of the prefilter directory.
    pub fn erase_deployment(&mut self, backup: &Backup, seeded_hosts: &[HostId]) -> u64 {
        self.crash_hosts(&REPLICAS);
        REPLICAS.iter().for_each(|&host| self.world.get_disk(host).wipe());
        self.filter_disk.wipe();
        self.declare_restore(backup, seeded_hosts)
    }

    /// Returns the number of the first publication after the restore, which follows one version without changes.
    pub fn restore_backup(&mut self, backup: &Backup, seeded_hosts: &[HostId]) -> u64 {
        let first_number = self.erase_deployment(backup, seeded_hosts);
        self.start_hosts(&REPLICAS);
        let number = self.publish(create_upserts(200..201, "restored")).version;
        assert_eq!((number, self.get_parent_number(first_number)), (first_number + 1, backup.number));
        number
    }

    pub fn copy_current_disk(&mut self, host: HostId) -> DiskImage {
        self.run_for(SECOND);
        self.world.get_disk(host).get_image()
    }

    pub fn copy_current_disks(&mut self, hosts: &[HostId]) -> Vec<(HostId, DiskImage)> {
        hosts.iter().map(|&host| (host, self.copy_current_disk(host))).collect()
    }

    pub fn start_with_disk(&mut self, host: HostId, image: &DiskImage) {
        self.crash_hosts(&[host]);
        self.world.get_disk(host).restore_image(image);
        self.start_hosts(&[host]);
    }

    pub fn start_with_disks(&mut self, images: &[(HostId, DiskImage)]) {
        images.iter().for_each(|(host, image)| self.start_with_disk(*host, image));
    }

    /// Checks that no node exits, and that all stores save a next version and hold every confirmed one of this history.
    #[track_caller]
    pub fn check_restored_history(&mut self, publisher: HostId) {
        let number = self.publish_from(publisher, create_upserts(300..301, "later")).version;
        assert!(number > get_first_number(self.history_serial), "number={number}");
        self.check_history(&STORES);
        assert_eq!(STORES.into_iter().chain([publisher]).find_map(|host| self.world.get_exit_reason(host)), None);
    }

    /// Returns the records of the version `number` in the subdirectory to which `host` has moved an earlier history.
    pub fn export_abandoned_records(&self, host: HostId, number: u64) -> Records {
        let (disk, image) = (SimulatedDisk::default(), self.world.get_disk(host).get_durable_image());
        let moved_files = image.into_iter().filter_map(|(name, bytes)| Some((name.split_once('/')?.1.into(), bytes)));
        disk.restore_image(&moved_files.collect());
        let (_, table) = read_saved_version(&disk, &self.trust, Some(number)).unwrap();
        table.iter_records().map(|record| (record.hash(), record)).collect()
    }

    fn set_clock_offsets(&mut self, hosts: &[HostId], offset_seconds: i64) {
        hosts.iter().for_each(|&host| self.world.set_wall_clock_offset(host, offset_seconds));
    }

    fn create_first_seed(&self, number: u64) -> Backup {
        let (secret, changes) =
            (self.deployment.borrow().secrets[&NodeId::new_publisher(0)].clone(), create_upserts(0..5, "first"));
        let records = changes.iter().filter_map(|change| match change {
            blindlist_table::Change::Upsert(record) => Some((record.hash(), record.clone())),
            _ => None,
        });
        let records = records.collect();
        let seed_file =
            create_seed_file(&self.trust, &secret, number, changes, &mut SeededRandom::new(0), START_UNIX_SECONDS);
        Backup { number, seed_file: seed_file.unwrap(), records }
    }

    fn start_from_seed(&mut self, seed: &Backup) {
        REPLICAS
            .iter()
            .for_each(|&host| self.world.get_disk(host).save_file(SEED_FILE_NAME, &[&seed.seed_file]).unwrap());
        self.records = seed.records.clone();
        self.start_hosts(&REPLICAS);
    }
}

pub fn start_cluster(retention_seconds: u64, seed: u64) -> Cluster {
    let spec =
        DeploymentSpec { publisher_count: 2, retention_seconds, replication_lane_bytes: 30_000, ..create_spec() };
    Cluster::start(&spec, seed)
}

#[test]
fn repeated_restores_continue_above_the_lost_numbers_whatever_the_clocks() {
    for (seed, seeded_hosts) in (1..).zip([&REPLICAS[..], &[PUBLISHER], &[B[1]]]) {
        let mut cluster = start_cluster(3600, seed);
        let first_backup = cluster.export_backup();
        for offset_seconds in [CLOCK_ERROR_SECONDS, -CLOCK_ERROR_SECONDS, 0] {
            for backup in [&cluster.export_backup(), &first_backup] {
                let lost_number = cluster.publish_versions(3);
                cluster.set_clock_offsets(&REPLICAS, offset_seconds);
                let number = cluster.restore_backup(backup, seeded_hosts);
                assert!(number > lost_number);
                assert_eq!(cluster.publish_versions(2), number + 2);
                cluster.check_history(&STORES);
            }
        }
    }
}

#[test]
fn numbers_stay_consecutive_across_restarts_of_every_node_before_and_after_a_restore() {
    let mut cluster = start_cluster(3600, 4);
    cluster.restart_hosts(&REPLICAS);
    let backup = cluster.export_backup();
    assert_eq!(backup.number, 2);
    // The stores first run with empty disks, which leaves their state files.
    cluster.erase_deployment(&backup, &[]);
    cluster.start_hosts(&STORES);
    cluster.run_for(2 * SECOND);
    let first_number = cluster.declare_restore(&backup, &STORES);
    cluster.start_hosts(&STORES);
    cluster.run_for(2 * SECOND);
    cluster.restart_hosts(&REPLICAS);
    assert_eq!(cluster.publish_versions(1), first_number + 1);
    cluster.restart_hosts(&REPLICAS);
    assert_eq!(cluster.publish_versions(1), first_number + 2);
}

/// 2^47 is the first number of a second generation of an earlier release.
#[test]
fn first_seed_file_starts_a_deployment_and_is_the_base_of_its_restores() {
    for (generation_number, seed_number, first_serial) in [(1, 1, 128), (2, 1 << 47, 256)] {
        let mut spec = create_spec();
        spec.generation.number = generation_number;
        let mut cluster = Cluster::new(&spec, 31);
        let seed = cluster.create_first_seed(seed_number);
        cluster.start_from_seed(&seed);
        assert_eq!(cluster.publish_versions(1), seed_number + 1);
        cluster.wipe_hosts(&[A[0], PUBLISHER]);
        assert_eq!(cluster.publish_versions(1), seed_number + 2);
        cluster.check_history(&STORES);
        for serial in first_serial..first_serial + 2 {
            assert_eq!(cluster.restore_backup(&seed, &REPLICAS), get_first_number(serial) + 1);
            cluster.check_history(&STORES);
        }
    }
}

#[test]
fn restore_of_intact_disks_keeps_their_later_versions_in_a_subdirectory() {
    let mut cluster = start_cluster(3600, 6);
    let backup = cluster.export_backup();
    let (lost_number, lost_records) = (cluster.publish_versions(2), cluster.records.clone());
    cluster.run_for(SECOND);
    cluster.declare_restore(&backup, &REPLICAS);
    cluster.start_hosts(&REPLICAS);
    cluster.check_restored_history(PUBLISHER);
    assert!(REPLICAS.iter().all(|&host| cluster.export_abandoned_records(host, lost_number) == lost_records));
}

#[test]
fn seed_file_or_empty_disk_refills_one_store_across_a_restore() {
    let mut cluster = start_cluster(3600, 5);
    let backup = cluster.export_backup();
    let lost_backup = cluster.export_backup();
    cluster.restore_backup(&backup, &REPLICAS);
    publish_large_versions(&mut cluster, 12);
    let later_backup = cluster.export_backup();
    for seed in [&backup, &lost_backup, &later_backup] {
        let number = cluster.get_newest_number();
        cluster.wipe_hosts(&[A[0], B[0], PUBLISHER]);
        cluster.world.get_disk(A[0]).save_file(SEED_FILE_NAME, &[&seed.seed_file]).unwrap();
        assert_eq!(cluster.publish_versions(1), number + 1);
        cluster.run_for(10 * SECOND);
        let expected = cluster.list_numbers(A[1]);
        assert_eq!(expected[0], backup.number);
        assert_eq!([A[0], B[0]].map(|host| cluster.list_numbers(host)), [expected.clone(), expected]);
    }
}

#[test]
fn store_whose_history_file_is_lost_or_damaged_rejoins() {
    let mut cluster = start_cluster(3600, 7);
    let backup = cluster.export_backup();
    cluster.restore_backup(&backup, &REPLICAS);
    cluster.world.get_disk(A[0]).remove_file("history").unwrap();
    cluster.world.get_disk(B[0]).save_file("history", &[b"damaged"]).unwrap();
    cluster.restart_hosts(&[A[0], B[0]]);
    cluster.check_restored_history(PUBLISHER);
}

/// Bug 101. With `has_wrong_clocks` the abandoned history has the higher epochs. A retention of 1 s removes the
/// certificates that link it to the backup.
#[test]
fn node_with_an_abandoned_history_keeps_its_files_and_moves_no_other_node() {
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
        cluster.restore_backup(&backup, &REPLICAS);
        cluster.start_with_disk(host, &image);
        // No store vouches after this.
        cluster.restart_hosts(&STORES);
        cluster.run_for(10 * SECOND);
        cluster.check_restored_history(host.max(PUBLISHER));
        assert!(cluster.export_abandoned_records(host, lost_number) == lost_records, "seed={seed}");
    }
}

/// Bugs 785 and 2000. The old disks are from history 0, or from an earlier restore whose clocks were ahead.
#[test]
fn old_disks_of_any_nodes_refill_and_keep_their_files_with_and_without_a_leader() {
    let host_sets = [
        &A[..2],
        &A,
        &[A[0], A[1], B[0]],
        &[A[0], A[1], B[0], B[1]],
        &[A[0], A[1], B[0], B[1], PUBLISHER],
        &[B[0], B[1], B[2], PUBLISHER],
        &[A[2], B[0], B[1], B[2], PUBLISHER],
    ];
    let cases = host_sets
        .into_iter()
        .flat_map(|hosts| [(true, false), (false, false), (false, true)].map(|flags| (hosts, flags)));
    for (seed, (hosts, (has_leader, has_earlier_restore))) in (40..).zip(cases) {
        let mut cluster = start_cluster(3600, seed);
        let backup = cluster.export_backup();
        if has_earlier_restore {
            cluster.set_clock_offsets(&REPLICAS, CLOCK_ERROR_SECONDS);
            cluster.restore_backup(&backup, &REPLICAS);
        }
        let (lost_number, lost_records) = (cluster.publish_versions(3), cluster.records.clone());
        let images = cluster.copy_current_disks(hosts);
        cluster.set_clock_offsets(&REPLICAS, 0);
        cluster.restore_backup(&backup, &REPLICAS);
        cluster.run_for(SECOND);
        cluster.start_with_disks(&images);
        if !has_leader {
            cluster.restart_hosts(&REPLICAS);
        }
        cluster.run_for(SECOND);
        cluster.check_restored_history(PUBLISHER);
        assert!(
            hosts.iter().all(|&host| cluster.export_abandoned_records(host, lost_number) == lost_records),
            "seed={seed}"
        );
    }
}

/// Bug 1600.
#[test]
fn disk_from_before_a_restore_that_the_backup_includes_blocks_no_restore() {
    for (seed, host) in (51..).zip([A[2], PUBLISHER]) {
        let mut cluster = start_cluster(3600, seed);
        let first_backup = cluster.export_backup();
        let image = cluster.copy_current_disk(host);
        cluster.restore_backup(&first_backup, &REPLICAS);
        let backup = cluster.export_backup();
        cluster.erase_deployment(&backup, &REPLICAS);
        cluster.start_with_disk(host, &image);
        cluster.start_hosts(&REPLICAS);
        cluster.run_for(SECOND);
        cluster.check_restored_history(PUBLISHER);
    }
}

/// Bug 2206.
#[test]
fn empty_disks_refill_beside_an_abandoned_one_without_a_leader() {
    let mut cluster = start_cluster(3600, 66);
    let backup = cluster.export_backup();
    cluster.restore_backup(&backup, &REPLICAS);
    let images = cluster.copy_current_disks(&A[..1]);
    cluster.restore_backup(&backup, &REPLICAS);
    cluster.run_for(SECOND);
    cluster.start_with_disks(&images);
    cluster.wipe_hosts(&[A[1], B[0], B[1]]);
    cluster.restart_hosts(&[PUBLISHER]);
    cluster.check_restored_history(PUBLISHER);
}

/// Bug 2044.
#[test]
fn restore_finishes_beside_disks_of_two_histories() {
    let mut cluster = start_cluster(3600, 67);
    let backup = cluster.export_backup();
    let images = [A[1], A[0]].map(|host| {
        cluster.restore_backup(&backup, &REPLICAS);
        (host, cluster.copy_current_disk(host))
    });
    cluster.erase_deployment(&backup, &REPLICAS);
    cluster.start_with_disks(&images);
    cluster.start_hosts(&REPLICAS);
    cluster.check_restored_history(PUBLISHER);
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
            assert!(!cluster.run_until(5 * SECOND, |cluster| cluster.is_caught_up(B[0])));
        }
        let is_restored = cluster.run_until(TIMEOUT, |cluster| cluster.get_newest_number() > lost_number);
        assert_eq!(is_restored, seeded_hosts == REPLICAS);
    }
}

#[test]
fn stores_that_signed_a_lost_version_without_saving_it_rejoin_the_restored_history() {
    let mut cluster = start_cluster(3600, 30);
    let backup = cluster.export_backup();
    let lost_prefix = format!("{:010}-", cluster.publish_versions(1));
    let images = cluster.copy_current_disks(&A[1..]);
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

/// Operator B signs with its own root in place of the publisher's, and shows the certificate on its links.
#[test]
fn certificate_without_the_signature_of_one_root_moves_no_node() {
    let mut cluster = start_cluster(3600, 8);
    let backup = cluster.export_backup();
    let number = cluster.publish_versions(1);
    let base = verify_seed_file(&cluster.trust, &backup.seed_file, 0).unwrap().compute_id();
    let declaration = RestoreDeclaration::new(&cluster.trust, 128, base);
    let signed = [0, 1, 1].map(|index| Signed::sign(declaration, &cluster.deployment.borrow().root_secrets[index]));
    let certificate = HistoryCertificate::new(signed).unwrap();
    let (probe, _) = cluster.replace_store_of_b(0);
    cluster.with_probe(probe, |probe| probe.frame = Some((HistoryCertificate::KIND, encode(&certificate))));
    cluster.run_for(5 * SECOND);
    let status = cluster.get_status(A[0]).unwrap().replica;
    assert!(status.rejected_message_count > 0 && status.history_serial == 0, "{status:?}");
    assert_eq!(cluster.publish_versions(1), number + 1);
}

#[test]
fn prefilter_directory_of_the_lost_history_follows_the_restore() {
    let mut spec = create_spec();
    spec.generation.prefilter_bits = Some(40);
    let mut cluster = Cluster::start(&spec, 7);
    let backup = cluster.export_backup();
    cluster.publish_versions(3);
    cluster.run_for(SECOND);
    cluster.declare_restore(&backup, &REPLICAS);
    cluster.start_hosts(&REPLICAS);
    cluster.check_restored_history(PUBLISHER);
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_publisher_status(PUBLISHER).unwrap().filter_file_version, Some(cluster.get_newest_number()));
}
