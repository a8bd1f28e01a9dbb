//! Restarts with current, old, empty, corrupt and full disks.

use crate::cluster::*;

#[test]
fn every_disk_of_one_operator_is_restored_with_its_history() {
    let mut cluster = Cluster::start(&create_spec(), 1);
    cluster.publish_versions(3);
    cluster.wipe_hosts(&A);
    cluster.restart_hosts(&B);
    assert!(!cluster.is_caught_up(A[0]) && cluster.get_publisher_status(PUBLISHER).unwrap().is_leader);
    cluster.publish_versions(1);
    cluster.check_history(&STORES);
}
