//! Checks of a table's memory. The rows, the trees and the placement are redundant, so a changed bit in one of them
//! contradicts another. The caller compares the roots with the manifest.

use crate::geometry::{CELLS_PER_ROW, LEAF_ROWS, SUBTABLE_COUNT, get_candidate_rows};
use crate::merkle_tree::MerkleTree;
use crate::parallel;
use crate::placement::RowSummary;
use crate::record::{Change, RECORD_SIZE, get_cell_hash};
use crate::table::{Table, get_subtable_rows};

use zerocopy::{FromZeros, IntoBytes};

impl Table {
    /// Returns the number of parts for [`Table::verify_part`]. Each has the rows of one leaf.
    pub fn get_part_count(&self) -> usize {
        self.rows.len() / LEAF_ROWS
    }

    /// Returns whether the rows of the part at `part_index`, and its share of the Merkle nodes, are intact.
    pub fn verify_part(&self, part_index: usize) -> bool {
        let leaf_count = self.geometry.leaf_count() as usize;
        let first_row = (part_index % leaf_count * LEAF_ROWS) as u32;
        self.verify_rows(part_index / leaf_count, &Vec::from_iter(first_row..first_row + LEAF_ROWS as u32))
            && self
                .iter_trees(part_index / leaf_count)
                .all(|tree| tree.verify_nodes(part_index % leaf_count, leaf_count))
    }

    /// Returns whether every part is intact.
    pub fn verify_all_parts(&self) -> bool {
        let is_parallel = parallel::is_large(self.rows.len());
        !parallel::map_indices(self.get_part_count(), is_parallel, |index| self.verify_part(index)).contains(&false)
    }

    /// Returns whether the candidate rows of `changes` are intact. A damaged one could hide a record from its deletion.
    pub fn verify_candidate_rows(&self, changes: &[Change]) -> bool {
        if changes.len() > self.rows.len() / 2 {
            return self.verify_all_parts();
        }
        let verify_chunk = |index: usize| {
            let changes = changes[index * LEAF_ROWS..].iter().take(LEAF_ROWS);
            let rows =
                Vec::from_iter(changes.map(|change| get_candidate_rows(self.geometry, &self.seed, change.as_hash())));
            (0..SUBTABLE_COUNT)
                .all(|subtable| self.verify_rows(subtable, &Vec::from_iter(rows.iter().map(|rows| rows[subtable]))))
        };
        !parallel::map_indices(changes.len().div_ceil(LEAF_ROWS), parallel::is_large(changes.len()), verify_chunk)
            .contains(&false)
    }

    /// Changes one bit of the cell of the record with `hash`, as a memory fault would, for tests.
    #[doc(hidden)]
    pub fn flip_record_bit(&mut self, hash: &[u8; 32], bit_index: usize) {
        let cell = self.find_cell(hash).expect("the table has a record with this hash") as usize;
        self.rows[cell / CELLS_PER_ROW][cell % CELLS_PER_ROW * RECORD_SIZE + bit_index / 8] ^= 1 << (bit_index % 8);
    }

    fn iter_trees(&self, subtable: usize) -> impl Iterator<Item = &MerkleTree> {
        self.trees.iter().filter(move |tree| tree.id.subtable == subtable)
    }

    fn verify_rows(&self, subtable: usize, indices: &[u32]) -> bool {
        // The first trees have the whole rows. The row hashes of the stripes are checked against their parents.
        self.trees[subtable].verify_rows(get_subtable_rows(&self.rows, subtable), indices)
            && indices.iter().all(|&index| self.verify_summary(subtable, index))
    }

    fn verify_summary(&self, subtable: usize, index: u32) -> bool {
        let row_id = subtable * self.geometry.row_count() as usize + index as usize;
        let row = &self.rows[row_id];
        let mut expected = RowSummary::new_zeroed();
        for (column, cell) in row.as_chunks().0.iter().enumerate() {
            get_cell_hash(cell).inspect(|hash| expected.set_alternate(column, self.get_row_ids(hash)[1 - subtable]));
        }
        expected.as_bytes() == self.placement[row_id].as_bytes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Geometry, Record, ThreatType};

    #[test]
    fn any_flipped_bit_of_the_rows_the_placement_or_the_trees_is_found() {
        let create_record = |index: u32| Record::new(blake3::hash(&index.to_le_bytes()).into(), ThreatType::Other, "x");
        let records = (0..9000).map(|index| create_record(index).unwrap());
        let mut table = Table::build(Geometry::new(20_000).unwrap(), [1; 32], records).unwrap().with_stripes(4);
        for round in 0..150_usize {
            let random =
                u64::from_le_bytes(*blake3::hash(&round.to_le_bytes()).as_bytes().first_chunk().unwrap()) as usize;
            let flip_bit = |table: &mut Table| {
                let bytes = match round % 3 {
                    0 => table.rows.as_flattened_mut(),
                    1 => table.placement[..].as_mut_bytes(),
                    _ => table.trees[round % 10].get_level_bytes(round / 3),
                };
                bytes[random / 8 % bytes.len()] ^= 1 << (random % 8);
            };
            flip_bit(&mut table);
            assert!(!table.verify_all_parts(), "round={round}");
            flip_bit(&mut table);
        }
        assert!(table.verify_all_parts());
    }
}
