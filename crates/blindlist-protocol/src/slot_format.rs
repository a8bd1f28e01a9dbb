//! The keys and the share of one slot.

use std::ops::Range;

use blindlist_dpf::{Prg, derive_subtable_key, get_combined_key_size, get_key_size};
use blindlist_table::{Geometry, NODE_SIZE, SUBTABLE_COUNT, Stripe, VerifyError};
use serde::{Deserialize, Serialize};

use crate::TableLayout;

/// What a slot asks for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum SlotKind {
    /// One key for each sub-table. The share holds both candidate rows of a hash.
    #[default]
    Paired,
    /// One key over both sub-tables. The share holds one row, whose sub-table the prefilter names.
    Located,
}

/// The layout of a slot's keys and of its share.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SlotFormat {
    /// The kind of slot.
    pub kind: SlotKind,
    /// The stripes among which consecutive slots rotate.
    pub stripe_count: u8,
    /// The depth that the slot has room for. Each key and each answer of a smaller table is followed by zeros.
    pub max_depth: u32,
}

impl SlotFormat {
    /// Returns whether a table with `layout` has the slot's stripes, and keys and answers that fit it.
    pub fn can_read(self, layout: TableLayout) -> bool {
        layout.geometry.depth() <= self.max_depth && layout.has_stripes(self.stripe_count)
    }

    /// Returns the stripe that a slot reads, whether it is real or a dummy.
    pub fn get_stripe(self, sequence: u32, slot_index: u16) -> Stripe {
        Stripe::new(self.stripe_count, sequence.wrapping_add(slot_index.into()))
    }

    /// Returns the room for the key that scans one sub-table.
    pub fn get_subtable_key_size(self) -> usize {
        get_key_size(1 << self.max_depth)
    }

    /// Returns the size of the keys that a client sends to one operator.
    pub fn get_keys_size(self) -> usize {
        self.get_key_range(0..SUBTABLE_COUNT).len()
    }

    /// Returns the size of one operator's share.
    pub fn get_share_size(self) -> usize {
        self.get_share_range(SUBTABLE_COUNT - 1).end
    }

    /// Returns the part of a slot's keys that a worker needs to scan `subtables`.
    pub fn get_key_range(self, subtables: Range<usize>) -> Range<usize> {
        let key_size = self.get_subtable_key_size();
        match self.kind {
            SlotKind::Paired => subtables.start * key_size..subtables.end * key_size,
            SlotKind::Located => 0..get_combined_key_size(1 << self.max_depth),
        }
    }

    /// Returns the part of the share into which the answer of `subtable` is XORed.
    pub fn get_share_range(self, subtable: usize) -> Range<usize> {
        let size = self.get_stripe(0, 0).row_size() + NODE_SIZE * self.max_depth as usize;
        let start = if self.kind == SlotKind::Paired { subtable * size } else { 0 };
        start..start + size
    }

    /// Returns the answers of a table with `geometry` in `padded`, the XOR of both shares. Fails unless the rest is zero.
    pub fn remove_padding(self, geometry: Geometry, padded: &[u8]) -> Result<Vec<u8>, VerifyError> {
        let mut answers = Vec::with_capacity(padded.len());
        for padded_answer in padded.chunks(self.get_share_range(0).len()) {
            let (answer, padding) = padded_answer.split_at(self.get_stripe(0, 0).get_answer_size(geometry));
            if padding.iter().any(|&byte| byte != 0) {
                return Err(VerifyError::RootMismatch);
            }
            answers.extend_from_slice(answer);
        }
        Ok(answers)
    }

    /// Writes the key that scans `subtable` of a table with `geometry` to `output`, which has the size of that key.
    ///
    /// `keys` is the [range](Self::get_key_range) of some sub-tables.
    pub fn write_subtable_key(self, prg: &Prg, geometry: Geometry, keys: &[u8], subtable: usize, output: &mut [u8]) {
        let row_count = geometry.row_count();
        match self.kind {
            SlotKind::Paired => {
                output.copy_from_slice(&keys[subtable * self.get_subtable_key_size() % keys.len()..][..output.len()]);
            }
            SlotKind::Located => {
                derive_subtable_key(prg, row_count, &keys[..get_combined_key_size(row_count)], subtable, output);
            }
        }
    }
}
