//! Maintains a directory of immutable prefilter files and their pointer. The directory is its only state.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;

use blindlist_protocol::{
    CertifiedManifest, Delegated, DeltaEntry, FileId, FilterFile, FilterFileKind, FilterPointer, MAX_DELTA_SPAN,
    MERGED_DELTA_SPANS, NodeSecret, Party, RangeEntry, SNAPSHOT_CHUNK_COUNT, ShortVersionId, SnapshotChunks,
    SnapshotEntry, Trust, decode, encode,
};
use blindlist_runtime::Disk;
use blindlist_table::{Prefilter, PrefilterDelta};

const DAY_SECONDS: u64 = 24 * 3600;
const DELTA_RETENTION_SECONDS: u64 = 14 * DAY_SECONDS;
/// How long a snapshot stays after its successor was issued. 52 MB take a day at 4.8 kbit/s.
const SNAPSHOT_RETENTION_SECONDS: u64 = DAY_SECONDS;
/// A snapshot is also written when the deltas since the last one exceed an eighth of it by this many bytes.
const MIN_SNAPSHOT_SAVING: u64 = 64 << 10;
/// The kind of the error for a directory of another generation.
pub(super) const FOREIGN_DIRECTORY_ERROR: ErrorKind = ErrorKind::DirectoryNotEmpty;

/// A saved version, and its encoded prefilter delta if that is known.
pub type FilterVersion = (Arc<CertifiedManifest>, Option<Vec<u8>>);

/// Writes the files that a [`FilterPointer`] names. Its calls block.
pub struct FilterWriter {
    disk: Arc<dyn Disk>,
    trust: Arc<Trust>,
    pub(super) secret: NodeSecret,
    /// The present by the stores' clocks, so that a wrong issue time alone expires no file.
    pub(super) max_unix_seconds: u64,
    /// A cache of the prefilters at which the next deltas start. They share their unchanged blocks.
    filters: BTreeMap<ShortVersionId, Prefilter>,
    /// The damaged files that a new snapshot has replaced.
    pub(super) damaged_file_count: u64,
}

impl FilterWriter {
    /// Returns a writer that continues the files on `disk`, and signs as the publisher of `secret`.
    pub fn new(disk: Arc<dyn Disk>, trust: Arc<Trust>, secret: NodeSecret) -> Self {
        Self { disk, trust, secret, max_unix_seconds: u64::MAX, filters: BTreeMap::new(), damaged_file_count: 0 }
    }

    /// Adds those of the consecutive `versions` that the directory lacks. `filter` is the prefilter of the last one.
    ///
    /// The pointer is written last, so a failed or interrupted call can be repeated.
    pub fn write_versions(&mut self, versions: &[FilterVersion], filter: &Prefilter) -> io::Result<()> {
        let Some((newest, _)) = versions.last() else { return Ok(()) };
        let version = get_id(newest);
        let deployment = self.trust.deployment_id();
        let empty = FilterPointer { deployment, version, snapshots: Vec::new(), ranges: Vec::new() };
        let previous = self.read_pointer()?;
        let mut pointer = previous.clone().unwrap_or_else(|| empty.clone());
        self.filters.insert(version, filter.clone());
        for (certified, delta) in versions {
            if let Some(delta) = delta
                && pointer.version == certified.manifest.get_unverified().parent.into()
            {
                self.append_delta(&mut pointer, certified, delta)?;
            }
        }
        // One delta covers the versions that this publisher has missed, which spares clients a snapshot.
        if pointer.version.number < version.number
            && let Some(base) = self.load_filter(&pointer, pointer.version)
            && let Some(delta) = base.compute_delta(filter)
        {
            self.append_delta(&mut pointer, newest, &delta.encode())?;
        }
        if pointer.version != version {
            pointer = empty;
        }
        let mut names = self.disk.list_files()?;
        let damaged_names = self.list_damaged_files(&pointer, &names);
        names.retain(|name| !damaged_names.contains(name));
        pointer.snapshots.retain(|entry| names.contains(&entry.get_name()) && names.contains(&entry.get_chunks_name()));
        if !damaged_names.is_empty() || needs_snapshot(&pointer, &names) {
            pointer.snapshots.push(self.write_snapshot(newest, filter)?);
        }
        remove_expired_entries(&mut pointer, newest.manifest.get_unverified().issue_time.min(self.max_unix_seconds));
        let (statements, statements_name) = (self.trust.list_key_statements(), pointer.get_statements_name());
        let mut values = statements.iter().map(|signed| signed.get_unverified());
        if values.any(|statement| statement.party != Party::Publisher && !statement.rotations.is_empty()) {
            self.disk.save_file(&statements_name, &[&encode(&statements)])?;
        }
        let (signed, statement) =
            (Delegated::sign(pointer.clone(), &self.secret), self.trust.get_key_statement(Party::Publisher));
        self.disk.save_file(FilterPointer::NAME, &[&signed.encode_file(statement.as_ref())])?;
        self.damaged_file_count += damaged_names.len() as u64;
        damaged_names
            .iter()
            .for_each(|name| tracing::warn!("the prefilter file {name} is damaged; a new snapshot replaces it"));
        let is_range_start = |number| MERGED_DELTA_SPANS.iter().any(|span| number == version.number / span * span);
        self.filters.retain(|id, _| *id == version || is_range_start(id.number));
        // Caches may still serve the previous pointer, so its files stay for one more version.
        let is_unused = |name: &&String| {
            **name != statements_name
                && previous
                    .as_ref()
                    .is_some_and(|previous| is_unreferenced(previous, name) && is_unreferenced(&pointer, name))
        };
        names.iter().filter(is_unused).try_for_each(|name| self.disk.remove_file(name))
    }

    /// Returns the version that the directory's pointer names.
    pub(super) fn read_version(&self) -> io::Result<Option<ShortVersionId>> {
        Ok(self.read_pointer()?.map(|pointer| pointer.version))
    }

    /// Returns those of `names` that a new client needs and that do not match `pointer`.
    fn list_damaged_files(&self, pointer: &FilterPointer, names: &[String]) -> Vec<String> {
        let Some(snapshot) = pointer.snapshots.last() else { return Vec::new() };
        let mut files = vec![(snapshot.get_name(), snapshot.file), (snapshot.get_chunks_name(), snapshot.chunks)];
        for range in pointer.ranges.iter().filter(|range| range.delta.parent.number >= snapshot.version.number) {
            files.push((range.delta.get_name(), range.delta.file));
        }
        files.retain(|(name, file)| names.contains(name) && self.read_verified_file(name, *file).is_none());
        files.into_iter().map(|(name, _)| name).collect()
    }

    /// Returns whether `pointer` and its snapshot agree on another generation, which a damaged pointer does not.
    fn is_foreign_pointer(&self, pointer: &FilterPointer) -> bool {
        let read_generation = |entry: &SnapshotEntry| {
            let chunks: SnapshotChunks =
                decode(&self.read_verified_file(&entry.get_chunks_name(), entry.chunks)?).ok()?;
            Some(chunks.version.manifest.get_unverified().deployment)
        };
        pointer.deployment != self.trust.deployment_id()
            && pointer.snapshots.last().and_then(read_generation) == Some(pointer.deployment)
    }

    /// Returns `None` if there is no valid pointer, and an error for that of another generation.
    fn read_pointer(&self) -> io::Result<Option<FilterPointer>> {
        let signed = match self.disk.read_file(FilterPointer::NAME) {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            result => Delegated::decode_file(&result?).ok(),
        };
        if signed.as_ref().is_some_and(|(signed, _)| self.is_foreign_pointer(signed.get_unverified())) {
            let message = "filter_directory holds the files of another generation; give each generation its own";
            return Err(io::Error::new(FOREIGN_DIRECTORY_ERROR, message));
        }
        // The delegation may have expired or been revoked since.
        Ok(signed.and_then(|(signed, _)| signed.verify_pointer(&self.trust.to_historical(), 0).ok().cloned()))
    }

    /// Adds the delta from the pointer's version to `certified`, and each merged delta that ends there.
    fn append_delta(
        &mut self,
        pointer: &mut FilterPointer,
        certified: &CertifiedManifest,
        payload: &[u8],
    ) -> io::Result<()> {
        let issue_time = certified.manifest.get_unverified().issue_time;
        let delta = self.write_delta(pointer.version, certified, payload)?;
        let number = delta.version.number;
        pointer.version = delta.version;
        pointer.ranges.push(RangeEntry { delta, index: None, issue_time });
        for span in MERGED_DELTA_SPANS.into_iter().filter(|&span| number.is_multiple_of(span)) {
            let first_index = pointer.ranges.partition_point(|range| range.delta.parent.number < number - span);
            let parts = &pointer.ranges[first_index..];
            // If a file is lost, clients follow the shorter deltas.
            if let [first, _, ..] = parts
                && let Some(included) = self.list_included_deltas(parts)
                && let Some(base) = self.load_filter(pointer, first.delta.parent)
                && let Some(filter) = self.load_filter(pointer, pointer.version)
                && let Some(merged) = base.compute_delta(&filter)
            {
                let delta = self.write_delta(first.delta.parent, certified, &merged.encode())?;
                let index = encode(&included);
                let range = RangeEntry { delta, index: Some(FileId::compute(&index)), issue_time };
                range.get_index_file().map_or(Ok(()), |(name, _)| self.disk.save_file(&name, &[&index]))?;
                pointer.ranges.splice(first_index.., [range]);
            }
        }
        Ok(())
    }

    fn write_delta(
        &self,
        parent: ShortVersionId,
        certified: &CertifiedManifest,
        payload: &[u8],
    ) -> io::Result<DeltaEntry> {
        let contents = FilterFile { kind: FilterFileKind::Delta, version: certified.clone(), payload }.encode();
        let entry = DeltaEntry { parent, version: get_id(certified), file: FileId::compute(&contents) };
        self.disk.save_file(&entry.get_name(), &[&contents]).map(|()| entry)
    }

    fn write_snapshot(&self, certified: &CertifiedManifest, filter: &Prefilter) -> io::Result<SnapshotEntry> {
        let contents = filter.encode();
        let chunks = contents.chunks(contents.len().div_ceil(SNAPSHOT_CHUNK_COUNT as usize)).map(FileId::compute);
        let chunks = encode(&SnapshotChunks { version: certified.clone(), chunks: chunks.collect() });
        let entry = SnapshotEntry {
            version: get_id(certified),
            file: FileId::compute(&contents),
            chunks: FileId::compute(&chunks),
            issue_time: certified.manifest.get_unverified().issue_time,
        };
        self.disk.save_file(&entry.get_name(), &[&contents])?;
        self.disk.save_file(&entry.get_chunks_name(), &[&chunks]).map(|()| entry)
    }

    fn list_included_deltas(&self, ranges: &[RangeEntry]) -> Option<Vec<DeltaEntry>> {
        let mut deltas: Vec<_> = ranges.iter().map(|range| range.delta).collect();
        for (name, file) in ranges.iter().filter_map(RangeEntry::get_index_file) {
            deltas.extend(self.read_index(&name, file)?);
        }
        Some(deltas)
    }

    /// Returns the prefilter of `version`, which is rebuilt from the files unless it is cached.
    fn load_filter(&mut self, pointer: &FilterPointer, version: ShortVersionId) -> Option<Prefilter> {
        if !self.filters.contains_key(&version) {
            let snapshot = pointer.snapshots.iter().rfind(|entry| entry.version.number <= version.number)?;
            let read_index = |name: String, file| self.read_index(&name, file).ok_or(());
            let deltas = pointer.list_deltas(&[snapshot.version.number, version.number], read_index).ok()?;
            let mut filter = Prefilter::decode(&self.read_verified_file(&snapshot.get_name(), snapshot.file)?).ok()?;
            for entry in DeltaEntry::find_route(&deltas, snapshot.version, version.number)? {
                let contents = self.read_verified_file(&entry.get_name(), entry.file)?;
                let file = FilterFile::decode(&contents).ok()?;
                let expected_digest = file.version.manifest.get_unverified().filter?.filter;
                filter.apply_delta(&PrefilterDelta::decode(file.payload).ok()?, &expected_digest.0).ok()?;
            }
            self.filters.insert(version, filter);
        }
        self.filters.get(&version).cloned()
    }

    fn read_index(&self, name: &str, file: FileId) -> Option<Vec<DeltaEntry>> {
        decode(&self.read_verified_file(name, file)?).ok()
    }

    fn read_verified_file(&self, name: &str, file: FileId) -> Option<Vec<u8>> {
        self.disk.read_file(name).ok().filter(|contents| FileId::compute(contents) == file)
    }
}

fn get_id(certified: &CertifiedManifest) -> ShortVersionId {
    certified.manifest.get_unverified().compute_id().into()
}

fn needs_snapshot(pointer: &FilterPointer, names: &[String]) -> bool {
    pointer.snapshots.last().is_none_or(|last| {
        let mut later_ranges = pointer.ranges.iter().filter(|range| range.delta.parent.number >= last.version.number);
        let delta_size: u64 = later_ranges.clone().map(|range| range.delta.file.size).sum();
        last.version.number / MAX_DELTA_SPAN < pointer.version.number / MAX_DELTA_SPAN
            || delta_size > last.file.size / 8 + MIN_SNAPSHOT_SAVING
            || later_ranges.any(|range| !names.contains(&range.delta.get_name()))
    })
}

/// Keeps the newest snapshot and the ranges after it, whatever their age at the Unix time `now`.
fn remove_expired_entries(FilterPointer { snapshots, ranges, .. }: &mut FilterPointer, now: u64) {
    let newest_snapshot = snapshots.last().map_or(0, |entry| entry.version.number);
    while let Some(first) = ranges.first().filter(|first| first.delta.version.number <= newest_snapshot)
        && (ranges.len() > FilterPointer::MAX_RANGE_COUNT
            || now.saturating_sub(first.issue_time) > DELTA_RETENTION_SECONDS)
    {
        let end_number = ranges.remove(0).delta.version.number;
        snapshots.retain(|entry| entry.version.number >= end_number);
    }
    while let Some(successor) = snapshots.get(1)
        && (snapshots.len() > FilterPointer::MAX_SNAPSHOT_COUNT
            || now.saturating_sub(successor.issue_time) > SNAPSHOT_RETENTION_SECONDS)
    {
        snapshots.remove(0);
    }
}

/// Returns whether `name` is an immutable file that neither `pointer` nor one of its indices names.
fn is_unreferenced(pointer: &FilterPointer, name: &str) -> bool {
    match FileId::parse_name(name) {
        Some((_, "snapshot" | "chunks")) => {
            pointer.snapshots.iter().all(|entry| entry.get_name() != name && entry.get_chunks_name() != name)
        }
        Some((number, "delta" | "index")) => {
            number <= pointer.ranges.first().map_or(pointer.version, |range| range.delta.parent).number
        }
        // A process has ended within `Disk::save_file`.
        Some((number, extension)) => extension.ends_with(".tmp") && number < pointer.version.number,
        None => false,
    }
}
