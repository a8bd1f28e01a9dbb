//! The result of an accepted import.

use std::fmt;
use std::path::PathBuf;
use std::time::SystemTime;

use blindlist_table::Change;
use serde::{Deserialize, Serialize};

use crate::error::quote_names;
use crate::{FeedFormat, Indicator, SkipReason};

/// A host or URL that a file exempts from its own wider entries, with an `@@` rule or an allow array.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Exception {
    /// The hash of `expression`.
    pub hash: [u8; 32],
    /// The canonical expression.
    pub expression: Box<str>,
}

/// The columns or JSON keys of a table. `Display` gives one line.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ColumnReport {
    /// The known feed whose settings apply.
    pub preset: Option<String>,
    /// The columns that decide what is listed, or supply a record's fields.
    pub used: Vec<String>,
    /// The other columns.
    pub ignored: Vec<String>,
}

impl ColumnReport {
    /// Bounds the size of the report, whatever keys a file has.
    pub(crate) fn add_column(&mut self, name: &str, is_used: bool) {
        const MAX_NAME_COUNT: usize = 256;
        const MAX_NAME_BYTES: usize = 128;
        let name = &name[..name.floor_char_boundary(MAX_NAME_BYTES)];
        let names = if is_used { &mut self.used } else { &mut self.ignored };
        if names.len() < MAX_NAME_COUNT && !names.iter().any(|other| other == name) {
            names.push(name.to_owned());
        }
    }

    pub(crate) fn merge_report(&mut self, other: Self) {
        self.preset = self.preset.take().or(other.preset);
        other.used.iter().for_each(|name| self.add_column(name, true));
        other.ignored.iter().for_each(|name| self.add_column(name, false));
        // A document and its rows may have keys of the same name.
        self.ignored.retain(|name| !self.used.contains(name));
    }
}

impl fmt::Display for ColumnReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(preset) = &self.preset {
            write!(formatter, "preset {preset}; ")?;
        }
        write!(formatter, "columns used: {}; ignored: {}", quote_names(&self.used), quote_names(&self.ignored))
    }
}

/// An accepted import.
pub struct Import {
    /// One change per hash, in ascending hash order. Of several entries with one hash, the highest
    /// [`get_specificity`](crate::get_specificity) wins, except that an entry with `op` overrides all earlier ones.
    pub changes: Vec<Change>,
    /// The canonical expression of the change at the same index.
    pub expressions: Vec<Box<str>>,
    /// The exceptions that only entries of their own file cover, in ascending hash order. None has the hash of an upsert.
    pub exceptions: Vec<Exception>,
    /// The earliest time after [`now`](crate::ImportOptions::now) at which an indicator starts or ceases to be valid.
    pub next_change_time: Option<SystemTime>,
    /// The earliest one at which an indicator starts to be valid.
    pub next_start_time: Option<SystemTime>,
    /// The highest version of each STIX indicator, with the records of the upserts that only indicators list.
    pub indicators: Vec<Indicator>,
    /// Whether a line comes from `export --urls`.
    pub is_export: bool,
    /// The entries of the indicators that have expired or are revoked, in ascending order. Another one may still list them.
    pub expired_hashes: Vec<[u8; 32]>,
    /// The deletes that only withdrawn rows state. Unlike the others, they end no exception.
    pub withdrawn_hashes: Vec<[u8; 32]>,
    /// The first skipped entries, in input order, at most `max_skipped_samples`.
    pub skipped: Vec<SkippedEntry>,
    /// Number of skipped entries, including those not in `skipped`.
    pub skipped_count: u64,
    /// The first imported rows that name more than their entries cover, at most `max_skipped_samples`.
    pub warnings: Vec<SkippedEntry>,
    /// Number of such rows, including those not in `warnings`.
    pub warning_count: u64,
    /// Number of valid entries that another entry with the same hash superseded.
    pub duplicate_count: u64,
    /// One summary per input file, in input order.
    pub files: Vec<FileSummary>,
}

impl fmt::Debug for Import {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut output = formatter.debug_struct("Import");
        output.field("change_count", &self.changes.len()).field("files", &self.files).finish_non_exhaustive()
    }
}

/// What one file contributed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct FileSummary {
    /// Path of the file, or name of the reader.
    pub file: PathBuf,
    /// The stated format, or that of the first data line.
    pub format: FeedFormat,
    /// Number of valid entries, duplicates included.
    pub entry_count: u64,
    /// Number of skipped entries.
    pub skipped_count: u64,
    /// `None` for a list without columns.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub columns: Option<ColumnReport>,
    /// What the end of the file shows about a truncation.
    #[serde(skip)]
    pub ending: Ending,
    /// Number of lines, records or array elements that have an entry or are skipped.
    #[serde(skip)]
    pub row_count: u64,
    /// Number of entries that an exception or a withdrawn row of the file cancels.
    #[serde(skip)]
    pub cancelled_count: u64,
    /// Their distinct hashes, in ascending order.
    #[serde(skip)]
    pub cancelled_hashes: Vec<[u8; 32]>,
}

/// An entry that was not imported. `Display` gives `file:line: reason`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct SkippedEntry {
    /// Path of the file, or name of the reader.
    pub file: PathBuf,
    /// Line on which the entry starts, from 1.
    pub line: u64,
    /// Index of the entry in a JSON array, from 0. Such an array is often a single line.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub element_index: Option<u64>,
    /// Why the entry was skipped.
    pub reason: SkipReason,
}

impl fmt::Display for SkippedEntry {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}: ", self.file.display(), self.line)?;
        if let Some(element_index) = self.element_index {
            write!(formatter, "array index {element_index}: ")?;
        }
        write!(formatter, "{}", self.reason)
    }
}

/// What the end of a file shows about a truncation.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ending {
    /// Whether the last line is a comment that states the right number of entries.
    pub has_trailer: bool,
    /// Whether the file is a known export without its trailer, or a TAXII page that states that more follow.
    pub lacks_trailer: bool,
    /// Whether it is such a page.
    #[serde(default)]
    pub has_more_pages: bool,
    /// Whether the file is one JSON document that holds the whole list.
    pub is_json_document: bool,
    /// Whether only whitespace follows the last line terminator.
    pub ends_with_newline: bool,
    /// The hash of the last entry, in input order, that no other line cancels. `None` if the last 32 are cancelled.
    pub last_entry: Option<[u8; 32]>,
    /// Present if the file may be truncated within its last line. The line is imported; the caller decides.
    pub unterminated_line: Option<UnterminatedLastLine>,
}

/// A last line that has no line terminator, and whose syntax does not show that it is complete.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnterminatedLastLine {
    /// The line number, from 1.
    pub line: u64,
    /// The changes and exceptions that no terminated line of the import states. They are wrong if the line is truncated.
    pub exclusive_hashes: Vec<[u8; 32]>,
}
