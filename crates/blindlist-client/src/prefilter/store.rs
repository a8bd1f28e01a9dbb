//! What a client keeps outside its memory. It is all public data: never a result, and never freshness.

use std::io::Cursor;
use std::sync::Arc;

use blindlist_protocol::{FileId, KeyStatement, Party, Signed, Trust};

use super::{ClockSkew, SnapshotOutput, StorageFault, VersionedFilter};

/// Calls block, so the link thread makes none. Whatever is loaded must be verified.
pub(crate) trait ClientStore: Send + Sync {
    /// Returns an output at position 0. That for a `download` may hold the bytes of an earlier attempt.
    fn create_snapshot(&self, download: Option<FileId>) -> Box<dyn SnapshotOutput>;

    /// Returns the bytes that an earlier attempt has stored of `download`.
    fn get_partial_size(&self, _download: FileId) -> u64 {
        0
    }

    fn remove_partial_snapshots(&self) {}

    /// Writes each key statement again whose file is missing or outdated. Returns whether all are stored.
    fn write_missing_documents(&self) -> bool {
        true
    }

    fn save_clock_skew(&self, _skew: &ClockSkew) {}

    fn load_clock_skew(&self) -> Option<ClockSkew> {
        None
    }

    /// Stores the Unix second at which the bytes of failed downloads no longer count.
    fn save_waste_drain_time(&self, _unix_seconds: u64) {}

    fn load_waste_drain_time(&self) -> Option<u64> {
        None
    }

    /// Makes `filter` the prefilter of the next start.
    fn save_filter(&self, _filter: &VersionedFilter) -> Result<(), StorageFault> {
        Ok(())
    }

    fn save_key_statement(&self, _statement: &Signed<KeyStatement>) {}

    fn load_key_statement(&self, _party: Party) -> Option<Signed<KeyStatement>> {
        None
    }

    /// Returns a copy of `configured` with the stored key statements that are valid and extend its own.
    fn load_trust(&self, configured: &Trust) -> Arc<Trust> {
        let trust = configured.fork();
        for statement in Party::ALL.into_iter().filter_map(|party| self.load_key_statement(party)) {
            if let Err(error) = trust.add_key_statement(&statement) {
                tracing::warn!("ignored a stored key statement: {error}");
            }
        }
        Arc::new(trust)
    }
}

/// Keeps snapshots on the heap, and nothing beyond the life of the client.
pub(crate) struct MemoryStore;

impl ClientStore for MemoryStore {
    fn create_snapshot(&self, _: Option<FileId>) -> Box<dyn SnapshotOutput> {
        Box::new(Cursor::new(Vec::new()))
    }
}
