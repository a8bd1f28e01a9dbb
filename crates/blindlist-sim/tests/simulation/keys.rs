//! Renewal, revocation and root rotation. A server that is not reloaded after its revocation is the holder of a stolen key.

use std::time::Duration;

use blindlist_protocol::{ByteArray, KeyStatement, NodeId, NodeSecret, Operator, Party, Role};
use blindlist_runtime::simulation::HostId;
use blindlist_sim::{Attack, DiskFault, Fault, HostFault, Parameters, Simulation};

use crate::{
    BEYOND_FRESHNESS, SECOND, TestResult, count_results, crash_hosts, create_pool_parameters, start_with_updates,
};

const DAY: u64 = 24 * 3600;
const ALERTS: &str = include_str!("../../../../deploy/prometheus/alerts.yml");
const PUBLISHER: NodeId = NodeId { party: Party::Publisher, role: Role::Publisher, index: 0 };

fn create_fleet_parameters(is_intercepted: bool) -> Parameters {
    let mut parameters = Parameters { is_intercepted, ..Parameters::default() };
    parameters.use_fleet_links(30_000);
    Parameters { load: 0.2, ..parameters }
}

/// Renews with the default lifetimes of `init sign`, and reloads.
fn renew_party(simulation: &mut Simulation, party: Party) {
    simulation.renew_delegations(party, 90 * DAY, 365 * DAY);
    simulation.reload_servers(party, |node| node.party == party);
}

fn revoke_key(simulation: &mut Simulation, secret: &NodeSecret) -> u16 {
    let (node, serial) = (secret.get_node(), secret.delegation.get_unverified().key_serial);
    simulation.change_key_statement(node.party, |statement| statement.raise_min_key_serial(node, serial + 1))
}

fn find_host(simulation: &Simulation, node: NodeId) -> HostId {
    simulation.cluster().find_servers(|other| other == node)[0]
}

/// Runs until those of `hosts` that are running use the statement `serial`, for at most the freshness bound.
fn wait_for_statement(simulation: &mut Simulation, hosts: &[HostId], party: Party, serial: u16) -> TestResult {
    simulation.wait_until("key statement", simulation.cluster().link_profile().freshness(), |simulation| {
        hosts.iter().all(|&host| simulation.get_key_serial(host, party).is_none_or(|actual| actual == serial))
    })
}

/// Follows `docs/keys.md`: rotates, renews, waits for `overlap`, and retires the previous root.
fn replace_roots(simulation: &mut Simulation, parties: &[Party], overlap: Duration) -> TestResult {
    for &party in parties {
        simulation.rotate_root(party);
        simulation.reload_servers(party, |_| true);
        renew_party(simulation, party);
    }
    simulation.run_for(overlap)?;
    for &party in parties {
        simulation.change_key_statement(party, KeyStatement::retire_previous_root);
        simulation.reload_servers(party, |node| node.party == party);
    }
    Ok(())
}

/// Returns the remaining seconds below which the alert on the metric `name` fires.
fn get_alert_threshold(name: &str) -> u64 {
    let (_, rest) = ALERTS.split_once(&format!("{name}_expiry_timestamp_seconds")).unwrap();
    rest.split_once("time() < ").unwrap().1.split_once(" * 86400").unwrap().0.parse::<u64>().unwrap() * DAY
}

/// Returns whether the conditions of the alerts on a delegation and on a directory hold for any server.
fn evaluate_alerts(simulation: &Simulation) -> [bool; 2] {
    let (cluster, now) = (simulation.cluster(), simulation.get_unix_seconds());
    let hosts = || cluster.list_hosts().into_iter();
    let delegation = hosts().filter_map(|host| Some(simulation.get_key_status(host)?.delegation_not_after)).min();
    let directory = hosts().filter_map(|host| Some(cluster.get_frontend_status(host)?.directory.not_after)).min();
    [("delegation", delegation), ("directory", directory)]
        .map(|(name, not_after)| not_after.unwrap() < now + get_alert_threshold(name))
}

/// A calendar day lasts two simulated seconds. The 1,460 s are twice the longest life of a session between servers.
fn run_two_years(seed: u64, mut parameters: Parameters) -> TestResult {
    // The final check exports every version.
    parameters.spec.retention_seconds = 1000 * DAY;
    let mut simulation = start_with_updates(seed, parameters)?;
    simulation.set_update_interval(Some(10 * SECOND));
    Party::ALL.into_iter().for_each(|party| renew_party(&mut simulation, party));
    simulation.allow_refusals(false);
    for day in 1..=730 {
        simulation.advance_calendar(DAY);
        // Each party renews every 60 days, on a day of its own.
        if day % 20 == 0 {
            renew_party(&mut simulation, Party::ALL[day / 20 % 3]);
        }
        simulation.run_for(2 * SECOND)?;
        assert_eq!(evaluate_alerts(&simulation), [false; 2], "day {day}");
        if day % 100 == 0 {
            // It starts from the file of day 0, and refuses checks until it has joined.
            simulation.allow_refusals(true);
            let client = simulation.cluster().list_clients()[0];
            simulation.run_with_fault(crash_hosts(&[client], DiskFault::Empty), SECOND)?;
            simulation.wait_for_recovery()?;
            simulation.allow_refusals(false);
        }
    }
    for store in simulation.cluster().list_role(Role::Store) {
        let status = simulation.cluster().get_store_status(store).unwrap();
        assert_eq!((status.control_links.unauthorized, status.replica.links.unauthorized), (0, 0));
    }
    let [answer_count, refusal_count] = ["answers", "refusals"].map(|name| simulation.statistics().get_count(name));
    println!("{answer_count} answers, {refusal_count} refusals, {} versions", simulation.get_saved_version());
    assert!(answer_count > 730);
    simulation.finish()
}

#[test]
fn coded_cells_serve_for_two_years_with_renewals() -> TestResult {
    run_two_years(1, Parameters::default())
}

#[test]
fn pool_serves_for_two_years_with_renewals() -> TestResult {
    run_two_years(2, create_pool_parameters())
}

#[test]
fn year_without_renewals_has_alerts_weeks_before_the_outage_and_a_reload_ends_it() -> TestResult {
    let mut simulation = Simulation::start(3, Parameters::default())?;
    Party::ALL.into_iter().for_each(|party| renew_party(&mut simulation, party));
    let mut first_days = [None; 3];
    for day in 1..=366 {
        simulation.advance_calendar(DAY);
        let (_, refusal_count) = count_results(&mut simulation, 3 * SECOND)?;
        let [delegation_alert, directory_alert] = evaluate_alerts(&simulation);
        for (first_day, is_true) in first_days.iter_mut().zip([delegation_alert, directory_alert, refusal_count > 0]) {
            *first_day = first_day.or(is_true.then_some(day));
        }
    }
    let [delegation_day, directory_day, refusal_day] = first_days.map(Option::unwrap);
    println!("alerts on days {delegation_day} and {directory_day}; first refusal on day {refusal_day}");
    assert!(delegation_day <= 90 - 14 && directory_day <= 365 - 14 && refusal_day >= 90, "{first_days:?}");
    assert_eq!(count_results(&mut simulation, 10 * SECOND)?.0, 0);
    Party::ALL.into_iter().for_each(|party| renew_party(&mut simulation, party));
    simulation.finish()
}

#[test]
fn revoked_node_loses_its_existing_links_and_returns_with_a_new_key() -> TestResult {
    let mut simulation = start_with_updates(4, create_pool_parameters())?;
    simulation.allow_refusals(false);
    let nodes = [Role::Store, Role::Worker, Role::Frontend].map(|role| NodeId::new(Operator::A, role, 0));
    let [store, worker, frontend] = nodes.map(|node| find_host(&simulation, node));
    let serials = nodes.map(|node| {
        let stolen = simulation.rotate_node_key(node);
        revoke_key(&mut simulation, &stolen)
    });
    simulation.reload_servers(Party::A, |node| node == NodeId::new(Operator::A, Role::Store, 2));
    let mut others = simulation.cluster().list_hosts();
    others.retain(|host| ![store, worker, frontend].contains(host));
    wait_for_statement(&mut simulation, &others, Party::A, serials[2])?;
    let number = simulation.get_saved_version();
    simulation.run_for(BEYOND_FRESHNESS)?;
    assert!(simulation.get_saved_version() > number + 1);
    let cluster = simulation.cluster();
    assert!(cluster.get_store_status(store).unwrap().replica.peers.iter().all(|peer| !peer.is_caught_up));
    assert_eq!(cluster.get_worker_status(worker).unwrap().responsive_store_count, 0);
    assert_eq!(cluster.get_frontend_status(frontend).unwrap().lease_count, 0);
    simulation.reload_servers(Party::A, |node| nodes.contains(&node));
    simulation.finish()
}

#[test]
fn versions_of_a_revoked_publisher_key_expire_and_stay_in_the_history() -> TestResult {
    // A standby would issue a successor.
    let mut parameters = Parameters::default();
    parameters.spec.publisher_count = 1;
    let mut simulation = start_with_updates(5, parameters)?;
    simulation.publish_update()?;
    let stolen = simulation.deployment().secrets[&PUBLISHER].clone();
    revoke_key(&mut simulation, &stolen);
    simulation.reload_servers(Party::Publisher, |node| node == NodeId::new(Operator::B, Role::Store, 0));
    // The holder of the key ignores the statement. The stores have it only on their disks.
    let statement = simulation.deployment().key_statements.remove(&Party::Publisher).unwrap();
    simulation.run_for(2 * SECOND)?;
    let number = simulation.get_saved_version();
    simulation.run_for(simulation.cluster().link_profile().freshness())?;
    let cluster = simulation.cluster();
    let (stores, publisher) = (cluster.list_role(Role::Store), find_host(&simulation, PUBLISHER));
    assert!(stores.iter().all(|&store| !cluster.get_store_status(store).unwrap().is_vouching));
    let publisher_crash = simulation.start_fault(crash_hosts(&[publisher], DiskFault::Empty));
    simulation.run_with_fault(crash_hosts(&stores, DiskFault::Current), SECOND)?;
    simulation.end_fault(publisher_crash);
    assert_eq!(count_results(&mut simulation, BEYOND_FRESHNESS)?.0, 0);
    assert_eq!(simulation.get_saved_version(), number);

    simulation.deployment().key_statements.insert(Party::Publisher, statement);
    simulation.rotate_node_key(PUBLISHER);
    simulation.reload_servers(Party::Publisher, |node| node == PUBLISHER);
    simulation.wait_for_recovery()?;
    simulation.run_with_fault(crash_hosts(&stores[..1], DiskFault::Empty), SECOND)?;
    simulation.finish()?;
    assert_eq!(simulation.cluster().get_store_status(stores[0]).unwrap().replica.oldest_version, Some(1));
    Ok(())
}

/// The rotation falls into each step of the agreement on a version in turn.
#[test]
fn rotation_of_the_publisher_and_store_keys_refuses_no_check() -> TestResult {
    let mut simulation = Simulation::start(6, create_pool_parameters())?;
    simulation.allow_refusals(false);
    for step in 0..24 {
        simulation.request_update(0);
        simulation.run_for(step * SECOND / 8)?;
        for node in [PUBLISHER, NodeId::new(Operator::BOTH[step as usize % 2], Role::Store, step as usize % 3)] {
            let previous = simulation.rotate_node_key(node);
            revoke_key(&mut simulation, &previous);
            simulation.reload_servers(node.party, |other| other == node);
        }
        simulation.run_for(BEYOND_FRESHNESS)?;
    }
    simulation.finish()
}

#[test]
fn clients_drop_a_revoked_publisher_key_for_which_both_operators_vouch() -> TestResult {
    for (seed, parameters) in [(7, Parameters::default()), (8, create_pool_parameters())] {
        let mut simulation = start_with_updates(seed, parameters)?;
        let stolen = simulation.deployment().secrets[&PUBLISHER].clone();
        revoke_key(&mut simulation, &stolen);
        // A frontend passes statements to clients only.
        simulation.reload_servers(Party::Publisher, |node| node == NodeId::new(Operator::B, Role::Frontend, 1));
        simulation.run_for(simulation.cluster().link_profile().freshness())?;
        let number = simulation.get_saved_version();
        let (answer_count, refusal_count) = count_results(&mut simulation, 2 * BEYOND_FRESHNESS)?;
        assert!(answer_count == 0 && refusal_count > 0 && simulation.get_saved_version() > number, "seed {seed}");
    }
    Ok(())
}

#[test]
fn largest_statements_reach_fleet_clients_within_the_freshness_bound_despite_one_operator() -> TestResult {
    for attack in [Attack::HideKeyStatements, Attack::AnnounceFalseKeyStatements] {
        let mut simulation = Simulation::start(9, create_fleet_parameters(true))?;
        simulation.run_for(120 * SECOND)?;
        simulation.start_fault(Fault::Attack(Operator::A, attack));
        let serials = Party::ALL.map(|party| {
            for _ in 0..KeyStatement::MAX_ROTATION_COUNT {
                // Each root is its own successor, so that the delegations stay valid.
                let root = simulation.deployment().root_secrets[party as usize].clone();
                simulation
                    .change_key_statement(party, |statement| statement.rotate_root(&root, root.derive_verifying_key()));
            }
            let serial = simulation.change_key_statement(party, |statement| {
                (0..(KeyStatement::MAX_REVOCATION_SIZE / 8) as u8)
                    .for_each(|byte| statement.revoke_key(&ByteArray([byte; 32])));
            });
            simulation.reload_servers(party, |node| node.party == party);
            serial
        });
        let (start, clients) = (simulation.cluster().get_time(), simulation.cluster().list_clients());
        for party in [Party::Publisher, Party::A, Party::B] {
            wait_for_statement(&mut simulation, &clients, party, serials[party as usize])?;
            let (elapsed, bound) =
                (simulation.cluster().get_time() - start, simulation.cluster().link_profile().freshness());
            println!("{attack:?}: the statement of {party} took {elapsed:?}");
            // Versions of a revoked publisher key stay valid for half of the bound.
            assert!(
                elapsed < if party == Party::Publisher { bound / 2 } else { bound },
                "{attack:?}, {party}: {elapsed:?}"
            );
        }
    }
    Ok(())
}

#[test]
fn clients_leave_the_frontends_of_a_retired_root_that_hide_its_successor() -> TestResult {
    let mut simulation = start_with_updates(10, Parameters { is_intercepted: true, ..Parameters::default() })?;
    simulation.start_fault(Fault::Attack(Operator::A, Attack::HideKeyStatements));
    let is_reloaded = |node: NodeId| node.party == Party::A && node.role != Role::Frontend;
    simulation.rotate_root(Party::A);
    simulation.renew_delegations(Party::A, 90 * DAY, 365 * DAY);
    let serial = simulation.change_key_statement(Party::A, KeyStatement::retire_previous_root);
    simulation.reload_servers(Party::A, is_reloaded);
    let clients = simulation.cluster().list_clients();
    wait_for_statement(&mut simulation, &clients, Party::A, serial)?;
    simulation.run_for(BEYOND_FRESHNESS)?;
    for frontend in simulation.cluster().list_nodes(Operator::A, Role::Frontend) {
        assert_eq!(simulation.cluster().get_frontend_status(frontend).unwrap().lease_count, 0);
    }
    simulation.reload_servers(Party::A, |node| node.party == Party::A);
    simulation.finish()
}

#[test]
fn statement_outlasts_a_clients_links_only_if_the_other_operator_holds_it() -> TestResult {
    for source in [Role::Frontend, Role::Store] {
        let mut simulation = Simulation::start(11, Parameters::default())?;
        let serial = simulation.change_key_statement(Party::A, |statement| statement.revoke_key(&ByteArray([1; 32])));
        simulation.reload_servers(Party::A, |node| node.party == Party::A && node.role == source);
        let clients = simulation.cluster().list_clients();
        wait_for_statement(&mut simulation, &clients, Party::A, serial)?;
        simulation.run_for(2 * SECOND)?;
        simulation.start_fault(Fault::Hosts(clients.clone(), HostFault::Isolate));
        simulation.run_with_fault(Fault::Hosts(clients.clone(), HostFault::Suspend), BEYOND_FRESHNESS)?;
        simulation.run_for(SECOND)?;
        let expected = if source == Role::Store { serial } else { 0 };
        assert!(
            clients.iter().all(|&client| simulation.get_key_serial(client, Party::A) == Some(expected)),
            "{source}"
        );
    }
    Ok(())
}

#[test]
fn fleet_refuses_no_check_while_the_publisher_key_and_all_roots_are_replaced() -> TestResult {
    let mut simulation = Simulation::start(12, create_fleet_parameters(false))?;
    simulation.allow_refusals(false);
    let previous = simulation.rotate_node_key(PUBLISHER);
    revoke_key(&mut simulation, &previous);
    simulation.reload_servers(Party::Publisher, |node| node == PUBLISHER);
    simulation.run_for(700 * SECOND)?;
    replace_roots(&mut simulation, &Party::ALL, 70 * 60 * SECOND)?;
    assert!(count_results(&mut simulation, 700 * SECOND)?.0 > 0);
    assert_eq!(crate::sum_slot_counters(&simulation, |slots| slots.lost + slots.invalid), 0);
    simulation.finish()
}

#[test]
fn client_with_the_first_file_joins_after_three_years_and_three_rotations_of_every_root() -> TestResult {
    let mut one_frontend = Parameters::default();
    one_frontend.use_long_tick();
    for parameters in [Parameters::default(), one_frontend, create_fleet_parameters(false)] {
        let mut simulation = Simulation::start(13, parameters)?;
        let clients = simulation.cluster().list_clients();
        simulation.start_fault(crash_hosts(&clients[..1], DiskFault::Empty));
        simulation.start_fault(Fault::Hosts(clients[1..].to_vec(), HostFault::Suspend));
        for month in 1..=36 {
            simulation.advance_calendar(31 * DAY);
            Party::ALL.into_iter().for_each(|party| renew_party(&mut simulation, party));
            replace_roots(&mut simulation, if month % 12 == 0 { &Party::ALL } else { &[] }, 5 * SECOND)?;
        }
        simulation.run_for(simulation.cluster().link_profile().freshness())?;
        simulation.end_all_faults();
        let start = simulation.cluster().get_time();
        simulation.run_for(SECOND)?;
        simulation.wait_for_recovery()?;
        println!("both clients serve after {:?}", simulation.cluster().get_time() - start);
        for party in Party::ALL {
            let expected = simulation.deployment().key_statements[&party].get_unverified().get_serial();
            wait_for_statement(&mut simulation, &clients, party, expected)?;
        }
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn frontend_of_an_unproven_root_gets_no_slot() -> TestResult {
    let mut simulation = Simulation::start(14, Parameters { is_intercepted: true, ..Parameters::default() })?;
    let frontends = simulation.cluster().list_nodes(Operator::A, Role::Frontend);
    simulation.start_fault(Fault::Attack(Operator::A, Attack::HideKeyStatements));
    simulation.run_for(2 * SECOND)?;
    simulation.rotate_root(Party::A);
    simulation.renew_delegations(Party::A, 90 * DAY, 365 * DAY);
    simulation.reload_servers(Party::A, |node| node.party == Party::A && node.role == Role::Frontend);
    // The clients keep a version, and so have slots to send.
    simulation.run_with_fault(crash_hosts(&frontends, DiskFault::Current), SECOND)?;
    let get_status = |simulation: &Simulation| simulation.cluster().get_frontend_status(frontends[0]).unwrap();
    let slot_count = simulation.count_intercepted_slots(Operator::A);
    // A client gives up a session after two timeouts of 3 s.
    simulation.wait_until("provisional session", 10 * SECOND, |simulation| get_status(simulation).lease_count > 0)?;
    assert_eq!(count_results(&mut simulation, 2 * BEYOND_FRESHNESS)?.0, 0);
    assert!(slot_count > 0 && simulation.count_intercepted_slots(Operator::A) == slot_count);
    simulation.reload_servers(Party::A, |node| node.party == Party::A);
    simulation.finish()
}

/// Revokes the frontends of operator a that satisfy `condition`, which keep running, and waits until `clients` know it.
fn revoke_frontends(simulation: &mut Simulation, clients: &[HostId], condition: fn(&NodeId) -> bool) -> TestResult {
    let mut secrets = simulation.deployment().secrets.clone();
    secrets.retain(|node, _| node.party == Party::A && node.role == Role::Frontend && condition(node));
    let serial = secrets.values().map(|secret| revoke_key(simulation, secret)).max().unwrap();
    simulation.reload_servers(Party::A, |node| node.party == Party::B && node.role == Role::Frontend);
    wait_for_statement(simulation, clients, Party::A, serial)
}

#[test]
fn new_links_treat_a_revoked_frontend_alike_with_and_without_a_kept_statement() -> TestResult {
    let mut lease_counts = Vec::new();
    for has_statement in [false, true] {
        let mut simulation = Simulation::start(15, Parameters::default())?;
        let clients = simulation.cluster().list_clients();
        let suspension = Fault::Hosts(clients.clone(), HostFault::Suspend);
        if has_statement {
            revoke_frontends(&mut simulation, &clients, |node| node.index == 0)?;
            simulation.start_fault(suspension);
        } else {
            simulation.start_fault(suspension);
            revoke_frontends(&mut simulation, &[], |node| node.index == 0)?;
        }
        simulation.run_for(2 * BEYOND_FRESHNESS)?;
        simulation.end_all_faults();
        let (frontend, mut max_count) = (find_host(&simulation, NodeId::new(Operator::A, Role::Frontend, 0)), 0);
        for _ in 0..50 {
            simulation.run_for(SECOND / 10)?;
            max_count = max_count.max(simulation.cluster().get_frontend_status(frontend).unwrap().lease_count);
        }
        lease_counts.push(max_count);
    }
    assert_eq!(lease_counts[0], lease_counts[1]);
    Ok(())
}

#[test]
fn new_links_fetch_the_publishers_statement_with_and_without_a_kept_one() -> TestResult {
    for has_statement in [false, true] {
        let mut simulation = Simulation::start(15, Parameters { is_intercepted: true, ..Parameters::default() })?;
        let clients = simulation.cluster().list_clients();
        let serial = simulation.rotate_root(Party::Publisher);
        simulation.reload_servers(Party::Publisher, |_| has_statement);
        wait_for_statement(&mut simulation, if has_statement { &clients } else { &[] }, Party::Publisher, serial)?;
        simulation.start_fault(Fault::Hosts(clients, HostFault::Suspend));
        simulation.reload_servers(Party::Publisher, |_| true);
        simulation.run_for(2 * BEYOND_FRESHNESS)?;
        let request_count = simulation.count_statement_requests(Party::Publisher);
        simulation.end_all_faults();
        simulation.run_for(5 * SECOND)?;
        assert!(simulation.count_statement_requests(Party::Publisher) > request_count, "has_statement={has_statement}");
    }
    Ok(())
}

#[test]
fn kept_statement_lets_no_revoked_frontend_answer_on_new_links() -> TestResult {
    for parameters in [Parameters::default(), create_pool_parameters()] {
        let mut simulation = Simulation::start(16, Parameters { is_intercepted: true, ..parameters })?;
        let clients = simulation.cluster().list_clients();
        revoke_frontends(&mut simulation, &clients, |_| true)?;
        simulation.start_fault(Fault::Attack(Operator::B, Attack::HideKeyStatements));
        simulation.run_with_fault(Fault::Hosts(clients, HostFault::Suspend), BEYOND_FRESHNESS)?;
        let (answer_count, refusal_count) = count_results(&mut simulation, 2 * BEYOND_FRESHNESS)?;
        assert!(answer_count == 0 && refusal_count > 0, "answer_count={answer_count}");
    }
    Ok(())
}

#[test]
fn sessions_end_with_their_delegations() -> TestResult {
    let mut simulation = Simulation::start(17, Parameters::default())?;
    renew_party(&mut simulation, Party::A);
    let hosts = simulation.cluster().find_servers(|node| node.party == Party::A && node.role != Role::Store);
    simulation.run_with_fault(crash_hosts(&hosts, DiskFault::Current), SECOND)?;
    simulation.wait_for_recovery()?;
    simulation.advance_calendar(91 * DAY);
    simulation.run_for(30 * SECOND)?;
    let [worker, frontend] =
        [Role::Worker, Role::Frontend].map(|role| find_host(&simulation, NodeId::new(Operator::A, role, 0)));
    let cluster = simulation.cluster();
    assert_eq!(cluster.get_worker_status(worker).unwrap().responsive_store_count, 0);
    assert_eq!(cluster.get_frontend_status(frontend).unwrap().lease_count, 0);
    Ok(())
}

#[test]
fn revoked_node_of_each_role_reports_its_revocation_without_a_reload() {
    let mut simulation = Simulation::start(18, Parameters::default()).unwrap();
    let mut nodes = [Role::Worker, Role::Frontend, Role::Store].map(|role| NodeId::new(Operator::A, role, 0)).to_vec();
    nodes.push(NodeId::new_publisher(0));
    for node in &nodes {
        let stolen = simulation.deployment().secrets[node].clone();
        revoke_key(&mut simulation, &stolen);
        simulation.reload_servers(node.party, |other| other == NodeId::new(Operator::A, Role::Store, 1));
    }
    simulation.run_for(5 * SECOND).unwrap();
    for node in nodes {
        let status = simulation.get_key_status(find_host(&simulation, node)).unwrap();
        assert!(status.is_revoked, "{node} has not learned of its revocation");
    }
}
