//! The restore of a cluster, whose directory has all three root keys.

use std::io;

use blindlist_deploy::site::RootKey;
use blindlist_deploy::{StoredHistory, create_restore_declaration};
use blindlist_protocol::{HistoryCertificate, Party, RestoreDeclaration, Role};
use blindlist_runtime::{Disk, FileDisk, read_clock};
use blindlist_server::{SEED_FILE_NAME, verify_seed_file, write_next_history};

use super::LocalCluster;
use crate::ClusterError;
use crate::error::wrap_file_error;

impl LocalCluster {
    /// Declares the restore of the version in `seed_file`, and gives that to the stopped stores and publishers.
    pub fn restore_version(
        &self,
        seed_file: &[u8],
        discards_later_versions: bool,
    ) -> Result<RestoreDeclaration, ClusterError> {
        let nodes = self.iter_entries().filter_map(|entry| entry.name.get_node());
        let (mut disks, mut histories) = (Vec::new(), Vec::new());
        let trust = self.get_store_directories(None)?.trust;
        for node in nodes.filter(|node| matches!(node.role, Role::Store | Role::Publisher)) {
            let directory = self.get_data_directory(node);
            // The lock keeps the node from starting until it has both files.
            let disk = FileDisk::open(&directory).map_err(|error| match error.kind() {
                io::ErrorKind::WouldBlock => ClusterError::InvalidRequest(format!("{node} is running; stop it first")),
                _ => wrap_file_error("open", &directory)(error),
            })?;
            histories.push((node, Some(StoredHistory::read(&directory, &trust)?)));
            disks.push((disk, directory));
        }
        let create_error =
            |error: &dyn std::error::Error| ClusterError::InvalidRequest(format!("cannot restore: {error}"));
        let base =
            verify_seed_file(&trust, seed_file, read_clock().unix_seconds).map_err(|error| create_error(&error))?;
        let [a, b, publisher] = Party::ALL.map(|party| RootKey::read(&self.layout.get_root_key_file(party)));
        let keys = [a?, b?, publisher?];
        let base_serial = u16::try_from(base.get_history_serial()).unwrap_or(u16::MAX);
        let last_serial = keys
            .iter()
            .try_fold(base_serial, |serial, key| key.read_restore_serial().map(|other| other.max(serial)))?;
        let declaration =
            create_restore_declaration(&trust, base.compute_id(), last_serial, &histories, discards_later_versions)?;
        let [a, b, publisher] = keys.map(|key| key.sign_restore(declaration));
        let certificate = HistoryCertificate::new([a?, b?, publisher?]).expect("all keys have signed one declaration");
        certificate.verify(&trust.to_historical()).map_err(|error| create_error(&error))?;
        for ((disk, directory), (node, _)) in disks.iter().zip(histories) {
            let written =
                disk.save_file(SEED_FILE_NAME, &[seed_file]).and_then(|()| write_next_history(disk, &certificate));
            written.map_err(wrap_file_error("write to", directory))?;
            self.mark_seeded(node.into())?;
        }
        Ok(declaration)
    }
}
