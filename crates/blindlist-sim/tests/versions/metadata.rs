//! The publisher's metadata travels with the versions.

use std::sync::{Arc, OnceLock};

use blindlist_protocol::Digest;
use blindlist_runtime::Disk;
use blindlist_server::{Edit, Planner, Publisher, Query, Request, RequestMode, read_saved_version};
use blindlist_table::write_metadata_entry;

use crate::cluster::{A, Cluster, PUBLISHER, SECOND, STORES, create_spec, create_upserts};

fn run_request(cluster: &mut Cluster, mode: RequestMode, planner: Planner) -> u64 {
    let submit = |publisher: &mut Publisher, _| publisher.submit_request(Request { planner, mode });
    cluster.world.with_node(PUBLISHER, submit).unwrap();
    cluster.wait_for_outcome(PUBLISHER).unwrap().version
}

fn set_value(cluster: &mut Cluster, key: u8, value: &[u8]) {
    let mut edit = Edit::default();
    write_metadata_entry(&mut edit.metadata_changes, &[key; 32], value);
    let version = run_request(cluster, RequestMode::Write, Box::new(|_, _| Ok(edit)));
    cluster.record_confirmation(version, Vec::new());
}

fn get_values(cluster: &mut Cluster) -> [Vec<u8>; 2] {
    let values = Arc::new(OnceLock::new());
    let output = Arc::clone(&values);
    let query: Query = Box::new(move |_, _, metadata| {
        output.get_or_init(|| [1, 2].map(|key| metadata.get_value(&[key; 32]).unwrap_or_default().to_vec()));
    });
    cluster.world.with_node(PUBLISHER, |publisher: &mut Publisher, _| publisher.submit_query(query)).unwrap();
    run_request(cluster, RequestMode::DryRun, Box::new(|_, _| Ok(Edit::default())));
    values.get().unwrap().clone()
}

#[test]
fn empty_publisher_recovers_the_metadata_from_a_snapshot_and_deltas() {
    let mut cluster = Cluster::new(&create_spec(), 1);
    (0..=PUBLISHER).for_each(|host| cluster.world.start_host(host));
    set_value(&mut cluster, 1, b"in version 1");
    // Large enough for a snapshot.
    cluster.publish(create_upserts(0..1000, &"x".repeat(100)));
    cluster.run_for(SECOND);
    assert!(cluster.list_file_names(A[1], ".snapshot").iter().any(|name| name.starts_with("0000000002")));
    set_value(&mut cluster, 2, b"in a delta");
    cluster.wipe_hosts(&[A[0], PUBLISHER]);
    assert_eq!(get_values(&mut cluster), [&b"in version 1"[..], b"in a delta"]);

    set_value(&mut cluster, 1, b"");
    set_value(&mut cluster, 2, b"");
    let number = cluster.publish_versions(1);
    cluster.restart_hosts(&[A[1], PUBLISHER]);
    assert_eq!(get_values(&mut cluster), [b""; 2]);
    cluster.wait_for_stores(&STORES, number);
    cluster.check_history(&[A[1]]);
}

#[test]
fn file_with_altered_metadata_and_a_valid_checksum_is_refused() {
    let mut cluster = Cluster::new(&create_spec(), 2);
    (0..=PUBLISHER).for_each(|host| cluster.world.start_host(host));
    set_value(&mut cluster, 1, b"original");
    set_value(&mut cluster, 2, b"original");
    cluster.wait_for_stores(&STORES, 2);
    for (extension, expected) in [(".snapshot", "the metadata of version 1"), (".delta", "the delta of version 2")] {
        let (disk, name) = (cluster.copy_durable_disk(A[0]), cluster.list_file_names(A[0], extension).remove(0));
        let mut bytes = disk.read_file(&name).unwrap();
        let offset = bytes.windows(8).position(|window| window == b"original").unwrap();
        bytes[offset] ^= 1;
        let contents = &bytes[..bytes.len() - 32];
        disk.save_file(&name, &[contents, &Digest::compute(contents).0]).unwrap();
        let error = read_saved_version(&disk, &cluster.trust, Some(2)).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}
