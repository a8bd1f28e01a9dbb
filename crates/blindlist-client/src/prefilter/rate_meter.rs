//! Decides when a source is too slow to stay with.

use std::cell::Cell;
use std::time::Duration;

use super::fetch::STALL_TIMEOUT;

/// Measures one attempt at one source, in windows of [`STALL_TIMEOUT`]. Only waits for the source count as time.
///
/// The default finds no source too slow.
#[derive(Default)]
pub(crate) struct RateMeter {
    /// In bytes a second. A source of this rate is kept however long it needs, since no other is much faster.
    sufficient_rate: u64,
    /// A source that needs at most this long for `remaining_bytes` is kept.
    max_duration: Duration,
    remaining_bytes: Cell<u64>,
    window_bytes: Cell<u64>,
    window_time: Cell<Duration>,
    slow_rate: Cell<Option<u64>>,
}

impl RateMeter {
    pub fn new(sufficient_rate: u64, max_duration: Duration) -> Self {
        Self { sufficient_rate, max_duration, ..Self::default() }
    }

    pub fn expect_bytes(&self, byte_count: u64) {
        self.remaining_bytes.set(byte_count);
    }

    pub fn record_bytes(&self, byte_count: u64) {
        self.remaining_bytes.update(|count| count.saturating_sub(byte_count));
        self.window_bytes.update(|count| count + byte_count);
    }

    /// Returns [`get_slow_rate`](Self::get_slow_rate) after a further wait of `duration`.
    pub fn record_wait(&self, duration: Duration) -> Option<u64> {
        self.window_time.update(|time| time + duration);
        if self.window_time.get() >= STALL_TIMEOUT {
            let rate = self.window_bytes.take() / self.window_time.take().as_secs();
            let is_late = self.remaining_bytes.get() as f64 > rate as f64 * self.max_duration.as_secs_f64();
            self.slow_rate.set((is_late && rate < self.sufficient_rate).then_some(rate));
        }
        self.get_slow_rate()
    }

    /// Returns the bytes a second of a source that the client should leave.
    pub fn get_slow_rate(&self) -> Option<u64> {
        self.slow_rate.get()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn source_is_left_only_if_it_is_late_and_below_the_sufficient_rate() {
        for (size, sufficient_rate, expected) in [
            (1_000_000, u64::MAX, Some(1500)),
            (200_000, u64::MAX, None),
            (1_000_000, 1500, None),
            (1_000_000, 0, None),
        ] {
            let meter = RateMeter::new(sufficient_rate, Duration::from_secs(150));
            meter.expect_bytes(size);
            meter.record_bytes(15_000);
            assert_eq!([(); 2].map(|()| meter.record_wait(STALL_TIMEOUT / 2)), [None, expected], "size={size}");
        }
    }
}
