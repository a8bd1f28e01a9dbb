//! A worker's estimate of its own speed, from which frontends weight it and it limits its own load.
//!
//! A rotation takes a fixed time and a time for each key, and a steady load cannot tell the two apart. So the estimate
//! assumes a fixed cost. Its error vanishes as rotations approach their longest allowed time, which is where it matters:
//! such a worker publishes exactly its throughput, every other one more than its own, and keys move to the others.

use std::time::Duration;

use blindlist_runtime::Time;

/// The assumed fixed cost of a rotation is this many keys, which gives an idle worker a speed,
const FIXED_COST_KEY_COUNT: f64 = 128.0;
/// plus the keys that the worker completes in this fraction of the longest rotation.
const FIXED_COST_FRACTION: f64 = 0.1;
/// The busy time over which the estimate is averaged.
const AVERAGING_SECONDS: f64 = 3.0;
/// The members of a group see a new weight at different times and meanwhile send some keys to two workers.
const PUBLICATION_INTERVAL: Duration = Duration::from_secs(1);
/// A longer gap between two ticks is a pause of the process, which says nothing about the speed afterwards.
const MAX_TICKS_PER_SAMPLE: u32 = 4;
/// A step that takes a tick more than this multiple of its expected time shows a lower speed.
const SLOWDOWN_FACTOR: f64 = 1.25;
/// A step that takes this many ticks more than twice its expected time has stalled.
const STALL_TICK_COUNT: u32 = 3;

pub(super) struct SpeedEstimate {
    tick_interval: Duration,
    max_rotation_time: Duration,
    slice_count: f64,
    /// Exponentially weighted sums of the completed keys and rotations, and of the time that they took.
    key_count: f64,
    rotation_count: f64,
    busy_seconds: f64,
    /// The busy time since the last completed step.
    pending_time: Duration,
    published_speed: u32,
    last_tick_time: Time,
    next_publication_time: Time,
}

impl SpeedEstimate {
    pub fn new(tick_interval: Duration, max_rotation_time: Duration, slice_count: usize) -> Self {
        Self {
            tick_interval,
            max_rotation_time,
            slice_count: slice_count as f64,
            key_count: 0.0,
            rotation_count: 1.0,
            busy_seconds: tick_interval.min(max_rotation_time / 2).as_secs_f64(),
            pending_time: Duration::ZERO,
            published_speed: 0,
            last_tick_time: Time::default(),
            next_publication_time: Time::default(),
        }
    }

    /// Records a tick. `was_busy` tells whether a scan ran after the previous one.
    pub fn record_tick(&mut self, now: Time, was_busy: bool) {
        let elapsed = now - std::mem::replace(&mut self.last_tick_time, now);
        // A job without a step, whose keys had all expired, does not count towards the next one.
        self.pending_time = if was_busy {
            self.pending_time + elapsed.min(MAX_TICKS_PER_SAMPLE * self.tick_interval)
        } else {
            Duration::ZERO
        };
        if now >= self.next_publication_time {
            let speed = self.estimate_key_count(self.max_rotation_time) as f64 / self.max_rotation_time.as_secs_f64();
            (self.published_speed, self.next_publication_time) = ((speed as u32).max(1), now + PUBLICATION_INTERVAL);
        }
    }

    /// Records that one slice was scanned for `key_count` keys.
    pub fn record_step(&mut self, key_count: usize) {
        // Beyond this a step is a stall, and a longer one would only delay the recovery.
        let seconds = std::mem::take(&mut self.pending_time).min(2 * self.max_rotation_time).as_secs_f64();
        // The past says little about a worker that has slowed down, and keys are lost until its weight follows.
        let expected_time = self.estimate_duration(key_count).div_f64(self.slice_count);
        let is_slower = seconds > (expected_time.mul_f64(SLOWDOWN_FACTOR) + self.tick_interval).as_secs_f64();
        self.decay_sums(if is_slower { 0.25 } else { 1.0 });
        if is_slower {
            self.next_publication_time = Time::default();
        }
        self.key_count += key_count as f64 / self.slice_count;
        self.rotation_count += 1.0 / self.slice_count;
        self.busy_seconds += seconds;
        self.decay_sums(AVERAGING_SECONDS / (AVERAGING_SECONDS + seconds));
    }

    /// Returns the slots per second that the worker can answer in time, or 0 while its step of `key_count` keys stalls.
    pub fn get_published_speed(&self, key_count: usize) -> u32 {
        let expected_time = self.estimate_duration(key_count).min(self.max_rotation_time).div_f64(self.slice_count);
        let is_stalled = self.pending_time > 2 * expected_time + STALL_TICK_COUNT * self.tick_interval;
        if is_stalled { 0 } else { self.published_speed }
    }

    /// Returns the keys of a rotation that takes `duration`.
    pub fn estimate_key_count(&self, duration: Duration) -> usize {
        (self.estimate_marginal_speed() * duration.as_secs_f64() - self.estimate_fixed_cost()) as usize
    }

    /// Returns the duration of a rotation with `key_count` keys.
    pub fn estimate_duration(&self, key_count: usize) -> Duration {
        Duration::from_secs_f64((key_count as f64 + self.estimate_fixed_cost()) / self.estimate_marginal_speed())
    }

    fn decay_sums(&mut self, factor: f64) {
        for sum in [&mut self.key_count, &mut self.rotation_count, &mut self.busy_seconds] {
            *sum *= factor;
        }
    }

    /// Returns the fixed cost of a rotation in keys.
    fn estimate_fixed_cost(&self) -> f64 {
        let throughput = self.key_count / self.busy_seconds;
        FIXED_COST_KEY_COUNT + throughput * FIXED_COST_FRACTION * self.max_rotation_time.as_secs_f64()
    }

    fn estimate_marginal_speed(&self) -> f64 {
        (self.key_count + self.rotation_count * self.estimate_fixed_cost()) / self.busy_seconds
    }
}

#[cfg(test)]
mod tests;
