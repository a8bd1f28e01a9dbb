//! The encoding of a whole prefilter.
//!
//! An unlocated snapshot puts each block's count before its words. A located one puts the count and the word offset of
//! every block in a directory and aligns the words to 8 bytes, so that a lookup can read one block in place.

use std::io::{self, Cursor, Read, Seek, Write};

use super::Prefilter;
use super::bits::Word;
use super::block::{Block, count_words};
use super::format::{HEADER_SIZE, Magics, PrefilterFormat};
use super::hash_list::{HashLists, read_hashes};
use super::set::{MemberSet, get_block_bits};
use crate::encoding::{DecodeError, Reader};
use crate::geometry::MAX_RECORDS;

const MAGICS: Magics = Magics { unlocated: "BLPF", located: "BLLF" };
/// A count and a word offset.
const DIRECTORY_ENTRY_SIZE: usize = 8;

/// Returns the zeros after the header that align the words of a located snapshot. Format 2 has one more `u32` count.
fn get_padding(format: PrefilterFormat) -> Vec<u8> {
    let size = size_of::<Word>() - HEADER_SIZE + if format.is_typed { size_of::<u32>() } else { 0 };
    vec![0; if format.is_located { size } else { 0 }]
}

/// Holds an encoded prefilter, such as a file does. A read may fail, or return other bytes than the previous one.
pub trait SnapshotStorage: Send + Sync {
    /// Returns the size of the encoding.
    fn get_size(&self) -> io::Result<u64>;

    /// Fills `buffer` with the bytes from `offset`.
    fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// Like [`read_bytes`](Self::read_bytes), but fails rather than wait for a disk.
    fn read_cached_bytes(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_bytes(offset, buffer)
    }
}

impl<Bytes: AsRef<[u8]> + Send + Sync> SnapshotStorage for Bytes {
    fn get_size(&self) -> io::Result<u64> {
        Ok(self.as_ref().len() as u64)
    }

    fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut reader = Cursor::new(self);
        reader.set_position(offset);
        reader.read_exact(buffer)
    }
}

impl Prefilter {
    /// Returns the canonical encoding.
    pub fn encode(&self) -> Vec<u8> {
        let blocks = self.members.blocks();
        let mut output =
            Cursor::new(Vec::with_capacity(blocks.iter().map(|block| 9 + size_of_val(block.words())).sum()));
        write_snapshot(self.format, &self.hashes, self.members.len(), blocks.iter().cloned(), &mut output)
            .expect("a write to a vector succeeds");
        output.into_inner()
    }

    /// Decodes the output of [`Prefilter::encode`]. The caller compares the digest with the manifest.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let (index, mut values) = (SnapshotIndex::parse(&bytes)?, Vec::new());
        let copy_block =
            |block_index| index.read_block(&bytes, block_index)?.copy_canonical(index.suffix_bits, &mut values);
        let blocks = (0..index.blocks.len()).map(copy_block).collect::<Result<_, _>>()?;
        Ok(Self::from_parts(index.format, MemberSet::from_blocks(index.format.member_bits(), blocks), index.hashes))
    }
}

/// Writes the encoding of a filter with `member_count` members to the empty `output`.
pub(super) fn write_snapshot(
    format: PrefilterFormat,
    hashes: &HashLists,
    member_count: usize,
    blocks: impl Iterator<Item = Block>,
    output: &mut (impl Write + Seek + ?Sized),
) -> io::Result<()> {
    let mut header = format.encode_header(&MAGICS);
    header.extend(get_padding(format));
    hashes.write_to(format, &mut header);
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
    byte_offset: u64,
}

/// The header of an encoding, and the extents of its blocks.
pub(super) struct SnapshotIndex {
    pub(super) format: PrefilterFormat,
    pub(super) hashes: HashLists,
    pub(super) suffix_bits: u32,
    pub(super) blocks: Vec<BlockExtent>,
}

/// Reads a [`SnapshotStorage`] in order. It allocates only for bytes that the storage has.
struct StorageReader<'a> {
    storage: &'a dyn SnapshotStorage,
    offset: u64,
    size: u64,
}

impl StorageReader<'_> {
    /// Returns the offset of the skipped bytes.
    fn skip_bytes(&mut self, size: usize) -> Result<u64, DecodeError> {
        let end = Some(self.offset + size as u64).filter(|&end| end <= self.size).ok_or(DecodeError::Truncated)?;
        Ok(std::mem::replace(&mut self.offset, end))
    }

    fn read_bytes(&mut self, size: usize) -> Result<Vec<u8>, DecodeError> {
        let (offset, mut bytes) = (self.skip_bytes(size)?, vec![0; size]);
        self.storage.read_bytes(offset, &mut bytes).map_err(|_| DecodeError::Truncated)?;
        Ok(bytes)
    }

    fn read_u32(&mut self) -> Result<u32, DecodeError> {
        Reader(&self.read_bytes(4)?).read_u32()
    }

    fn read_hashes(&mut self, max_count: usize) -> Result<Vec<[u8; 32]>, DecodeError> {
        let count = self.read_u32()?;
        let hashes = self.read_bytes(if count as usize > max_count { 0 } else { 32 * count as usize })?;
        read_hashes(&mut Reader(&[&count.to_le_bytes()[..], &hashes].concat()), max_count)
    }
}

impl SnapshotIndex {
    /// Checks everything in `storage` other than the words of the blocks. A failed read counts as a truncation.
    pub(super) fn parse(storage: &dyn SnapshotStorage) -> Result<Self, DecodeError> {
        const WRONG_SUM: DecodeError = DecodeError::Invalid("block counts do not sum to the member count");
        let mut reader = StorageReader { storage, offset: 0, size: storage.get_size().unwrap_or(0) };
        let format = PrefilterFormat::decode_header(Reader(&reader.read_bytes(HEADER_SIZE)?).read_array()?, &MAGICS)?;
        let padding = get_padding(format);
        if reader.read_bytes(padding.len())? != padding {
            return Err(DecodeError::Invalid("header padding is not zero"));
        }
        let hashes = HashLists::read_from(format, |max_count| reader.read_hashes(max_count))?;
        let mut remaining_count = reader.read_u32()?;
        if u64::from(remaining_count) > MAX_RECORDS.min(1 << format.member_bits().min(u32::BITS)) {
            return Err(DecodeError::Invalid("member count exceeds the largest possible set"));
        }
        let block_bits = get_block_bits(remaining_count as usize);
        let suffix_bits = format.member_bits() - block_bits;
        let directory = reader.read_bytes(if format.is_located { DIRECTORY_ENTRY_SIZE << block_bits } else { 0 })?;
        let (mut directory, mut blocks, mut word_offset) = (Reader(&directory), Vec::new(), 0);
        for _ in 0..1 << block_bits {
            let count = if format.is_located { directory.read_u32()? } else { reader.read_u32()? };
            if format.is_located && directory.read_u32()? as usize != word_offset {
                return Err(DecodeError::Invalid("a block's offset is not the end of its predecessor"));
            }
            remaining_count = remaining_count.checked_sub(count).ok_or(WRONG_SUM)?;
            let word_count = count_words(count, suffix_bits);
            blocks.push(BlockExtent { count, byte_offset: reader.skip_bytes(word_count * size_of::<Word>())? });
            word_offset += word_count;
        }
        if remaining_count > 0 {
            return Err(WRONG_SUM);
        }
        match reader.size - reader.offset {
            0 => Ok(Self { format, hashes, suffix_bits, blocks }),
            count => Err(DecodeError::TrailingBytes { count: count as usize }),
        }
    }

    /// Returns a copy of a block of `storage`, which must be the input of [`SnapshotIndex::parse`].
    pub(super) fn read_block(
        &self,
        storage: &dyn SnapshotStorage,
        block_index: usize,
    ) -> Result<Block<Vec<Word>>, DecodeError> {
        let BlockExtent { count, byte_offset } = self.blocks[block_index];
        Block::read(count, self.suffix_bits, |bytes| storage.read_bytes(byte_offset, bytes))
            .map_err(|_| DecodeError::Truncated)
    }
}
