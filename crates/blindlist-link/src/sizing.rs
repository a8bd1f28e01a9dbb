//! Finds the cheapest [`Shape`] that holds a tick's frames.

use blindlist_runtime::MAX_DATAGRAM_SIZE;

use crate::datagram::{DATAGRAM_OVERHEAD, MAX_TRAILER_SIZE, TrailerKind};
use crate::frame::FRAME_HEADER_SIZE;
use crate::lane::{CHUNK_OVERHEAD, SMALL_CHUNK_OVERHEAD};
use crate::{MIN_DATAGRAM_SIZE, Shape};

/// How many datagram counts above the minimum are compared.
const EXTRA_COUNTS: usize = 8;
const MAX_DATAGRAM_COUNT: usize = 1 << 20;

/// Why no shape exists.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ShapeError {
    /// The datagram size limit cannot hold a handshake or exceeds UDP's limit.
    #[error("max_datagram_size {0} is outside {MIN_DATAGRAM_SIZE}..={MAX_DATAGRAM_SIZE}")]
    DatagramSize(usize),
    /// A frame does not fit in one datagram.
    #[error("frame body_size {body_size} exceeds the maximum of {max_body_size}")]
    FrameSize {
        /// The size of the frame's body.
        body_size: usize,
        /// The result of [`get_max_body_size`].
        max_body_size: usize,
    },
    /// The frames and the lane need too many datagrams.
    #[error("the frames and the lane need more than {MAX_DATAGRAM_COUNT} datagrams per tick")]
    DatagramCount,
}

/// Returns the size of the largest frame body in a datagram of `max_datagram_size` bytes.
pub const fn get_max_body_size(max_datagram_size: usize) -> usize {
    max_datagram_size.saturating_sub(DATAGRAM_OVERHEAD + FRAME_HEADER_SIZE)
}

impl Shape {
    /// Returns a small shape for frames of `total_size` bytes with their headers, beside any handshake message.
    ///
    /// The writer [divides](crate::FrameWriter::get_max_next_size) a frame that does not fit the rest of a datagram,
    /// and loses at most `boundary_size` bytes at the end of each.
    pub fn fit_divisible_frames(
        max_datagram_size: usize,
        total_size: usize,
        boundary_size: usize,
    ) -> Result<Self, ShapeError> {
        let min_datagram_size = MIN_DATAGRAM_SIZE.max(DATAGRAM_OVERHEAD + 2 * boundary_size);
        if !(min_datagram_size..=MAX_DATAGRAM_SIZE).contains(&max_datagram_size) {
            return Err(ShapeError::DatagramSize(max_datagram_size));
        }
        let (size, overhead) =
            ((MAX_TRAILER_SIZE + total_size).saturating_sub(boundary_size), DATAGRAM_OVERHEAD + boundary_size);
        let datagram_count = size.div_ceil(max_datagram_size - overhead).max(1);
        let shape =
            Self { datagram_size: (size.div_ceil(datagram_count) + overhead).max(min_datagram_size), datagram_count };
        (datagram_count <= MAX_DATAGRAM_COUNT).then_some(shape).ok_or(ShapeError::DatagramCount)
    }

    /// Returns a small shape that always holds `frames`, as (body size, count), and then `lane_bytes` of lane data.
    ///
    /// The frames must be pushed in that order; each may be smaller or absent. They also fit beside any handshake
    /// message, which then takes lane room. Lane requests are ordinary frames and belong in `frames`.
    pub fn fit_frames(
        max_datagram_size: usize,
        frames: &[(usize, usize)],
        lane_bytes: usize,
    ) -> Result<Self, ShapeError> {
        Contents { frames, lane_bytes, trailer_size: MAX_TRAILER_SIZE, chunk_overhead: CHUNK_OVERHEAD }
            .find_shape(max_datagram_size)
    }

    /// Like [`fit_frames`](Self::fit_frames) without a lane, for a [`ClientLink`](crate::ClientLink) only.
    ///
    /// A client's handshake message is the smallest, so this shape is about 260 bytes smaller.
    pub fn fit_client_frames(max_datagram_size: usize, frames: &[(usize, usize)]) -> Result<Self, ShapeError> {
        Contents { frames, lane_bytes: 0, trailer_size: TrailerKind::ClientHello.get_size(), chunk_overhead: 0 }
            .find_shape(max_datagram_size)
    }

    /// Like [`fit_frames`](Self::fit_frames), for frames that are redundant: all fit beside a part of a rekey's
    /// response, but only the first beside a whole handshake message, which may [displace](crate::FrameWriter::is_displaced_by_handshake) the last ones.
    /// `lane_bytes` holds for objects below 16 KiB, whose chunks have shorter headers, and for one chunk more than there are
    /// datagrams. Without that room, the chunk at which a download wraps around would delay all later ones by a tick.
    pub fn fit_displaceable_frames(
        max_datagram_size: usize,
        frames: &[(usize, usize)],
        lane_bytes: usize,
    ) -> Result<Self, ShapeError> {
        let shape = Contents {
            frames,
            lane_bytes: lane_bytes + SMALL_CHUNK_OVERHEAD,
            trailer_size: TrailerKind::ResponsePart.get_size(),
            chunk_overhead: SMALL_CHUNK_OVERHEAD,
        }
        .find_shape(max_datagram_size)?;
        let min_size = Self::fit_frames(max_datagram_size, &frames[..1], 0)?.datagram_size;
        Ok(Self { datagram_size: shape.datagram_size.max(min_size), ..shape })
    }
}

/// What a tick must hold.
struct Contents<'a> {
    frames: &'a [(usize, usize)],
    lane_bytes: usize,
    trailer_size: usize,
    chunk_overhead: usize,
}

impl Contents<'_> {
    fn find_shape(&self, max_datagram_size: usize) -> Result<Shape, ShapeError> {
        if !(MIN_DATAGRAM_SIZE..=MAX_DATAGRAM_SIZE).contains(&max_datagram_size) {
            return Err(ShapeError::DatagramSize(max_datagram_size));
        }
        let max_body_size = get_max_body_size(max_datagram_size);
        if let Some(&(body_size, _)) = self.frames.iter().find(|&&(size, count)| count > 0 && size > max_body_size) {
            return Err(ShapeError::FrameSize { body_size, max_body_size });
        }
        let min_count = find_first(1, MAX_DATAGRAM_COUNT, |count| self.fits_in(max_datagram_size, count))
            .ok_or(ShapeError::DatagramCount)?;
        (min_count..=min_count + EXTRA_COUNTS)
            .filter_map(|datagram_count| {
                find_first(MIN_DATAGRAM_SIZE, max_datagram_size, |size| self.fits_in(size, datagram_count))
                    .map(|datagram_size| Shape { datagram_size, datagram_count })
            })
            .min_by_key(Shape::get_cost)
            .ok_or(ShapeError::DatagramCount)
    }

    fn fits_in(&self, datagram_size: usize, datagram_count: usize) -> bool {
        let capacity = datagram_size - DATAGRAM_OVERHEAD;
        let pack = |reserved_size| self.pack_frames(capacity, reserved_size).filter(|end| end.0 < datagram_count);
        let (Some(_), Some((last_index, used_size))) = (pack(self.trailer_size), pack(0)) else {
            return false;
        };
        // Two lower bounds on the lane that also hold for smaller frames: the room after the last frame, and all free
        // room less one chunk header per datagram.
        let chunk_capacity = capacity - self.chunk_overhead;
        let tail_room =
            chunk_capacity.saturating_mul(datagram_count - 1 - last_index) + chunk_capacity.saturating_sub(used_size);
        let frames = self.frames.iter().filter(|frame| frame.1 > 0);
        let frame_bytes: usize = frames.map(|(size, count)| (size + FRAME_HEADER_SIZE) * count).sum();
        let free_room = chunk_capacity.saturating_mul(datagram_count).saturating_sub(frame_bytes);
        tail_room.max(free_room) >= self.lane_bytes
    }

    /// Returns the index and used size of the last datagram that a `FrameWriter` touches.
    ///
    /// The writer never returns to an earlier datagram, so smaller or fewer frames never end at a later position.
    fn pack_frames(&self, capacity: usize, reserved_size: usize) -> Option<(usize, usize)> {
        let (mut index, mut used_size) = (0_usize, reserved_size);
        for &(body_size, count) in self.frames.iter().filter(|frame| frame.1 > 0) {
            let frame_size = body_size + FRAME_HEADER_SIZE;
            let overflow_count = count.saturating_sub((capacity - used_size) / frame_size);
            if overflow_count == 0 {
                used_size += count * frame_size;
                continue;
            }
            let frames_per_datagram = capacity / frame_size;
            index = index.checked_add((overflow_count - 1).checked_div(frames_per_datagram)? + 1)?;
            used_size = ((overflow_count - 1) % frames_per_datagram + 1) * frame_size;
        }
        Some((index, used_size))
    }
}

/// Returns the first value in `low..=high` that satisfies the monotonic `predicate`.
fn find_first(mut low: usize, mut high: usize, predicate: impl Fn(usize) -> bool) -> Option<usize> {
    if !predicate(high) {
        return None;
    }
    while low < high {
        let middle = low.midpoint(high);
        if predicate(middle) { high = middle } else { low = middle + 1 }
    }
    Some(high)
}

#[cfg(test)]
mod tests {
    use blindlist_runtime::{Random, SeededRandom};

    use super::*;
    use crate::FrameWriter;

    #[test]
    fn frames_fit_beside_the_largest_handshake_message() {
        let mut random = SeededRandom::new(1);
        for _ in 0..2_000 {
            let frames = [(); 3].map(|()| (random.next_below(1_169) as usize, random.next_below(4) as usize));
            for (shape, trailer_size) in [
                (Shape::fit_frames(1_200, &frames, 0).unwrap(), MAX_TRAILER_SIZE),
                (Shape::fit_client_frames(1_200, &frames).unwrap(), TrailerKind::ClientHello.get_size()),
            ] {
                let mut buffer = vec![0; shape.get_total_size()];
                let mut writer = FrameWriter::new(&mut buffer, shape, trailer_size);
                let mut sizes = frames.iter().flat_map(|&(size, count)| std::iter::repeat_n(size, count));
                assert!(sizes.all(|size| writer.push(16, size).is_some()), "frames={frames:?} {shape:?}");
            }
        }
    }
}
