//! The publisher's API and seed files.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use blindlist_protocol::NodeId;
use blindlist_runtime::simulation::START_UNIX_SECONDS;
use blindlist_runtime::{Disk, SeededRandom, Time};
use blindlist_server::*;
use blindlist_table::Change;

use crate::cluster::*;

#[test]
fn publications_are_saved_and_counted() {
    let mut cluster = Cluster::start(&create_spec(), 1);
    let mut changes = create_upserts(90..130, "second");
    changes.extend([0, 1, 5000].map(|index| Change::Delete(compute_hash(index))));
    let expected = Outcome { version: 2, added: 30, changed: 10, removed: 2, record_count: 128 };
    assert_eq!(cluster.publish(changes), expected);
    cluster.publish_versions(3);
    cluster.check_history(&STORES);
    assert_eq!(cluster.list_numbers(A[0]), [1, 2, 3, 4, 5]);
}

#[test]
fn seed_file_becomes_version_1_without_a_transfer() {
    let mut spec = create_spec();
    // The lanes would need about two minutes for the snapshot.
    spec.replication_lane_bytes = 256;
    let mut cluster = Cluster::new(&spec, 2);
    let changes = create_upserts(0..2000, &"x".repeat(200));
    let secret = cluster.deployment.borrow().secrets[&NodeId::new_publisher(0)].clone();
    let seed =
        create_seed_file(&cluster.trust, &secret, 1, changes.clone(), &mut SeededRandom::new(0), START_UNIX_SECONDS);
    let seed = seed.unwrap();
    (0..=PUBLISHER).for_each(|host| cluster.world.get_disk(host).save_file(SEED_FILE_NAME, &[&seed]).unwrap());
    cluster.start_hosts(&STORES);
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster.get_newest_number(), 0, "a seed file is not saved before a publisher proposes it");
    cluster.start_hosts(&[PUBLISHER]);
    assert!(cluster.run_until(2 * SECOND, |cluster| cluster.get_newest_number() == 1));
    cluster.record_confirmation(1, changes);
    cluster.publish(create_upserts(0..1, "changed"));
    cluster.check_history(&STORES);
    assert!(cluster.world.get_disk(A[0]).read_file(SEED_FILE_NAME).is_err());
}

#[test]
fn exported_seed_file_starts_an_empty_store_and_publisher() {
    let mut cluster = Cluster::start(&create_spec(), 3);
    let number = cluster.publish_versions(3);
    cluster.wait_for_stores(&STORES, number);
    let seed = export_seed_file(&cluster.copy_durable_disk(B[0]), &cluster.trust, Some(3)).unwrap();
    cluster.crash_hosts(&[A[0], PUBLISHER]);
    for host in [A[0], PUBLISHER] {
        cluster.world.get_disk(host).wipe();
        cluster.world.get_disk(host).save_file(SEED_FILE_NAME, &[&seed]).unwrap();
        cluster.world.partition_both_ways(&[host], &STORES);
    }
    cluster.start_hosts(&[A[0], PUBLISHER]);
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_status(A[0]).unwrap().saved_version, Some(3));
    assert_eq!(cluster.get_publisher_status(PUBLISHER).unwrap().saved_version, Some(3));
    assert!(!cluster.is_caught_up(A[0]), "a seed file does not show that the store is current");
    cluster.world.heal_partitions();
    assert_eq!(cluster.publish_versions(1), number + 1);
    cluster.check_history(&STORES);
}

#[test]
fn damaged_or_foreign_seed_file_stops_the_node() {
    let (mut cluster, other) = (Cluster::new(&create_spec(), 4), Cluster::start(&create_spec(), 5));
    let foreign = export_seed_file(&other.copy_durable_disk(A[0]), &other.trust, None).unwrap();
    for (host, seed, expected) in [(A[0], &foreign[..], "other root keys"), (PUBLISHER, &foreign[1..], "checksum")] {
        cluster.world.get_disk(host).save_file(SEED_FILE_NAME, &[seed]).unwrap();
        cluster.start_hosts(&[host]);
        cluster.run_for(SECOND);
        assert!(cluster.world.get_exit_reason(host).unwrap().contains(expected));
        assert_eq!(cluster.world.get_disk(host).list_files().unwrap(), [SEED_FILE_NAME]);
    }
}

#[test]
fn dry_run_and_refused_input_change_nothing() {
    let mut cluster = Cluster::start(&create_spec(), 6);
    let changes = create_upserts(50..120, "first");
    cluster.submit(PUBLISHER, Publication { changes: changes.clone(), replace: true, dry_run: true });
    let counts = Outcome { version: 1, added: 20, changed: 0, removed: 50, record_count: 70 };
    assert_eq!(cluster.wait_for_outcome(PUBLISHER).unwrap(), counts);
    cluster.submit_changes(PUBLISHER, create_upserts(0..2001, "too many"));
    assert!(matches!(cluster.wait_for_outcome(PUBLISHER), Err(PublishError::Refused(_))));
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_newest_number(), 1);
    cluster.submit(PUBLISHER, Publication { changes: changes.clone(), replace: true, dry_run: false });
    assert_eq!(cluster.wait_for_outcome(PUBLISHER).unwrap(), Outcome { version: 2, ..counts });
    cluster.records.clear();
    cluster.record_confirmation(2, changes);
    cluster.check_history(&STORES);
}

#[test]
fn queue_is_bounded_and_keeps_its_order() {
    let mut cluster = Cluster::start(&create_spec(), 7);
    for index in 0..17 {
        cluster.submit_changes(PUBLISHER, create_upserts(0..1, &index.to_string()));
    }
    assert!(matches!(cluster.poll_outcome(PUBLISHER), Some(Err(PublishError::QueueFull { capacity: 16 }))));
    for index in 0..16 {
        assert_eq!(cluster.wait_for_outcome(PUBLISHER).unwrap().version, index + 2);
        cluster.record_confirmation(index + 2, create_upserts(0..1, &index.to_string()));
    }
    cluster.check_history(&[A[0]]);
}

#[test]
fn timer_issues_versions_and_the_minimum_interval_spaces_them() {
    let mut spec = create_spec();
    (spec.generation.min_version_interval_ms, spec.generation.publish_interval_ms) = (3000, 6000);
    let mut cluster = Cluster::start(&spec, 8);
    cluster.submit_changes(PUBLISHER, Vec::new());
    for (number, interval) in [(2, 3 * SECOND), (3, 6 * SECOND), (4, 6 * SECOND)] {
        let start_time = cluster.world.get_time();
        cluster.wait_until("the next version is saved", |cluster| cluster.get_newest_number() == number);
        let elapsed = cluster.world.get_time() - start_time;
        assert!((interval..interval + SECOND).contains(&elapsed), "version {number} took {elapsed:?}");
    }
    cluster.record_confirmation(4, Vec::new());
    cluster.check_history(&STORES);
}

#[test]
fn failed_insertion_reseeds_the_table() {
    let mut cluster = Cluster::start(&create_spec(), 9);
    let first = cluster.get_manifest(A[0], 1);
    let outcome = cluster.publish(create_colliding_upserts(&cluster.trust, &first));
    assert_eq!(outcome.record_count, 109);
    cluster.check_history(&STORES);
    assert_ne!(cluster.get_manifest(A[0], 2).seed, first.seed);
}

#[test]
fn traffic_is_constant_through_updates_and_recovery() {
    let mut cluster = Cluster::new(&create_spec(), 10);
    let ticks = Rc::new(RefCell::new(BTreeMap::<_, Vec<_>>::new()));
    let observed = Rc::clone(&ticks);
    cluster.world.set_send_observer(move |sent| {
        let shape = (sent.datagram_size, sent.bytes.len());
        observed.borrow_mut().entry((sent.source, sent.destination)).or_default().push((sent.host, sent.time, shape));
    });
    cluster.world.set_job_duration(A[1], SECOND..=SECOND);
    cluster = cluster.publish_first_version();
    cluster.publish(create_upserts(0..1000, "large"));
    cluster.wipe_hosts(&[B[0]]);
    cluster.check_history(&STORES);
    // Each store has links to 5 stores, the publisher, 6 workers and 2 frontends.
    assert_eq!(ticks.borrow().len(), 6 * 14 + 6);
    for ticks in ticks.borrow().values() {
        let (host, first_time, shape) = ticks[0];
        assert!(first_time.0 < 100_000_000 && ticks.iter().all(|tick| tick.2 == shape));
        let interval = ticks[1].1 - first_time;
        let is_irregular = |pair: &&[(_, Time, _)]| (pair[1].1 - pair[0].1).abs_diff(interval) > SECOND / 1000;
        assert!(ticks.windows(2).filter(is_irregular).count() <= usize::from(host == B[0]), "host {host}");
    }
}
