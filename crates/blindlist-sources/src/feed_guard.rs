//! The guard's rules for the successive files of a watched feed.

use crate::catalog::{FeedEnding, FeedState, PastCount, Truncation};
use crate::guard::{Comparison, FEW_ENTRIES, SHORT_LIST_ENTRIES};
use crate::history::{HeldFile, MAX_HELD_ADDITIONS};
use crate::{Hash, ParsedFile};

/// Smaller falls of a feed are held once its count is below its peak divided by this.
const PEAK_DIVISOR: u64 = 2;
/// The peak is the highest count within this time.
const PEAK_WINDOW_SECONDS: u64 = 24 * 3600;
/// Two files have the same size if their counts differ by at most the first divided by this.
const SAME_SIZE_DIVISOR: u64 = 100;
/// The same for a rolling window.
const SAME_WINDOW_SIZE_DIVISOR: u64 = 5;
/// A part of a feed that is below its count divided by this is negligible.
const NEGLIGIBLE_DIVISOR: u64 = 10;
/// A window replaces its entries if its exports keep less than this many thousandths of their predecessors on average.
const MAX_KEPT_PERMILLE: u64 = 100;
/// One export of such a window shares less than the smaller count divided by this with its predecessor.
const SHARED_DIVISOR: u64 = 5;
/// The newest export has a weight of one in this many in that average.
const AVERAGED_FILE_COUNT: u64 = 8;
/// A few unknown entries in place of over this many times as many are the links of an error response.
const ERROR_RESPONSE_FACTOR: u64 = 10;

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
#[derive(Default)]
pub(crate) struct FeedDifference {
    pub adds_entries: bool,
    /// The entries that both have.
    pub shared_count: u64,
    /// The entries that only the feed has.
    pub missing_count: u64,
    /// The entries of the file that are new, or have another threat type.
    pub changed_count: u64,
    /// The first [`MAX_HELD_ADDITIONS`] new entries in the order of their hashes, apart from that of an unterminated line.
    pub added_hashes: Vec<Hash>,
    /// Whether the file lacks an entry that a held file has added.
    pub lacks_held_addition: bool,
    /// The entries of the file that a recent file has removed from the feed's end.
    pub restored_last_entries: Vec<Hash>,
    /// The last entries of the last accepted file that this one lacks.
    pub missing_last_entries: Vec<Hash>,
    pub has_previous_last_entry: bool,
    /// Whether the file has any of the last entries of the last accepted one.
    pub has_previous_end: bool,
    pub has_held_last_entry: bool,
    /// Whether the feed has the file's last entry, other than as the new last entry of a held file.
    pub is_last_entry_known: bool,
    /// Whether the unterminated last line would add or change a record.
    pub is_last_line_new: bool,
}

impl FeedState {
    fn create_comparison(&self, file: &ParsedFile, difference: &FeedDifference) -> Comparison {
        let is_same_content = file.version.content_digest == self.file.content_digest;
        let (previous_count, entry_count) = (self.get_accepted_count(), file.version.entry_count);
        // A truncated file in another order can have former last entries, but ends in another known one.
        let ends_in_middle = difference.is_last_entry_known
            && file.last_entry.is_some_and(|hash| !self.history.last_entries.contains(&hash))
            && entry_count + FEW_ENTRIES < previous_count;
        Comparison {
            previous_count,
            entry_count,
            missing_count: difference.missing_count,
            is_complete: file.ending.is_complete,
            has_trailer: file.ending.has_trailer,
            is_rolling_window: file.is_rolling_window,
            // The additions of a held file are listed already when it is imported again.
            adds_entries: difference.adds_entries || (is_same_content && self.history.adds_entries),
            ends_early: !difference.has_previous_end || ends_in_middle,
            reaches_previous_end: if self.ending.is_terminated {
                // A new export may have another order, so the absence of the usual terminator weighs more.
                file.last_entry.is_some() && file.last_entry == self.ending.last_entry && !difference.adds_entries
            } else {
                difference.has_previous_last_entry
            },
            was_terminated: self.ending.is_terminated,
        }
    }

    /// Returns whether `file`, as a later export, has the size of the held file, and whether it reaches that file's
    /// end without bringing an entry back. Two truncations rarely do either.
    fn compare_with_held_file(&self, file: &ParsedFile, difference: &FeedDifference) -> (bool, bool) {
        let is_later_export = |held: &HeldFile| {
            let withdrawn_count = difference.missing_count.saturating_sub(held.missing_count);
            let has_few_expired = file.is_rolling_window
                && withdrawn_count <= FEW_ENTRIES
                && file.ending.last_line.is_none()
                && self.ending.truncation.is_none();
            let is_withdrawal = withdrawn_count > 0 && (file.last_entry == held.last_entry || has_few_expired);
            (difference.adds_entries || is_withdrawal)
                && file.version.content_digest != self.file.content_digest
                && !self.is_last_imported_file(file)
        };
        let Some(held) = self.history.held_file.filter(is_later_export) else { return (false, false) };
        let (held_count, entry_count) = (self.file.entry_count, file.version.entry_count);
        let divisor = if file.is_rolling_window { SAME_WINDOW_SIZE_DIVISOR } else { SAME_SIZE_DIVISOR };
        let has_same_size = held_count.abs_diff(entry_count) <= (held_count / divisor).max(FEW_ENTRIES);
        let reaches_held_end = difference.has_held_last_entry && difference.missing_count >= held.missing_count;
        (has_same_size, reaches_held_end && (has_same_size || entry_count > held_count))
    }

    fn is_last_line_held(&self, file: &ParsedFile, difference: &FeedDifference, has_other_settings: bool) -> bool {
        let (ending, entry_count) = (self.ending, file.version.entry_count);
        // Two transfers of different contents do not stop in the same text.
        let is_repeated = match self.history.held_file {
            Some(held) => file.last_entry == held.last_entry && difference.adds_entries && !ending.is_terminated,
            None => {
                file.last_entry == ending.last_entry
                    && (difference.adds_entries || entry_count != ending.entry_count)
                    && !ending.is_terminated
                    && ending.truncation.is_some_and(|truncation| !truncation.blocks_removals)
            }
        };
        let is_short_first_file =
            self.get_accepted_count() == 0 && !ending.is_terminated && entry_count <= SHORT_LIST_ENTRIES;
        let is_confirmed = is_repeated && !has_other_settings && !self.is_last_imported_file(file);
        difference.is_last_line_new && !is_confirmed && !is_short_first_file
    }

    /// Decides what `file` may change, and records it with any hold.
    /// With `has_other_settings` it confirms no held file, since its differences may be those of the settings.
    pub(crate) fn guard_file(
        &mut self,
        file: &ParsedFile,
        difference: &FeedDifference,
        has_other_settings: bool,
    ) -> Verdict {
        let comparison = self.create_comparison(file, difference);
        let Comparison { previous_count, entry_count, was_terminated, is_rolling_window, .. } = comparison;
        let (has_held_size, reaches_held_end) =
            if has_other_settings { (false, false) } else { self.compare_with_held_file(file, difference) };
        let (is_line_held, is_fall) =
            (self.is_last_line_held(file, difference, has_other_settings), comparison.get_fall() > FEW_ENTRIES);

        // A size limit cuts every download to the same size, so that does not explain the loss of a usual ending.
        let ends_within_line =
            comparison.is_truncated(&file.ending, is_line_held) && (was_terminated || !has_held_size);
        let lacks_end_marker = self.history.has_end_marker && !file.ending.is_complete;
        let is_truncated = previous_count > 0
            && (file.ending.lacks_trailer || ((ends_within_line || lacks_end_marker) && !reaches_held_end));

        let past_counts = self.list_past_counts(file);
        let peak_count = past_counts[0].entry_count;
        let is_gradual_fall =
            is_fall && !is_rolling_window && peak_count > SHORT_LIST_ENTRIES && entry_count < peak_count / PEAK_DIVISOR;
        let is_turnover =
            !is_fall && (is_rolling_window || difference.shared_count == 0 || self.history.last_entries.is_empty());
        // If a window's exports have almost nothing in common, a whole file would remove the same entries.
        let replaces_entries = self.history.kept_permille.is_some_and(|permille| permille < MAX_KEPT_PERMILLE);
        let is_next_batch = is_rolling_window
            && replaces_entries
            && difference.shared_count < previous_count.min(entry_count) / SHARED_DIVISOR
            && entry_count > previous_count / NEGLIGIBLE_DIVISOR;
        let is_unconfirmed =
            comparison.may_be_cut() && !is_turnover && !is_next_batch && !has_held_size && !reaches_held_end;
        let is_grown = comparison.is_large_rise(self.history.last_nonzero_count);
        let is_error_response = difference.shared_count == 0
            && (1..=FEW_ENTRIES).contains(&entry_count)
            && entry_count * ERROR_RESPONSE_FACTOR < previous_count
            && !file.ending.has_trailer;
        let is_ignored = is_grown || is_error_response;
        let is_size_held = is_ignored || comparison.is_large_fall() || is_gradual_fall || is_unconfirmed;
        let may_remove = !is_truncated && !is_size_held;
        // The missing part may have the exceptions to the entries that look new.
        let may_add = may_remove || (!is_ignored && file.cancelled_count >= self.history.cancelled_count);

        self.record_recent_file(file, if may_remove { difference.missing_last_entries.clone() } else { Vec::new() });
        if may_remove {
            let is_repeat = self.history.count_later_files(file).is_some_and(|count| count > 0);
            self.accept_file(file);
            if let Some(permille) = (1000 * difference.shared_count.min(previous_count)).checked_div(previous_count) {
                let earlier_sum = (AVERAGED_FILE_COUNT - 1) * self.history.kept_permille.unwrap_or(permille);
                self.history.kept_permille = Some((earlier_sum + permille) / AVERAGED_FILE_COUNT);
            }
            if !reaches_held_end {
                // A feed without final terminators has one when it is truncated at the end of a line.
                let is_whole = previous_count == 0 || difference.has_previous_last_entry;
                self.ending.is_terminated = was_terminated || (self.ending.is_terminated && is_whole);
            }
            let repeat_notice =
                is_repeat.then(|| "has returned to earlier contents, as a restored backup would".to_owned());
            // A new batch may report the former last entry anywhere.
            let reaches_end = difference.has_previous_last_entry && !replaces_entries;
            self.history.notice = repeat_notice.or(comparison.describe_removals(reaches_end));
        } else {
            let held = HeldFile {
                last_entry: file.last_entry,
                was_last_entry_known: difference.is_last_entry_known,
                missing_count: difference.missing_count,
            };
            (self.history.held_file, self.history.notice) = ((!is_ignored).then_some(held), None);
            self.history.held_additions.extend(difference.added_hashes.iter().filter(|_| may_add));
            self.history.held_additions.sort_unstable();
            self.history.held_additions.truncate(MAX_HELD_ADDITIONS);
        }
        let line = file.ending.last_line.map(|line| line.number);
        self.ending.truncation = (is_truncated || is_line_held).then(|| Truncation::new(line, is_truncated));
        self.count_before_hold = is_size_held.then_some(previous_count);
        self.past_counts = past_counts;
        (self.file, self.history.adds_entries) = (file.version.clone(), comparison.adds_entries);
        Verdict { may_add, may_remove, held_hash: file.ending.get_exclusive_hash().filter(|_| is_line_held) }
    }

    /// Makes `file` the one that later files are compared with, and ends every hold.
    pub(crate) fn accept_file(&mut self, file: &ParsedFile) {
        let (is_terminated, entry_count) = (file.ending.last_line.is_none(), file.version.entry_count);
        self.ending = FeedEnding { is_terminated, last_entry: file.last_entry, entry_count, truncation: None };
        (self.file, self.count_before_hold, self.history.notice) = (file.version.clone(), None, None);
        self.history.record_accepted_file(file);
        self.past_counts.clear();
    }

    /// Returns the value of `past_counts` after `file`. It is not empty.
    fn list_past_counts(&self, file: &ParsedFile) -> Vec<PastCount> {
        let (entry_count, end_time) =
            (self.get_accepted_count(), file.version.modification_time.min(file.import_time).0.max(0) as u64);
        let is_kept = |past: &PastCount| {
            past.entry_count > entry_count && end_time.saturating_sub(past.end_time) < PEAK_WINDOW_SECONDS
        };
        self.past_counts.iter().copied().filter(is_kept).chain([PastCount { entry_count, end_time }]).collect()
    }

    pub(crate) fn get_accepted_count(&self) -> u64 {
        self.count_before_hold.unwrap_or(self.ending.entry_count)
    }

    /// Returns whether the feed may list entries that its file lacks.
    pub(crate) fn has_held_removals(&self) -> bool {
        self.count_before_hold.is_some() || self.ending.truncation.is_some_and(|truncation| truncation.blocks_removals)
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
        if self.count_before_hold.is_some() && entry_count > previous_count && self.history.held_file.is_none() {
            return Some(describe_size("grown", "its file is ignored"));
        }
        let Some(truncation) = self.ending.truncation else {
            return self.count_before_hold.map(|_| describe_size("shrunk", "it may be incomplete, and removes none"));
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
