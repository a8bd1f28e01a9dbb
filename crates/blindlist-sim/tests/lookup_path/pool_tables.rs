//! The table of a pool's worker through versions, reseeds and restarts.

use blindlist_protocol::{Operator, Profile, Role};
use blindlist_runtime::Disk;
use blindlist_runtime::simulation::{Crash, HostId};
use blindlist_server::{Worker, WorkerReport};

use crate::cluster::{Cluster, SECOND, create_spec};
use crate::count_failed_slots;

/// Returns a cluster with three workers in each pool, and the first of them.
fn start_pool(seed: u64) -> (Cluster, HostId) {
    let mut spec = create_spec(Profile::Small, 200, 1, 4);
    (spec.generation.max_records, spec.settings.pool_workers) = (10_000, 3);
    (spec.settings.data_shards, spec.settings.parity_shards, spec.settings.row_ranges) = (1, 0, 2);
    let mut cluster = Cluster::start(&spec, seed);
    cluster.add_clients(1);
    cluster.wait_until_ready(1, 10 * SECOND);
    cluster.world.run_for(2 * SECOND);
    let host = cluster.get_host(Operator::A, Role::Worker, 0);
    (cluster, host)
}

fn get_report(cluster: &mut Cluster, host: HostId) -> WorkerReport {
    cluster.world.with_node(host, |worker: &mut Worker, now| worker.get_status(now)).unwrap()
}

fn list_files(cluster: &Cluster, host: HostId, kind: &str) -> Vec<String> {
    cluster.world.get_disk(host).list_files().unwrap().into_iter().filter(|name| name.contains(kind)).collect()
}

#[test]
fn versions_cost_no_slot_and_only_patches_are_written() {
    let (mut cluster, host) = start_pool(1);
    let (failed_count, slice_files) = (count_failed_slots(&cluster), list_files(&cluster, host, ".slice"));
    for _ in 0..6 {
        cluster.publish_version();
        cluster.run_checks(15, SECOND);
    }
    let results = cluster.collect_results(SECOND);
    assert_eq!((results.answer_count, results.newest_version, count_failed_slots(&cluster)), (90, 7, failed_count));
    assert_eq!((slice_files.len(), list_files(&cluster, host, ".slice")), (4, slice_files));
    let patch_files = list_files(&cluster, host, ".patches");
    assert!((5..=6).contains(&patch_files.len()), "{patch_files:?}");
}

#[test]
fn worker_that_missed_versions_catches_up_by_patches() {
    let (mut cluster, host) = start_pool(2);
    cluster.publish_version();
    cluster.world.run_for(11 * SECOND);
    cluster.world.crash_host(host, Crash::PowerLoss);
    (0..10).for_each(|_| cluster.publish_version());
    // A worker rejects these slices, so only patches can help it.
    cluster.history.borrow_mut().corrupted_workers.insert(0);
    cluster.world.start_host(host);
    cluster.world.run_for(4 * SECOND);
    let report = get_report(&mut cluster, host);
    assert_eq!((report.held_versions, report.is_caught_up), ((5..=12).collect(), true));
}

#[test]
fn downloaded_slice_that_contradicts_the_manifest_is_never_served() {
    let (mut cluster, host) = start_pool(3);
    cluster.history.borrow_mut().corrupted_workers.insert(0);
    cluster.world.crash_host(host, Crash::Kill);
    cluster.world.get_disk(host).wipe();
    cluster.world.start_host(host);
    assert!(!cluster.world.run_until(30 * SECOND, |world| {
        world.with_node(host, |worker: &mut Worker, now| !worker.get_status(now).held_versions.is_empty()).unwrap()
    }));
}

#[test]
fn reseeds_cost_no_slot_and_leave_at_most_two_tables() {
    let (mut cluster, host) = start_pool(4);
    let failed_count = count_failed_slots(&cluster);
    for number in 2..=4 {
        cluster.history.borrow_mut().seed = [number as u8; 32];
        cluster.publish_version();
        cluster.run_checks(20, SECOND);
        assert_eq!(get_report(&mut cluster, host).held_versions, [number - 1, number]);
    }
    let results = cluster.collect_results(30 * SECOND);
    assert_eq!((results.answer_count, results.newest_version, count_failed_slots(&cluster)), (60, 4, failed_count));
    let mut files = list_files(&cluster, host, "");
    assert_eq!(files.pop().unwrap(), "owner");
    assert!(files.len() == 4 && files.iter().all(|name| name.starts_with("0000000004-")), "{files:?}");
}
