//! Neither the network nor an operator can tell an idle client from a busy one, or one row from another.

use blindlist_protocol::{Operator, Role};
use blindlist_sim::{Attack, DiskFault, Fault, Parameters, Simulation, Violation, compare_with_idle_run};

use crate::{SECOND, TestResult, crash_hosts, start_with_updates};

/// Runs updates, overload, selective failures by one operator, lost workers and a dead frontend.
pub fn run_eventful_scenario(parameters: Parameters) -> Result<Simulation, Violation> {
    let mut simulation = start_with_updates(1, Parameters { is_intercepted: true, ..parameters })?;
    let cluster = simulation.cluster();
    let (workers, frontends) =
        (cluster.list_nodes(Operator::A, Role::Worker), cluster.list_nodes(Operator::B, Role::Frontend));
    for fault in [
        Fault::Overload(10),
        Fault::Attack(Operator::A, Attack::AlterShares),
        Fault::Attack(Operator::B, Attack::CorruptFrames),
        crash_hosts(&workers, DiskFault::Current),
        crash_hosts(&frontends[..1], DiskFault::Current),
    ] {
        simulation.run_with_fault(fault, 6 * SECOND)?;
    }
    simulation.finish()?;
    Ok(simulation)
}

/// Traps: a retry, a reconnection or a check that is pinned to an older version would mark a slot as real.
#[test]
fn idle_and_busy_clients_send_the_same_fields_at_the_same_times() -> TestResult {
    let mut long_tick = Parameters::default();
    long_tick.use_long_tick();
    let mut prefiltered = Parameters::default();
    prefiltered.spec.generation.prefilter_bits = long_tick.spec.generation.prefilter_bits.take();
    for parameters in [Parameters::default(), prefiltered, long_tick] {
        let busy = compare_with_idle_run(Parameters { load: 0.8, ..parameters }, run_eventful_scenario)?;
        assert!(busy.trace().count_events() > 10_000);
        assert!(
            ["answers", "refusals"].iter().all(|name| busy.statistics().get_count(name) > 0),
            "{}",
            busy.statistics()
        );
    }
    Ok(())
}

/// With 10,000 keys, the checker finds a bit that agrees with a bit of the row, or with being real, 54% of the time.
#[test]
fn keys_and_their_evaluations_distinguish_neither_rows_nor_dummies() -> TestResult {
    let mut parameters = Parameters { client_count: 1, is_intercepted: true, ..Parameters::default() };
    // Four leaves, so that the keys have correction words.
    (parameters.spec.generation.max_records, parameters.spec.generation.slots_per_request) = (30_000, 48);
    parameters.spec.settings.worker_lane_bytes = 100_000;
    let mut simulation = Simulation::start(2, parameters)?;
    simulation.run_with_fault(Fault::Overload(1), 13 * SECOND)?;
    simulation.run_for(8 * SECOND)?;
    simulation.finish()?;
    let counts =
        ["real", "dummy"].map(|kind| simulation.statistics().get_count(&format!("{kind} slots with tested keys")));
    assert!(counts.iter().all(|&count| count >= 2000) && counts[0] + counts[1] >= 5000, "{counts:?}");
    Ok(())
}
