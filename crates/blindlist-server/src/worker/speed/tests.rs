//! The estimate in a closed loop with weights and admission, on a fluid model that reaches any speed.

use std::collections::VecDeque;

use super::*;

const TICK: Duration = Duration::from_millis(100);
const MAX_ROTATION_TIME: Duration = Duration::from_millis(1570);
const SLICE_COUNT: usize = 4;

struct ModelWorker {
    speed: f64,
    fixed_seconds: f64,
    estimate: SpeedEstimate,
    waiting_count: f64,
    /// The keys that joined at each of the last steps.
    cohorts: VecDeque<f64>,
    /// What remains of the current step.
    remaining_seconds: f64,
    shed_count: f64,
    answered_count: f64,
    longest_rotation_seconds: f64,
}

impl ModelWorker {
    fn new(speed: f64, fixed_seconds: f64) -> Self {
        Self {
            speed,
            fixed_seconds,
            estimate: SpeedEstimate::new(TICK, MAX_ROTATION_TIME, SLICE_COUNT),
            waiting_count: 0.0,
            cohorts: [0.0; SLICE_COUNT].into(),
            remaining_seconds: 0.0,
            shed_count: 0.0,
            answered_count: 0.0,
            longest_rotation_seconds: 0.0,
        }
    }

    fn count_active_keys(&self) -> f64 {
        self.cohorts.iter().sum()
    }

    fn run_tick(&mut self, now: Time, arrival_count: f64) {
        self.estimate.record_tick(now, true);
        self.waiting_count += arrival_count;
        self.remaining_seconds -= TICK.as_secs_f64();
        while self.remaining_seconds < 0.0 {
            self.estimate.record_step(self.count_active_keys() as usize);
            self.answered_count += self.cohorts.pop_front().unwrap();
            let limit = self.estimate.estimate_key_count(MAX_ROTATION_TIME) as f64;
            let count = (limit - self.count_active_keys()).clamp(0.0, 1.25 * limit / SLICE_COUNT as f64);
            self.cohorts.push_back(count.min(self.waiting_count));
            // A key that has waited for more than one step would be late.
            let remaining_count = (self.waiting_count - count).max(0.0);
            self.waiting_count = remaining_count.min(count);
            self.shed_count += remaining_count - self.waiting_count;
            let rotation_seconds = self.fixed_seconds + self.count_active_keys() / self.speed;
            self.longest_rotation_seconds = self.longest_rotation_seconds.max(rotation_seconds);
            self.remaining_seconds += rotation_seconds / SLICE_COUNT as f64;
        }
    }
}

/// Divides `slot_rate` among `workers` by their published speeds for `seconds`, after resetting their counts.
fn run_pool(workers: &mut [ModelWorker], now: &mut Time, slot_rate: f64, seconds: u32) {
    for worker in &mut *workers {
        (worker.shed_count, worker.answered_count, worker.longest_rotation_seconds) = (0.0, 0.0, 0.0);
    }
    for _ in 0..10 * seconds {
        *now += TICK;
        let get_weight = |worker: &ModelWorker| f64::from(worker.estimate.published_speed.max(1));
        let total_weight: f64 = workers.iter().map(get_weight).sum();
        for worker in &mut *workers {
            worker.run_tick(*now, slot_rate * TICK.as_secs_f64() * get_weight(worker) / total_weight);
        }
    }
}

/// Calls `check` with pools of three equal workers and one of half their speed, and with the most that each sustains.
fn check_pools(check: impl Fn(&mut [ModelWorker], f64, &str)) {
    for speed in [600.0, 2500.0, 8000.0, 25_000.0] {
        for fixed_seconds in [0.05, 0.1, 0.15] {
            let mut workers = [0.5, 1.0, 1.0, 1.0].map(|factor| ModelWorker::new(factor * speed, fixed_seconds));
            let capacity = 3.5 * speed * (1.0 - fixed_seconds / MAX_ROTATION_TIME.as_secs_f64());
            check(&mut workers, capacity, &format!("speed={speed} fixed_seconds={fixed_seconds}"));
        }
    }
}

#[test]
fn weights_settle_in_proportion_to_speed_and_shed_nothing_near_the_capacity() {
    check_pools(|workers, capacity, case| {
        let mut now = Time::default();
        run_pool(workers, &mut now, 0.96 * capacity, 20);
        run_pool(workers, &mut now, 0.96 * capacity, 100);
        assert_eq!(workers.iter().map(|worker| worker.shed_count).sum::<f64>(), 0.0, "{case}");
        let ratio = workers[0].answered_count / workers[1].answered_count;
        assert!((0.47..0.53).contains(&ratio), "{case}: ratio={ratio}");
    });
}

#[test]
fn overloaded_workers_answer_their_capacity_in_rotations_of_the_allowed_time() {
    check_pools(|workers, capacity, case| {
        let mut now = Time::default();
        run_pool(workers, &mut now, 1.5 * capacity, 20);
        run_pool(workers, &mut now, 1.5 * capacity, 100);
        let fraction = workers.iter().map(|worker| worker.answered_count).sum::<f64>() / 100.0 / capacity;
        let longest_seconds = workers.iter().map(|worker| worker.longest_rotation_seconds).fold(0.0, f64::max);
        assert!(fraction > 0.98 && longest_seconds < 1.65, "{case}: {fraction} in rotations of {longest_seconds} s");
    });
}

#[test]
fn restarted_worker_regains_its_share_within_half_a_minute() {
    check_pools(|workers, capacity, case| {
        let mut now = Time::default();
        run_pool(workers, &mut now, 0.65 * capacity, 30);
        workers[1] = ModelWorker::new(workers[1].speed, workers[1].fixed_seconds);
        run_pool(workers, &mut now, 0.65 * capacity, 30);
        assert_eq!(workers.iter().map(|worker| worker.shed_count).sum::<f64>(), 0.0, "{case}");
        run_pool(workers, &mut now, 0.65 * capacity, 5);
        let ratio = workers[1].answered_count / workers[2].answered_count;
        assert!((0.9..1.1).contains(&ratio), "{case}: ratio={ratio}");
    });
}

#[test]
fn stalled_step_publishes_no_speed_until_it_ends() {
    let (mut workers, mut now) = ([ModelWorker::new(2500.0, 0.1)], Time::default());
    run_pool(&mut workers, &mut now, 2000.0, 30);
    let [ModelWorker { estimate, .. }] = &mut workers;
    let speed = estimate.get_published_speed(1000);
    for _ in 0..6 {
        now += TICK;
        estimate.record_tick(now, true);
    }
    assert_eq!(estimate.get_published_speed(1000), 0);
    estimate.record_step(1000);
    assert!(estimate.get_published_speed(1000) > 0);
    run_pool(&mut workers, &mut now, 2000.0, 15);
    assert!(workers[0].estimate.get_published_speed(1000).abs_diff(speed) < speed / 10);
}
