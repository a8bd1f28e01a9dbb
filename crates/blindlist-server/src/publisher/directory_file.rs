//! Keeps the operators' directories in the directory of the static prefilter files.

use std::io;
use std::time::Duration;

use blindlist_protocol::{Delegated, Directory, NodeConfig, NodeSecret, PublishedDirectories, Signed, encode};
use blindlist_runtime::{Now, Task, Time};

use super::filter_files::FilterFiles;
use crate::replica::Replica;

/// The file is compared this often, which repairs it and adds new key statements.
const CHECK_INTERVAL: Duration = Duration::from_secs(60);

pub(super) struct DirectoryFile {
    directories: Option<[Signed<Directory>; 2]>,
    check_time: Time,
    write: Option<Task<io::Result<()>>>,
}

impl DirectoryFile {
    pub fn new(config: &NodeConfig) -> Self {
        Self { directories: config.operator_directories.clone(), check_time: Time(0), write: None }
    }

    pub fn set_directories(&mut self, config: &NodeConfig) {
        (self.directories, self.check_time) = (config.operator_directories.clone(), Time(0));
    }

    /// Writes the file if it differs, once `files` has found its directory usable.
    pub fn update_file(&mut self, files: &FilterFiles, replica: &mut Replica, secret: &NodeSecret, now: Now) {
        if let Some(result) = self.write.as_ref().and_then(Task::take_result) {
            result.unwrap_or_else(|error| replica.jobs_mut().report_disk_error(&error));
            self.write = None;
        }
        let is_due = self.write.is_none() && now.time >= self.check_time && files.written_version > 0;
        let Some(directories) = self.directories.as_ref().filter(|_| is_due && !files.is_unusable).cloned() else {
            return;
        };
        let (trust, secret) = (replica.trust().clone(), secret.clone());
        self.check_time = now.time + CHECK_INTERVAL;
        self.write = Some(files.spawn_disk_job(replica, move |disk| {
            let signed = Delegated::sign(PublishedDirectories::new(&directories, &trust), &secret);
            if let Err(error) = signed.verify_directories(&trust, now.unix_seconds) {
                tracing::warn!("the operators' directories are not published: {error}");
                return Ok(());
            }
            let contents = encode(&signed);
            let is_current = disk.read_file(PublishedDirectories::NAME).is_ok_and(|stored| stored == contents);
            if is_current { Ok(()) } else { disk.save_file(PublishedDirectories::NAME, &[&contents]) }
        }));
    }
}
