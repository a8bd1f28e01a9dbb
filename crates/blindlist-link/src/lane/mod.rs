//! Bulk data, pulled by name in the fixed lane room of a link.

/// Bytes of a chunk frame that are not object data.
pub(crate) const CHUNK_OVERHEAD: usize = crate::frame::FRAME_HEADER_SIZE + 18;
