//! The delta between any two prefilters, which replaces the deltas of all versions between them.

use super::hash_list::HashLists;
use super::rice::Sequence;
use super::set::MemberSet;
use super::{Prefilter, PrefilterDelta, toggle_sorted};

impl Prefilter {
    /// Returns the delta that turns this filter into `target`, or `None` if their formats differ.
    pub fn compute_delta(&self, target: &Self) -> Option<PrefilterDelta> {
        if self.format != target.format {
            return None;
        }
        let old = iter_changed_blocks(&self.members, &target.members);
        let mut new = iter_changed_blocks(&target.members, &self.members).map(|(_, member)| member).peekable();
        let (mut added, mut removed) = (Vec::new(), Vec::new());
        for (rank, member) in old {
            added.extend(std::iter::from_fn(|| new.next_if(|&other| other < member)));
            if new.next_if_eq(&member).is_none() {
                removed.push((rank, member));
            }
        }
        added.extend(new);
        let is_moved = |&(_, member): &(u64, u64)| self.format.is_located && added.binary_search(&(member ^ 1)).is_ok();
        let (moved, removed): (Vec<_>, Vec<_>) = removed.into_iter().partition(is_moved);
        let (moved_ranks, moved_members): (Vec<_>, Vec<_>) =
            moved.into_iter().map(|(rank, member)| (rank, member ^ 1)).unzip();
        let mut added_members = Vec::new();
        toggle_sorted(&added, &moved_members, &mut added_members);
        Some(PrefilterDelta {
            format: self.format,
            added_members: Sequence::new(&added_members),
            removed_ranks: Sequence::new(&Vec::from_iter(removed.into_iter().map(|(rank, _)| rank))),
            moved_ranks: Sequence::new(&moved_ranks),
            toggled_hashes: HashLists::combine([&self.hashes, &target.hashes]),
        })
    }
}

/// Returns the rank and the value of each member of `set`, other than those in the blocks that `other` has too.
fn iter_changed_blocks(set: &MemberSet, other: &MemberSet) -> impl Iterator<Item = (u64, u64)> {
    let has_same_partition = set.blocks().len() == other.blocks().len();
    set.list_first_ranks().into_iter().enumerate().flat_map(move |(block_index, first_rank)| {
        let mut values = Vec::new();
        if !has_same_partition || set.block_digests()[block_index] != other.block_digests()[block_index] {
            set.decode_block(block_index, &mut values);
        }
        (first_rank..).zip(values)
    })
}
