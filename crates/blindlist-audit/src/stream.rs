//! From the TCP segments of one direction of a stream to its writes.

use crate::Volume;
use crate::packet::Segment;
use crate::ticks::Burst;

/// Returns the new bytes of each of `segments`, which have their capture times. Retransmissions add none.
///
/// TCP chooses where segments end, so each byte counts as a datagram.
pub(crate) fn list_new_bytes(mut segments: Vec<(f64, Segment)>) -> Vec<Burst> {
    segments.sort_by(|left, right| left.0.total_cmp(&right.0));
    let (mut next_sequence, mut has_handshake) = (None::<u32>, false);
    let create_burst = |(time, Segment { sequence, payload_size, is_syn })| {
        if is_syn {
            (next_sequence, has_handshake) = (None, true);
            return None;
        }
        let end = sequence.wrapping_add(payload_size);
        let advance = end.wrapping_sub(next_sequence.unwrap_or(sequence)).cast_signed();
        let byte_count = u64::try_from(advance).ok().filter(|&count| count > 0)?.min(payload_size.into());
        next_sequence = Some(end);
        let volume = Volume { datagram_count: byte_count, byte_count };
        Some(Burst { start: time, end: time, volume, has_handshake: std::mem::take(&mut has_handshake) })
    };
    segments.into_iter().filter_map(create_burst).collect()
}
