//! One of four workers loses a part of its speed for some seconds, while the pool as a whole has enough.

use blindlist_protocol::{Operator, Role};
use blindlist_runtime::simulation::Crash;

use super::{Pool, PoolParameters, TICK};
use crate::cluster::SECOND;

const SPEED: f64 = 1500.0;
const FIXED_SECONDS: f64 = 0.05;

fn start_pool(load: f64, seed: u64) -> Pool {
    let parameters = PoolParameters::new(&[SPEED; 4], load);
    Pool::start(PoolParameters { fixed_seconds: FIXED_SECONDS, stripe_count: 4, ..parameters }, seed)
}

/// Runs for 4 s in which each step of a worker takes `divisor` times as long.
fn slow_down_worker(pool: &mut Pool, worker_index: usize, divisor: f64) {
    pool.parameters.fixed_seconds = FIXED_SECONDS * divisor;
    pool.set_speed(Operator::A, worker_index, SPEED / divisor);
    pool.run_for(4 * SECOND);
    pool.parameters.fixed_seconds = FIXED_SECONDS;
    pool.set_speed(Operator::A, worker_index, SPEED);
}

fn count_evaluated_keys(pool: &Pool) -> u64 {
    pool.list_worker_reports().iter().map(|report| report.keys.evaluated).sum()
}

fn assert_slowdowns_are_hidden(load: f64, divisors: &[f64], seed: u64) {
    let mut pool = start_pool(load, seed);
    let previous_count = count_evaluated_keys(&pool);
    let outcomes = pool.measure_outcomes(|pool| {
        for (worker_index, &divisor) in divisors.iter().enumerate() {
            slow_down_worker(pool, worker_index, divisor);
            pool.run_for(TICK);
        }
    });
    let keys_per_slot = (count_evaluated_keys(&pool) - previous_count) as f64 / outcomes.on_time_count as f64;
    assert!(outcomes.failed_count == 0 && keys_per_slot < 1.04, "{outcomes:?} keys_per_slot={keys_per_slot}");
}

#[test]
fn worker_with_a_half_a_third_or_a_quarter_of_its_speed_costs_no_slot_at_70_percent() {
    assert_slowdowns_are_hidden(0.7, &[2.0, 3.0, 4.0], 1);
}

#[test]
fn worker_with_a_half_or_a_third_of_its_speed_costs_no_slot_at_80_percent() {
    assert_slowdowns_are_hidden(0.8, &[2.0, 3.0], 2);
}

/// It is always behind, but its steps are too short to count as stalls.
#[test]
fn worker_whose_shortest_rotation_exceeds_the_timeout_is_left_out() {
    let mut pool = start_pool(0.2, 4);
    pool.parameters.fixed_seconds = 3.5;
    pool.set_speed(Operator::A, 0, SPEED);
    pool.run_for(4 * TICK);
    let outcomes = pool.run_for(4 * TICK);
    assert_eq!(outcomes.failed_count, 0, "{outcomes:?}");
    assert_eq!(pool.cluster.get_frontend_report(Operator::A, 0).unusable_workers, [0]);
}

/// The links of two workers carry 80% of the keys, so a third that stalls must keep the rest.
#[test]
fn short_stalls_beside_a_dead_worker_cost_no_slot() {
    let mut pool =
        Pool::start(PoolParameters { link_room_percent: 110, ..PoolParameters::new(&[20_000.0; 4], 0.02) }, 3);
    pool.cluster.world.crash_host(pool.cluster.get_host(Operator::A, Role::Worker, 0), Crash::Kill);
    pool.run_for(TICK);
    let outcomes = pool.measure_outcomes(|pool| {
        for _ in 0..8 {
            pool.cluster.world.set_stalled_executor(pool.get_worker(1), Some(super::SCAN_EXECUTOR_INDEX));
            pool.run_for(SECOND);
            pool.cluster.world.set_stalled_executor(pool.get_worker(1), None);
            pool.run_for(SECOND / 2);
        }
        pool.run_for(TICK);
    });
    assert_eq!(outcomes.failed_count, 0, "{outcomes:?}");
}
