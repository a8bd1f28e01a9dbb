//! How many keys a worker scans at once, and the weight with which it asks the frontends for keys.
//!
//! The weight is the speed, reduced exponentially with the time that the backlog takes. So the delays of a pool's
//! workers stay close to each other, and no key expires at one worker while another has room.

mod speed;

use std::collections::VecDeque;
use std::time::Duration;

use blindlist_protocol::OperatorSettings;
use blindlist_runtime::Time;
use blindlist_scan::CHUNK_KEY_COUNT;

use self::speed::SpeedEstimate;
use super::rotation::AdmissionLimits;

/// A backlog of one second multiplies the weight by `exp(-DELAY_GAIN)`. A larger gain makes the weights change faster,
/// and the members of a group, which see a change at different times, then send more keys to two workers.
const DELAY_GAIN: f64 = 0.7;
/// The time constant of the weight's moving average.
const WEIGHT_AVERAGING_TIME: Duration = Duration::from_millis(150);
/// A full rotation of a pool has the fewest blocks of keys that take this fraction of `reply_timeout`. More blocks are
/// no faster per key, and would take time from the queue, which absorbs changes of the speed.
const ROTATION_FRACTION: f64 = 0.2;
/// The same for the vectors of a coded worker. A key then waits through several admissions, so that workers whose
/// rotations start at different times drop nearly the same keys (journal/bug-3540-coded-cells-collapse.md).
const CODED_ROTATION_FRACTION: f64 = 0.15;
/// A pool's worker has two batches if a block for each takes at most this fraction of `reply_timeout`.
const MAX_OVERLAP_FRACTION: f64 = 0.55;
/// A longer gap between two calls is a pause of the process, which says nothing about the speed afterwards.
const MAX_TICKS_PER_SAMPLE: u32 = 4;
/// A step whose time differs from the expected one by this factor, and by the error of its measurement, shows a new speed.
const SPEED_CHANGE_FACTOR: f64 = 1.25;
/// That error, in ticks. The end of a step is seen when the next link sends.
const STEP_TIME_ERROR_TICKS: f64 = 0.6;
/// What remains of the earlier samples after such a step.
const SPEED_CHANGE_DECAY: f64 = 0.25;
/// The same after a first and after a further slow step of a pool's worker, which must stop admitting keys while another
/// can still take them. The first may be a stall that has ended (journal/slow-workers.md).
const SLOWDOWN_DECAYS: [f64; 2] = [0.15, 0.02];
/// A step that takes this many ticks more than twice its expected time has stalled.
const STALL_TICK_COUNT: u32 = 3;

/// The unit of a rotation's keys. The keys that exceed a rotation wait, so that its duration does not follow the load.
enum RotationSize {
    /// A pool's worker scans whole blocks of keys of this size.
    Blocks(usize),
    /// A coded worker scans whole vectors of keys, since a block can take longer than its timeout.
    Vectors,
}

pub(super) struct LoadControl {
    /// The estimate from the completed steps.
    completed_speed: SpeedEstimate,
    /// The same, with the current step if that is overdue.
    speed: SpeedEstimate,
    rotation_size: RotationSize,
    /// The slices of one stripe. A step scans one of each stripe.
    slice_count: usize,
    stripe_count: usize,
    tick_interval: Duration,
    reply_timeout: Duration,
    max_rotation_time: Duration,
    /// The sum over all unfinished keys of the slices that each lacks.
    remaining_slice_count: usize,
    /// The keys of the current step.
    active_count: usize,
    /// The keys of all batches.
    rotating_count: usize,
    /// The busy time since the last completed step.
    pending_time: Duration,
    was_step_overdue: bool,
    last_time: Time,
    /// The time between the last two calls of `advance_time`.
    elapsed: Duration,
    weight: f64,
    /// The weights of the last `reply_timeout` with their times, oldest first.
    recent_weights: VecDeque<(Time, f64)>,
}

impl LoadControl {
    pub fn new(settings: &OperatorSettings, stripe_count: usize, block_key_count: usize) -> Self {
        let (assignment, tick_interval, reply_timeout) =
            (settings.get_assignment(), settings.batch_interval(), settings.reply_timeout());
        let slice_count = assignment.get_slice_indices(0).len();
        // A key waits for a step, takes a rotation, and its link drains the answers of a step in 0.6 steps.
        let transit_time = (2 * tick_interval).min(reply_timeout / 2);
        let max_rotation_time = (reply_timeout - transit_time).div_f64(1.0 + 1.6 / slice_count as f64);
        let speed = SpeedEstimate::new(tick_interval.min(max_rotation_time / 2), stripe_count);
        Self {
            completed_speed: speed,
            speed,
            rotation_size: if assignment.is_pool() {
                RotationSize::Blocks(stripe_count * block_key_count)
            } else {
                RotationSize::Vectors
            },
            slice_count,
            stripe_count,
            tick_interval,
            reply_timeout,
            max_rotation_time,
            remaining_slice_count: 0,
            active_count: 0,
            rotating_count: 0,
            pending_time: Duration::ZERO,
            was_step_overdue: false,
            last_time: Time::default(),
            elapsed: Duration::ZERO,
            weight: 0.0,
            recent_weights: VecDeque::new(),
        }
    }

    /// Follows a change of the stripes that the frontends' slots read. The estimate of the speed adapts by itself.
    pub fn set_stripe_count(&mut self, stripe_count: usize, block_key_count: usize) {
        self.stripe_count = stripe_count;
        self.completed_speed.set_stripe_count(stripe_count);
        self.speed = self.completed_speed;
        if let RotationSize::Blocks(key_count) = &mut self.rotation_size {
            *key_count = stripe_count * block_key_count;
        }
    }

    pub fn record_arrivals(&mut self, key_count: usize) {
        self.remaining_slice_count += key_count * self.slice_count;
    }

    /// Records that `key_count` keys expired before their first step.
    pub fn record_drops(&mut self, key_count: usize) {
        self.remaining_slice_count -= key_count * self.slice_count;
    }

    /// `was_busy` tells whether a scan ran after the previous call.
    pub fn advance_time(&mut self, now: Time, was_busy: bool) {
        self.elapsed =
            (now - std::mem::replace(&mut self.last_time, now)).min(MAX_TICKS_PER_SAMPLE * self.tick_interval);
        // A job without a step, whose keys had all expired, does not count towards the next one.
        self.pending_time = if was_busy { self.pending_time + self.elapsed } else { Duration::ZERO };
    }

    /// Records that one slice was scanned for `key_count` keys.
    pub fn record_step(&mut self, key_count: usize) {
        self.remaining_slice_count -= key_count;
        (self.completed_speed, self.was_step_overdue) =
            (self.estimate_after_step(key_count), self.is_overdue(key_count));
        (self.speed, self.pending_time) = (self.completed_speed, Duration::ZERO);
    }

    /// Returns the estimate after a step with `key_count` keys that ends now.
    fn estimate_after_step(&self, key_count: usize) -> SpeedEstimate {
        // Beyond this a step is a stall, and a longer one would only delay the recovery.
        let duration = self.pending_time.min(2 * self.max_rotation_time);
        let (mut speed, expected) = (self.completed_speed, self.estimate_step_time(key_count));
        // The past says little about a worker whose speed has changed.
        if self.has_queue() && self.is_overdue(key_count) {
            speed.decay_samples(SLOWDOWN_DECAYS[usize::from(self.was_step_overdue)]);
        } else if self.is_much_longer(duration.max(expected), duration.min(expected)) {
            speed.decay_samples(SPEED_CHANGE_DECAY);
        }
        speed.record_sample(key_count, 1.0 / self.slice_count as f64, duration);
        speed
    }

    /// Returns whether the current step has taken much longer than expected for `key_count` keys.
    fn is_overdue(&self, key_count: usize) -> bool {
        self.is_much_longer(self.pending_time, self.estimate_step_time(key_count))
    }

    fn is_much_longer(&self, duration: Duration, other: Duration) -> bool {
        duration > other.mul_f64(SPEED_CHANGE_FACTOR) + self.tick_interval.mul_f64(STEP_TIME_ERROR_TICKS)
    }

    /// Runs after the time and the steps are recorded. `active_counts` are the keys of the current step and of all batches.
    pub fn update_weight(&mut self, active_counts: [usize; 2]) {
        [self.active_count, self.rotating_count] = active_counts;
        let is_overdue = self.is_overdue(self.active_count);
        self.speed = if is_overdue { self.estimate_after_step(self.active_count) } else { self.completed_speed };
        let weight = self.estimate_speed() * (-DELAY_GAIN * self.estimate_backlog().as_secs_f64()).exp();
        self.weight += (weight - self.weight) * self.elapsed.div_duration_f64(self.elapsed + WEIGHT_AVERAGING_TIME);
        self.recent_weights.drain(..self.count_older_weights(self.reply_timeout));
        self.recent_weights.push_back((self.last_time, self.weight));
    }

    fn count_older_weights(&self, age: Duration) -> usize {
        self.recent_weights.partition_point(|&(time, _)| self.last_time - time > age)
    }

    /// Returns the weight by which frontends route keys to the worker as it was `age` ago, or 0 while its scan stalls.
    pub fn get_weight(&self, age: Duration) -> u32 {
        let weight = self.recent_weights.get(self.count_older_weights(age)).map_or(0.0, |&(_, weight)| weight);
        if self.is_stalled() { 0 } else { (weight as u32).max(1) }
    }

    /// Returns the keys per second of full rotations, or 0 while the scan stalls.
    pub fn get_speed(&self) -> u32 {
        if self.is_stalled() { 0 } else { (self.estimate_speed() as u32).max(1) }
    }

    /// Returns the time that the scan needs for the keys that it has.
    ///
    /// It counts the work that is left, which unlike the number of keys does not jump when a step ends.
    pub fn estimate_backlog(&self) -> Duration {
        let convert_to_time =
            |slice_count| Duration::from_secs_f64(slice_count as f64 / self.slice_count as f64 / self.estimate_speed());
        let current_progress = self.pending_time.min(convert_to_time(self.active_count));
        convert_to_time(self.remaining_slice_count).saturating_sub(current_progress)
    }

    pub fn compute_limits(&self, now: Time) -> AdmissionLimits {
        let (batch_count, max_active_count) = self.choose_batches();
        let rotation_time = self.speed.estimate_duration(self.rotating_count).min(self.max_rotation_time);
        let completion_time = now + rotation_time + self.tick_interval.min(self.reply_timeout / 4);
        let has_queue = self.has_queue();
        AdmissionLimits {
            stripe_count: self.stripe_count,
            batch_count,
            max_active_count,
            completion_time,
            // One long step can double the estimate, and the keys that then seem late may be on time after the next.
            expiry_margin: if has_queue { rotation_time / 2 } else { Duration::ZERO },
            queue_speed: if has_queue { self.estimate_speed() } else { 0.0 },
            queue_margin: self.tick_interval + 2 * rotation_time / (batch_count * self.slice_count) as u32,
        }
    }

    /// The workers of a coded cell must drop the same keys, which only the order of priority ensures.
    fn has_queue(&self) -> bool {
        matches!(self.rotation_size, RotationSize::Blocks(_))
    }

    /// Returns the number of batches, and the keys of each when it is full.
    fn choose_batches(&self) -> (usize, usize) {
        let max_count = self.speed.estimate_key_count(self.max_rotation_time);
        let count_keys = |fraction: f64| self.speed.estimate_key_count(self.reply_timeout.mul_f64(fraction));
        let RotationSize::Blocks(block_key_count) = self.rotation_size else {
            return (1, count_keys(CODED_ROTATION_FRACTION).max(1).next_multiple_of(CHUNK_KEY_COUNT));
        };
        let count_block_keys = |fraction| count_keys(fraction).max(1).next_multiple_of(block_key_count);
        if count_keys(MAX_OVERLAP_FRACTION / 2.0) >= block_key_count {
            return (2, count_block_keys(ROTATION_FRACTION / 2.0));
        }
        // A smaller batch than one vector for each stripe would not end sooner.
        (1, count_block_keys(ROTATION_FRACTION).min(max_count).max(self.stripe_count * CHUNK_KEY_COUNT))
    }

    fn estimate_speed(&self) -> f64 {
        let (_, key_count) = self.choose_batches();
        key_count as f64 / self.speed.estimate_duration(key_count).as_secs_f64()
    }

    fn estimate_step_time(&self, key_count: usize) -> Duration {
        self.completed_speed.estimate_duration(key_count) / self.slice_count as u32
    }

    fn is_stalled(&self) -> bool {
        let expected_time =
            self.estimate_step_time(self.active_count).min(self.max_rotation_time / self.slice_count as u32);
        self.pending_time > 2 * expected_time + STALL_TICK_COUNT * self.tick_interval
    }
}

#[cfg(test)]
mod tests;
