//! Cuckoo table, Merkle proofs, deltas and prefilter. `docs/table.md` specifies the formats and algorithms.

#![forbid(unsafe_code)]

mod buffer;
mod delta;
mod encoding;
mod geometry;
mod merkle;
mod metadata;
mod parallel;
mod placement;
mod prefilter;
mod proof;
mod record;
mod snapshot;
mod table;
mod update;

pub use delta::{ChangeCounts, Delta, get_max_delta_size};
pub use encoding::DecodeError;
pub use geometry::{
    CELLS_PER_ROW, Geometry, GeometryError, LEAF_LEVELS, LEAF_ROWS, MAX_RECORDS, NODE_SIZE, ROW_SIZE, SUBTABLE_COUNT,
    Seed, get_candidate_rows,
};
pub use merkle::{Node, Roots, compute_root};
pub use metadata::{
    METADATA_SHARD_COUNT, Metadata, MetadataKey, get_max_metadata_size, get_metadata_shard_index, write_metadata_entry,
};
pub use prefilter::{
    Location, MAX_POPULAR_SITES, PREFIX_BITS_RANGE, PopularSites, Prefilter, PrefilterApplied, PrefilterDelta,
    PrefilterError, PrefilterFormat, PrefilterState, ReadError, get_max_prefilter_delta_size, get_max_prefilter_size,
};
pub use proof::{VerifiedRow, VerifiedRows, VerifyError, verify_answer, verify_row};
pub use record::{Change, MAX_DETAIL_SIZE, RECORD_SIZE, Record, RecordError, ThreatType};
pub use snapshot::get_max_snapshot_size;
pub use table::{Table, TableError};
pub use update::{Applied, NodeDiff, RowDiff, TableDiff};
