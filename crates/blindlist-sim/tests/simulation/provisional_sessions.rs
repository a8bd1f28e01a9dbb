//! New links of a client whose file precedes a root rotation.

use blindlist_client::ProtectionCause;
use blindlist_protocol::Party;
use blindlist_runtime::simulation::NetworkConditions;
use blindlist_sim::{Fault, HostFault, Parameters, Simulation};

use crate::{SECOND, TestResult};

#[test]
fn operator_that_answers_a_provisional_session_is_not_unreachable() -> TestResult {
    let mut parameters = Parameters::default();
    parameters.use_fleet_links(30_000);
    let mut simulation = Simulation::start(17, Parameters { load: 0.2, ..parameters })?;
    simulation.rotate_root(Party::A);
    simulation.reload_servers(Party::A, |_| true);
    simulation.renew_delegations(Party::A, 86_400, 86_400);
    simulation.reload_servers(Party::A, |node| node.party == Party::A);
    let clients = simulation.cluster().list_clients();
    simulation.start_fault(Fault::Hosts(clients.clone(), HostFault::Suspend));
    simulation.run_for(180 * SECOND)?;
    simulation.end_all_faults();
    let delay = SECOND * 2 / 5;
    simulation.start_fault(Fault::Network(NetworkConditions { delay: delay..=delay, ..NetworkConditions::default() }));
    for step in 0..100 {
        simulation.run_for(SECOND / 10)?;
        let status = simulation.cluster().get_client_status(clients[0]).unwrap();
        assert_ne!(status.protection.get_cause(), Some(ProtectionCause::OperatorUnreachable), "step={step}");
        assert!(step < 99 || status.is_connected);
    }
    Ok(())
}
