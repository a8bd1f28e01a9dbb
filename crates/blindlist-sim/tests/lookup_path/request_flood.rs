//! One address whose admitted sessions misbehave, at the default tick and size of profile `fleet`.

#[path = "../../../blindlist-sim/src/adversary/sessions.rs"]
mod sessions;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use blindlist_protocol::messages::client::{Intent, RequestHeader};
use blindlist_protocol::{DeploymentSpec, Operator, Profile, Trust};
use blindlist_runtime::simulation::{Crash, HostId};

use self::sessions::MisbehavingSessions;
pub use self::sessions::Misbehavior;
use crate::cluster::{Cluster, SECOND};
use crate::count_failed_slots;
use crate::manual_client::{ManualClient, Request};

const TICK: Duration = Duration::from_secs(30);

pub fn start_sessions(
    cluster: &mut Cluster,
    misbehavior: Misbehavior,
    session_count: u32,
    member_count: usize,
) -> HostId {
    let trust = Arc::new(Trust::new(&cluster.deployment.trust).unwrap());
    let frontends = &cluster.deployment.topologies[0].cells[0].groups[0].members[..member_count];
    let addresses = Vec::from_iter(frontends.iter().map(|frontend| frontend.public));
    // A simulated public address, so that the limit on leases applies.
    let host = cluster.world.add_host(&[([203, 0, 113, 7], 1).into()], move |context| {
        Ok(MisbehavingSessions::new(&trust, Operator::A, &addresses, misbehavior, session_count, context.random))
    });
    cluster.world.start_host(host);
    host
}

/// Starts profile `fleet` with its default tick and 30,602 leases.
fn start_cluster(pool_workers: usize, client_count: usize, seed: u64) -> Cluster {
    let mut spec = DeploymentSpec::new(Profile::Fleet, 2000).unwrap();
    let settings = &mut spec.settings;
    (settings.pool_workers, settings.parity_shards) = (pool_workers, 1 + pool_workers / 30);
    (settings.datagram_size, settings.control_interval_ms, settings.worker_lane_bytes) = (30_000, 200, 30_000);
    let mut cluster = Cluster::start(&spec, seed);
    cluster.add_clients(client_count);
    cluster.wait_until_ready(client_count, 14 * SECOND);
    cluster.world.run_for(if client_count > 0 { 2 * TICK } else { SECOND });
    assert_eq!(count_failed_slots(&cluster), 0);
    cluster
}

/// Three batches of 129 slots meet the deadline.
#[test]
fn sessions_that_move_in_every_batch_tick_exclude_no_new_client() {
    let mut cluster = start_cluster(3, 0, 1);
    start_sessions(&mut cluster, Misbehavior::MovingPhase, 387, 2);
    cluster.world.run_for(5 * SECOND);
    cluster.add_clients(50);
    cluster.world.run_for(6 * TICK);
    assert_eq!((0..50).filter(|&index| cluster.get_client_status(index).slots.on_time >= 5).count(), 50);
    assert_eq!(cluster.get_frontend_report(Operator::A, 0).lease_count, 50 + 388);
}

#[test]
fn sessions_that_move_in_every_batch_tick_displace_no_admitted_client() {
    let mut cluster = start_cluster(3, 50, 2);
    // Up to 88 ms in the three minutes, so that many clients cross the boundary of their batch.
    for index in 0..50 {
        cluster.world.set_clock_drift(cluster.clients[index].0, 20 * index as i32 - 490);
    }
    start_sessions(&mut cluster, Misbehavior::MovingPhase, 387, 1);
    for _ in 0..180 + 90 {
        cluster.world.run_for(SECOND);
        assert!((0..50).all(|index| cluster.get_client_status(index).is_connected));
    }
    assert_eq!(count_failed_slots(&cluster), 0);
}

#[test]
fn slots_beyond_the_rate_of_their_lease_displace_no_slot_on_a_worker_link() {
    let mut cluster = start_cluster(30, 300, 3);
    start_sessions(&mut cluster, Misbehavior::SlotFlood, 128, 2);
    cluster.world.run_for(10 * SECOND + 3 * TICK);
    assert_eq!(count_failed_slots(&cluster), 0);
    assert!(cluster.get_frontend_report(Operator::A, 0).over_rate_request_count > 100_000);
}

#[test]
fn new_holder_of_a_lease_does_not_inherit_the_exhausted_rate_of_the_previous_one() {
    // The flood uses every lease of the group.
    let mut spec = crate::cluster::create_spec(Profile::Fleet, 30_000, 40, 1);
    (spec.settings.leases_per_group, spec.settings.pool_workers, spec.settings.data_shards) = (50, 3, 1);
    let mut cluster = Cluster::start(&spec, 4);
    let host = start_sessions(&mut cluster, Misbehavior::SlotFlood, 49, 1);
    cluster.world.run_for(5 * SECOND);
    cluster.world.with_node(host, |sessions: &mut MisbehavingSessions, _| sessions.is_releasing = true);
    cluster.world.run_for(SECOND / 2);
    cluster.world.crash_host(host, Crash::Kill);
    assert_eq!(cluster.get_frontend_report(Operator::A, 0).lease_count, 0);
    cluster.add_clients(40);
    cluster.world.run_for(3 * TICK);
    assert_eq!(count_failed_slots(&cluster), 0);
    assert!(cluster.sum_slot_counters(|slots| slots.on_time) >= 80);
}

#[test]
fn each_misbehavior_costs_admitted_and_new_clients_no_slot() {
    for (seed, misbehavior) in (10..).zip(Misbehavior::ALL) {
        let mut cluster = start_cluster(3, 200, seed);
        // 387 sessions fill the three batches of a request. Each new session costs a handshake.
        let session_count = match misbehavior {
            Misbehavior::CrowdedBatches => 1000,
            Misbehavior::NewSessions => 30,
            _ => 387,
        };
        start_sessions(&mut cluster, misbehavior, session_count, 2);
        cluster.world.run_for(if misbehavior == Misbehavior::CrowdedBatches { TICK } else { 3 * SECOND });
        cluster.add_clients(200);
        cluster.world.run_for(TICK + 10 * SECOND);
        assert_eq!((count_failed_slots(&cluster), cluster.count_ready_clients()), (0, 400), "{misbehavior:?}");
        assert!((0..400).all(|index| cluster.get_client_status(index).slots.on_time > 0), "{misbehavior:?}");
    }
}

#[test]
fn different_requests_to_both_members_share_one_rate() {
    const TICK_COUNT: u32 = 20;
    // The second member's requests follow by `delay`, and its sequence numbers by `offset`.
    for (delay, stride, offset) in
        [(TICK / 2, 2, 1), (Duration::ZERO, 2, 1), (Duration::ZERO, 1, 1000), (TICK / 2, 1, 25)]
    {
        let mut spec = crate::cluster::create_spec(Profile::Fleet, 30_000, 4, 1);
        (spec.settings.control_interval_ms, spec.settings.worker_lane_bytes) = (200, 30_000);
        let mut cluster = Cluster::start(&spec, 1);
        cluster.world.run_for(5 * SECOND);
        let client = ManualClient::connect(&mut cluster, 0);
        let ticket = Some(client.obtain_ticket(&mut cluster, 0));
        for tick_index in 0..TICK_COUNT {
            for (member_index, wait) in [delay, TICK - delay].into_iter().enumerate() {
                let sequence = 2 + stride * tick_index + offset * member_index as u32;
                let header = RequestHeader { sequence, intent: Intent::Query, ticket };
                client.send_request(&mut cluster, Request { member_index, header, key_seed: Some(sequence.into()) });
                cluster.world.run_for(wait);
            }
        }
        let sequences = (0..2).flat_map(|index| client.get_received(&cluster, index).answered_sequences);
        let slot_count = BTreeSet::from_iter(sequences).len() as u32;
        // A session may send a burst of five, and a fifteenth more than one request per tick.
        assert!(
            (TICK_COUNT - 1..=TICK_COUNT + 6).contains(&slot_count),
            "offset={offset} delay={delay:?} slot_count={slot_count}"
        );
    }
}
