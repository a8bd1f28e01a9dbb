//! A pool of whole-table workers under every checker. `tests/lookup_path/pool/` puts one under load.

use blindlist_protocol::{Operator, Role};
use blindlist_runtime::simulation::HostId;
use blindlist_server::FrontendReport;
use blindlist_sim::{DiskFault, Fault, HostFault, Parameters, Simulation, Violation};

use crate::{
    BEYOND_FRESHNESS, SECOND, TestResult, crash_hosts, create_pool_parameters, start_with_updates, sum_slot_counters,
};

fn list_frontend_reports(simulation: &Simulation) -> Vec<FrontendReport> {
    let frontends = simulation.cluster().list_nodes(Operator::A, Role::Frontend);
    frontends.into_iter().map(|host| simulation.cluster().get_frontend_status(host).unwrap()).collect()
}

#[test]
fn repeated_keys_change_no_link_and_cost_no_check() -> TestResult {
    let mut parameters = create_pool_parameters();
    parameters.spec.settings.datagram_size = 1200;
    let mut simulation = start_with_updates(1, parameters)?;
    simulation.allow_refusals(false);
    for worker in simulation.cluster().list_nodes(Operator::A, Role::Worker) {
        simulation.run_with_fault(crash_hosts(&[worker], DiskFault::Current), 2 * SECOND)?;
        simulation.wait_for_recovery()?;
    }
    assert!(list_frontend_reports(&simulation).iter().all(|report| report.repeated_key_count > 0));
    simulation.finish()
}

#[test]
fn worker_with_random_answers_is_left_out_within_seconds_and_returns_when_healed() -> TestResult {
    let mut simulation = start_with_updates(2, create_pool_parameters())?;
    let worker = simulation.cluster().list_nodes(Operator::A, Role::Worker)[2];
    let has_excluded = |simulation: &Simulation, expected: &[usize]| {
        list_frontend_reports(simulation).iter().all(|report| report.excluded_workers == expected)
    };
    let fault = simulation.start_fault(Fault::Hosts(vec![worker], HostFault::WrongAnswers));
    simulation.wait_until("exclusion", 10 * SECOND, |simulation| has_excluded(simulation, &[2]))?;
    simulation.run_for(2 * SECOND)?;
    let invalid_count = sum_slot_counters(&simulation, |slots| slots.invalid);
    simulation.allow_refusals(false);
    simulation.run_for(70 * SECOND)?;
    assert!(has_excluded(&simulation, &[2]));
    simulation.end_fault(fault);
    simulation.wait_until("return", 62 * SECOND, |simulation| has_excluded(simulation, &[]))?;
    simulation.finish()?;
    assert_eq!(sum_slot_counters(&simulation, |slots| slots.invalid), invalid_count);
    Ok(())
}

#[test]
fn paced_responses_keep_their_schedule_and_deadline_through_a_pause_and_a_restart() -> TestResult {
    let mut parameters = Parameters::default();
    parameters.use_fleet_links(3000);
    // 300 leases in each batch give its responses four offsets.
    (parameters.client_count, parameters.spec.settings.leases_per_group) = (24, 9000);
    let mut simulation = Simulation::start(3, parameters)?;
    simulation.run_for(9 * SECOND)?;
    let count_missed =
        |simulation: &Simulation| sum_slot_counters(simulation, |slots| slots.late + slots.lost + slots.refused);
    let expected = count_missed(&simulation);
    let frontend = simulation.cluster().list_nodes(Operator::A, Role::Frontend)[0];
    simulation.run_with_fault(Fault::Hosts(vec![frontend], HostFault::Pause), SECOND + SECOND / 30)?;
    simulation.run_for(6 * SECOND)?;
    simulation.run_with_fault(crash_hosts(&[frontend], DiskFault::Current), 2 * SECOND)?;
    simulation.run_for(9 * SECOND)?;
    assert_eq!(count_missed(&simulation), expected);
    simulation.finish()
}

/// Returns three workers at each operator, with the first two of operator A.
fn start_three_workers(seed: u64) -> Result<(Simulation, Vec<HostId>), Violation> {
    let mut parameters = Parameters::default();
    parameters.use_located_slots();
    parameters.use_pool(3, 1);
    let mut simulation = start_with_updates(seed, parameters)?;
    simulation.allow_refusals(false);
    let workers = simulation.cluster().list_nodes(Operator::A, Role::Worker)[..2].to_vec();
    Ok((simulation, workers))
}

#[test]
fn one_current_worker_of_three_serves_while_the_others_hear_no_store() -> TestResult {
    let (mut simulation, workers) = start_three_workers(4)?;
    let stores = simulation.cluster().list_nodes(Operator::A, Role::Store);
    simulation.start_fault(Fault::OneWayPartition(stores, workers.clone()));
    let first_version = simulation.get_saved_version();
    simulation.run_for(3 * BEYOND_FRESHNESS)?;
    assert!(simulation.get_saved_version() > first_version + 8);
    for worker in workers {
        let report = simulation.cluster().get_worker_status(worker).unwrap();
        assert_eq!((report.responsive_store_count, report.is_caught_up), (0, false));
    }
    simulation.finish()
}

#[test]
fn workers_with_stalled_disks_follow_every_version_and_report_the_stall() -> TestResult {
    let (mut simulation, workers) = start_three_workers(5)?;
    let get_reports = |simulation: &Simulation| {
        Vec::from_iter(workers.iter().map(|&worker| simulation.cluster().get_worker_status(worker).unwrap()))
    };
    let fault = simulation.start_fault(Fault::Hosts(workers.clone(), HostFault::StalledDisk));
    for _ in 0..60 {
        simulation.run_for(SECOND)?;
        assert!(get_reports(&simulation).iter().all(|report| report.is_caught_up));
    }
    assert!(get_reports(&simulation).iter().all(|report| report.is_disk_stalled));
    simulation.end_fault(fault);
    simulation.run_for(60 * SECOND)?;
    assert!(get_reports(&simulation).iter().all(|report| !report.is_disk_stalled));
    // The files have caught up, so the worker holds a recent version without any store.
    let (recent_version, stores) = (simulation.get_saved_version() - 6, simulation.cluster().list_role(Role::Store));
    simulation.start_fault(Fault::OneWayPartition(stores, workers[..1].to_vec()));
    simulation.run_with_fault(crash_hosts(&workers[..1], DiskFault::Current), SECOND)?;
    simulation.run_for(2 * SECOND)?;
    assert!(get_reports(&simulation)[0].held_versions.iter().any(|&number| number >= recent_version));
    simulation.finish()
}

#[test]
fn worker_whose_disk_stalls_during_its_load_gets_the_table_from_the_stores() -> TestResult {
    let (mut simulation, workers) = start_three_workers(7)?;
    let get_report = |simulation: &Simulation| simulation.cluster().get_worker_status(workers[0]).unwrap();
    // The disk returns before, during and after the download.
    for stall_ms in (30_000..31_500).step_by(250).chain([60_000]) {
        let fault = simulation.start_fault(Fault::Hosts(workers[..1].to_vec(), HostFault::StalledDisk));
        simulation.run_with_fault(crash_hosts(&workers[..1], DiskFault::Current), SECOND)?;
        simulation.run_for(SECOND * stall_ms / 1000)?;
        let report = get_report(&simulation);
        assert!(stall_ms < 60_000 || report.is_caught_up && report.is_disk_stalled, "{report:?}");
        simulation.end_fault(fault);
        simulation.run_for(10 * SECOND)?;
        let report = get_report(&simulation);
        assert!(report.is_caught_up && !report.is_disk_stalled && report.disk_error_count == 0, "{report:?}");
    }
    // The files follow the downloaded table.
    simulation.run_for(60 * SECOND)?;
    let (recent_version, stores) = (simulation.get_saved_version() - 6, simulation.cluster().list_role(Role::Store));
    simulation.start_fault(Fault::OneWayPartition(stores, workers[..1].to_vec()));
    simulation.run_with_fault(crash_hosts(&workers[..1], DiskFault::Current), SECOND)?;
    simulation.run_for(2 * SECOND)?;
    assert!(get_report(&simulation).held_versions.iter().any(|&number| number >= recent_version));
    simulation.finish()
}

#[test]
fn workers_leave_and_join_while_nodes_reload_in_any_order() -> TestResult {
    let mut simulation = start_with_updates(6, create_pool_parameters())?;
    simulation.allow_refusals(false);
    let workers = simulation.cluster().list_nodes(Operator::A, Role::Worker);
    let wait_for_reloads = |simulation: &mut Simulation| {
        simulation
            .wait_until("reloads", 60 * SECOND, |simulation| simulation.cluster().list_outdated_hosts().is_empty())
    };
    let mut faults = Vec::new();
    for worker in [workers[0], workers[2]] {
        faults.push(simulation.start_fault(Fault::Hosts(vec![worker], HostFault::RemovedFromPool)));
        wait_for_reloads(&mut simulation)?;
        simulation.run_with_fault(crash_hosts(&[worker], DiskFault::Empty), 2 * SECOND)?;
        assert!(list_frontend_reports(&simulation).iter().all(|report| report.unusable_workers.is_empty()));
    }
    // The links of the two that remain have grown, so each of them can carry the whole load.
    simulation.run_with_fault(crash_hosts(&[workers[1]], DiskFault::Current), 4 * SECOND)?;
    faults.into_iter().for_each(|fault| simulation.end_fault(fault));
    wait_for_reloads(&mut simulation)?;
    simulation.finish()?;
    assert!(workers.iter().all(|&worker| simulation.cluster().get_worker_status(worker).unwrap().keys.evaluated > 0));
    Ok(())
}
