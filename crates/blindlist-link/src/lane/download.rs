//! The receiving end of a lane.
//!
//! A cursor cycles over the missing bytes and gives each request the next ones, so no request waits for a reply and
//! no timer is needed. What a silent source was asked for is asked again in the next cycle.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use super::UnverifiedObject;
use super::message::{
    ChunkHeader, MAX_NAME_SIZE, MAX_RANGE_LENGTH, MAX_REQUEST_RANGES, MAX_STREAM_SIZE, Variant, compute_name_tag,
    encode_request, get_lane_request_size,
};
use super::object::CHECKSUM_SIZE;
use super::ranges::MissingRanges;
use crate::{FRAME_LANE_REQUEST, FrameWriter};

const MAX_IN_FLIGHT_RANGES: usize = 1024;
const MAX_OVERDUE_RANGES: usize = 4096;
/// Overdue ranges that one request examines. Most have arrived completely.
const OVERDUE_CHECKS_PER_REQUEST: usize = 256;
/// A source keeps its turn while it delivers at least one in this many requested bytes.
const CREDIT_PER_BYTE: i64 = 8;
/// Requests in which the first exclusive source must start to deliver. It doubles with each rotation.
const INITIAL_TURN_REQUESTS: i64 = 4;
/// Unused credit is capped at this many initial turns.
const MAX_CREDIT_TURNS: i64 = 64;

/// The part of one variant that has arrived.
struct Assembly {
    variant: Variant,
    stream: Vec<u8>,
    missing: MissingRanges,
    /// The only source that contributed, if the assembly began in an exclusive turn.
    owner: Option<usize>,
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
    is_taken: bool,
    cursor: u64,
    /// The ranges that each source was asked for, in the order in which it sends them.
    in_flight: BTreeMap<usize, VecDeque<Range<u64>>>,
    /// Ranges that their source has passed. What is missing from them was lost.
    overdue: VecDeque<Range<u64>>,
    mode: Mode,
    /// Grows with progress. Falls with conflicting chunks in shared mode and with requests in exclusive mode.
    credit: i64,
    turn_requests: i64,
    /// The largest `lane_bytes` so far, which is the unit of credit.
    lane_bytes: i64,
}

impl Download {
    /// Returns a download of the object `name` of at most `max_size` bytes. Panics if `name` exceeds [`MAX_NAME_SIZE`].
    pub fn new(name: impl AsRef<[u8]>, max_size: usize) -> Self {
        let name = name.as_ref();
        assert!(name.len() <= MAX_NAME_SIZE, "object name size {} exceeds {MAX_NAME_SIZE}", name.len());
        Self {
            name: name.to_vec(),
            name_tag: compute_name_tag(name),
            max_stream_size: (max_size.saturating_add(CHECKSUM_SIZE) as u64).min(MAX_STREAM_SIZE),
            assembly: None,
            is_taken: false,
            cursor: 0,
            in_flight: BTreeMap::new(),
            overdue: VecDeque::new(),
            mode: Mode::Shared,
            credit: 0,
            turn_requests: INITIAL_TURN_REQUESTS,
            lane_bytes: 0,
        }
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
    /// Returns whether it pushed a frame, whose body has [`get_lane_request_size`] bytes.
    pub fn write_request(&mut self, writer: &mut FrameWriter, source_index: usize, lane_bytes: usize) -> bool {
        if self.is_complete() {
            return false;
        }
        let budget = (lane_bytes as u64).min(MAX_RANGE_LENGTH * MAX_REQUEST_RANGES as u64);
        self.lane_bytes = self.lane_bytes.max(budget as i64);
        self.in_flight.entry(source_index).or_default();
        if let Mode::Exclusive { source, .. } = self.mode {
            // Every call spends credit, so the turn also ends if the caller no longer offers the chosen source.
            self.credit -= (budget / self.in_flight.len() as u64).max(1) as i64;
            if self.credit < 0 {
                self.start_turn(self.get_next_source(source));
            }
        }
        if matches!(self.mode, Mode::Exclusive { source, .. } if source != source_index) {
            return false;
        }
        let Some(body) = writer.push_reserved(FRAME_LANE_REQUEST, get_lane_request_size(self.name.len())) else {
            return false;
        };
        let ranges = self.choose_ranges(budget);
        encode_request(body, &self.name, &ranges);
        let in_flight = self.in_flight.entry(source_index).or_default();
        in_flight.extend(ranges);
        in_flight.drain(..in_flight.len().saturating_sub(MAX_IN_FLIGHT_RANGES));
        true
    }

    /// Stores the `body` of a [`FRAME_LANE_CHUNK`](crate::FRAME_LANE_CHUNK), unless it belongs to another object.
    pub fn handle_chunk(&mut self, source_index: usize, body: &[u8]) {
        let Some((header, data)) = ChunkHeader::decode(body) else { return };
        let is_size_valid = (CHECKSUM_SIZE as u64..=self.max_stream_size).contains(&header.variant.stream_size);
        if header.name_tag != self.name_tag || !is_size_valid || self.is_complete() {
            return;
        }
        if !self.select_variant(source_index, header.variant, data.len()) {
            return;
        }
        let max_credit = self.get_turn_credit().saturating_mul(MAX_CREDIT_TURNS);
        let Some(assembly) = &mut self.assembly else { return };
        let end = header.offset + data.len() as u64;
        while let Some(range) = assembly.missing.take_first(header.offset..end) {
            let source = &data[(range.start - header.offset) as usize..(range.end - header.offset) as usize];
            assembly.stream[range.start as usize..range.end as usize].copy_from_slice(source);
            self.credit = self.credit.saturating_add(source.len() as i64 * CREDIT_PER_BYTE).min(max_credit);
        }
        self.retire_ranges(source_index, header.offset);
    }

    /// Returns the object once, when all of it has arrived. No request is written after that until
    /// [`restart`](Self::restart).
    pub fn take_complete(&mut self) -> Option<UnverifiedObject> {
        let assembly = self.assembly.take_if(|assembly| assembly.missing.is_empty())?;
        self.is_taken = true;
        Some(UnverifiedObject { name: self.name.clone(), stream: assembly.stream })
    }

    /// Starts again after a failed check. From now on the sources take turns, each fetching the whole object alone.
    pub fn restart(&mut self) {
        (self.assembly, self.is_taken) = (None, false);
        self.start_turn(match self.mode {
            Mode::Shared => self.in_flight.keys().next().copied().unwrap_or(0),
            Mode::Exclusive { source, .. } => self.get_next_source(source),
        });
    }

    fn is_complete(&self) -> bool {
        self.is_taken || self.assembly.as_ref().is_some_and(|assembly| assembly.missing.is_empty())
    }

    fn get_turn_credit(&self) -> i64 {
        self.turn_requests.saturating_mul(self.lane_bytes.max(1))
    }

    fn get_next_source(&self, source: usize) -> usize {
        self.in_flight.range(source + 1..).chain(&self.in_flight).next().map_or(source, |(&source, _)| source)
    }

    fn start_turn(&mut self, source: usize) {
        // The round trip in ticks is unknown, so each rotation waits twice as long as the last.
        if matches!(self.mode, Mode::Exclusive { source: previous, .. } if source <= previous) {
            self.turn_requests = self.turn_requests.saturating_mul(2);
        }
        self.mode = Mode::Exclusive { source, has_delivered: false };
        self.credit = self.get_turn_credit();
        self.cursor = 0;
        self.overdue.clear();
        self.in_flight.values_mut().for_each(VecDeque::clear);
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
        let size = variant.stream_size as usize;
        // Unmapping gigabytes would block, so a buffer is reused. A new one is zeroed lazily, by the kernel.
        let reusable = self.assembly.take().map(|assembly| assembly.stream).filter(|stream| stream.len() >= size);
        let mut stream = reusable.unwrap_or_else(|| vec![0; size]);
        stream.truncate(size);
        self.cursor %= variant.stream_size;
        self.assembly = Some(Assembly { variant, stream, missing: MissingRanges::new(variant.stream_size), owner });
    }

    /// Marks as overdue the ranges that `source_index` was asked for before the one that contains `offset`.
    fn retire_ranges(&mut self, source_index: usize, offset: u64) {
        let Some(in_flight) = self.in_flight.get_mut(&source_index) else { return };
        let passed_count = in_flight.iter().position(|range| range.contains(&offset)).unwrap_or(0);
        let room = MAX_OVERDUE_RANGES - self.overdue.len();
        self.overdue.extend(in_flight.drain(..passed_count).take(room));
    }

    /// Returns lost ranges and then the ranges at the cursor, `budget` bytes in all.
    fn choose_ranges(&mut self, budget: u64) -> Vec<Range<u64>> {
        let mut request = Request { ranges: Vec::with_capacity(MAX_REQUEST_RANGES), budget };
        let Some(Assembly { missing, variant, .. }) = &self.assembly else {
            while !request.is_full() {
                self.cursor = request.push_range(self.cursor..MAX_STREAM_SIZE) % MAX_STREAM_SIZE;
            }
            return request.ranges;
        };
        for _ in 0..OVERDUE_CHECKS_PER_REQUEST {
            // The last range is left for the cursor, which fills the lane however small the lost ranges are.
            let has_room = request.budget > 0 && request.ranges.len() < MAX_REQUEST_RANGES - 1;
            let Some(overdue) = self.overdue.front_mut().filter(|_| has_room) else { break };
            match missing.find_first(overdue.clone()) {
                Some(lost) => overdue.start = request.push_range(lost),
                None => drop(self.overdue.pop_front()),
            }
        }
        // One cycle at most, so that a small remainder is asked for once.
        for mut bounds in [self.cursor..variant.stream_size, 0..self.cursor] {
            while let Some(mut range) = missing.find_first(bounds.clone()).filter(|_| !request.is_full()) {
                if request.ranges.len() == MAX_REQUEST_RANGES - 1 {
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

/// The ranges of a request under construction.
struct Request {
    ranges: Vec<Range<u64>>,
    budget: u64,
}

impl Request {
    fn is_full(&self) -> bool {
        self.budget == 0 || self.ranges.len() == MAX_REQUEST_RANGES
    }

    /// Adds as much of `range` as the budget allows and returns the end of that part.
    fn push_range(&mut self, range: Range<u64>) -> u64 {
        let length = (range.end - range.start).min(self.budget).min(MAX_RANGE_LENGTH);
        self.budget -= length;
        self.ranges.push(range.start..range.start + length);
        range.start + length
    }
}
