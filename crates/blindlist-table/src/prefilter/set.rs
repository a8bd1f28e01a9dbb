//! A set of fixed-width integers, partitioned by their leading bits into blocks that are replaced independently.

use std::ops::RangeInclusive;

use super::block::Block;
use super::toggle_sorted;

/// Upper bound of the mean number of members in a block. Smaller blocks make lookups and deltas faster; each block
/// costs about 64 bytes of memory beside its entries.
const MAX_MEAN_BLOCK_LENGTH: usize = 1024;

/// The representation, block count included, is a function of the contents alone.
#[derive(Clone)]
pub(super) struct MemberSet {
    member_bits: u32,
    count: usize,
    /// A power of two of blocks.
    blocks: Vec<Block>,
    block_digests: Vec<[u8; 32]>,
}

impl MemberSet {
    /// Returns the set of `members`, which must be strictly increasing.
    pub(super) fn new(member_bits: u32, members: &[u64]) -> Self {
        Self::from_sorted(member_bits, get_block_bits(members.len()), members.iter().copied())
    }

    pub(super) fn from_blocks(member_bits: u32, blocks: Vec<Block>) -> Self {
        let block_digests = blocks.iter().map(Block::compute_digest).collect();
        Self { member_bits, count: blocks.iter().map(Block::len).sum(), blocks, block_digests }
    }

    pub(super) fn len(&self) -> usize {
        self.count
    }

    pub(super) fn blocks(&self) -> &[Block] {
        &self.blocks
    }

    pub(super) fn block_digests(&self) -> &[[u8; 32]] {
        &self.block_digests
    }

    /// Returns the members in `range`, whose ends may differ only in their low 3 bits. Such a range lies in one block,
    /// because a set has one block, or at most one for each 1,024 possible members.
    pub(super) fn iter_range(&self, range: RangeInclusive<u64>) -> impl Iterator<Item = u64> {
        let block = &self.blocks[self.get_block_index(*range.start())];
        block.iter_range(self.suffix_bits(), range).map(|entry| entry.value)
    }

    pub(super) fn contains(&self, member: u64) -> bool {
        self.iter_range(member..=member).next().is_some()
    }

    /// Returns the number of smaller members for each of `members`, which must be in the set.
    #[cfg(feature = "builder")]
    pub(super) fn get_ranks(&self, members: &[u64]) -> Vec<u64> {
        let first_ranks = self.list_first_ranks();
        crate::parallel::map_items(members, |&member| {
            let block_index = self.get_block_index(member);
            let entry = self.blocks[block_index].iter_range(self.suffix_bits(), member..=member).next();
            first_ranks[block_index] + entry.expect("member is in the set").index as u64
        })
    }

    /// Returns the members with the increasing `ranks`, which must be below the set's length.
    pub(super) fn get_members(&self, ranks: impl Iterator<Item = u64>) -> Vec<u64> {
        let first_ranks = self.list_first_ranks();
        let get_member = |rank: u64| {
            let block_index = first_ranks.partition_point(|&first_rank| first_rank <= rank) - 1;
            let suffix =
                self.blocks[block_index].get_suffix(self.suffix_bits(), (rank - first_ranks[block_index]) as usize);
            get_base(block_index, self.suffix_bits()) | suffix
        };
        ranks.map(get_member).collect()
    }

    /// Inserts those of the strictly increasing `members` that are absent and removes the others. A second call with
    /// the same `members` restores the set, so a failed update needs no copy of it.
    pub(super) fn toggle_members(&mut self, members: &[u64]) {
        if members.len() > self.count {
            // A bulk insertion would otherwise expand a few blocks to the size of the whole set.
            self.repartition(get_block_bits(members.len()));
        }
        let suffix_bits = self.suffix_bits();
        let (mut old_values, mut new_values) = (Vec::new(), Vec::new());
        for group in members.chunk_by(|left, right| (left ^ right).unbounded_shr(suffix_bits) == 0) {
            let block_index = self.get_block_index(group[0]);
            self.decode_block(block_index, &mut old_values);
            toggle_sorted(&old_values, group, &mut new_values);
            self.replace_block(block_index, &new_values);
        }
        self.repartition(get_block_bits(self.count));
    }

    /// Inverts bit 0 of each member that has one of the increasing `ranks`, unless the result is a member too. No rank
    /// changes, so a second call with the same `ranks` restores the set.
    pub(super) fn flip_lowest_bits(&mut self, ranks: impl Iterator<Item = u64>) {
        let (mut ranks, mut values) = (ranks.peekable(), Vec::new());
        for (block_index, first_rank) in self.list_first_ranks().into_iter().enumerate() {
            let end_rank = first_rank + self.blocks[block_index].len() as u64;
            if ranks.peek().is_none_or(|&rank| rank >= end_rank) {
                continue;
            }
            self.decode_block(block_index, &mut values);
            while let Some(rank) = ranks.next_if(|&rank| rank < end_rank) {
                flip_lowest_bit(&mut values, (rank - first_rank) as usize);
            }
            self.replace_block(block_index, &values);
        }
    }

    fn from_sorted(member_bits: u32, block_bits: u32, members: impl Iterator<Item = u64>) -> Self {
        Self::from_blocks(member_bits, encode_blocks(member_bits, block_bits, members).collect())
    }

    /// Changes the block count to `2^block_bits`. Each old block is freed once read, so memory use does not double.
    fn repartition(&mut self, block_bits: u32) {
        if self.blocks.len() == 1 << block_bits {
            return;
        }
        let suffix_bits = self.suffix_bits();
        let members = std::mem::take(&mut self.blocks).into_iter().enumerate().flat_map(|(block_index, block)| {
            let mut values = Vec::new();
            block.append_values(suffix_bits, get_base(block_index, suffix_bits), &mut values);
            values
        });
        *self = Self::from_sorted(self.member_bits, block_bits, members);
    }

    /// Sets `values` to the members of a block.
    pub(super) fn decode_block(&self, block_index: usize, values: &mut Vec<u64>) {
        values.clear();
        self.blocks[block_index].append_values(self.suffix_bits(), get_base(block_index, self.suffix_bits()), values);
    }

    fn replace_block(&mut self, block_index: usize, values: &[u64]) {
        let block = Block::new(values, self.suffix_bits());
        self.count = self.count + block.len() - self.blocks[block_index].len();
        self.block_digests[block_index] = block.compute_digest();
        self.blocks[block_index] = block;
    }

    /// Returns, for each block, the number of members in the blocks before it.
    pub(super) fn list_first_ranks(&self) -> Vec<u64> {
        self.blocks.iter().scan(0, |rank, block| Some(std::mem::replace(rank, *rank + block.len() as u64))).collect()
    }

    fn suffix_bits(&self) -> u32 {
        self.member_bits - self.blocks.len().ilog2()
    }

    fn get_block_index(&self, member: u64) -> usize {
        member.unbounded_shr(self.suffix_bits()) as usize
    }
}

/// Partitions the strictly increasing `members` into `2^block_bits` blocks.
pub(super) fn encode_blocks(
    member_bits: u32,
    block_bits: u32,
    members: impl Iterator<Item = u64>,
) -> impl Iterator<Item = Block> {
    let suffix_bits = member_bits - block_bits;
    let (mut members, mut values) = (members.peekable(), Vec::new());
    (0..1 << block_bits).map(move |block_index| {
        values.clear();
        while let Some(member) = members.next_if(|member| member.unbounded_shr(suffix_bits) == block_index) {
            values.push(member);
        }
        Block::new(&values, suffix_bits)
    })
}

/// Inverts bit 0 of the element `index` of the strictly increasing `values`, unless the result is an element too.
pub(super) fn flip_lowest_bit(values: &mut [u64], index: usize) {
    let flipped = values[index] ^ 1;
    if ![index.wrapping_sub(1), index + 1].iter().any(|&other| values.get(other) == Some(&flipped)) {
        values[index] = flipped;
    }
}

/// Returns log2 of the number of blocks in a set of `count` members.
pub(super) fn get_block_bits(count: usize) -> u32 {
    count.div_ceil(MAX_MEAN_BLOCK_LENGTH).next_power_of_two().ilog2()
}

/// Returns the smallest member that a block can hold.
pub(super) fn get_base(block_index: usize, suffix_bits: u32) -> u64 {
    (block_index as u64).unbounded_shl(suffix_bits)
}
