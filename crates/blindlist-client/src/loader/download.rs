//! Transfers of static files from one source. Nothing leaves this module before it has matched the signed pointer.

use std::collections::{BTreeMap, VecDeque};
use std::io::{Read, Seek, SeekFrom, Write};
use std::ops::Range;

use blindlist_protocol::{Delegated, FileId, FilterPointer, Party, SnapshotChunks, SnapshotEntry, decode};
use blindlist_runtime::Now;
use serde::de::DeserializeOwned;

use super::backoff::{BackoffTable, Transfer};
use crate::prefilter::{
    DownloadError, DownloadFault, FetchRequest, Fetcher, FilterContents, RateMeter, ResponseReader, Snapshot,
    SnapshotOutput, VersionedFilter,
};
use crate::shared::ClientState;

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
}

/// The snapshot that is being downloaded, and the most advanced other one, until any is complete.
pub(super) type PartialSnapshots = BTreeMap<FileId, PartialSnapshot>;

/// A snapshot whose first chunks have been verified.
pub(super) struct PartialSnapshot {
    output: Box<dyn SnapshotOutput>,
    chunk_count: usize,
    pub verified_bytes: u64,
}

impl PartialSnapshot {
    /// Keeps the intact chunks that an earlier run has stored.
    fn open(shared: &ClientState, file: FileId, chunks: &[FileId]) -> Self {
        let (mut output, mut bytes) = (shared.store.create_snapshot(Some(file)), Vec::new());
        let is_stored = |chunk: &&FileId| {
            bytes.resize(chunk.size as usize, 0);
            output.read_exact(&mut bytes).is_ok() && FileId::compute(&bytes) == **chunk
        };
        let chunk_count = chunks.iter().take_while(is_stored).count();
        Self { output, chunk_count, verified_bytes: chunks[..chunk_count].iter().map(|chunk| chunk.size).sum() }
    }
}

/// One attempt at one source.
pub(super) struct Download<'a> {
    pub shared: &'a ClientState,
    pub fetcher: &'a dyn Fetcher,
    pub location: &'a str,
    pub backoff: &'a mut BackoffTable,
    /// When the round of attempts began.
    pub round_start: Now,
    pub progress: &'a mut Progress,
    pub partials: &'a mut PartialSnapshots,
    pub is_cancelled: &'a dyn Fn() -> bool,
    pub meter: RateMeter,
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
        files.iter().try_for_each(|(_, file)| self.check_backoff(*file))?;
        self.meter.expect_bytes(files.iter().map(|(_, file)| file.size).sum());
        let (mut files, mut running, mut result) = (files.into_iter(), VecDeque::new(), Ok(()));
        let max_count = if self.progress.has_stalled { 1 } else { MAX_PARALLEL_REQUESTS };
        loop {
            // After a failure no request starts, and the running ones complete for the next attempt.
            let new_files = files.by_ref().take(if result.is_ok() { max_count - running.len() } else { 0 });
            running.extend(new_files.map(|(name, file)| (file, self.start_request(&name, file.size, None))));
            let Some((file, reader)) = running.pop_front() else { return result };
            // Only one response may wait for the stall timeout.
            let has_stalled = result.as_ref().is_err_and(|error: &DownloadError| error.fault == DownloadFault::Stalled);
            let contents = match result.clone() {
                Err(error) if has_stalled && !reader.has_ended() => Err(error),
                _ => self.read_verified_bytes(&reader, file),
            };
            match contents {
                Ok(contents) => drop(get_cache(self.progress).insert(file, contents)),
                Err(error) => {
                    self.record_failure(file, &error, reader.get_received_size());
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
        // The manifest is verified first, so that a snapshot that cannot be accepted is not downloaded.
        let mut download_error = None;
        let result = self.verify_receipts(pointer, &version, entry.version).and_then(|()| {
            VersionedFilter::verify(&self.shared.trust, version, |version| {
                let snapshot = self.fetch_missing_chunks(entry, &chunks);
                FilterContents::open(version, snapshot.map_err(|error| download_error = Some(error)).ok()?, &[])
            })
        });
        download_error.map_or(Ok(()), Err)?;
        result.inspect_err(|error| self.record_failure(entry.chunks, error, 0))
    }

    fn fetch_missing_chunks(&mut self, entry: &SnapshotEntry, chunks: &[FileId]) -> Result<Snapshot, DownloadError> {
        let partial = self.partials.remove(&entry.file);
        let largest = std::mem::take(self.partials).into_iter().max_by_key(|(_, other)| other.verified_bytes);
        self.partials.extend(largest);
        let mut partial = partial.unwrap_or_else(|| PartialSnapshot::open(self.shared, entry.file, chunks));
        // A source that has sent a damaged chunk is asked for only that one, so that no response is abandoned again.
        let is_probing = self.backoff.get_file(entry.file).is_some_and(|backoff| backoff.last_error.is_answer());
        let (stored_bytes, mut received_bytes) = (partial.verified_bytes, 0);
        let result =
            [is_probing.then_some(partial.chunk_count + 1), Some(chunks.len())].into_iter().flatten().try_for_each(
                |end| self.fetch_chunks(entry, &chunks[..end.min(chunks.len())], &mut partial, &mut received_bytes),
            );
        if let Err(error) = result {
            let transfer = Transfer { received_bytes, verified_bytes: partial.verified_bytes - stored_bytes };
            self.record_transfer(entry.file, &error, transfer);
            self.partials.insert(entry.file, partial);
            return Err(error);
        }
        // If the client needs this file again, as on a disk that damages it, this download was in vain too. The chunk
        // list stands for the whole snapshot, so that earlier interruptions do not count.
        let error = DownloadError::new(DownloadFault::BudgetExhausted, "the snapshot has been downloaded repeatedly");
        self.record_failure(entry.chunks, &error, entry.file.size);
        let snapshot = partial.output.finish_snapshot(entry.file.size);
        self.partials.clear();
        self.shared.store.remove_partial_snapshots();
        Ok(snapshot)
    }

    /// Requests those of `chunks`, the first of `entry`, that `partial` lacks. Adds what that costs to `received_bytes`.
    fn fetch_chunks(
        &self,
        entry: &SnapshotEntry,
        chunks: &[FileId],
        partial: &mut PartialSnapshot,
        received_bytes: &mut u64,
    ) -> Result<(), DownloadError> {
        let (requested, offset, size) = (&chunks[partial.chunk_count..], partial.verified_bytes, entry.file.size);
        let requested_size: u64 = requested.iter().map(|chunk| chunk.size).sum();
        if requested.is_empty() {
            return Ok(());
        }
        partial.output.seek(SeekFrom::Start(offset)).map_err(DownloadError::new_invalid)?;
        self.meter.expect_bytes(size - offset);
        let range = (requested_size < size).then_some(offset..offset + requested_size);
        let reader = self.start_request(&entry.get_name(), size, range);
        let result = requested.iter().try_for_each(|&chunk| {
            partial.output.write_all(&self.read_verified_bytes(&reader, chunk)?).map_err(DownloadError::new_invalid)?;
            (partial.chunk_count, partial.verified_bytes) =
                (partial.chunk_count + 1, partial.verified_bytes + chunk.size);
            Ok::<_, DownloadError>(())
        });
        let (received_size, response_size) =
            (reader.get_received_size(), if reader.is_whole_file() { size } else { requested_size });
        let is_abandoned =
            result.as_ref().is_err_and(|error| error.fault == DownloadFault::Invalid) && !reader.has_ended();
        *received_bytes +=
            if is_abandoned { response_size.min(received_size + MAX_WINDOW_SIZE) } else { received_size };
        result
    }

    /// Fails with the last error of `file` while it must not be requested.
    pub fn check_backoff(&self, file: FileId) -> Result<(), DownloadError> {
        self.backoff.check_file(file, self.round_start.time).map_err(DownloadError::clone)
    }

    /// Records that `received_bytes` of `file` were of no use.
    pub fn record_failure(&mut self, file: FileId, error: &DownloadError, received_bytes: u64) {
        self.record_transfer(file, error, Transfer { received_bytes, verified_bytes: 0 });
    }

    fn record_transfer(&mut self, file: FileId, error: &DownloadError, transfer: Transfer) {
        if !(self.is_cancelled)() {
            self.backoff.record_failure(file, error, transfer, self.round_start);
        }
    }

    pub fn start_request(&self, name: &str, max_size: u64, range: Option<Range<u64>>) -> ResponseReader {
        start_request(self.fetcher, self.location, name, max_size, range)
    }

    fn read_verified_bytes(&self, reader: &ResponseReader, expected: FileId) -> Result<Vec<u8>, DownloadError> {
        let bytes = reader.read_metered_bytes(expected.size, self.is_cancelled, &self.meter)?;
        match FileId::compute(&bytes) {
            actual if actual == expected => Ok(bytes),
            actual => {
                Err(reader
                    .create_error(DownloadFault::Invalid, format_args!("received {actual:?}, expected {expected:?}")))
            }
        }
    }
}

pub(super) fn start_request(
    fetcher: &dyn Fetcher,
    location: &str,
    name: &str,
    max_size: u64,
    range: Option<Range<u64>>,
) -> ResponseReader {
    let url = format!("{}/{name}", location.trim_end_matches('/'));
    ResponseReader::start(fetcher, FetchRequest { url, range, max_size })
}
