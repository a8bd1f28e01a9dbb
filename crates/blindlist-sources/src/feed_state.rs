//! What the saved version records of each feed, and of their settings.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::Hash;
use crate::feed_history::FeedHistory;

/// A modification time, in Unix seconds and nanoseconds.
pub(crate) type FileTime = (i64, i64);

/// The inode, the size and the change time.
pub(crate) type FileIdentity = (u64, u64, FileTime);

/// When and where a watched file was last imported.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ImportStamp {
    /// The latest modification time of an imported file.
    pub modification_time: FileTime,
    /// The publisher that has imported the last one, or removed the feed. Earlier releases have not recorded it.
    pub publisher_id: Option<u64>,
    /// The last one, on the host of that publisher.
    pub file_identity: FileIdentity,
}

/// The last file of a feed of which nothing was held.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct AppliedFile {
    /// The latest modification time of an applied file that was not truncated.
    pub modification_time: FileTime,
    /// The latest one of an applied file that was declared complete, or from which a later one has removed an entry. A
    /// continuation of the last file must be newer.
    pub superseded_time: FileTime,
    /// The last entry of the last complete file.
    pub last_entry: Option<Hash>,
    pub entry_count: u64,
    /// The last `entry_count` that was not 0.
    pub nonzero_count: u64,
    /// The entries that other lines of the file cancelled.
    pub cancelled_count: u64,
}

/// What the publisher knows of one feed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FeedState {
    /// Names the feed in the state of its entries.
    pub id: u32,
    pub stamp: ImportStamp,
    /// Changes whenever the file or the import options may have changed. It differs between hosts.
    pub fingerprint: String,
    /// That of the last imported file.
    pub content_digest: [u8; 32],
    /// When a file with `content_digest` was first imported, in Unix seconds.
    pub change_time: Option<u64>,
    /// The distinct entries of the last imported file.
    pub entry_count: u64,
    /// The columns that its import has used and ignored.
    pub columns: Option<String>,
    pub applied: AppliedFile,
    /// The fault of a feed whose entries differ from those of the last imported file.
    pub hold: Option<String>,
    /// When the same file must be imported again, in Unix seconds.
    pub next_import_time: Option<u64>,
    /// Whether a rollback of this feed has replaced its contents, so that its files are ignored.
    pub is_rolled_back: bool,
    /// The digest of the URL from which its last file was downloaded.
    pub url_digest: Option<String>,
    pub delayed: DelayedChanges,
    /// [`encode_feeds`](crate::feed_history::encode_feeds) writes it.
    #[serde(skip)]
    pub history: FeedHistory,
}

/// Since when every file of a feed has had each change that waits for `removal_delay`, in Unix seconds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DelayedChanges {
    /// The entries and exceptions that the files lack, and those of a new unterminated last line.
    pub start_times: BTreeMap<Hash, u64>,
    /// The fall of [`AppliedFile::cancelled_count`].
    pub cancellation_loss_time: Option<u64>,
}

/// The contents of `feeds.toml` that apply.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PublishedSettings {
    /// TOML without comments.
    pub text: String,
    pub stamp: ImportStamp,
}
