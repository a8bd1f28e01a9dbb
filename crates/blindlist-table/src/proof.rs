//! Verification of a combined answer against the Merkle roots of one version.
//!
//! For given roots and rows exactly one byte string verifies, and every byte is hashed. An operator that alters its
//! share therefore causes a failure whichever rows were queried.

use std::fmt;

use subtle::{Choice, ConditionallySelectable, ConstantTimeEq};

use crate::geometry::{Geometry, NODE_SIZE, SUBTABLE_COUNT, get_parent_index};
use crate::merkle::{Node, Roots, TreeId, hash_position};
use crate::stripe::{PartialRecord, Stripe};

/// An answer that must not be used. No variant identifies a row or a sub-table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VerifyError {
    /// The answer does not have the size that the geometry gives.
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
    /// The caller passed a sub-table other than 0 or 1.
    #[error("the sub-table index is not below {SUBTABLE_COUNT}")]
    SubtableOutOfRange,
    /// The answer is not the content of the queried rows in the named version.
    #[error("answer does not match the Merkle roots")]
    RootMismatch,
}

/// One row, proven to belong to the roots passed to [`verify_row`].
#[derive(Clone)]
pub struct VerifiedRow {
    stripe: Stripe,
    contents: Vec<u8>,
}

impl VerifiedRow {
    /// Returns what the row holds of the record with `hash`. `None` proves absence only if this is its candidate row,
    /// and the prefilter of the same version names this sub-table.
    pub fn find_record(&self, hash: &[u8; 32]) -> Option<PartialRecord> {
        self.stripe.find_record(&self.contents, hash)
    }
}

/// Omits the row, which identifies the query.
impl fmt::Debug for VerifiedRow {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("VerifiedRow").finish_non_exhaustive()
    }
}

/// One row of each sub-table, proven to belong to the roots passed to [`verify_answer`].
#[derive(Clone, Debug)]
pub struct VerifiedRows([VerifiedRow; SUBTABLE_COUNT]);

impl VerifiedRows {
    /// Returns the record with `hash`. `None` proves absence only if the verified rows are its candidate rows.
    pub fn find_record(&self, hash: &[u8; 32]) -> Option<PartialRecord> {
        self.0.iter().find_map(|row| row.find_record(hash))
    }
}

/// Verifies `answer`, the XOR of both operators' shares, for one row of each sub-table. The work done does not depend
/// on `rows`.
pub fn verify_answer(
    geometry: Geometry,
    roots: &Roots,
    rows: [u32; SUBTABLE_COUNT],
    answer: &[u8],
) -> Result<VerifiedRows, VerifyError> {
    check_size(answer, geometry.answer_size())?;
    let (first, second) = answer.split_at(geometry.subtable_answer_size());
    let first = verify_row(geometry, roots, 0, rows[0], first);
    let second = verify_row(geometry, roots, 1, rows[1], second);
    Ok(VerifiedRows([first?, second?]))
}

/// Verifies `answer`, the XOR of both operators' shares, for `row` of `subtable` (0 or 1). It has
/// [`Geometry::subtable_answer_size`] bytes. No branch or memory access depends on a valid `subtable` or `row`.
pub fn verify_row(
    geometry: Geometry,
    roots: &Roots,
    subtable: u8,
    row: u32,
    answer: &[u8],
) -> Result<VerifiedRow, VerifyError> {
    verify_stripe_row(geometry, Stripe::WHOLE, roots, subtable, row, answer)
}

/// Like [`verify_row`], with the `roots` of `stripe` and [`Stripe::get_answer_size`] bytes.
pub fn verify_stripe_row(
    geometry: Geometry,
    stripe: Stripe,
    roots: &Roots,
    subtable: u8,
    row: u32,
    answer: &[u8],
) -> Result<VerifiedRow, VerifyError> {
    check_size(answer, stripe.get_answer_size(geometry))?;
    if usize::from(subtable) >= SUBTABLE_COUNT {
        return Err(VerifyError::SubtableOutOfRange);
    }
    if row >= geometry.row_count() {
        return Err(VerifyError::RowOutOfRange { row_count: geometry.row_count() });
    }
    let (contents, path) = answer.split_at(stripe.row_size());
    let root = compute_root(TreeId { stripe, subtable: subtable.into() }, row, contents, path.as_chunks().0);
    let is_valid = Choice::conditional_select(&root.ct_eq(&roots[0]), &root.ct_eq(&roots[1]), Choice::from(subtable));
    if is_valid.into() {
        Ok(VerifiedRow { stripe, contents: contents.to_vec() })
    } else {
        Err(VerifyError::RootMismatch)
    }
}

fn check_size(answer: &[u8], expected: usize) -> Result<(), VerifyError> {
    if answer.len() == expected { Ok(()) } else { Err(VerifyError::WrongSize { expected, actual: answer.len() }) }
}

fn compute_root(tree: TreeId, row_index: u32, row: &[u8], path: &[Node]) -> Node {
    let mut index = row_index;
    let mut hash = hash_without_branching(tree, 0, index, row);
    for (level, stored_value) in (1..).zip(path) {
        let (parent_index, is_right_child) = get_parent_index(level, index);
        let right_mask = u8::conditional_select(&0, &0xff, Choice::from(u8::from(is_right_child)));
        let left: Node = std::array::from_fn(|byte| hash[byte] ^ (stored_value[byte] & right_mask));
        let right: Node = std::array::from_fn(|byte| left[byte] ^ stored_value[byte]);
        index = parent_index;
        hash = hash_without_branching(tree, level, index, [left, right].as_flattened());
    }
    hash
}

/// Applies the rule for empty subtrees with a mask, so that an empty row takes as long as any other.
fn hash_without_branching(tree: TreeId, level: u32, index: u32, input: &[u8]) -> [u8; NODE_SIZE] {
    let is_empty = input.iter().fold(0, |union, byte| union | byte).ct_eq(&0);
    let mask = u8::conditional_select(&0xff, &0, is_empty);
    hash_position(tree, level, index, input).map(|byte| byte & mask)
}
