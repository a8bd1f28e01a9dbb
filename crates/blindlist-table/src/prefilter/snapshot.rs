//! The encoding of a whole prefilter.
//!
//! An unlocated snapshot puts each block's count before its words. A located one puts the count and the word offset of
//! every block in a directory and aligns the words to 8 bytes, so that a lookup can read one block in place.

use std::io::Read;

use super::bits::Word;
use super::block::Block;
use super::format::{HEADER_SIZE, Magics, PrefilterFormat};
use super::set::{MemberSet, get_block_bits};
use super::stream::{ReadError, read_array, read_hashes, read_u32, write_hashes};
use super::{MAX_POPULAR_SITES, Prefilter};
use crate::encoding::{DecodeError, Format, Reader};
use crate::geometry::{Geometry, MAX_RECORDS};

const MAGICS: Magics =
    Magics { unlocated: Format { magic: "BLPF", version: 1 }, located: Format { magic: "BLLF", version: 1 } };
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
        let (blocks, is_located) = (self.members.blocks(), self.format.is_located);
        let mut bytes = self.format.encode_header(&MAGICS);
        if is_located {
            bytes.extend(PADDING);
        }
        write_hashes(&self.exemptions, &mut bytes);
        bytes.extend((self.members.len() as u32).to_le_bytes());
        bytes.reserve(blocks.iter().map(|block| 8 + size_of_val(block.words())).sum());
        if is_located {
            let mut word_offset = 0;
            for block in blocks {
                bytes.extend([block.len() as u32, word_offset].map(u32::to_le_bytes).as_flattened());
                word_offset += block.words().len() as u32;
            }
        }
        for block in blocks {
            if !is_located {
                bytes.extend((block.len() as u32).to_le_bytes());
            }
            bytes.extend_from_slice(block.words().as_flattened());
        }
        bytes
    }

    /// Decodes the output of [`Prefilter::encode`]. The caller compares the digest with the manifest.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut remaining = bytes;
        let filter = Self::read_from(&mut remaining).map_err(ReadError::into_decode_error)?;
        Reader(remaining).finish()?;
        Ok(filter)
    }

    /// Like [`Prefilter::decode`], without holding the encoding in memory beside the filter. It reads exactly the
    /// encoding, so the caller checks what follows. `reader` should be buffered.
    pub fn read_from(mut reader: impl Read) -> Result<Self, ReadError> {
        let format = PrefilterFormat::decode_header(&read_array(&mut reader)?, &MAGICS)?;
        if format.is_located && read_array(&mut reader)? != PADDING {
            return Err(DecodeError::Invalid("header padding is not zero").into());
        }
        let exemptions = read_hashes(&mut reader, MAX_POPULAR_SITES)?;
        Ok(Self::from_parts(format, read_members(&mut reader, format)?, exemptions))
    }
}

fn read_members(reader: &mut impl Read, format: PrefilterFormat) -> Result<MemberSet, ReadError> {
    const WRONG_SUM: DecodeError = DecodeError::Invalid("block counts do not sum to the member count");
    let mut remaining_count = read_u32(reader)?;
    if u64::from(remaining_count) > MAX_RECORDS.min(1 << format.member_bits().min(u32::BITS)) {
        return Err(DecodeError::Invalid("member count exceeds the largest possible set").into());
    }
    let block_bits = get_block_bits(remaining_count as usize);
    let mut directory = Vec::new();
    if format.is_located {
        for _ in 0..1 << block_bits {
            directory.push(DirectoryEntry { count: read_u32(reader)?, word_offset: read_u32(reader)? });
        }
    }
    let (mut blocks, mut word_offset, mut scratch) = (Vec::new(), 0, Vec::new());
    for block_index in 0..1 << block_bits {
        let count = match directory.get(block_index) {
            None => read_u32(reader)?,
            Some(entry) if entry.word_offset as usize == word_offset => entry.count,
            Some(_) => return Err(DecodeError::Invalid("a block's offset is not the end of its predecessor").into()),
        };
        remaining_count = remaining_count.checked_sub(count).ok_or(WRONG_SUM)?;
        let block = Block::read_from(reader, count, format.member_bits() - block_bits, &mut scratch)?;
        word_offset += block.words().len();
        blocks.push(block);
    }
    if remaining_count == 0 { Ok(MemberSet::from_blocks(format.member_bits(), blocks)) } else { Err(WRONG_SUM.into()) }
}

struct DirectoryEntry {
    count: u32,
    /// The number of words in the preceding blocks.
    word_offset: u32,
}
