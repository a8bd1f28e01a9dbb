//! Full tables in lanes that need up to one and a half freshness bounds for them. No test allows a refusal.

use std::ops::ControlFlow;
use std::sync::Mutex;

use blindlist_protocol::{Operator, Role};
use blindlist_sim::QueuedUpdate::{Changes, Resize};
use blindlist_sim::{
    DiskFault, FIRST_TRANSFER_SEED, Fault, Parameters, QueuedUpdate, Simulation, Violation, run_seed, run_seeds,
};

use crate::{SECOND, TestResult, crash_hosts, sum_slot_counters};

/// The ratio of a pool of 16 million records with the lanes that 0.3.0 planned.
const NARROW_RATIO: f64 = 1.5;

fn start_pool(seed: u64, transfer_ratio: f64) -> Result<Simulation, Violation> {
    Simulation::start_with_full_table(seed, Parameters::for_transfers(4, false, transfer_ratio))
}

fn count_refused_slots(simulation: &Simulation) -> u64 {
    sum_slot_counters(simulation, |slots| slots.refused)
}

fn list_served_numbers(simulation: &Simulation) -> Vec<u64> {
    let frontend = simulation.cluster().list_nodes(Operator::A, Role::Frontend)[0];
    simulation.cluster().get_frontend_status(frontend).unwrap().versions.iter().map(|version| version.number).collect()
}

fn start_resize(simulation: &mut Simulation) -> TestResult {
    let store = simulation.cluster().list_nodes(Operator::A, Role::Store)[2];
    simulation.queue_update(Resize(12_000));
    simulation.wait_until("staged resize", 30 * SECOND, |simulation| {
        simulation.cluster().get_store_status(store).unwrap().is_waiting_for_workers
    })
}

fn wait_for_updates(simulation: &mut Simulation) -> TestResult {
    simulation.wait_until("outcome", 4 * simulation.get_transfer_time(), |simulation| !simulation.has_queued_updates())
}

fn check_updates_cost_no_slot(parameters: Parameters, updates: &[QueuedUpdate]) -> TestResult {
    let mut simulation = Simulation::start_with_full_table(1, parameters)?;
    // The clients leave the first table.
    simulation.run_for(30 * SECOND)?;
    let expected = count_refused_slots(&simulation);
    simulation.run_updates(updates)?;
    simulation.finish()?;
    assert_eq!(count_refused_slots(&simulation), expected, "{updates:?}");
    Ok(())
}

#[test]
fn resize_behind_updates_that_the_workers_still_fetch_costs_no_slot() -> TestResult {
    let parameters = Parameters::for_transfers(4, false, NARROW_RATIO);
    check_updates_cost_no_slot(parameters.clone(), &[Changes(450), Resize(12_000)])?;
    check_updates_cost_no_slot(parameters, &[Changes(200), Changes(200), Resize(12_000)])
}

/// The XOR patches of these updates take twice the timeout.
#[test]
fn large_updates_in_a_row_reach_a_pool_in_about_the_time_of_their_deltas() -> TestResult {
    let mut simulation = Simulation::start_with_full_table(10, Parameters::for_transfers(4, true, NARROW_RATIO))?;
    simulation.run_for(30 * SECOND)?;
    let workers = simulation.cluster().list_nodes(Operator::A, Role::Worker);
    for _ in 0..3 {
        simulation.run_updates(&[Changes(200)])?;
        let number = simulation.get_saved_version();
        simulation.wait_until("version on all workers", simulation.get_transfer_time() / 40, |simulation| {
            let get_status = |&host: &usize| simulation.cluster().get_worker_status(host).unwrap();
            workers.iter().map(get_status).all(|status| status.held_versions.last() >= Some(&number))
        })?;
    }
    simulation.finish()
}

#[test]
fn resize_that_is_saved_at_once_evicts_no_table_in_use() -> TestResult {
    let mut parameters = Parameters::for_transfers(4, false, 3.0);
    parameters.spec.generation.freshness_ms *= 30;
    (parameters.client_count, parameters.spec.settings.leases_per_group) = (20, 60);
    check_updates_cost_no_slot(parameters, &[Changes(450), Changes(1), Resize(12_000)])
}

#[test]
fn stores_that_restart_during_a_resize_cost_no_slot() -> TestResult {
    for (dead_count, restarted_count) in [(1, 1), (0, 2), (0, 3)] {
        let mut simulation = start_pool(2, NARROW_RATIO)?;
        let expected = count_refused_slots(&simulation);
        start_resize(&mut simulation)?;
        let stores = simulation.cluster().list_nodes(Operator::A, Role::Store);
        simulation.start_fault(crash_hosts(&stores[..dead_count], DiskFault::Current));
        simulation.run_with_fault(crash_hosts(&stores[dead_count..][..restarted_count], DiskFault::Current), SECOND)?;
        wait_for_updates(&mut simulation)?;
        assert_eq!(simulation.cluster().get_store_status(stores[2]).unwrap().replica.max_records, 12_000);
        simulation.finish()?;
        assert_eq!(count_refused_slots(&simulation), expected, "dead_count={dead_count}");
    }
    Ok(())
}

#[test]
fn empty_worker_gets_its_table_while_a_version_arrives_in_every_tick() -> TestResult {
    for worker_count in [0, 3] {
        let parameters = Parameters::for_transfers(worker_count, false, NARROW_RATIO);
        let mut simulation = Simulation::start_with_full_table(3, parameters)?;
        let number = simulation.get_saved_version();
        simulation.check_refill(Operator::A)?;
        let version_count = simulation.get_saved_version() - number;
        assert!(version_count > 16, "worker_count={worker_count} version_count={version_count}");
    }
    Ok(())
}

#[test]
fn half_of_a_pool_does_not_get_all_clients() -> TestResult {
    let mut simulation = start_pool(4, 0.5)?;
    // The workers save their table within 45 s.
    simulation.run_for(50 * SECOND)?;
    let (workers, number) =
        (simulation.cluster().list_nodes(Operator::A, Role::Worker), simulation.get_saved_version());
    start_resize(&mut simulation)?;
    simulation.run_for(simulation.get_transfer_time() / 2)?;
    // A restart loses the download.
    for &worker in &workers[..2] {
        simulation.run_with_fault(crash_hosts(&[worker], DiskFault::Current), SECOND)?;
        simulation.run_for(3 * SECOND)?;
    }
    simulation
        .wait_until("listing", 100 * SECOND, |simulation| list_served_numbers(simulation).last() > Some(&number))?;
    let holds_table =
        |&&host: &&usize| simulation.cluster().get_worker_status(host).unwrap().held_versions.last() > Some(&number);
    assert!(workers.iter().filter(holds_table).count() >= 3);
    Ok(())
}

#[test]
fn two_workers_of_five_without_updates_keep_no_client_on_a_retiring_version() -> TestResult {
    let mut simulation = Simulation::start_with_full_table(8, Parameters::for_transfers(5, false, 0.3))?;
    simulation.run_for(30 * SECOND)?;
    let [workers, stores] = [Role::Worker, Role::Store].map(|role| simulation.cluster().list_nodes(Operator::A, role));
    let expected = count_refused_slots(&simulation);
    simulation.start_fault(Fault::Partition(workers[..2].to_vec(), stores));
    for _ in 0..12 {
        simulation.run_updates(&[Changes(1)])?;
        simulation.run_for(2 * SECOND)?;
    }
    assert_eq!(count_refused_slots(&simulation), expected);
    Ok(())
}

#[test]
fn workers_that_return_with_a_replaced_table_do_not_delay_a_renewal_beyond_the_leases() -> TestResult {
    let mut simulation = Simulation::start_with_full_table(9, Parameters::for_transfers(5, false, NARROW_RATIO))?;
    simulation.run_for(50 * SECOND)?;
    let workers = simulation.cluster().list_nodes(Operator::B, Role::Worker);
    let fault = simulation.start_fault(crash_hosts(&workers[..2], DiskFault::Current));
    simulation.run_updates(&[Resize(12_000)])?;
    simulation.end_fault(fault);
    simulation.run_for(5 * SECOND)?;
    let stores = simulation.cluster().list_nodes(Operator::A, Role::Store);
    simulation.run_with_fault(crash_hosts(&stores, DiskFault::Current), SECOND)?;
    simulation.run_for(75 * SECOND)?;
    simulation.finish()
}

#[test]
fn version_in_use_stays_until_its_clients_have_followed() -> TestResult {
    let mut simulation = start_pool(5, NARROW_RATIO)?;
    simulation.run_for(15 * SECOND)?;
    let number = simulation.get_saved_version();
    [Changes(480)].into_iter().chain([Changes(1); 8]).for_each(|update| simulation.queue_update(update));
    simulation
        .wait_until("listing", 60 * SECOND, |simulation| list_served_numbers(simulation).last() > Some(&number))?;
    let listing_time = simulation.cluster().get_time();
    simulation.wait_until("retirement", 60 * SECOND, |simulation| simulation.get_saved_version() >= number + 8)?;
    // The wait ends a tick early if no slot has named the version for a lease timeout.
    let actual = simulation.cluster().get_time() - listing_time;
    assert!(actual >= simulation.cluster().link_profile().get_lease_timeout(), "{actual:?}");
    Ok(())
}

#[test]
fn worker_that_restarts_after_a_resize_does_not_wait_for_the_replaced_table() -> TestResult {
    let mut parameters = Parameters::for_transfers(4, false, NARROW_RATIO);
    (parameters.spec.generation.publish_interval_ms, parameters.spec.generation.freshness_ms) = (300_000, 120_000);
    let mut simulation = Simulation::start_with_full_table(6, parameters)?;
    simulation.run_updates(&[Resize(12_000)])?;
    // The worker saves its table within 45 s.
    simulation.run_for(60 * SECOND)?;
    let worker = simulation.cluster().list_nodes(Operator::A, Role::Worker)[0];
    simulation.run_with_fault(crash_hosts(&[worker], DiskFault::Current), SECOND)?;
    simulation.wait_until("ready worker", 10 * SECOND, |simulation| {
        simulation.cluster().get_worker_status(worker).is_some_and(|status| status.is_caught_up)
    })
}

#[test]
fn version_that_is_old_when_it_is_saved_is_renewed_at_once() -> TestResult {
    let mut simulation = start_pool(7, NARROW_RATIO)?;
    simulation.run_updates(&[Resize(12_000)])?;
    let number = simulation.get_saved_version();
    simulation.wait_until("renewal", 5 * SECOND, |simulation| simulation.get_saved_version() > number)
}

/// A store returns with an old disk, and is the only one that keeps the version which a worker has begun to download.
#[test]
fn worker_restarts_a_download_that_only_one_store_can_continue() {
    run_seed(FIRST_TRANSFER_SEED + 175).unwrap();
}

/// Two stores restart while a resize is being saved, and half of their pool then loses its table.
#[test]
fn renewal_that_restarted_stores_need_does_not_wait_for_their_workers() {
    run_seed(FIRST_TRANSFER_SEED + 350).unwrap();
}

#[test]
fn every_transfer_seed_keeps_every_promise() {
    let failures = Mutex::new(Vec::new());
    let statistics = run_seeds((FIRST_TRANSFER_SEED..).take(16), rayon::current_num_threads(), |failure| {
        failures.lock().unwrap().push(failure.to_string());
        ControlFlow::Break(())
    });
    assert_eq!(failures.into_inner().unwrap(), Vec::<String>::new());
    for (name, minimum) in
        [("seeds Transfers", 6), ("seeds Unrestricted", 2), ("seeds with stripes", 4), ("answers", 200)]
    {
        assert!(statistics.get_count(name) >= minimum, "{name} is below {minimum}:\n{statistics}");
    }
}
