//! The missing bytes of a download.

use std::collections::BTreeMap;
use std::ops::Range;

/// Disjoint ranges. Each operation takes logarithmic time, however large the object is.
pub(super) struct MissingRanges {
    /// Maps each range's end to its start.
    starts: BTreeMap<u64, u64>,
    max_range_count: usize,
    /// The total length of the ranges.
    size: u64,
}

impl MissingRanges {
    /// Returns the set `0..size`, for a positive `size`.
    pub(super) fn new(size: u64) -> Self {
        // Bounds the memory that a source can claim with tiny scattered chunks to a few percent of the object.
        Self { starts: BTreeMap::from([(size, 0)]), max_range_count: (size / 1024) as usize + 64, size }
    }

    pub(super) fn size(&self) -> u64 {
        self.size
    }

    pub(super) fn is_empty(&self) -> bool {
        self.starts.is_empty()
    }

    /// Returns the first missing range inside `bounds`.
    pub(super) fn find_first(&self, bounds: Range<u64>) -> Option<Range<u64>> {
        let (&end, &start) = self.starts.range(bounds.start + 1..).next()?;
        Some(start.max(bounds.start)..end.min(bounds.end)).filter(|range| !range.is_empty())
    }

    /// Removes and returns the first missing range inside `bounds`, unless that would exceed the range limit.
    pub(super) fn take_first(&mut self, bounds: Range<u64>) -> Option<Range<u64>> {
        let taken = self.find_first(bounds)?;
        let is_full = self.starts.len() >= self.max_range_count;
        let (&end, start) = self.starts.range_mut(taken.start + 1..).next()?;
        let head = *start..taken.start;
        if taken.end == end {
            self.starts.remove(&end);
        } else if is_full && !head.is_empty() {
            return None;
        } else {
            *start = taken.end;
        }
        if !head.is_empty() {
            self.starts.insert(head.end, head.start);
        }
        self.size -= taken.end - taken.start;
        Some(taken)
    }
}
