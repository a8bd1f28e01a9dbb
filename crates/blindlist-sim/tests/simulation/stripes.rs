//! Striped slots under every checker, with details of up to 200 bytes that change while their chunks are collected.

use blindlist_protocol::{Operator, Role};
use blindlist_sim::{DiskFault, Fault, HostFault, Parameters, compare_with_idle_run};

use crate::{
    SECOND, TestResult, count_results, crash_hosts, create_pool_parameters, start_with_updates, sum_slot_counters,
};

fn create_parameters() -> Parameters {
    let mut parameters = create_pool_parameters();
    parameters.use_stripes();
    parameters
}

#[test]
fn striped_answers_are_exact_while_versions_change_at_the_pace_of_the_slots() -> TestResult {
    let mut parameters = Parameters::default();
    parameters.use_fleet_links(1000);
    parameters.use_stripes();
    (parameters.client_count, parameters.spec.settings.leases_per_group) = (12, 40);
    let mut simulation = start_with_updates(1, parameters)?;
    let (answer_count, refusal_count) = count_results(&mut simulation, 300 * SECOND)?;
    assert!(
        answer_count > 100 && refusal_count * 20 < answer_count,
        "{answer_count} answers, {refusal_count} refusals"
    );
    simulation.finish()
}

#[test]
fn pools_and_coded_cells_lose_no_check_to_a_restart_or_a_resize() -> TestResult {
    let mut coded = Parameters::default();
    coded.use_located_slots();
    coded.use_stripes();
    for (seed, mut parameters) in (2..).zip([create_parameters(), coded]) {
        parameters.resize_probability = 0.1;
        let mut simulation = start_with_updates(seed, parameters)?;
        simulation.allow_refusals(false);
        for disk in [DiskFault::Current, DiskFault::Empty] {
            for role in [Role::Worker, Role::Store, Role::Frontend] {
                let host = simulation.cluster().list_nodes(Operator::B, role)[0];
                simulation.run_with_fault(crash_hosts(&[host], disk), 3 * SECOND)?;
                simulation.wait_for_recovery()?;
            }
        }
        assert_eq!(sum_slot_counters(&simulation, |slots| slots.invalid), 0);
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn wrong_striped_answers_fail_verification_and_their_worker_is_left_out() -> TestResult {
    let mut simulation = start_with_updates(4, create_parameters())?;
    let cluster = simulation.cluster();
    let [worker, frontend] = [Role::Worker, Role::Frontend].map(|role| cluster.list_nodes(Operator::A, role)[1]);
    let fault = simulation.start_fault(Fault::Hosts(vec![worker], HostFault::WrongAnswers));
    simulation.wait_until("exclusion", 10 * SECOND, |simulation| {
        simulation.cluster().get_frontend_status(frontend).unwrap().excluded_workers == [1]
    })?;
    simulation.end_fault(fault);
    simulation.finish()
}

#[test]
fn striped_slots_of_busy_and_idle_clients_look_the_same() -> TestResult {
    let parameters = Parameters { is_intercepted: true, load: 0.5, ..create_parameters() };
    let simulation = compare_with_idle_run(parameters, |parameters| {
        let mut simulation = start_with_updates(5, parameters)?;
        simulation.run_for(40 * SECOND)?;
        simulation.finish().map(|()| simulation)
    })?;
    assert!(simulation.statistics().get_count("answers") > 100);
    Ok(())
}
