//! Which client gets the share of a slot that reached only one member, and what different keys at the two cost.

use std::time::Duration;

use blindlist_protocol::messages::client::{Intent, RequestHeader, Ticket};
use blindlist_protocol::{Operator, Profile, Role};
use blindlist_runtime::simulation::NetworkConditions;

use crate::cluster::{Cluster, SECOND, create_spec};
use crate::manual_client::{ManualClient, Request};

const TICK: Duration = Duration::from_secs(4);

/// Returns a coded cell and a pool whose group has one lease, so that all clients have the same lease index.
fn start_clusters() -> [Cluster; 2] {
    [(0, 2), (4, 1)].map(|(pool_workers, data_shards)| {
        let mut spec = create_spec(Profile::Fleet, TICK.as_millis() as u32, 1, 1);
        let settings = &mut spec.settings;
        (settings.pool_workers, settings.data_shards, settings.leases_per_group) = (pool_workers, data_shards, 1);
        let mut cluster = Cluster::start(&spec, 1);
        // Past the grace period, in which leases are provisional.
        cluster.world.run_for(4 * TICK);
        cluster
    })
}

fn create_query(member_index: usize, sequence: u32, ticket: Option<Ticket>, key_seed: Option<u64>) -> Request {
    Request { member_index, header: RequestHeader { sequence, intent: Intent::Query, ticket }, key_seed }
}

/// Sends a request without a slot from `listener` to member 1, and the slot `sequence` from `sender` to member 0.
fn send_slot_past_member(
    cluster: &mut Cluster,
    listener: (ManualClient, Option<Ticket>),
    sender: (ManualClient, Ticket),
    sequence: u32,
) {
    listener.0.send_request(cluster, create_query(1, 2, listener.1, None));
    sender.0.send_request(cluster, create_query(0, sequence, Some(sender.1), Some(1)));
    cluster.world.run_for(2 * TICK);
    assert_eq!(sender.0.get_received(cluster, 0).answered_sequences, [sequence]);
}

#[test]
fn member_adopts_up_to_four_sequences_ahead_and_acknowledges_none_of_them() {
    for (sequence, expected) in [(3, vec![3]), (6, vec![6]), (7, vec![])] {
        for cluster in &mut start_clusters() {
            let client = ManualClient::connect(cluster, 1);
            let ticket = client.obtain_ticket(cluster, 0);
            send_slot_past_member(cluster, (client, Some(ticket)), (client, ticket), sequence);
            let received = client.get_received(cluster, 1);
            assert_eq!((&received.answered_sequences, received.status.unwrap().acknowledged_sequence), (&expected, 2));
        }
    }
}

#[test]
fn share_never_reaches_another_client_with_the_same_lease_index() {
    let choose_tickets: [fn(Ticket, Ticket) -> Option<Ticket>; 4] = [
        |own, _| Some(own),
        |_, _| None,
        |own, victim| Some(Ticket { id: victim.id, ..own }),
        |own, victim| Some(Ticket { id: own.id, ..victim }),
    ];
    for choose_ticket in choose_tickets {
        for cluster in &mut start_clusters() {
            let [victim, other] = [1, 2].map(|index| ManualClient::connect(cluster, index));
            let (victim_ticket, own_ticket) = (victim.obtain_ticket(cluster, 0), other.obtain_ticket(cluster, 1));
            assert_eq!(victim_ticket.lease_index, own_ticket.lease_index);
            send_slot_past_member(
                cluster,
                (other, choose_ticket(own_ticket, victim_ticket)),
                (victim, victim_ticket),
                3,
            );
            let received = other.get_received(cluster, 1);
            assert_eq!((received.answered_sequences, received.status.unwrap().acknowledged_sequence), (vec![], 2));
        }
    }
}

#[test]
fn share_never_reaches_the_client_that_took_over_the_lease() {
    for cluster in &mut start_clusters() {
        let [victim, successor] = [1, 2].map(|index| ManualClient::connect(cluster, index));
        for worker_index in 0..cluster.deployment.topologies[0].settings.get_worker_count() {
            cluster
                .world
                .set_job_duration(cluster.get_host(Operator::A, Role::Worker, worker_index), SECOND / 2..=SECOND / 2);
        }
        let ticket = Some(victim.obtain_ticket(cluster, 0));
        victim.send_request(cluster, create_query(0, 3, ticket, Some(1)));
        cluster.world.run_for(SECOND / 5);
        let header = RequestHeader { sequence: 4, intent: Intent::Release, ticket };
        victim.send_request(cluster, Request { member_index: 0, header, key_seed: None });
        cluster.world.run_for(SECOND / 10);
        let ticket = Some(successor.obtain_ticket(cluster, 0));
        (0..2).for_each(|member_index| successor.send_request(cluster, create_query(member_index, 2, ticket, None)));
        cluster.world.run_for(2 * TICK);
        for member_index in 0..2 {
            let received = successor.get_received(cluster, member_index);
            assert_eq!((received.answered_sequences, received.status.unwrap().acknowledged_sequence), (vec![], 2));
        }
    }
}

#[test]
fn different_keys_at_the_two_members_exclude_no_worker_and_stay_within_the_rate_of_the_lease() {
    const TICK_COUNT: u32 = 60;
    for cluster in &mut start_clusters() {
        let client = ManualClient::connect(cluster, 1);
        let ticket = Some(client.obtain_ticket(cluster, 0));
        for sequence in 2..2 + TICK_COUNT {
            for member_index in 0..2 {
                let key_seed = Some(u64::from(2 * sequence) + member_index as u64);
                client.send_request(cluster, create_query(member_index, sequence, ticket, key_seed));
            }
            cluster.world.run_for(TICK);
        }
        let mut answered_count = 0;
        for member_index in 0..2 {
            let report = cluster.get_frontend_report(Operator::A, member_index);
            assert_eq!((report.excluded_workers, report.inconsistent_slot_count), (vec![], 0));
            answered_count += client.get_received(cluster, member_index).answered_sequences.len() as u32;
        }
        // A worker evaluates one key for each slot.
        assert!((TICK_COUNT / 2..=TICK_COUNT).contains(&answered_count), "answered_count={answered_count}");
    }
}

/// Each request moves the session to its own batch, whose response is due only after the next request.
#[test]
fn requests_that_keep_moving_their_batch_do_not_postpone_the_responses() {
    let [mut cluster, _] = start_clusters();
    let client = ManualClient::connect(&mut cluster, 1);
    let ticket = Some(client.obtain_ticket(&mut cluster, 0));
    client.send_request(&mut cluster, create_query(0, 2, ticket, Some(1)));
    cluster.world.run_for(3 * SECOND);
    for sequence in 3..20 {
        client.send_request(&mut cluster, create_query(0, sequence, ticket, Some(1)));
        cluster.world.run_for(2 * SECOND);
        let acknowledged_sequence = client.get_received(&cluster, 0).status.unwrap().acknowledged_sequence;
        assert!(sequence - acknowledged_sequence <= 3, "no response for over one and a half ticks at {sequence}");
    }
}

#[test]
fn requests_that_their_successors_overtake_lose_no_slot() {
    let mut cluster = Cluster::start(&create_spec(Profile::Small, 200, 16, 4), 1);
    cluster.add_clients(4);
    cluster.wait_until_ready(4, 5 * SECOND);
    let conditions =
        NetworkConditions { delay: Duration::ZERO..=Duration::from_millis(180), ..NetworkConditions::default() };
    cluster.clients.iter().for_each(|client| cluster.world.set_host_conditions(client.0, conditions.clone()));
    cluster.world.run_for(30 * SECOND);
    let (failed_count, sent_count) =
        (crate::count_failed_slots(&cluster), cluster.sum_slot_counters(|slots| slots.sent));
    assert!(failed_count <= sent_count / 1000, "{:?}", cluster.get_client_status(0).slots);
}
