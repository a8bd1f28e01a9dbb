//! Import of blocklist feeds: files in, sorted record changes out. `docs/feeds.md` describes the formats.
//!
//! ```
//! use blindlist_feed::{ImportMode, ImportOptions, import_readers};
//!
//! let feed = "0.0.0.0 lure.example\nhttps://shared.example/login\nco.uk\n";
//! let options = ImportOptions::new(ImportMode::Replace, 1000);
//! let import = import_readers([("feed.txt", feed.as_bytes())], &options, &|_| {})?;
//! assert_eq!((import.changes.len(), import.skipped_count), (2, 1));
//! # Ok::<(), blindlist_feed::ImportError>(())
//! ```

#![forbid(unsafe_code)]

mod background_task;
mod cancellations;
mod collector;
mod ending;
mod entry;
mod entry_buffer;
mod entry_set;
mod error;
mod exceptions;
mod format;
mod headings;
mod indicators;
mod input;
mod list_line;
mod location;
mod report;
mod settings;
mod skip_reason;
mod url_lines;

use std::cell::Cell;
use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use collector::Collector;
use ending::LastLineTracker;
pub use entry::get_specificity;
pub use error::{ImportError, RefusalReason};
pub use indicators::{Indicator, IndicatorId, IndicatorRecord};
pub use list_line::{ListLine, Operation};
pub use location::{Location, list_url_columns, parse_location};
pub use report::{ColumnReport, Ending, Exception, FileSummary, Import, SkippedEntry, UnterminatedLastLine};
pub use settings::{
    ColumnName, ConflictWinner, FeedFormat, FeedSettings, Preset, RowCondition, RowConditionError, SettingHint,
};
pub use skip_reason::SkipReason;
pub use url_lines::read_url_lines;

/// Maximum size in bytes of one line, CSV record or JSON array element. A larger one refuses the import.
pub const MAX_LINE_BYTES: usize = 16 << 20;

/// Of a longer expression, the publisher stores and exports only this many bytes.
pub const MAX_EXPRESSION_SIZE: usize = 16 << 10;

/// Maximum ratio of decompressed to compressed size over several MiB of a gzip stream. Lists stay far below it.
pub const MAX_COMPRESSION_RATIO: u64 = 150;

/// Default of [`ImportOptions::max_file_bytes`]: 1 KiB for each of 16 million records.
pub const DEFAULT_MAX_FILE_BYTES: u64 = 16 << 30;

/// Whether the files are a whole list or changes to one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ImportMode {
    /// The union of the files is the new list. Every change is an upsert.
    Replace,
    /// The files are changes to the current list. An entry without `op` is an upsert.
    Update,
}

/// Settings of one import.
#[derive(Clone, Debug)]
pub struct ImportOptions {
    /// Whether the files are a whole list or changes to one.
    pub mode: ImportMode,
    /// Maximum number of distinct upserts, and of distinct deletes. The caller checks the list size after an update.
    pub max_records: u64,
    /// What the publisher states about the files. Default: nothing.
    pub settings: FeedSettings,
    /// Imports entries that cover a whole public suffix, such as `co.uk/`, instead of skipping them. Default: `false`.
    pub allow_public_suffixes: bool,
    /// Imports a line of `export --urls` whose URL is missing or shortened by its hash. Default: `false`, because no rule
    /// for URLs applies to a hash.
    pub allow_bare_hashes: bool,
    /// Accepts a file that has neither entries nor unreadable lines, and as a whole list no unsupported ones either.
    /// Default: `false`, because a failed download looks
    /// the same. With either value a trailer may state 0 entries, and an update may be an empty JSON array.
    pub allow_empty: bool,
    /// Maximum size of one file, before and after decompression. Default: [`DEFAULT_MAX_FILE_BYTES`].
    pub max_file_bytes: u64,
    /// Maximum length of [`Import::skipped`]. Default: 1,000.
    pub max_skipped_samples: usize,
    /// The time at which indicators must be valid. Default: the time of [`new`](Self::new).
    pub now: SystemTime,
}

impl ImportOptions {
    /// Returns the default options for `mode` and `max_records`.
    pub fn new(mode: ImportMode, max_records: u64) -> Self {
        Self {
            mode,
            max_records,
            settings: FeedSettings::default(),
            allow_public_suffixes: false,
            allow_bare_hashes: false,
            allow_empty: false,
            max_file_bytes: DEFAULT_MAX_FILE_BYTES,
            max_skipped_samples: 1000,
            now: SystemTime::now(),
        }
    }
}

/// Imports `paths` in order, on the current rayon thread pool. One refused file refuses the whole import.
///
/// `progress` receives the cumulative number of bytes read, before decompression, so it ends at the sum of the file
/// sizes.
pub fn import_files(
    paths: &[PathBuf],
    options: &ImportOptions,
    progress: &(dyn Fn(u64) + Sync),
) -> Result<Import, ImportError> {
    // A missing or oversized last file is reported before the others are parsed.
    for path in paths {
        check_file_size(path, options.max_file_bytes).map_err(|reason| ImportError::new(path, reason))?;
    }
    import_sources(paths.iter().map(|path| (path.clone(), File::open(path))), options, progress)
}

/// Like [`import_files`], for `(name, reader)` pairs. The name appears only in reports and errors.
pub fn import_readers<Name: Into<PathBuf>, Reader: Read>(
    readers: impl IntoIterator<Item = (Name, Reader)>,
    options: &ImportOptions,
    progress: &(dyn Fn(u64) + Sync),
) -> Result<Import, ImportError> {
    import_sources(readers.into_iter().map(|(name, reader)| (name.into(), Ok(reader))), options, progress)
}

fn check_file_size(path: &Path, max_file_bytes: u64) -> Result<(), RefusalReason> {
    if path.metadata()?.len() > max_file_bytes {
        return Err(RefusalReason::FileTooLarge { max_file_bytes });
    }
    Ok(())
}

fn import_sources(
    sources: impl Iterator<Item = (PathBuf, io::Result<impl Read>)>,
    options: &ImportOptions,
    progress: &(dyn Fn(u64) + Sync),
) -> Result<Import, ImportError> {
    let mut collector = Collector::new(options);
    let total_bytes = Cell::new(0);
    let report_bytes = |byte_count: u64| {
        total_bytes.set(total_bytes.get() + byte_count);
        progress(total_bytes.get());
    };
    for (path, reader) in sources {
        let import_source = || {
            let text = input::open_text(reader?, options.max_file_bytes, &report_bytes)?;
            let mut text = LastLineTracker::new(text);
            format::parse_feed(&mut text, &path, &mut collector)?;
            let summary = collector.files.last_mut().expect("parse_feed adds a summary");
            text.describe_ending(summary, &collector.last_row);
            let may_be_empty = options.allow_empty
                || collector.may_be_empty
                || text.parse_trailer() == Some(0)
                || (options.mode == ImportMode::Update && summary.format == FeedFormat::Json);
            if summary.entry_count == 0 && !may_be_empty { Err(RefusalReason::Empty) } else { Ok(()) }
        };
        import_source().map_err(|reason| ImportError::new(&path, reason))?;
    }
    collector.finish_import()
}
