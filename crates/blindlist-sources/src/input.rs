//! What the guard is told about a publication or a feed file, apart from its entries.

use std::collections::HashSet;
use std::sync::Arc;

use blindlist_feed::{Completeness, FileSummary};
use blindlist_table::Change;
use serde::{Deserialize, Serialize};

use crate::catalog::FileVersion;
use crate::history::{FileTime, SettingsVersion};
use crate::recent_files::PrefixDigests;
use crate::state::get_upsert;
use crate::{Hash, ParentIndex, RollbackState, SourceError};

/// A last line without a line terminator.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LastLine {
    /// From 1.
    pub number: u64,
    /// Whether the line has an entry.
    pub has_entry: bool,
    /// Whether its syntax shows that the line is complete.
    pub is_delimited: bool,
    /// The hash of the change that is wrong if the line is truncated.
    pub exclusive_hash: Option<Hash>,
}

/// What a file shows about its own completeness.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FileEnding {
    /// The file's path, for messages.
    pub name: String,
    /// Whether its format or its trailer marks its end.
    pub is_complete: bool,
    /// Whether its trailer states the right number of entries.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_trailer: bool,
    /// Its last distinct entries, in input order.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub last_entries: Vec<Hash>,
    /// Its valid entries, duplicates included.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub entry_count: Option<u64>,
    /// Whether it lacks the trailer of its format.
    pub lacks_trailer: bool,
    /// Present if it ends within a line.
    pub last_line: Option<LastLine>,
}

impl From<&FileSummary> for FileEnding {
    fn from(file: &FileSummary) -> Self {
        Self {
            name: file.file.display().to_string(),
            is_complete: file.completeness == Completeness::Complete,
            has_trailer: file.has_trailer,
            last_entries: file.last_entries.clone(),
            entry_count: Some(file.entry_count),
            lacks_trailer: file.completeness == Completeness::MissingTrailer,
            last_line: file.unterminated_line.map(|line| LastLine {
                number: line.line,
                has_entry: line.exclusive_hash.is_some()
                    || file.last_entry.is_some_and(|entry| entry.line == line.line),
                is_delimited: line.is_delimited,
                exclusive_hash: line.exclusive_hash,
            }),
        }
    }
}

impl FileEnding {
    pub(crate) fn get_exclusive_hash(&self) -> Option<Hash> {
        self.last_line?.exclusive_hash
    }

    pub(crate) fn create_error(&self) -> SourceError {
        match self.last_line {
            Some(line) => SourceError::UnterminatedLine { file: self.name.clone(), line: line.number },
            None => SourceError::MissingTrailer { file: self.name.clone() },
        }
    }
}

/// A feed's file without its entries.
#[derive(Clone, Debug, Default)]
pub struct ParsedFile {
    pub(crate) version: FileVersion,
    pub(crate) ending: FileEnding,
    pub(crate) last_entry: Option<Hash>,
    pub(crate) is_rolling_window: bool,
    pub(crate) is_gzip: bool,
    pub(crate) cancelled_count: u64,
    pub(crate) settings: SettingsVersion,
    pub(crate) import_time: FileTime,
    pub(crate) prefix_digests: PrefixDigests,
}

impl ParsedFile {
    /// Describes a file with `changes` that ends in a line terminator.
    pub fn new(changes: &[Change]) -> Self {
        let mut hasher = blake3::Hasher::new();
        for record in changes.iter().filter_map(get_upsert) {
            let detail = record.detail().as_bytes();
            hasher.update(&record.hash()).update(&[record.kind().code(), detail.len() as u8]).update(detail);
        }
        let (content_digest, entry_count) = (hasher.finalize().into(), changes.len() as u64);
        let version = FileVersion { content_digest, entry_count, ..FileVersion::default() };
        Self { version, ..Self::default() }
    }
}

/// What the changes of a manual publication are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ManualMode {
    /// Decisions on single entries.
    Update,
    /// The whole list.
    Replace,
    /// The whole list of an earlier version.
    Rollback,
}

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

/// How to apply a manual publication.
#[derive(Clone, Debug)]
pub struct ManualOptions {
    /// What the changes are.
    pub mode: ManualMode,
    /// Leaves out additions that cover a popular site.
    pub hold_popular_sites: bool,
    /// What a rollback restores beside the records. Without it, each changed record gets a temporary override.
    pub rollback_state: Option<Arc<RollbackState>>,
    /// The tags of the entries whose text the requester has, or has had.
    pub parent_index: ParentIndex,
    /// Whether feeds are expected, even if none has been imported yet.
    pub has_feed_directory: bool,
    /// The guards of the list's size that are lifted.
    pub size_overrides: SizeOverrides,
    /// Whether the list holds only recent entries, so that its size varies.
    pub is_rolling_window: bool,
    /// Whether the previous generation has applied this replacement or rollback, and has added a delete for each report
    /// that it overrides. No guard applies, and other reports, which that generation lacks, stay listed.
    pub is_forwarded: bool,
    /// Whether the generation that forwards the changes has imported other entries. A restored record that is not
    /// in `restored_hashes` may then be unknown to it, and stays.
    pub has_different_feeds: bool,
    /// The entries that had a restored record in that generation before the changes. Such a record ends without
    /// overriding any report.
    pub restored_hashes: HashSet<Hash>,
    /// The files that the changes come from.
    pub files: Vec<FileEnding>,
}
