//! A pool of whole-table workers under every checker. `tests/lookup_path/pool/` puts one under load.

use blindlist_protocol::{Operator, Role};
use blindlist_server::FrontendReport;
use blindlist_sim::{DiskFault, Fault, HostFault, Parameters, Simulation};

use crate::{SECOND, TestResult, crash_hosts, create_pool_parameters, start_with_updates, sum_slot_counters};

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
