//! Versions that change `max_records`, under every checker.

use std::collections::BTreeSet;

use blindlist_protocol::{Operator, Role};
use blindlist_sim::{DiskFault, Parameters, Simulation};

use crate::{SECOND, TestResult, crash_hosts, create_pool_parameters, start_with_updates, sum_slot_counters};

fn get_max_records(simulation: &Simulation) -> u64 {
    let store = simulation.cluster().list_nodes(Operator::B, Role::Store)[0];
    simulation.cluster().get_store_status(store).unwrap().replica.max_records
}

/// A pool with located slots, a coded cell with located slots, and one with paired slots.
fn list_parameters() -> [Parameters; 3] {
    let mut located = Parameters::default();
    located.use_located_slots();
    [create_pool_parameters(), located, Parameters::default()].map(|mut parameters| {
        (parameters.resize_probability, parameters.spec.settings.worker_lane_bytes) = (0.5, 400_000);
        parameters
    })
}

#[test]
fn resizes_in_both_directions_cost_no_slot_and_no_check() -> TestResult {
    for (seed, parameters) in (1..).zip(list_parameters()) {
        let mut simulation = start_with_updates(seed, parameters)?;
        simulation.allow_refusals(false);
        let count_missed = |simulation: &Simulation| {
            sum_slot_counters(simulation, |slots| slots.late + slots.lost + slots.refused + slots.invalid)
        };
        let (expected, mut has_two_leaves) = (count_missed(&simulation), Vec::new());
        for _ in 0..120 {
            simulation.run_for(SECOND)?;
            has_two_leaves.push(get_max_records(&simulation) > 7815);
        }
        let transitions = BTreeSet::from_iter(has_two_leaves.windows(2));
        assert_eq!(transitions.len(), 4, "the depth did not both rise and fall: seed={seed}");
        assert_eq!(count_missed(&simulation), expected, "seed={seed}");
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn every_role_restarts_between_resizes_with_any_disk() -> TestResult {
    for (seed, parameters) in (4..).zip(list_parameters()) {
        let mut simulation = start_with_updates(seed, parameters)?;
        for disk in [DiskFault::Current, DiskFault::Empty] {
            let hosts = [Role::Store, Role::Worker, Role::Frontend]
                .map(|role| simulation.cluster().list_nodes(Operator::A, role)[0]);
            for host in hosts.into_iter().chain(simulation.cluster().list_role(Role::Publisher).first().copied()) {
                simulation.run_for(5 * SECOND)?;
                simulation.run_with_fault(crash_hosts(&[host], disk), 3 * SECOND)?;
                simulation.wait_for_recovery()?;
            }
        }
        assert_ne!(get_max_records(&simulation), 4000);
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn no_resize_exceeds_the_limit_of_the_stores() -> TestResult {
    let [mut parameters, ..] = list_parameters();
    parameters.spec.settings.max_records_limit = Some(9000);
    let (mut simulation, mut sizes) = (start_with_updates(7, parameters)?, BTreeSet::new());
    for _ in 0..120 {
        simulation.run_for(SECOND)?;
        sizes.insert(get_max_records(&simulation));
    }
    assert!(sizes.len() > 2 && sizes.last() <= Some(&9000), "{sizes:?}");
    simulation.finish()
}
