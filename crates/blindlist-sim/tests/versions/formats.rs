//! The committed data directory and seed file, which every later release must still read.

use std::fs;
use std::path::PathBuf;

use blindlist_protocol::{Delegated, DeploymentSpec, Digest, FilterFile, FilterPointer, NodeId};
use blindlist_runtime::simulation::SimulatedDisk;
use blindlist_runtime::{Disk, SeededRandom};
use blindlist_server::*;
use blindlist_table::{Change, FilterMatch, PopularSites, Prefilter, PrefilterDelta, Record, RecordKind, ThreatType};

use crate::cluster::*;

const DEPLOYMENT_SEED: u64 = 1;

fn get_fixture_directory() -> PathBuf {
    [env!("CARGO_MANIFEST_DIR"), "tests", "versions", "fixtures", "format-1"].iter().collect()
}

/// Every value of the generation is spelled out, since the fixture's signatures cover it.
fn create_fixture_spec() -> DeploymentSpec {
    let generation = blindlist_protocol::Generation {
        number: 1,
        suite: 1,
        max_records: 100,
        request_interval_ms: 50,
        slots_per_request: 1,
        deadline_ms: 1000,
        frontends_per_client: 2,
        client_lane_bytes: 2000,
        prefilter_bits: Some(40),
        freshness_ms: 600_000,
        publish_interval_ms: 300_000,
        min_version_interval_ms: 0,
    };
    DeploymentSpec { generation, ..create_spec() }
}

fn list_fixture_changes() -> [Vec<Change>; 3] {
    [create_upserts(0..5, "first"), vec![Change::Delete(compute_hash(0))], create_upserts(4..7, "staged")]
}

fn load_fixture(disk: &SimulatedDisk, is_selected: impl Fn(&str) -> bool) {
    for entry in fs::read_dir(get_fixture_directory()).unwrap() {
        let (path, name) = entry.map(|entry| (entry.path(), entry.file_name().into_string().unwrap())).unwrap();
        if is_selected(&name) {
            disk.save_file(&name, &[&fs::read(path).unwrap()]).unwrap();
        }
    }
}

#[test]
fn committed_directory_is_loaded_and_its_staged_version_is_completed() {
    let mut cluster = Cluster::new(&create_fixture_spec(), DEPLOYMENT_SEED);
    A.iter().for_each(|&host| load_fixture(cluster.world.get_disk(host), |name| name != SEED_FILE_NAME));
    cluster.start_hosts(&A);
    // Three stores catch up without operator B only if they accept their state files.
    cluster.wait_for_stores(&A, 2);
    cluster.start_hosts(&B);
    cluster.wait_for_stores(&STORES, 3);
    (1..).zip(list_fixture_changes()).for_each(|(number, changes)| cluster.record_confirmation(number, changes));
    cluster.check_history(&STORES);
}

/// Returns the pointer of the static files of the version `number`, and its first snapshot.
fn read_static_files(cluster: &mut Cluster, number: u64) -> (FilterPointer, Prefilter) {
    cluster.wait_until("the static files are written", |cluster| {
        cluster.get_publisher_status(PUBLISHER).unwrap().filter_file_version == Some(number)
    });
    let bytes = cluster.filter_disk.read_file(FilterPointer::NAME).unwrap();
    let pointer = Delegated::<FilterPointer>::decode_file(&bytes).unwrap().0.get_unverified().clone();
    let snapshot = cluster.filter_disk.read_file(&pointer.snapshots[0].get_name()).unwrap();
    (pointer, Prefilter::decode(&snapshot).unwrap())
}

#[test]
fn first_new_version_converts_the_prefilter() {
    let mut cluster = Cluster::new(&create_fixture_spec(), DEPLOYMENT_SEED);
    A.iter().for_each(|&host| load_fixture(cluster.world.get_disk(host), |name| name != SEED_FILE_NAME));
    cluster.start_hosts(&STORES);
    cluster.wait_for_stores(&STORES, 3);
    (1..).zip(list_fixture_changes()).for_each(|(number, changes)| cluster.record_confirmation(number, changes));
    cluster.start_hosts(&[PUBLISHER]);
    assert!(!read_static_files(&mut cluster, 3).1.format().is_typed);

    let converted = cluster.publish(Vec::new()).version;
    let (_, mut filter) = read_static_files(&mut cluster, converted);
    let threat = FilterMatch::Prefix { subtable: None, threat_type: Some(ThreatType::Malware) };
    assert_eq!(filter.find_match(&compute_hash(1)), threat);
    cluster.wait_for_stores(&STORES, converted);
    let digests = cluster.get_manifest(B[0], converted).filter.unwrap();
    assert_eq!((digests.filter.0, digests.delta_size), (filter.digest(), u64::MAX));

    cluster.publish(vec![Change::Upsert(Record::new(compute_hash(1), RecordKind::Exception, "").unwrap())]);
    let (pointer, _) = read_static_files(&mut cluster, converted + 1);
    let [range] = &pointer.ranges[..] else { panic!("the pointer has {} ranges", pointer.ranges.len()) };
    let bytes = cluster.filter_disk.read_file(&range.delta.get_name()).unwrap();
    let delta = PrefilterDelta::decode(FilterFile::decode(&bytes).unwrap().payload).unwrap();
    cluster.wait_for_stores(&STORES, converted + 1);
    filter.apply_delta(&delta, &cluster.get_manifest(B[0], converted + 1).filter.unwrap().filter.0).unwrap();
    assert_eq!(filter.find_match(&compute_hash(1)), FilterMatch::Exception);
    // One store replays its own files across the conversion, and one those of its peers.
    cluster.restart_hosts(&[A[0], PUBLISHER]);
    cluster.wipe_hosts(&[B[0]]);
    cluster.publish_versions(1);
    cluster.check_history(&STORES);
}

#[test]
fn committed_seed_file_is_imported() {
    let mut cluster = Cluster::new(&create_fixture_spec(), DEPLOYMENT_SEED);
    load_fixture(cluster.world.get_disk(PUBLISHER), |name| name == SEED_FILE_NAME);
    (0..=PUBLISHER).for_each(|host| cluster.world.start_host(host));
    cluster.wait_for_stores(&STORES, 1);
    cluster.record_confirmation(1, create_upserts(0..5, "first"));
    cluster.check_history(&STORES);
}

#[test]
fn later_format_version_is_refused_and_damage_is_an_error() {
    let trust = Cluster::new(&create_fixture_spec(), DEPLOYMENT_SEED).trust;
    let disk = SimulatedDisk::default();
    load_fixture(&disk, |name| name.starts_with("0000000001") || name.starts_with("0000000002"));
    for name in disk.list_files().unwrap() {
        let original = disk.read_file(&name).unwrap();
        let version_index = original.iter().position(|&byte| byte == b'\n').unwrap() - 1;
        for index in (0..original.len() - 32).step_by(7).chain([version_index]) {
            // The checksum is valid, so the change reaches the decoders.
            let mut bytes = original[..original.len() - 32].to_vec();
            bytes[index] ^= 3;
            disk.save_file(&name, &[&bytes, &Digest::compute(&bytes).0]).unwrap();
            let error =
                read_saved_version(&disk, &trust, None).map(drop).expect_err(&format!("byte {index} of {name}"));
            assert!(index != version_index || matches!(error, HistoryError::UnsupportedFormat { .. }), "{error}");
        }
        disk.save_file(&name, &[&original]).unwrap();
    }
    assert_eq!(read_saved_version(&disk, &trust, None).unwrap().1.record_count(), 4);
}

#[test]
#[ignore = "writes the fixture of a new format version"]
fn write_fixture() {
    let mut cluster = Cluster::new(&create_fixture_spec(), DEPLOYMENT_SEED);
    let [first, second, staged] = list_fixture_changes();
    let secret = cluster.deployment.borrow().secrets[&NodeId::new_publisher(0)].clone();
    let seed = create_seed_file(&cluster.trust, &secret, 1, first, &mut SeededRandom::new(0), 1_800_000_000).unwrap();
    cluster.world.get_disk(PUBLISHER).save_file(SEED_FILE_NAME, &[&seed]).unwrap();
    *cluster.popular_sites.borrow_mut() = Some(PopularSites::new([compute_hash(9)]).unwrap());
    (0..=PUBLISHER).for_each(|host| cluster.world.start_host(host));
    cluster.publish(second);
    cluster.crash_hosts(&B);
    cluster.submit_changes(PUBLISHER, staged);
    cluster.run_for(SECOND);
    fs::create_dir_all(get_fixture_directory()).unwrap();
    let files = cluster.world.get_disk(A[0]).get_durable_image();
    for (name, bytes) in files.iter().map(|(name, bytes)| (name.as_str(), &**bytes)).chain([(SEED_FILE_NAME, &seed)]) {
        fs::write(get_fixture_directory().join(name), bytes).unwrap();
    }
}
