//! Workers that fail, stall, lose datagrams or return wrong data.

use std::cell::Cell;
use std::rc::Rc;

use blindlist_protocol::{Operator, Role};
use blindlist_runtime::simulation::{Crash, NetworkConditions};
use blindlist_server::Worker;

use super::{Pool, PoolParameters, TICK};
use crate::cluster::SECOND;

/// Starts ten workers at 80% of their summed speeds, and asserts that 99.9% of slots are on time while `run` runs.
fn assert_fault_is_hidden(seed: u64, run: impl FnOnce(&mut Pool)) -> Pool {
    let mut pool = Pool::start(PoolParameters::new(&[200.0; 10], 0.8), seed);
    pool.run_for(TICK);
    assert_eq!(pool.count_repeated_keys(), 0);
    let outcomes = pool.measure_outcomes(|pool| {
        run(pool);
        pool.run_for(2 * TICK);
    });
    assert!(outcomes.failed_count * 1000 <= outcomes.on_time_count, "{outcomes:?}");
    pool
}

fn assert_is_replaced(pool: &mut Pool, worker_index: usize) {
    assert!(pool.count_repeated_keys() > 0);
    assert_eq!(pool.cluster.get_frontend_report(Operator::A, 0).unusable_workers, [worker_index]);
}

#[test]
fn keys_of_a_killed_worker_go_to_others() {
    let mut pool = assert_fault_is_hidden(1, |pool| pool.cluster.world.crash_host(pool.get_worker(0), Crash::Kill));
    assert_is_replaced(&mut pool, 0);
}

#[test]
fn keys_of_a_worker_that_restarts_before_it_counts_as_silent_are_repeated() {
    let mut pool = Pool::start(PoolParameters::new(&[200.0; 4], 0.4), 8);
    let outcomes = pool.measure_outcomes(|pool| {
        for worker_index in (0..4).cycle().take(12) {
            pool.cluster.world.restart_host(pool.get_worker(worker_index), Crash::Kill);
            pool.run_for(TICK + SECOND / 30);
        }
        pool.run_for(TICK);
    });
    assert_eq!(outcomes.failed_count, 0, "{outcomes:?}");
}

#[test]
fn keys_of_a_worker_that_receives_nothing_go_to_others() {
    let mut pool = assert_fault_is_hidden(2, |pool| {
        let frontends = [0, 1].map(|index| pool.cluster.get_host(Operator::A, Role::Frontend, index));
        pool.cluster.world.partition_one_way(&frontends, &[pool.get_worker(1)]);
    });
    assert_is_replaced(&mut pool, 1);
}

#[test]
fn keys_of_a_worker_whose_scan_hangs_go_to_others() {
    let mut pool = assert_fault_is_hidden(3, |pool| pool.set_speed(Operator::A, 2, 0.1));
    assert_is_replaced(&mut pool, 2);
}

#[test]
fn worker_whose_answers_arrive_late_is_left_out_until_they_are_on_time() {
    let mut pool = Pool::start(PoolParameters::new(&[200.0; 3], 0.1), 10);
    for (delay, expected) in [(3 * SECOND, vec![0]), (SECOND / 1000, vec![])] {
        let conditions = NetworkConditions { delay: delay..=delay, ..NetworkConditions::default() };
        pool.cluster.world.set_host_conditions(pool.get_worker(0), conditions);
        pool.run_for(3 * TICK);
        assert_eq!(pool.run_for(3 * TICK).failed_count, 0, "delay={delay:?}");
        assert_eq!(pool.cluster.get_frontend_report(Operator::A, 0).unusable_workers, expected);
    }
}

#[test]
fn worker_that_pauses_for_200_ms_in_every_second_or_for_5_s_is_hidden() {
    let mut pool = assert_fault_is_hidden(4, |pool| {
        for (pause, gap) in [(SECOND / 5, SECOND * 4 / 5); 10].into_iter().chain([(5 * SECOND, SECOND)]) {
            pool.cluster.world.pause_host(pool.get_worker(3));
            pool.run_for(pause);
            pool.cluster.world.resume_host(pool.get_worker(3));
            pool.run_for(gap);
        }
    });
    assert_eq!(pool.cluster.get_frontend_report(Operator::A, 0).unusable_workers, []);
}

#[test]
fn worker_with_a_flipped_bit_is_left_out_within_a_minute_and_returns_when_healed() {
    let mut pool = Pool::start(PoolParameters::new(&[600.0; 7], 0.01), 5);
    let list_excluded =
        |pool: &mut Pool| [0, 1].map(|index| pool.cluster.get_frontend_report(Operator::A, index).excluded_workers);
    // The worker has just verified that row, so its own check takes four minutes to return to it.
    let worker = pool.get_worker(4);
    pool.cluster.world.restart_host(worker, Crash::Kill);
    pool.run_for(2 * SECOND);
    pool.cluster.world.with_node(worker, |worker: &mut Worker, _| worker.flip_table_bit());
    pool.run_for(30 * SECOND);
    assert_eq!(list_excluded(&mut pool), [[4], [4]]);
    pool.run_for(TICK);
    // Its probes keep it out for longer than one exclusion lasts.
    assert_eq!(pool.run_for(70 * SECOND).failed_count, 0);
    assert_eq!(list_excluded(&mut pool), [[4], [4]]);
    assert!(pool.cluster.world.run_until(140 * SECOND, |world| {
        world.with_node(worker, |worker: &mut Worker, now| worker.get_status(now).table_mismatch_count) == Some(1)
    }));
    assert_eq!(pool.run_for(65 * SECOND).failed_count, 0);
    assert_eq!(list_excluded(&mut pool), [[], []]);
}

/// A share is larger than a datagram here, so a datagram holds the end of one and the start of the next.
#[test]
fn lost_datagram_of_a_worker_costs_no_slot_or_its_two_if_a_member_is_down() {
    const LOSS_COUNT: u64 = 10;
    let mut pool = Pool::start(PoolParameters { datagram_size: 1200, ..PoolParameters::new(&[600.0; 3], 0.2) }, 6);
    let [frontend, partner] = [0, 1].map(|index| pool.cluster.get_host(Operator::A, Role::Frontend, index));
    let (worker, remaining_count) = (pool.get_worker(0), Rc::new(Cell::new(0_u64)));
    let shared_count = Rc::clone(&remaining_count);
    pool.cluster.world.set_drop_filter(move |sent, receiver, datagram_index| {
        let is_dropped = (sent.host, receiver, datagram_index) == (worker, frontend, 1) && shared_count.get() > 0;
        shared_count.set(shared_count.get() - u64::from(is_dropped));
        is_dropped
    });
    pool.run_for(TICK);
    remaining_count.set(LOSS_COUNT);
    assert_eq!(pool.run_for(2 * TICK).failed_count, 0);
    pool.cluster.world.crash_host(partner, Crash::Kill);
    remaining_count.set(LOSS_COUNT);
    let outcomes = pool.run_for(3 * TICK);
    assert!((1..=2 * LOSS_COUNT).contains(&outcomes.failed_count), "{outcomes:?}");
}

/// If the keys of all stalled workers went to the first that recovers, its link would lose nearly all of them.
#[test]
fn stall_of_every_worker_at_once_costs_under_a_third_of_the_slots_in_it() {
    let mut pool = Pool::start(PoolParameters::new(&[200.0; 10], 0.8), 7);
    pool.run_for(TICK);
    let outcomes = pool.measure_outcomes(|pool| {
        for worker_index in 0..10 {
            let duration = SECOND * (60 + 3 * worker_index as u32) / 100;
            pool.cluster.world.set_job_duration(pool.get_worker(worker_index), duration..=duration);
        }
        pool.run_for(SECOND / 4);
        (0..10).for_each(|worker_index| pool.set_speed(Operator::A, worker_index, 200.0));
        pool.run_for(2 * TICK);
    });
    assert!((outcomes.failed_count as f64) < 0.75 * pool.parameters.slot_rate / 3.0, "{outcomes:?}");
}

#[test]
fn frontend_reports_a_pool_that_receives_nothing_but_not_a_short_common_stall() {
    let mut pool = Pool::start(PoolParameters::new(&[200.0; 3], 0.1), 9);
    let frontend = pool.cluster.get_host(Operator::A, Role::Frontend, 0);
    let workers = [0, 1, 2].map(|index| pool.get_worker(index));
    for (worker_count, step_count, expected) in [(3, 8, true), (2, 50, true), (3, 50, false)] {
        pool.cluster.world.partition_one_way(&[frontend], &workers[..worker_count]);
        let is_always_answering = (0..step_count).all(|_| {
            pool.run_for(SECOND / 10);
            pool.cluster.get_frontend_report(Operator::A, 0).has_answering_workers
        });
        assert_eq!(is_always_answering, expected, "worker_count={worker_count} step_count={step_count}");
        pool.cluster.world.heal_partitions();
        pool.run_for(2 * SECOND);
        assert!(pool.cluster.get_frontend_report(Operator::A, 0).has_answering_workers);
    }
}

#[test]
fn worker_without_the_version_in_use_overloads_no_link() {
    let mut pool = Pool::start_with_unequal_speeds(1, 11);
    let stores = pool.cluster.list_hosts(Operator::A, Role::Store);
    pool.cluster.world.partition_both_ways(&stores, &[pool.get_worker(1)]);
    pool.cluster.publish_version();
    let outcomes = pool.run_for(6 * TICK);
    assert_eq!(pool.cluster.get_frontend_report(Operator::A, 0).oldest_used_version, Some(2));
    assert_eq!(outcomes.failed_count, 0, "{outcomes:?}");
}

#[test]
fn member_that_resumes_from_a_long_pause_costs_no_slot() {
    let mut pool = Pool::start(PoolParameters::new(&[240.0; 3], 0.83), 12);
    let frontend = pool.cluster.get_host(Operator::A, Role::Frontend, 0);
    pool.cluster.world.pause_host(frontend);
    pool.run_for(6 * TICK);
    pool.cluster.world.resume_host(frontend);
    let outcomes = pool.run_for(4 * TICK);
    assert_eq!(outcomes.failed_count, 0, "{outcomes:?}");
}
