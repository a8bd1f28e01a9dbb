//! What the stores of operator A supply to workers.

use blindlist_protocol::messages::control::{AssignmentDetails, SliceAssignment, WorkerStatus};
use blindlist_protocol::messages::{Message, ObjectName};
use blindlist_protocol::*;
use blindlist_runtime::simulation::HostId;
use blindlist_scan::{SliceSpec, encode_slice, patch_encoded_slice};
use blindlist_server::{SliceObject, decompress_part};
use blindlist_server::{Store, Worker, create_coding, read_saved_version};
use blindlist_sim::{ServerSetup, add_server};

use crate::cluster::*;

fn start_with_worker_lane(seed: u64) -> Cluster {
    let mut spec = create_spec();
    spec.settings.worker_lane_bytes = 55_000;
    Cluster::start(&spec, seed)
}

/// Returns a cluster in which one lane needs over half of the freshness bound for a whole slice.
fn start_with_narrow_lane(seed: u64) -> Cluster {
    let mut spec = create_spec();
    (spec.settings.worker_lane_bytes, spec.generation.freshness_ms) = (10_000, 10_000);
    Cluster::start(&spec, seed)
}

pub fn add_worker(cluster: &mut Cluster, index: usize) -> HostId {
    cluster.add_probe(NodeId::new(Operator::A, Role::Worker, index))
}

fn get_slice_spec(cluster: &Cluster, worker_index: usize) -> SliceSpec {
    let coding = create_coding(cluster.trust.initial_geometry(), &cluster.deployment.borrow().topologies[0].settings);
    coding.unwrap().get_slice_spec(worker_index)
}

/// Returns the ID of the saved version `number` and the expected slice of a worker.
fn read_slice(cluster: &Cluster, worker_index: usize, number: u64) -> (VersionId, Vec<u8>) {
    let (version, table) = read_saved_version(&cluster.copy_durable_disk(A[1]), &cluster.trust, Some(number)).unwrap();
    (version.id(), encode_slice(&table, &get_slice_spec(cluster, worker_index)))
}

/// Returns the decompressed parts of an object, which must have the manifest of `version`.
fn decode_parts(object: &[u8], version: VersionId) -> Vec<Vec<u8>> {
    let object = SliceObject::decode(object).unwrap();
    assert_eq!(object.manifest.compute_id(), version);
    let mut parts = vec![Vec::new(); object.parts.len()];
    object.parts.iter().zip(&mut parts).for_each(|(part, bytes)| decompress_part(part, usize::MAX, bytes).unwrap());
    parts
}

fn download_slice(cluster: &mut Cluster, worker: HostId, store_index: usize, version: VersionId) -> Vec<u8> {
    decode_parts(&cluster.download_object(worker, store_index, ObjectName::Slice { version, index: 0 }), version)
        .concat()
}

pub fn report_versions(cluster: &mut Cluster, worker: HostId, versions: &[VersionId]) {
    let status = WorkerStatus { held: versions.iter().map(VersionId::get_key).collect(), speed: 0 };
    cluster.with_probe(worker, |probe| probe.frame = Some((WorkerStatus::KIND, encode(&status))));
}

fn start_with_first_version_on_workers(seed: u64) -> (Cluster, [HostId; 3]) {
    let mut cluster = start_with_worker_lane(seed);
    let first = cluster.get_manifest(A[0], 1).compute_id();
    let workers = [0, 1, 2].map(|index| add_worker(&mut cluster, index));
    workers.iter().for_each(|&worker| report_versions(&mut cluster, worker, &[first]));
    cluster.run_for(SECOND);
    (cluster, workers)
}

#[test]
fn restarted_store_serves_slices_and_patches_of_recent_versions() {
    let mut cluster = start_with_worker_lane(1);
    let newest = cluster.publish_versions(18);
    cluster.restart_hosts(&[A[0]]);
    let worker = add_worker(&mut cluster, 5);
    cluster.wait_for_stores(&A, newest);
    cluster.run_for(SECOND);
    let assignment: SliceAssignment = cluster.get_message(worker, 0).unwrap();
    assert!(assignment.live.iter().map(|version| version.number).eq(17..=19));
    assert_eq!((assignment.staged, assignment.slice_floor), (None, 4));
    assert!(
        assignment
            .patch_bases
            .into_iter()
            .eq((4..=19).map(|number| cluster.get_manifest(A[0], number).compute_id().get_key()))
    );
    let (id, expected) = read_slice(&cluster, 5, 17);
    assert!(download_slice(&mut cluster, worker, 0, id) == expected);
    for base in [4, 19] {
        let (base_id, mut slice) = read_slice(&cluster, 5, base);
        let patches = cluster.download_object(worker, 0, ObjectName::SlicePatches { base: base_id, target: id });
        for patch in decode_parts(&patches, id) {
            patch_encoded_slice(&get_slice_spec(&cluster, 5), &mut slice, &patch).unwrap();
        }
        assert!(slice == expected, "base={base}");
    }
    assert!(cluster.get_status(A[0]).unwrap().control_object_bytes > 0);
    cluster.run_for(4 * SECOND);
    assert_eq!(cluster.get_status(A[0]).unwrap().control_object_bytes, 0);
}

#[test]
fn store_serves_the_slice_of_every_live_version_across_updates_that_replace_the_table() {
    let mut cluster = start_with_worker_lane(5);
    let worker = add_worker(&mut cluster, 2);
    for (number, record_count) in (2..).zip([1000, 1, 1000, 1000, 1, 1]) {
        cluster.publish(create_upserts(0..record_count, &format!("version {number}")));
        if number == 5 {
            cluster.restart_hosts(&[A[0]]);
        }
        cluster.wait_for_stores(&A, number);
        cluster.run_for(SECOND);
        let assignment: SliceAssignment = cluster.get_message(worker, 0).unwrap();
        assert!(assignment.slice_floor <= assignment.live[0].number, "{assignment:?}");
        for version in assignment.live {
            let (_, expected) = read_slice(&cluster, 2, version.number);
            assert!(download_slice(&mut cluster, worker, 0, version) == expected, "{version:?} at {number}");
        }
    }
}

#[test]
fn large_update_is_staged_on_enough_workers_before_any_receipt() {
    let mut cluster = start_with_narrow_lane(2);
    // Partition 0 needs two of its three workers. Partition 1 has one empty and two dead ones, and blocks nothing.
    let workers = [0, 1, 2, 3].map(|index| add_worker(&mut cluster, index));
    let (first, first_slice) = read_slice(&cluster, 0, 1);
    workers[..3].iter().for_each(|&worker| report_versions(&mut cluster, worker, &[first]));
    cluster.run_for(SECOND);
    cluster.submit_changes(PUBLISHER, create_upserts(0..1000, "large"));
    cluster.run_for(2 * SECOND);
    let assignment: SliceAssignment = cluster.get_message(workers[0], 0).unwrap();
    assert_eq!((assignment.live, assignment.patch_bases, assignment.slice_floor), (vec![first], vec![], 1));
    let staged = assignment.staged.unwrap();
    let staged_slice = download_slice(&mut cluster, workers[0], 0, staged);
    assert!(download_slice(&mut cluster, workers[0], 1, first) == first_slice);
    report_versions(&mut cluster, workers[0], &[first, staged]);
    cluster.run_for(SECOND);
    assert!(cluster.get_status(A[0]).unwrap().is_waiting_for_workers);
    assert!(STORES.iter().all(|&host| cluster.get_status(host).unwrap().receipt_version < Some(2)));
    report_versions(&mut cluster, workers[2], &[first, staged]);
    assert!(cluster.run_until(SECOND, |cluster| cluster.poll_outcome(PUBLISHER).is_some()));
    cluster.wait_for_stores(&A, 2);
    assert!(read_slice(&cluster, 0, 2) == (staged, staged_slice));
}

#[test]
fn workers_that_never_stage_delay_a_reseed_only_until_the_timeout() {
    let mut cluster = start_with_narrow_lane(3);
    let first = cluster.get_manifest(A[0], 1);
    for index in 0..3 {
        let worker = add_worker(&mut cluster, index);
        report_versions(&mut cluster, worker, &[first.compute_id()]);
    }
    cluster.run_for(SECOND);
    cluster.submit_changes(PUBLISHER, create_colliding_upserts(&cluster.trust, &first));
    assert!(!cluster.run_until(10 * SECOND, |cluster| cluster.get_newest_number() == 2));
    assert_eq!(cluster.wait_for_outcome(PUBLISHER).unwrap().version, 2);
    let start_time = cluster.world.get_time();
    cluster.publish_versions(1);
    assert!(cluster.world.get_time() - start_time < SECOND, "a small update does not wait for workers");
}

#[test]
fn update_that_the_lanes_carry_in_time_waits_only_to_keep_a_live_version_on_the_workers() {
    let (mut cluster, workers) = start_with_first_version_on_workers(6);
    let first = cluster.get_manifest(A[0], 1).compute_id();
    let start_time = cluster.world.get_time();
    cluster.publish(create_upserts(0..1000, "replaces the table"));
    assert_eq!(cluster.publish_versions(1), 3);
    assert!(cluster.world.get_time() - start_time < 3 * SECOND);
    cluster.submit_changes(PUBLISHER, create_upserts(0..1, "would retire version 1"));
    assert!(!cluster.run_until(8 * SECOND, |cluster| cluster.get_newest_number() == 4));
    let second = cluster.get_manifest(A[0], 2).compute_id();
    workers[..2].iter().for_each(|&worker| report_versions(&mut cluster, worker, &[first, second]));
    assert!(cluster.run_until(SECOND, |cluster| cluster.poll_outcome(PUBLISHER).is_some()));
}

#[test]
fn second_new_table_is_neither_saved_nor_announced_before_the_workers_hold_the_first() {
    let (mut cluster, workers) = start_with_first_version_on_workers(7);
    let first = cluster.get_manifest(A[0], 1).compute_id();
    cluster.publish(create_upserts(0..1000, "one"));
    cluster.submit_changes(PUBLISHER, create_upserts(0..1000, "two"));
    assert!(!cluster.run_until(8 * SECOND, |cluster| cluster.get_newest_number() == 3));
    assert_eq!(cluster.get_message::<SliceAssignment>(workers[0], 0).unwrap().staged, None);
    let second = cluster.get_manifest(A[0], 2).compute_id();
    workers[..2].iter().for_each(|&worker| report_versions(&mut cluster, worker, &[first, second]));
    assert!(cluster.run_until(SECOND, |cluster| cluster.poll_outcome(PUBLISHER).is_some()));
}

#[test]
fn worker_that_lags_gets_its_own_base_and_the_next_large_versions() {
    let mut spec = create_spec();
    spec.settings.worker_lane_bytes = 2000;
    let mut cluster = Cluster::start(&spec, 8);
    let (worker, first) = (add_worker(&mut cluster, 0), cluster.get_manifest(A[0], 1).compute_id());
    report_versions(&mut cluster, worker, &[first]);
    let large_numbers = [100..300, 300..500].map(|indices| cluster.publish(create_upserts(indices, "large")).version);
    let newest = cluster.publish_versions(20);
    cluster.run_for(SECOND);
    let large_versions = large_numbers.map(|number| cluster.get_manifest(A[0], number).compute_id());
    assert_eq!(cluster.get_message::<AssignmentDetails>(worker, 0).unwrap().large_versions, large_versions);
    let expected = (1..=3).chain(newest - 12..=newest).map(|number| cluster.get_manifest(A[0], number).compute_id());
    let assignment: SliceAssignment = cluster.get_message(worker, 0).unwrap();
    assert!(assignment.patch_bases.into_iter().eq(expected.map(|version| version.get_key())));
    let (mut slice, (_, expected)) = (read_slice(&cluster, 0, 1).1, read_slice(&cluster, 0, 2));
    let name = ObjectName::SlicePatches { base: first, target: large_versions[0] };
    cluster.deployment.borrow_mut().topologies[0].settings.worker_lane_bytes = 55_000;
    cluster.reload_nodes();
    let start_time = cluster.world.get_time();
    for patch in decode_parts(&cluster.download_object(worker, 0, name), large_versions[0]) {
        patch_encoded_slice(&get_slice_spec(&cluster, 0), &mut slice, &patch).unwrap();
    }
    assert!(slice == expected);
    cluster.download_object(worker, 0, ObjectName::Slice { version: first, index: 0 });
    assert!(cluster.world.get_time() - start_time < SECOND, "the reload has not widened the lane");
}

#[test]
fn patch_ends_where_medium_versions_add_up_to_a_large_change() {
    let mut spec = create_spec();
    spec.settings.worker_lane_bytes = 2000;
    let mut cluster = Cluster::start(&spec, 8);
    let (worker, first) = (add_worker(&mut cluster, 0), cluster.get_manifest(A[0], 1).compute_id());
    report_versions(&mut cluster, worker, &[first]);
    (5..15).for_each(|index| _ = cluster.publish(create_upserts(20 * index..20 * index + 20, "medium")));
    cluster.run_for(SECOND);
    let large_versions = cluster.get_message::<AssignmentDetails>(worker, 0).unwrap().large_versions;
    assert_eq!(Vec::from_iter(large_versions.iter().map(|version| version.number)), [5, 9]);
}

/// One lane needs over half of the freshness bound for the XOR patches of each update, and under a fifth for its cells.
#[test]
fn vote_waits_for_a_patch_only_while_the_worker_may_need_its_xor_form() {
    let mut spec = create_spec();
    (spec.settings.pool_workers, spec.settings.data_shards, spec.settings.parity_shards) = (1, 1, 0);
    (spec.settings.worker_lane_bytes, spec.generation.freshness_ms) = (2000, 10_000);
    let mut cluster = Cluster::start(&spec, 11);
    let worker = add_worker(&mut cluster, 0);
    for (index, (is_cell_patch, expected)) in (1..).zip([(true, false), (false, true), (true, false)]) {
        let newest = cluster.publish_versions(1);
        cluster.wait_for_stores(&A, newest);
        let [base, target] = [newest - 1, newest].map(|number| cluster.get_manifest(A[0], number).compute_id());
        let name = match is_cell_patch {
            true => ObjectName::CellPatch { base, target },
            false => ObjectName::SlicePatches { base, target },
        };
        (0..A.len()).for_each(|store_index| drop(cluster.download_object(worker, store_index, name)));
        report_versions(&mut cluster, worker, &[target]);
        cluster.run_for(SECOND);
        cluster.submit_changes(PUBLISHER, create_upserts(1000 * index..1000 * index + 400, "large"));
        let is_saved = cluster.run_until(3 * SECOND, |cluster| cluster.get_newest_number() > newest);
        assert_eq!(!is_saved, expected, "index={index}");
        let staged = cluster.get_message::<SliceAssignment>(worker, 0).unwrap().staged;
        report_versions(&mut cluster, worker, &[target, staged.unwrap_or(target)]);
        cluster.wait_for_outcome(PUBLISHER).unwrap();
    }
}

#[test]
fn store_frees_large_diffs_and_a_replaced_table_that_no_worker_needs() {
    let mut spec = create_spec();
    (spec.settings.worker_lane_bytes, spec.generation.freshness_ms) = (55_000, 10_000);
    let mut cluster = Cluster::start(&spec, 9);
    let row_bytes = cluster.trust.initial_geometry().get_row_bytes() as u64;
    let get_retained_bytes = |cluster: &Cluster| cluster.get_status(A[0]).unwrap().retained_bytes;
    for (record_count, update_count) in [(400, 5), (1500, 1)] {
        for index in 0..update_count {
            cluster.publish(create_upserts(0..record_count, &format!("{record_count} {index}")));
        }
        cluster.run_for(SECOND);
        assert!(get_retained_bytes(&cluster) > row_bytes / 2, "record_count={record_count}");
        cluster.publish_versions(2);
        cluster.run_for(12 * SECOND);
        assert!(get_retained_bytes(&cluster) <= row_bytes / 2, "record_count={record_count}");
    }
}

#[test]
fn store_names_the_lane_size_that_its_table_needs() {
    let mut spec = create_spec();
    (spec.settings.worker_lane_bytes, spec.generation.freshness_ms) = (1000, 10_000);
    let mut cluster = Cluster::start(&spec, 10);
    let required_bytes = cluster.get_status(A[0]).unwrap().required_worker_lane_bytes.unwrap();
    // Two lanes carry the slice in the 97 ticks before clients must start to follow.
    assert_eq!(required_bytes, (get_slice_spec(&cluster, 0).encoded_size() as f64 / 195.0).ceil() as usize);
    cluster.deployment.borrow_mut().topologies[0].settings.worker_lane_bytes = required_bytes;
    cluster.reload_nodes();
    assert_eq!(cluster.get_status(A[0]).unwrap().required_worker_lane_bytes, None);
}

#[test]
fn worker_uses_the_lanes_that_only_the_stores_have_reloaded() {
    let (mut cluster, node) = (Cluster::start(&create_spec(), 11), NodeId::new(Operator::A, Role::Worker, 0));
    let worker = add_server(&mut cluster.world, &cluster.deployment, node, ServerSetup::start_worker);
    cluster.start_hosts(&[worker]);
    cluster.deployment.borrow_mut().topologies[0].settings.worker_lane_bytes = 55_000;
    cluster.reload_nodes();
    // Three lanes of the worker's own 256 bytes would need several seconds.
    cluster.publish(create_upserts(0..1900, &format!("{:x?}", compute_hash(0))));
    let holds_table = |cluster: &mut Cluster| {
        let status = cluster.world.get_node::<Worker>(worker).unwrap().get_status(cluster.world.read_clock(worker));
        status.held_versions.contains(&2)
    };
    assert!(cluster.run_until(2 * SECOND, holds_table));
}

#[test]
fn reload_adds_and_removes_cells() {
    let mut spec = create_spec();
    spec.cell_count = 2;
    let mut cluster = Cluster::new(&spec, 4);
    let workers = [0, 6].map(|index| add_worker(&mut cluster, index));
    let cells = cluster.deployment.borrow().topologies[0].cells.clone();
    cluster.deployment.borrow_mut().topologies[0].cells.pop();
    cluster = cluster.publish_first_version();
    for (cell_indices, expected) in [(0..1, [true, false]), (0..2, [true, true]), (1..2, [false, true])] {
        cluster.deployment.borrow_mut().topologies[0].cells = cells[cell_indices].to_vec();
        cluster.reload_nodes();
        cluster.run_for(SECOND);
        assert_eq!(workers.map(|worker| cluster.get_message::<SliceAssignment>(worker, 0).is_some()), expected);
    }
    let mut config = cluster.deployment.borrow().get_node_config(NodeId::new(Operator::A, Role::Store, 0));
    config.topology.as_mut().unwrap().settings.frontend_lane_bytes += 1;
    let secret = cluster.deployment.borrow().secrets[&config.node].clone();
    assert!(
        cluster.world.with_node(A[0], |store: &mut Store, now| store.reload(&config, &secret, now)).unwrap().is_err()
    );
}

/// Starts a worker on the files, except `owner`, of a deployment with other root keys and `generation_number`.
/// Returns the names of its first slices afterwards, those of its own deployment, and those of the other.
fn start_on_foreign_table(generation_number: u32) -> [Vec<String>; 3] {
    let [(mut cluster, worker), (other, _)] = [(20, 1), (21, generation_number)].map(|(seed, number)| {
        let mut spec = create_spec();
        (spec.settings.worker_lane_bytes, spec.generation.number) = (55_000, number);
        let (mut cluster, node) = (Cluster::start(&spec, seed), NodeId::new(Operator::A, Role::Worker, 0));
        let worker = add_server(&mut cluster.world, &cluster.deployment, node, ServerSetup::start_worker);
        cluster.start_hosts(&[worker]);
        cluster.wait_until("the worker has a table", |cluster| !cluster.list_file_names(worker, ".slice0").is_empty());
        (cluster, worker)
    });
    let mut image = other.world.get_disk(worker).get_image();
    image.remove("owner").unwrap();
    let own_names = cluster.list_file_names(worker, ".slice0");
    cluster.crash_hosts(&[worker]);
    cluster.world.get_disk(worker).restore_image(&image);
    cluster.start_hosts(&[worker]);
    cluster.run_for(TIMEOUT);
    let [actual, foreign_names] = [cluster, other].map(|cluster| cluster.list_file_names(worker, ".slice0"));
    assert_ne!(own_names, foreign_names);
    [actual, own_names, foreign_names]
}

#[test]
fn worker_keeps_another_generations_table_of_a_release_without_owner_files() {
    let [actual, _, foreign_names] = start_on_foreign_table(2);
    assert_eq!(actual, foreign_names);
}

/// The limit of the threat model: without `owner`, such a table equals a damaged one of the worker's own deployment.
#[test]
fn worker_replaces_a_table_without_an_owner_file_that_differs_only_in_the_root_keys() {
    let [actual, own_names, _] = start_on_foreign_table(1);
    assert_eq!(actual, own_names);
}
