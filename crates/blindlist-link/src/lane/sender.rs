//! The sending end of a lane.

use std::ops::Range;

use smallvec::SmallVec;

use super::Object;
use super::message::{ChunkHeader, Variant, compute_name_tag, decode_request};
use super::object::{CHECKSUM_SIZE, compute_checksum};
use crate::{FRAME_HEADER_SIZE, FRAME_LANE_CHUNK, FrameWriter};

const MAX_OBJECT_COUNT: usize = 16;
const MAX_QUEUED_RANGES: usize = 32;
/// Ticks in which a range may be sent. More than one absorbs jitter; a limit keeps stale ranges out of the lane.
const RANGE_LIFETIME_TICKS: u8 = 3;

struct QueuedRange {
    range: Range<u64>,
    remaining_ticks: u8,
}

struct Transfer {
    name: SmallVec<[u8; 16]>,
    ranges: SmallVec<[QueuedRange; 1]>,
}

/// The unsent ranges that the other end of one link has requested. One range with a short name needs no allocation.
#[derive(Default)]
pub struct LaneSender {
    transfers: SmallVec<[Transfer; 1]>,
}

impl LaneSender {
    /// Returns an idle sender.
    pub fn new() -> Self {
        Self::default()
    }

    /// Returns whether no range is queued.
    pub fn is_idle(&self) -> bool {
        self.transfers.is_empty()
    }

    /// Queues the ranges in the `body` of a [`FRAME_LANE_REQUEST`](crate::FRAME_LANE_REQUEST).
    ///
    /// A malformed request is ignored, and so is one beyond 16 concurrent objects.
    pub fn handle_request(&mut self, body: &[u8]) {
        let Some((name, ranges)) = decode_request(body) else { return };
        let index = self.transfers.iter().position(|transfer| *transfer.name == *name).unwrap_or(self.transfers.len());
        if index == self.transfers.len() && index < MAX_OBJECT_COUNT {
            self.transfers.push(Transfer { name: name.into(), ranges: SmallVec::new() });
        }
        let Some(transfer) = self.transfers.get_mut(index) else { return };
        for range in ranges {
            if transfer.ranges.len() == MAX_QUEUED_RANGES {
                transfer.ranges.remove(0);
            }
            transfer.ranges.push(QueuedRange { range, remaining_ticks: RANGE_LIFETIME_TICKS });
        }
    }

    /// Fills the free room in all datagrams of the tick with requested chunks. Call it after the other frames.
    ///
    /// `resolve` is called once for each requested name. Requests for which it returns `None` are dropped.
    pub fn write_chunks(&mut self, writer: &mut FrameWriter, mut resolve: impl FnMut(&[u8]) -> Option<Object>) {
        if self.transfers.is_empty() {
            return;
        }
        let mut datagram_index = 0;
        for transfer in &mut self.transfers {
            match resolve(&transfer.name) {
                Some(object) => transfer.write_chunks(writer, &mut datagram_index, &object),
                None => transfer.ranges.clear(),
            }
            transfer.ranges.retain_mut(|queued| {
                queued.remaining_ticks -= 1;
                queued.remaining_ticks > 0
            });
        }
        // Objects take turns at the front of the lane.
        self.transfers.rotate_left(1);
        self.transfers.retain(|transfer| !transfer.ranges.is_empty());
    }
}

impl Transfer {
    fn write_chunks(&mut self, writer: &mut FrameWriter, datagram_index: &mut usize, object: &Object) {
        let bytes = object.get_bytes();
        let checksum = compute_checksum(&self.name, object.get_digest());
        let stream_size = (bytes.len() + CHECKSUM_SIZE) as u64;
        let variant = Variant { checksum_prefix: [checksum[0], checksum[1]], stream_size };
        let (name_tag, header_size) = (compute_name_tag(&self.name), ChunkHeader::get_size(stream_size));
        while *datagram_index < writer.get_shape().datagram_count {
            let Some(QueuedRange { range, .. }) = self.ranges.first_mut() else { return };
            let room = writer.get_free_size(*datagram_index).saturating_sub(FRAME_HEADER_SIZE + header_size) as u64;
            if room == 0 {
                *datagram_index += 1;
                continue;
            }
            // The receiver asks before it knows the size, so offsets wrap around and a range covers the stream once.
            range.end = range.end.min(range.start + stream_size);
            let offset = range.start % stream_size;
            let size = room.min(range.end - range.start).min(stream_size - offset);
            let body = writer.push_into(*datagram_index, FRAME_LANE_CHUNK, header_size + size as usize);
            copy_stream(ChunkHeader { name_tag, variant, offset }.encode(body), offset as usize, bytes, &checksum);
            range.start += size;
            if range.is_empty() {
                self.ranges.remove(0);
            }
        }
    }
}

/// Fills `destination` from `offset` in the concatenation of `bytes` and `checksum`.
fn copy_stream(destination: &mut [u8], offset: usize, bytes: &[u8], checksum: &[u8]) {
    let source = bytes.get(offset..).unwrap_or_default();
    let (head, tail) = destination.split_at_mut(source.len().min(destination.len()));
    head.copy_from_slice(&source[..head.len()]);
    tail.copy_from_slice(&checksum[offset.saturating_sub(bytes.len())..][..tail.len()]);
}
