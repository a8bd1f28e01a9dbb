//! A worker's estimate of its own speed, from which frontends weight it and it limits its own load.

use std::time::Duration;

use blindlist_runtime::Time;

/// A rotation reads the table even for one key, which takes about as long as this many further keys.
///
/// If the true number differs, the weights still converge: a worker whose rotations grow long reports a lower speed.
const FIXED_COST_KEY_COUNT: f64 = 256.0;
/// The busy time over which the estimate is averaged.
const AVERAGING_SECONDS: f64 = 4.0;
/// The members of a group see a new weight at different times and meanwhile send some keys to two workers.
const PUBLICATION_INTERVAL: Duration = Duration::from_secs(1);
/// A longer gap between two ticks is a stall, which says nothing about the speed afterwards.
const MAX_TICKS_PER_SAMPLE: u32 = 4;

pub(super) struct SpeedEstimate {
    tick_interval: Duration,
    slice_count: f64,
    /// Exponentially weighted sums of completed work, in keys over all slices, and of the time that it took.
    work: f64,
    busy_seconds: f64,
    /// The busy time since the last completed step.
    pending_time: Duration,
    last_tick_time: Time,
    published_speed: u32,
    next_publication_time: Time,
}

impl SpeedEstimate {
    pub fn new(tick_interval: Duration, slice_count: usize) -> Self {
        Self {
            tick_interval,
            slice_count: slice_count as f64,
            work: FIXED_COST_KEY_COUNT,
            busy_seconds: tick_interval.as_secs_f64(),
            pending_time: Duration::ZERO,
            last_tick_time: Time::default(),
            published_speed: 0,
            next_publication_time: Time::default(),
        }
    }

    /// Records a tick. `was_busy` tells whether a scan ran after the previous one.
    pub fn record_tick(&mut self, now: Time, was_busy: bool) {
        let elapsed = now - std::mem::replace(&mut self.last_tick_time, now);
        if was_busy {
            self.pending_time += elapsed.min(MAX_TICKS_PER_SAMPLE * self.tick_interval);
        }
        if now >= self.next_publication_time {
            (self.published_speed, self.next_publication_time) = (self.get_speed() as u32, now + PUBLICATION_INTERVAL);
        }
    }

    /// Records that one slice was scanned for `key_count` keys.
    pub fn record_step(&mut self, key_count: usize) {
        let seconds = std::mem::take(&mut self.pending_time).as_secs_f64();
        let decay = AVERAGING_SECONDS / (AVERAGING_SECONDS + seconds);
        self.work = (self.work + (key_count as f64 + FIXED_COST_KEY_COUNT) / self.slice_count) * decay;
        self.busy_seconds = (self.busy_seconds + seconds) * decay;
    }

    /// Returns the speed in slots per second for the worker's status.
    pub fn get_published_speed(&self) -> u32 {
        self.published_speed
    }

    /// Returns the keys of a rotation that takes `duration`.
    pub fn estimate_key_count(&self, duration: Duration) -> usize {
        (self.get_speed() * duration.as_secs_f64() - FIXED_COST_KEY_COUNT) as usize
    }

    /// Returns the duration of a rotation with `key_count` keys.
    pub fn estimate_duration(&self, key_count: usize) -> Duration {
        Duration::from_secs_f64((key_count as f64 + FIXED_COST_KEY_COUNT) / self.get_speed())
    }

    fn get_speed(&self) -> f64 {
        self.work / self.busy_seconds
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = Duration::from_millis(100);

    /// Runs 100 steps of `tick_count` ticks, each over one of four slices with 2,744 keys.
    fn run_steps(estimate: &mut SpeedEstimate, now: &mut Time, tick_count: usize) {
        for _ in 0..100 {
            for _ in 0..tick_count {
                *now += TICK;
                estimate.record_tick(*now, true);
            }
            estimate.record_step(2744);
        }
    }

    #[test]
    fn estimate_follows_a_change_of_speed_and_ignores_a_stall() {
        let (mut estimate, mut now) = (SpeedEstimate::new(TICK, 4), Time::default());
        run_steps(&mut estimate, &mut now, 2);
        assert!(estimate.get_published_speed().abs_diff(3750) < 10, "{}", estimate.get_published_speed());
        run_steps(&mut estimate, &mut now, 5);
        assert!(estimate.get_published_speed().abs_diff(1500) < 10, "{}", estimate.get_published_speed());
        estimate.record_tick(now + Duration::from_secs(5), true);
        estimate.record_step(2744);
        assert!(estimate.estimate_key_count(Duration::from_secs(2)).abs_diff(2744) < 150);
    }
}
