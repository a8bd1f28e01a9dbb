//! Changes of the tick, the stripes and the depth of a running deployment, under every checker.

use blindlist_client::{CheckResult, ProtectionCause};
use blindlist_protocol::{
    ByteArray, KeyStatement, LinkProfiles, Operator, Party, ProfileChange, Role, SecretKey, Signed,
};
use blindlist_runtime::simulation::NetworkConditions;
use blindlist_sim::{DiskFault, Fault, HostFault, Parameters, Simulation};

use crate::{SECOND, TestResult, URL, crash_hosts, start_with_updates, sum_slot_counters};

const NEW_TICK: ProfileChange = ProfileChange { request_interval_ms: Some(5000), stripe_count: None, max_depth: None };
const EVERYTHING: ProfileChange = ProfileChange { stripe_count: Some(4), max_depth: Some(13), ..NEW_TICK };

/// The links of profile `fleet` with a tick of 4 s.
fn create_parameters(client_count: usize, group_count: usize, change: ProfileChange) -> Parameters {
    let mut parameters = Parameters::default();
    parameters.use_fleet_links(4000);
    parameters.use_profile_change(change);
    // Details stay short. A long one can time out at any new version, whatever the profile does.
    (parameters.profile_change, parameters.client_count) = (None, client_count);
    (parameters.spec.settings.groups_per_cell, parameters.spec.settings.leases_per_group) = (group_count, 400);
    parameters
}

fn list_serials(simulation: &Simulation) -> Vec<u32> {
    let cluster = simulation.cluster();
    let statuses = cluster.list_clients().into_iter().map(|host| cluster.get_client_status(host).unwrap());
    statuses.map(|status| status.link_profile_serial).collect()
}

fn count_missed_slots(simulation: &Simulation) -> u64 {
    sum_slot_counters(simulation, |slots| slots.late + slots.lost + slots.refused + slots.invalid)
}

fn restart_clients(simulation: &mut Simulation) -> TestResult {
    simulation.run_with_fault(crash_hosts(&simulation.cluster().list_clients(), DiskFault::Current), SECOND)?;
    simulation.wait_for_recovery()?;
    simulation.run_for(6 * SECOND)
}

/// Drains the group after the `moved_count` first ones at both operators, and restarts it in the new profile.
fn move_next_group(simulation: &mut Simulation, moved_count: u32) -> TestResult {
    simulation.move_groups(&[Party::A, Party::B], moved_count, 1);
    simulation.run_for(8 * SECOND)?;
    simulation.move_groups(&[Party::A, Party::B], moved_count + 1, 0);
    simulation.run_for(12 * SECOND)
}

#[test]
fn change_and_its_reversal_cost_no_slot_and_no_check() -> TestResult {
    let reversal = ProfileChange { request_interval_ms: Some(4000), stripe_count: Some(1), max_depth: None };
    for (seed, group_count) in [(1, 1), (2, 3)] {
        let mut simulation = start_with_updates(seed, create_parameters(12, group_count, EVERYTHING))?;
        simulation.set_update_interval(Some(15 * SECOND));
        simulation.run_for(10 * SECOND)?;
        simulation.allow_refusals(false);
        let expected = count_missed_slots(&simulation);
        for (serial, change) in [(1, EVERYTHING), (2, reversal)] {
            simulation.begin_profile_change(change);
            simulation.wait_for_profile_change()?;
            simulation.run_for(20 * SECOND)?;
            assert_eq!(list_serials(&simulation), [serial; 12], "seed={seed}");
        }
        assert_eq!(count_missed_slots(&simulation), expected, "seed={seed}");
        // Their file has only the first profile, whose slots the workers no longer answer.
        simulation.allow_refusals(true);
        restart_clients(&mut simulation)?;
        assert_eq!((list_serials(&simulation), count_missed_slots(&simulation)), (vec![2; 12], 0), "seed={seed}");
        simulation.finish()?;
    }
    Ok(())
}

/// One slot of a client is due in every tick of its present profile, whether or not it sends that slot.
#[test]
fn change_of_the_tick_leaves_no_due_slot_unsent() -> TestResult {
    // A move takes the response that announces the drain, and a join. The gaps are sampled once a second.
    let (first_tick, move_time, tolerance) = (30 * SECOND, 6 * SECOND, SECOND * 3 / 2);
    for (seed, new_tick_ms) in [(13, 20_000), (14, 40_000)] {
        let change = ProfileChange { request_interval_ms: Some(new_tick_ms), ..NEW_TICK };
        let mut parameters = Parameters::default();
        parameters.use_fleet_links(first_tick.as_millis() as u32);
        parameters.use_profile_change(change);
        (parameters.profile_change, parameters.client_count) = (None, 60);
        (parameters.spec.settings.groups_per_cell, parameters.spec.settings.leases_per_group) = (4, 400);
        let mut simulation = Simulation::start(seed, parameters)?;
        simulation.set_update_interval(Some(4 * first_tick));
        simulation.run_for(2 * first_tick)?;
        simulation.allow_refusals(false);
        let (clients, start) = (simulation.cluster().list_clients(), simulation.cluster().get_time());
        let get_status = |simulation: &Simulation, host| simulation.cluster().get_client_status(host).unwrap();
        // How many slots each client has had on time, and when it had the latest.
        let mut latest_slots =
            Vec::from_iter(clients.iter().map(|&host| (get_status(&simulation, host).slots.on_time, start)));
        let (first_count, mut due_count) = (sum_slot_counters(&simulation, |slots| slots.on_time), 0.0);
        simulation.begin_profile_change(change);
        while let previous_time = simulation.cluster().get_time()
            && previous_time - start < 6 * first_tick
        {
            simulation.run_for(SECOND)?;
            let now = simulation.cluster().get_time();
            for (&host, (slot_count, slot_time)) in clients.iter().zip(&mut latest_slots) {
                let status = get_status(&simulation, host);
                let tick = SECOND * status.tick_ms / 1000;
                due_count += (now - previous_time).div_duration_f64(tick);
                let max_gap = if tick == first_tick { tick } else { first_tick.max(tick + move_time) };
                assert!(
                    now - *slot_time <= max_gap + tolerance,
                    "seed={seed} time={:?} status={status:?}",
                    now - start
                );
                if std::mem::replace(slot_count, status.slots.on_time) < status.slots.on_time {
                    *slot_time = now;
                }
            }
        }
        let on_time_count = sum_slot_counters(&simulation, |slots| slots.on_time) - first_count;
        println!("seed={seed}: {on_time_count} of {due_count:.0} due slots");
        assert!(on_time_count as f64 >= 0.99 * due_count, "seed={seed}: {on_time_count} of {due_count:.0} due slots");
        assert_eq!((list_serials(&simulation), count_missed_slots(&simulation)), (vec![1; 60], 0), "seed={seed}");
        simulation.finish()?;
    }
    Ok(())
}

/// The clients share an address. Those that skip their first slot in the second group ask for a batch during its drain.
/// The address then has so few leases that it exceeds its limit on new sessions, and the group refuses some of them.
#[test]
fn refusal_by_a_draining_group_does_not_count_as_a_full_service() -> TestResult {
    let (tick, parties) = (30 * SECOND, [Party::A, Party::B]);
    let mut parameters = Parameters::default();
    parameters.use_fleet_links(tick.as_millis() as u32);
    (parameters.client_count, parameters.has_shared_client_address, parameters.load) = (100, true, 0.0);
    (parameters.spec.settings.groups_per_cell, parameters.spec.settings.leases_per_group) = (2, 400);
    // Fewer batches meet this deadline, so that 100 clients suffice.
    parameters.spec.generation.deadline_ms = 3000;
    let mut simulation = Simulation::start(1, parameters)?;
    let clients = simulation.cluster().list_clients();
    // The frontends count new sessions in fixed periods of one tick. This offset puts most first slots into one period.
    simulation.run_for(2 * tick + 12 * SECOND)?;
    simulation.sign_profile_change(ProfileChange { request_interval_ms: Some(37_500), ..NEW_TICK }, 100);
    simulation.run_for(2 * SECOND)?;
    simulation.move_groups(&parties, 0, 1);
    simulation.run_for(tick + SECOND)?;
    simulation.run_with_fault(Fault::Hosts(clients.clone(), HostFault::Pause), 3 * SECOND)?;
    simulation.move_groups(&parties, 1, 0);
    simulation.run_for(2 * SECOND)?;
    simulation.move_groups(&parties, 1, 1);
    simulation.run_for(tick + 4 * SECOND)?;
    let cluster = simulation.cluster();
    let reports = cluster.list_role(Role::Frontend).into_iter().map(|host| cluster.get_frontend_status(host).unwrap());
    assert_ne!(reports.map(|report| report.unscheduled_request_count).sum::<u64>(), 0, "no client was refused");
    simulation.move_groups(&parties, 2, 0);
    // A refused client moves at its next tick, and a join takes a few seconds.
    simulation.run_for(tick + 5 * SECOND)?;
    let statuses = Vec::from_iter(clients.iter().map(|&host| simulation.cluster().get_client_status(host).unwrap()));
    let causes = statuses.iter().map(|status| status.protection.get_cause());
    let full_count = causes.filter(|&cause| cause == Some(ProtectionCause::ServiceFull)).count();
    let disconnected_count = statuses.iter().filter(|status| !status.is_connected).count();
    assert_eq!((full_count, disconnected_count), (0, 0));
    simulation.finish()
}

#[test]
fn check_that_is_queued_during_the_drain_of_the_only_group_is_answered() -> TestResult {
    let change = ProfileChange { request_interval_ms: Some(500), stripe_count: None, max_depth: Some(13) };
    let mut parameters = Parameters { load: 0.0, ..Parameters::default() };
    parameters.use_profile_change(change);
    let mut simulation = Simulation::start(3, parameters)?;
    let client = simulation.cluster().list_clients()[0];
    simulation.begin_profile_change(change);
    simulation.wait_until("drain", 5 * SECOND, |simulation| !simulation.cluster().is_serving(client))?;
    assert_eq!(list_serials(&simulation)[0], 0);
    assert!(!matches!(simulation.check_url(client, URL)?, CheckResult::Refused { .. }));
    assert_eq!(list_serials(&simulation)[0], 1);
    simulation.finish()
}

#[test]
fn interrupted_change_of_the_only_group_refuses_no_check_and_can_be_continued() -> TestResult {
    let mut simulation = start_with_updates(11, create_parameters(4, 1, NEW_TICK))?;
    simulation.set_update_interval(Some(15 * SECOND));
    // In the second change, new links must draw the profile that drains.
    for (serial, tick_ms) in [(1, 5000), (2, 4000)] {
        simulation.run_for(10 * SECOND)?;
        simulation.allow_refusals(false);
        simulation.sign_profile_change(ProfileChange { request_interval_ms: Some(tick_ms), ..NEW_TICK }, 50);
        simulation.move_groups(&[Party::A, Party::B], 0, 1);
        simulation.run_for(90 * SECOND)?;
        simulation.allow_refusals(true);
        restart_clients(&mut simulation)?;
        assert_eq!(list_serials(&simulation), [serial - 1; 4]);
        simulation.move_groups(&[Party::A, Party::B], 1, 0);
        simulation.finish_profile_change();
        simulation.run_for(20 * SECOND)?;
        assert_eq!(list_serials(&simulation), [serial; 4]);
    }
    simulation.finish()
}

#[test]
fn only_the_clients_of_a_drained_group_change_their_profile() -> TestResult {
    let mut simulation = Simulation::start(4, create_parameters(60, 4, NEW_TICK))?;
    simulation.run_for(10 * SECOND)?;
    simulation.sign_profile_change(NEW_TICK, 100);
    // Group 0 is the only one to drain, and it serves no profile meanwhile.
    move_next_group(&mut simulation, 0)?;
    simulation.run_for(30 * SECOND)?;
    assert_eq!(list_serials(&simulation), [0; 60]);
    let count_leases = |simulation: &Simulation| {
        let frontend = simulation.cluster().list_nodes(Operator::A, Role::Frontend)[2];
        simulation.cluster().get_frontend_status(frontend).unwrap().lease_count
    };
    let expected = count_leases(&simulation);
    simulation.move_groups(&[Party::A], 1, 1);
    simulation.run_for(20 * SECOND)?;
    let moved_count = list_serials(&simulation).into_iter().sum::<u32>() as usize;
    assert_eq!((moved_count, count_leases(&simulation)), (expected, 0));
    assert!((5..40).contains(&moved_count), "{moved_count}");
    Ok(())
}

#[test]
fn new_links_draw_by_the_signed_weights_among_the_profiles_that_both_operators_list() -> TestResult {
    for (percent, parties, expected) in [
        (100, &[Party::A][..], 0..=0),
        (0, &[Party::A, Party::B], 0..=0),
        (50, &[Party::A, Party::B], 10..=30),
        (100, &[Party::A, Party::B], 40..=40),
    ] {
        let mut simulation = Simulation::start(5, create_parameters(40, 2, NEW_TICK))?;
        simulation.sign_profile_change(NEW_TICK, percent);
        simulation.move_groups(parties, 1, 0);
        restart_clients(&mut simulation)?;
        let newest_count: u32 = list_serials(&simulation).into_iter().sum();
        assert!(expected.contains(&newest_count), "{newest_count} clients with {percent}% at {parties:?}");
    }
    Ok(())
}

#[test]
fn profile_that_an_operator_has_forced_on_a_client_does_not_outlast_its_links() -> TestResult {
    let mut simulation = Simulation::start(6, create_parameters(8, 2, NEW_TICK))?;
    simulation.sign_profile_change(NEW_TICK, 0);
    move_next_group(&mut simulation, 0)?;
    simulation.move_groups(&[Party::A], 1, 1);
    simulation.run_for(20 * SECOND)?;
    assert_eq!(list_serials(&simulation), [1; 8]);
    simulation.move_groups(&[Party::A], 1, 0);
    simulation.run_for(20 * SECOND)?;
    assert_eq!(list_serials(&simulation), [1; 8]);
    simulation.run_with_fault(Fault::Hosts(simulation.cluster().list_clients(), HostFault::Suspend), 30 * SECOND)?;
    simulation.run_for(15 * SECOND)?;
    simulation.wait_for_recovery()?;
    assert_eq!(list_serials(&simulation), [0; 8]);
    Ok(())
}

#[test]
fn clients_take_the_other_profile_when_the_groups_of_the_drawn_one_are_full() -> TestResult {
    let mut parameters = create_parameters(30, 2, NEW_TICK);
    parameters.spec.settings.leases_per_group = 24;
    let mut simulation = Simulation::start(7, parameters)?;
    simulation.sign_profile_change(NEW_TICK, 100);
    let clients = crash_hosts(&simulation.cluster().list_clients(), DiskFault::Current);
    simulation.move_groups(&[Party::A, Party::B], 1, 0);
    simulation.run_with_fault(clients, 30 * SECOND)?;
    simulation.wait_for_recovery()?;
    let newest_count: u32 = list_serials(&simulation).into_iter().sum();
    assert!((6..=24).contains(&newest_count), "{newest_count}");
    Ok(())
}

#[test]
fn change_ends_without_a_refusal_whenever_one_node_is_killed() -> TestResult {
    let roles = [Role::Publisher, Role::Store, Role::Worker, Role::Frontend];
    for (seed, (role, delay_seconds)) in
        (10..).zip(roles.into_iter().flat_map(|role| [0, 6, 12, 18].map(|delay| (role, delay))))
    {
        let mut simulation = start_with_updates(seed, create_parameters(4, 1, EVERYTHING))?;
        simulation.set_update_interval(Some(15 * SECOND));
        simulation.run_for(10 * SECOND)?;
        simulation.allow_refusals(false);
        simulation.begin_profile_change(EVERYTHING);
        simulation.run_for(delay_seconds * SECOND)?;
        let host = simulation.cluster().list_role(role)[0];
        simulation.run_with_fault(crash_hosts(&[host], DiskFault::Current), 20 * SECOND)?;
        simulation.finish()?;
        assert_eq!(list_serials(&simulation), [1; 4], "seed={seed}");
    }
    Ok(())
}

#[test]
fn restored_backup_with_the_previous_stripes_is_served_in_the_new_ones() -> TestResult {
    let mut simulation = Simulation::start(8, create_parameters(2, 1, EVERYTHING))?;
    simulation.publish_update()?;
    let backup_number = simulation.get_saved_version();
    simulation.begin_profile_change(EVERYTHING);
    simulation.wait_for_profile_change()?;
    simulation.restore_version(backup_number)?;
    simulation.finish()
}

/// Replaces the publisher's root in the files, retires the previous one, and returns that.
fn retire_publisher_root(simulation: &mut Simulation) -> SecretKey {
    let previous = simulation.deployment().root_secrets[Party::Publisher as usize].clone();
    simulation.rotate_root(Party::Publisher);
    simulation.renew_delegations(Party::Publisher, 86_400, 86_400);
    simulation.change_key_statement(Party::Publisher, KeyStatement::retire_previous_root);
    previous
}

/// Signs the link profiles in the files with `root`, after `change`.
fn replace_profiles(simulation: &Simulation, root: &SecretKey, change: impl FnOnce(&mut LinkProfiles)) {
    let mut profiles = simulation.deployment().link_profiles.as_ref().unwrap().get_unverified().clone();
    change(&mut profiles);
    simulation.deployment().link_profiles = Some(Signed::sign(profiles, root));
}

#[test]
fn clients_accept_no_profiles_of_a_retired_root() -> TestResult {
    let mut simulation = Simulation::start(9, create_parameters(8, 2, NEW_TICK))?;
    simulation.sign_profile_change(NEW_TICK, 0);
    simulation.move_groups(&[Party::A, Party::B], 1, 0);
    let retired_root = retire_publisher_root(&mut simulation);
    let newest_root = simulation.deployment().root_secrets[Party::Publisher as usize].clone();
    // Operator A offers the opposite share under the same serial, and never one that the newest root has signed.
    for (percent, forged_percent, expected) in [(0, 100, 0), (100, 1, 1)] {
        replace_profiles(&simulation, &newest_root, |profiles| profiles.newest_percent = percent);
        simulation.reload_servers(Party::Publisher, |_| true);
        replace_profiles(&simulation, &retired_root, |profiles| profiles.newest_percent = forged_percent);
        simulation.reload_servers(Party::Publisher, |node| node.party == Party::A);
        simulation.publish_update()?;
        restart_clients(&mut simulation)?;
        assert_eq!(list_serials(&simulation), [expected; 8]);
    }
    Ok(())
}

#[test]
fn profiles_of_a_retired_root_that_arrive_before_the_retirement_are_not_drawn() -> TestResult {
    let mut parameters = create_parameters(24, 2, NEW_TICK);
    parameters.spec.generation.freshness_ms = 600_000;
    let mut simulation = Simulation::start(9, parameters)?;
    simulation.sign_profile_change(NEW_TICK, 100);
    simulation.move_groups(&[Party::A, Party::B], 1, 0);
    simulation.run_for(10 * SECOND)?;
    // Operator A's frontends announce no statement, and keep offering a share of 100%.
    let frontends = simulation.cluster().list_nodes(Operator::A, Role::Frontend);
    simulation.start_fault(Fault::Partition(frontends.clone(), simulation.cluster().list_role(Role::Store)));
    retire_publisher_root(&mut simulation);
    // With its size and the loss, the statement reaches some clients several ticks after the profiles.
    simulation.start_fault(Fault::Network(NetworkConditions { loss_probability: 0.3, ..NetworkConditions::default() }));
    simulation.change_key_statement(Party::Publisher, |statement| {
        (0..120).for_each(|index| statement.revoke_key(&ByteArray([index; 32])))
    });
    let newest_root = simulation.deployment().root_secrets[Party::Publisher as usize].clone();
    replace_profiles(&simulation, &newest_root, |profiles| profiles.newest_percent = 0);
    simulation.reload_servers(Party::Publisher, |node| node.party != Party::A);
    simulation.run_with_fault(crash_hosts(&simulation.cluster().list_clients(), DiskFault::Current), SECOND)?;
    simulation.run_for(60 * SECOND)?;
    assert_eq!(simulation.get_key_serial(frontends[0], Party::Publisher), Some(0));
    assert_eq!(list_serials(&simulation), [0; 24]);
    Ok(())
}

#[test]
fn client_leaves_a_profile_that_it_has_drawn_before_its_root_was_retired() -> TestResult {
    let mut simulation = Simulation::start(12, create_parameters(16, 2, NEW_TICK))?;
    let list_ticks = |simulation: &Simulation| {
        let cluster = simulation.cluster();
        Vec::from_iter(cluster.list_clients().into_iter().map(|host| cluster.get_client_status(host).unwrap().tick_ms))
    };
    simulation.sign_profile_change(NEW_TICK, 100);
    simulation.move_groups(&[Party::A, Party::B], 1, 0);
    // Operator A's group 1 still runs the previous profile, and offers another tick under the serial of the new one.
    let stolen_root = simulation.deployment().root_secrets[Party::Publisher as usize].clone();
    replace_profiles(&simulation, &stolen_root, |profiles| profiles.newest.request_interval_ms = 5250);
    simulation.reload_servers(Party::Publisher, |node| {
        (node.party, node.role, node.index / 2) == (Party::A, Role::Frontend, 1)
    });
    replace_profiles(&simulation, &stolen_root, |profiles| profiles.newest.request_interval_ms = 5000);
    restart_clients(&mut simulation)?;
    assert!(list_ticks(&simulation).contains(&5250));
    // Versions continue while both operators still offer the retired root's profiles.
    retire_publisher_root(&mut simulation);
    simulation.reload_servers(Party::Publisher, |_| true);
    simulation.run_for(30 * SECOND)?;
    simulation.publish_update()?;
    let newest_root = simulation.deployment().root_secrets[Party::Publisher as usize].clone();
    replace_profiles(&simulation, &newest_root, |_| {});
    simulation.reload_servers(Party::Publisher, |_| true);
    simulation.run_for(30 * SECOND)?;
    assert_eq!(list_ticks(&simulation), [5000; 16]);
    Ok(())
}
