//! Rebuilds versions from a data directory.

use std::collections::BTreeMap;

use blindlist_protocol::{Delegated, MAX_LIVE_VERSIONS, Manifest, SavedVersion, Trust, VersionId};
use blindlist_runtime::Disk;

use super::files::{FileKind, FileName, HistoryError, VersionFile, check_field, decode_certificate_file};
use super::history::History;
use super::list::List;
use super::steps::StepRetention;

/// Reads a data directory without modifying it, and leaves out the files that prove unusable.
pub(crate) struct Loader<'a> {
    disk: &'a dyn Disk,
    trust: &'a Trust,
    pub history: History,
    /// The versions of the valid certificate files, by number.
    pub versions: BTreeMap<u64, SavedVersion>,
    pub damaged_files: Vec<(FileName, HistoryError)>,
}

impl<'a> Loader<'a> {
    /// Verifies every certificate file. Fails if one belongs to another deployment or format version.
    pub fn open(disk: &'a dyn Disk, trust: &'a Trust) -> Result<Self, HistoryError> {
        let files: Vec<_> = disk.list_files()?.iter().filter_map(|name| FileName::parse(name)).collect();
        let mut loader =
            Self { disk, trust, history: History::default(), versions: BTreeMap::new(), damaged_files: Vec::new() };
        for &file in files.iter().filter(|file| file.kind == FileKind::Certificate) {
            match loader.read_certificate(file) {
                Err(error) if error.is_foreign() => return Err(error),
                Err(error) => loader.damaged_files.push((file, error)),
                Ok(()) => {}
            }
        }
        for file in files.into_iter().filter(|file| file.kind != FileKind::Certificate) {
            loader.history.set_file_size(file, Some(0));
        }
        Ok(loader)
    }

    fn read_certificate(&mut self, file: FileName) -> Result<(), HistoryError> {
        let bytes = self.disk.read_file(&file.to_string())?;
        let (certified, saved) = decode_certificate_file(self.trust, &bytes)?;
        check_field(file.number, "file name", FileName::new(saved.id(), file.kind) == file)?;
        self.history.insert_certificate(certified);
        self.history.set_file_size(file, Some(bytes.len()));
        self.versions.insert(file.number, saved);
        Ok(())
    }

    /// Rebuilds the version `number`, or else the newest one possible, with the diffs of `diff_count` versions.
    pub fn rebuild_list(&mut self, number: Option<u64>, diff_count: u64) -> Option<List> {
        loop {
            let target = number.or_else(|| Some(self.history.list_rebuildable().last()?.number))?;
            let coverage = self.history.compute_coverage(target);
            let oldest = *coverage.snapshots.first()?;
            let base = self.history.iter_ancestors(target).nth(diff_count as usize);
            let first = base.and_then(|base| coverage.find_snapshot(base.id.number)).unwrap_or(oldest);
            let versions: Vec<_> = self.history.iter_entries(first..=target).map(|entry| entry.id).collect();
            // Until a store hears its cells, any live version may be in use.
            let oldest_live = versions.iter().rev().take(MAX_LIVE_VERSIONS.min(diff_count as usize)).next_back();
            let retention = oldest_live.map_or(StepRetention::NONE, |id| StepRetention::from_number(id.number));
            let mut list = None;
            let is_complete = versions.into_iter().all(|version| {
                let kind = if version.number == first { FileKind::Snapshot } else { FileKind::Delta };
                let is_staged = self.stage_version(&mut list, version, kind).is_some();
                if let Some(list) = &mut list {
                    list.commit_staged();
                    list.trim_steps(retention);
                }
                is_staged
            });
            if is_complete {
                return list;
            }
        }
    }

    /// Stages the file of `version` in `list`, and returns its manifest and size unless it is unusable.
    pub fn stage_version(
        &mut self,
        list: &mut Option<List>,
        version: VersionId,
        kind: FileKind,
    ) -> Option<(Delegated<Manifest>, usize)> {
        let file = FileName::new(version, kind);
        let result = self.disk.read_file(&file.to_string()).map_err(HistoryError::from).and_then(|bytes| {
            let contents = VersionFile::decode_version(self.trust, kind, version, &bytes)?;
            match list {
                Some(list) if kind == FileKind::Delta => list.stage_file(self.trust, &contents)?,
                _ => *list = Some(List::from_snapshot(self.trust, &contents)?),
            }
            Ok((contents.signed, bytes.len()))
        });
        let staged = result.map_err(|error| self.damaged_files.push((file, error))).ok();
        self.history.set_file_size(file, staged.as_ref().map(|&(_, size)| size));
        staged
    }
}
