//! Sessions that move between batches while a request is in flight.

use std::time::Duration;

use blindlist_protocol::messages::client::{Intent, RequestHeader};
use blindlist_protocol::{Operator, Profile, Role};
use blindlist_runtime::simulation::NetworkConditions;

use crate::cluster::{Cluster, SECOND, create_spec};
use crate::count_failed_slots;
use crate::manual_client::{ManualClient, Request};

/// The deadline lets no request skip a batch, and the tick equals `reply_timeout_ms`, so a request has one response.
#[test]
fn jitter_across_a_batch_boundary_costs_no_slot() {
    const CLIENT_COUNT: usize = 16;
    let mut spec = create_spec(Profile::Small, 1000, 4 * CLIENT_COUNT as u32, 1);
    (spec.generation.deadline_ms, spec.generation.frontends_per_client) = (1500, 1);
    let settings = &mut spec.settings;
    (settings.batch_interval_ms, settings.reply_delay_ms, settings.reply_timeout_ms) = (250, 750, 1000);
    (settings.control_interval_ms, settings.worker_lane_bytes) = (500, 25_000);
    let mut cluster = Cluster::start(&spec, 1);
    cluster.add_clients(CLIENT_COUNT);
    let delay = Duration::from_millis(5)..=Duration::from_millis(45);
    let conditions = NetworkConditions { delay, ..NetworkConditions::default() };
    cluster.clients.iter().for_each(|client| cluster.world.set_host_conditions(client.0, conditions.clone()));
    cluster.wait_until_ready(CLIENT_COUNT, 60 * SECOND);
    cluster.world.run_for(5 * SECOND);
    let count_slots =
        |cluster: &Cluster| (count_failed_slots(cluster), cluster.sum_slot_counters(|slots| slots.on_time));
    let (failed_before, on_time_before) = count_slots(&cluster);
    cluster.world.run_for(30 * SECOND);
    let (failed_after, on_time_after) = count_slots(&cluster);
    assert_eq!(failed_after - failed_before, 0);
    assert!(on_time_after - on_time_before >= 29 * CLIENT_COUNT as u64);
}

fn start_fleet(tick: Duration, client_count: u32, lease_count: u32, seed: u64) -> Cluster {
    let mut cluster = Cluster::start(&create_spec(Profile::Fleet, tick.as_millis() as u32, lease_count, 1), seed);
    cluster.add_clients(client_count as usize);
    cluster.wait_until_ready(client_count as usize, 14 * SECOND);
    cluster.world.run_for(2 * tick);
    cluster
}

/// The requests of a pause arrive at once, and are more than the three batches within the deadline hold.
#[test]
fn repeated_pauses_of_both_members_end_no_lease_in_a_half_empty_group() {
    const TICK: Duration = Duration::from_secs(10);
    for is_tick_first in [false, true] {
        let mut cluster = start_fleet(TICK, 500, 1000, 2);
        let members = [0, 1].map(|index| cluster.get_host(Operator::A, Role::Frontend, index));
        let clients = Vec::from_iter(cluster.clients.iter().map(|client| client.0));
        let frontends =
            Vec::from_iter(cluster.deployment.topologies[0].cells[0].iter_frontends().map(|(_, addresses)| addresses));
        let (sender, requests) = std::sync::mpsc::channel();
        cluster.world.set_send_observer(move |sent| {
            if is_tick_first && frontends.iter().any(|frontend| frontend.public == sent.destination) {
                sender.send((sent.source, sent.destination, sent.bytes.to_vec())).unwrap();
            }
        });
        for _ in 0..5 {
            // A simulated process reads its queue before it runs a tick, so the other order needs a queue of the test.
            requests.try_iter().for_each(drop);
            cluster.world.partition_one_way(if is_tick_first { &clients } else { &[] }, &members);
            members.iter().for_each(|&host| cluster.world.pause_host(host));
            cluster.world.run_for(2 * SECOND - SECOND / 1000);
            members.iter().for_each(|&host| cluster.world.resume_host(host));
            cluster.world.run_for(SECOND / 1000);
            cluster.world.heal_partitions();
            requests
                .try_iter()
                .for_each(|(source, destination, bytes)| cluster.world.inject_datagram(source, destination, &bytes));
            for _ in 2..TICK.as_secs() {
                cluster.world.run_for(SECOND);
                assert_eq!(
                    cluster.get_frontend_report(Operator::A, 0).lease_count,
                    500,
                    "is_tick_first={is_tick_first}"
                );
            }
        }
    }
}

#[test]
fn late_request_costs_no_later_slot() {
    for (tick_ms, lateness_ms) in [1000, 2000, 2600, 3000, 4000].into_iter().flat_map(|tick| [(tick, 500), (tick, 800)])
    {
        let (tick, lateness) = (Duration::from_millis(tick_ms), Duration::from_millis(lateness_ms));
        let mut cluster = start_fleet(tick, 20, 2000, 3);
        let set_conditions = |cluster: &mut Cluster, conditions: NetworkConditions| {
            cluster.clients.iter().for_each(|client| cluster.world.set_host_conditions(client.0, conditions.clone()));
        };
        set_conditions(&mut cluster, NetworkConditions { delay: lateness..=lateness, ..NetworkConditions::default() });
        cluster.world.run_for(tick);
        set_conditions(&mut cluster, NetworkConditions::default());
        cluster.world.run_for(10 * tick + 5 * SECOND);
        // The delay also affects the responses to one earlier slot.
        let failed_count = count_failed_slots(&cluster);
        assert!(failed_count <= 2 * 20, "tick={tick:?} lateness={lateness:?} failed_count={failed_count}");
    }
}

/// With a tick of 4 s, the delay of 2.4 s is over half a tick.
#[test]
fn responses_stay_within_half_a_tick_of_their_time_when_a_client_replaces_its_session() {
    const TICK: Duration = Duration::from_secs(4);
    let mut cluster = start_fleet(TICK, 0, 100, 4);
    let frontend = cluster.deployment.topologies[0].cells[0].groups[0].members[0].public;
    let client = ManualClient::connect(&mut cluster, 1);
    let ticket = Some(client.obtain_ticket(&mut cluster, 0));
    let (sender, receiver) = std::sync::mpsc::channel();
    cluster.world.set_send_observer(move |sent| {
        if sent.source == frontend {
            sender.send(sent.time).unwrap();
        }
    });
    for sequence in 2..30 {
        let header = RequestHeader { sequence, intent: Intent::Query, ticket };
        client.send_request(&mut cluster, Request { member_index: 0, header, key_seed: None });
        cluster.world.run_for(SECOND / 10);
        client.reconnect(&mut cluster, 0);
        cluster.world.run_for(TICK * sequence / 30);
    }
    let times = Vec::from_iter(receiver.try_iter());
    let gaps = Vec::from_iter(times.windows(2).map(|pair| pair[1] - pair[0]));
    let range = TICK / 2 - SECOND / 10..=TICK * 3 / 2 + SECOND / 10;
    assert!(gaps.len() >= 27 && gaps.iter().all(|gap| range.contains(gap)), "gaps={gaps:?}");
}

/// The network reorders the datagrams of a request, of which only the first has its header.
#[test]
fn slots_that_arrive_before_the_header_of_the_first_request_are_answered() {
    let mut spec = create_spec(Profile::Fleet, 4000, 400, 1);
    spec.generation.slots_per_request = 8;
    let mut cluster = Cluster::start(&spec, 5);
    cluster.add_clients(20);
    cluster.world.run_for(15 * SECOND);
    assert_eq!(count_failed_slots(&cluster), 0);
    assert!(cluster.sum_slot_counters(|slots| slots.on_time) >= 20 * 8);
}

/// The worker answers the first member's key before the second member has the request that gives the session a phase.
#[test]
fn second_member_answers_the_first_slot_of_each_client() {
    let mut spec = create_spec(Profile::Fleet, 4000, 200, 1);
    // An answer then takes less than the 150 ms between the two members' requests.
    spec.settings.batch_interval_ms = 25;
    let mut cluster = Cluster::start(&spec, 6);
    cluster.add_clients(50);
    cluster.world.run_for(12 * SECOND);
    for (operator, index) in Operator::BOTH.into_iter().flat_map(|operator| [(operator, 0), (operator, 1)]) {
        let counters = cluster.get_frontend_report(operator, index).counters;
        assert!(counters.answered >= 50 && counters.refused == 0, "frontend {index} of {operator}: {counters:?}");
    }
}

/// The requests of half a second arrive together, and are more than the three batches within the deadline hold.
#[test]
fn requests_that_arrive_together_shortly_after_their_batches_are_on_time() {
    let mut cluster = start_fleet(4 * SECOND, 760, 800, 8);
    let failed_before = count_failed_slots(&cluster);
    let clients = Vec::from_iter(cluster.clients.iter().map(|client| client.0));
    let frontends = Operator::BOTH.map(|operator| cluster.list_hosts(operator, Role::Frontend)).concat();
    let addresses = cluster.deployment.topologies.iter().flat_map(|topology| topology.cells[0].iter_frontends());
    let addresses = Vec::from_iter(addresses.map(|(_, addresses)| addresses.public));
    let (sender, requests) = std::sync::mpsc::channel();
    cluster.world.set_send_observer(move |sent| {
        if addresses.contains(&sent.destination) {
            sender.send((sent.source, sent.destination, sent.bytes.to_vec())).unwrap();
        }
    });
    for _ in 0..8 {
        requests.try_iter().for_each(drop);
        cluster.world.partition_one_way(&clients, &frontends);
        cluster.world.run_for(SECOND / 2);
        cluster.world.heal_partitions();
        for (source, destination, bytes) in requests.try_iter() {
            cluster.world.inject_datagram(source, destination, &bytes);
        }
        cluster.world.run_for(SECOND * 43 / 10);
    }
    assert_eq!(count_failed_slots(&cluster) - failed_before, 0);
    assert_eq!(cluster.get_frontend_report(Operator::A, 0).unscheduled_request_count, 0);
}

/// The requests of three seconds arrive together, and are more than the three batches within the deadline hold.
#[test]
fn frontend_counts_the_late_requests_that_find_no_batch() {
    let mut cluster = start_fleet(10 * SECOND, 200, 250, 7);
    let count_unscheduled =
        |cluster: &mut Cluster| cluster.get_frontend_report(Operator::A, 0).unscheduled_request_count;
    let (unscheduled_before, failed_before) = (count_unscheduled(&mut cluster), count_failed_slots(&cluster));
    let clients = Vec::from_iter(cluster.clients.iter().map(|client| client.0));
    for delay in (0..=30).rev().map(|index| index * SECOND / 10) {
        let conditions = NetworkConditions { delay: delay..=delay, ..NetworkConditions::default() };
        clients.iter().for_each(|&host| cluster.world.set_host_conditions(host, conditions.clone()));
        cluster.world.run_for(SECOND / 10);
    }
    cluster.world.run_for(30 * SECOND);
    let unscheduled_count = count_unscheduled(&mut cluster) - unscheduled_before;
    let failed_count = count_failed_slots(&cluster) - failed_before;
    assert!((10..=failed_count).contains(&unscheduled_count), "{unscheduled_count} of {failed_count} failed slots");
}
