//! The client's form of a prefilter: an immutable snapshot that is read in place, and the members toggled since.
//!
//! A delta of 300 additions changes 700 of the 16,384 blocks of a full filter, so copies of changed blocks would
//! reach the size of the snapshot within hours. The toggled members of that delta take 9 KB.

use std::io::{self, Seek, Write};
use std::iter::Peekable;
use std::sync::Arc;
use std::{fmt, thread};

use super::bits::Word;
use super::block::{Block, NOT_CANONICAL};
use super::rice::Sequence;
use super::set::{encode_blocks, flip_lowest_bit, get_base, get_block_bits};
use super::snapshot::{SnapshotIndex, write_snapshot};
use super::{Location, PrefilterDelta, PrefilterError, compute_digest, get_location, toggle_sorted};
use crate::encoding::DecodeError;

/// Immutable bytes, such as a memory-mapped file.
pub type SharedBytes = Arc<dyn AsRef<[u8]> + Send + Sync>;

/// The most toggled members, 8 bytes each, that a filter holds beside its snapshot.
const MAX_TOGGLED_MEMBERS: usize = 1 << 18;
/// [`LayeredPrefilter::open`] starts a thread for each this many blocks, up to [`MAX_OPEN_THREADS`].
const BLOCKS_PER_THREAD: usize = 2048;
const MAX_OPEN_THREADS: usize = 4;

struct Snapshot {
    bytes: SharedBytes,
    index: SnapshotIndex,
}

/// A block of the snapshot with the toggled members applied.
#[derive(Clone, Copy, Default)]
struct BlockSummary {
    count: u32,
    digest: [u8; 32],
    /// The checksum that the snapshot's block had when `digest` was computed from it.
    snapshot_checksum: u64,
}

/// A prefilter whose private memory does not grow with its snapshot.
pub struct LayeredPrefilter {
    snapshot: Arc<Snapshot>,
    /// The sorted symmetric difference of the members and those of the snapshot.
    toggled_members: Vec<u64>,
    exemptions: Vec<[u8; 32]>,
    /// For each block, and for the end, the index of its first element of `toggled_members`.
    toggled_offsets: Vec<u32>,
    blocks: Vec<BlockSummary>,
    digest: [u8; 32],
}

impl LayeredPrefilter {
    /// Returns the filter that consecutive results of [`get_changes`](Self::get_changes) make of the encoded `snapshot`.
    ///
    /// It hashes every block. The caller compares the digest with the manifest.
    pub fn open(snapshot: SharedBytes, changes: &[PrefilterDelta]) -> Result<Self, DecodeError> {
        let index = SnapshotIndex::parse((*snapshot).as_ref())?;
        let mut filter = Self {
            toggled_members: cancel_pairs(changes.iter().flat_map(|delta| delta.added_members.iter())),
            exemptions: cancel_pairs(
                changes.iter().flat_map(|delta| &delta.toggled_exemptions).chain(&index.exemptions).copied(),
            ),
            toggled_offsets: Vec::new(),
            blocks: Vec::new(),
            digest: [0; 32],
            snapshot: Arc::new(Snapshot { bytes: snapshot, index }),
        };
        filter.index_toggled_members();
        let block_count = filter.snapshot.index.blocks.len();
        let mut blocks = vec![BlockSummary::default(); block_count];
        let chunk_length = BLOCKS_PER_THREAD.max(block_count / MAX_OPEN_THREADS);
        let summarize_chunk = |(chunk_index, chunk)| filter.summarize_blocks(chunk_index * chunk_length, chunk);
        thread::scope(|scope| {
            let mut chunks = blocks.chunks_mut(chunk_length).enumerate();
            let own_chunk = chunks.next();
            let threads: Vec<_> = chunks.map(|chunk| scope.spawn(move || summarize_chunk(chunk))).collect();
            own_chunk.map_or(Ok(()), summarize_chunk)?;
            threads.into_iter().try_for_each(|thread| thread.join().expect("hashing does not panic"))
        })?;
        filter.blocks = blocks;
        filter.update_digest();
        Ok(filter)
    }

    /// Returns the same digest as [`Prefilter::digest`](super::Prefilter::digest) for the same contents.
    pub fn digest(&self) -> [u8; 32] {
        self.digest
    }

    /// Returns the sub-tables that can hold the record with `hash`, or `None` if the block of the snapshot that decides
    /// it has changed since [`open`](Self::open). A mapped page may be read from a failing disk at any time.
    pub fn locate(&self, hash: &[u8; 32]) -> Option<Location> {
        let SnapshotIndex { format, suffix_bits, .. } = self.snapshot.index;
        let candidates = format.get_candidate_members(hash);
        let block_index = candidates.start().unbounded_shr(suffix_bits) as usize;
        let block = self.get_snapshot_block(block_index);
        if compute_checksum(block.words()) != self.blocks[block_index].snapshot_checksum {
            return None;
        }
        let toggled =
            self.get_toggled_members(block_index).iter().copied().filter(|member| candidates.contains(member));
        let members =
            toggle_streams(block.iter_range(suffix_bits, candidates.clone()).map(|entry| entry.value), toggled);
        Some(get_location(format, &self.exemptions, hash, members))
    }

    /// Returns the filter after `delta`, which must have `expected_digest`. It shares the snapshot.
    ///
    /// Returns `None` if the result needs a new snapshot from [`write_successor`](Self::write_successor).
    pub fn apply_delta(
        &self,
        delta: &PrefilterDelta,
        expected_digest: &[u8; 32],
    ) -> Result<Option<Self>, PrefilterError> {
        let SnapshotIndex { format, suffix_bits, .. } = self.snapshot.index;
        delta.check_base(format, self.count_members())?;
        let change_count = delta.added_count() + delta.removed_count() + 2 * delta.moved_count();
        if self.toggled_members.len() + change_count > MAX_TOGGLED_MEMBERS
            || 1 << get_block_bits(self.count_members_after(delta)) != self.blocks.len()
        {
            return Ok(None);
        }
        let mut successor = Self {
            snapshot: Arc::clone(&self.snapshot),
            toggled_members: Vec::with_capacity(self.toggled_members.len() + change_count),
            exemptions: self.get_exemptions_after(delta),
            toggled_offsets: Vec::new(),
            blocks: self.blocks.clone(),
            digest: [0; 32],
        };
        let (mut ranks, mut added) = (create_rank_cursor(delta), delta.added_members.iter().peekable());
        let (mut toggled, mut values) = (Vec::new(), Vec::new());
        for (block_index, summary) in successor.blocks.iter_mut().enumerate() {
            let is_in_block = |member: &u64| member.unbounded_shr(suffix_bits) as usize == block_index;
            let additions: Vec<_> = std::iter::from_fn(|| added.next_if(is_in_block)).collect();
            if additions.is_empty() && ranks.skip_unchanged_block(summary.count) {
                successor.toggled_members.extend(self.get_toggled_members(block_index));
                continue;
            }
            let snapshot_values = self.decode_snapshot_block(block_index);
            if compute_checksum(self.get_snapshot_block(block_index).words()) != summary.snapshot_checksum {
                return Err(PrefilterError::DigestMismatch);
            }
            toggle_sorted(&snapshot_values, self.get_toggled_members(block_index), &mut toggled);
            toggle_sorted(&ranks.apply_to_block(std::mem::take(&mut toggled)), &additions, &mut values);
            (summary.count, summary.digest) = (values.len() as u32, Block::new(&values, suffix_bits).compute_digest());
            successor.toggled_members.extend(toggle_streams(snapshot_values.into_iter(), values.iter().copied()));
        }
        successor.index_toggled_members();
        successor.update_digest();
        if successor.digest == *expected_digest { Ok(Some(successor)) } else { Err(PrefilterError::DigestMismatch) }
    }

    /// Writes the snapshot of the filter after `delta` to the empty `output`, one block at a time.
    ///
    /// The caller [opens](Self::open) it and compares the digest with the manifest.
    pub fn write_successor(&self, delta: &PrefilterDelta, output: &mut (impl Write + Seek + ?Sized)) -> io::Result<()> {
        let (format, member_count) = (self.snapshot.index.format, self.count_members_after(delta));
        delta.check_base(format, self.count_members()).map_err(io::Error::other)?;
        let mut ranks = create_rank_cursor(delta);
        let kept_members = (0..self.blocks.len()).flat_map(|block_index| {
            let mut values = Vec::new();
            toggle_sorted(&self.decode_snapshot_block(block_index), self.get_toggled_members(block_index), &mut values);
            ranks.apply_to_block(values)
        });
        let members = toggle_streams(kept_members, delta.added_members.iter());
        let block_bits = get_block_bits(member_count).min(format.member_bits());
        let blocks = encode_blocks(format.member_bits(), block_bits, members);
        write_snapshot(format, &self.get_exemptions_after(delta), member_count, blocks, output)
    }

    /// Returns the members and exemptions that differ from those of `earlier`, which must share the snapshot, or else
    /// from those of the snapshot.
    pub fn get_changes(&self, earlier: Option<&Self>) -> PrefilterDelta {
        let (earlier_members, earlier_exemptions) = match earlier {
            Some(earlier) => (&earlier.toggled_members[..], &earlier.exemptions),
            None => (&[][..], &self.snapshot.index.exemptions),
        };
        let members: Vec<_> = toggle_streams(self.toggled_members.iter(), earlier_members.iter()).copied().collect();
        PrefilterDelta {
            format: self.snapshot.index.format,
            added_members: Sequence::new(&members),
            removed_ranks: Sequence::default(),
            moved_ranks: Sequence::default(),
            toggled_exemptions: toggle_streams(self.exemptions.iter(), earlier_exemptions.iter()).copied().collect(),
        }
    }

    /// Fills `summaries`, the first of which is that of the block `first_index`.
    fn summarize_blocks(&self, first_index: usize, summaries: &mut [BlockSummary]) -> Result<(), DecodeError> {
        let (suffix_bits, mut values) = (self.snapshot.index.suffix_bits, Vec::new());
        for (block_index, summary) in (first_index..).zip(summaries) {
            let (block, toggled) = (self.get_snapshot_block(block_index), self.get_toggled_members(block_index));
            summary.snapshot_checksum = compute_checksum(block.words());
            (summary.count, summary.digest) = if toggled.is_empty() {
                (block.len() as u32, block.compute_digest())
            } else {
                // The digest covers a new encoding, so it would not show a defect that only lookups are sensitive to.
                let snapshot_values = self.decode_snapshot_block(block_index);
                if !block.is_set(suffix_bits, &snapshot_values) {
                    return Err(NOT_CANONICAL);
                }
                toggle_sorted(&snapshot_values, toggled, &mut values);
                (values.len() as u32, Block::new(&values, suffix_bits).compute_digest())
            };
        }
        Ok(())
    }

    fn get_snapshot_block(&self, block_index: usize) -> Block<&[Word]> {
        self.snapshot.index.get_block((*self.snapshot.bytes).as_ref(), block_index)
    }

    fn decode_snapshot_block(&self, block_index: usize) -> Vec<u64> {
        let (suffix_bits, mut values) = (self.snapshot.index.suffix_bits, Vec::new());
        self.get_snapshot_block(block_index).append_values(
            suffix_bits,
            get_base(block_index, suffix_bits),
            &mut values,
        );
        values
    }

    fn get_toggled_members(&self, block_index: usize) -> &[u64] {
        &self.toggled_members
            [self.toggled_offsets[block_index] as usize..self.toggled_offsets[block_index + 1] as usize]
    }

    /// Spares a lookup the cache misses of a binary search.
    fn index_toggled_members(&mut self) {
        let (SnapshotIndex { suffix_bits, blocks, .. }, mut offset) = (&self.snapshot.index, 0);
        let find_offset = |block_index| {
            let later_members = self.toggled_members[offset..].iter();
            offset += later_members.take_while(|member| member.unbounded_shr(*suffix_bits) < block_index).count();
            offset as u32
        };
        self.toggled_offsets = (0..=blocks.len() as u64).map(find_offset).collect();
    }

    fn get_exemptions_after(&self, delta: &PrefilterDelta) -> Vec<[u8; 32]> {
        toggle_streams(self.exemptions.iter(), delta.toggled_exemptions.iter()).copied().collect()
    }

    fn count_members(&self) -> usize {
        self.blocks.iter().map(|block| block.count as usize).sum()
    }

    fn count_members_after(&self, delta: &PrefilterDelta) -> usize {
        (self.count_members() + delta.added_count()).saturating_sub(delta.removed_count())
    }

    fn update_digest(&mut self) {
        let block_digests: Vec<_> = self.blocks.iter().map(|block| block.digest).collect();
        self.digest = compute_digest(self.snapshot.index.format, &block_digests, &self.exemptions);
    }
}

impl fmt::Debug for LayeredPrefilter {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut fields = formatter.debug_struct("LayeredPrefilter");
        fields.field("member_count", &self.count_members()).field("toggled_count", &self.toggled_members.len());
        fields.finish_non_exhaustive()
    }
}

/// Applies the removals and moves of a delta to the blocks of a filter, in order.
struct RankCursor<Ranks: Iterator<Item = u64>> {
    removed_ranks: Peekable<Ranks>,
    moved_ranks: Peekable<Ranks>,
    /// The rank of the first member of the next block.
    first_rank: u64,
}

fn create_rank_cursor(delta: &PrefilterDelta) -> RankCursor<impl Iterator<Item = u64>> {
    let [removed_ranks, moved_ranks] = [&delta.removed_ranks, &delta.moved_ranks].map(|ranks| ranks.iter().peekable());
    RankCursor { removed_ranks, moved_ranks, first_rank: 0 }
}

impl<Ranks: Iterator<Item = u64>> RankCursor<Ranks> {
    /// Advances past the next block, which has `count` members, if the delta names none of them.
    fn skip_unchanged_block(&mut self, count: u32) -> bool {
        let end_rank = self.first_rank + u64::from(count);
        let mut next_ranks = self.removed_ranks.peek().into_iter().chain(self.moved_ranks.peek());
        let is_unchanged = next_ranks.all(|&rank| rank >= end_rank);
        if is_unchanged {
            self.first_rank = end_rank;
        }
        is_unchanged
    }

    /// Returns the members `values` of the next block after the removals and moves.
    fn apply_to_block(&mut self, mut values: Vec<u64>) -> Vec<u64> {
        let first_rank = self.first_rank;
        self.first_rank += values.len() as u64;
        let take_index = |ranks: &mut Peekable<Ranks>| {
            ranks.next_if(|&rank| rank < self.first_rank).map(|rank| (rank - first_rank) as usize)
        };
        let removed: Vec<_> = std::iter::from_fn(|| Some(values[take_index(&mut self.removed_ranks)?])).collect();
        while let Some(index) = take_index(&mut self.moved_ranks) {
            flip_lowest_bit(&mut values, index);
        }
        if !removed.is_empty() {
            toggle_sorted(&std::mem::take(&mut values), &removed, &mut values);
        }
        values
    }
}

/// Detects accidental changes of a block at a tenth of the cost of its digest.
fn compute_checksum(words: &[Word]) -> u64 {
    words.iter().fold(0, |sum, word| sum.wrapping_add(u64::from_le_bytes(*word)))
}

/// Returns the sorted values that occur an odd number of times.
fn cancel_pairs<T: Ord + Copy>(values: impl Iterator<Item = T>) -> Vec<T> {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable();
    values.chunk_by(T::eq).filter(|run| run.len() % 2 == 1).map(|run| run[0]).collect()
}

/// Returns the symmetric difference of two strictly increasing sequences.
fn toggle_streams<T: Ord>(left: impl Iterator<Item = T>, right: impl Iterator<Item = T>) -> impl Iterator<Item = T> {
    let (mut left, mut right) = (left.peekable(), right.peekable());
    std::iter::from_fn(move || {
        loop {
            match (left.peek(), right.peek()) {
                (Some(first), Some(second)) if first == second => drop((left.next(), right.next())),
                (Some(first), second) if second.is_none_or(|second| first < second) => return left.next(),
                _ => return right.next(),
            }
        }
    })
}
