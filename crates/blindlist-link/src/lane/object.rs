//! Objects and their checksums.

use blindlist_runtime::Bytes;

use super::blocks::BlockBuffer;

pub(super) const CHECKSUM_SIZE: usize = 32;

/// Immutable bytes that a [`LaneSender`](crate::LaneSender) can serve. Clones share the bytes.
#[derive(Clone)]
pub struct Object {
    bytes: Bytes,
    digest: [u8; 32],
}

impl Object {
    /// Hashes `bytes`, so large objects are created in a job.
    pub fn new(bytes: Bytes) -> Self {
        Self { digest: blake3::hash((*bytes).as_ref()).into(), bytes }
    }

    /// Returns the contents.
    pub fn get_bytes(&self) -> &[u8] {
        (*self.bytes).as_ref()
    }

    /// Returns the BLAKE3 hash of the contents.
    pub fn get_digest(&self) -> &[u8; 32] {
        &self.digest
    }
}

/// Returns the last bytes of the stream of the object with `name` and `digest`.
pub(super) fn compute_checksum(name: &[u8], digest: &[u8; 32]) -> [u8; CHECKSUM_SIZE] {
    blake3::keyed_hash(digest, name).into()
}

/// The chunks of a download were not those of one object with the requested name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the downloaded object of {size} bytes does not match its checksum")]
pub struct ChecksumError {
    /// The size of the object.
    pub size: usize,
}

/// A complete download that has not been hashed yet.
pub struct UnverifiedObject {
    pub(super) name: Vec<u8>,
    pub(super) buffer: BlockBuffer,
    /// At least `CHECKSUM_SIZE`.
    pub(super) stream_size: usize,
}

impl UnverifiedObject {
    /// Hashes the object, so it belongs in a job, and returns its contents if they match the sources' checksum.
    ///
    /// A source can lie consistently: the caller still authenticates the contents.
    pub fn verify(self) -> Result<Vec<u8>, ChecksumError> {
        let (mut stream, size) = (self.buffer.into_bytes(self.stream_size), self.stream_size - CHECKSUM_SIZE);
        let (bytes, checksum) = stream.split_at(size);
        if compute_checksum(&self.name, blake3::hash(bytes).as_bytes()) != checksum {
            return Err(ChecksumError { size });
        }
        stream.truncate(size);
        Ok(stream)
    }
}
