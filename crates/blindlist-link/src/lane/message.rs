//! The bodies of lane requests and chunks.
//!
//! A stream's checksum is the BLAKE3 hash of the object's name, keyed with the BLAKE3 hash of its bytes. It detects
//! corruption and mixed sources. The caller still authenticates the contents.
//!
//! | Frame | Body |
//! |---|---|
//! | Request | Name length (1), name (up to 96), 2 to 8 ranges of offset (5) and length (3); unused ranges are zero |
//! | Chunk | First 4 bytes of the name's BLAKE3 hash, first 2 bytes of the checksum, stream size (a varint of 1 to 6 bytes), offset (as many bytes), data |
//!
//! Offsets wrap around at the stream size, so a small object arrives in one round trip from any source.

use std::ops::Range;

use crate::frame::FRAME_HEADER_SIZE;

/// The size of the longest object name.
pub const MAX_NAME_SIZE: usize = 96;
/// The most bytes of a chunk frame that are not stream data.
pub(crate) const CHUNK_OVERHEAD: usize = FRAME_HEADER_SIZE + ChunkHeader::get_size(MAX_STREAM_SIZE);
/// The same for a stream below 16 KiB.
pub(crate) const SMALL_CHUNK_OVERHEAD: usize = FRAME_HEADER_SIZE + ChunkHeader::get_size((16 << 10) - 1);
/// Offsets and sizes have 40 bits.
pub(super) const MAX_STREAM_SIZE: u64 = (1 << 40) - 1;
const OFFSET_SIZE: usize = 5;
const LENGTH_SIZE: usize = 3;
const RANGE_SIZE: usize = OFFSET_SIZE + LENGTH_SIZE;
pub(super) const MAX_RANGE_LENGTH: u64 = (1 << 24) - 1;
/// One for a lost range and one for the cursor.
pub(super) const MIN_REQUEST_RANGES: usize = 2;
pub(super) const MAX_REQUEST_RANGES: usize = 8;

/// Returns the body size of the largest lane request for a name of `name_size` bytes.
pub const fn get_lane_request_size(name_size: usize) -> usize {
    get_request_size(name_size, MAX_REQUEST_RANGES)
}

/// Returns the body size of the smallest lane request for a name of `name_size` bytes.
pub const fn get_min_lane_request_size(name_size: usize) -> usize {
    get_request_size(name_size, MIN_REQUEST_RANGES)
}

pub(super) const fn get_request_size(name_size: usize, range_count: usize) -> usize {
    1 + name_size + range_count * RANGE_SIZE
}

/// Returns the tag by which a chunk names its object.
pub(super) fn compute_name_tag(name: &[u8]) -> [u8; 4] {
    *blake3::hash(name).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

const fn get_varint_size(value: u64) -> usize {
    (value | 1).ilog2() as usize / 7 + 1
}

fn write_integer(destination: &mut [u8], value: u64) {
    destination.copy_from_slice(&value.to_le_bytes()[..destination.len()]);
}

fn read_integer(bytes: &[u8]) -> u64 {
    bytes.iter().rev().fold(0, |value, &byte| value << 8 | u64::from(byte))
}

/// Writes a request to `body`, which has `get_request_size` zeroed bytes. Unused ranges stay empty.
pub(super) fn encode_request(body: &mut [u8], name: &[u8], ranges: &[Range<u64>]) {
    body[0] = name.len() as u8;
    body[1..][..name.len()].copy_from_slice(name);
    for (entry, range) in body[1 + name.len()..].chunks_exact_mut(RANGE_SIZE).zip(ranges) {
        write_integer(&mut entry[..OFFSET_SIZE], range.start);
        write_integer(&mut entry[OFFSET_SIZE..], range.end - range.start);
    }
}

/// Returns the name and the nonempty ranges of a request.
pub(super) fn decode_request(body: &[u8]) -> Option<(&[u8], impl Iterator<Item = Range<u64>>)> {
    let name_size = usize::from(*body.first()?);
    let mut sizes = (MIN_REQUEST_RANGES..=MAX_REQUEST_RANGES).map(|count| get_request_size(name_size, count));
    if name_size > MAX_NAME_SIZE || !sizes.any(|size| size == body.len()) {
        return None;
    }
    let (name, entries) = body[1..].split_at(name_size);
    let ranges = entries.chunks_exact(RANGE_SIZE).map(|entry| {
        let start = read_integer(&entry[..OFFSET_SIZE]);
        start..start + read_integer(&entry[OFFSET_SIZE..])
    });
    Some((name, ranges.filter(|range| !range.is_empty())))
}

/// Distinguishes different contents under one name before the download is complete. The checksum catches the rest.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Variant {
    pub checksum_prefix: [u8; 2],
    pub stream_size: u64,
}

pub(super) struct ChunkHeader {
    pub name_tag: [u8; 4],
    pub variant: Variant,
    pub offset: u64,
}

impl ChunkHeader {
    /// Returns the size of the header in each chunk of a stream of `stream_size` bytes.
    pub(super) const fn get_size(stream_size: u64) -> usize {
        6 + 2 * get_varint_size(stream_size)
    }

    /// Writes the header to the start of `body` and returns the rest.
    pub(super) fn encode<'a>(&self, body: &'a mut [u8]) -> &'a mut [u8] {
        let (header, data) = body.split_at_mut(Self::get_size(self.variant.stream_size));
        header[..4].copy_from_slice(&self.name_tag);
        header[4..6].copy_from_slice(&self.variant.checksum_prefix);
        let (stream_size, offset) = header[6..].split_at_mut(get_varint_size(self.variant.stream_size));
        postcard::to_slice(&self.variant.stream_size, stream_size).expect("the field has the size of the varint");
        write_integer(offset, self.offset);
        data
    }

    /// Returns the header and the data of a chunk that is not empty and lies within its stream.
    pub(super) fn decode(body: &[u8]) -> Option<(Self, &[u8])> {
        let (&name_tag, rest) = body.split_first_chunk()?;
        let (&checksum_prefix, rest) = rest.split_first_chunk()?;
        let (stream_size, rest) = postcard::take_from_bytes(rest).ok().filter(|&(size, _)| size <= MAX_STREAM_SIZE)?;
        let (offset, data) = rest.split_at_checked(get_varint_size(stream_size))?;
        let offset = read_integer(offset);
        let header = Self { name_tag, variant: Variant { checksum_prefix, stream_size }, offset };
        (!data.is_empty() && offset + data.len() as u64 <= stream_size).then_some((header, data))
    }
}
