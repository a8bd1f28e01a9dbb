//! The publisher's API and seed files.

use blindlist_protocol::NodeId;
use blindlist_runtime::simulation::START_UNIX_SECONDS;
use blindlist_runtime::{Disk, SeededRandom};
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
        create_seed_file(&cluster.trust, &secret, changes.clone(), &mut SeededRandom::new(0), START_UNIX_SECONDS);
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
