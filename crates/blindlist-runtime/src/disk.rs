//! A node's data directory.

use std::io;
use std::sync::Arc;

use crate::file_replacement::replace_atomically;

/// Immutable shared bytes.
pub type Bytes = Arc<dyn AsRef<[u8]> + Send + Sync>;

/// One flat directory. Calls block, so they belong in jobs or in a node's constructor.
pub trait Disk: Send + Sync {
    /// Returns the file names in ascending order.
    fn list_files(&self) -> io::Result<Vec<String>>;

    /// Returns the contents of the file `name`.
    fn read_file(&self, name: &str) -> io::Result<Vec<u8>>;

    /// Creates or truncates the file `name` and writes the concatenation of `parts`, without syncing.
    fn write_file(&self, name: &str, parts: &[&[u8]]) -> io::Result<()>;

    /// Makes the contents of the file `name` durable.
    fn sync_file(&self, name: &str) -> io::Result<()>;

    /// Writes the file `name` like [`write_file`](Self::write_file) and makes its contents durable.
    fn write_synced_file(&self, name: &str, parts: &[&[u8]]) -> io::Result<()> {
        self.write_file(name, parts).and_then(|()| self.sync_file(name))
    }

    /// Renames `from` to `to`, replacing it.
    fn rename_file(&self, from: &str, to: &str) -> io::Result<()>;

    /// Durably moves the files `names` into `subdirectory`, which it creates and the other methods ignore.
    fn move_files(&self, names: &[String], subdirectory: &str) -> io::Result<()> {
        names.iter().try_for_each(|name| self.rename_file(name, &format!("{subdirectory}/{name}")))?;
        self.sync_directory()
    }

    /// Removes the file `name`.
    fn remove_file(&self, name: &str) -> io::Result<()>;

    /// Makes creations, renames and removals durable.
    fn sync_directory(&self) -> io::Result<()>;

    /// Replaces the file `name` atomically and durably with the concatenation of `parts`.
    fn save_file(&self, name: &str, parts: &[&[u8]]) -> io::Result<()> {
        let temporary_name = format!("{name}.tmp");
        replace_atomically(
            || self.write_synced_file(&temporary_name, parts),
            || self.rename_file(&temporary_name, name),
            || self.remove_file(&temporary_name),
            || self.sync_directory(),
        )
    }
}
