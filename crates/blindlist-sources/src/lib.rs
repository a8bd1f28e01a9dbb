//! The sources of a list's entries: feeds, manual publications and the allowlist. `docs/feeds.md` has the rules.
//!
//! All state is in the [`Metadata`](blindlist_table::Metadata) of a version. Each operation is a pure function from
//! [`Sources`] to an [`Update`], so the state and the list change atomically, and a publisher that has a version also
//! has its state.

#![forbid(unsafe_code)]

mod allowlist;
mod audit;
mod catalog;
mod contents;
mod download;
mod editor;
mod entry;
mod exceptions;
mod expiry;
mod feed_directory;
mod feed_files;
mod feed_guard;
mod feed_history;
mod feed_indicators;
mod feed_rollback;
mod feed_settings;
mod feed_state;
mod feed_update;
mod feed_watcher;
mod file_access;
mod format_1_record;
mod fragment_decisions;
mod freeze;
mod guard;
mod indicators;
mod manual;
mod migration;
mod popular_sites;
mod provenance;
mod publication_guard;
mod reserved_keys;
mod rewrite;
mod rollback;
mod rollback_report;
mod search;
mod state;
mod statements;

use blindlist_feed::{Location, SkipReason, parse_location};

pub use allowlist::{AllowReport, list_exempt_hashes};
pub use audit::{AuditEvent, AuditNote};
pub use blindlist_feed::{Indicator, IndicatorRecord};
pub use catalog::{HeldEntry, HoldCause};
pub use contents::{Annotations, Contents};
pub use editor::{EditContext, Failure, IsCurrent, ListEditor, Planner, PublishReport, Query, VersionWriter};
pub use entry::Override;
pub use exceptions::create_exception;
pub use feed_directory::{FeedDirectory, FileTiming};
pub use feed_guard::ParsedFile;
pub use feed_update::{FeedAction, FeedBatch, FeedRefusal};
pub use feed_watcher::{FEED_DIRECTORY_NAME, FeedReport, FeedWatcher, FeedsReport};
pub use freeze::remove_freeze;
pub use guard::{FileEnding, SizeOverrides, check_first_list};
pub use manual::{ManualMode, ManualOptions, Omissions, create_first_list, encode_domain_list_metadata};
pub use popular_sites::PopularHosts;
pub use provenance::{EntryCounts, EntrySources, FeedListing, Provenance, ProvenanceReader, UrlSources};
pub use rollback::RollbackTarget;
pub use rollback_report::{EntryChange, RollbackReport, UndoneChanges, UndoneDecision, UndoneDecisions, UndoneEntry};
pub use search::{FoundEntry, SearchResult};
pub use state::{Sources, Update};

/// The SHA-256 of an expression.
type Hash = [u8; 32];

/// Why an operation is refused. It changes nothing.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum SourceError {
    #[error("the feed state of the saved version is not in a format of this release: {0}")]
    Format(#[from] postcard::Error),
    #[error("the feed state of the saved version has format {actual}; this release reads formats up to {max}")]
    FormatVersion { actual: u8, max: u8 },
    #[error(transparent)]
    Table(#[from] blindlist_table::TableError),
    #[error("the list would have {exception_count} exceptions; the limit is {}", blindlist_table::MAX_EXCEPTION_COUNT)]
    TooManyExceptions { exception_count: usize },
    #[error("the feed state would take {size} bytes; the limit from max_records is {max_size}")]
    StateTooLarge { size: usize, max_size: usize },
    #[error(
        "the list would shrink from {previous_count} to {record_count} records, so a file may be incomplete; pass \
         --allow-shrink if that is intended, or use `publish --update` for changes"
    )]
    Shrunk { previous_count: u64, record_count: u64 },
    #[error(
        "the list would grow from {previous_count} to {record_count} records; pass --allow-growth if that is intended"
    )]
    Grown { previous_count: u64, record_count: u64 },
    #[error(
        "{file}:{line}: the last line has no line terminator and may be incomplete; if the file is complete, end it \
         with a newline or pass --allow-unterminated"
    )]
    UnterminatedLine { file: String, line: u64 },
    #[error("{file}: the export lacks its trailer and may be truncated; if it is complete, pass --allow-unterminated")]
    MissingTrailer { file: String },
    #[error("{url:?} is not one URL, host name or IP address: {reason}")]
    InvalidUrl { url: String, reason: SkipReason },
    #[error("{url:?} has a wildcard; name each host or URL, which `search` prints")]
    Wildcard { url: String },
    #[error(
        "{expression} is below the listed entry {parent}, and no exception matches both readings of its path; \
         allow {parent} to unlist all that it covers"
    )]
    ListedParent { expression: String, parent: String },
    #[error("the site of {expression} would stay listed as the entry {variant}; pass that entry too")]
    ListedVariant { expression: String, variant: String },
    #[error("{expression} is neither on the allowlist nor deleted manually")]
    NotAllowlisted { expression: String },
    #[error(
        "{expression} has already left the allowlist, and its delete remains; to end that too, delete it again with \
         `publish --update`, and then run `allow --remove`"
    )]
    RetainedDelete { expression: String },
    #[error("{expression} is not a held entry")]
    NotHeld { expression: String },
    #[error("{expression} covers the allowlisted {allowed}; remove that from the allowlist first")]
    CoversAllowlisted { expression: String, allowed: String },
    #[error("the feed {name:?} is neither in the saved version nor in that of the rollback")]
    UnknownFeed { name: String },
    #[error("the arguments and the reason take {size} bytes in the audit trail; the limit is {max_size}")]
    AuditEventTooLarge { size: usize, max_size: usize },
    #[error("the change at index {index} lacks the expression of its hash")]
    ExpressionMismatch { index: usize },
    #[error("the list is frozen for an export; `feeds freeze --end` lets it change again")]
    Frozen,
    #[error("a change has a reserved hash, which starts with 24 bytes of 0xff")]
    ReservedHash,
}

/// Parses an argument of a command as an import parses an entry.
fn parse_argument(url: &str) -> Result<Location, SourceError> {
    parse_location(url).map_err(|reason| SourceError::InvalidUrl { url: url.to_owned(), reason })
}
