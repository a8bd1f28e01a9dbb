//! The encoding of a whole prefilter, in memory or in a file.

use std::io::{Cursor, Read, Seek, Write};
use std::sync::Arc;

use blindlist_table::SnapshotStorage;

/// The encoding of a whole prefilter, not yet verified.
pub(crate) struct Snapshot {
    /// Names the snapshot in its store. It is 0 if the store cannot keep the snapshot for the next start.
    pub id: u64,
    pub storage: Arc<dyn SnapshotStorage>,
}

/// A snapshot that is being written.
pub(crate) trait SnapshotOutput: Read + Write + Seek + Send {
    /// Returns the first `size` bytes as a snapshot.
    fn finish_snapshot(self: Box<Self>, size: u64) -> Snapshot;
}

impl SnapshotOutput for Cursor<Vec<u8>> {
    fn finish_snapshot(mut self: Box<Self>, size: u64) -> Snapshot {
        self.get_mut().truncate(size as usize);
        Snapshot { id: 0, storage: Arc::new(self.into_inner().into_boxed_slice()) }
    }
}
