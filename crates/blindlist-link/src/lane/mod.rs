//! Bulk data, pulled by name in the fixed lane room of a link.
//!
//! The lane transfers an object's *stream*: its bytes, then a checksum that binds them to the name.

mod blocks;
mod download;
mod message;
mod object;
mod ranges;
mod sender;

pub use download::Download;
pub(crate) use message::{CHUNK_OVERHEAD, SMALL_CHUNK_OVERHEAD};
pub use message::{MAX_NAME_SIZE, get_lane_request_size, get_min_lane_request_size};
pub use object::{ChecksumError, Object, UnverifiedObject};
pub use sender::LaneSender;
