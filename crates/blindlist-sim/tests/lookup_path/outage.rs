//! The return of many clients after frontends restart, against handshake and batch limits that they reach.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use blindlist_link::{ClientLink, MIN_DATAGRAM_SIZE, Schedule, Shape};
use blindlist_protocol::{MAX_LIVE_VERSIONS, NodeId, Operator, Profile, Role, SlotKind, Trust};
use blindlist_runtime::simulation::{Crash, HostId};
use blindlist_runtime::{Node, Now, Random, SocketIndex, Time, Transmit};

use crate::cluster::{Cluster, SECOND, SLOT_KINDS, create_fleet_spec, create_spec, remove_optional_prefilter};

/// Sends 1,500 new hellos a second and ignores the replies.
struct HelloFlood {
    link: ClientLink,
    schedule: Schedule,
    random: Box<dyn Random>,
}

impl Node for HelloFlood {
    fn handle_datagram(&mut self, _: Now, _: SocketIndex, _: SocketAddr, _: &mut [u8]) {}

    fn handle_timeout(&mut self, now: Now, output: &mut dyn Transmit) {
        if self.schedule.poll_tick(now.time).is_some() {
            for _ in 0..150 {
                self.link.reconnect();
                self.link.send_tick(now, &mut *self.random, 0, output, |_| ());
            }
        }
    }

    fn get_next_deadline(&self) -> Time {
        self.schedule.get_next_deadline()
    }
}

fn start_hello_flood(cluster: &mut Cluster, frontend_index: usize) {
    const SHAPE: Shape = Shape { datagram_size: MIN_DATAGRAM_SIZE, datagram_count: 1 };
    let trust = Arc::new(Trust::new(&cluster.deployment.trust).unwrap());
    let address = cluster.deployment.topologies[0].cells[0].iter_frontends().nth(frontend_index).unwrap().1.public;
    let frontend = NodeId::new(Operator::A, Role::Frontend, frontend_index).into();
    let host = cluster.world.add_host(&[([203, 0, 113, 1], 1 + frontend_index as u16).into()], move |context| {
        let link = ClientLink::new(address, frontend, SHAPE, 0, trust.get_prologue(), trust.clone());
        Ok(HelloFlood { link, schedule: Schedule::new(context.now.time, SECOND / 10), random: context.random })
    });
    cluster.world.start_host(host);
}

/// Returns a cluster with two groups at each operator, whose clients all send slots.
fn start_cluster(kind: SlotKind, client_count: u32, leases_per_group: u32, tick: Duration) -> Cluster {
    let mut spec = create_fleet_spec(kind, tick.as_millis() as u32, client_count);
    spec.settings.leases_per_group = leases_per_group;
    remove_optional_prefilter(&mut spec);
    let mut cluster = Cluster::start(&spec, 1);
    cluster.add_clients(client_count as usize);
    cluster.wait_until_ready(client_count as usize, 14 * SECOND);
    cluster.world.run_for(2 * tick);
    cluster
}

/// Returns the members of operator A's groups with `group_indices`.
fn list_members(cluster: &Cluster, group_indices: &[usize]) -> Vec<HostId> {
    let member_count = usize::from(cluster.deployment.trust.generation.get_unverified().frontends_per_client);
    let indices = group_indices.iter().flat_map(|index| index * member_count..(index + 1) * member_count);
    indices.map(|index| cluster.get_host(Operator::A, Role::Frontend, index)).collect()
}

fn restart_groups(cluster: &mut Cluster, group_indices: &[usize]) {
    for host in list_members(cluster, group_indices) {
        cluster.world.restart_host(host, Crash::Kill);
    }
}

/// Runs `duration` and returns the number of clients that got no slot on time in it.
pub fn count_unserved_clients(cluster: &mut Cluster, duration: Duration) -> usize {
    let get_on_time_counts = |cluster: &Cluster| {
        Vec::from_iter((0..cluster.clients.len()).map(|index| cluster.get_client_status(index).slots.on_time))
    };
    let counts_before = get_on_time_counts(cluster);
    cluster.world.run_for(duration + SECOND / 5);
    let counts_after = get_on_time_counts(cluster);
    counts_before.iter().zip(counts_after).filter(|&(&before, after)| before == after).count()
}

#[test]
fn clients_return_after_a_restart_that_exceeds_the_lowest_handshake_rate() {
    const TICK: Duration = Duration::from_millis(2_100);
    for kind in SLOT_KINDS {
        let mut cluster = start_cluster(kind, 6_400, 3_520, TICK);
        restart_groups(&mut cluster, &[0, 1]);
        cluster.world.run_for(5 * TICK);
        assert_eq!(count_unserved_clients(&mut cluster, TICK), 0, "{kind:?}");
    }
}

#[test]
fn clients_that_start_during_an_outage_spread_over_the_tick() {
    let mut cluster = Cluster::start(&create_fleet_spec(SlotKind::Located, 30_000, 9000), 1);
    let frontends = Operator::BOTH.map(|operator| cluster.list_hosts(operator, Role::Frontend)).concat();
    cluster.add_clients(150);
    (0..150).for_each(|index| cluster.install_snapshot(index));
    cluster.world.partition_one_way(&Vec::from_iter(cluster.clients.iter().map(|client| client.0)), &frontends);
    cluster.world.run_for(20 * SECOND);
    cluster.world.heal_partitions();
    cluster.wait_until_ready(150, 4 * SECOND);
    cluster.world.run_for(35 * SECOND);
    let counts = [(); 10].map(|()| {
        let count_before = cluster.sum_slot_counters(|slots| slots.on_time);
        cluster.world.run_for(3 * SECOND);
        cluster.sum_slot_counters(|slots| slots.on_time) - count_before
    });
    assert!(counts.iter().all(|count| (3..=35).contains(count)), "{counts:?}");
    assert_eq!(count_unserved_clients(&mut cluster, 30 * SECOND), 0);
}

#[test]
fn clients_whose_first_slot_after_an_outage_finds_no_batch_are_served_in_the_next_tick() {
    let mut spec = create_spec(Profile::Fleet, 30_000, 300, 1);
    (spec.settings.control_interval_ms, spec.settings.worker_lane_bytes) = (200, 30_000);
    let mut cluster = Cluster::start(&spec, 1);
    let frontends = Operator::BOTH.map(|operator| cluster.list_hosts(operator, Role::Frontend)).concat();
    cluster.add_clients(150);
    (0..150).for_each(|index| cluster.install_snapshot(index));
    cluster.world.partition_one_way(&Vec::from_iter(cluster.clients.iter().map(|client| client.0)), &frontends);
    cluster.world.run_for(20 * SECOND);
    cluster.world.heal_partitions();
    cluster.world.run_for(35 * SECOND);
    assert_eq!([(); 3].map(|()| count_unserved_clients(&mut cluster, 30 * SECOND)), [0; 3]);
}

#[test]
fn clients_return_while_one_address_floods_every_frontend_with_hellos() {
    const TICK: Duration = Duration::from_secs(3);
    for kind in SLOT_KINDS {
        let mut cluster = start_cluster(kind, 40, 40, TICK);
        (0..list_members(&cluster, &[0, 1]).len())
            .for_each(|frontend_index| start_hello_flood(&mut cluster, frontend_index));
        restart_groups(&mut cluster, &[0, 1]);
        cluster.world.run_for(5 * TICK);
        assert_eq!(count_unserved_clients(&mut cluster, TICK), 0, "{kind:?}");
    }
}

#[test]
fn clients_that_move_to_a_nearly_full_group_get_no_batch_past_the_deadline() {
    const TICK: Duration = Duration::from_secs(5);
    for kind in SLOT_KINDS {
        let mut cluster = start_cluster(kind, 1_500, 900, TICK);
        restart_groups(&mut cluster, &[0]);
        cluster.world.run_for(6 * TICK);
        // A client whose requests arrive at the very end of a full batch may lose a few slots before it moves.
        let unserved_count = count_unserved_clients(&mut cluster, TICK);
        assert!(unserved_count <= 1_500 / 200, "{kind:?}: unserved_count={unserved_count}");
        assert_eq!(count_unserved_clients(&mut cluster, 6 * TICK), 0, "{kind:?}");
    }
}

#[test]
fn clients_fetch_the_newest_manifest_while_one_operator_is_down() {
    const TICK: Duration = Duration::from_secs(5);
    for kind in SLOT_KINDS {
        let mut cluster = start_cluster(kind, 8, 8, TICK);
        let frontends = list_members(&cluster, &[0, 1]);
        frontends.iter().for_each(|&host| cluster.world.crash_host(host, Crash::Kill));
        (0..=MAX_LIVE_VERSIONS).for_each(|_| cluster.publish_version());
        cluster.world.run_for(6 * TICK);
        frontends.iter().for_each(|&host| cluster.world.start_host(host));
        // One tick each for the handshake, for the status that lists the version, and for a slot that names it.
        assert_eq!(count_unserved_clients(&mut cluster, 3 * TICK + SECOND), 0, "{kind:?}");
    }
}

/// The first request after the restart completes the handshake. Tickets expire in the longer outage.
#[test]
fn full_group_serves_the_first_request_of_every_new_session_after_a_restart() {
    const TICK: Duration = Duration::from_secs(30);
    const CLIENT_COUNT: usize = 1500;
    let mut spec = create_spec(Profile::Fleet, TICK.as_millis() as u32, CLIENT_COUNT as u32, 1);
    (spec.settings.pool_workers, spec.settings.data_shards, spec.settings.parity_shards) = (2, 1, 1);
    (spec.settings.control_interval_ms, spec.settings.worker_lane_bytes) = (200, 30_000);
    let mut cluster = Cluster::start(&spec, 1);
    cluster.add_clients(CLIENT_COUNT);
    cluster.world.run_for(6 * TICK);
    assert_eq!(count_unserved_clients(&mut cluster, TICK), 0);
    for outage in [2 * TICK, 17 * TICK] {
        let members = list_members(&cluster, &[0]);
        members.iter().for_each(|&host| cluster.world.crash_host(host, Crash::Kill));
        cluster.world.run_for(outage);
        members.iter().for_each(|&host| cluster.world.start_host(host));
        cluster.world.run_for(TICK);
        assert_eq!(count_unserved_clients(&mut cluster, TICK + 3 * SECOND), 0, "outage={outage:?}");
        for tick_index in 0..4 {
            assert_eq!(count_unserved_clients(&mut cluster, TICK), 0, "outage={outage:?} tick_index={tick_index}");
        }
    }
}
