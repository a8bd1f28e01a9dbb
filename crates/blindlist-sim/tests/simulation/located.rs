//! The hazards of located slots: the sub-table is a further secret, and one row must prove absence.

use blindlist_protocol::{Operator, Role};
use blindlist_sim::{Attack, Fault, HostFault, Parameters, Simulation, compare_with_idle_run};

use crate::privacy::run_eventful_scenario;
use crate::{SECOND, TestResult, create_pool_parameters, start_with_updates, sum_slot_counters};

/// Traps: a priority or a stagger that depends on a lookup.
#[test]
fn idle_and_busy_clients_send_the_same_located_requests_at_the_same_times() -> TestResult {
    let mut long_tick = Parameters::default();
    long_tick.use_long_tick();
    long_tick.use_located_slots();
    for parameters in [create_pool_parameters(), long_tick] {
        let busy = compare_with_idle_run(Parameters { load: 0.8, ..parameters }, run_eventful_scenario)?;
        assert!(busy.statistics().get_count("real slots with tested keys") > 10, "{}", busy.statistics());
    }
    Ok(())
}

/// A client without a prefilter looks every expression up in both sub-tables.
#[test]
fn located_keys_distinguish_neither_subtables_nor_dummies() -> TestResult {
    let mut parameters = Parameters { client_count: 1, is_intercepted: true, ..create_pool_parameters() };
    // Three leaves in each sub-table, so that the key's domain has unused ones.
    (parameters.spec.generation.max_records, parameters.spec.generation.slots_per_request) = (20_000, 48);
    parameters.spec.settings.worker_lane_bytes = 200_000;
    let mut simulation = Simulation::new(2, parameters);
    simulation.serve_filter_files(false);
    simulation.wait_for_recovery()?;
    simulation.run_with_fault(Fault::Overload(1), 13 * SECOND)?;
    simulation.run_for(16 * SECOND)?;
    simulation.finish()?;
    let counts =
        ["real", "dummy"].map(|kind| simulation.statistics().get_count(&format!("{kind} slots with tested keys")));
    assert!(counts.iter().all(|&count| count >= 1500), "{counts:?}");
    Ok(())
}

/// An operator that could make some rows fail and not others would learn the row from the user's reaction.
#[test]
fn one_altered_bit_in_each_fragment_fails_every_row_of_both_subtables() -> TestResult {
    let mut parameters = Parameters { is_intercepted: true, load: 0.5, ..create_pool_parameters() };
    (parameters.spec.generation.max_records, parameters.spec.generation.slots_per_request) = (20_000, 48);
    parameters.spec.settings.worker_lane_bytes = 200_000;
    let mut simulation = start_with_updates(3, parameters)?;
    simulation.start_fault(Fault::Attack(Operator::B, Attack::AlterOneBit));
    simulation.run_for(2 * SECOND)?;
    let count_verified = |simulation: &Simulation| sum_slot_counters(simulation, |slots| slots.on_time + slots.late);
    let verified_count = count_verified(&simulation);
    simulation.run_for(20 * SECOND)?;
    assert_eq!(count_verified(&simulation), verified_count, "altered shares were verified");
    assert!(sum_slot_counters(&simulation, |slots| slots.invalid) > 7000);
    simulation.finish()
}

#[test]
fn inconsistent_replayed_and_altered_coded_fragments_fail_verification() -> TestResult {
    use Attack::{AlterShares, AnswerFromOldVersion, CorruptFrames, MislabelFragments, ReplayResponses};
    for (seed, attack) in
        (1..).zip([MislabelFragments, ReplayResponses, AlterShares, AnswerFromOldVersion, CorruptFrames])
    {
        let mut simulation =
            start_with_updates(seed, Parameters { is_intercepted: true, load: 0.5, ..create_pool_parameters() })?;
        simulation.publish_update()?;
        simulation.run_with_fault(Fault::Attack(Operator::BOTH[seed as usize % 2], attack), 12 * SECOND)?;
        assert!(sum_slot_counters(&simulation, |slots| slots.invalid) > 10, "{attack:?}");
        simulation.finish()?;
    }
    Ok(())
}

/// Updates give listed expressions neighbours with the same prefix in the other sub-table, and reseeds move them.
#[test]
fn lookups_find_records_that_move_or_share_their_prefix() -> TestResult {
    for (seed, is_filter_outdated) in [(4, false), (5, false), (6, true), (7, true), (8, true), (9, true)] {
        let mut parameters = Parameters { load: 3.0, reseed_probability: 0.3, ..create_pool_parameters() };
        (parameters.spec.generation.prefilter_bits, parameters.spec.settings.worker_lane_bytes) = (Some(16), 400_000);
        let mut simulation = start_with_updates(seed, parameters)?;
        if is_filter_outdated {
            // The clients keep their prefilter, and miss more versions than the lane offers deltas for.
            simulation.serve_filter_files(false);
            simulation
                .run_with_fault(Fault::Hosts(simulation.cluster().list_clients(), HostFault::Isolate), 60 * SECOND)?;
        }
        // While no worker of one operator answers, lookups stay queued across versions.
        let workers = simulation.cluster().list_nodes(Operator::A, Role::Worker);
        let frontends = simulation.cluster().list_nodes(Operator::A, Role::Frontend);
        for _ in 0..20 {
            simulation.run_with_fault(Fault::OneWayPartition(frontends.clone(), workers.clone()), 2 * SECOND)?;
            simulation.run_for(3 * SECOND)?;
        }
        let status = simulation.cluster().get_client_status(simulation.cluster().list_clients()[0]).unwrap();
        assert!(!is_filter_outdated || status.filter_version.unwrap() + 5 < status.version.unwrap(), "{status:?}");
        simulation.serve_filter_files(true);
        simulation.finish()?;
        let statistics = simulation.statistics();
        assert!(statistics.get_count("answers listed") > 50 && statistics.get_count("reseeds") > 1, "{statistics}");
    }
    Ok(())
}
