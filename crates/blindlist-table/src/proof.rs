//! Verification of a combined answer against the Merkle roots of one version.
//!
//! For given roots and rows exactly one byte string verifies, and every byte is hashed. An operator that alters its
//! share therefore causes a failure whichever rows were queried.

use std::fmt;

use subtle::{Choice, ConditionallySelectable, ConstantTimeEq};

use crate::geometry::{Geometry, NODE_SIZE, ROW_SIZE, Row, SUBTABLE_COUNT, get_parent_index};
use crate::merkle::{Node, Roots, hash_position};
use crate::record::{RECORD_SIZE, Record};

/// An answer that must not be used. No variant identifies a row or a sub-table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VerifyError {
    /// The answer does not have [`Geometry::answer_size`] bytes.
    #[error("answer has {actual} bytes, expected {expected}")]
    WrongSize {
        /// The geometry's answer size.
        expected: usize,
        /// The size of the answer.
        actual: usize,
    },
    /// The caller passed a row that the geometry does not have.
    #[error("a row index is not below row_count {row_count}")]
    RowOutOfRange {
        /// The geometry's row count.
        row_count: u32,
    },
    /// The answer is not the content of the queried rows in the named version.
    #[error("answer does not match the Merkle roots")]
    RootMismatch,
}

/// One row of each sub-table, proven to belong to the roots passed to [`verify_answer`].
#[derive(Clone)]
pub struct VerifiedRows {
    rows: [Row; SUBTABLE_COUNT],
}

impl VerifiedRows {
    /// Returns the record with `hash`. `None` proves absence only if the verified rows are its candidate rows.
    pub fn find_record(&self, hash: &[u8; 32]) -> Option<Record> {
        let (cells, _) = self.rows.as_flattened().as_chunks::<RECORD_SIZE>();
        // Stores recompute the roots from validated records, so a verified cell is empty or well-formed.
        cells.iter().filter(|cell| cell.starts_with(hash)).find_map(|cell| Record::decode_cell(cell).ok().flatten())
    }
}

/// Omits the rows, which identify the query.
impl fmt::Debug for VerifiedRows {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("VerifiedRows").finish_non_exhaustive()
    }
}

/// Verifies `answer`, the XOR of both operators' shares, for `rows`. The work done does not depend on the rows.
pub fn verify_answer(
    geometry: Geometry,
    roots: &Roots,
    rows: [u32; SUBTABLE_COUNT],
    answer: &[u8],
) -> Result<VerifiedRows, VerifyError> {
    if answer.len() != geometry.answer_size() {
        return Err(VerifyError::WrongSize { expected: geometry.answer_size(), actual: answer.len() });
    }
    if rows.iter().any(|&row| row >= geometry.row_count()) {
        return Err(VerifyError::RowOutOfRange { row_count: geometry.row_count() });
    }
    let mut verified = VerifiedRows { rows: [[0; ROW_SIZE]; SUBTABLE_COUNT] };
    let mut is_valid = Choice::from(1);
    for (subtable, subtable_answer) in answer.chunks_exact(geometry.subtable_answer_size()).enumerate() {
        let (row, path) = subtable_answer.split_at(ROW_SIZE);
        is_valid &= compute_root(subtable, rows[subtable], row, path.as_chunks().0).ct_eq(&roots[subtable]);
        verified.rows[subtable].copy_from_slice(row);
    }
    if is_valid.into() { Ok(verified) } else { Err(VerifyError::RootMismatch) }
}

fn compute_root(subtable: usize, row_index: u32, row: &[u8], path: &[Node]) -> Node {
    let mut index = row_index;
    let mut hash = hash_without_branching(subtable, 0, index, row);
    for (level, stored_value) in (1..).zip(path) {
        let (parent_index, is_right_child) = get_parent_index(level, index);
        let right_mask = u8::conditional_select(&0, &0xff, Choice::from(u8::from(is_right_child)));
        let left: Node = std::array::from_fn(|byte| hash[byte] ^ (stored_value[byte] & right_mask));
        let right: Node = std::array::from_fn(|byte| left[byte] ^ stored_value[byte]);
        index = parent_index;
        hash = hash_without_branching(subtable, level, index, [left, right].as_flattened());
    }
    hash
}

/// Applies the rule for empty subtrees with a mask, so that an empty row takes as long as any other.
fn hash_without_branching(subtable: usize, level: u32, index: u32, input: &[u8]) -> [u8; NODE_SIZE] {
    let is_empty = input.iter().fold(0, |union, byte| union | byte).ct_eq(&0);
    let mask = u8::conditional_select(&0xff, &0, is_empty);
    hash_position(subtable, level, index, input).map(|byte| byte & mask)
}
