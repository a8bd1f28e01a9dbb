//! The Merkle levels from [`TOP_LEVEL`] on, whose nodes a loaded slice repeats in the last segment of each leaf.

use blindlist_table::LEAF_ROWS;

use crate::SliceSpec;
use crate::format::PatchLevel;
use crate::layout::TOP_LEVEL;

/// One copy of each node, or of its difference.
pub(crate) struct TopLevels {
    spec: SliceSpec,
    /// The encoded values of each level.
    levels: Vec<Vec<u8>>,
}

impl TopLevels {
    pub fn new_zeroed(spec: SliceSpec) -> Self {
        Self { spec, levels: (TOP_LEVEL..spec.levels().end).map(|level| vec![0; spec.get_level_size(level)]).collect() }
    }

    /// Returns the XOR of the differences in `patch_levels`.
    pub fn from_patches(spec: SliceSpec, patch_levels: &[PatchLevel]) -> Self {
        let mut top_levels = Self::new_zeroed(spec);
        for patch_level in patch_levels.iter().filter(|patch_level| patch_level.level >= TOP_LEVEL) {
            patch_level.xor_into_level(&spec, &mut top_levels.levels[(patch_level.level - TOP_LEVEL) as usize]);
        }
        top_levels
    }

    /// Returns each level with its encoded values.
    pub fn iter_levels_mut(&mut self) -> impl Iterator<Item = (u32, &mut [u8])> {
        (TOP_LEVEL..).zip(self.levels.iter_mut().map(Vec::as_mut_slice))
    }

    /// Overwrites `rows` with each node of `leaf` at [`TOP_LEVEL`], followed by its ancestors.
    pub fn gather_rows(&self, leaf: usize, rows: &mut [u8]) {
        let (geometry, width) = (self.spec.coding().geometry(), self.spec.coding().get_width(TOP_LEVEL));
        for (offset, (level, values)) in (0..).step_by(width).zip((TOP_LEVEL..).zip(&self.levels)) {
            let first_index = self.spec.get_index_range(level).start;
            for (row, output) in (leaf * LEAF_ROWS..).zip(rows.chunks_mut(self.levels.len() * width)) {
                let position = geometry.get_ancestor_index(row as u32, level) as usize - first_index;
                output[offset..][..width].copy_from_slice(&values[position * width..][..width]);
            }
        }
    }
}
