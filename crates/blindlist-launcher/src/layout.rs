//! The files of a cluster directory.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use blindlist_api::ProcessName;
use blindlist_deploy::config::replace_toml;
use serde::{Deserialize, Serialize};

use crate::ClusterError;
use crate::error::wrap_file_error;

pub(crate) const FORMAT_VERSION: u32 = 1;
/// A directory that exists while a cluster is being created.
const CREATION_MARKER: &str = "cluster.incomplete";
/// The path from a process's configuration file to the cluster directory.
const ROOT_FROM_CONFIG: &str = "../..";

/// The contents of `cluster.toml`. It is written last, so its presence marks a complete directory.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ClusterFile {
    pub format_version: u32,
    /// The Unix time of creation, which is also the issue time of the first version.
    pub creation_time: u64,
    /// Set if each host derives the seed file from this count.
    pub synthetic_count: Option<u64>,
    #[serde(default)]
    pub synthetic_details: crate::synthetic::DetailSizes,
    pub processes: Vec<ProcessEntry>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ProcessEntry {
    pub name: ProcessName,
    /// Absent in a cluster on loopback.
    pub host: Option<String>,
    /// The UDP sockets; a frontend's public socket is first.
    pub addresses: Vec<SocketAddr>,
    pub management_address: SocketAddr,
}

/// Maps each file of a cluster directory to its path.
#[derive(Clone, Debug)]
pub(crate) struct ClusterLayout {
    pub root: PathBuf,
}

impl ClusterLayout {
    /// Returns the layout whose paths are those to write into a process's configuration file.
    pub fn new_relative() -> Self {
        Self { root: ROOT_FROM_CONFIG.into() }
    }

    /// Returns everything that belongs to a cluster other than its logs. Other files may share the directory.
    fn list_owned_paths(&self) -> [PathBuf; 9] {
        let names = [
            "cluster.toml",
            "first-version.seed",
            "public",
            "nodes",
            "roots",
            "data",
            "filters",
            "run",
            CREATION_MARKER,
        ];
        names.map(|name| self.root.join(name))
    }

    /// Locks the directory for as long as the result lives, and removes what a killed creation left behind.
    pub fn begin_creation(&self) -> Result<File, ClusterError> {
        let lock = fs::create_dir_all(&self.root).and_then(|()| File::open(&self.root));
        let lock = lock.and_then(|file| file.lock().map(|()| file)).map_err(wrap_file_error("create", &self.root))?;
        let marker = self.root.join(CREATION_MARKER);
        if marker.exists() && !self.get_cluster_file().exists() {
            self.remove_files();
        }
        if let Some(path) = self.list_owned_paths().iter().find(|path| path.symlink_metadata().is_ok()) {
            return Err(ClusterError::InvalidRequest(format!("cannot create a cluster: {} exists", path.display())));
        }
        fs::create_dir(&marker).map_err(wrap_file_error("create", &marker))?;
        Ok(lock)
    }

    /// Makes `cluster.toml` appear whole.
    pub fn finish_creation(&self, file: &ClusterFile) -> Result<(), ClusterError> {
        let (marker, path) = (self.root.join(CREATION_MARKER), self.get_cluster_file());
        // The creation has moved files into it.
        let public = self.root.join("public");
        File::open(&public).and_then(|directory| directory.sync_all()).map_err(wrap_file_error("write", &public))?;
        replace_toml(&path, file)?;
        fs::remove_dir_all(marker)
            .and_then(|()| File::open(&self.root)?.sync_all())
            .map_err(wrap_file_error("write", &path))
    }

    /// Undoes a failed creation as far as possible. The caller reports the error of the creation.
    pub fn remove_files(&self) {
        for path in self.list_owned_paths() {
            let _ = fs::remove_file(&path).or_else(|_| fs::remove_dir_all(&path));
        }
    }

    /// Returns the temporary site directory of a creation.
    pub fn get_site_directory(&self) -> PathBuf {
        self.root.join(CREATION_MARKER).join("site")
    }

    pub fn get_seed_file(&self) -> PathBuf {
        self.root.join("first-version.seed")
    }

    /// The marker is outside the node's data directory, so that a wiped node is not seeded again.
    pub fn get_seed_marker(&self, name: ProcessName) -> PathBuf {
        self.get_data_directory(name).with_extension("seeded")
    }

    pub fn get_root_key_file(&self, party: blindlist_protocol::Party) -> PathBuf {
        self.root.join(format!("roots/{party}.toml"))
    }

    pub fn get_cluster_file(&self) -> PathBuf {
        self.root.join("cluster.toml")
    }

    pub fn get_public_file(&self, stem: &str) -> PathBuf {
        self.root.join(format!("public/{stem}.toml"))
    }

    pub fn get_config_file(&self, name: ProcessName) -> PathBuf {
        self.root.join(format!("nodes/{name}/config.toml"))
    }

    pub fn get_data_root(&self) -> PathBuf {
        self.root.join("data")
    }

    pub fn get_data_directory(&self, name: ProcessName) -> PathBuf {
        self.get_data_root().join(name.to_string())
    }

    pub fn get_filter_directory(&self) -> PathBuf {
        self.root.join("filters")
    }

    pub fn get_log_file(&self, name: ProcessName) -> PathBuf {
        self.root.join(format!("logs/{name}.log"))
    }

    pub fn get_run_directory(&self) -> PathBuf {
        self.root.join("run")
    }

    pub fn get_run_file(&self, name: ProcessName, extension: &str) -> PathBuf {
        self.get_run_directory().join(Path::new(&name.to_string()).with_extension(extension))
    }
}
