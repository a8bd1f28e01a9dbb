//! A set of fixed-width prefixes, partitioned by their leading bits into blocks that are replaced independently.

use std::io::Read;

use super::block::Block;
use super::stream::{ReadError, read_array};
use super::toggle_sorted;
use crate::encoding::DecodeError;
use crate::geometry::MAX_RECORDS;

/// Upper bound of the mean number of prefixes in a block. Smaller blocks make lookups and deltas faster; each block
/// costs about 64 bytes of memory beside its entries.
const MAX_MEAN_BLOCK_LENGTH: usize = 1024;

/// The representation, block count included, is a function of the contents alone.
#[derive(Clone)]
pub(super) struct PrefixSet {
    prefix_bits: u32,
    count: usize,
    /// A power of two of blocks.
    blocks: Vec<Block>,
    block_digests: Vec<[u8; 32]>,
}

impl PrefixSet {
    /// Returns the set of `prefixes`, which must be strictly increasing.
    pub(super) fn new(prefix_bits: u32, prefixes: &[u64]) -> Self {
        Self::from_sorted(prefix_bits, prefixes.len(), get_block_bits(prefixes.len()), prefixes.iter().copied())
    }

    pub(super) fn read_from(reader: &mut impl Read, prefix_bits: u32) -> Result<Self, ReadError> {
        let count = u64::from(u32::from_le_bytes(read_array(reader)?));
        if count > MAX_RECORDS || count.saturating_sub(1).unbounded_shr(prefix_bits) > 0 {
            return Err(DecodeError::Invalid("prefix count exceeds the largest possible set").into());
        }
        let block_bits = get_block_bits(count as usize);
        let mut set = Self { prefix_bits, count: 0, blocks: Vec::new(), block_digests: Vec::new() };
        let mut scratch = Vec::new();
        for _ in 0..1 << block_bits {
            let block = Block::read_from(reader, prefix_bits - block_bits, count - set.count as u64, &mut scratch)?;
            set.count += block.len();
            set.push_block(block);
        }
        if set.count as u64 != count {
            return Err(DecodeError::Invalid("block counts do not sum to the prefix count").into());
        }
        Ok(set)
    }

    pub(super) fn write_to(&self, output: &mut Vec<u8>) {
        output.reserve(size_of::<u32>() + self.blocks.iter().map(Block::encoded_size).sum::<usize>());
        output.extend((self.count as u32).to_le_bytes());
        self.blocks.iter().for_each(|block| block.write_to(output));
    }

    pub(super) fn prefix_bits(&self) -> u32 {
        self.prefix_bits
    }

    pub(super) fn len(&self) -> usize {
        self.count
    }

    pub(super) fn block_digests(&self) -> &[[u8; 32]] {
        &self.block_digests
    }

    pub(super) fn contains(&self, prefix: u64) -> bool {
        self.blocks[self.get_block_index(prefix)].find_index(self.suffix_bits(), prefix).is_some()
    }

    /// Returns the number of smaller members for each of `members`, which must be in the set.
    pub(super) fn get_ranks(&self, members: &[u64]) -> Vec<u64> {
        let first_ranks = self.list_first_ranks();
        let get_rank = |&prefix: &u64| {
            let block_index = self.get_block_index(prefix);
            let index = self.blocks[block_index].find_index(self.suffix_bits(), prefix).expect("prefix is a member");
            first_ranks[block_index] + index as u64
        };
        members.iter().map(get_rank).collect()
    }

    /// Returns the members with the increasing `ranks`, which must be below the set's length.
    pub(super) fn get_members(&self, ranks: &[u64]) -> Vec<u64> {
        let first_ranks = self.list_first_ranks();
        let get_member = |&rank: &u64| {
            let block_index = first_ranks.partition_point(|&first_rank| first_rank <= rank) - 1;
            let suffix =
                self.blocks[block_index].get_suffix(self.suffix_bits(), (rank - first_ranks[block_index]) as usize);
            get_base(block_index, self.suffix_bits()) | suffix
        };
        ranks.iter().map(get_member).collect()
    }

    /// Inserts those of the strictly increasing `prefixes` that are absent and removes the others. A second call with
    /// the same `prefixes` restores the set, so a failed update needs no copy of it.
    pub(super) fn toggle_prefixes(&mut self, prefixes: &[u64]) {
        if prefixes.len() > self.count {
            // A bulk insertion would otherwise expand a few blocks to the size of the whole set.
            self.repartition(get_block_bits(prefixes.len()));
        }
        let suffix_bits = self.suffix_bits();
        let (mut old_values, mut new_values) = (Vec::new(), Vec::new());
        for group in prefixes.chunk_by(|left, right| (left ^ right).unbounded_shr(suffix_bits) == 0) {
            let block_index = self.get_block_index(group[0]);
            old_values.clear();
            self.blocks[block_index].append_values(suffix_bits, get_base(block_index, suffix_bits), &mut old_values);
            toggle_sorted(&old_values, group, &mut new_values);
            self.count = self.count + new_values.len() - old_values.len();
            self.blocks[block_index].overwrite_with(&Block::new(&new_values, suffix_bits));
            self.block_digests[block_index] = self.blocks[block_index].compute_digest();
        }
        self.repartition(get_block_bits(self.count));
    }

    fn from_sorted(prefix_bits: u32, count: usize, block_bits: u32, prefixes: impl Iterator<Item = u64>) -> Self {
        let suffix_bits = prefix_bits - block_bits;
        let mut set = Self { prefix_bits, count, blocks: Vec::new(), block_digests: Vec::new() };
        let mut prefixes = prefixes.peekable();
        let mut values = Vec::new();
        for block_index in 0..1 << block_bits {
            values.clear();
            while let Some(prefix) = prefixes.next_if(|prefix| prefix.unbounded_shr(suffix_bits) == block_index) {
                values.push(prefix);
            }
            set.push_block(Block::new(&values, suffix_bits));
        }
        set
    }

    /// Changes the block count to `2^block_bits`. Each old block is freed once read, so memory use does not double.
    fn repartition(&mut self, block_bits: u32) {
        if self.blocks.len() == 1 << block_bits {
            return;
        }
        let suffix_bits = self.suffix_bits();
        let prefixes = std::mem::take(&mut self.blocks).into_iter().enumerate().flat_map(|(block_index, block)| {
            let mut values = Vec::new();
            block.append_values(suffix_bits, get_base(block_index, suffix_bits), &mut values);
            values
        });
        *self = Self::from_sorted(self.prefix_bits, self.count, block_bits, prefixes);
    }

    fn push_block(&mut self, block: Block) {
        self.block_digests.push(block.compute_digest());
        self.blocks.push(block);
    }

    /// Returns, for each block, the number of members in the blocks before it.
    fn list_first_ranks(&self) -> Vec<u64> {
        self.blocks.iter().scan(0, |rank, block| Some(std::mem::replace(rank, *rank + block.len() as u64))).collect()
    }

    fn suffix_bits(&self) -> u32 {
        self.prefix_bits - self.blocks.len().ilog2()
    }

    fn get_block_index(&self, prefix: u64) -> usize {
        prefix.unbounded_shr(self.suffix_bits()) as usize
    }
}

/// Returns log2 of the number of blocks in a set of `count` prefixes.
pub(super) fn get_block_bits(count: usize) -> u32 {
    count.div_ceil(MAX_MEAN_BLOCK_LENGTH).next_power_of_two().ilog2()
}

/// Returns the smallest prefix of a block.
fn get_base(block_index: usize, suffix_bits: u32) -> u64 {
    (block_index as u64).unbounded_shl(suffix_bits)
}
