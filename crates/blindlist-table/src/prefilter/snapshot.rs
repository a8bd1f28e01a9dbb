//! The encoding of a whole prefilter.
//!
//! An unlocated snapshot puts each block's count before its words. A located one puts the count and the word offset of
//! every block in a directory and aligns the words to 8 bytes, so that a lookup can read one block in place.

use std::io::{self, Cursor, Seek, Write};

use super::bits::Word;
use super::block::Block;
use super::format::{HEADER_SIZE, Magics, PrefilterFormat};
use super::hash_list::{read_hashes, write_hashes};
use super::set::{MemberSet, get_block_bits};
use super::{MAX_POPULAR_SITES, Prefilter};
use crate::encoding::{DecodeError, Format, Reader};
use crate::geometry::{Geometry, MAX_RECORDS};

const MAGICS: Magics =
    Magics { unlocated: Format { magic: "BLPF", version: 1 }, located: Format { magic: "BLLF", version: 1 } };
/// A count and a word offset.
const DIRECTORY_ENTRY_SIZE: usize = 8;
/// Follows the header of a located snapshot.
const PADDING: [u8; size_of::<Word>() - HEADER_SIZE] = [0; _];

/// Returns an upper bound of the size of [`Prefilter::encode`] for a list that fits `geometry`.
pub fn get_max_prefilter_size(geometry: Geometry, format: PrefilterFormat) -> usize {
    let count = geometry.max_records() as usize;
    // A block has a count, an offset and two partial words; an entry takes at most its own width and 3 high bits.
    let blocks_size = (24 << get_block_bits(count)) + count * (format.member_bits() as usize + 3).div_ceil(8);
    HEADER_SIZE + PADDING.len() + 4 + 32 * MAX_POPULAR_SITES + 4 + blocks_size
}

impl Prefilter {
    /// Returns the canonical encoding.
    pub fn encode(&self) -> Vec<u8> {
        let blocks = self.members.blocks();
        let mut output =
            Cursor::new(Vec::with_capacity(blocks.iter().map(|block| 9 + size_of_val(block.words())).sum()));
        write_snapshot(self.format, &self.exemptions, self.members.len(), blocks.iter().cloned(), &mut output)
            .expect("a write to a vector succeeds");
        output.into_inner()
    }

    /// Decodes the output of [`Prefilter::encode`]. The caller compares the digest with the manifest.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let (index, mut scratch) = (SnapshotIndex::parse(bytes)?, Vec::new());
        let copy_block =
            |block_index| index.get_block(bytes, block_index).copy_canonical(index.suffix_bits, &mut scratch);
        let blocks = (0..index.blocks.len()).map(copy_block).collect::<Result<_, _>>()?;
        Ok(Self::from_parts(index.format, MemberSet::from_blocks(index.format.member_bits(), blocks), index.exemptions))
    }
}

/// Writes the encoding of a filter with `member_count` members to the empty `output`.
pub(super) fn write_snapshot(
    format: PrefilterFormat,
    exemptions: &[[u8; 32]],
    member_count: usize,
    blocks: impl Iterator<Item = Block>,
    output: &mut (impl Write + Seek + ?Sized),
) -> io::Result<()> {
    let mut header = format.encode_header(&MAGICS);
    if format.is_located {
        header.extend(PADDING);
    }
    write_hashes(exemptions, &mut header);
    header.extend((member_count as u32).to_le_bytes());
    let directory_size = if format.is_located { DIRECTORY_ENTRY_SIZE << get_block_bits(member_count) } else { 0 };
    output.write_all(&vec![0; header.len() + directory_size])?;
    let mut word_offset = 0;
    for block in blocks {
        if format.is_located {
            header.extend([block.len() as u32, word_offset].map(u32::to_le_bytes).as_flattened());
            word_offset += block.words().len() as u32;
        } else {
            output.write_all(&(block.len() as u32).to_le_bytes())?;
        }
        output.write_all(block.words().as_flattened())?;
    }
    output.rewind()?;
    output.write_all(&header)
}

/// Where an encoding has one block.
pub(super) struct BlockExtent {
    pub(super) count: u32,
    byte_offset: usize,
}

/// The header of an encoding, and the extents of its blocks.
pub(super) struct SnapshotIndex {
    pub(super) format: PrefilterFormat,
    pub(super) exemptions: Vec<[u8; 32]>,
    pub(super) suffix_bits: u32,
    pub(super) blocks: Vec<BlockExtent>,
}

impl SnapshotIndex {
    /// Checks everything in `bytes` other than the words of the blocks.
    pub(super) fn parse(bytes: &[u8]) -> Result<Self, DecodeError> {
        const WRONG_SUM: DecodeError = DecodeError::Invalid("block counts do not sum to the member count");
        let mut reader = Reader(bytes);
        let format = PrefilterFormat::decode_header(reader.read_array()?, &MAGICS)?;
        if format.is_located && *reader.read_array()? != PADDING {
            return Err(DecodeError::Invalid("header padding is not zero"));
        }
        let exemptions = read_hashes(&mut reader, MAX_POPULAR_SITES)?;
        let mut remaining_count = reader.read_u32()?;
        if u64::from(remaining_count) > MAX_RECORDS.min(1 << format.member_bits().min(u32::BITS)) {
            return Err(DecodeError::Invalid("member count exceeds the largest possible set"));
        }
        let block_bits = get_block_bits(remaining_count as usize);
        let suffix_bits = format.member_bits() - block_bits;
        let mut directory =
            Reader(reader.read_bytes(if format.is_located { DIRECTORY_ENTRY_SIZE << block_bits } else { 0 })?);
        let (mut blocks, mut word_offset) = (Vec::new(), 0);
        for _ in 0..1 << block_bits {
            let count = if format.is_located { directory.read_u32()? } else { reader.read_u32()? };
            if format.is_located && directory.read_u32()? as usize != word_offset {
                return Err(DecodeError::Invalid("a block's offset is not the end of its predecessor"));
            }
            remaining_count = remaining_count.checked_sub(count).ok_or(WRONG_SUM)?;
            blocks.push(BlockExtent { count, byte_offset: bytes.len() - reader.0.len() });
            let block = Block::borrow(reader.0, count, suffix_bits).ok_or(DecodeError::Truncated)?;
            reader.read_bytes(size_of_val(block.words()))?;
            word_offset += block.words().len();
        }
        if remaining_count > 0 {
            return Err(WRONG_SUM);
        }
        reader.finish()?;
        Ok(Self { format, exemptions, suffix_bits, blocks })
    }

    /// Returns a block of `bytes`, which must be the input of [`SnapshotIndex::parse`].
    pub(super) fn get_block<'a>(&self, bytes: &'a [u8], block_index: usize) -> Block<&'a [Word]> {
        let BlockExtent { count, byte_offset } = self.blocks[block_index];
        Block::borrow(&bytes[byte_offset..], count, self.suffix_bits).expect("parse has checked the size")
    }
}
