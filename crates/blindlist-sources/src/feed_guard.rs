//! The rules that decide what a watched file may change. `docs/feeds.md` states them.

use std::time::{Duration, UNIX_EPOCH};

use blindlist_feed::Ending;

use crate::catalog::{AppliedFile, FeedState, FileTime, ImportStamp};
use crate::guard::{FEW_ENTRIES, SizeChange, has_end_marker};

/// A few unknown entries in place of over this many times as many are the links of an error response.
const ERROR_RESPONSE_FACTOR: u64 = 10;
/// A rolling window that lacks its last entry may fall to its count divided by this.
const WINDOW_FALL_DIVISOR: u64 = 10;
/// The last second that RFC 3339 can express.
const MAX_UNIX_SECONDS: u64 = 253_402_300_799;

/// The settings of a feed that concern its files, as opposed to their rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct FileRules {
    pub is_complete: bool,
    pub is_rolling_window: bool,
    pub removal_delay: Duration,
}

impl Default for FileRules {
    fn default() -> Self {
        Self { is_complete: false, is_rolling_window: false, removal_delay: Duration::from_hours(1) }
    }
}

/// A feed's file without its entries. The default is one without a time that ends in a line terminator.
#[derive(Clone, Debug, Default)]
pub struct ParsedFile {
    pub(crate) fingerprint: String,
    pub(crate) stamp: ImportStamp,
    /// The other publisher that has imported the feed last, if the file is unchanged since this one started.
    pub(crate) predecessor_id: Option<u64>,
    pub(crate) rules: FileRules,
    pub(crate) ending: Ending,
    pub(crate) cancelled_count: u64,
    pub(crate) columns: Option<String>,
    /// When the validity of one of its entries starts or ends, in Unix seconds.
    pub(crate) next_change_time: Option<u64>,
    pub(crate) content_digest: [u8; 32],
    pub(crate) entry_count: u64,
}

/// How the entries of a feed's file relate to those that the feed has.
#[derive(Clone, Copy, Default)]
pub(crate) struct FeedDifference {
    /// The entries that both have.
    pub shared_count: u64,
    /// The entries and exceptions that the file lacks.
    pub missing_count: u64,
    /// Whether the file has the last entry of the last complete one.
    pub has_last_entry: bool,
    /// Whether an unterminated last line states something that the feed does not.
    pub is_last_line_new: bool,
}

/// What a feed's file may change.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Verdict {
    Ignore,
    /// Its terminated lines apply, and nothing is removed.
    AddLines,
    Apply,
}

/// Formats `unix_seconds` as in RFC 3339.
pub(crate) fn format_time(unix_seconds: u64) -> String {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(unix_seconds.min(MAX_UNIX_SECONDS))).to_string()
}

/// Returns the later time. One after `unix_seconds` shows a wrong clock, and no order.
fn select_latest_time(stored: FileTime, own: FileTime, unix_seconds: u64) -> FileTime {
    [stored, own].into_iter().filter(|time| time.0 <= unix_seconds as i64).max().unwrap_or_default()
}

impl ImportStamp {
    /// Returns the stamp after the import of `file`.
    pub(crate) fn advance_to(self, file: Self, unix_seconds: u64) -> Self {
        Self {
            modification_time: select_latest_time(self.modification_time, file.modification_time, unix_seconds),
            ..file
        }
    }

    /// Returns why `file`, whose contents differ from the last imported ones, is ignored.
    pub(crate) fn find_outdated_cause(self, file: Self, is_inherited: bool, unix_seconds: u64) -> Option<&'static str> {
        if file.modification_time < self.advance_to(file, unix_seconds).modification_time {
            Some("the file is older than the published one")
        } else {
            is_inherited
                .then_some("the file differs from the published one, and is unchanged since this publisher took over")
        }
    }
}

impl ParsedFile {
    fn is_declared_complete(&self) -> bool {
        self.rules.is_complete || has_end_marker(&self.ending)
    }

    /// Returns the start of the fault of a file whose own end shows a cut.
    fn describe_truncation(&self) -> Option<String> {
        if self.is_declared_complete() {
            None
        } else if let Some(line) = &self.ending.unterminated_line {
            Some(format!("truncated: line {} has no line terminator", line.line))
        } else {
            self.ending.lacks_trailer.then(|| "truncated: the file lacks its trailer or further pages".to_owned())
        }
    }

    /// Returns the start of the fault of a file that is not complete.
    fn describe_incompleteness(&self, difference: FeedDifference) -> Option<String> {
        let FeedDifference { missing_count, has_last_entry, .. } = difference;
        let may_be_whole = self.is_declared_complete()
            || has_last_entry
            || missing_count <= FEW_ENTRIES
            || self.rules.is_rolling_window;
        self.describe_truncation().or_else(|| {
            (!may_be_whole).then(|| {
                format!("incomplete: the file lacks {missing_count} entries, with the last one of its predecessor")
            })
        })
    }
}

impl FeedState {
    /// Returns why `file` is an old copy.
    pub(crate) fn find_outdated_cause(
        &self,
        file: &ParsedFile,
        difference: FeedDifference,
        unix_seconds: u64,
    ) -> Option<&'static str> {
        // An interrupted download has the time of its last write, which is later than that of the complete file.
        // It may also have been applied, so a file that continues the applied one may be older than that.
        let is_continuation = difference.missing_count == 0
            && file.ending.last_entry != self.applied.last_entry
            && file.stamp.modification_time > self.applied.superseded_time;
        let modification_time = match file.describe_incompleteness(difference) {
            None if is_continuation => self.applied.superseded_time,
            None => self.applied.modification_time,
            Some(_) => self.stamp.modification_time,
        };
        ImportStamp { modification_time, ..self.stamp }
            .find_outdated_cause(file.stamp, file.predecessor_id.is_some(), unix_seconds)
            .filter(|_| file.content_digest != self.content_digest)
    }

    /// Returns what a file that fails the size guard may change, and its fault.
    fn guard_size(&self, file: &ParsedFile, difference: FeedDifference) -> Option<(Verdict, String)> {
        let size = SizeChange {
            previous_count: self.applied.entry_count,
            entry_count: file.entry_count,
            is_declared_complete: file.is_declared_complete(),
            is_rolling_window: file.rules.is_rolling_window,
        };
        let is_error_response = difference.shared_count == 0
            && (1..=FEW_ENTRIES).contains(&size.entry_count)
            && size.entry_count * ERROR_RESPONSE_FACTOR < size.previous_count
            && !file.ending.has_trailer;
        let is_window_cut = size.entry_count < size.previous_count / WINDOW_FALL_DIVISOR
            && !difference.has_last_entry
            && !size.is_declared_complete;
        let (verdict, direction, previous_count, effect) =
            if (SizeChange { previous_count: self.applied.nonzero_count, ..size }).is_large_rise() {
                (Verdict::Ignore, "grown", self.applied.nonzero_count, "is ignored")
            } else if is_error_response {
                (Verdict::Ignore, "shrunk", size.previous_count, "may be an error response, and is ignored")
            } else if size.is_large_fall() || is_window_cut {
                (Verdict::AddLines, "shrunk", size.previous_count, "removes nothing")
            } else {
                return None;
            };
        let setting = if size.is_rolling_window || is_error_response {
            ""
        } else {
            "; if its size varies by design, set `rolling_window = true` for it in feeds.toml"
        };
        let remedy = format!("the file {effect} until the size recovers or `feeds accept` is run{setting}");
        Some((verdict, format!("{direction}: {} entries after {previous_count}; {remedy}", size.entry_count)))
    }

    /// Decides what `file` may change, and records it with any hold.
    pub(crate) fn guard_file(&mut self, file: &ParsedFile, difference: FeedDifference, unix_seconds: u64) -> Verdict {
        let change_time = self.record_import(file, unix_seconds);
        let due_time = change_time.saturating_add(file.rules.removal_delay.as_secs());
        let incompleteness = file.describe_incompleteness(difference).filter(|_| unix_seconds < due_time);
        // The missing part may have the lines that cancel the entries that look new.
        let lacks_cancellations = file.cancelled_count < self.applied.cancelled_count;
        let (verdict, fault) = match (self.guard_size(file, difference), incompleteness) {
            (Some(hold), _) => hold,
            (None, None) => {
                if file.describe_truncation().is_none() {
                    self.record_applied_time(file, difference.missing_count > 0, unix_seconds);
                }
                self.record_applied_file(file);
                return Verdict::Apply;
            }
            (None, Some(cause)) => {
                self.next_import_time = self.next_import_time.into_iter().chain([due_time]).min();
                if difference.missing_count == 0 && !difference.is_last_line_new && !lacks_cancellations {
                    self.record_applied_count(file.entry_count);
                    return Verdict::AddLines;
                }
                let window_setting = if cause.starts_with("incomplete") {
                    ", or `rolling_window = true` if it holds only recent entries"
                } else {
                    ""
                };
                let fault = format!(
                    "{cause}, so it applies fully at {} unless it changes; `feeds accept` applies it now; set \
                     `is_complete = true` for it in feeds.toml if it is always replaced atomically{window_setting}",
                    format_time(due_time)
                );
                (Verdict::AddLines, fault)
            }
        };
        self.hold = Some(fault);
        if lacks_cancellations { Verdict::Ignore } else { verdict }
    }

    /// Makes `file` the feed's contents, whatever the rules say.
    pub(crate) fn accept_file(&mut self, file: &ParsedFile, unix_seconds: u64) {
        self.stamp = ImportStamp::default();
        self.record_import(file, unix_seconds);
        let time = self.stamp.modification_time;
        (self.applied.modification_time, self.applied.superseded_time) = (time, time);
        self.record_applied_file(file);
    }

    /// Ends every hold, and returns since when the feed's file has had the contents of `file`.
    fn record_import(&mut self, file: &ParsedFile, unix_seconds: u64) -> u64 {
        let change_time = self.change_time.filter(|_| self.content_digest == file.content_digest);
        let change_time = change_time.unwrap_or(unix_seconds).min(unix_seconds);
        *self = Self {
            id: self.id,
            stamp: self.stamp.advance_to(file.stamp, unix_seconds),
            fingerprint: file.fingerprint.clone(),
            content_digest: file.content_digest,
            change_time: Some(change_time),
            entry_count: file.entry_count,
            columns: file.columns.clone(),
            applied: self.applied,
            hold: None,
            next_import_time: file.next_change_time,
            is_rolled_back: false,
        };
        change_time
    }

    fn record_applied_time(&mut self, file: &ParsedFile, has_removals: bool, unix_seconds: u64) {
        let applied = &mut self.applied;
        let time = select_latest_time(applied.modification_time, file.stamp.modification_time, unix_seconds);
        if file.is_declared_complete() {
            applied.superseded_time = time;
        } else if has_removals {
            applied.superseded_time = applied.modification_time;
        }
        applied.modification_time = time;
    }

    fn record_applied_file(&mut self, file: &ParsedFile) {
        self.applied =
            AppliedFile { last_entry: file.ending.last_entry, cancelled_count: file.cancelled_count, ..self.applied };
        self.record_applied_count(file.entry_count);
    }

    fn record_applied_count(&mut self, entry_count: u64) {
        self.applied.entry_count = entry_count;
        if entry_count > 0 {
            self.applied.nonzero_count = entry_count;
        }
    }
}
