//! The first version, which reaches the stores, the publisher and the workers of pools as a seed file.

use std::fs;
use std::path::Path;

use blindlist_api::{ApiError, ProcessName};
use blindlist_deploy::config::NodeFile;
use blindlist_deploy::durable_file::{PUBLIC_MODE, link_file, replace_file};
use blindlist_protocol::{NodeId, Role, Trust};
use blindlist_runtime::SeededRandom;
use blindlist_server::{Edit, SEED_FILE_NAME, create_seed_file};
use blindlist_sources::encode_domain_list_metadata;
use blindlist_table::Change;

use super::LocalCluster;
use crate::ClusterError;
use crate::error::wrap_file_error;

impl LocalCluster {
    /// Writes the seed file of `contents` to `path`. It depends on nothing else but the cluster directory.
    pub(super) fn write_seed_file(&self, contents: Edit, path: &Path) -> Result<(), ClusterError> {
        let publisher = NodeFile::load(&self.get_config_path(NodeId::new_publisher(0)))?;
        let (trust, time) = (Trust::new(&publisher.config.trust)?, self.file.creation_time);
        let bytes = create_seed_file(&trust, &publisher.secret, 1, contents, &mut SeededRandom::new(time), time)
            .map_err(|error| ApiError::Refused(error.to_string()))?;
        replace_file(path, &bytes, PUBLIC_MODE).map_err(wrap_file_error("write", path))
    }

    fn imports_seed_file(&self, name: ProcessName) -> bool {
        // Also with an invalid file, so that the seed file is kept until that is repaired.
        let is_replica = name.has_role(Role::Store) || name.has_role(Role::Publisher);
        is_replica || NodeFile::load(&self.get_config_path(name)).is_ok_and(|node| node.imports_seed_file())
    }

    /// Records that `name` must not get the seed file of the first version.
    pub(super) fn mark_seeded(&self, name: ProcessName) -> Result<(), ClusterError> {
        let marker = self.layout.get_seed_marker(name);
        replace_file(&marker, &[], PUBLIC_MODE).map_err(wrap_file_error("write", &marker))
    }

    /// Puts the seed file into the data directory of each of `names` that starts for the first time.
    pub(super) fn seed_processes(&self, names: &[ProcessName]) -> Result<(), ClusterError> {
        let needs_seed =
            |name: &ProcessName| !self.layout.get_seed_marker(*name).exists() && self.imports_seed_file(*name);
        let names: Vec<_> = names.iter().copied().filter(needs_seed).collect();
        if names.is_empty() {
            return Ok(());
        }
        let source = match self.file.synthetic_count {
            Some(count) => {
                let path = self.layout.get_data_root().join(SEED_FILE_NAME);
                let changes: Vec<_> =
                    (0..count).map(|index| Change::Upsert(self.file.synthetic_details.create_record(index))).collect();
                self.write_seed_file(
                    Edit { metadata_changes: encode_domain_list_metadata(), ..changes.into() },
                    &path,
                )?;
                path
            }
            None => self.layout.get_seed_file(),
        };
        for name in names {
            let path = self.get_data_directory(name).join(SEED_FILE_NAME);
            // Without the file, which a copy of the directory may omit, the node catches up over its links.
            if source.exists() {
                link_file(&source, &path).map_err(wrap_file_error("write", &path))?;
                if let Ok(file) = NodeFile::read(&self.get_config_path(name)) {
                    file.remove_new_list_marker()?;
                }
            }
            self.mark_seeded(name)?;
        }
        if self.file.synthetic_count.is_some() || !self.file.processes.iter().any(|entry| needs_seed(&entry.name)) {
            // It only occupies space from here on.
            let _ = fs::remove_file(source);
        }
        Ok(())
    }
}
