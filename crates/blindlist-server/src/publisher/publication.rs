//! The requests and results of the publisher's API.

use blindlist_table::{Change, Geometry, Metadata, Table, TableError};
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

/// The changes that a [`Request`] makes to the newest saved version.
#[derive(Default)]
pub struct Edit {
    /// See [`Publication::changes`].
    pub changes: Vec<Change>,
    /// See [`Publication::replace`].
    pub replace: bool,
    /// The input of [`Metadata::apply_changes`].
    pub metadata_changes: Vec<u8>,
    /// Whether the changes depend on every record, so that the whole table must be intact.
    pub reads_whole_table: bool,
    /// The geometry to which the table is resized. The table then also gets the stripes of the link profiles.
    pub geometry: Option<Geometry>,
}

impl From<Vec<Change>> for Edit {
    fn from(changes: Vec<Change>) -> Self {
        Self { changes, ..Self::default() }
    }
}

/// Computes an [`Edit`] from the table and the metadata of the newest saved version, or returns why it is refused.
pub type Planner = Box<dyn FnOnce(&Table, &Metadata) -> Result<Edit, String> + Send>;

/// What becomes of the [`Edit`] of a [`Request`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestMode {
    /// It is saved as a new version.
    Write,
    /// It is only counted, after all earlier requests.
    DryRun,
}

/// A publication whose changes depend on the version that they apply to.
pub struct Request {
    /// Runs in a job, while no other version can be built.
    pub planner: Planner,
    /// What becomes of the planner's result.
    pub mode: RequestMode,
}

impl Request {
    /// Returns the request for a version with the same list, in a table with the stripes of the link profiles and with
    /// `geometry` if that is given.
    pub fn new_resize(geometry: Option<Geometry>, mode: RequestMode) -> Self {
        let planner = move |table: &Table, _: &Metadata| {
            Ok(Edit { geometry: geometry.or(Some(table.geometry())), reads_whole_table: true, ..Edit::default() })
        };
        Self { planner: Box::new(planner), mode }
    }
}

impl From<Publication> for Request {
    fn from(Publication { changes, replace, dry_run }: Publication) -> Self {
        Self {
            planner: Box::new(move |_, _| Ok(Edit { changes, replace, ..Edit::default() })),
            mode: if dry_run { RequestMode::DryRun } else { RequestMode::Write },
        }
    }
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

/// Why a [`Publication`] has no [`Outcome`]. The list is unchanged, except possibly after [`Self::Interrupted`] and
/// [`Self::HistoryConflict`].
#[derive(Debug, thiserror::Error)]
pub enum PublishError {
    /// The resulting list does not fit the table.
    #[error("the list is refused: {0}")]
    Refused(#[from] TableError),
    /// The request's planner returned this reason.
    #[error("{0}")]
    Rejected(String),
    /// The metadata, or the change to it, exceeds what stores accept.
    #[error("the feed state would take {size} bytes; the limit from max_records is {max_size}")]
    MetadataTooLarge {
        /// The encoded size.
        size: usize,
        /// See [`get_max_metadata_size`](blindlist_table::get_max_metadata_size).
        max_size: usize,
    },
    /// The link profile or a store does not allow the new geometry.
    #[error("the resize is refused: {0}")]
    Layout(String),
    /// The version cannot be built for another reason.
    #[error("cannot build the version: {0}")]
    Build(#[from] HistoryError),
    /// Neither the publisher nor the stores have a version, and only a seed file may start the list.
    #[error("no version is saved; restore a backup with `init restore`, or sign a first version with `init seed`")]
    SeedRequired,
    /// A saved version is missing from the history, and no restore is declared. A proposal stays with the stores.
    #[error("publication has stopped: {0}; the changes may still be saved if no restore follows")]
    HistoryConflict(crate::HistoryConflict),
    /// Too many publications are waiting.
    #[error("{capacity} publications are already waiting")]
    QueueFull {
        /// The size of the queue.
        capacity: usize,
    },
    /// The publisher has found a fault in its memory, and loads its list again. Submitting the publication again is harmless.
    #[error("the list in the publisher's memory was corrupt and is being loaded again; repeat the publication")]
    CorruptMemory,
    /// The publisher is a standby, and must not depose the working leader.
    #[error(
        "publisher-{leader_index} leads, and a standby takes over only while all six stores vote, hear the leader and \
         have its version; run the command at publisher-{leader_index}"
    )]
    NotLeader {
        /// The index of the leading publisher.
        leader_index: u32,
    },
    /// The requester no longer waits, and the request has not started.
    #[error("the request was withdrawn")]
    Withdrawn,
    /// The saved version needs a renewal before a new table would reach the workers. The list is unchanged.
    #[error(
        "the key that signed the saved version was revoked during the transfer of the new table; repeat the command"
    )]
    SignerRevoked,
    /// The publisher lost its epoch. Submitting the publication again is harmless.
    #[error("a publisher with a higher epoch interrupted the publication, which may or may not have been saved")]
    Interrupted,
}
