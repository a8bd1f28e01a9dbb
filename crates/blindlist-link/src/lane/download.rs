//! The receiving end of a lane.
//!
//! A cursor cycles over the missing bytes and gives each request the next ones, so no request waits for a reply and
//! no timer is needed. What a silent source was asked for is asked again in the next cycle.
//!
//! After a failed check, or when chunks of different contents outweigh progress, the sources take turns at sending the
//! whole object. A source loses its turn when it delivers less than an eighth of what it is asked for.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use super::UnverifiedObject;
use super::blocks::BlockBuffer;
use super::message::{
    ChunkHeader, MAX_NAME_SIZE, MAX_RANGE_LENGTH, MAX_REQUEST_RANGES, MAX_STREAM_SIZE, MIN_REQUEST_RANGES, Variant,
    compute_name_tag, encode_request, get_request_size,
};
use super::object::CHECKSUM_SIZE;
use super::ranges::MissingRanges;
use crate::{FRAME_LANE_REQUEST, FrameWriter};

const MAX_IN_FLIGHT_RANGES: usize = 1024;
/// Ranges that a source has passed, and whose reordered chunks are still accepted.
const MAX_PASSED_RANGES: usize = 64;
const MAX_OVERDUE_RANGES: usize = 4096;
/// Overdue ranges that one request examines. Most have arrived completely.
const OVERDUE_CHECKS_PER_REQUEST: usize = 256;
/// A source keeps its turn while it delivers at least one in this many requested bytes.
const CREDIT_PER_BYTE: i64 = 8;
/// Requests in which the first exclusive source must start to deliver. It doubles with each rotation in which a turn expires.
const INITIAL_TURN_REQUESTS: i64 = 4;
/// Unused credit is capped at this many initial turns.
const MAX_CREDIT_TURNS: i64 = 64;

/// The part of one variant that has arrived.
struct Assembly {
    variant: Variant,
    missing: MissingRanges,
    /// The only source that contributed, if the assembly began in an exclusive turn.
    owner: Option<usize>,
}

/// What one source was asked for, oldest first.
#[derive(Default)]
struct RequestedRanges {
    /// The source sends them in this order.
    in_flight: VecDeque<Range<u64>>,
    passed: VecDeque<Range<u64>>,
}

/// Which sources are asked.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Mode {
    Shared,
    /// One source, which may replace the assembly only with the first chunk of its turn.
    Exclusive {
        source: usize,
        has_delivered: bool,
    },
}

/// Fetches one object from any number of links.
///
/// Dropping an incomplete download frees its buffer, so one of gigabytes is dropped in a job.
pub struct Download {
    name: Vec<u8>,
    name_tag: [u8; 4],
    max_stream_size: u64,
    assembly: Option<Assembly>,
    /// It outlives a replaced `assembly`, because freeing gigabytes would block.
    buffer: BlockBuffer,
    is_taken: bool,
    cursor: u64,
    /// Keyed by source index.
    requested: BTreeMap<usize, RequestedRanges>,
    /// Ranges that their source has passed. What is missing from them was lost.
    overdue: VecDeque<Range<u64>>,
    mode: Mode,
    /// Grows with progress. Falls with conflicting chunks in shared mode and with requests in exclusive mode.
    credit: i64,
    turn_requests: i64,
    /// Whether a turn of the current rotation has run out of credit.
    has_expired_turn: bool,
    /// The largest `lane_bytes` so far, which is the unit of credit.
    lane_bytes: i64,
}

fn get_max_stream_size(max_size: usize) -> u64 {
    (max_size.saturating_add(CHECKSUM_SIZE) as u64).min(MAX_STREAM_SIZE)
}

impl Download {
    /// Returns a download of the object `name` of at most `max_size` bytes. Panics if `name` exceeds [`MAX_NAME_SIZE`].
    pub fn new(name: impl AsRef<[u8]>, max_size: usize) -> Self {
        let name = name.as_ref();
        assert!(name.len() <= MAX_NAME_SIZE, "object name size {} exceeds {MAX_NAME_SIZE}", name.len());
        Self {
            name: name.to_vec(),
            name_tag: compute_name_tag(name),
            max_stream_size: get_max_stream_size(max_size),
            assembly: None,
            buffer: BlockBuffer::default(),
            is_taken: false,
            cursor: 0,
            requested: BTreeMap::new(),
            overdue: VecDeque::new(),
            mode: Mode::Shared,
            credit: 0,
            turn_requests: INITIAL_TURN_REQUESTS,
            has_expired_turn: false,
            lane_bytes: 0,
        }
    }

    /// Replaces the `max_size` of [`new`](Self::new) for the following chunks.
    pub fn set_max_size(&mut self, max_size: usize) {
        self.max_stream_size = get_max_stream_size(max_size);
    }

    /// Returns the object's name.
    pub fn get_name(&self) -> &[u8] {
        &self.name
    }

    /// Returns the bytes that have not arrived. It is 0 until the first chunk states the object's size.
    pub fn get_missing_size(&self) -> u64 {
        self.assembly.as_ref().map_or(0, |assembly| assembly.missing.size())
    }

    /// Asks the link `source_index` for the next `lane_bytes` missing bytes. Call it once per tick of that link.
    ///
    /// Returns whether it pushed a frame, which has as many ranges as `writer` has room for.
    pub fn write_request(&mut self, writer: &mut FrameWriter, source_index: usize, lane_bytes: usize) -> bool {
        if self.is_complete() {
            return false;
        }
        let budget = (lane_bytes as u64).min(MAX_RANGE_LENGTH * MAX_REQUEST_RANGES as u64);
        self.lane_bytes = self.lane_bytes.max(budget as i64);
        self.requested.entry(source_index).or_default();
        if let Mode::Exclusive { source, .. } = self.mode {
            // Every call spends credit, so the turn also ends if the caller no longer offers the chosen source.
            self.credit -= (budget / self.requested.len() as u64).max(1) as i64;
            if self.credit < 0 {
                self.has_expired_turn = true;
                self.start_turn(self.get_next_source(source));
            }
        }
        if matches!(self.mode, Mode::Exclusive { source, .. } if source != source_index) {
            return false;
        }
        let get_size = |range_count| get_request_size(self.name.len(), range_count);
        let range_count = (MIN_REQUEST_RANGES..=MAX_REQUEST_RANGES).rfind(|&count| writer.has_room(get_size(count)));
        let range_count = range_count.unwrap_or(MIN_REQUEST_RANGES);
        let Some(body) = writer.push_reserved(FRAME_LANE_REQUEST, get_size(range_count)) else {
            return false;
        };
        let ranges = self.choose_ranges(budget, range_count);
        encode_request(body, &self.name, &ranges);
        let in_flight = &mut self.requested.entry(source_index).or_default().in_flight;
        in_flight.extend(ranges);
        in_flight.drain(..in_flight.len().saturating_sub(MAX_IN_FLIGHT_RANGES));
        true
    }

    /// Stores the `body` of a [`FRAME_LANE_CHUNK`](crate::FRAME_LANE_CHUNK), if this download asked the source for it.
    pub fn handle_chunk(&mut self, source_index: usize, body: &[u8]) {
        let Some((header, data)) = ChunkHeader::decode(body) else { return };
        let is_size_valid = (CHECKSUM_SIZE as u64..=self.max_stream_size).contains(&header.variant.stream_size);
        if header.name_tag != self.name_tag || !is_size_valid || self.is_complete() {
            return;
        }
        let Some(requested) = self.requested.get(&source_index) else { return };
        let covers_chunk = |range: &Range<u64>| is_chunk_in_range(&header, data.len(), range);
        let in_flight_index = requested.in_flight.iter().position(covers_chunk);
        let is_requested = in_flight_index.is_some() || requested.passed.iter().any(covers_chunk);
        if !is_requested || !self.select_variant(source_index, header.variant, data.len()) {
            return;
        }
        let max_credit = self.get_turn_credit().saturating_mul(MAX_CREDIT_TURNS);
        let Some(assembly) = &mut self.assembly else { return };
        let end = header.offset + data.len() as u64;
        while let Some(range) = assembly.missing.take_first(header.offset..end) {
            let source = &data[(range.start - header.offset) as usize..(range.end - header.offset) as usize];
            self.buffer.write_at(range.start as usize, source, header.variant.stream_size as usize);
            self.credit = self.credit.saturating_add(source.len() as i64 * CREDIT_PER_BYTE).min(max_credit);
        }
        self.retire_ranges(source_index, in_flight_index.unwrap_or(0));
    }

    /// Returns the object once, when all of it has arrived. No request is written after that until
    /// [`restart`](Self::restart).
    pub fn take_complete(&mut self) -> Option<UnverifiedObject> {
        let assembly = self.assembly.take_if(|assembly| assembly.missing.is_empty())?;
        self.is_taken = true;
        let (buffer, stream_size) = (std::mem::take(&mut self.buffer), assembly.variant.stream_size as usize);
        Some(UnverifiedObject { name: self.name.clone(), buffer, stream_size })
    }

    /// Starts again after a failed check. From now on the sources take turns, each fetching the whole object alone.
    pub fn restart(&mut self) {
        (self.assembly, self.is_taken) = (None, false);
        self.start_turn(match self.mode {
            Mode::Shared => self.requested.keys().next().copied().unwrap_or(0),
            Mode::Exclusive { source, .. } => self.get_next_source(source),
        });
    }

    /// Returns whether all of the object has arrived.
    pub fn is_complete(&self) -> bool {
        self.is_taken || self.assembly.as_ref().is_some_and(|assembly| assembly.missing.is_empty())
    }

    fn get_turn_credit(&self) -> i64 {
        self.turn_requests.saturating_mul(self.lane_bytes.max(1))
    }

    fn get_next_source(&self, source: usize) -> usize {
        self.requested.range(source + 1..).chain(&self.requested).next().map_or(source, |(&source, _)| source)
    }

    fn start_turn(&mut self, source: usize) {
        // The round trip in ticks is unknown, so the next rotation waits twice as long. Failed checks alone take little
        // time, and would soon make a turn endless.
        if matches!(self.mode, Mode::Exclusive { source: previous, .. } if source <= previous)
            && std::mem::take(&mut self.has_expired_turn)
        {
            self.turn_requests = self.turn_requests.saturating_mul(2);
        }
        self.mode = Mode::Exclusive { source, has_delivered: false };
        self.credit = self.get_turn_credit();
        self.cursor = 0;
        self.overdue.clear();
        self.requested.values_mut().for_each(|ranges| *ranges = RequestedRanges::default());
    }

    /// Returns whether a chunk of `variant` from `source_index` belongs in the assembly, which it may replace.
    fn select_variant(&mut self, source_index: usize, variant: Variant, chunk_size: usize) -> bool {
        let current = self.assembly.as_ref().map(|assembly| (assembly.variant, assembly.owner));
        match (self.mode, current) {
            (Mode::Shared, None) => {
                self.credit = self.get_turn_credit();
                self.start_assembly(variant, None);
            }
            (Mode::Shared, Some((expected, _))) if expected != variant => {
                // Otherwise one chunk of a false variant, whose source then falls silent, would block the download.
                self.credit -= chunk_size as i64;
                if self.credit < 0 {
                    self.start_turn(source_index);
                }
                return false;
            }
            (Mode::Shared, Some(_)) => {}
            (Mode::Exclusive { source, .. }, _) if source != source_index => return false,
            (Mode::Exclusive { has_delivered: true, .. }, _) => return current == Some((variant, Some(source_index))),
            (Mode::Exclusive { source, .. }, _) => {
                self.mode = Mode::Exclusive { source, has_delivered: true };
                if current != Some((variant, Some(source))) {
                    self.start_assembly(variant, Some(source));
                }
            }
        }
        true
    }

    fn start_assembly(&mut self, variant: Variant, owner: Option<usize>) {
        self.cursor %= variant.stream_size;
        self.assembly = Some(Assembly { variant, missing: MissingRanges::new(variant.stream_size), owner });
    }

    /// Marks as overdue the first `passed_count` ranges in flight from `source_index`.
    fn retire_ranges(&mut self, source_index: usize, passed_count: usize) {
        let Some(RequestedRanges { in_flight, passed }) = self.requested.get_mut(&source_index) else { return };
        let capacity = MAX_OVERDUE_RANGES - self.overdue.len();
        self.overdue.extend(in_flight.range(..passed_count).take(capacity).cloned());
        passed.extend(in_flight.drain(..passed_count));
        passed.drain(..passed.len().saturating_sub(MAX_PASSED_RANGES));
    }

    /// Returns lost ranges and then the ranges at the cursor, `budget` bytes in all.
    fn choose_ranges(&mut self, budget: u64, max_count: usize) -> Vec<Range<u64>> {
        let mut request = Request { ranges: Vec::with_capacity(max_count), budget, max_count };
        let Some(Assembly { missing, variant, .. }) = &self.assembly else {
            while !request.is_full() {
                self.cursor = request.push_range(self.cursor..MAX_STREAM_SIZE) % MAX_STREAM_SIZE;
            }
            return request.ranges;
        };
        for _ in 0..OVERDUE_CHECKS_PER_REQUEST {
            // The last range is left for the cursor, which fills the lane however small the lost ranges are.
            let has_room = request.budget > 0 && request.ranges.len() < max_count - 1;
            let Some(overdue) = self.overdue.front_mut().filter(|_| has_room) else { break };
            match missing.find_first(overdue.clone()) {
                Some(lost) => overdue.start = request.push_range(lost),
                None => drop(self.overdue.pop_front()),
            }
        }
        // One cycle at most, so that a small remainder is asked for once.
        for mut bounds in [self.cursor..variant.stream_size, 0..self.cursor] {
            while let Some(mut range) = missing.find_first(bounds.clone()).filter(|_| !request.is_full()) {
                if request.ranges.len() == max_count - 1 {
                    // Spans further gaps with the bytes between them, since the lane would otherwise carry padding.
                    range.end = bounds.end;
                }
                bounds.start = request.push_range(range);
                self.cursor = bounds.start;
            }
        }
        request.ranges
    }
}

/// Returns whether a chunk lies within `range`, whose offsets wrap around at the stream size that the chunk states.
fn is_chunk_in_range(header: &ChunkHeader, chunk_size: usize, range: &Range<u64>) -> bool {
    let stream_size = header.variant.stream_size;
    let distance = (header.offset + stream_size - range.start % stream_size) % stream_size;
    distance + chunk_size as u64 <= range.end - range.start
}

/// The ranges of a request under construction.
struct Request {
    ranges: Vec<Range<u64>>,
    budget: u64,
    max_count: usize,
}

impl Request {
    fn is_full(&self) -> bool {
        self.budget == 0 || self.ranges.len() == self.max_count
    }

    /// Adds as much of `range` as the budget allows and returns the end of that part.
    fn push_range(&mut self, range: Range<u64>) -> u64 {
        let length = (range.end - range.start).min(self.budget).min(MAX_RANGE_LENGTH);
        self.budget -= length;
        self.ranges.push(range.start..range.start + length);
        range.start + length
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{PlaintextTick, Shape};

    const STREAM_SIZE: u64 = 4 << 30;

    fn send_chunk(download: &mut Download, source_index: usize, offset: u64) {
        let mut body = [1; ChunkHeader::get_size(STREAM_SIZE) + 100];
        let variant = Variant { checksum_prefix: [0; 2], stream_size: STREAM_SIZE };
        ChunkHeader { name_tag: download.name_tag, variant, offset }.encode(&mut body);
        download.handle_chunk(source_index, &body);
    }

    #[test]
    fn only_requested_chunks_are_stored_and_the_stated_size_is_not_allocated() {
        let mut download = Download::new("name", STREAM_SIZE as usize);
        send_chunk(&mut download, 0, 0);
        PlaintextTick::new(Shape { datagram_size: 1_200, datagram_count: 1 }, |writer| {
            assert!(download.write_request(writer, 0, 1_000));
        });
        for (source_index, offset) in [(1, 0), (0, 901), (0, 1 << 30)] {
            send_chunk(&mut download, source_index, offset);
        }
        assert_eq!((download.get_missing_size(), download.buffer.get_allocated_size()), (0, 0));
        send_chunk(&mut download, 0, 900);
        assert_eq!((download.get_missing_size(), download.buffer.get_allocated_size()), (STREAM_SIZE - 100, 1 << 20));
    }
}
