//! A publisher's data directory, which only caches what the stores hold, so that a failed write stops no version.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use blindlist_runtime::{Disk, lock};

/// Keeps in memory each file that `disk` fails to save, until it is removed or a later attempt succeeds.
pub(super) struct CacheDisk {
    disk: Arc<dyn Disk>,
    unsaved_files: Mutex<BTreeMap<String, Vec<u8>>>,
    error_count: AtomicU64,
}

impl CacheDisk {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, unsaved_files: Mutex::default(), error_count: AtomicU64::new(0) }
    }

    pub fn get_error_count(&self) -> u64 {
        self.error_count.load(Ordering::Relaxed)
    }

    /// Saves the files in memory, oldest version first, until one fails. A gap would make later versions unreadable.
    fn save_unsaved_files(&self) {
        let mut files = lock(&self.unsaved_files);
        while let Some(file) = files.first_entry()
            && self.disk.save_file(file.key(), &[file.get()]).is_ok()
        {
            file.remove();
        }
    }
}

impl Disk for CacheDisk {
    fn save_file(&self, name: &str, parts: &[&[u8]]) -> io::Result<()> {
        lock(&self.unsaved_files).remove(name);
        if let Err(error) = self.disk.save_file(name, parts) {
            self.error_count.fetch_add(1, Ordering::Relaxed);
            tracing::warn!("the file {name} cannot be saved and stays in memory: {error}");
            lock(&self.unsaved_files).insert(name.to_owned(), parts.concat());
        } else {
            self.save_unsaved_files();
        }
        Ok(())
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        let mut names = BTreeSet::from_iter(self.disk.list_files()?);
        names.extend(lock(&self.unsaved_files).keys().cloned());
        Ok(names.into_iter().collect())
    }

    fn read_file(&self, name: &str) -> io::Result<Vec<u8>> {
        let unsaved = lock(&self.unsaved_files).get(name).cloned();
        unsaved.map_or_else(|| self.disk.read_file(name), Ok)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let was_unsaved = lock(&self.unsaved_files).remove(name).is_some();
        self.disk.remove_file(name).or_else(|error| if was_unsaved { Ok(()) } else { Err(error) })
    }

    fn write_file(&self, name: &str, parts: &[&[u8]]) -> io::Result<()> {
        self.disk.write_file(name, parts)
    }

    fn sync_file(&self, name: &str) -> io::Result<()> {
        self.disk.sync_file(name)
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.rename_file(from, to)
    }

    /// The files that are only in memory have copies in the stores, and are dropped.
    fn move_files(&self, names: &[String], subdirectory: &str) -> io::Result<()> {
        let is_on_disk = |name: &&String| lock(&self.unsaved_files).remove(*name).is_none();
        self.disk.move_files(&Vec::from_iter(names.iter().filter(is_on_disk).cloned()), subdirectory)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.disk.sync_directory()
    }
}
