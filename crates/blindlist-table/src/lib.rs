//! Cuckoo table, Merkle proofs, deltas and prefilter.
//!
//! Stores replay deltas and compare the result with the signed manifest, so the algorithms of `geometry`, `placement`
//! and `merkle` are part of the format, like the layouts in `record` and `encoding`.

#![forbid(unsafe_code)]
#![cfg_attr(not(feature = "builder"), allow(dead_code, reason = "the builder is the only user of some helpers"))]

#[cfg(feature = "builder")]
mod batch_hash;
#[cfg(feature = "builder")]
mod buffer;
#[cfg(feature = "builder")]
mod cell_patch;
#[cfg(feature = "builder")]
mod delta;
mod encoding;
mod geometry;
#[cfg(feature = "builder")]
mod integrity;
mod merkle;
#[cfg(feature = "builder")]
mod merkle_tree;
#[cfg(feature = "builder")]
mod metadata;
#[cfg(feature = "builder")]
mod parallel;
#[cfg(feature = "builder")]
mod placement;
mod prefilter;
mod proof;
mod record;
#[cfg(feature = "builder")]
mod snapshot;
mod stripe;
#[cfg(feature = "builder")]
mod table;
#[cfg(feature = "builder")]
mod update;

#[cfg(feature = "builder")]
pub use cell_patch::{CellPatch, StripeReader};
#[cfg(feature = "builder")]
pub use delta::{ChangeCounts, Delta, get_max_delta_size};
pub use encoding::DecodeError;
pub use geometry::{
    CELLS_PER_ROW, Geometry, GeometryError, LEAF_LEVELS, LEAF_ROWS, MAX_DEPTH, MAX_RECORDS, NODE_SIZE, ROW_SIZE,
    SUBTABLE_COUNT, Seed, get_candidate_rows, get_large_row_count,
};
pub use merkle::{Node, Roots};
#[cfg(feature = "builder")]
pub use merkle_tree::NodeDiff;
#[cfg(feature = "builder")]
pub use merkle_tree::compute_root;
#[cfg(feature = "builder")]
pub use metadata::{
    METADATA_SHARD_COUNT, Metadata, MetadataKey, compact_metadata_changes, get_max_metadata_size,
    get_metadata_shard_index, iter_metadata_entries, write_metadata_entry,
};
pub use prefilter::{
    FilterMatch, LayeredPrefilter, MAX_EXCEPTION_COUNT, MAX_POPULAR_SITES, PREFIX_BITS_RANGE, PopularSites, Prefilter,
    PrefilterDelta, PrefilterError, PrefilterFormat, SnapshotStorage,
};
#[cfg(feature = "builder")]
pub use prefilter::{PrefilterApplied, PrefilterState};
pub use proof::{VerifiedRow, VerifiedRows, VerifyError, verify_answer, verify_row, verify_stripe_row};
pub use record::{Change, MAX_DETAIL_SIZE, RECORD_SIZE, Record, RecordError, RecordKind, ThreatType};
#[cfg(feature = "builder")]
pub use snapshot::get_max_snapshot_size;
pub use stripe::{BOTH_STRIPE_COUNTS, CHUNK_SIZE, MAX_STRIPE_COUNT, PartialRecord, Stripe};
#[cfg(feature = "builder")]
pub use table::{Table, TableError};
#[cfg(feature = "builder")]
pub use update::{Applied, DiffScope, RowDiff, StripeDiff, TableDiff};
