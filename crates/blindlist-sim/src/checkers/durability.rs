//! P3: a saved version is durable at both operators from the moment it is saved, and stays so.

use std::collections::BTreeSet;

use blindlist_protocol::{Digest, Operator, Role, STORE_QUORUM, SavedVersion};
use blindlist_runtime::simulation::{HostId, SimulatedDisk};
use blindlist_server::{list_saved_versions, read_saved_version};

use crate::Cluster;
use crate::ledger::{Ledger, copy_list};

/// Returns the delta and snapshot files that have a valid checksum and would survive a power loss right now.
pub(crate) fn list_durable_copies(disk: &SimulatedDisk) -> BTreeSet<String> {
    let has_valid_checksum = |contents: &[u8]| {
        contents.split_last_chunk().is_some_and(|(body, checksum)| Digest::compute(body).0 == *checksum)
    };
    let (mut durable, written) = (disk.get_durable_image(), disk.get_image());
    durable.retain(|name, contents| {
        (name.ends_with(".delta") || name.ends_with(".snapshot"))
            && written.get(name) == Some(contents)
            && has_valid_checksum(contents)
    });
    durable.into_keys().collect()
}

/// Checks that a quorum of the stores of `operator` made `version` durable before it was saved.
///
/// A receipt can complete a certificate elsewhere after its signer's disk is lost. So a store without a copy counts
/// only if `was_destroyed` holds: an injected fault destroyed its durable, intact file of this version.
pub(crate) fn check_durable_copies(
    cluster: &Cluster,
    operator: Operator,
    version: &SavedVersion,
    was_destroyed: impl Fn(HostId, &str) -> bool,
) -> Result<(), String> {
    // The file names in a store's data directory.
    let stem = format!("{:010}-{:016x}", version.id().number, u64::from_be_bytes(version.id().get_key()));
    let names = [format!("{stem}.delta"), format!("{stem}.snapshot")];
    let has_stored_copy = |&host: &HostId| {
        let copies = list_durable_copies(cluster.world.get_disk(host));
        names.iter().any(|name| copies.contains(name) || was_destroyed(host, name))
    };
    let copy_count = cluster.list_nodes(operator, Role::Store).into_iter().filter(has_stored_copy).count();
    if copy_count < STORE_QUORUM {
        let number = version.id().number;
        return Err(format!("version {number} is saved, but durable at {copy_count} stores of operator {operator}"));
    }
    Ok(())
}

/// Checks that after a power loss of every store, each operator could export `newest_number` and its ancestors.
///
/// It compares the ID of each with the ledger, and the contents of `sample_number`.
pub(crate) fn check_stored_history(
    cluster: &Cluster,
    ledger: &Ledger,
    newest_number: u64,
    sample_number: u64,
) -> Result<(), String> {
    let trust = &cluster.environment.trust;
    for operator in Operator::BOTH {
        let mut missing: BTreeSet<u64> = ledger.list_retained_numbers(newest_number).into_iter().collect();
        for host in cluster.list_nodes(operator, Role::Store) {
            let (name, disk) = (cluster.get_name(host), SimulatedDisk::default());
            disk.restore_image(&cluster.world.get_disk(host).get_durable_image());
            for version in list_saved_versions(&disk, trust).map_err(|error| format!("{name}: {error}"))? {
                let number = version.id().number;
                if ledger.get_version(number).is_some_and(|expected| *expected != version) {
                    return Err(format!("{name} holds a second saved version with number {number}"));
                }
                let is_readable = || {
                    let result = read_saved_version(&disk, trust, Some(number));
                    result.is_ok_and(|(_, table)| ledger.get_list(number) == Some(&copy_list(&table)))
                };
                if missing.contains(&number) && (number != sample_number || is_readable()) {
                    missing.remove(&number);
                }
            }
        }
        if !missing.is_empty() {
            return Err(format!("no store of operator {operator} can export the saved versions {missing:?}"));
        }
    }
    Ok(())
}
