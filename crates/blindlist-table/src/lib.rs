//! Cuckoo table, Merkle proofs, deltas and prefilter.

#![forbid(unsafe_code)]

mod geometry;
mod record;

pub use geometry::{
    CELLS_PER_ROW, Geometry, GeometryError, LEAF_LEVELS, LEAF_ROWS, MAX_RECORDS, NODE_SIZE, ROW_SIZE, SUBTABLE_COUNT,
    Seed, get_candidate_rows,
};
pub use record::{Change, MAX_DETAIL_SIZE, RECORD_SIZE, Record, RecordError, ThreatType};
