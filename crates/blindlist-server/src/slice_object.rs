//! The form in which slices and patches travel from a store to a worker, and in which the worker keeps them on disk.
//!
//! Most bytes of a table are the padding of records, and most bytes of a patch are unchanged cells, so both are compressed.

use std::io::{self, Read, Write};

use blindlist_protocol::{Manifest, decode_prefix, encode};
use lz4_flex::frame::{BlockSize, FrameDecoder, FrameEncoder, FrameInfo};

/// The contents of `ObjectName::Slice`, `ObjectName::SlicePatches` and `ObjectName::CellPatch`.
pub struct SliceObject<'a> {
    /// Describes the version that the object yields. The version's ID authenticates it.
    pub manifest: Manifest,
    /// LZ4 frames: one encoded slice, or for each version in between a patch for each of the worker's slices in turn.
    /// A cell patch is one part without compression.
    pub parts: Vec<&'a [u8]>,
}

impl<'a> SliceObject<'a> {
    /// Compresses `parts`, one at a time, and returns the encoded object.
    pub fn encode_uncompressed(manifest: &Manifest, parts: impl IntoIterator<Item = Vec<u8>>) -> Vec<u8> {
        let parts: Vec<_> = parts.into_iter().map(|part| compress_part(|writer| writer.write_all(&part))).collect();
        Self::encode_parts(manifest, &Vec::from_iter(parts.iter().map(Vec::as_slice)))
    }

    /// Returns the encoded object with `parts` as they are.
    pub fn encode_parts(manifest: &Manifest, parts: &[&[u8]]) -> Vec<u8> {
        [&[&Self::encode_header(manifest, parts)[..]], parts].concat().concat()
    }

    /// Returns the bytes that precede the compressed `parts`.
    pub(crate) fn encode_header(manifest: &Manifest, parts: &[&[u8]]) -> Vec<u8> {
        encode(&(manifest, parts.iter().map(|part| part.len()).collect::<Vec<_>>()))
    }

    /// Returns `None` if `bytes` are malformed.
    pub fn decode(bytes: &'a [u8]) -> Option<Self> {
        let ((manifest, sizes), mut rest): ((Manifest, Vec<usize>), _) = decode_prefix(bytes).ok()?;
        let parts = sizes.into_iter().map(|size| rest.split_off(..size)).collect::<Option<_>>()?;
        rest.is_empty().then_some(Self { manifest, parts })
    }
}

/// Returns the LZ4 frame of the bytes that `write` produces.
pub(crate) fn compress_part(write: impl FnOnce(&mut dyn Write) -> io::Result<()>) -> Vec<u8> {
    let mut encoder = FrameEncoder::with_frame_info(FrameInfo::new().block_size(BlockSize::Max64KB), Vec::new());
    write(&mut encoder).expect("writing to a vector cannot fail");
    encoder.finish().expect("writing to a vector cannot fail")
}

/// Overwrites `bytes` with the contents of one of [`SliceObject::parts`], truncated to `max_size` bytes.
pub fn decompress_part(part: &[u8], max_size: usize, bytes: &mut Vec<u8>) -> io::Result<()> {
    bytes.clear();
    FrameDecoder::new(part).take(max_size as u64).read_to_end(bytes)?;
    Ok(())
}
