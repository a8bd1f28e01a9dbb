//! Decides whether a feed's file is truncated within its last line, from how the feed's last complete file ended.

use serde::{Deserialize, Serialize};

use crate::Hash;

/// How long a feed without final line terminators removes nothing while all its files look truncated. A feed that
/// replaces all its entries always looks so.
const REMOVAL_DELAY_SECONDS: i64 = 24 * 3600;

/// What an import has found at the end of a file.
#[derive(Clone, Copy, Debug)]
pub struct EndingEvidence {
    /// The number of the last line, if it has no line terminator.
    pub unterminated_line: Option<u64>,
    /// The file's last entry.
    pub last_entry: Option<Hash>,
    /// Whether the file has the entry [`FeedEnding::last_entry`], so that it is not truncated before it.
    pub has_previous_last_entry: bool,
    /// The distinct entries of the file.
    pub entry_count: u64,
    /// In Unix seconds.
    pub modification_time: i64,
}

/// A last line that is held because it may be a prefix of the real one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Truncation {
    /// The line number, from 1.
    pub line: u64,
    /// Whether the feed's missing entries stay listed.
    pub blocks_removals: bool,
    /// The modification time of the first of the consecutive truncated files, in Unix seconds.
    start_time: i64,
}

/// How a feed's last complete file ended, and whether its present file is truncated.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedEnding {
    is_terminated: bool,
    /// The last entry of the last file that could remove entries.
    pub last_entry: Option<Hash>,
    /// The distinct entries of that file.
    entry_count: u64,
    /// Present while the last line is held.
    pub truncation: Option<Truncation>,
}

impl FeedEnding {
    /// Returns the ending of a file that is taken as complete.
    pub fn new(file: &EndingEvidence) -> Self {
        Self {
            is_terminated: file.unterminated_line.is_none(),
            last_entry: file.last_entry,
            entry_count: file.entry_count,
            truncation: None,
        }
    }

    /// Returns the feed's ending after `file`. `confirm_line` returns whether its unterminated line is complete by its
    /// syntax or has a listed entry.
    pub fn evaluate_file<Error>(
        self,
        file: &EndingEvidence,
        confirm_line: impl FnOnce() -> Result<bool, Error>,
    ) -> Result<Self, Error> {
        let Some(line) = file.unterminated_line else {
            // A feed without final terminators has one when it is truncated at the end of a line.
            return Ok(Self { is_terminated: self.is_terminated || file.has_previous_last_entry, ..Self::new(file) });
        };
        let repeats_held_line =
            self.truncation.is_some_and(|truncation| !truncation.blocks_removals) && file.last_entry == self.last_entry;
        let has_previous_end = file.has_previous_last_entry && !repeats_held_line;
        // A prefix can be a listed entry, as `||a.example` of `||a.example^` is, so a lower count is suspect as well.
        if !self.is_terminated && (has_previous_end || (file.entry_count >= self.entry_count && confirm_line()?)) {
            return Ok(Self::new(file));
        }
        let start_time = self.truncation.map_or(file.modification_time, |truncation| truncation.start_time);
        let blocks_removals =
            self.is_terminated || file.modification_time.saturating_sub(start_time) < REMOVAL_DELAY_SECONDS;
        let reference = if blocks_removals { self } else { Self::new(file) };
        Ok(Self { truncation: Some(Truncation { line, blocks_removals, start_time }), ..reference })
    }
}
