//! A worker's estimate of how long a rotation takes.
//!
//! A rotation takes a fixed time and a time for each key, and a steady load cannot tell the two apart. So the estimate
//! assumes a fixed cost. Its error vanishes as rotations become full, which is where it matters.

use std::time::Duration;

/// The assumed fixed cost of a rotation is this many keys for each stripe, which gives an idle worker a speed,
const FIXED_COST_KEY_COUNT: f64 = 128.0;
/// plus the keys that the worker completes in this time.
const FIXED_COST_SECONDS: f64 = 0.015;
/// The busy time over which the estimate is averaged.
const AVERAGING_SECONDS: f64 = 1.5;

/// Exponentially weighted sums of the completed keys and rotations, and of the time that they took.
#[derive(Clone, Copy)]
pub(super) struct SpeedEstimate {
    fixed_key_count: f64,
    key_count: f64,
    rotation_count: f64,
    busy_seconds: f64,
}

impl SpeedEstimate {
    /// Returns the estimate after one empty rotation that took `duration`.
    pub fn new(duration: Duration, stripe_count: usize) -> Self {
        Self {
            fixed_key_count: FIXED_COST_KEY_COUNT * stripe_count as f64,
            key_count: 0.0,
            rotation_count: 1.0,
            busy_seconds: duration.as_secs_f64(),
        }
    }

    pub fn set_stripe_count(&mut self, stripe_count: usize) {
        self.fixed_key_count = FIXED_COST_KEY_COUNT * stripe_count as f64;
    }

    /// Records that `fraction` of a rotation with `key_count` keys took `duration`.
    pub fn record_sample(&mut self, key_count: usize, fraction: f64, duration: Duration) {
        self.key_count += key_count as f64 * fraction;
        self.rotation_count += fraction;
        self.busy_seconds += duration.as_secs_f64();
        self.decay_samples(AVERAGING_SECONDS / (AVERAGING_SECONDS + duration.as_secs_f64()));
    }

    /// Multiplies the weight of all samples so far by `factor`.
    pub fn decay_samples(&mut self, factor: f64) {
        for sum in [&mut self.key_count, &mut self.rotation_count, &mut self.busy_seconds] {
            *sum *= factor;
        }
    }

    /// Returns the keys of a rotation that takes `duration`.
    pub fn estimate_key_count(&self, duration: Duration) -> usize {
        (self.estimate_marginal_speed() * duration.as_secs_f64() - self.estimate_fixed_cost()) as usize
    }

    /// Returns the duration of a rotation with `key_count` keys.
    pub fn estimate_duration(&self, key_count: usize) -> Duration {
        Duration::from_secs_f64((key_count as f64 + self.estimate_fixed_cost()) / self.estimate_marginal_speed())
    }

    /// Returns the fixed cost of a rotation in keys.
    fn estimate_fixed_cost(&self) -> f64 {
        self.fixed_key_count + self.key_count / self.busy_seconds * FIXED_COST_SECONDS
    }

    fn estimate_marginal_speed(&self) -> f64 {
        (self.key_count + self.rotation_count * self.estimate_fixed_cost()) / self.busy_seconds
    }
}
