//! The plaintext of a datagram: frames, then zero padding. Callers define the frame kinds from 16.
//!
//! A frame is a kind (1 byte), a body length (2) and the body, and never spans datagrams. Kind 0 starts the padding, 1
//! is a lane request, 2 is a lane chunk, and 16 and above belong to the caller. Frames may be lost or reordered, but
//! are never delivered twice. The replay window is 32,704 datagrams on server links and 448 on client links.

use std::sync::atomic::{AtomicU64, Ordering};

use crate::Shape;
use crate::datagram::{DATAGRAM_OVERHEAD, HEADER_SIZE};

/// Bytes in front of a frame's body: the kind and a little-endian 16-bit length.
pub const FRAME_HEADER_SIZE: usize = 3;
/// The kind of a frame for [`LaneSender::handle_request`](crate::LaneSender::handle_request).
pub const FRAME_LANE_REQUEST: u8 = 1;
/// The kind of a frame for [`Download::handle_chunk`](crate::Download::handle_chunk).
pub const FRAME_LANE_CHUNK: u8 = 2;
const FRAME_PADDING: u8 = 0;

static FRAME_OVERFLOW_COUNT: AtomicU64 = AtomicU64::new(0);

/// Counts a frame that exceeded the room that its link's shape reserves for it, which is a bug.
///
/// Panics with debug assertions, so that tests and the simulator fail. A release build keeps its schedule.
pub fn record_frame_overflow(kind: u8, body_size: usize) {
    FRAME_OVERFLOW_COUNT.fetch_add(1, Ordering::Relaxed);
    debug_assert!(false, "frame overflow: kind={kind} body_size={body_size} exceeds the reserved size");
}

/// Returns the number of [`record_frame_overflow`] calls in this process.
pub fn get_frame_overflow_count() -> u64 {
    FRAME_OVERFLOW_COUNT.load(Ordering::Relaxed)
}

/// Packs frames into the datagrams of one tick, in place.
///
/// Until a datagram is sealed, the first two bytes of its header hold the size of its frames.
pub struct FrameWriter<'a> {
    buffer: &'a mut [u8],
    shape: Shape,
    /// Bytes that a handshake message takes from the first datagram.
    trailer_size: usize,
    datagram_index: usize,
}

impl<'a> FrameWriter<'a> {
    /// `buffer` is zeroed and holds the datagrams of `shape`.
    pub(crate) fn new(buffer: &'a mut [u8], shape: Shape, trailer_size: usize) -> Self {
        Self { buffer, shape, trailer_size, datagram_index: 0 }
    }

    /// Appends a frame and returns its zeroed body of `size` bytes, or `None` if it does not fit.
    ///
    /// Panics if `kind` is 0, which marks padding.
    pub fn push(&mut self, kind: u8, size: usize) -> Option<&mut [u8]> {
        self.datagram_index = self.find_datagram(size)?;
        Some(self.push_into(self.datagram_index, kind, size))
    }

    /// Returns the largest body that fits in the datagram which takes the next frame body of `min_size` bytes.
    pub fn get_max_next_size(&self, min_size: usize) -> Option<usize> {
        self.find_datagram(min_size).map(|index| self.get_free_size(index) - FRAME_HEADER_SIZE)
    }

    /// Returns whether a frame body of `size` bytes fits.
    pub(crate) fn has_room(&self, size: usize) -> bool {
        self.find_datagram(size).is_some()
    }

    /// Returns whether the tick carries a handshake message and has no room left for a frame body of `size` bytes.
    pub fn is_displaced_by_handshake(&self, size: usize) -> bool {
        self.trailer_size > 0 && !self.has_room(size)
    }

    /// Returns the index of the datagram that takes the next frame body of `size` bytes.
    fn find_datagram(&self, size: usize) -> Option<usize> {
        let frame_size = size.checked_add(FRAME_HEADER_SIZE)?;
        // Every datagram after the current one has the same capacity, unless the lane has filled it.
        let end = self.shape.datagram_count.min(self.datagram_index + 2);
        (self.datagram_index..end).find(|&index| self.get_free_size(index) >= frame_size)
    }

    /// Like [`push`](Self::push), for a frame that the shape reserves room for. Lack of room is a frame overflow.
    pub fn push_reserved(&mut self, kind: u8, size: usize) -> Option<&mut [u8]> {
        let body = self.push(kind, size);
        if body.is_none() {
            record_frame_overflow(kind, size);
        }
        body
    }

    /// Appends a frame with a copy of `body`. Returns whether it fitted.
    pub fn push_bytes(&mut self, kind: u8, body: &[u8]) -> bool {
        self.push(kind, body.len()).map(|destination| destination.copy_from_slice(body)).is_some()
    }

    /// Returns the shape of the tick.
    pub fn get_shape(&self) -> Shape {
        self.shape
    }

    /// Returns the unused plaintext bytes of the datagram at `index`.
    pub(crate) fn get_free_size(&self, index: usize) -> usize {
        let trailer_size = if index == 0 { self.trailer_size } else { 0 };
        self.shape.datagram_size - DATAGRAM_OVERHEAD - trailer_size - self.get_used_size(index)
    }

    /// Appends a frame to the datagram at `index`, which has room for it.
    pub(crate) fn push_into(&mut self, index: usize, kind: u8, size: usize) -> &mut [u8] {
        assert_ne!(kind, FRAME_PADDING, "frame kind 0 is reserved for padding");
        let used_size = self.get_used_size(index);
        let datagram = &mut self.buffer[index * self.shape.datagram_size..];
        datagram[..2].copy_from_slice(&((used_size + FRAME_HEADER_SIZE + size) as u16).to_le_bytes());
        let frame = &mut datagram[HEADER_SIZE + used_size..];
        frame[0] = kind;
        frame[1..FRAME_HEADER_SIZE].copy_from_slice(&(size as u16).to_le_bytes());
        &mut frame[FRAME_HEADER_SIZE..][..size]
    }

    fn get_used_size(&self, index: usize) -> usize {
        let start = index * self.shape.datagram_size;
        usize::from(u16::from_le_bytes([self.buffer[start], self.buffer[start + 1]]))
    }
}

/// The frames of one authenticated datagram, as (kind, body). Iteration ends at padding or at a truncated frame.
#[derive(Clone, Default)]
pub struct Frames<'a>(&'a [u8]);

impl<'a> Frames<'a> {
    /// Returns the frames in `plaintext`.
    pub fn new(plaintext: &'a [u8]) -> Self {
        Self(plaintext)
    }
}

impl<'a> Iterator for Frames<'a> {
    type Item = (u8, &'a [u8]);

    fn next(&mut self) -> Option<Self::Item> {
        let (&[kind, low, high], rest) = self.0.split_first_chunk()?;
        if kind == FRAME_PADDING {
            return None;
        }
        let (body, rest) = rest.split_at_checked(usize::from(u16::from_le_bytes([low, high])))?;
        self.0 = rest;
        Some((kind, body))
    }
}

/// The unencrypted datagrams of one tick, for testing code that writes frames without a link.
pub struct PlaintextTick {
    buffer: Vec<u8>,
    shape: Shape,
}

impl PlaintextTick {
    /// Returns the datagrams that `write` fills.
    pub fn new(shape: Shape, write: impl FnOnce(&mut FrameWriter)) -> Self {
        shape.assert_valid();
        let mut buffer = vec![0; shape.get_total_size()];
        write(&mut FrameWriter::new(&mut buffer, shape, 0));
        Self { buffer, shape }
    }

    /// Returns the frames of each datagram.
    pub fn iter_datagrams(&self) -> impl Iterator<Item = Frames<'_>> {
        self.buffer.chunks_exact(self.shape.datagram_size).map(|datagram| Frames(&datagram[HEADER_SIZE..]))
    }
}
