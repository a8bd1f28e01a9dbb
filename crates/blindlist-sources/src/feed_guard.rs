//! The rules that decide what a watched file may change. `docs/feeds.md` states them.

use std::collections::BTreeSet;
use std::time::{Duration, UNIX_EPOCH};

use blindlist_feed::Ending;

use crate::Hash;
use crate::feed_files::{FileDigest, Transfer};
use crate::feed_history::HashPrefix;
use crate::feed_state::{DelayedChanges, FeedState, FileTime, ImportStamp};
use crate::guard::{FEW_ENTRIES, SHORT_LIST_ENTRIES, SizeChange, has_end_marker};

/// A few unknown entries in place of over this many times as many are the links of an error response.
const ERROR_RESPONSE_FACTOR: u64 = 10;
/// A rolling window that lacks its last entry may fall to its count divided by this.
const WINDOW_FALL_DIVISOR: u64 = 10;
/// Successive falls need a person once the count is below its peak divided by this.
const PEAK_FALL_DIVISOR: u64 = 2;
const SHRUNK_FAULT_NAME: &str = "shrunk";
/// The changes of one feed that wait for `removal_delay` at a time. It bounds the size of the replicated state.
const MAX_DELAYED_COUNT: usize = 16_384;
/// The last second that RFC 3339 can express.
const MAX_UNIX_SECONDS: u64 = 253_402_300_799;
const PARTIAL_PAGE_FAULT: &str = "truncated: the file is a TAXII page that states that more follow, so it removes \
    only what has ended; raise the `limit` of the request, or deliver all objects in one file";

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
    /// The other publisher that has imported the feed last, if the file may be an old copy from before this term.
    pub(crate) predecessor_id: Option<u64>,
    pub(crate) rules: FileRules,
    pub(crate) file_digest: FileDigest,
    pub(crate) transfer: Transfer,
    pub(crate) ending: Ending,
    pub(crate) cancelled_count: u64,
    pub(crate) cancelled_prefixes: Option<Vec<HashPrefix>>,
    pub(crate) columns: Option<String>,
    /// When the validity of one of its entries starts or ends, in Unix seconds.
    pub(crate) next_change_time: Option<u64>,
    /// The entries whose validity has ended, in ascending order.
    pub(crate) expired_hashes: Vec<Hash>,
    /// The digest of the URL from which it was downloaded.
    pub(crate) url_digest: Option<String>,
    pub(crate) content_digest: [u8; 32],
    pub(crate) indicator_digest: u64,
    pub(crate) entry_count: u64,
}

/// How the entries of a feed's file relate to those that the feed has.
#[derive(Default)]
pub(crate) struct FeedDifference {
    /// The entries that both have.
    pub shared_count: u64,
    /// The entries and exceptions that the file lacks, apart from `expired_hashes`.
    pub missing_hashes: Vec<Hash>,
    /// Whether `missing_hashes` has an exception.
    pub lacks_exception: bool,
    /// The entries of whose indicators the file ends every one. No cut causes that, so no rule counts them.
    pub expired_hashes: Vec<Hash>,
    /// Whether the file has the last entry of the last complete one.
    pub has_last_entry: bool,
    /// Whether the file may list an entry that the last applied one has cancelled.
    pub may_list_cancelled_entry: bool,
    /// What an unterminated last line states and the feed does not.
    pub new_last_line_hashes: Vec<Hash>,
}

/// What a feed's file may change.
#[derive(PartialEq, Eq)]
pub(crate) enum Verdict {
    Ignore,
    /// Its terminated lines apply. A removal or an unterminated line applies only to `due_hashes`.
    AddLines {
        due_hashes: BTreeSet<Hash>,
    },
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
                .then_some("the file precedes this publisher's takeover, and may be older than the published one")
        }
    }
}

impl ParsedFile {
    /// The file's own statement that it is partial outweighs a whole transfer.
    pub(crate) fn is_declared_complete(&self) -> bool {
        let is_whole_feed = self.transfer == Transfer::Whole && !self.ending.lacks_trailer;
        self.rules.is_complete || has_end_marker(&self.ending) || is_whole_feed
    }

    /// Returns the fault that starts with `cause`, of a file that applies at `due_time`.
    fn describe_delay(&self, cause: &str, due_time: u64, is_likely_cut: bool) -> String {
        let window_setting = if !is_likely_cut && !self.rules.is_rolling_window {
            ", or `rolling_window = true` if it holds only recent entries"
        } else {
            ""
        };
        format!(
            "{cause}, so it applies fully at {} unless it changes; `feeds accept` applies it now; set \
             `is_complete = true` for it in feeds.toml if it is always replaced atomically{window_setting}",
            format_time(due_time)
        )
    }

    /// Returns the start of the fault of a file whose own end shows a cut.
    fn describe_truncation(&self) -> Option<String> {
        if self.is_declared_complete() {
            None
        } else if let Some(line) = &self.ending.unterminated_line {
            Some(format!("truncated: line {} has no line terminator", line.line))
        } else {
            self.ending.lacks_trailer.then(|| "truncated: the file lacks its trailer".to_owned())
        }
    }
}

impl FeedState {
    /// Returns whether the arrival of `file` is like that of an interrupted download.
    ///
    /// `curl -R` and `wget` give a whole file the server's time, which has whole seconds. An interrupted one keeps the
    /// time of its last write. A window's files often lack the last entry, so none would record a change of the tool.
    fn may_be_interrupted(&self, file: &ParsedFile) -> bool {
        let has_server_time = |(seconds, nanoseconds): FileTime| seconds > 0 && nanoseconds == 0;
        file.transfer == Transfer::Unconfirmed
            || (has_server_time(self.applied.modification_time)
                && !has_server_time(file.stamp.modification_time)
                && !self.history.has_local_times
                && !file.rules.is_rolling_window)
    }

    /// Returns the start of the fault of a file that is not complete.
    fn describe_incompleteness(&self, file: &ParsedFile, difference: &FeedDifference) -> Option<String> {
        let missing_count = difference.missing_hashes.len() as u64;
        let may_lack_end = missing_count > 0 && !difference.has_last_entry;
        let cause = if file.is_declared_complete() {
            None
        } else if self.may_be_interrupted(file) {
            // A source that drops a withdrawal together with its entry lowers the count too.
            let lacks_withdrawal = file.cancelled_count < self.applied.cancelled_count
                && (difference.may_list_cancelled_entry || file.transfer == Transfer::Unconfirmed);
            (may_lack_end || difference.lacks_exception || lacks_withdrawal)
                .then(|| "incomplete: the file may be an interrupted download".to_owned())
        } else {
            // A window replaces or drops its oldest entries. A cut keeps some entries, and lowers the count.
            let size = SizeChange { is_rolling_window: false, ..self.compare_size(file, difference) };
            let is_turnover =
                file.rules.is_rolling_window && (missing_count >= size.previous_count || !size.is_large_fall());
            (may_lack_end && missing_count > FEW_ENTRIES && !is_turnover).then(|| {
                format!("incomplete: the file lacks {missing_count} entries, with the last one of its predecessor")
            })
        };
        file.describe_truncation().or(cause)
    }

    /// Returns whether the feed must be imported again at `unix_seconds`, although its file is unchanged. That includes
    /// an import by a clock that was ahead.
    pub(crate) fn is_import_due(&self, unix_seconds: u64) -> bool {
        self.next_import_time.is_some_and(|time| time <= unix_seconds) || unix_seconds < self.history.import_time
    }

    /// Returns why `file` is an old copy.
    pub(crate) fn find_outdated_cause(
        &self,
        file: &ParsedFile,
        difference: &FeedDifference,
        unix_seconds: u64,
    ) -> Option<&'static str> {
        if file.content_digest == self.content_digest || Some(file.file_digest) == self.history.file_digest {
            return None;
        }
        // A return to the previous file undoes a mistake, and a server is its feed's source.
        if self.history.count_later_files(file.file_digest).is_some_and(|count| count > 1)
            && difference.missing_hashes.len() as u64 > FEW_ENTRIES
            && file.url_digest.is_none()
        {
            return Some("the file is a copy of one that several others have followed");
        }
        // An interrupted download has the time of its last write, which is later than that of the complete file.
        // It may also have been applied, so a file that continues the applied one may be older than that.
        let is_continuation = difference.missing_hashes.is_empty()
            && file.ending.last_entry != self.applied.last_entry
            && file.stamp.modification_time > self.applied.superseded_time;
        let modification_time = match self.describe_incompleteness(file, difference) {
            None if is_continuation => self.applied.superseded_time,
            None => self.applied.modification_time,
            Some(_) => self.stamp.modification_time,
        };
        ImportStamp { modification_time, ..self.stamp }.find_outdated_cause(
            file.stamp,
            file.predecessor_id.is_some(),
            unix_seconds,
        )
    }

    fn compare_size(&self, file: &ParsedFile, difference: &FeedDifference) -> SizeChange {
        SizeChange {
            previous_count: self.applied.entry_count.saturating_sub(difference.expired_hashes.len() as u64),
            entry_count: file.entry_count,
            is_declared_complete: file.is_declared_complete(),
            is_rolling_window: file.rules.is_rolling_window,
        }
    }

    /// Returns whether a file that fails the size guard may add its lines, and its fault.
    fn guard_size(&self, file: &ParsedFile, difference: &FeedDifference) -> Option<(bool, String)> {
        let size = self.compare_size(file, difference);
        let peak_count = self.history.get_peak_count().saturating_sub(difference.expired_hashes.len() as u64);
        let is_gradual_fall = size.entry_count < size.previous_count.min(peak_count / PEAK_FALL_DIVISOR)
            && peak_count > SHORT_LIST_ENTRIES
            && !size.is_rolling_window;
        let is_error_response = difference.shared_count == 0
            && (1..=FEW_ENTRIES).contains(&size.entry_count)
            && size.entry_count * ERROR_RESPONSE_FACTOR < size.previous_count
            && !file.ending.has_trailer;
        let is_window_cut = size.entry_count < size.previous_count / WINDOW_FALL_DIVISOR
            && !difference.has_last_entry
            && !size.is_declared_complete;
        let (adds_lines, direction, previous_count, effect) =
            if (SizeChange { previous_count: self.applied.nonzero_count, ..size }).is_large_rise() {
                (false, "grown", self.applied.nonzero_count, "is ignored")
            } else if is_error_response {
                (false, SHRUNK_FAULT_NAME, size.previous_count, "may be an error response, and is ignored")
            } else if size.is_large_fall() || is_window_cut {
                (true, SHRUNK_FAULT_NAME, size.previous_count, "removes nothing")
            } else if is_gradual_fall {
                (true, SHRUNK_FAULT_NAME, peak_count, "continues the falls of a day, and removes nothing")
            } else {
                return None;
            };
        let setting = if size.is_rolling_window || is_error_response {
            ""
        } else {
            "; if its size varies by design, set `rolling_window = true` for it in feeds.toml"
        };
        let remedy = format!("the file {effect} until the size recovers or `feeds accept` is run{setting}");
        Some((adds_lines, format!("{direction}: {} entries after {previous_count}; {remedy}", size.entry_count)))
    }

    /// Decides what `file` may change, and records it with any hold.
    pub(crate) fn guard_file(&mut self, file: &ParsedFile, difference: &FeedDifference, unix_seconds: u64) -> Verdict {
        self.select_source(file);
        // The passing of time ends no such hold.
        if !self.hold.as_ref().is_some_and(|fault| fault.starts_with(SHRUNK_FAULT_NAME)) {
            self.history.remove_old_peaks(unix_seconds);
        }
        let previous = std::mem::take(&mut self.delayed);
        // Only another response shows that the changes of one that may have been interrupted have lasted.
        let may_end_delay =
            file.transfer != Transfer::Unconfirmed || file.stamp.file_identity != self.stamp.file_identity;
        let change_time = self.record_import(file, unix_seconds);
        let compute_due_time = |time: u64| time.saturating_add(file.rules.removal_delay.as_secs());
        let is_due = |time: &u64| may_end_delay && compute_due_time(*time) <= unix_seconds;
        // The missing part may have the lines that cancel the entries that look new.
        let lacks_cancellations = file.cancelled_count < self.applied.cancelled_count;
        if let Some((adds_lines, fault)) = self.guard_size(file, difference) {
            self.hold = Some(fault);
            return if adds_lines && !lacks_cancellations { self.add_lines(difference, []) } else { Verdict::Ignore };
        }
        if file.ending.has_more_pages && !file.is_declared_complete() {
            self.hold = Some(PARTIAL_PAGE_FAULT.to_owned());
            let verdict = self.add_lines(difference, []);
            self.record_applied_count(file.entry_count.max(self.applied.entry_count));
            return verdict;
        }
        let cause = self.describe_incompleteness(file, difference);
        let is_likely_cut = cause.is_some() && (file.describe_truncation().is_some() || self.may_be_interrupted(file));
        let is_held_by_time = is_likely_cut
            && file.describe_truncation().is_none()
            && file.transfer != Transfer::Unconfirmed
            && difference.missing_hashes.len() as u64 <= FEW_ENTRIES;
        let Some(cause) = cause.filter(|_| !is_due(&change_time)) else {
            self.history.has_local_times |= is_held_by_time;
            if !is_likely_cut {
                self.record_applied_time(file, !difference.missing_hashes.is_empty(), unix_seconds);
            }
            self.record_expiries(difference);
            self.record_applied_file(file);
            return Verdict::Apply;
        };
        let changed_hashes = difference.missing_hashes.iter().chain(&difference.new_last_line_hashes);
        let (known, new): (Vec<_>, Vec<_>) = changed_hashes.partition(|hash| previous.start_times.contains_key(*hash));
        let change_count = known.len() + new.len();
        // A start after `unix_seconds` comes from a clock that was ahead.
        let get_start_time = |time: Option<u64>| time.unwrap_or(unix_seconds).min(unix_seconds);
        let add_start_time = |hash: &Hash| (*hash, get_start_time(previous.start_times.get(hash).copied()));
        self.delayed = DelayedChanges {
            start_times: known.into_iter().chain(new).take(MAX_DELAYED_COUNT).map(add_start_time).collect(),
            cancellation_loss_time: lacks_cancellations.then(|| get_start_time(previous.cancellation_loss_time)),
        };
        let start_times = self.delayed.start_times.values().chain(&self.delayed.cancellation_loss_time);
        let due_times = start_times.chain([&change_time]).map(|time| compute_due_time(*time));
        self.next_import_time = due_times.chain(self.next_import_time).min();
        self.hold = Some(file.describe_delay(&cause, compute_due_time(change_time), is_likely_cut));
        if self.delayed.cancellation_loss_time.is_some_and(|time| !is_due(&time)) {
            return Verdict::Ignore;
        }
        if self.delayed.cancellation_loss_time.take().is_some() {
            self.record_cancellations(file);
        }
        let due_hashes = Vec::from_iter(self.delayed.start_times.extract_if(.., |_, time| is_due(time)));
        let due_count = due_hashes.len();
        self.history.has_local_times |= is_held_by_time && due_count > 0;
        let verdict = self.add_lines(difference, due_hashes.into_iter().map(|(hash, _)| hash));
        self.hold.take_if(|_| due_count == change_count);
        if due_count > 0 || change_count == 0 {
            self.record_applied_count(file.entry_count);
        }
        verdict
    }

    /// Returns the verdict that adds a file's lines, and applies its expiries and its changes to `due_hashes`.
    fn add_lines(&mut self, difference: &FeedDifference, due_hashes: impl IntoIterator<Item = Hash>) -> Verdict {
        self.record_expiries(difference);
        Verdict::AddLines { due_hashes: difference.expired_hashes.iter().copied().chain(due_hashes).collect() }
    }

    fn record_expiries(&mut self, difference: &FeedDifference) {
        let expired_count = difference.expired_hashes.len() as u64;
        self.applied.entry_count = self.applied.entry_count.saturating_sub(expired_count);
        self.history.record_expiries(expired_count);
    }

    /// Forgets the modification times if `file` comes from another URL, with whose times they do not compare.
    pub(crate) fn select_source(&mut self, file: &ParsedFile) {
        if self.url_digest != file.url_digest {
            self.stamp.modification_time = FileTime::default();
            (self.applied.modification_time, self.applied.superseded_time) = Default::default();
        }
    }

    /// Makes `file` the feed's contents, whatever the rules say.
    pub(crate) fn accept_file(&mut self, file: &ParsedFile, unix_seconds: u64) {
        self.stamp = ImportStamp::default();
        self.record_import(file, unix_seconds);
        let time = self.stamp.modification_time;
        (self.applied.modification_time, self.applied.superseded_time) = (time, time);
        self.record_applied_file(file);
        self.history.clear_peaks();
        self.history.has_local_times = false;
    }

    /// Ends every hold, and returns since when the feed's file has had the contents of `file`.
    fn record_import(&mut self, file: &ParsedFile, unix_seconds: u64) -> u64 {
        let change_time = self.change_time.filter(|_| self.content_digest == file.content_digest);
        let change_time = change_time.unwrap_or(unix_seconds).min(unix_seconds);
        self.history.record_import(file.file_digest, unix_seconds);
        self.history.indicator_digest = file.indicator_digest;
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
            url_digest: file.url_digest.clone(),
            delayed: DelayedChanges::default(),
            history: std::mem::take(&mut self.history),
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
        self.history.has_local_times = false;
    }

    fn record_cancellations(&mut self, file: &ParsedFile) {
        self.applied.cancelled_count = file.cancelled_count;
        self.history.cancelled_prefixes.clone_from(&file.cancelled_prefixes);
    }

    fn record_applied_file(&mut self, file: &ParsedFile) {
        self.applied.last_entry = file.ending.last_entry;
        self.record_cancellations(file);
        self.record_applied_count(file.entry_count);
        self.history.record_applied_file(file.file_digest);
    }

    fn record_applied_count(&mut self, entry_count: u64) {
        if entry_count < self.applied.entry_count {
            self.history.record_fall(self.applied.entry_count);
        }
        self.applied.entry_count = entry_count;
        if entry_count > 0 {
            self.applied.nonzero_count = entry_count;
        }
    }
}
