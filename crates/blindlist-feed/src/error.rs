//! Reasons for refusing a whole import.

use std::io;
use std::path::{Path, PathBuf};

use crate::{MAX_COMPRESSION_RATIO, MAX_LINE_BYTES, SettingHint, SkipReason};

/// The names or values of a list that a message shows.
pub(crate) const MAX_QUOTED_NAME_COUNT: usize = 40;

/// A refused import. Nothing of it may be published.
#[derive(Debug, thiserror::Error)]
#[error("{}{reason}", file.as_ref().map(|file| format!("{}: ", file.display())).unwrap_or_default())]
pub struct ImportError {
    /// The file that was being read, or `None` if the reason concerns all files together.
    pub file: Option<PathBuf>,
    /// Why the import was refused.
    pub reason: RefusalReason,
}

impl ImportError {
    pub(crate) fn new(file: &Path, reason: RefusalReason) -> Self {
        Self { file: Some(file.to_owned()), reason }
    }
}

/// Why an import was refused. Line numbers start at 1.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum RefusalReason {
    /// The list of files is empty.
    #[error("no input file was given")]
    NoFiles,
    /// Opening, reading or decompressing failed.
    #[error("read failed: {0}")]
    Io(io::Error),
    /// The content is not text.
    #[error("content is not UTF-8, UTF-16 with a byte order mark, or gzip; extract archives and save as UTF-8 text")]
    NotText,
    /// The content is a web page, typically an error page.
    #[error("content is an HTML or XML page, not a feed")]
    Html,
    /// The content is the configuration of a DNS resolver.
    #[error("content is in {format} format, which is not supported; use the feed's domain, hosts or Adblock form")]
    ResolverFormat {
        /// `dnsmasq`, `Unbound`, `BIND` or `RPZ`.
        format: &'static str,
    },
    /// The content is not in the format that the settings state.
    #[error("content is not JSON, but the settings state the format json or jsonl")]
    NotJson,
    /// A table does not show which column holds the entries, or which rows are to be listed.
    #[error("{cause}; the columns are {columns}{}", hint.as_ref().map(|hint| format!("; add {hint}")).unwrap_or_default())]
    AmbiguousTable {
        /// What is ambiguous.
        cause: String,
        /// The quoted names of the columns.
        columns: String,
        /// The most likely remedy.
        hint: Option<SettingHint>,
    },
    /// One row lists an entry, and another may withdraw it.
    #[error("line {line} has an entry that another row lists, but {cause}; add {hint}")]
    ConflictingRows {
        /// Line of the row that may withdraw the entry.
        line: u64,
        /// Why that is uncertain.
        cause: String,
        /// The most likely remedy.
        hint: SettingHint,
    },
    /// A line of a plain list is either one URL, or a whole host or directory with a threat label.
    #[error(
        "line {line} is either one URL, or a whole host or directory and a label; for the first, quote the line or state \
         `format = \"plain\"`, and for the second, add {hint}"
    )]
    LabeledDirectory {
        /// The line.
        line: u64,
        /// The remedy for a table.
        hint: SettingHint,
    },
    /// The settings name a column that a STIX indicator does not have.
    #[error("content is STIX, whose patterns hold the entries; remove the settings url_column, path_column and preset")]
    StixWithColumns,
    /// A plain list has a section such as `[whitelist]`, whose entries would be listed.
    #[error("line {line} starts a section of entries that are not threats; remove that section")]
    AllowlistSection {
        /// Line of the section header.
        line: u64,
    },
    /// The content is a JSON object without entries, typically an error response.
    #[error(
        "content is a JSON object without an array of entries; its keys are {keys}; unless it is an error \
         response, add {hint}"
    )]
    NoEntryArray {
        /// The quoted keys.
        keys: String,
        /// The remedy for a real feed.
        hint: SettingHint,
    },
    /// Too few lines are understood for the file to be a feed in a supported format.
    #[error(
        "file is mostly unreadable, so it may be error text or an unsupported format: {unreadable_count} of \
         {total_count} entries are not understood, the first at line {line}: {reason}; start titles and remarks with `#`"
    )]
    MostlyUnreadable {
        /// Number of entries that were not understood.
        unreadable_count: u64,
        /// Number of valid and skipped entries.
        total_count: u64,
        /// Line of the first entry that was not understood.
        line: u64,
        /// Reason of that entry.
        reason: SkipReason,
    },
    /// A short plain list starts with prose and names at most two sites.
    #[error(
        "file may be error text: it names at most two sites, and line {line} is not understood: {reason}; start \
         titles and remarks with `#`"
    )]
    ErrorText {
        /// Line of the first entry that was not understood.
        line: u64,
        /// Reason of that entry.
        reason: SkipReason,
    },
    /// A plain list has sections, of which some may hold references or harmless sites.
    #[error(
        "file may be a report: line {line} is a heading, and the URLs below it may be no threats; remove each such \
         section, and start the other headings with `#` or state `format = \"plain\"`"
    )]
    ReportText {
        /// Line of the heading.
        line: u64,
    },
    /// The file has only blank lines, comments or a header.
    #[error("file has no entries")]
    Empty,
    /// Every entry of the file was skipped.
    #[error("file has no valid entry: {skipped_count} skipped, the first at line {line}: {reason}")]
    NoValidEntry {
        /// Number of skipped entries.
        skipped_count: u64,
        /// Line of the first skipped entry.
        line: u64,
        /// Reason of the first skipped entry.
        reason: SkipReason,
    },
    /// The file ends inside a JSON value or a CSV record.
    #[error("file is truncated: it ends inside the JSON value or CSV record at line {line}")]
    Truncated {
        /// Line of the incomplete value or record.
        line: u64,
    },
    /// An Adblock list ends inside a disabled block, which would omit all rules from there on.
    #[error("file ends inside an `!#if false` block; close it with `!#endif`")]
    UnclosedDirective,
    /// The file ends inside a gzip stream.
    #[error("file is truncated: it ends inside a gzip stream")]
    TruncatedGzip,
    /// Part of a gzip stream exceeds [`MAX_COMPRESSION_RATIO`].
    #[error("gzip stream expands more than {MAX_COMPRESSION_RATIO} times; decompress the file if it is a real list")]
    CompressionRatio,
    /// A JSON document has a syntax error, after which its elements cannot be delimited.
    #[error("invalid JSON: {0}")]
    InvalidJson(serde_json::Error),
    /// An update file was given as a replacement, which would have deleted every other record.
    #[error("line {line} has an `op` field, so this is an update file; publish it with --update")]
    UpdateAsReplacement {
        /// Line of the first entry with an `op` field.
        line: u64,
    },
    /// There are more distinct upserts, or more distinct deletes, than `max_records`.
    #[error("input has at least {entry_count} distinct entries, which exceeds max_records = {max_records}")]
    TooManyRecords {
        /// Number of distinct entries when reading stopped.
        entry_count: u64,
        /// The limit.
        max_records: u64,
    },
    /// The file is larger than `max_file_bytes`, before or after decompression.
    #[error("file size exceeds the limit of {max_file_bytes} bytes")]
    FileTooLarge {
        /// The limit.
        max_file_bytes: u64,
    },
    /// A line, CSV record or JSON array element is larger than [`MAX_LINE_BYTES`].
    #[error("the entry at line {line} exceeds the limit of {MAX_LINE_BYTES} bytes")]
    LineTooLong {
        /// Line at or before which the entry starts.
        line: u64,
    },
}

impl RefusalReason {
    /// Returns the setting that the message ends with.
    pub fn get_hint(&self) -> Option<&SettingHint> {
        match self {
            Self::AmbiguousTable { hint, .. } => hint.as_ref(),
            Self::NoEntryArray { hint, .. }
            | Self::ConflictingRows { hint, .. }
            | Self::LabeledDirectory { hint, .. } => Some(hint),
            _ => None,
        }
    }
}

impl From<io::Error> for RefusalReason {
    /// Recovers a reason that a reader adapter wrapped with `io::Error::other`.
    fn from(error: io::Error) -> Self {
        match error.downcast() {
            Ok(reason) => reason,
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Self::TruncatedGzip,
            Err(error) => Self::Io(error),
        }
    }
}

/// Returns the start of `name`, which is text of a feed, in quotes and with control characters escaped.
pub(crate) fn quote_name(name: &str) -> String {
    format!("{:?}", format!("{name:.48}"))
}

/// Quotes and joins the first `names`.
pub(crate) fn quote_names(names: impl IntoIterator<Item: AsRef<str>>) -> String {
    let mut names = names.into_iter().map(|name| quote_name(name.as_ref()));
    let mut quoted_names: Vec<_> = names.by_ref().take(MAX_QUOTED_NAME_COUNT).collect();
    quoted_names.extend(names.next().map(|_| "...".to_owned()));
    format!("[{}]", quoted_names.join(", "))
}
