//! A rate limiter whose burst is a quarter of a second's tokens.

use std::time::Duration;

use blindlist_runtime::Time;

const MIN_BURST: u64 = 8;

pub(super) struct TokenBucket {
    token_nanos: u64,
    burst_nanos: u64,
    /// The time at which the bucket is full again.
    full_time: Time,
}

impl TokenBucket {
    pub(super) fn new(tokens_per_second: u32) -> Self {
        let rate = u64::from(tokens_per_second.max(1));
        let token_nanos = 1_000_000_000_u64.div_ceil(rate);
        Self { token_nanos, burst_nanos: token_nanos * (rate / 4).max(MIN_BURST), full_time: Time(0) }
    }

    /// Returns the fraction of the burst that is in use, from 0 to 1.
    pub(super) fn get_utilization(&self, now: Time) -> f64 {
        self.full_time.0.saturating_sub(now.0) as f64 / self.burst_nanos as f64
    }

    pub(super) fn take_token(&mut self, now: Time) -> bool {
        let full_time = self.full_time.max(now) + Duration::from_nanos(self.token_nanos);
        let is_available = full_time.0 - now.0 <= self.burst_nanos;
        if is_available {
            self.full_time = full_time;
        }
        is_available
    }
}
