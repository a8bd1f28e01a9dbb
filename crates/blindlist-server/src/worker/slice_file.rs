//! The file that lets a restarted worker skip the download of its slice. It is a cache: losing it costs only time.

use std::io;
use std::sync::Arc;

use blindlist_protocol::{Digest, OperatorSettings, TrustAnchors, VersionId, decode_prefix, encode};
use blindlist_runtime::Disk;

const FILE_NAME: &str = "slice";
const MAGIC: &[u8] = b"blindlist slice file 1\n";

/// The file holds [`MAGIC`], the version's ID, a checksum and the encoded slice.
#[derive(Clone)]
pub(super) struct SliceFile {
    disk: Arc<dyn Disk>,
    /// Keys the checksum, so that the file of another list, coding or worker is rejected like a corrupt one.
    scope: Digest,
}

impl SliceFile {
    pub fn new(disk: Arc<dyn Disk>, anchors: &TrustAnchors, settings: &OperatorSettings, worker_index: usize) -> Self {
        let scope = (anchors, settings.data_shards, settings.parity_shards, settings.row_ranges, worker_index);
        // Every worker of a pool holds the same slices.
        let scope =
            if settings.get_assignment().is_pool() { encode(&(anchors, settings.row_ranges)) } else { encode(&scope) };
        Self { disk, scope: Digest::compute(&scope) }
    }

    pub fn save(&self, version: VersionId, slice: &[u8]) -> io::Result<()> {
        self.disk.save_file(FILE_NAME, &[MAGIC, &encode(&(version, self.compute_checksum(version, slice))), slice])
    }

    /// Passes the stored version and encoded slice to `parse`, or returns `None` if there is no file.
    pub fn load<T>(&self, parse: impl FnOnce(VersionId, &[u8]) -> Option<T>) -> io::Result<Option<T>> {
        let contents = match self.disk.read_file(FILE_NAME) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result?,
        };
        let value = contents
            .strip_prefix(MAGIC)
            .and_then(|body| decode_prefix::<(VersionId, Digest)>(body).ok())
            .filter(|&((version, checksum), slice)| checksum == self.compute_checksum(version, slice))
            .and_then(|((version, _), slice)| parse(version, slice));
        let message = "the slice file is corrupt or belongs to another worker";
        value.map(Some).ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, message))
    }

    fn compute_checksum(&self, version: VersionId, slice: &[u8]) -> Digest {
        let mut hasher = blake3::Hasher::new_keyed(&self.scope.0);
        blindlist_protocol::ByteArray(hasher.update(&encode(&version)).update(slice).finalize().into())
    }
}
