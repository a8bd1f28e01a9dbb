//! Hashes that collide in the table or in the prefilter, which the few records of a simulation would not do by chance.

use blindlist_runtime::Random;
use blindlist_table::{CELLS_PER_ROW, Geometry, SUBTABLE_COUNT, get_candidate_rows};

/// At least the bytes of a hash that the widest prefilter uses.
pub(crate) const PREFIX_SIZE: usize = 8;

pub(crate) struct CollisionFinder {
    pub geometry: Geometry,
    pub seed: [u8; 32],
}

impl CollisionFinder {
    /// Returns hashes that compete with `hash` for its row in sub-table 0, so that some records go to sub-table 1.
    ///
    /// With `has_same_prefix` they share its prefix, for which a located prefilter then has both pairs.
    pub fn find_row_collisions(&self, random: &mut dyn Random, hash: [u8; 32], has_same_prefix: bool) -> Vec<[u8; 32]> {
        let [row, _] = get_candidate_rows(self.geometry, &self.seed, &hash);
        let mut start = hash;
        random.fill_bytes(&mut start[if has_same_prefix { PREFIX_SIZE } else { 0 }..]);
        self.iter_hashes(start, |rows| rows[0] == row).take(CELLS_PER_ROW).collect()
    }

    /// Returns one hash more than fit into the first rows of both sub-tables, which are their only candidates.
    pub fn find_overflowing_hashes(&self, random: &mut dyn Random) -> Vec<[u8; 32]> {
        // Fewer rows would need fewer records, but a longer search.
        let row_count = self.geometry.row_count().div_ceil(128);
        let mut start = [0; 32];
        random.fill_bytes(&mut start);
        let hashes = self.iter_hashes(start, |rows| rows.iter().all(|&row| row < row_count));
        hashes.take(SUBTABLE_COUNT * CELLS_PER_ROW * row_count as usize + 1).collect()
    }

    /// Returns the hashes that differ from `start` in their last bytes, and whose candidate rows satisfy `condition`.
    fn iter_hashes(
        &self,
        mut start: [u8; 32],
        condition: impl Fn([u32; SUBTABLE_COUNT]) -> bool,
    ) -> impl Iterator<Item = [u8; 32]> {
        let hashes = (0u64..).map(move |counter| {
            start[24..].copy_from_slice(&counter.to_le_bytes());
            start
        });
        hashes.filter(move |hash| condition(get_candidate_rows(self.geometry, &self.seed, hash)))
    }
}
