//! The encoding of a sorted list of hashes.

use crate::encoding::{DecodeError, Reader};

/// Writes a `u32` count and the strictly increasing `hashes`.
pub(super) fn write_hashes(hashes: &[[u8; 32]], output: &mut Vec<u8>) {
    output.extend((hashes.len() as u32).to_le_bytes());
    output.extend_from_slice(hashes.as_flattened());
}

/// Reads the output of [`write_hashes`].
pub(super) fn read_hashes(reader: &mut Reader<'_>, max_count: usize) -> Result<Vec<[u8; 32]>, DecodeError> {
    let count = reader.read_u32()? as usize;
    if count > max_count {
        return Err(DecodeError::Invalid("hash count exceeds the limit of popular sites"));
    }
    let hashes = reader.read_bytes(32 * count)?.as_chunks().0;
    if !hashes.is_sorted_by(|left, right| left < right) {
        return Err(DecodeError::Invalid("hashes are not strictly increasing"));
    }
    Ok(hashes.to_vec())
}
