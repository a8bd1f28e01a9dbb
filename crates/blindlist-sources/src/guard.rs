//! The guard against truncated and mistaken input. Every publication and every file of a watched feed passes it.

use std::collections::HashSet;

use blindlist_table::Change;
use rayon::prelude::*;

use crate::catalog::{FeedEnding, FeedState, PastCount, Truncation};
use crate::state::find_change;
use crate::{FileEnding, Hash, LastLine, ManualMode, ManualOptions, ParsedFile, SourceError, Sources};

/// A removal of this many entries is an ordinary edit of a list of any size.
const FEW_ENTRIES: u64 = 5;
/// A fall by more than the previous count divided by this is held.
const FALL_DIVISOR: u64 = 5;
/// Smaller falls of a feed are held once its count is below its peak divided by this.
const PEAK_DIVISOR: u64 = 2;
/// The peak is the highest count within this time.
const PEAK_WINDOW_SECONDS: u64 = 24 * 3600;
/// Contents that may be a prefix of the previous ones are also held if they lack more than this many entries.
const MAX_PREFIX_FALL: u64 = 100;
/// A list has no order. One that adds nothing counts as a prefix once it lacks the previous count divided by this.
const SUBSET_FALL_DIVISOR: u64 = 10;
/// A rise to more than this multiple of the previous count is held.
const RISE_FACTOR: u64 = 20;
/// A list of up to this many entries is typed rather than downloaded, and editors often omit its last newline.
const SHORT_LIST_ENTRIES: u64 = 100;
/// Complete files with under the saved count divided by this are more likely one feed or an update than the whole list.
const PARTIAL_LIST_DIVISOR: u64 = 10;

/// New contents in comparison with those that they replace.
#[derive(Default)]
struct Comparison {
    previous_count: u64,
    entry_count: u64,
    is_complete: bool,
    is_rolling_window: bool,
    /// Whether a terminated line has a new entry, so that the contents are no prefix of the previous ones.
    adds_entries: bool,
    /// Whether the contents continue to where the previous ones ended.
    reaches_previous_end: bool,
    /// Whether the previous contents are known to have ended in a line terminator.
    was_terminated: bool,
}

impl Comparison {
    fn is_large_rise(&self) -> bool {
        let limit = RISE_FACTOR * self.previous_count.max(FEW_ENTRIES);
        self.previous_count > 0 && self.entry_count > limit && !self.is_rolling_window
    }

    fn is_large_fall(&self) -> bool {
        let is_no_prefix = self.adds_entries || self.reaches_previous_end;
        let is_expected = (self.is_complete && self.entry_count > 0) || (self.is_rolling_window && is_no_prefix);
        let max_limit = if is_no_prefix { u64::MAX } else { MAX_PREFIX_FALL };
        let limit = (self.previous_count / FALL_DIVISOR).clamp(FEW_ENTRIES, max_limit);
        self.previous_count.saturating_sub(self.entry_count) > limit && !is_expected
    }

    /// Returns whether the count falls by more than `limit` although the contents are neither complete nor a window.
    fn is_unexplained_fall(&self, limit: u64) -> bool {
        self.previous_count.saturating_sub(self.entry_count) > limit && !self.is_complete && !self.is_rolling_window
    }

    fn is_gradual_fall(&self, peak_count: u64) -> bool {
        self.is_unexplained_fall(FEW_ENTRIES)
            && peak_count > SHORT_LIST_ENTRIES
            && self.entry_count < peak_count / PEAK_DIVISOR
    }

    /// Returns whether entries may be absent from `file` only because it is truncated.
    fn is_truncated(&self, file: &FileEnding, is_last_line_new: bool) -> bool {
        let is_suspect = |line: LastLine| {
            let is_expected_line = (line.has_entry && !is_last_line_new) || self.is_rolling_window;
            !self.reaches_previous_end && (self.was_terminated || !self.adds_entries || !is_expected_line)
        };
        file.lacks_trailer || file.last_line.is_some_and(is_suspect)
    }

    fn check_size(&self) -> Result<(), SourceError> {
        let (previous_count, record_count) = (self.previous_count, self.entry_count);
        let is_guarded = previous_count > SHORT_LIST_ENTRIES;
        if (is_guarded && self.is_large_fall()) || (record_count == 0 && previous_count > 0) {
            Err(SourceError::Shrunk { previous_count, record_count })
        } else if is_guarded && self.is_large_rise() {
            Err(SourceError::Grown { previous_count, record_count })
        } else {
            Ok(())
        }
    }
}

/// What a feed's file may change.
#[derive(Clone, Copy)]
pub(crate) struct Verdict {
    pub may_add: bool,
    pub may_remove: bool,
    /// The entry of a last line that is held.
    pub held_hash: Option<Hash>,
}

impl Verdict {
    pub const ACCEPTED: Self = Self { may_add: true, may_remove: true, held_hash: None };
}

/// How the entries of a feed's file relate to those that the feed has.
pub(crate) struct FeedDifference {
    pub adds_entries: bool,
    pub has_previous_last_entry: bool,
    /// Whether the unterminated last line would add or change a record.
    pub is_last_line_new: bool,
}

impl FeedState {
    /// Decides what `file` may change, and records it with any hold.
    pub(crate) fn guard_file(&mut self, file: &ParsedFile, difference: &FeedDifference) -> Verdict {
        let previous = self.ending;
        let is_same_content = file.version.content_digest == self.file.content_digest;
        let has_same_last_entry = file.last_entry.is_some() && file.last_entry == previous.last_entry;
        let comparison = Comparison {
            previous_count: self.get_accepted_count(),
            entry_count: file.version.entry_count,
            is_complete: file.ending.is_complete,
            is_rolling_window: file.is_rolling_window,
            // The additions of a held file are listed already when it is imported again.
            adds_entries: difference.adds_entries || (is_same_content && self.flags.adds_entries),
            reaches_previous_end: if previous.is_terminated {
                // A new export may have another order, so the absence of the usual terminator weighs more.
                has_same_last_entry && !difference.adds_entries
            } else {
                difference.has_previous_last_entry
            },
            was_terminated: previous.is_terminated,
        };
        // Two transfers of different contents do not stop in the same text.
        let is_line_repeated = has_same_last_entry
            && (difference.adds_entries || comparison.entry_count != comparison.previous_count)
            && !previous.is_terminated
            && previous.truncation.is_some_and(|truncation| !truncation.blocks_removals);
        let is_short_first_file =
            comparison.previous_count == 0 && !previous.is_terminated && comparison.entry_count <= SHORT_LIST_ENTRIES;
        let is_line_held = difference.is_last_line_new && !is_line_repeated && !is_short_first_file;
        let is_truncated = comparison.previous_count > 0
            && (comparison.is_truncated(&file.ending, is_line_held)
                || (self.flags.is_complete && !file.ending.is_complete));
        let past_counts = self.list_past_counts(file);
        let is_gradual_fall = comparison.is_gradual_fall(past_counts[0].entry_count);
        // New contents can be truncated at a line end too. A second file with other contents confirms their fall.
        let is_unconfirmed_fall = comparison.is_unexplained_fall(MAX_PREFIX_FALL)
            && !difference.has_previous_last_entry
            && (self.count_before_hold.is_none() || is_same_content);
        let is_size_held =
            comparison.is_large_fall() || comparison.is_large_rise() || is_gradual_fall || is_unconfirmed_fall;
        let may_remove = !is_truncated && !is_size_held;

        if may_remove {
            self.accept_file(file);
            // A feed without final terminators has one when it is truncated at the end of a line.
            let is_whole = comparison.previous_count == 0 || difference.has_previous_last_entry;
            self.ending.is_terminated = previous.is_terminated || (self.ending.is_terminated && is_whole);
        }
        let line = file.ending.last_line.map(|line| line.number);
        self.ending.truncation = (is_truncated || is_line_held).then(|| Truncation::new(line, is_truncated));
        self.count_before_hold = is_size_held.then_some(comparison.previous_count);
        self.past_counts = past_counts;
        (self.file, self.flags.adds_entries) = (file.version.clone(), comparison.adds_entries);
        let held_hash = file.ending.get_exclusive_hash().filter(|_| is_line_held);
        Verdict { may_add: !comparison.is_large_rise(), may_remove, held_hash }
    }

    /// Makes `file` the one that later files are compared with, and ends every hold.
    pub(crate) fn accept_file(&mut self, file: &ParsedFile) {
        let (is_terminated, entry_count) = (file.ending.last_line.is_none(), file.version.entry_count);
        self.ending = FeedEnding { is_terminated, last_entry: file.last_entry, entry_count, truncation: None };
        (self.file, self.count_before_hold) = (file.version.clone(), None);
        self.flags.is_complete = file.ending.is_complete;
        self.past_counts.clear();
    }

    /// Returns the value of `past_counts` after `file`. It is not empty.
    fn list_past_counts(&self, file: &ParsedFile) -> Vec<PastCount> {
        let (entry_count, end_time) = (self.get_accepted_count(), file.version.modification_time.0.max(0) as u64);
        let is_kept = |past: &PastCount| {
            past.entry_count > entry_count && end_time.saturating_sub(past.end_time) < PEAK_WINDOW_SECONDS
        };
        self.past_counts.iter().copied().filter(is_kept).chain([PastCount { entry_count, end_time }]).collect()
    }

    pub(crate) fn get_accepted_count(&self) -> u64 {
        self.count_before_hold.unwrap_or(self.ending.entry_count)
    }

    /// Returns why the guard holds a part of the feed's file.
    pub(crate) fn describe_hold(&self) -> Option<String> {
        let (entry_count, previous_count) = (self.file.entry_count, self.get_accepted_count());
        let peak = self.past_counts.first().filter(|peak| peak.entry_count > previous_count);
        let peak = peak.map_or_else(String::new, |peak| format!(", and {} within a day", peak.entry_count));
        let describe_size = |direction: &str, effect: &str| {
            format!(
                "{direction}: {entry_count} entries after {previous_count}{peak}; {effect} until it recovers or \
                 `feeds accept` is run; if its size varies by design, set `rolling_window = true` for it in feeds.toml"
            )
        };
        if self.count_before_hold.is_some() && entry_count > previous_count {
            return Some(describe_size("grown", "its file is ignored"));
        }
        let Some(truncation) = self.ending.truncation else {
            return self.count_before_hold.map(|_| describe_size("shrunk", "it removes none"));
        };
        let effect = if truncation.blocks_removals { "the feed removes no entry" } else { "it is held" };
        Some(match truncation.get_line() {
            Some(line) => format!(
                "truncated: line {line} has no line terminator and may be incomplete, so {effect}; if the file is \
                 complete, end it with a newline or run `feeds accept`"
            ),
            None => {
                format!("truncated: the file lacks its trailer, so {effect}; if it is complete, run `feeds accept`")
            }
        })
    }
}

/// Refuses the first version of a list, with `entry_count` entries from `files`, if a publisher would refuse it.
pub fn check_first_list(files: &[FileEnding], entry_count: u64) -> Result<(), SourceError> {
    let suspect = files.iter().find(|file| file.get_exclusive_hash().is_some() && entry_count > SHORT_LIST_ENTRIES);
    suspect.map_or(Ok(()), |file| Err(file.create_error()))
}

impl Sources<'_> {
    /// Refuses a replacement of the list, made of the effective `changes`, whose size falls or rises too far.
    pub(crate) fn guard_size(&self, changes: &[Change]) -> Result<(), SourceError> {
        let counts = self.count_changes(changes.par_iter());
        let entry_count = self.record_count + counts.added - counts.removed;
        Comparison {
            previous_count: self.record_count,
            entry_count,
            reaches_previous_end: true,
            ..Comparison::default()
        }
        .check_size()
    }

    /// Refuses a publication that may be truncated or mistaken. The `changes` are sorted and distinct, and those of a
    /// replacement delete the records that it lacks. The upserts of `blocked_hashes` have no effect.
    pub(crate) fn guard_publication(
        &self,
        changes: &[Change],
        blocked_hashes: &HashSet<Hash>,
        options: &ManualOptions,
    ) -> Result<(), SourceError> {
        let is_effective = |change: &&Change| !blocked_hashes.contains(&change.hash()) && self.has_effect(change);
        let is_last_line_new = |file: &&FileEnding| {
            file.get_exclusive_hash().and_then(|hash| find_change(changes, &hash)).filter(is_effective).is_some()
        };
        let new_lines: Vec<_> = options.files.iter().filter(is_last_line_new).collect();
        match options.mode {
            ManualMode::Update => return new_lines.first().map_or(Ok(()), |file| Err(file.create_error())),
            ManualMode::Rollback => return Ok(()),
            ManualMode::Replace => {}
        }
        let (previous_count, counts) = (self.record_count, self.count_changes(changes.par_iter().filter(is_effective)));
        let entry_count = previous_count + counts.added - counts.removed;
        let are_files_complete = !options.files.is_empty() && options.files.iter().all(|file| file.is_complete);
        let comparison = Comparison {
            previous_count,
            entry_count,
            is_complete: are_files_complete && entry_count >= previous_count / PARTIAL_LIST_DIVISOR,
            is_rolling_window: options.is_rolling_window,
            adds_entries: counts.added > new_lines.len() as u64,
            reaches_previous_end: counts.removed <= previous_count / SUBSET_FALL_DIVISOR,
            was_terminated: false,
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
        match options.files.iter().find(is_suspect) {
            Some(file) if is_guarded => Err(file.create_error()),
            _ if options.accept_size => Ok(()),
            _ => comparison.check_size(),
        }
    }
}
