//! Who gets a lease, and who keeps it.

use blindlist_client::Refusal;
use blindlist_protocol::messages::client::Intent;
use blindlist_protocol::{Operator, Profile, Role};
use blindlist_runtime::simulation::Crash;

use crate::cluster::{Cluster, SECOND, create_paired_fleet_spec, create_spec, remove_optional_prefilter};
use crate::scripted_client::start_scripted_client;
use crate::{TICK, count_failed_slots, start_reference};

const PRIVATE_ADDRESS: [u8; 4] = [10, 3, 0, 1];

#[test]
fn clients_fill_every_lease_and_a_further_one_is_refused_unnoticed() {
    for seed in 0..3 {
        let mut cluster = start_reference(8, seed);
        cluster.world.run_for(10 * SECOND);
        let failed_before = count_failed_slots(&cluster);
        cluster.add_clients(1);
        cluster.run_checks(1, 6 * SECOND);
        cluster.run_checks(1, SECOND);
        let results = cluster.collect_results(SECOND);
        assert_eq!((results.answer_count, results.refusals), (16, vec![Refusal::ServiceFull; 2]), "seed {seed}");
        // The refused client learns the version from its refusals, and loses the slots that it then sends.
        let refused_slots = cluster.get_client_status(8).slots;
        assert_eq!(refused_slots.on_time, 0, "seed {seed}");
        assert_eq!(count_failed_slots(&cluster) - refused_slots.lost, failed_before, "seed {seed}");
        cluster.world.crash_host(cluster.clients[0].0, Crash::Kill);
        cluster.world.run_for(18 * SECOND);
        assert!(cluster.get_client_status(8).is_connected, "seed {seed}");
    }
}

#[test]
fn admitted_client_keeps_its_lease_when_its_whole_group_restarts() {
    for seed in 0..5 {
        let mut cluster = start_reference(1, seed);
        cluster.world.run_for(10 * SECOND);
        cluster.add_clients(1);
        for operator in Operator::BOTH {
            (0..2).for_each(|index| {
                cluster.world.restart_host(cluster.get_host(operator, Role::Frontend, index), Crash::Kill)
            });
        }
        cluster.world.run_for(6 * SECOND);
        assert!(cluster.get_client_status(0).is_connected && !cluster.get_client_status(1).is_connected, "seed {seed}");
    }
}

#[test]
fn session_survives_a_port_change_and_recovers_from_an_address_change() {
    let mut cluster = start_reference(1, 6);
    let failed_before = count_failed_slots(&cluster);
    cluster.world.rebind_socket(cluster.clients[0].0, 0, ([10, 1, 0, 0], 2).into());
    cluster.run_checks(10, TICK);
    // The responses that were on their way to the old port are lost.
    assert!(count_failed_slots(&cluster) <= failed_before + 2);
    cluster.world.rebind_socket(cluster.clients[0].0, 0, ([10, 2, 0, 0], 2).into());
    cluster.run_checks(10, TICK);
    assert_eq!(cluster.collect_results(2 * SECOND).answer_count, 20);
}

#[test]
fn sessions_without_a_lease_do_not_lock_out_an_admitted_client() {
    let mut cluster = start_reference(1, 11);
    start_scripted_client(&mut cluster, PRIVATE_ADDRESS, 4200, Vec::new());
    cluster.world.run_for(4 * SECOND);
    assert!(cluster.get_frontend_report(Operator::A, 0).client_links.handshakes_completed > 4096);
    cluster.world.rebind_socket(cluster.clients[0].0, 0, ([10, 2, 0, 0], 2).into());
    cluster.world.run_for(3 * SECOND);
    assert!(cluster.get_client_status(0).is_connected);
}

#[test]
fn frontend_handles_one_request_header_in_each_datagram() {
    let mut cluster = Cluster::start(&create_spec(Profile::Reference, 200, 1, 8), 12);
    start_scripted_client(&mut cluster, PRIVATE_ADDRESS, 1, vec![Intent::Join, Intent::Release]);
    cluster.world.run_for(SECOND);
    let report = cluster.get_frontend_report(Operator::A, 0);
    assert!(report.lease_count == 1 && report.counters.malformed_frames > 0, "{report:?}");
}

#[test]
fn one_public_address_leaves_half_of_the_leases_to_others() {
    let mut spec = create_spec(Profile::Fleet, 30_000, 1200, 1);
    spec.settings.leases_per_group = 1200;
    let mut cluster = Cluster::start(&spec, 15);
    let mut add_sessions = |address, session_count| {
        let host = start_scripted_client(&mut cluster, address, session_count, vec![Intent::Join]);
        cluster.world.run_for(4 * SECOND);
        (host, cluster.get_frontend_report(Operator::A, 0).lease_count)
    };
    let (greedy, lease_count) = add_sessions([203, 0, 113, 1], 700);
    assert_eq!(lease_count, 600);
    assert_eq!(add_sessions([203, 0, 113, 2], 300).1, 600 + 256);
    assert_eq!(add_sessions(PRIVATE_ADDRESS, 300).1, 600 + 256 + 300);
    // The address's count falls with its leases, so the others' waiting sessions and its own next ones are admitted.
    cluster.world.crash_host(greedy, Crash::Kill);
    cluster.world.run_for(125 * SECOND);
    assert_eq!(cluster.get_frontend_report(Operator::A, 0).lease_count, 600);
    cluster.world.start_host(greedy);
    cluster.world.run_for(4 * SECOND);
    assert_eq!(cluster.get_frontend_report(Operator::A, 0).lease_count, 600 + 256);
}

#[test]
fn full_groups_with_a_long_tick_keep_their_slots_on_time() {
    const CLIENT_COUNT: u32 = 240;
    for mut spec in [create_spec(Profile::Fleet, 1500, CLIENT_COUNT, 1), create_paired_fleet_spec(1500, CLIENT_COUNT)] {
        spec.settings.groups_per_cell = 1;
        remove_optional_prefilter(&mut spec);
        let mut cluster = Cluster::start(&spec, 16);
        cluster.add_clients(CLIENT_COUNT as usize);
        cluster.wait_until_ready(CLIENT_COUNT as usize, 14 * SECOND);
        cluster.world.run_for(4 * SECOND);
        let failed_before = count_failed_slots(&cluster);
        cluster.world.run_for(3 * SECOND);
        assert_eq!(count_failed_slots(&cluster), failed_before, "suite={}", spec.generation.suite);
    }
}

#[test]
fn fleet_admits_its_client_count_at_both_members() {
    for (client_count, seed) in [(1, 1), (7, 2), (50, 3), (50, 4), (100, 5), (150, 6), (300, 7)] {
        let mut cluster = Cluster::start(&create_spec(Profile::Fleet, 5000, client_count, 1), seed);
        cluster.add_clients(client_count as usize);
        (0..client_count as usize).for_each(|index| cluster.install_snapshot(index));
        cluster.wait_until_ready(client_count as usize, 20 * SECOND);
        cluster.world.run_for(10 * SECOND);
        for (operator, index) in Operator::BOTH.into_iter().flat_map(|operator| [(operator, 0), (operator, 1)]) {
            assert_eq!(cluster.get_frontend_report(operator, index).lease_count, client_count as usize, "seed {seed}");
        }
    }
}

#[test]
fn restarted_member_confirms_a_lease_only_once_its_client_sends_slots_again() {
    let mut cluster = Cluster::start(&create_spec(Profile::Fleet, 5000, 20, 1), 8);
    cluster.add_clients(20);
    (0..20).for_each(|index| cluster.install_snapshot(index));
    cluster.wait_until_ready(20, 20 * SECOND);
    cluster.world.run_for(10 * SECOND);
    let restarted = cluster.get_host(Operator::A, Role::Frontend, 0);
    cluster.world.crash_host(restarted, Crash::Kill);
    cluster.world.start_host(restarted);
    let mut get_confirmed_leases = |seconds| {
        cluster.world.run_for(seconds * SECOND);
        let report = cluster.get_frontend_report(Operator::A, 0);
        (report.confirmed_lease_count, report.oldest_used_version)
    };
    assert_eq!(get_confirmed_leases(2), (0, None));
    assert_eq!(get_confirmed_leases(25), (20, Some(1)));
}
