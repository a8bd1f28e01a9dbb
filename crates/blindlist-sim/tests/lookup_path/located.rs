//! Profile `fleet` under packet loss and failing frontends: located slots, coded fragments and adopted shares.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use blindlist_link::RekeyPolicy;
use blindlist_protocol::{Operator, Profile, Role};
use blindlist_runtime::Time;
use blindlist_runtime::simulation::{Crash, HostId, NetworkConditions};

use crate::cluster::{Cluster, SECOND, create_spec};
use crate::count_failed_slots;

const TICK: Duration = Duration::from_secs(5);

fn start_cluster(client_count: u32, seed: u64) -> Cluster {
    let mut cluster = Cluster::start(&create_spec(Profile::Fleet, TICK.as_millis() as u32, client_count, 1), seed);
    cluster.add_clients(client_count as usize);
    (0..client_count as usize).for_each(|index| cluster.install_snapshot(index));
    cluster.wait_until_ready(client_count as usize, 14 * SECOND);
    cluster.world.run_for(2 * TICK);
    cluster
}

fn list_clients(cluster: &Cluster) -> Vec<HostId> {
    cluster.clients.iter().map(|client| client.0).collect()
}

/// Runs `tick_count` ticks with a check from every client, and asserts that no slot fails and that all are answered.
fn assert_no_slot_fails(cluster: &mut Cluster, tick_count: u32) {
    let (client_count, on_time_count) = (cluster.clients.len(), cluster.sum_slot_counters(|slots| slots.on_time));
    (0..client_count).for_each(|index| cluster.submit_check(index, 1 + index as u64 % 15));
    let results = cluster.collect_results(tick_count * TICK);
    assert_eq!((results.answer_count, count_failed_slots(cluster)), (client_count, 0), "{results:?}");
    let expected = on_time_count + u64::from(tick_count - 1) * client_count as u64;
    assert!(cluster.sum_slot_counters(|slots| slots.on_time) >= expected);
}

#[test]
fn each_member_can_crash_and_return_without_a_failed_slot() {
    let mut cluster = start_cluster(20, 1);
    for member_index in [0, 1, 0] {
        let hosts = Operator::BOTH.map(|operator| cluster.get_host(operator, Role::Frontend, member_index));
        hosts.iter().for_each(|&host| cluster.world.crash_host(host, Crash::Kill));
        assert_no_slot_fails(&mut cluster, 2 + 4 * member_index as u32);
        hosts.iter().for_each(|&host| cluster.world.start_host(host));
        assert_no_slot_fails(&mut cluster, 4);
        assert_eq!(cluster.get_frontend_report(Operator::A, member_index).lease_count, 20);
    }
}

#[test]
fn member_that_is_cut_off_from_its_workers_costs_no_slot() {
    for member_index in 0..2 {
        let mut cluster = start_cluster(20, 2);
        let workers: Vec<_> = (0..8).map(|index| cluster.get_host(Operator::A, Role::Worker, index)).collect();
        let frontend = cluster.get_host(Operator::A, Role::Frontend, member_index);
        cluster.world.partition_both_ways(&[frontend], &workers);
        assert_no_slot_fails(&mut cluster, 8);
        assert!(cluster.get_frontend_report(Operator::A, member_index).counters.refused > 100);
    }
}

#[test]
fn member_answers_the_slots_that_reached_only_its_partner_and_renews_no_lease_for_them() {
    for member_index in 0..2 {
        let mut cluster = start_cluster(20, 3);
        let [member, partner] =
            [member_index, 1 - member_index].map(|index| cluster.get_host(Operator::A, Role::Frontend, index));
        let clients = list_clients(&cluster);
        cluster.world.partition_one_way(&clients, &[member]);
        cluster.world.partition_one_way(&[partner], &clients);
        assert_no_slot_fails(&mut cluster, 3);
        assert!(cluster.get_frontend_report(Operator::A, member_index).counters.adopted >= 40);
        cluster.world.run_for(3 * TICK);
        assert_eq!(cluster.get_frontend_report(Operator::A, member_index).lease_count, 0);
    }
}

#[test]
fn rolling_restart_of_both_members_in_turn_costs_no_slot() {
    let mut cluster = start_cluster(20, 6);
    for member_index in [0, 1, 0, 1] {
        let hosts = Operator::BOTH.map(|operator| cluster.get_host(operator, Role::Frontend, member_index));
        hosts.iter().for_each(|&host| cluster.world.restart_host(host, Crash::Kill));
        // The next member stops as soon as this one has readmitted every lease.
        let end = cluster.world.get_time() + 4 * TICK;
        while Operator::BOTH.iter().any(|&side| cluster.get_frontend_report(side, member_index).lease_count < 20) {
            assert!(cluster.world.get_time() < end, "member {member_index} has not readmitted its clients");
            cluster.world.run_for(SECOND / 10);
        }
        // Slots that it has not received may still be in flight at its partner.
        cluster.world.run_for(3 * SECOND);
    }
    assert_no_slot_fails(&mut cluster, 3);
}

#[test]
fn burst_of_loss_that_starts_with_the_first_request_leaves_the_second_ones() {
    const BURST: Duration = Duration::from_millis(140);
    let mut cluster = start_cluster(1, 7);
    let (client, mut burst_start, drop_count) = (cluster.clients[0].0, Time(0), Rc::new(Cell::new(0)));
    let shared_count = Rc::clone(&drop_count);
    cluster.world.set_drop_filter(move |sent, _, _| {
        if sent.host == client && sent.time - burst_start > TICK / 2 {
            burst_start = sent.time;
        }
        let is_dropped = sent.host == client && sent.time - burst_start < BURST;
        shared_count.set(shared_count.get() + u32::from(is_dropped));
        is_dropped
    });
    assert_no_slot_fails(&mut cluster, 3);
    assert_eq!(drop_count.get(), 2 * 3);
}

/// With a tick of over a minute the response to a rekey is not split. Both members send it in the same tick, and their
/// remaining fragments just suffice.
#[test]
fn handshake_reply_displaces_one_fragment_only() {
    for (lost_datagram_indices, expected_count) in [(0..0, 0), (0..2, 1)] {
        let mut spec = create_spec(Profile::Fleet, 80_000, 1, 1);
        (spec.settings.data_shards, spec.settings.parity_shards, spec.settings.control_interval_ms) = (1, 0, 2000);
        (spec.settings.batch_interval_ms, spec.settings.worker_lane_bytes) = (400, 100_000);
        let mut cluster = Cluster::start(&spec, 8);
        cluster.world.run_for(30 * SECOND);
        cluster.add_clients(1);
        cluster.world.run_for(3500 * SECOND);
        let (client, partner) = (cluster.clients[0].0, cluster.get_host(Operator::A, Role::Frontend, 1));
        cluster.world.set_drop_filter(move |sent, receiver, index| {
            (sent.host, receiver) == (partner, client) && lost_datagram_indices.contains(&index)
        });
        cluster.world.run_for(780 * SECOND);
        assert_eq!(cluster.get_frontend_report(Operator::A, 0).client_links.handshakes_completed, 2);
        assert_eq!(count_failed_slots(&cluster), expected_count);
    }
}

#[test]
fn three_percent_loss_on_client_links_fails_under_one_slot_in_two_hundred() {
    let mut cluster = start_cluster(200, 4);
    let delay = Duration::from_millis(30)..=Duration::from_millis(40);
    let conditions = NetworkConditions { delay, loss_probability: 0.03, ..NetworkConditions::default() };
    list_clients(&cluster).into_iter().for_each(|host| cluster.world.set_host_conditions(host, conditions.clone()));
    let sent_count = cluster.sum_slot_counters(|slots| slots.sent);
    cluster.world.run_for(60 * TICK);
    let (sent_count, failed_count) =
        (cluster.sum_slot_counters(|slots| slots.sent) - sent_count, count_failed_slots(&cluster));
    assert!(
        sent_count.abs_diff(12_000) < 20 && (1..60).contains(&failed_count),
        "{failed_count} of {sent_count} slots failed"
    );
}

#[test]
fn records_arrive_over_a_round_trip_of_900_ms_in_every_profile() {
    for (profile, tick_ms, slot_count) in
        [(Profile::Fleet, 30_000, 1), (Profile::Small, 200, 8), (Profile::Reference, 200, 8)]
    {
        let mut cluster = Cluster::start(&create_spec(profile, tick_ms, 1, slot_count), 5);
        cluster.add_clients(1);
        let delay = Duration::from_millis(450)..=Duration::from_millis(450);
        cluster
            .world
            .set_host_conditions(cluster.clients[0].0, NetworkConditions { delay, ..NetworkConditions::default() });
        if profile == Profile::Fleet {
            cluster.install_snapshot(0);
        }
        cluster.wait_until_ready(1, 14 * SECOND);
        cluster.submit_check(0, 5);
        let results = cluster.collect_results(Duration::from_millis(tick_ms.into()) + 5 * SECOND);
        assert_eq!(results.answer_count, 1, "{profile:?}: {results:?}");
    }
}

/// Returns a cluster with a 30 s tick whose clients' first rekeys are due in two minutes.
fn start_cluster_before_rekeys(client_count: u32, seed: u64) -> Cluster {
    let mut spec = create_spec(Profile::Fleet, 30_000, client_count, 1);
    let settings = &mut spec.settings;
    (settings.data_shards, settings.parity_shards) = (1, 0);
    (settings.control_interval_ms, settings.worker_lane_bytes, settings.frontend_lane_bytes) = (500, 60_000, 2000);
    let mut cluster = Cluster::start(&spec, seed);
    cluster.world.run_for(10 * SECOND);
    cluster.add_clients(client_count as usize);
    (0..client_count as usize).for_each(|index| cluster.install_snapshot(index));
    cluster.world.run_for(RekeyPolicy::CLIENT.interval - 120 * SECOND);
    cluster
}

/// Returns the number of handshakes that a frontend of operator A has completed with clients.
fn count_client_handshakes(cluster: &mut Cluster, member_index: usize) -> u64 {
    cluster.get_frontend_report(Operator::A, member_index).client_links.handshakes_completed
}

#[test]
fn rekey_costs_no_slot_while_the_partner_is_down_or_cut_off() {
    for is_killed in [true, false] {
        let mut cluster = start_cluster_before_rekeys(20, 7);
        let partner = cluster.get_host(Operator::A, Role::Frontend, 1);
        if is_killed {
            cluster.world.crash_host(partner, Crash::Kill);
        } else {
            let workers = [0, 1].map(|index| cluster.get_host(Operator::A, Role::Worker, index));
            cluster.world.partition_both_ways(&[partner], &workers);
        }
        cluster.world.run_for(9 * 60 * SECOND);
        assert_eq!((count_failed_slots(&cluster), count_client_handshakes(&mut cluster, 0)), (0, 40));
    }
}

#[test]
fn update_that_is_complete_before_both_operators_list_it_is_not_downloaded_again() {
    let mut cluster = start_cluster(8, 9);
    let frontends = [0, 1].map(|index| cluster.get_host(Operator::B, Role::Frontend, index));
    let stores = [0, 1, 2].map(|index| cluster.get_host(Operator::B, Role::Store, index));
    cluster.world.partition_both_ways(&frontends, &stores);
    cluster.publish_version();
    cluster.world.run_for(4 * TICK);
    let list_filter_versions =
        |cluster: &Cluster| Vec::from_iter((0..8).map(|index| cluster.get_client_status(index).filter_version));
    assert_eq!(list_filter_versions(&cluster), [Some(1); 8]);
    cluster.world.heal_partitions();
    cluster.world.run_for(TICK + 3 * SECOND);
    assert_eq!(list_filter_versions(&cluster), [Some(2); 8]);
}
