//! The index of the saved versions that a node knows of, and of their files on its disk.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use blindlist_protocol::messages::replication::ReplicaReport;
use blindlist_protocol::{CertifiedManifest, MIN_RESTORE_DISTANCE, Manifest, VersionId, VersionKey};

use super::files::{FileKind, FileName};
use super::steps::RECENT_VERSION_COUNT;

/// A saved version whose certificate has been verified.
pub(crate) struct Entry {
    pub id: VersionId,
    pub certified: Arc<CertifiedManifest>,
    /// The size of each durable file, indexed by [`FileKind`]. It is 0 for a file that has not been read.
    file_sizes: [Option<usize>; 3],
}

impl Entry {
    pub fn manifest(&self) -> &Manifest {
        self.certified.manifest.get_unverified()
    }

    pub fn has_file(&self, kind: FileKind) -> bool {
        self.get_file_size(kind).is_some()
    }

    pub fn get_file_size(&self, kind: FileKind) -> Option<usize> {
        self.file_sizes[kind as usize]
    }
}

/// What the files that lead up to one version contain.
#[derive(Clone, Debug, Default)]
pub(crate) struct Coverage {
    /// The lowest number from which every certificate, and after which every delta, is stored.
    pub first_number: u64,
    /// The snapshots from `first_number` on, in ascending order.
    pub snapshots: Vec<u64>,
    /// The size of the deltas after the last of `snapshots`.
    pub replay_size: usize,
}

impl Coverage {
    /// Returns the newest snapshot from which the version `number` can be rebuilt.
    pub fn find_snapshot(&self, number: u64) -> Option<u64> {
        self.snapshots.iter().copied().rfind(|&snapshot| snapshot <= number)
    }

    /// Returns whether the sender of `report` has an older snapshot, and the versions that connect it to these.
    pub fn is_extended_by(&self, report: &ReplicaReport) -> bool {
        let is_older = |(first, _)| self.snapshots.first().is_none_or(|&own_first| first < own_first);
        report.saved >= self.first_number && report.snapshots.is_some_and(is_older)
    }

    pub fn get_snapshot_range(&self) -> Option<(u64, u64)> {
        self.snapshots.first().copied().zip(self.snapshots.last().copied())
    }
}

#[derive(Default)]
pub(crate) struct History {
    entries: BTreeMap<u64, Entry>,
    change_count: u64,
    /// The number of the restore's base, before which no node of this history has a version, or 0.
    pub base_number: u64,
}

impl History {
    /// Adds a verified certificate, in place of any other versions between it and its parent.
    pub fn insert_certificate(&mut self, certified: CertifiedManifest) {
        let manifest = certified.manifest.get_unverified();
        let id = manifest.compute_id();
        self.entries.extract_if(manifest.parent.number + 1..=id.number, |_, entry| entry.id != id).for_each(drop);
        self.entries.entry(id.number).or_insert(Entry { id, certified: Arc::new(certified), file_sizes: [None; 3] });
        self.change_count += 1;
    }

    /// Records that `file` is durable with `size` bytes, or lost. A file of an unsaved version is ignored.
    pub fn set_file_size(&mut self, file: FileName, size: Option<usize>) {
        if let Some(entry) = self.entries.get_mut(&file.number).filter(|entry| entry.id.get_key() == file.key) {
            entry.file_sizes[file.kind as usize] = size;
            self.change_count += 1;
        }
    }

    pub fn remove_before(&mut self, number: u64) {
        self.entries = self.entries.split_off(&number);
    }

    pub fn remove_after(&mut self, number: u64) {
        self.entries.split_off(&(number + 1));
    }

    /// Returns the version that has `number` or skips it. That of `number + 1` is the successor of the version `number`.
    pub fn find_covering_entry(&self, number: u64) -> Option<&Entry> {
        self.iter_entries(number..=u64::MAX).next().filter(|entry| entry.manifest().parent.number < number)
    }

    /// Returns the version `number` and then its ancestors, up to the first unknown one.
    pub fn iter_ancestors(&self, number: u64) -> impl Iterator<Item = &Entry> {
        std::iter::successors(self.get_entry(number), |entry| {
            let parent = entry.manifest().parent;
            self.get_entry(parent.number).filter(|entry| entry.id == parent)
        })
    }

    /// Returns whether a certificate proves that `version` is not in this history.
    pub fn excludes_version(&self, version: VersionId) -> bool {
        self.excludes_number(version.number, |id| id == version)
    }

    /// Like [`excludes_version`](Self::excludes_version), for the version with `number` and `key`.
    pub fn excludes_key(&self, number: u64, key: VersionKey) -> bool {
        self.excludes_number(number, |id| id.number == number && id.get_key() == key)
    }

    fn excludes_number(&self, number: u64, is_version: impl Fn(VersionId) -> bool) -> bool {
        self.iter_entries(number..=u64::MAX).next().is_some_and(|entry| {
            let parent = entry.manifest().parent;
            parent.number <= number && !is_version(parent) && !is_version(entry.id)
        })
    }

    /// Like [`excludes_version`](Self::excludes_version), also for the parent and for the versions that `manifest` skips.
    pub fn excludes_manifest(&self, manifest: &Manifest) -> bool {
        let previous = self.entries.range(..manifest.number).next_back();
        previous.is_some_and(|(&number, _)| number > manifest.parent.number)
            || self.excludes_version(manifest.compute_id())
            || self.excludes_version(manifest.parent)
    }

    /// Returns a number that increases whenever a certificate or a file is added or lost.
    pub fn change_count(&self) -> u64 {
        self.change_count
    }

    pub fn get_entry(&self, number: u64) -> Option<&Entry> {
        self.entries.get(&number)
    }

    pub fn get_id(&self, number: u64) -> Option<VersionId> {
        self.get_entry(number).map(|entry| entry.id)
    }

    pub fn get_newest_number(&self) -> u64 {
        self.entries.keys().next_back().copied().unwrap_or(0)
    }

    /// Returns how many versions are known to follow the version `number`. Skipped numbers do not count.
    pub fn count_versions_after(&self, mut number: u64) -> u64 {
        let later = self.iter_entries(number + 1..=u64::MAX).map(|entry| entry.id.number);
        let distances = later.map(|next| next - std::mem::replace(&mut number, next));
        distances.map(|distance| if distance < MIN_RESTORE_DISTANCE { distance } else { 1 }).sum()
    }

    /// Returns the known versions among `numbers`, which must not be an inverted range.
    pub fn iter_entries(&self, numbers: RangeInclusive<u64>) -> impl DoubleEndedIterator<Item = &Entry> {
        self.entries.range(numbers).map(|(_, entry)| entry)
    }

    /// Returns the first durable file, or the first unread one, that sorts after `previous`.
    pub fn find_next_file(&self, previous: Option<FileName>, is_unread_only: bool) -> Option<FileName> {
        let is_selected = |size: Option<usize>| size.is_some_and(|size| size == 0 || !is_unread_only);
        self.iter_entries(previous.map_or(0, |file| file.number)..=u64::MAX)
            .flat_map(|entry| {
                let kinds = FileKind::ALL.into_iter().filter(move |&kind| is_selected(entry.get_file_size(kind)));
                kinds.map(|kind| FileName::new(entry.id, kind))
            })
            .find(|&file| Some(file) > previous)
    }

    /// Returns what the files contain that lead, without a gap, to the version `number`.
    pub fn compute_coverage(&self, number: u64) -> Coverage {
        let mut coverage = Coverage { first_number: number, ..Coverage::default() };
        for entry in self.iter_ancestors(number).take_while(|entry| entry.has_file(FileKind::Certificate)) {
            coverage.first_number = entry.id.number;
            if entry.has_file(FileKind::Snapshot) {
                coverage.snapshots.insert(0, entry.id.number);
            }
            let Some(delta_size) = entry.get_file_size(FileKind::Delta) else { break };
            coverage.replay_size += if coverage.snapshots.is_empty() { delta_size } else { 0 };
        }
        coverage
    }

    /// Returns the versions that can be rebuilt from the files, in ascending order.
    pub fn list_rebuildable(&self) -> Vec<VersionId> {
        let mut versions: Vec<VersionId> = Vec::new();
        for entry in self.entries.values().filter(|entry| entry.has_file(FileKind::Certificate)) {
            let has_parent = versions.last() == Some(&entry.manifest().parent);
            if entry.has_file(FileKind::Snapshot) || (has_parent && entry.has_file(FileKind::Delta)) {
                versions.push(entry.id);
            }
        }
        versions
    }

    /// Returns the lowest version number that a node with the version `saved` must keep.
    ///
    /// A version has expired if its issue time is below `cutoff` and its number is at most `aged_number`.
    pub fn get_retention_floor(&self, saved: u64, cutoff: u64, aged_number: u64) -> u64 {
        let newest_time = self.get_entry(saved).map_or(0, |entry| entry.manifest().issue_time);
        // An issue time from a clock that was behind expires no earlier version, and one that was ahead retains none.
        let plausible = self.iter_entries(0..=aged_number).filter(|entry| entry.manifest().issue_time <= newest_time);
        let expired = plausible.take_while(|entry| entry.manifest().issue_time < cutoff).last();
        // The parent of that version was saved before it was issued, so the parent's predecessors are past retention.
        let floor = expired.map_or(0, |entry| entry.manifest().parent.number);
        let recent = self.iter_ancestors(saved).nth(RECENT_VERSION_COUNT as usize - 1);
        let first_number = self.find_covering_entry(1).map_or(1, |entry| entry.id.number).max(self.base_number);
        floor.min(recent.map_or(0, |entry| entry.manifest().parent.number)).max(first_number)
    }
}
