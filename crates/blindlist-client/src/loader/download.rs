//! Transfers of static files from one source. Nothing leaves this module before it has matched the signed pointer.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::{Read, Seek, SeekFrom, Write};
use std::ops::Range;

use blindlist_protocol::{Delegated, FileId, FilterPointer, Party, SnapshotChunks, SnapshotEntry, decode};
use blindlist_runtime::Now;
use serde::de::DeserializeOwned;

use crate::prefilter::{
    DownloadBudget, DownloadError, DownloadFault, FetchRequest, Fetcher, FilterContents, ResponseReader, Snapshot,
    SnapshotOutput, VersionedFilter,
};
use crate::shared::Shared;

const MAX_PARALLEL_REQUESTS: usize = 8;
const MAX_CACHED_INDEX_COUNT: usize = 16;
/// The bytes that may be in flight when the client abandons a response.
const MAX_WINDOW_SIZE: u64 = 6 << 20;

/// Verified files by their IDs.
type FileCache = BTreeMap<FileId, Vec<u8>>;

/// What the next attempt of a catch-up reuses. Mirrors have chosen it, so it must not reach another network.
#[derive(Default)]
pub(super) struct Progress {
    pub deltas: FileCache,
    /// Range indices and chunk lists.
    indices: FileCache,
    /// After a stall the link may be too slow for parallel requests.
    has_stalled: bool,
    /// Whether the last request for the snapshot cost bytes but yielded no chunk, so that the next asks for only one.
    is_probing: bool,
    /// The locations whose last range request was answered with the whole file.
    sources_without_ranges: BTreeSet<String>,
    /// The locations at which a request for a snapshot has cost bytes and failed.
    failed_sources: BTreeSet<String>,
    /// Whether the planned snapshot replaces a damaged delta.
    pub is_replacing_delta: bool,
    /// The chunk lists whose manifest did not verify, so that another snapshot is preferred.
    pub rejected_snapshots: BTreeSet<FileId>,
}

/// A snapshot whose first chunks have been verified.
pub(super) struct PartialSnapshot {
    pub file: FileId,
    output: Box<dyn SnapshotOutput>,
    pub chunk_count: usize,
}

impl PartialSnapshot {
    /// Keeps the intact chunks that an earlier run has stored.
    fn open(shared: &Shared, file: FileId, chunks: &[FileId]) -> Self {
        let (mut output, mut bytes) = (shared.store.create_snapshot(Some(file)), Vec::new());
        let is_stored = |chunk: &&FileId| {
            bytes.resize(chunk.size as usize, 0);
            output.read_exact(&mut bytes).is_ok() && FileId::compute(&bytes) == **chunk
        };
        let chunk_count = chunks.iter().take_while(is_stored).count();
        Self { file, output, chunk_count }
    }
}

/// One attempt at one source.
pub(super) struct Download<'a> {
    pub shared: &'a Shared,
    pub fetcher: &'a dyn Fetcher,
    pub location: &'a str,
    pub budget: &'a mut DownloadBudget,
    pub progress: &'a mut Progress,
    pub partial: &'a mut Option<PartialSnapshot>,
    pub is_cancelled: &'a dyn Fn() -> bool,
}

impl Download<'_> {
    pub fn fetch_pointer(&mut self, now: Now) -> Result<FilterPointer, DownloadError> {
        let reader = self.start_request(FilterPointer::NAME, FilterPointer::MAX_SIZE, None);
        let (signed, statement) =
            Delegated::decode_file(&reader.read_bytes(FilterPointer::MAX_SIZE, self.is_cancelled)?)
                .map_err(|error| reader.create_error(DownloadFault::Invalid, format_args!("not a pointer: {error}")))?;
        // This is how a client without links learns of the publisher's revocations and new roots.
        if let Some(statement) = statement.filter(|signed| {
            signed.get_unverified().party == Party::Publisher && self.shared.trust.add_key_statement(signed) == Ok(true)
        }) {
            self.shared.store.save_key_statement(&statement);
        }
        let pointer = signed.verify_pointer(&self.shared.trust, now.unix_seconds);
        let pointer = pointer.map_err(|error| reader.create_error(DownloadFault::Invalid, error))?;
        self.budget.refill_bytes(now.unix_seconds, pointer.snapshots.last().map_or(0, |entry| entry.file.size));
        Ok(pointer.clone())
    }

    /// Returns the contents of a range index or a chunk list.
    pub fn fetch_index<T: DeserializeOwned>(&mut self, name: String, file: FileId) -> Result<T, DownloadError> {
        if self.progress.indices.len() > MAX_CACHED_INDEX_COUNT {
            self.progress.indices.clear();
        }
        self.fetch_files(vec![(name, file)], |progress| &mut progress.indices)?;
        decode(&self.progress.indices[&file]).map_err(DownloadError::new_invalid)
    }

    /// Returns whether the source sends the first byte of `file`, which is not verified.
    pub fn has_file(&mut self, name: &str, file: FileId) -> bool {
        let reader = self.start_request(name, file.size, Some(0..1));
        let result = reader.read_bytes(1, self.is_cancelled);
        self.budget.charge_bytes(reader.get_received_size());
        result.is_ok_and(|bytes| !bytes.is_empty())
    }

    /// Makes `progress.deltas` hold exactly `files`.
    pub fn fetch_deltas(&mut self, files: Vec<(String, FileId)>) -> Result<(), DownloadError> {
        self.progress.deltas.retain(|cached, _| files.iter().any(|(_, file)| file == cached));
        self.fetch_files(files, |progress| &mut progress.deltas)
    }

    fn fetch_files(
        &mut self,
        mut files: Vec<(String, FileId)>,
        get_cache: fn(&mut Progress) -> &mut FileCache,
    ) -> Result<(), DownloadError> {
        files.retain(|(_, file)| !get_cache(self.progress).contains_key(file));
        if !files.is_empty() && !self.budget.allows_deltas() {
            return Err(self.create_budget_error());
        }
        let (mut files, mut running, mut result) = (files.into_iter(), VecDeque::new(), Ok(()));
        let max_count = if self.progress.has_stalled { 1 } else { MAX_PARALLEL_REQUESTS };
        loop {
            // After a failure no request starts, and the running ones complete for the next attempt.
            let new_files = files.by_ref().take(if result.is_ok() { max_count - running.len() } else { 0 });
            running.extend(new_files.map(|(name, file)| (file, self.start_request(&name, file.size, None))));
            let Some((file, reader)) = running.pop_front() else { return result };
            // Only one response may wait for the stall timeout.
            let has_stalled = result.as_ref().is_err_and(|error: &DownloadError| error.fault == DownloadFault::Stalled);
            match (!has_stalled || reader.has_ended()).then(|| self.read_verified_bytes(&reader, file)).transpose() {
                Ok(Some(contents)) => drop(get_cache(self.progress).insert(file, contents)),
                Ok(None) => self.budget.charge_bytes(reader.get_received_size()),
                Err(error) => {
                    self.budget.charge_bytes(reader.get_received_size());
                    self.progress.has_stalled |= error.fault == DownloadFault::Stalled;
                    result = if error.fault == DownloadFault::Stalled { Err(error) } else { result.and(Err(error)) };
                }
            }
        }
    }

    /// Downloads the chunks of `entry` that the client lacks, and returns its prefilter.
    pub fn fetch_snapshot(
        &mut self,
        pointer: &FilterPointer,
        entry: &SnapshotEntry,
    ) -> Result<VersionedFilter, DownloadError> {
        let SnapshotChunks { version, chunks } = self.fetch_index(entry.get_chunks_name(), entry.chunks)?;
        // The manifest is verified first, so that a snapshot that cannot be accepted costs no budget.
        self.verify_receipts(pointer, &version, entry.version).inspect_err(|error| {
            self.progress.rejected_snapshots.extend((error.fault == DownloadFault::Invalid).then_some(entry.chunks));
        })?;
        let mut download_result = None;
        let filter = VersionedFilter::verify(&self.shared.trust, version, |version| {
            let snapshot = self.fetch_missing_chunks(entry, &chunks);
            download_result = Some(snapshot.as_ref().map(drop).map_err(DownloadError::clone));
            FilterContents::open(version, snapshot.ok()?, &[])
        });
        match download_result {
            None => _ = self.progress.rejected_snapshots.insert(entry.chunks),
            Some(result) => result?,
        }
        filter.inspect(|_| self.budget.record_verified_snapshot(entry.file.size))
    }

    fn fetch_missing_chunks(&mut self, entry: &SnapshotEntry, chunks: &[FileId]) -> Result<Snapshot, DownloadError> {
        let partial = self.partial.take().filter(|partial| partial.file == entry.file);
        let mut partial = partial.unwrap_or_else(|| PartialSnapshot::open(self.shared, entry.file, chunks));
        while partial.chunk_count < chunks.len() {
            if let Err(error) = self.fetch_chunks(entry, chunks, &mut partial) {
                *self.partial = Some(partial);
                return Err(error);
            }
        }
        Ok(partial.output.finish_snapshot(entry.file.size))
    }

    fn fetch_chunks(
        &mut self,
        entry: &SnapshotEntry,
        chunks: &[FileId],
        partial: &mut PartialSnapshot,
    ) -> Result<(), DownloadError> {
        let (stored, missing) = chunks.split_at(partial.chunk_count);
        let requested = if self.progress.is_probing { &missing[..1] } else { missing };
        let [offset, requested_size] = [stored, requested].map(|chunks| chunks.iter().map(|chunk| chunk.size).sum());
        let size = entry.file.size;
        let lacks_ranges = self.progress.sources_without_ranges.contains(self.location);
        let remaining_size = if lacks_ranges { size } else { size.saturating_sub(offset) };
        let may_complete = offset > 0 && !self.progress.failed_sources.contains(self.location);
        if !(self.allows_snapshot(remaining_size) || may_complete && self.budget.allows_completion(remaining_size)) {
            return Err(self.create_budget_error());
        }
        partial.output.seek(SeekFrom::Start(offset)).map_err(DownloadError::new_invalid)?;
        let range = (requested_size < size).then_some(offset..offset + requested_size);
        let reader = self.start_request(&entry.get_name(), size, range);
        let result = requested.iter().try_for_each(|&chunk| {
            partial.output.write_all(&self.read_verified_bytes(&reader, chunk)?).map_err(DownloadError::new_invalid)?;
            partial.chunk_count += 1;
            Ok::<_, DownloadError>(())
        });
        let is_range_ignored = requested_size < size && reader.is_whole_file();
        self.progress.sources_without_ranges.remove(self.location);
        self.progress.sources_without_ranges.extend(is_range_ignored.then(|| self.location.to_owned()));
        if result.is_err() && reader.get_received_size() > 0 {
            self.progress.failed_sources.insert(self.location.to_owned());
        }
        self.progress.is_probing =
            partial.chunk_count == stored.len() && reader.get_received_size() > 0 && !is_range_ignored;
        let (received_size, response_size) =
            (reader.get_received_size(), if reader.is_whole_file() { size } else { requested_size });
        let is_abandoned =
            result.as_ref().is_err_and(|error| error.fault == DownloadFault::Invalid) && !reader.has_ended();
        self.budget.charge_bytes(if is_abandoned {
            response_size.min(received_size + MAX_WINDOW_SIZE)
        } else {
            received_size
        });
        result
    }

    /// Returns whether the budget has room for `remaining_size` bytes of the planned snapshot.
    pub fn allows_snapshot(&self, remaining_size: u64) -> bool {
        self.budget.allows_snapshot(remaining_size)
            || self.progress.is_replacing_delta && self.budget.allows_replacement(remaining_size)
    }

    pub fn start_request(&self, name: &str, max_size: u64, range: Option<Range<u64>>) -> ResponseReader {
        let url = format!("{}/{name}", self.location.trim_end_matches('/'));
        ResponseReader::start(self.fetcher, FetchRequest { url, range, max_size })
    }

    fn read_verified_bytes(&self, reader: &ResponseReader, expected: FileId) -> Result<Vec<u8>, DownloadError> {
        let bytes = reader.read_bytes(expected.size, self.is_cancelled)?;
        match FileId::compute(&bytes) {
            actual if actual == expected => Ok(bytes),
            actual => {
                Err(reader
                    .create_error(DownloadFault::Invalid, format_args!("received {actual:?}, expected {expected:?}")))
            }
        }
    }

    fn create_budget_error(&self) -> DownloadError {
        let cause = format!("snapshots and failed downloads have used {} bytes", self.budget.get_used_bytes());
        DownloadError::new(DownloadFault::BudgetExhausted, cause)
    }
}
