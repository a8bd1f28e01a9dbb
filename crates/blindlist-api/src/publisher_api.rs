//! The publisher's local API: one request per connection.
//!
//! A request is a [`Command`] line, or a [`RequestHeader`] line and then `change_count` binary changes. The response is a
//! [`Response`] line.

mod client;
mod encoding;

use blindlist_sources::{AllowReport, AuditNote, EntryCounts, FeedsReport, FileEnding, Omissions, RollbackReport};
pub use blindlist_sources::{PublishReport, SizeOverrides};
use blindlist_table::Change;
use serde::{Deserialize, Serialize};

pub use self::client::{
    PublishOptions, publish_changes, publish_with_expressions, send_audited_command, send_command, send_publication,
};
pub use self::encoding::{decode_annotations, encode_annotations, read_request};

/// The first line of a publication.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RequestHeader {
    /// See [`PublishOptions::replace`].
    pub replace: bool,
    /// See [`PublishOptions::dry_run`].
    pub dry_run: bool,
    /// The changes that follow. A request that ends early is discarded whole.
    pub change_count: u64,
    /// With `replace`, the changes are an earlier version, whose entries return to their feeds.
    pub rollback: bool,
    /// With `replace`, the changes come from `export --urls`, so one that equals the present record changes nothing.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub export: bool,
    /// The size of what follows the changes: the encoded metadata of a rollback's version, and otherwise the result of
    /// [`encode_annotations`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub state_size: Option<u64>,
    /// The only feed that the rollback restores.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rollback_feed: Option<String>,
    /// Whether the size of its expression (4 bytes, little-endian) and that expression follow each change.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub expressions: bool,
    /// Leaves out additions that cover the whole of a popular site.
    pub hold_popular_sites: bool,
    /// The seconds after which the changes of an update end.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lifetime_seconds: Option<u64>,
    /// What the guard is told. Without it the guard judges by the size alone.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub guard: Option<GuardInput>,
}

/// What a requester states about the origin of its changes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct GuardInput {
    /// See [`PublishOptions::accept_size`].
    pub accept_size: bool,
    /// See [`PublishOptions::size_overrides`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub size_overrides: Option<SizeOverrides>,
    /// Whether the list holds only recent entries, so that its size varies.
    pub rolling_window: bool,
    /// How each file of the changes ends.
    pub files: Vec<FileEnding>,
}

/// A request that concerns the sources of the list. One that writes a version completes with a [`PublishReport`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "command", rename_all = "snake_case", deny_unknown_fields)]
#[allow(missing_docs, reason = "the fields are the arguments of `blindlist allow` and `blindlist feeds`")]
pub enum Command {
    /// Unlists URLs and adds them to the allowlist. Completes with an [`AllowResult`].
    Allow { urls: Vec<String>, dry_run: bool, lifetime_seconds: Option<u64> },
    /// Lets the feeds list URLs again.
    Disallow { urls: Vec<String>, dry_run: bool },
    /// Accepts the present file of a feed, or its absence.
    AcceptFeed { feed: String, dry_run: bool },
    /// Lists a held entry.
    AcceptEntry { url: String, dry_run: bool },
    /// Ends the effects of rollbacks and replacements, and removes unattributed entries.
    Reset {
        dry_run: bool,
        accept_size: Option<bool>,
        #[serde(skip_serializing_if = "Option::is_none")]
        size_overrides: Option<SizeOverrides>,
    },
    /// Starts or ends the refusal of every change to the list.
    Freeze { is_frozen: bool, dry_run: bool },
    /// Saves the same list in a table with the stripes of the link profiles, and for `max_records` if that is given.
    /// Completes with the number of that version.
    Resize { max_records: Option<u64>, dry_run: bool },
    /// Completes with a [`TableSize`].
    GetTableSize,
    /// Completes with the allowlisted expressions.
    GetAllowlist,
    /// Completes with a [`SourcesStatus`].
    GetStatus,
    /// Completes with one [`UrlSources`](blindlist_sources::UrlSources) for each URL.
    FindSources { urls: Vec<String> },
    /// Completes with a [`SearchResult`](blindlist_sources::SearchResult).
    Search { host: String },
    /// Completes with each [`AuditEvent`](blindlist_sources::AuditEvent), oldest first.
    GetAuditTrail,
}

/// The parts of a publication, in the order in which they are sent.
pub struct Publication<'a> {
    /// The first line.
    pub header: &'a RequestHeader,
    /// The field `audit` of that line.
    pub audit_note: Option<&'a AuditNote>,
    /// As many as its `change_count`.
    pub changes: &'a [Change],
    /// One for each change if its `expressions` is set, and otherwise none.
    pub expressions: &'a [Box<str>],
    /// As many bytes as its `state_size`.
    pub state: &'a [u8],
}

/// The capacity and the use of the publisher's table.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TableSize {
    /// The capacity.
    pub max_records: u64,
    /// The records in the table.
    pub record_count: u64,
    /// 1, 4, or 5 while the workers hold whole records and four stripes.
    pub stripe_count: u8,
}

/// A whole request.
#[derive(Clone, Debug)]
pub enum Request {
    /// Changes to the list, their expressions, and the bytes of `state_size`.
    Publish(RequestHeader, Vec<Change>, Vec<Box<str>>, Option<Vec<u8>>),
    /// Any other request.
    Command(Command),
}

/// The result of [`Command::GetStatus`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SourcesStatus {
    /// The feeds and the held entries.
    #[serde(flatten)]
    pub report: FeedsReport,
    /// The entries with other sources.
    pub entry_counts: EntryCounts,
}

/// The result of a publication.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PublicationResult {
    /// Its effect.
    #[serde(flatten)]
    pub report: PublishReport,
    /// What it left out.
    #[serde(flatten)]
    pub omissions: Omissions,
}

/// The result of a rollback.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RollbackResult {
    /// Its effect.
    #[serde(flatten)]
    pub report: PublishReport,
    /// What it has undone and left out.
    #[serde(flatten)]
    pub details: RollbackReport,
}

/// The result of [`Command::Allow`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AllowResult {
    /// Its effect.
    #[serde(flatten)]
    pub report: PublishReport,
    /// What it has left as it was.
    #[serde(flatten)]
    pub details: AllowReport,
    /// Every entry that still lists a part of an allowed host or directory.
    pub still_listed: Vec<String>,
    /// The listed entries that came as bare hashes, and so may do that too.
    pub unsearchable_count: u64,
    /// Why entries other than `still_listed` may stay listed. The change is saved nevertheless.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub search_error: Option<String>,
}

/// The publisher's answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Response<T> {
    /// The version is saved, or the dry run or query is complete.
    Completed(T),
    /// The list is unchanged, for this reason.
    Refused(String),
    /// The publisher cannot take the request now, for this reason.
    Unavailable(String),
}
