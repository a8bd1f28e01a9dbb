//! A malicious operator or a faulty worker causes refusals at worst.

use blindlist_protocol::{Operator, Role};
use blindlist_sim::{Attack, Fault, HostFault, Parameters, Simulation};

use crate::{BEYOND_FRESHNESS, SECOND, TestResult, count_results, start_with_updates, sum_slot_counters};

fn create_parameters() -> Parameters {
    Parameters { is_intercepted: true, load: 0.5, ..Parameters::default() }
}

fn count_invalid_slots(simulation: &Simulation) -> u64 {
    sum_slot_counters(simulation, |slots| slots.invalid)
}

#[test]
fn wrong_shares_fail_verification() -> TestResult {
    for (seed, attack) in [
        (1, Attack::AlterShares),
        (2, Attack::AnswerFromOldVersion),
        (3, Attack::ReplayResponses),
        (4, Attack::CorruptFrames),
    ] {
        let mut simulation = start_with_updates(seed, create_parameters())?;
        simulation.publish_update()?;
        simulation.run_with_fault(Fault::Attack(Operator::BOTH[seed as usize % 2], attack), BEYOND_FRESHNESS)?;
        assert!(count_invalid_slots(&simulation) > 10, "{attack:?}");
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn inflated_validity_and_forged_manifests_keep_no_old_version_alive() -> TestResult {
    for attack in [Attack::InflateValidity, Attack::ForgeManifest] {
        let mut simulation = start_with_updates(5, create_parameters())?;
        simulation.start_fault(Fault::Attack(Operator::A, attack));
        // Without the honest operator's lane, the only manifests on offer are forged.
        let (frontends, stores) =
            (simulation.cluster().list_nodes(Operator::B, Role::Frontend), simulation.cluster().list_role(Role::Store));
        simulation.start_fault(Fault::Partition(frontends, stores));
        assert!(count_results(&mut simulation, BEYOND_FRESHNESS)?.0 > 0);
        assert_eq!(count_results(&mut simulation, 8 * SECOND)?.0, 0, "{attack:?}");
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn client_follows_versions_again_after_false_acknowledgements() -> TestResult {
    let mut simulation = start_with_updates(8, create_parameters())?;
    simulation.run_with_fault(Fault::Attack(Operator::B, Attack::AcknowledgeFutureRequest), SECOND)?;
    simulation.finish()
}

#[test]
fn worker_with_wrong_answers_is_named_and_costs_no_check() -> TestResult {
    let mut parameters = Parameters::default();
    parameters.spec.settings.parity_shards = 2;
    let mut simulation = start_with_updates(6, parameters)?;
    simulation.allow_refusals(false);
    let worker = simulation.cluster().list_nodes(Operator::A, Role::Worker)[5];
    simulation.start_fault(Fault::Hosts(vec![worker], HostFault::WrongAnswers));
    simulation.run_for(10 * SECOND)?;
    for frontend in simulation.cluster().list_nodes(Operator::A, Role::Frontend) {
        assert_eq!(simulation.cluster().get_frontend_status(frontend).unwrap().excluded_workers, [5]);
    }
    assert_eq!(count_invalid_slots(&simulation), 0);
    simulation.finish()
}

/// A share that is delivered to another client is a leak.
///
/// Each client reaches another member of the group, both get its only lease, and they count their requests alike.
#[test]
fn clients_with_the_same_lease_and_sequence_get_only_their_own_shares() -> TestResult {
    let mut parameters = Parameters::default();
    parameters.spec.settings.leases_per_group = 1;
    let mut simulation = Simulation::new(7, parameters);
    let (clients, frontends) = (simulation.cluster().list_clients(), simulation.cluster().list_role(Role::Frontend));
    for (index, &frontend) in frontends.iter().enumerate() {
        simulation.start_fault(Fault::Partition(vec![clients[index % 2]], vec![frontend]));
    }
    simulation.run_for(30 * SECOND)?;
    assert_eq!(count_invalid_slots(&simulation), 0);
    assert!(clients.iter().all(|&client| simulation.cluster().get_client_status(client).unwrap().slots.on_time > 20));
    Ok(())
}
