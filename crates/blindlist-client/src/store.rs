//! What a client keeps outside its memory. It is all public data: never a result, and never freshness.

use std::io::{self, Cursor, Seek, Write};
use std::sync::Arc;

use blindlist_protocol::{Digest, Directory, Operator, Signed};
use blindlist_table::SharedBytes;

use crate::prefilter::VersionedFilter;

/// The encoding of a whole prefilter, not yet verified.
pub(crate) struct Snapshot {
    /// Names the snapshot in its store. It is 0 if the snapshot ends with the process.
    pub id: u64,
    pub bytes: SharedBytes,
}

pub(crate) trait SnapshotOutput: Write + Seek {}

impl<T: Write + Seek> SnapshotOutput for T {}

/// Writes a snapshot.
pub(crate) type WriteSnapshot<'a> = &'a mut dyn FnMut(&mut dyn SnapshotOutput) -> io::Result<()>;

/// Calls block, so the link thread makes none. Whatever is loaded must be verified.
pub(crate) trait ClientStore: Send + Sync {
    /// Returns what `write` writes.
    ///
    /// A download has the digest of its prefilter as `resume_key`. If `write` fails, the next call with that key may
    /// find the output positioned after what was written.
    fn create_snapshot(&self, resume_key: Option<Digest>, write: WriteSnapshot<'_>) -> io::Result<Snapshot>;

    /// Makes `filter` the prefilter of the next start.
    fn save_filter(&self, _filter: &VersionedFilter) {}

    fn save_directory(&self, _operator: Operator, _directory: &Signed<Directory>) {}

    fn load_directory(&self, _operator: Operator) -> Option<Signed<Directory>> {
        None
    }
}

/// Keeps snapshots on the heap, and nothing beyond the life of the client.
pub(crate) struct MemoryStore;

impl ClientStore for MemoryStore {
    fn create_snapshot(&self, _: Option<Digest>, write: WriteSnapshot<'_>) -> io::Result<Snapshot> {
        let mut output = Cursor::new(Vec::new());
        write(&mut output)?;
        Ok(Snapshot { id: 0, bytes: Arc::new(output.into_inner().into_boxed_slice()) })
    }
}
