//! Each checker finds the bug that is planted for it. `planted/run.sh` does the same for bugs in the source.

use blindlist_protocol::ProfileChange;
use blindlist_sim::{Parameters, PlantedBug, Promise, Simulation, Violation, compare_with_idle_run};

use crate::SECOND;
use crate::freshness::wake_client_after_updates;
use crate::privacy::run_eventful_scenario;

fn create_parameters(bug: PlantedBug) -> Parameters {
    Parameters { planted_bug: Some(bug), ..Parameters::default() }
}

fn expect_violation<T>(result: Result<T, Violation>, promise: Promise, evidence: &str) {
    let violation = result.err().expect("a checker reports the planted bug");
    assert!(violation.promise == promise && violation.message.contains(evidence), "{violation}");
}

#[test]
fn skipped_fsync_violates_durability() {
    for bug in [PlantedBug::SkippedFileSync, PlantedBug::SkippedDirectorySync] {
        expect_violation(Simulation::start(1, create_parameters(bug)), Promise::Durability, "durable at 0 stores");
    }
}

#[test]
fn send_that_depends_on_demand_violates_constant_traffic() {
    let result = run_eventful_scenario(create_parameters(PlantedBug::DemandDependentSend));
    expect_violation(result, Promise::ConstantTraffic, "datagram_count");
}

#[test]
fn send_time_that_depends_on_demand_violates_privacy() {
    let result = compare_with_idle_run(create_parameters(PlantedBug::DemandDependentTiming), run_eventful_scenario);
    expect_violation(result, Promise::Privacy, "idle clients");
}

#[test]
fn repeated_seed_violates_privacy() {
    expect_violation(
        run_eventful_scenario(create_parameters(PlantedBug::RepeatedSeed)),
        Promise::Privacy,
        "seed repeats",
    );
}

#[test]
fn clock_that_stops_in_suspend_violates_freshness() {
    // A suspension between the requests to the two members shows in the traffic first. At most one falls there.
    let results =
        [0, 4].map(|delay_count| wake_client_after_updates(Some(PlantedBug::ClockStopsInSuspend), delay_count));
    let result = results
        .into_iter()
        .find(|result| !result.as_ref().is_err_and(|violation| violation.promise == Promise::ConstantTraffic));
    expect_violation(result.unwrap(), Promise::Freshness, "successor");
}

#[test]
fn move_without_a_change_of_the_link_profile_violates_constant_traffic() {
    let result = Simulation::start(1, create_parameters(PlantedBug::MoveWithoutChange));
    expect_violation(result, Promise::ConstantTraffic, "has not changed");
}

#[test]
fn endless_move_violates_constant_traffic() {
    let change = ProfileChange { request_interval_ms: Some(500), stripe_count: None, max_depth: None };
    let mut parameters = Parameters { load: 0.0, ..create_parameters(PlantedBug::EndlessMove) };
    parameters.use_profile_change(change);
    let mut simulation = Simulation::start(1, parameters).unwrap();
    simulation.allow_refusals(false);
    simulation.begin_profile_change(change);
    expect_violation(simulation.run_for(60 * SECOND), Promise::ConstantTraffic, "has moved between");
}
