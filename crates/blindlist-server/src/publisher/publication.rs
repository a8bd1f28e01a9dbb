//! The requests and results of the publisher's API.

use blindlist_table::{Change, TableError};
use serde::{Deserialize, Serialize};

use crate::replica::HistoryError;

/// A request for a new version.
#[derive(Clone, Debug, Default)]
pub struct Publication {
    /// Of several changes to one hash, the last takes effect.
    pub changes: Vec<Change>,
    /// Whether every record that `changes` does not mention is deleted.
    pub replace: bool,
    /// Whether the changes are only counted against the newest saved version.
    pub dry_run: bool,
}

/// Identifies a [`Publication`] within one publisher process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PublicationId(pub u64);

/// The result of a [`Publication`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outcome {
    /// The saved version. In a dry run it is the version that the changes were counted against, or 0.
    pub version: u64,
    /// Records whose hash was absent.
    pub added: u64,
    /// Records that got another threat type or detail.
    pub changed: u64,
    /// Records that were deleted.
    pub removed: u64,
    /// The records in the resulting list.
    pub record_count: u64,
}

/// Why a [`Publication`] has no [`Outcome`]. The list is unchanged, except possibly after [`Self::Interrupted`].
#[derive(Debug, thiserror::Error)]
pub enum PublishError {
    /// The resulting list does not fit the table.
    #[error("the list is refused: {0}")]
    Refused(#[from] TableError),
    /// The version cannot be built for another reason.
    #[error("cannot build the version: {0}")]
    Build(#[from] HistoryError),
    /// Too many publications are waiting.
    #[error("{capacity} publications are already waiting")]
    QueueFull {
        /// The size of the queue.
        capacity: usize,
    },
    /// The publisher lost its epoch. Submitting the publication again is harmless.
    #[error("a publisher with a higher epoch interrupted the publication, which may or may not have been saved")]
    Interrupted,
}
