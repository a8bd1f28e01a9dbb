//! Weights and limits in a closed loop, on a model that counts keys and so reaches any speed.

use std::collections::VecDeque;

use blindlist_protocol::{DeploymentSpec, Profile};
use blindlist_runtime::{Random, SeededRandom};

use super::*;

/// The time between two wake-ups of a worker with five links.
const STEP: Duration = Duration::from_millis(20);
const STEPS_PER_SECOND: u32 = 50;
/// A weight takes effect this many steps after it is computed: a tick to the frontend, and a tick back.
const FEEDBACK_DELAY_STEPS: usize = 10;
/// What is left of the reply timeout after a key's link.
const TIMEOUT: Duration = Duration::from_millis(2300);
const MAX_ROTATION_SECONDS: f64 = 1.57;
const SLICE_COUNT: usize = 4;
const BLOCK_KEY_COUNT: usize = 1536;

struct ModelWorker {
    speed: f64,
    /// The cost of each block of keys besides its keys, in keys.
    block_cost: f64,
    load: LoadControl,
    weights: VecDeque<u32>,
    /// The deadline and the count of the keys that arrived together.
    waiting: VecDeque<(Time, usize)>,
    arrival_fraction: f64,
    /// The keys that joined the current batch at each of its last steps.
    cohorts: VecDeque<usize>,
    /// Those of the batch that alternates with it.
    other_cohorts: VecDeque<usize>,
    /// What remains of the current step, in keys.
    remaining_cost: f64,
    shed_count: usize,
    answered_count: usize,
    longest_rotation_seconds: f64,
}

impl ModelWorker {
    fn new(speed: f64, block_cost: f64) -> Self {
        let settings = DeploymentSpec::new(Profile::Fleet, 16_000_000).unwrap().settings;
        Self {
            speed,
            block_cost,
            load: LoadControl::new(&settings, 1, BLOCK_KEY_COUNT),
            weights: [1; FEEDBACK_DELAY_STEPS].into(),
            waiting: VecDeque::new(),
            arrival_fraction: 0.0,
            cohorts: [0; SLICE_COUNT].into(),
            other_cohorts: [0; SLICE_COUNT].into(),
            remaining_cost: 0.0,
            shed_count: 0,
            answered_count: 0,
            longest_rotation_seconds: 0.0,
        }
    }

    fn count_active_keys(&self) -> usize {
        self.cohorts.iter().sum()
    }

    fn compute_cost(&self, key_count: usize) -> f64 {
        key_count as f64 + self.block_cost * key_count.div_ceil(BLOCK_KEY_COUNT) as f64
    }

    /// Returns the most keys per second of any rotation that meets the timeout.
    fn compute_capacity(&self) -> f64 {
        let key_count = (self.speed * MAX_ROTATION_SECONDS - self.block_cost).min(BLOCK_KEY_COUNT as f64);
        self.speed * key_count / (key_count + self.block_cost)
    }

    fn run_step(&mut self, now: Time, arrival_count: f64) {
        self.arrival_fraction = self.arrival_fraction.fract() + arrival_count;
        self.load.record_arrivals(self.arrival_fraction as usize);
        self.waiting.push_back((now + TIMEOUT, self.arrival_fraction as usize));
        self.load.advance_time(now, true);
        self.remaining_cost -= self.speed * STEP.as_secs_f64();
        while self.remaining_cost < 0.0 {
            self.load.record_step(self.count_active_keys());
            self.answered_count += self.cohorts.pop_front().unwrap();
            let (limits, other_count) = (self.load.compute_limits(now), self.other_cohorts.iter().sum::<usize>());
            let is_surplus = limits.batch_count == 1 && other_count > 0 && other_count >= self.count_active_keys();
            self.admit_keys(if is_surplus { AdmissionLimits { max_active_count: 0, ..limits } } else { limits });
            let rotation_cost = self.compute_cost(self.count_active_keys()) + self.compute_cost(other_count);
            self.longest_rotation_seconds = self.longest_rotation_seconds.max(rotation_cost / self.speed);
            if other_count > 0 || (limits.batch_count == 2 && self.waiting.iter().any(|&(_, count)| count > 0)) {
                std::mem::swap(&mut self.cohorts, &mut self.other_cohorts);
                if other_count == 0 {
                    self.cohorts.pop_front();
                    self.admit_keys(limits);
                }
            }
            self.remaining_cost += self.compute_cost(self.count_active_keys().max(1)) / SLICE_COUNT as f64;
        }
        let active_count = self.count_active_keys();
        self.load.update_weight([active_count, active_count + self.other_cohorts.iter().sum::<usize>()]);
        self.weights.pop_front();
        self.weights.push_back(self.load.get_weight(Duration::ZERO));
    }

    fn admit_keys(&mut self, limits: AdmissionLimits) {
        while let Some((_, count)) = self.waiting.pop_front_if(|(deadline, _)| *deadline < limits.completion_time) {
            self.load.record_drops(count);
            self.shed_count += count;
        }
        let free_count = limits.count_free_keys(self.count_active_keys(), SLICE_COUNT);
        let mut admitted_count = 0;
        for (_, waiting_count) in &mut self.waiting {
            let count = (free_count - admitted_count).min(*waiting_count);
            (admitted_count, *waiting_count) = (admitted_count + count, *waiting_count - count);
        }
        self.cohorts.push_back(admitted_count);
    }
}

/// Divides `slot_rate` among `workers` by their weights for `seconds`, after resetting their counts. Returns the shed keys.
fn run_pool(workers: &mut [ModelWorker], now: &mut Time, slot_rate: f64, seconds: u32) -> usize {
    for worker in &mut *workers {
        (worker.shed_count, worker.answered_count, worker.longest_rotation_seconds) = (0, 0, 0.0);
    }
    for _ in 0..STEPS_PER_SECOND * seconds {
        *now += STEP;
        let get_weight = |worker: &ModelWorker| f64::from(worker.weights[0].max(1));
        let total_weight: f64 = workers.iter().map(get_weight).sum();
        for worker in &mut *workers {
            worker.run_step(*now, slot_rate * STEP.as_secs_f64() * get_weight(worker) / total_weight);
        }
    }
    workers.iter().map(|worker| worker.shed_count).sum()
}

/// Calls `check` with pools of three equal workers and one of half their speed, and with the most that each sustains.
fn check_pools(mut check: impl FnMut(&mut [ModelWorker], f64, &str)) {
    for speed in [600.0, 2500.0, 8000.0, 25_000.0] {
        // The measured cost is 55 keys.
        for block_cost in [30.0, 55.0, 150.0] {
            let mut workers = [0.5, 1.0, 1.0, 1.0].map(|factor| ModelWorker::new(factor * speed, block_cost));
            let capacity = workers.iter().map(ModelWorker::compute_capacity).sum();
            check(&mut workers, capacity, &format!("speed={speed} block_cost={block_cost}"));
        }
    }
}

#[test]
fn weights_settle_in_proportion_to_speed_and_shed_nothing_near_the_capacity() {
    check_pools(|workers, capacity, case| {
        let mut now = Time::default();
        run_pool(workers, &mut now, 0.99 * capacity, 20);
        assert_eq!(run_pool(workers, &mut now, 0.99 * capacity, 100), 0, "{case}");
        let [slow, fast] = [0, 1].map(|index| workers[index].answered_count as f64 / workers[index].compute_capacity());
        assert!((0.94..1.06).contains(&(slow / fast)), "{case}: ratio={}", slow / fast);
    });
}

#[test]
fn worker_that_loses_two_fifths_of_its_speed_sheds_nothing_while_the_others_have_room() {
    let mut random = SeededRandom::new(1);
    for speed in [3000.0, 25_000.0] {
        let (mut workers, mut now) = ([(); 10].map(|()| ModelWorker::new(speed, 55.0)), Time::default());
        let slot_rate = 0.99 * 9.6 * workers[0].compute_capacity();
        run_pool(&mut workers, &mut now, slot_rate, 20);
        for _ in 0..20 {
            let index = random.next_below(10) as usize;
            workers[index].speed = 0.6 * speed;
            assert_eq!(
                run_pool(&mut workers, &mut now, slot_rate, 1 + random.next_below(8) as u32),
                0,
                "speed={speed}"
            );
            workers[index].speed = speed;
        }
    }
}

#[test]
fn overloaded_workers_answer_their_capacity_in_rotations_of_the_allowed_time() {
    check_pools(|workers, capacity, case| {
        let mut now = Time::default();
        run_pool(workers, &mut now, 1.5 * capacity, 20);
        run_pool(workers, &mut now, 1.5 * capacity, 100);
        let fraction = workers.iter().map(|worker| worker.answered_count).sum::<usize>() as f64 / 100.0 / capacity;
        let longest_seconds = workers.iter().map(|worker| worker.longest_rotation_seconds).fold(0.0, f64::max);
        assert!(fraction > 0.98 && longest_seconds < 1.65, "{case}: {fraction} in rotations of {longest_seconds} s");
    });
}

#[test]
fn restarted_worker_regains_its_share_within_half_a_minute() {
    check_pools(|workers, capacity, case| {
        let mut now = Time::default();
        run_pool(workers, &mut now, 0.65 * capacity, 30);
        workers[1] = ModelWorker::new(workers[1].speed, workers[1].block_cost);
        assert_eq!(run_pool(workers, &mut now, 0.65 * capacity, 30), 0, "{case}");
        run_pool(workers, &mut now, 0.65 * capacity, 5);
        let ratio = workers[1].answered_count as f64 / workers[2].answered_count as f64;
        assert!((0.9..1.1).contains(&ratio), "{case}: ratio={ratio}");
    });
}

#[test]
fn stalled_step_publishes_no_weight_until_it_ends() {
    let (mut workers, mut now) = ([ModelWorker::new(2500.0, 55.0)], Time::default());
    run_pool(&mut workers, &mut now, 2000.0, 30);
    let weight = workers[0].load.get_weight(Duration::ZERO);
    workers[0].speed = 0.0;
    for _ in 0..30 {
        now += STEP;
        workers[0].run_step(now, 0.0);
    }
    assert_eq!((workers[0].load.get_weight(Duration::ZERO), workers[0].load.get_speed()), (0, 0));
    workers[0].speed = 2500.0;
    run_pool(&mut workers, &mut now, 2000.0, 1);
    assert!(workers[0].load.get_weight(Duration::ZERO) > 0);
    run_pool(&mut workers, &mut now, 2000.0, 14);
    assert!(workers[0].load.get_weight(Duration::ZERO).abs_diff(weight) < weight / 10);
}
