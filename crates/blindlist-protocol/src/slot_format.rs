//! The keys and the share of one slot.

use std::ops::Range;

use blindlist_dpf::{Prg, derive_subtable_key, get_combined_key_size, get_key_size};
use blindlist_table::{Geometry, SUBTABLE_COUNT};

/// What a slot asks for. It is a property of the generation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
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
    /// The table's dimensions.
    pub geometry: Geometry,
}

impl SlotFormat {
    /// Returns the size of the key that scans one sub-table.
    pub fn get_subtable_key_size(self) -> usize {
        get_key_size(self.geometry.row_count())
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
            SlotKind::Located => 0..get_combined_key_size(self.geometry.row_count()),
        }
    }

    /// Returns the part of the share into which the answer of `subtable` is XORed.
    pub fn get_share_range(self, subtable: usize) -> Range<usize> {
        let size = self.geometry.subtable_answer_size();
        let start = if self.kind == SlotKind::Paired { subtable * size } else { 0 };
        start..start + size
    }

    /// Writes the key that scans `subtable` to `output`. `keys` is the [range](Self::get_key_range) of some sub-tables.
    pub fn write_subtable_key(self, prg: &Prg, keys: &[u8], subtable: usize, output: &mut [u8]) {
        match self.kind {
            SlotKind::Paired => output.copy_from_slice(&keys[subtable * output.len() % keys.len()..][..output.len()]),
            SlotKind::Located => derive_subtable_key(prg, self.geometry.row_count(), keys, subtable, output),
        }
    }
}
