//! The size guard, which every replacement and every watched file passes.

use blindlist_feed::{Ending, FileSummary};
use serde::{Deserialize, Serialize};

use crate::{Hash, SourceError};

/// A removal of this many entries is an ordinary edit of a list of any size.
pub(crate) const FEW_ENTRIES: u64 = 5;
/// A fall by more than the previous count divided by this needs a person.
const FALL_DIVISOR: u64 = 5;
/// The same for a file that is declared complete.
const DECLARED_FALL_DIVISOR: u64 = 2;
/// A rise to more than this multiple of the previous count needs a person.
const RISE_FACTOR: u64 = 20;
/// A list of up to this many entries is typed rather than downloaded, and editors often omit its last newline.
pub(crate) const SHORT_LIST_ENTRIES: u64 = 100;

/// The guards of a list's size that a person lifts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SizeOverrides {
    /// Accepts any fall.
    pub allow_shrink: bool,
    /// Accepts any rise.
    pub allow_growth: bool,
}

impl SizeOverrides {
    /// Lifts both guards.
    pub const ALL: Self = Self { allow_shrink: true, allow_growth: true };
}

/// How one file of a publication ends.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FileEnding {
    /// The file's path, for messages.
    pub name: String,
    /// What its import has found.
    pub ending: Ending,
}

impl From<&FileSummary> for FileEnding {
    fn from(file: &FileSummary) -> Self {
        Self { name: file.file.display().to_string(), ending: file.ending.clone() }
    }
}

impl FileEnding {
    pub(crate) fn create_error(&self) -> SourceError {
        match &self.ending.unterminated_line {
            Some(line) => SourceError::UnterminatedLine { file: self.name.clone(), line: line.line },
            None => SourceError::MissingTrailer { file: self.name.clone() },
        }
    }
}

/// Returns the hashes that are wrong if the last line is truncated.
pub(crate) fn list_unterminated_hashes(ending: &Ending) -> &[Hash] {
    ending.unterminated_line.as_ref().map_or(&[], |line| &line.exclusive_hashes)
}

/// Returns whether a file's own syntax marks its end.
pub(crate) fn has_end_marker(ending: &Ending) -> bool {
    ending.has_trailer || ending.is_json_document
}

/// The entry count of new contents, and of those that they replace.
#[derive(Clone, Copy, Default)]
pub(crate) struct SizeChange {
    pub previous_count: u64,
    pub entry_count: u64,
    pub is_declared_complete: bool,
    pub is_rolling_window: bool,
}

impl SizeChange {
    pub fn is_large_rise(&self) -> bool {
        let limit = RISE_FACTOR * self.previous_count.max(FEW_ENTRIES);
        self.previous_count > 0 && self.entry_count > limit && !self.is_rolling_window
    }

    pub fn is_large_fall(&self) -> bool {
        let divisor = if self.is_declared_complete { DECLARED_FALL_DIVISOR } else { FALL_DIVISOR };
        self.previous_count.saturating_sub(self.entry_count) > (self.previous_count / divisor).max(FEW_ENTRIES)
            && !(self.is_rolling_window && self.entry_count > 0)
    }

    /// Refuses a replacement of the whole list whose size falls or rises too far.
    pub fn check_replacement(&self, overrides: SizeOverrides) -> Result<(), SourceError> {
        let (previous_count, record_count) = (self.previous_count, self.entry_count);
        let is_guarded = previous_count > SHORT_LIST_ENTRIES;
        let is_fall = (is_guarded && self.is_large_fall()) || (record_count == 0 && previous_count > 0);
        if is_fall && !overrides.allow_shrink {
            Err(SourceError::Shrunk { previous_count, record_count })
        } else if is_guarded && self.is_large_rise() && !overrides.allow_growth {
            Err(SourceError::Grown { previous_count, record_count })
        } else {
            Ok(())
        }
    }
}

/// Refuses the first version of a list, with `entry_count` entries from `files`, if a publisher would refuse it.
pub fn check_first_list(files: &[FileEnding], entry_count: u64) -> Result<(), SourceError> {
    let is_suspect =
        |file: &&FileEnding| !list_unterminated_hashes(&file.ending).is_empty() && entry_count > SHORT_LIST_ENTRIES;
    files.iter().find(is_suspect).map_or(Ok(()), |file| Err(file.create_error()))
}
