//! The guard against truncated and mistaken input. Every publication and every file of a watched feed passes it.

use std::collections::HashSet;

use blindlist_table::Change;
use rayon::prelude::*;

use crate::catalog::PublishedFile;
use crate::state::find_change;
use crate::{FileEnding, Hash, LastLine, ManualMode, ManualOptions, SizeOverrides, SourceError, Sources};

/// A removal of this many entries is an ordinary edit of a list of any size.
pub(crate) const FEW_ENTRIES: u64 = blindlist_feed::MAX_LAST_ENTRIES as u64 - 1;
/// A fall by more than the previous count divided by this is held.
const FALL_DIVISOR: u64 = 5;
/// The same for a JSON document or a file with a trailer.
const MARKED_FALL_DIVISOR: u64 = 2;
/// A request without files that may be a prefix of the list is refused if it lacks more than this many entries.
const MAX_PREFIX_FALL: u64 = 100;
/// Such a request has no order. One that adds nothing counts as a prefix once it lacks the previous count divided by this.
const SUBSET_FALL_DIVISOR: u64 = 10;
/// A rise to more than this multiple of the previous count is held.
const RISE_FACTOR: u64 = 20;
/// A list of up to this many entries is typed rather than downloaded, and editors often omit its last newline.
pub(crate) const SHORT_LIST_ENTRIES: u64 = 100;

/// New contents in comparison with those that they replace.
#[derive(Default)]
pub(crate) struct Comparison {
    pub previous_count: u64,
    pub entry_count: u64,
    /// The previous entries that the contents lack.
    pub missing_count: u64,
    pub is_complete: bool,
    pub has_trailer: bool,
    pub is_rolling_window: bool,
    /// Whether a terminated line has a new entry, so that the contents are no prefix of the previous ones.
    pub adds_entries: bool,
    /// Whether the contents stop more than [`FEW_ENTRIES`] before the end of the previous ones, or that is unknown.
    pub ends_early: bool,
    /// Whether the contents continue to where the previous ones ended.
    pub reaches_previous_end: bool,
    /// Whether the previous contents are known to have ended in a line terminator.
    pub was_terminated: bool,
}

impl Comparison {
    pub fn get_fall(&self) -> u64 {
        self.previous_count.saturating_sub(self.entry_count)
    }

    fn is_fall_above(&self, divisor: u64) -> bool {
        self.get_fall() > (self.previous_count / divisor).max(FEW_ENTRIES)
    }

    /// `base_count` is the last count that was not 0.
    pub fn is_large_rise(&self, base_count: u64) -> bool {
        base_count > 0 && self.entry_count > RISE_FACTOR * base_count.max(FEW_ENTRIES) && !self.is_rolling_window
    }

    /// Returns whether only a person can accept the fall.
    pub fn is_large_fall(&self) -> bool {
        self.is_fall_above(if self.is_complete { MARKED_FALL_DIVISOR } else { FALL_DIVISOR })
            && !(self.is_rolling_window && self.entry_count > 0)
    }

    /// Returns whether a cut between two entries would explain more than [`FEW_ENTRIES`] removals.
    pub fn may_be_cut(&self) -> bool {
        // No transfer has cut a JSON document, but it may be one page of a response.
        let divisor = if self.is_rolling_window { MARKED_FALL_DIVISOR } else { FALL_DIVISOR };
        let is_whole = self.has_trailer || (self.is_complete && !self.is_fall_above(divisor));
        self.ends_early && self.missing_count > FEW_ENTRIES && !is_whole
    }

    /// Returns whether entries may be absent from `file` only because it is truncated.
    pub fn is_truncated(&self, file: &FileEnding, is_last_line_new: bool) -> bool {
        let is_suspect = |line: LastLine| {
            let is_full_window = self.is_rolling_window && self.get_fall() <= FEW_ENTRIES;
            let is_expected_line = (line.has_entry && !is_last_line_new) || is_full_window;
            !self.reaches_previous_end && (self.was_terminated || !self.adds_entries || !is_expected_line)
        };
        file.lacks_trailer || file.last_line.is_some_and(is_suspect)
    }

    /// Describes applied removals that a damaged file would also cause.
    pub fn describe_removals(&self, has_previous_last_entry: bool) -> Option<String> {
        let Self { missing_count, previous_count, entry_count, .. } = *self;
        if missing_count > 0 && !has_previous_last_entry && !self.has_trailer {
            Some(format!("removed {missing_count} entries, and lacks its former last entry, as a truncated file would"))
        } else {
            self.is_fall_above(FALL_DIVISOR).then(|| format!("fell from {previous_count} to {entry_count} entries"))
        }
    }

    fn check_size(&self, overrides: SizeOverrides) -> Result<(), SourceError> {
        let (previous_count, record_count) = (self.previous_count, self.entry_count);
        let is_guarded = previous_count > SHORT_LIST_ENTRIES;
        let is_fall = self.is_large_fall() || (self.may_be_cut() && self.get_fall() > FEW_ENTRIES);
        if !overrides.allow_shrink && ((is_guarded && is_fall) || (record_count == 0 && previous_count > 0)) {
            Err(SourceError::Shrunk { previous_count, record_count })
        } else if !overrides.allow_growth && is_guarded && self.is_large_rise(previous_count) {
            Err(SourceError::Grown { previous_count, record_count })
        } else {
            Ok(())
        }
    }
}

/// Refuses the first version of a list, with `entry_count` entries from `files`, if a publisher would refuse it.
pub fn check_first_list(files: &[FileEnding], entry_count: u64) -> Result<(), SourceError> {
    let suspect = files.iter().find(|file| file.get_exclusive_hash().is_some() && entry_count > SHORT_LIST_ENTRIES);
    suspect.map_or(Ok(()), |file| Err(file.create_error()))
}

/// Returns whether one of `files` has both another end and a lower count than its predecessor. Names and order may
/// change, so the files are paired by their ends, and the remaining ones by their counts. An absent file is empty.
fn has_shortened_file(former_files: &[PublishedFile], files: &[FileEnding]) -> bool {
    let (mut former_files, mut counts) = (Vec::from_iter(former_files), Vec::new());
    for file in files {
        let count = file.entry_count.unwrap_or(0);
        former_files.sort_by_key(|former| former.entry_count.abs_diff(count));
        match former_files
            .iter()
            .position(|former| file.last_entries.iter().any(|hash| former.last_entries.contains(hash)))
        {
            Some(index) => _ = former_files.remove(index),
            None => counts.push((count, file.is_complete)),
        }
    }
    former_files.sort_by_key(|former| former.entry_count);
    counts.sort_unstable();
    let mut pairs = former_files.iter().rev().zip(counts.iter().rev().chain(std::iter::repeat(&(0, false))));
    pairs.any(|(former, &(count, is_complete))| !is_complete && former.entry_count.saturating_sub(count) > FEW_ENTRIES)
}

impl Sources<'_> {
    /// Refuses a replacement of the list, made of the effective `changes`, whose size falls or rises too far.
    pub(crate) fn guard_size(&self, changes: &[Change], overrides: SizeOverrides) -> Result<(), SourceError> {
        let counts = self.count_changes(changes.par_iter());
        let entry_count = self.record_count + counts.added - counts.removed;
        Comparison { previous_count: self.record_count, entry_count, ..Comparison::default() }.check_size(overrides)
    }

    /// Refuses a publication that may be truncated or mistaken. The `changes` are sorted and distinct, and those of a
    /// replacement delete the records that it lacks. The upserts of `blocked_hashes` have no effect. Returns a
    /// notice of the removals that pass although a truncated file would cause them too.
    pub(crate) fn guard_publication(
        &self,
        changes: &[Change],
        blocked_hashes: &HashSet<Hash>,
        options: &ManualOptions,
    ) -> Result<Option<String>, SourceError> {
        let is_effective = |change: &&Change| !blocked_hashes.contains(&change.hash()) && self.has_effect(change);
        let is_last_line_new = |file: &&FileEnding| {
            file.get_exclusive_hash().and_then(|hash| find_change(changes, &hash)).filter(is_effective).is_some()
        };
        let new_lines: Vec<_> = options.files.iter().filter(is_last_line_new).collect();
        match options.mode {
            ManualMode::Update => return new_lines.first().map_or(Ok(None), |file| Err(file.create_error())),
            ManualMode::Replace if !options.is_forwarded => {}
            ManualMode::Replace | ManualMode::Rollback => return Ok(None),
        }
        let (previous_count, counts) = (self.record_count, self.count_changes(changes.par_iter().filter(is_effective)));
        let entry_count = previous_count + counts.added - counts.removed;
        let holds_for_all =
            |predicate: fn(&FileEnding) -> bool| !options.files.is_empty() && options.files.iter().all(predicate);
        let adds_entries = counts.added > new_lines.len() as u64;
        let is_named = |hash: &Hash| matches!(find_change(changes, hash), Some(Change::Upsert(_)));
        let former_files = self.catalog.last_replacement.as_deref().unwrap_or_default();
        let lacks_end = |has_end: &dyn Fn(&[Hash]) -> bool| {
            former_files.is_empty() || !former_files.iter().all(|file| has_end(&file.last_entries))
        };
        // Of several files, one may have the entries with which another ended.
        let has_shortened_file = options.files.len() > 1 && has_shortened_file(former_files, &options.files);
        let is_large_subset =
            !adds_entries && counts.removed > (previous_count / SUBSET_FALL_DIVISOR).max(MAX_PREFIX_FALL);
        let comparison = Comparison {
            previous_count,
            entry_count,
            missing_count: counts.removed,
            is_complete: holds_for_all(|file| file.is_complete),
            has_trailer: holds_for_all(|file| file.has_trailer),
            is_rolling_window: options.is_rolling_window,
            adds_entries,
            ends_early: has_shortened_file
                || options.files.is_empty() && is_large_subset
                || !options.files.is_empty() && lacks_end(&|end| end.iter().any(is_named)),
            ..Comparison::default()
        };
        let may_be_prefix = !comparison.adds_entries
            && (counts.removed > 0 || counts.changed == 1)
            && (entry_count > 1 || previous_count > FEW_ENTRIES);
        let is_suspect = |file: &&FileEnding| {
            // A truncated line can spell a listed entry, so an unterminated file may lack only a few others.
            let is_end_reached = file
                .last_line
                .is_some_and(|line| line.is_delimited || (line.has_entry && counts.removed <= FEW_ENTRIES));
            let comparison = Comparison { reaches_previous_end: is_end_reached, ..comparison };
            is_last_line_new(file) || (counts.removed > 0 && comparison.is_truncated(file, false))
        };
        let is_guarded = may_be_prefix || previous_count.max(entry_count) > SHORT_LIST_ENTRIES;
        if let Some(file) = options.files.iter().find(is_suspect).filter(|_| is_guarded) {
            return Err(file.create_error());
        }
        comparison.check_size(options.size_overrides)?;
        Ok(comparison.describe_removals(
            options.files.is_empty() || !has_shortened_file && !lacks_end(&|end| end.last().is_some_and(is_named)),
        ))
    }
}
