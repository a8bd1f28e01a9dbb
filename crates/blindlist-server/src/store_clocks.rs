//! A wall-clock time that neither one machine nor one operator can move.

use blindlist_runtime::{Now, Time};

/// How far a publisher's clock may be from the median. It covers the delay and the rounding of a store's summary.
const MAX_DEVIATION_SECONDS: i128 = 10;

/// Returns by how many seconds the wall clock of `now` is ahead of its monotonic clock.
pub(crate) fn compute_clock_offset(now: Now) -> i128 {
    i128::from(now.unix_seconds) - i128::from((now.time - Time(0)).as_secs())
}

/// The offsets of the stores' clocks between which any further clock is a median of all. A side without one is open.
#[derive(Clone, Copy, Debug, Default)]
pub struct StoreClocks {
    min_offset: Option<i128>,
    max_offset: Option<i128>,
}

impl StoreClocks {
    /// Each of `offsets` is a result of [`compute_clock_offset`].
    pub(crate) fn new(mut offsets: Vec<i128>) -> Self {
        offsets.sort_unstable();
        let min_offset = offsets[..offsets.len() / 2].last().copied();
        Self { min_offset, max_offset: offsets.get(offsets.len().div_ceil(2)).copied() }
    }

    /// Returns the Unix time of `now`, limited to ten seconds around the median of its clock and the stores'.
    pub fn limit_unix_seconds(&self, now: Now) -> u64 {
        let offset = compute_clock_offset(now);
        let min_offset = self.min_offset.map_or(i128::MIN, |offset| offset - MAX_DEVIATION_SECONDS);
        let max_offset = self.max_offset.map_or(i128::MAX, |offset| offset + MAX_DEVIATION_SECONDS);
        (i128::from(now.unix_seconds) + offset.clamp(min_offset, max_offset) - offset).clamp(0, u64::MAX.into()) as u64
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const START: u64 = 1_000_000;

    /// Returns the time 100 s after the stores have reported `store_seconds`.
    fn compute_time(own_seconds: u64, store_seconds: &[u64]) -> u64 {
        let time = Time(0) + Duration::from_secs(7);
        let offsets = store_seconds.iter().map(|&unix_seconds| compute_clock_offset(Now { time, unix_seconds }));
        StoreClocks::new(offsets.collect())
            .limit_unix_seconds(Now { time: time + Duration::from_secs(100), unix_seconds: own_seconds })
    }

    #[test]
    fn only_a_majority_of_the_clocks_moves_the_time() {
        for wrong in [0, u64::MAX] {
            for stores in [&[][..], &[wrong], &[wrong, wrong, START - 1], &[wrong, wrong, wrong, START - 1, START - 1]]
            {
                assert_eq!(compute_time(START + 100, stores), START + 100, "stores={stores:?}");
            }
            for stores in [&[START; 2][..], &[wrong, START, START, START], &[START; 6]] {
                assert_eq!(compute_time(wrong, stores).abs_diff(START + 100), 10, "wrong={wrong} stores={stores:?}");
            }
        }
    }
}
