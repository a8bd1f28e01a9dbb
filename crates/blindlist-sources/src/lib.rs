//! The sources of a list's entries: feeds, manual publications and the allowlist. `docs/feeds.md` has the rules.
//!
//! All state is in the [`Metadata`] of a version. Each operation is a pure function from one version to an [`Update`],
//! so the state and the list change atomically, and a publisher that has a version also has its state.

#![forbid(unsafe_code)]

mod allowlist;
mod catalog;
mod entry;
mod feed_update;
mod manual;
mod popular_sites;
mod provenance;
mod rewrite;
mod truncation;

use blindlist_table::{Change, Metadata, Table};
use blindlist_url::{CanonicalUrl, UrlError};

use catalog::Catalog;
pub use catalog::{FeedState, FileVersion, HeldEntry, HoldCause, Shrinkage};
pub use entry::Override;
pub use feed_update::{FeedAction, FeedBatch, compute_content_digest};
pub use manual::{BlockedEntries, ManualMode, ManualOptions};
pub use popular_sites::PopularHosts;
pub use provenance::{EntryCounts, EntrySources, FeedListing, UrlSources};
pub use truncation::{EndingEvidence, FeedEnding, Truncation};

/// The SHA-256 of an expression.
type Hash = [u8; 32];

/// Why an operation is refused. It changes nothing.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum SourceError {
    #[error("the feed state of the saved version is not in a format of this release: {0}")]
    Format(#[from] postcard::Error),
    #[error("the list is refused: {0}")]
    Table(#[from] blindlist_table::TableError),
    #[error("{url:?} is not a URL with a host: {error}")]
    InvalidUrl { url: String, error: UrlError },
    #[error(
        "{expression} is below the listed entry {parent}, and the table has no negative records; \
         allow {parent} to unlist all that it covers"
    )]
    ListedParent { expression: String, parent: String },
    #[error("{expression} is neither on the allowlist nor deleted manually")]
    NotAllowlisted { expression: String },
    #[error("{expression} is not a held entry")]
    NotHeld { expression: String },
    #[error("{expression} covers the allowlisted {allowed}; remove that from the allowlist first")]
    CoversAllowlisted { expression: String, allowed: String },
    #[error("no feed has been imported")]
    NoFeeds,
    #[error("a change has a reserved hash, which starts with 31 bytes of 0xff")]
    ReservedHash,
}

/// The changes from one version to the next.
#[derive(Default)]
pub struct Update {
    /// The changes to the table.
    pub changes: Vec<Change>,
    /// Whether every record that `changes` does not mention is deleted.
    pub replace: bool,
    /// The input of [`Metadata::apply_changes`].
    pub metadata_changes: Vec<u8>,
}

/// One version of the list with the sources of its entries.
pub struct Sources<'a> {
    table: &'a Table,
    metadata: &'a Metadata,
    popular_hosts: &'a PopularHosts,
    catalog: Catalog,
}

impl<'a> Sources<'a> {
    /// Decodes the part of `metadata` that does not grow with the list.
    pub fn open(
        table: &'a Table,
        metadata: &'a Metadata,
        popular_hosts: &'a PopularHosts,
    ) -> Result<Self, SourceError> {
        Ok(Self { table, metadata, popular_hosts, catalog: Catalog::decode(metadata)? })
    }

    /// Returns whether the table has a record for `hash`.
    pub fn is_listed(&self, hash: &Hash) -> bool {
        self.table.get_record(hash).is_some()
    }
}

fn parse_url(url: &str) -> Result<CanonicalUrl, SourceError> {
    CanonicalUrl::parse(url.as_bytes()).map_err(|error| SourceError::InvalidUrl { url: url.to_owned(), error })
}
