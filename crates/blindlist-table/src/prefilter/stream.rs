//! Fields of the prefilter formats, read from a stream so that a client never holds the encoding and the filter.

use std::io::{self, Read};

use crate::encoding::DecodeError;

/// A failure of [`Prefilter::read_from`](super::Prefilter::read_from).
#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    /// The bytes are malformed.
    #[error(transparent)]
    Decode(#[from] DecodeError),
    /// The reader failed.
    #[error("failed to read the prefilter: {0}")]
    Io(#[from] io::Error),
}

impl ReadError {
    /// Converts the error of a reader that is a byte slice, which fails only at its end.
    pub(super) fn into_decode_error(self) -> DecodeError {
        match self {
            Self::Decode(error) => error,
            Self::Io(_) => DecodeError::Truncated,
        }
    }
}

pub(super) fn read_array<const N: usize>(reader: &mut impl Read) -> Result<[u8; N], ReadError> {
    let mut bytes = [0; N];
    match reader.read_exact(&mut bytes) {
        Ok(()) => Ok(bytes),
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Err(DecodeError::Truncated.into()),
        Err(error) => Err(error.into()),
    }
}

pub(super) fn read_u32(reader: &mut impl Read) -> Result<u32, ReadError> {
    read_array(reader).map(u32::from_le_bytes)
}

/// Writes a `u32` count and the strictly increasing `hashes`.
pub(super) fn write_hashes(hashes: &[[u8; 32]], output: &mut Vec<u8>) {
    output.extend((hashes.len() as u32).to_le_bytes());
    output.extend_from_slice(hashes.as_flattened());
}

/// Reads the output of [`write_hashes`].
pub(super) fn read_hashes(reader: &mut impl Read, max_count: usize) -> Result<Vec<[u8; 32]>, ReadError> {
    let count = read_u32(reader)? as usize;
    if count > max_count {
        return Err(DecodeError::Invalid("hash count exceeds the limit of popular sites").into());
    }
    let hashes = (0..count).map(|_| read_array(reader)).collect::<Result<Vec<_>, _>>()?;
    if !hashes.is_sorted_by(|left, right| left < right) {
        return Err(DecodeError::Invalid("hashes are not strictly increasing").into());
    }
    Ok(hashes)
}
