//! The prefilter deltas that stores serve, and the publisher's static files.

use std::sync::{Arc, Mutex};

use blindlist_protocol::messages::ObjectName;
use blindlist_protocol::*;
use blindlist_runtime::{Disk, Executor, Job};
use blindlist_table::{Change, MAX_EXCEPTION_COUNT, PopularSites, Prefilter, PrefilterDelta, Record, RecordKind};

use crate::cluster::*;

fn start_with_prefilter(seed: u64) -> Cluster {
    let mut spec = create_spec();
    spec.generation.prefilter_bits = Some(40);
    Cluster::start(&spec, seed)
}

/// Returns the verified manifest and the payload of a static file.
fn read_filter_file(cluster: &Cluster, name: &str) -> (Manifest, Vec<u8>) {
    let bytes = cluster.filter_disk.read_file(name).unwrap();
    let file = FilterFile::decode(&bytes).unwrap();
    (file.version.verify(&cluster.trust, 0).unwrap().manifest().clone(), file.payload.to_vec())
}

/// Returns the pointer, and the deltas that lead to or from the versions `numbers`.
fn read_pointer(cluster: &Cluster, numbers: &[u64]) -> (FilterPointer, Vec<DeltaEntry>) {
    let (signed, _) = Delegated::decode_file(&cluster.filter_disk.read_file(FilterPointer::NAME).unwrap()).unwrap();
    let pointer = signed.verify_pointer(&cluster.trust, 0).unwrap().clone();
    let deltas =
        pointer.list_deltas(numbers, |name, _| decode(&cluster.filter_disk.read_file(&name).unwrap())).unwrap();
    (pointer, deltas)
}

/// Returns the prefilter that the newest snapshot and the later deltas give.
fn read_filter(cluster: &mut Cluster, number: u64) -> Prefilter {
    cluster.wait_until("the static files are written", |cluster| {
        cluster.get_publisher_status(PUBLISHER).unwrap().filter_file_version == Some(number)
    });
    let snapshot = *read_pointer(cluster, &[]).0.snapshots.last().unwrap();
    let read_file = |name: String| cluster.filter_disk.read_file(&name).unwrap();
    let mut filter = Prefilter::decode(&read_file(snapshot.get_name())).unwrap();
    let chunks: SnapshotChunks = decode(&read_file(snapshot.get_chunks_name())).unwrap();
    let mut manifest = chunks.version.verify(&cluster.trust, 0).unwrap().manifest().clone();
    let (pointer, deltas) = read_pointer(cluster, &[snapshot.version.number]);
    for entry in DeltaEntry::find_route(&deltas, snapshot.version, pointer.version.number).unwrap() {
        let payload;
        (manifest, payload) = read_filter_file(cluster, &entry.get_name());
        filter.apply_delta(&PrefilterDelta::decode(&payload).unwrap(), &manifest.filter.unwrap().filter.0).unwrap();
    }
    assert_eq!((manifest.number, manifest.filter.unwrap().filter.0), (number, filter.digest()));
    filter
}

#[test]
fn clients_can_walk_the_deltas_from_files_and_from_stores() {
    let mut cluster = start_with_prefilter(1);
    let frontend = cluster.add_probe(NodeId::new(Operator::A, Role::Frontend, 1));
    let mut filter = read_filter(&mut cluster, 1);
    cluster.publish(vec![Change::Delete(compute_hash(7))]);
    // The stores complete version 3 while the publisher is down, which writes its files later.
    cluster.submit_changes(PUBLISHER, create_upserts(500..510, "third"));
    cluster.wait_until("a store has staged", |cluster| {
        cluster.get_status(A[0]).unwrap().replica.staged_version == Some(3)
    });
    cluster.crash_hosts(&[PUBLISHER]);
    cluster.wait_for_stores(&STORES, 3);
    cluster.restart_hosts(&[A[0], PUBLISHER]);
    let newest = cluster.publish_versions(1);
    let expected = read_filter(&mut cluster, newest);
    for number in 2..=newest {
        let deltas = read_pointer(&cluster, &[number - 1, number]).1;
        let entry = deltas.iter().find(|entry| (entry.parent.number, entry.version.number) == (number - 1, number));
        let (manifest, payload) = read_filter_file(&cluster, &entry.unwrap().get_name());
        let digests = manifest.filter.unwrap();
        assert_eq!((digests.delta, digests.delta_size), (Digest::compute(&payload), payload.len() as u64));
        assert_eq!(cluster.download_object(frontend, 0, ObjectName::FilterDelta(number)), payload);
        let certified = cluster.download_object(frontend, 0, ObjectName::CertifiedManifest(number));
        assert_eq!(
            *decode::<CertifiedManifest>(&certified).unwrap().verify(&cluster.trust, 0).unwrap().manifest(),
            manifest
        );
        filter.apply_delta(&PrefilterDelta::decode(&payload).unwrap(), &digests.filter.0).unwrap();
    }
    assert_eq!(filter.digest(), expected.digest());
    assert!(filter.contains(&compute_hash(505)) && !filter.contains(&compute_hash(7)));
}

#[test]
fn too_many_exceptions_are_refused_and_the_next_publication_is_saved() {
    let mut spec = create_spec();
    (spec.generation.prefilter_bits, spec.generation.max_records) = (Some(40), 40_000);
    let mut cluster = Cluster::start(&spec, 1);
    let create_exception = |index| Change::Upsert(Record::new(compute_hash(index), RecordKind::Exception, "").unwrap());
    cluster.submit_changes(PUBLISHER, (0..=MAX_EXCEPTION_COUNT as u64).map(create_exception).collect());
    let message = cluster.wait_for_outcome(PUBLISHER).unwrap_err().to_string();
    assert!(message.contains("would have 32769 exceptions, and the prefilter holds at most 32768"), "{message}");
    assert_eq!(cluster.publish(vec![create_exception(0)]).record_count, 100);
    cluster.check_history(&STORES);
}

#[test]
fn publisher_with_an_old_or_empty_disk_keeps_the_deltas_of_its_filter_directory() {
    for is_wiped in [false, true] {
        let mut cluster = start_with_prefilter(4);
        let old_number = cluster.publish_versions(2);
        read_filter(&mut cluster, old_number);
        let old_image = cluster.world.get_disk(PUBLISHER).get_durable_image();
        // The stores take a snapshot after this delta, from which an empty publisher starts.
        cluster.publish(create_upserts(0..1000, &"x".repeat(100)));
        let newest_number = cluster.publish_versions(3);
        read_filter(&mut cluster, newest_number);
        let read_pointer = |cluster: &Cluster| {
            let bytes = cluster.filter_disk.read_file(FilterPointer::NAME).unwrap();
            decode::<Delegated<FilterPointer>>(&bytes).unwrap().get_unverified().clone()
        };
        let expected = read_pointer(&cluster);
        cluster.crash_hosts(&[PUBLISHER]);
        let disk = cluster.world.get_disk(PUBLISHER);
        if is_wiped {
            disk.wipe()
        } else {
            disk.restore_image(&old_image)
        }
        cluster.start_hosts(&[PUBLISHER]);
        read_filter(&mut cluster, newest_number);
        assert_eq!(read_pointer(&cluster), expected, "is_wiped={is_wiped}");
    }
}

#[test]
fn popular_sites_reach_the_stores_and_survive_wipes() {
    let mut cluster = start_with_prefilter(2);
    let mut popular_hash = compute_hash(2000);
    popular_hash[31] ^= 1;
    *cluster.popular_sites.borrow_mut() = Some(PopularSites::new([popular_hash]).unwrap());
    cluster.restart_hosts(&[PUBLISHER]);
    cluster.publish(create_upserts(0..1000, &"x".repeat(100)));
    // The next publisher is not given the set, and it and a store recover from a snapshot.
    cluster.run_for(SECOND);
    cluster.popular_sites.take();
    cluster.wipe_hosts(&[A[0], PUBLISHER]);
    cluster.wait_for_stores(&[A[0]], 2);
    cluster.crash_hosts(&[A[1]]);
    cluster.publish(create_upserts(2000..2001, "shares a prefix with the popular site"));
    let filter = read_filter(&mut cluster, 3);
    assert!(filter.contains(&compute_hash(2000)) && !filter.contains(&popular_hash));
    cluster.check_history(&[A[0]]);
}

#[test]
fn directory_gets_only_immutable_files_and_the_pointer_and_stores_take_periodic_snapshots() {
    let mut spec = create_spec();
    (spec.generation.prefilter_bits, spec.generation.publish_interval_ms) = (Some(40), 1);
    (spec.replication_interval_ms, spec.replication_lane_bytes, spec.settings.control_interval_ms) = (10, 1000, 5000);
    let mut cluster = Cluster::start(&spec, 3);
    cluster.filter_disk.save_file("notes-1.txt", &[]).unwrap();
    while cluster.get_publisher_status(PUBLISHER).unwrap().filter_file_version < Some(520) {
        assert!(cluster.world.get_time().0 < 200_000_000_000, "the timer issues too few versions");
        cluster.world.run_for(SECOND);
    }
    let mut names = cluster.filter_disk.list_files().unwrap();
    names.retain(|name| FileId::parse_name(name).is_none() && name != FilterPointer::NAME);
    assert_eq!(names, ["notes-1.txt"]);
    // Every store also takes a snapshot at version 512, however small the deltas are.
    for host in STORES {
        assert!(cluster.list_file_names(host, ".snapshot").iter().any(|name| name.starts_with("0000000512")));
    }
}

#[test]
fn damaged_snapshot_chunk_list_or_delta_is_replaced_with_the_next_version() {
    for extension in ["snapshot", "chunks", "delta"] {
        let mut cluster = start_with_prefilter(5);
        let number = cluster.publish_versions(1);
        read_filter(&mut cluster, number);
        let names = cluster.filter_disk.list_files().unwrap();
        let name =
            names.iter().find(|name| FileId::parse_name(name).is_some_and(|parsed| parsed.1 == extension)).unwrap();
        let mut contents = cluster.filter_disk.read_file(name).unwrap();
        contents[20] ^= 1;
        cluster.filter_disk.save_file(name, &[&contents]).unwrap();
        let number = cluster.publish_versions(2);
        read_filter(&mut cluster, number);
        let pointer: Delegated<FilterPointer> =
            decode(&cluster.filter_disk.read_file(FilterPointer::NAME).unwrap()).unwrap();
        assert_eq!(pointer.get_unverified().snapshots.last().unwrap().version.number, number - 1, "{extension}");
        assert_eq!(cluster.get_publisher_status(PUBLISHER).unwrap().replica.damaged_file_count, 1);
    }
}

#[test]
fn publisher_changes_nothing_in_the_filter_directory_of_another_generation() {
    let mut spec = create_spec();
    (spec.generation.prefilter_bits, spec.generation.number) = (Some(40), 2);
    let (mut other, mut cluster) = (Cluster::start(&spec, 6), start_with_prefilter(6));
    other.run_for(SECOND);
    read_filter(&mut cluster, 1);
    cluster.filter_disk.restore_image(&other.filter_disk.get_image());
    let number = cluster.publish_versions(2);
    cluster.run_for(3 * SECOND);
    assert!(cluster.filter_disk.get_image() == other.filter_disk.get_image());
    assert!(cluster.get_publisher_status(PUBLISHER).unwrap().is_filter_directory_unusable);
    cluster.filter_disk.wipe();
    read_filter(&mut cluster, number);
    assert!(!cluster.get_publisher_status(PUBLISHER).unwrap().is_filter_directory_unusable);
}

/// Holds its jobs while it has a list for them, and otherwise runs them at once.
struct StallingExecutor(Mutex<Option<Vec<Job>>>);

impl Executor for StallingExecutor {
    fn submit_job(&self, job: Job) {
        match &mut *self.0.lock().unwrap() {
            Some(jobs) => jobs.push(job),
            None => job(),
        }
    }
}

#[test]
fn stalled_filter_directory_stops_no_version_and_is_reported_until_it_responds() {
    let (mut cluster, executor) = (start_with_prefilter(7), Arc::new(StallingExecutor(Some(Vec::new()).into())));
    *cluster.filter_executor.borrow_mut() = Some(executor.clone());
    cluster.restart_hosts(&[PUBLISHER]);
    let number = cluster.publish_versions(3);
    cluster.run_for(60 * SECOND);
    let status = cluster.get_publisher_status(PUBLISHER).unwrap();
    assert_eq!((status.is_filter_directory_unusable, status.replica.disk_error_count), (true, 1));
    executor.0.lock().unwrap().take().into_iter().flatten().for_each(|job| job());
    read_filter(&mut cluster, number);
    assert!(!cluster.get_publisher_status(PUBLISHER).unwrap().is_filter_directory_unusable);
}
