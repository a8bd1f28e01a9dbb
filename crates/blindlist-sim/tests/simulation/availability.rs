//! Tolerated faults cause no refusal. Beyond them, and under overload, checks are refused and the system recovers.

use blindlist_client::CheckResult;
use blindlist_protocol::{Operator, Role};
use blindlist_runtime::simulation::NetworkConditions;
use blindlist_sim::{DiskFault, Fault, HostFault, Parameters, Simulation};

use crate::{BEYOND_FRESHNESS, SECOND, TestResult, URL, count_results, crash_hosts, start_with_updates};

#[test]
fn overlapping_rolling_restarts_during_updates_cause_no_refusal() -> TestResult {
    let mut simulation = start_with_updates(1, Parameters::default())?;
    simulation.allow_refusals(false);
    let [first, mut second] =
        Operator::BOTH.map(|operator| simulation.cluster().find_servers(|node| node.party == operator.into()));
    second.reverse();
    for hosts in first.into_iter().zip(second) {
        simulation.run_with_fault(crash_hosts(&[hosts.0, hosts.1], DiskFault::Current), SECOND)?;
        simulation.wait_for_recovery()?;
        simulation.run_for(3 * SECOND)?;
    }
    assert!(simulation.get_saved_version() > 10 && simulation.statistics().get_count("answers") > 100);
    simulation.finish()
}

#[test]
fn every_tolerated_fault_at_once_causes_no_refusal() -> TestResult {
    let mut parameters = Parameters::default();
    parameters.spec.settings.parity_shards = 2;
    let mut simulation = start_with_updates(2, parameters)?;
    simulation.allow_refusals(false);
    for operator in Operator::BOTH {
        let [workers, frontends, stores] =
            [Role::Worker, Role::Frontend, Role::Store].map(|role| simulation.cluster().list_nodes(operator, role));
        simulation.start_fault(crash_hosts(
            &[workers[0], workers[5], frontends[0], stores[operator.index()]],
            DiskFault::Empty,
        ));
        simulation.start_fault(Fault::Hosts(vec![workers[1]], HostFault::Pause));
        simulation.start_fault(Fault::Hosts(vec![workers[7]], HostFault::SlowJobs(3 * SECOND)));
    }
    let version = simulation.get_saved_version();
    simulation.run_for(BEYOND_FRESHNESS)?;
    assert!(simulation.get_saved_version() > version + 1);
    simulation.start_fault(crash_hosts(&simulation.cluster().list_role(Role::Publisher), DiskFault::Empty));
    assert!(count_results(&mut simulation, BEYOND_FRESHNESS)?.0 > 20);
    simulation.finish()
}

#[test]
fn too_few_workers_cause_refusals_until_one_returns() -> TestResult {
    let mut simulation = Simulation::start(3, Parameters::default())?;
    let workers = simulation.cluster().list_nodes(Operator::B, Role::Worker);
    simulation.start_fault(crash_hosts(&workers[..1], DiskFault::Current));
    let fault = simulation.start_fault(crash_hosts(&workers[1..2], DiskFault::Empty));
    let client = simulation.cluster().list_clients()[0];
    assert!(matches!(simulation.check_url(client, "http://uncached.test/")?, CheckResult::Refused { .. }));
    simulation.end_fault(fault);
    simulation.wait_until("worker", 30 * SECOND, |simulation| simulation.cluster().is_serving(workers[1]))?;
    simulation.run_for(3 * SECOND)?;
    assert!(matches!(simulation.check_url(client, "http://uncached.test/")?, CheckResult::NotListed { .. }));
    simulation.finish()
}

#[test]
fn overload_fills_every_slot_refuses_the_rest_and_ends_within_seconds() -> TestResult {
    for factor in [2, 10] {
        let mut simulation = Simulation::start(4, Parameters::default())?;
        let fault = simulation.start_fault(Fault::Overload(factor));
        simulation.run_for(5 * SECOND)?;
        let (answer_count, refusal_count) = count_results(&mut simulation, 10 * SECOND)?;
        // Two clients have 12 slots a second each.
        assert!(
            answer_count > 240 * 8 / 10 && refusal_count > 200 * u64::from(factor - 1),
            "{answer_count} answers, {refusal_count} refusals"
        );
        assert!(simulation.statistics().get_count("refusals timeout") < refusal_count / 10);
        simulation.end_fault(fault);
        simulation.run_for(4 * SECOND)?;
        simulation.allow_refusals(false);
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn flood_disturbs_no_admitted_client_and_is_not_amplified() -> TestResult {
    let mut simulation = start_with_updates(5, Parameters::default())?;
    simulation.allow_refusals(false);
    simulation.run_with_fault(Fault::Flood, 30 * SECOND)?;
    for frontend in simulation.cluster().list_role(Role::Frontend) {
        let dropped = simulation.cluster().get_frontend_status(frontend).unwrap().client_links;
        assert!(dropped.malformed > 0 && dropped.replayed > 0, "{dropped:?}");
    }
    simulation.finish()
}

/// If a worker's answer counted only when its whole batch arrived, a little loss would ruin most batches.
#[test]
fn one_percent_loss_costs_under_one_percent_of_the_slots() -> TestResult {
    let mut parameters = Parameters::default();
    (parameters.spec.settings.datagram_size, parameters.spec.generation.slots_per_request) = (1400, 32);
    let mut simulation = Simulation::start(6, parameters)?;
    simulation.allow_refusals(false);
    let conditions = NetworkConditions { loss_probability: 0.01, ..NetworkConditions::default() };
    simulation.run_with_fault(Fault::Network(conditions), 15 * SECOND)?;
    for client in simulation.cluster().list_clients() {
        let slots = simulation.cluster().get_client_status(client).unwrap().slots;
        assert!(slots.on_time > 1500 && slots.lost + slots.refused + slots.late < slots.sent / 100, "{slots:?}");
    }
    simulation.finish()
}

/// A client whose batches at the two operators lie half a tick apart waits that long for its second share.
#[test]
fn long_tick_keeps_every_slot_on_time_while_the_operators_drift() -> TestResult {
    let mut parameters = Parameters { client_count: 6, ..Parameters::default() };
    parameters.use_long_tick();
    (parameters.spec.generation.request_interval_ms, parameters.spec.settings.leases_per_group) = (4000, 64);
    let mut simulation = Simulation::start(7, parameters)?;
    simulation.run_for(120 * SECOND)?;
    for client in simulation.cluster().list_clients() {
        let slots = simulation.cluster().get_client_status(client).unwrap().slots;
        assert!(slots.on_time > 80 && slots.late + slots.lost == 0, "{slots:?}");
    }
    simulation.finish()
}

#[test]
fn clock_steps_change_neither_answers_nor_rates() -> TestResult {
    let mut simulation = start_with_updates(8, Parameters::default())?;
    simulation.allow_refusals(false);
    for round in 0..4 {
        for host in simulation.cluster().list_hosts() {
            let seconds = [86_400, -86_400, 700, -700][(host + round) % 4];
            simulation.start_fault(Fault::Hosts(vec![host], HostFault::ClockStep(seconds)));
        }
        simulation.publish_update()?;
        simulation.check_url(simulation.cluster().list_clients()[0], URL)?;
        simulation.end_all_faults();
    }
    simulation.finish()
}

#[test]
fn worker_that_is_heard_but_receives_nothing_delays_no_version_until_it_retires() -> TestResult {
    let mut simulation = Simulation::start(9, Parameters::default())?;
    simulation.allow_refusals(false);
    simulation.set_update_interval(Some(SECOND / 4));
    let worker = simulation.cluster().list_role(Role::Worker)[0];
    simulation.run_with_fault(Fault::Hosts(vec![worker], HostFault::DropIncoming), 2 * BEYOND_FRESHNESS)?;
    assert!(simulation.get_saved_version() > 10);
    simulation.finish()
}

/// Lasts for two rekey intervals of the server links.
#[test]
fn rekeys_change_no_tick_and_cause_no_refusal() -> TestResult {
    let mut parameters = Parameters { client_count: 1, ..Parameters::default() };
    (parameters.spec.generation.publish_interval_ms, parameters.spec.settings.worker_lane_bytes) = (300_000, 4000);
    let mut simulation = Simulation::start(10, parameters)?;
    simulation.allow_refusals(false);
    simulation.run_for(270 * SECOND)?;
    let store = simulation.cluster().get_store_status(simulation.cluster().list_role(Role::Store)[0]).unwrap();
    assert!(store.replica.links.handshakes_completed > 2 * store.replica.peers.len() as u64);
    simulation.finish()
}

#[test]
fn clients_that_start_without_a_network_back_off_and_recover() -> TestResult {
    for outage_seconds in [16, 17, 25] {
        let mut parameters = Parameters { load: 0.5, ..Parameters::default() };
        parameters.use_long_tick();
        let mut simulation = Simulation::start(outage_seconds.into(), parameters)?;
        simulation.allow_refusals(true);
        let clients = simulation.cluster().list_clients();
        simulation.start_fault(Fault::Hosts(clients.clone(), HostFault::Isolate));
        simulation.run_with_fault(crash_hosts(&clients, DiskFault::Current), SECOND)?;
        simulation.run_for(outage_seconds * SECOND)?;
        simulation.finish()?;
    }
    Ok(())
}
