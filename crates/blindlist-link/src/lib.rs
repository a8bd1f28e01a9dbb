//! Fixed-rate encrypted links and their bulk-data lanes.
#![allow(dead_code)]

mod datagram;
mod frame;
mod lane;
mod schedule;
mod shape;

pub use datagram::{MAX_CREDENTIAL_SIZE, get_route};
pub use frame::{
    FIRST_CALLER_FRAME, FRAME_HEADER_SIZE, FRAME_LANE_CHUNK, FRAME_LANE_REQUEST, FrameWriter, Frames, PlaintextTick,
};
pub use schedule::Schedule;
pub use shape::{MAX_DATAGRAM_SIZE, MIN_DATAGRAM_SIZE, Shape, ShapeError, get_max_body_size};
