//! The division of keys among healthy workers, up to and past their capacity.

use blindlist_protocol::{Operator, Role};
use blindlist_runtime::simulation::Crash;

use super::{Pool, PoolParameters, TICK};
use crate::request_flood::{Misbehavior, start_sessions};

/// The fraction of its speed that a worker sustains: its longest rotation is 1.57 s, of which 0.1 s are fixed.
const CAPACITY_FRACTION: f64 = 0.936;

#[test]
fn unequal_workers_scan_each_key_once_in_proportion_to_their_speed() {
    const SPEEDS: [f64; 4] = [900.0, 600.0, 600.0, 450.0];
    let mut pool = Pool::start(PoolParameters::new(&SPEEDS, 0.88), 1);
    pool.run_for(TICK);
    let before = pool.list_worker_reports();
    let outcomes = pool.measure_outcomes(|pool| {
        pool.run_for(TICK);
        pool.cluster.publish_version();
        pool.run_for(3 * TICK);
    });
    assert_eq!((outcomes.failed_count, pool.count_repeated_keys()), (0, 0));
    for ((after, before), speed) in pool.list_worker_reports().iter().zip(before).zip(SPEEDS) {
        let share = (after.keys.evaluated - before.keys.evaluated) as f64 / outcomes.on_time_count as f64;
        let ratio = share * SPEEDS.iter().sum::<f64>() / speed;
        assert!((0.93..1.07).contains(&ratio), "the worker of speed {speed} scanned {ratio} times its share");
    }
}

/// The remaining group exceeds its own leases. In proportion to its speed, one worker would get more than its link carries.
#[test]
fn links_to_unequal_workers_carry_the_clients_of_a_dead_group() {
    let mut pool = Pool::start_with_unequal_speeds(2, 6);
    for index in 0..2 {
        pool.cluster.world.crash_host(pool.cluster.get_host(Operator::A, Role::Frontend, index), Crash::Kill);
    }
    pool.run_for(5 * TICK);
    let outcomes = pool.run_for(3 * TICK);
    assert!(outcomes.failed_count * 100 <= outcomes.on_time_count, "{outcomes:?}");
}

/// Independent shedding at the two operators would verify 67% of the capacity.
#[test]
fn clients_verify_nine_tenths_of_the_capacity_at_one_and_a_half_times_that_load() {
    const SPEEDS: [f64; 3] = [600.0; 3];
    let mut pool = Pool::start(PoolParameters::new(&SPEEDS, 1.5 * CAPACITY_FRACTION), 2);
    // Keys move only while the load rises, until every worker is behind.
    let repeated_count = pool.count_repeated_keys();
    assert!(repeated_count <= 200, "repeated_count={repeated_count}");
    let outcomes = pool.run_for(3 * TICK);
    let capacity = CAPACITY_FRACTION * SPEEDS.iter().sum::<f64>() * 3.0 * TICK.as_secs_f64();
    assert!(outcomes.on_time_count as f64 >= 0.9 * capacity, "{outcomes:?} with capacity {capacity}");
    assert_eq!((outcomes.invalid_count, pool.count_repeated_keys()), (0, repeated_count));
}

#[test]
fn overloaded_links_to_the_last_worker_carry_the_same_slots_at_both_operators() {
    let mut pool = Pool::start(PoolParameters::new(&[2000.0; 5], 0.1), 3);
    for (operator, worker_index) in Operator::BOTH.into_iter().flat_map(|side| (1..5).map(move |index| (side, index))) {
        pool.cluster.world.crash_host(pool.cluster.get_host(operator, Role::Worker, worker_index), Crash::Kill);
    }
    pool.run_for(2 * TICK);
    let deployment = &pool.cluster.deployment;
    let (link_profile, settings) =
        (&deployment.trust.generation.get_unverified().create_link_profile(), &deployment.topologies[0].settings);
    let capacity = (settings.get_link_slot_count(link_profile) * settings.get_phase_count(link_profile) * 3) as u64;
    let outcomes = pool.run_for(3 * TICK);
    assert!(
        outcomes.failed_count > capacity / 2 && outcomes.on_time_count >= capacity * 9 / 10,
        "{outcomes:?} of {capacity}"
    );
}

/// If the sessions' slots all came first, a third of the other clients' slots would be on time, and not two thirds.
#[test]
fn chosen_priority_gains_under_a_sixth_of_the_slots_at_one_and_a_half_times_the_capacity() {
    // Half of these clients are under the 256 leases that one address may hold.
    let mut pool = Pool::start(
        PoolParameters { slots_per_client: 7, ..PoolParameters::new(&[200.0; 3], 1.5 * CAPACITY_FRACTION) },
        4,
    );
    let session_count = pool.cluster.clients.len() / 2;
    for (host, _) in pool.cluster.clients.split_off(session_count) {
        pool.cluster.world.crash_host(host, Crash::Kill);
    }
    pool.run_for(5 * TICK);
    start_sessions(&mut pool.cluster, Misbehavior::ChosenPriority, session_count as u32, 2);
    pool.run_for(3 * TICK);
    let outcomes = pool.run_for(3 * TICK);
    let on_time_share = outcomes.on_time_count as f64 / (outcomes.on_time_count + outcomes.failed_count) as f64;
    assert!((0.58..0.72).contains(&on_time_share), "on_time_share={on_time_share}");
}

/// Without a common ticket the two members forward different slots, whose answers share each worker's links.
#[test]
fn slots_of_ever_new_sessions_displace_no_answer_of_a_nearly_full_group() {
    let mut pool =
        Pool::start(PoolParameters { slots_per_client: 2, ..PoolParameters::new(&[900.0, 300.0, 300.0], 0.3) }, 5);
    for (host, _) in pool.cluster.clients.split_off(pool.cluster.clients.len() * 4 / 5) {
        pool.cluster.world.crash_host(host, Crash::Kill);
    }
    pool.run_for(5 * TICK);
    start_sessions(&mut pool.cluster, Misbehavior::NewSessions, 80, 2);
    let outcomes = pool.run_for(3 * TICK);
    assert!(outcomes.failed_count == 0 && outcomes.on_time_count > 4000, "{outcomes:?}");
}

/// Consecutive priorities are evenly spaced, so a common threshold costs all clients nearly the same number of slots.
#[test]
fn overloaded_links_cost_every_client_the_same_share_of_its_slots() {
    let parameters = PoolParameters { stripe_count: 4, ..PoolParameters::new(&[20_000.0; 3], 0.0125) };
    let mut pool =
        Pool::start(PoolParameters { group_count: 2, slots_per_client: 1, fixed_seconds: 0.01, ..parameters }, 7);
    for (role, index) in [(Role::Frontend, 0), (Role::Frontend, 1), (Role::Worker, 1)] {
        pool.cluster.world.crash_host(pool.cluster.get_host(Operator::A, role, index), Crash::Kill);
    }
    pool.run_for(6 * TICK);
    let count_refusals = |pool: &Pool| {
        Vec::from_iter((0..pool.cluster.clients.len()).map(|index| pool.cluster.get_client_status(index).slots.refused))
    };
    let before = count_refusals(&pool);
    pool.run_for(24 * TICK);
    let mut counts = Vec::from_iter(count_refusals(&pool).iter().zip(before).map(|(after, before)| after - before));
    counts.sort_unstable();
    let (low, high) = (counts[counts.len() / 6], counts[counts.len() * 5 / 6]);
    assert!(low >= 2 && high - low <= 2, "two thirds of the clients lost {low} to {high} of 24 slots");
}
