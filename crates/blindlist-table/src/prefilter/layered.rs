//! The client's form of a prefilter: an immutable snapshot that is read one block at a time, and the members toggled since.
//!
//! A delta of 300 additions changes 700 of the 16,384 blocks of a full filter, so copies of changed blocks would
//! reach the size of the snapshot within hours. The toggled members of that delta take 9 KB.

use std::hash::{BuildHasher, RandomState};
use std::io::{self, Seek, Write};
use std::iter::Peekable;
use std::sync::{Arc, Mutex};
use std::{fmt, thread};

use twox_hash::XxHash3_64;

use super::bits::Word;
use super::block::{Block, NOT_CANONICAL};
use super::hash_list::HashLists;
use super::rice::Sequence;
use super::set::{encode_blocks, flip_lowest_bit, get_base, get_block_bits};
use super::snapshot::{SnapshotIndex, SnapshotStorage, write_snapshot};
use super::{FilterMatch, PrefilterDelta, PrefilterError, cancel_pairs, compute_digest, toggle_sorted};
use crate::encoding::DecodeError;

/// The most toggled members, 8 bytes each, that a filter holds beside its snapshot.
const MAX_TOGGLED_MEMBERS: usize = 1 << 18;
/// [`LayeredPrefilter::open`] starts a thread for each this many blocks, up to [`MAX_OPEN_THREADS`].
const BLOCKS_PER_THREAD: usize = 2048;
const MAX_OPEN_THREADS: usize = 4;

struct Snapshot {
    storage: Arc<dyn SnapshotStorage>,
    index: SnapshotIndex,
    /// Random, so that whoever changes the storage does not know a block's checksum.
    checksum_seed: u64,
}

impl Snapshot {
    /// The block's digest would double the time of a lookup (journal/prefilter-downloads.md).
    fn compute_checksum(&self, block: &Block<Vec<Word>>) -> u64 {
        XxHash3_64::oneshot_with_seed(self.checksum_seed, block.words().as_flattened())
    }
}

/// The part of a snapshot that is in memory.
struct CachedStorage<'a>(&'a dyn SnapshotStorage);

impl SnapshotStorage for CachedStorage<'_> {
    fn get_size(&self) -> io::Result<u64> {
        self.0.get_size()
    }

    fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_cached_bytes(offset, buffer)
    }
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
    hashes: HashLists,
    /// For each block, and for the end, the index of its first element of `toggled_members`.
    toggled_offsets: Vec<u32>,
    blocks: Vec<BlockSummary>,
    digest: [u8; 32],
}

impl LayeredPrefilter {
    /// Returns the filter that consecutive results of [`get_changes`](Self::get_changes) make of the encoded `snapshot`.
    ///
    /// It hashes every block. The caller compares the digest with the manifest.
    pub fn open(snapshot: Arc<dyn SnapshotStorage>, changes: &[PrefilterDelta]) -> Result<Self, DecodeError> {
        let index = SnapshotIndex::parse(&*snapshot)?;
        let mut filter = Self {
            toggled_members: cancel_pairs(changes.iter().flat_map(|delta| delta.added_members.iter())),
            hashes: toggle_hashes(&index.hashes, changes.iter()),
            toggled_offsets: Vec::new(),
            blocks: Vec::new(),
            digest: [0; 32],
            snapshot: Arc::new(Snapshot { storage: snapshot, index, checksum_seed: RandomState::new().hash_one(()) }),
        };
        filter.index_toggled_members();
        let block_count = filter.snapshot.index.blocks.len();
        let mut blocks = vec![BlockSummary::default(); block_count];
        let chunk_length = BLOCKS_PER_THREAD.max(block_count / MAX_OPEN_THREADS);
        let chunks = Mutex::new(blocks.chunks_mut(chunk_length).enumerate());
        let summarize_chunks = || {
            std::iter::from_fn(|| chunks.lock().expect("the iterator does not panic").next())
                .try_for_each(|(chunk_index, chunk)| filter.summarize_blocks(chunk_index * chunk_length, chunk))
        };
        thread::scope(|scope| {
            // The running threads take the chunks of any that the operating system refuses.
            let spawn_thread = |_| thread::Builder::new().spawn_scoped(scope, summarize_chunks).ok();
            let threads: Vec<_> = (1..block_count.div_ceil(chunk_length)).filter_map(spawn_thread).collect();
            summarize_chunks()?;
            threads.into_iter().try_for_each(|thread| thread.join().expect("hashing does not panic"))
        })?;
        filter.blocks = blocks;
        filter.update_digest();
        Ok(filter)
    }

    /// Returns the snapshot that was passed to [`open`](Self::open), without the changes.
    pub fn get_storage(&self) -> &Arc<dyn SnapshotStorage> {
        &self.snapshot.storage
    }

    /// Returns the same digest as [`Prefilter::digest`](super::Prefilter::digest) for the same contents.
    pub fn digest(&self) -> [u8; 32] {
        self.digest
    }

    /// Returns what the filter states about `hash`, or `None` if the block of the snapshot that decides
    /// it cannot be read or has changed since [`open`](Self::open).
    pub fn find_match(&self, hash: &[u8; 32]) -> Option<FilterMatch> {
        self.find_match_in(&*self.snapshot.storage, hash)
    }

    /// Like [`find_match`](Self::find_match), and also returns `None` rather than wait for a disk.
    pub fn find_cached_match(&self, hash: &[u8; 32]) -> Option<FilterMatch> {
        self.find_match_in(&CachedStorage(&*self.snapshot.storage), hash)
    }

    fn find_match_in(&self, storage: &dyn SnapshotStorage, hash: &[u8; 32]) -> Option<FilterMatch> {
        if let Some(found) = self.hashes.find_match(hash) {
            return Some(found);
        }
        let SnapshotIndex { format, suffix_bits, .. } = self.snapshot.index;
        let candidates = format.get_candidate_members(hash);
        let block_index = candidates.start().unbounded_shr(suffix_bits) as usize;
        let block = self.read_block_from(storage, block_index).ok()?;
        let toggled =
            self.get_toggled_members(block_index).iter().copied().filter(|member| candidates.contains(member));
        let members =
            toggle_streams(block.iter_range(suffix_bits, candidates.clone()).map(|entry| entry.value), toggled);
        Some(format.describe_members(members))
    }

    /// Verifies 256 evenly spaced blocks of the snapshot. Consecutive values of `round` cover all blocks.
    pub fn scrub_snapshot(&self, round: u64) -> Result<(), PrefilterError> {
        let stride = self.blocks.len().div_ceil(256);
        let mut block_indices = (round as usize % stride..self.blocks.len()).step_by(stride);
        block_indices.try_for_each(|block_index| self.read_verified_block(block_index).map(drop))
    }

    /// Returns the filter after the consecutive `deltas`, which must have `expected_digest`. It shares the snapshot.
    ///
    /// Returns `None` if the result needs a new snapshot from [`write_successor`](Self::write_successor).
    pub fn apply_deltas(
        &self,
        deltas: &[&PrefilterDelta],
        expected_digest: &[u8; 32],
    ) -> Result<Option<Self>, PrefilterError> {
        let member_count = self.count_members_after(deltas)?;
        let count_changes =
            |delta: &&PrefilterDelta| delta.added_count() + delta.removed_count() + 2 * delta.moved_count();
        let max_toggled_count = self.toggled_members.len() + deltas.iter().map(count_changes).sum::<usize>();
        if max_toggled_count > MAX_TOGGLED_MEMBERS || 1 << get_block_bits(member_count) != self.blocks.len() {
            return Ok(None);
        }
        let mut successor = Self {
            snapshot: Arc::clone(&self.snapshot),
            toggled_members: Vec::with_capacity(max_toggled_count),
            hashes: toggle_hashes(&self.hashes, deltas.iter().copied()),
            toggled_offsets: Vec::new(),
            blocks: self.blocks.clone(),
            digest: [0; 32],
        };
        let (mut cursors, suffix_bits) = (self.create_cursors(deltas), self.snapshot.index.suffix_bits);
        for (block_index, summary) in successor.blocks.iter_mut().enumerate() {
            if cursors.iter_mut().all(|cursor| cursor.is_block_unchanged(block_index, summary.count)) {
                cursors.iter_mut().for_each(|cursor| cursor.first_rank += u64::from(summary.count));
                successor.toggled_members.extend(self.get_toggled_members(block_index));
                continue;
            }
            let snapshot_values = self.decode_block(&self.read_verified_block(block_index)?, block_index);
            let values = self.update_block(block_index, &snapshot_values, &mut cursors);
            (summary.count, summary.digest) = (values.len() as u32, Block::new(&values, suffix_bits).compute_digest());
            successor.toggled_members.extend(toggle_streams(snapshot_values.into_iter(), values.into_iter()));
        }
        successor.index_toggled_members();
        successor.update_digest();
        if successor.digest == *expected_digest { Ok(Some(successor)) } else { Err(PrefilterError::DigestMismatch) }
    }

    /// Writes the snapshot of the filter after the consecutive `deltas` to the empty `output`, one block at a time.
    /// The outer error is that of `output`.
    ///
    /// The caller [opens](Self::open) it and compares the digest with the manifest.
    pub fn write_successor(
        &self,
        deltas: &[&PrefilterDelta],
        output: &mut (impl Write + Seek + ?Sized),
    ) -> io::Result<Result<(), PrefilterError>> {
        let member_count = match self.count_members_after(deltas) {
            Ok(member_count) => member_count,
            Err(error) => return Ok(Err(error)),
        };
        let (format, mut cursors, mut result) = (self.snapshot.index.format, self.create_cursors(deltas), Ok(()));
        let updated_blocks = (0..self.blocks.len()).map_while(|block_index| {
            let block = self.read_verified_block(block_index).inspect_err(|error| result = Err(*error)).ok()?;
            Some(self.update_block(block_index, &self.decode_block(&block, block_index), &mut cursors))
        });
        let block_bits = get_block_bits(member_count).min(format.member_bits());
        let blocks = encode_blocks(format.member_bits(), block_bits, updated_blocks.flatten());
        write_snapshot(format, &toggle_hashes(&self.hashes, deltas.iter().copied()), member_count, blocks, output)?;
        Ok(result)
    }

    /// Returns the members and hashes that differ from those of `earlier`, which must share the snapshot, or else
    /// from those of the snapshot.
    pub fn get_changes(&self, earlier: Option<&Self>) -> PrefilterDelta {
        let (earlier_members, earlier_hashes) = match earlier {
            Some(earlier) => (&earlier.toggled_members[..], &earlier.hashes),
            None => (&[][..], &self.snapshot.index.hashes),
        };
        let members: Vec<_> = toggle_streams(self.toggled_members.iter(), earlier_members.iter()).copied().collect();
        PrefilterDelta {
            format: self.snapshot.index.format,
            added_members: Sequence::new(&members),
            removed_ranks: Sequence::default(),
            moved_ranks: Sequence::default(),
            toggled_hashes: HashLists::combine([&self.hashes, earlier_hashes]),
        }
    }

    /// Fills `summaries`, the first of which is that of the block `first_index`.
    fn summarize_blocks(&self, first_index: usize, summaries: &mut [BlockSummary]) -> Result<(), DecodeError> {
        let (suffix_bits, mut values) = (self.snapshot.index.suffix_bits, Vec::new());
        for (block_index, summary) in (first_index..).zip(summaries) {
            let block = self.snapshot.index.read_block(&*self.snapshot.storage, block_index)?;
            let toggled = self.get_toggled_members(block_index);
            summary.snapshot_checksum = self.snapshot.compute_checksum(&block);
            (summary.count, summary.digest) = if toggled.is_empty() {
                (block.len() as u32, block.compute_digest())
            } else {
                // The digest covers a new encoding, so it would not show a defect that only lookups are sensitive to.
                let snapshot_values = self.decode_block(&block, block_index);
                if !block.is_set(suffix_bits, &snapshot_values) {
                    return Err(NOT_CANONICAL);
                }
                toggle_sorted(&snapshot_values, toggled, &mut values);
                (values.len() as u32, Block::new(&values, suffix_bits).compute_digest())
            };
        }
        Ok(())
    }

    /// Verifies a private copy, so that no later change of the storage can reach the caller.
    fn read_verified_block(&self, block_index: usize) -> Result<Block<Vec<Word>>, PrefilterError> {
        self.read_block_from(&*self.snapshot.storage, block_index)
    }

    fn read_block_from(
        &self,
        storage: &dyn SnapshotStorage,
        block_index: usize,
    ) -> Result<Block<Vec<Word>>, PrefilterError> {
        let block = self.snapshot.index.read_block(storage, block_index).ok();
        let expected = self.blocks[block_index].snapshot_checksum;
        block.filter(|block| self.snapshot.compute_checksum(block) == expected).ok_or(PrefilterError::DamagedSnapshot)
    }

    fn decode_block(&self, block: &Block<Vec<Word>>, block_index: usize) -> Vec<u64> {
        let (suffix_bits, mut values) = (self.snapshot.index.suffix_bits, Vec::new());
        block.append_values(suffix_bits, get_base(block_index, suffix_bits), &mut values);
        values
    }

    fn create_cursors<'a>(
        &self,
        deltas: &[&'a PrefilterDelta],
    ) -> Vec<DeltaCursor<impl Iterator<Item = u64> + use<'a>>> {
        let create_cursor = |delta: &&'a PrefilterDelta| {
            let [added_members, removed_ranks, moved_ranks] =
                [&delta.added_members, &delta.removed_ranks, &delta.moved_ranks].map(|values| values.iter().peekable());
            let suffix_bits = self.snapshot.index.suffix_bits;
            DeltaCursor { added_members, removed_ranks, moved_ranks, first_rank: 0, suffix_bits }
        };
        deltas.iter().map(create_cursor).collect()
    }

    /// Returns the members of the next block of `cursors` after their deltas.
    fn update_block(
        &self,
        block_index: usize,
        snapshot_values: &[u64],
        cursors: &mut [DeltaCursor<impl Iterator<Item = u64>>],
    ) -> Vec<u64> {
        let mut values = Vec::new();
        toggle_sorted(snapshot_values, self.get_toggled_members(block_index), &mut values);
        cursors.iter_mut().for_each(|cursor| cursor.apply_to_block(block_index, &mut values));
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

    fn count_members(&self) -> usize {
        self.blocks.iter().map(|block| block.count as usize).sum()
    }

    fn count_members_after(&self, deltas: &[&PrefilterDelta]) -> Result<usize, PrefilterError> {
        deltas.iter().try_fold(self.count_members(), |count, delta| {
            delta.check_base(self.snapshot.index.format, count)?;
            Ok(count + delta.added_count() - delta.removed_count())
        })
    }

    fn update_digest(&mut self) {
        let block_digests: Vec<_> = self.blocks.iter().map(|block| block.digest).collect();
        self.digest = compute_digest(self.snapshot.index.format, &block_digests, &self.hashes);
    }
}

impl fmt::Debug for LayeredPrefilter {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut fields = formatter.debug_struct("LayeredPrefilter");
        fields.field("member_count", &self.count_members()).field("toggled_count", &self.toggled_members.len());
        fields.finish_non_exhaustive()
    }
}

/// Applies a delta to the blocks of a filter, in order. Ranks do not depend on the partition into blocks, so the
/// cursors of consecutive deltas can all follow that of the first filter.
struct DeltaCursor<Values: Iterator<Item = u64>> {
    added_members: Peekable<Values>,
    removed_ranks: Peekable<Values>,
    moved_ranks: Peekable<Values>,
    /// The rank of the first member of the next block.
    first_rank: u64,
    suffix_bits: u32,
}

impl<Values: Iterator<Item = u64>> DeltaCursor<Values> {
    /// Returns whether the delta leaves the next block, which has `count` members, as it is.
    fn is_block_unchanged(&mut self, block_index: usize, count: u32) -> bool {
        let end_rank = self.first_rank + u64::from(count);
        self.removed_ranks.peek().into_iter().chain(self.moved_ranks.peek()).all(|&rank| rank >= end_rank)
            && self
                .added_members
                .peek()
                .is_none_or(|member| member.unbounded_shr(self.suffix_bits) != block_index as u64)
    }

    /// Applies the delta to `values`, the members of the next block.
    fn apply_to_block(&mut self, block_index: usize, values: &mut Vec<u64>) {
        let first_rank = self.first_rank;
        self.first_rank += values.len() as u64;
        let take_index = |ranks: &mut Peekable<Values>| {
            ranks.next_if(|&rank| rank < self.first_rank).map(|rank| (rank - first_rank) as usize)
        };
        let is_in_block = |member: &u64| member.unbounded_shr(self.suffix_bits) == block_index as u64;
        let removed = std::iter::from_fn(|| Some(values[take_index(&mut self.removed_ranks)?]));
        let toggled: Vec<_> =
            toggle_streams(removed, std::iter::from_fn(|| self.added_members.next_if(is_in_block))).collect();
        while let Some(index) = take_index(&mut self.moved_ranks) {
            flip_lowest_bit(values, index);
        }
        if !toggled.is_empty() {
            toggle_sorted(&std::mem::take(values), &toggled, values);
        }
    }
}

fn toggle_hashes<'a>(hashes: &'a HashLists, deltas: impl Iterator<Item = &'a PrefilterDelta> + Clone) -> HashLists {
    HashLists::combine(deltas.map(|delta| &delta.toggled_hashes).chain([hashes]))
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
