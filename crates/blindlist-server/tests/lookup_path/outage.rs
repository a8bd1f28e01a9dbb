//! The return of many clients after frontends restart, against handshake and batch limits that they reach.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use blindlist_link::{ClientLink, MIN_DATAGRAM_SIZE, Schedule, Shape};
use blindlist_protocol::{DeploymentSpec, MAX_LIVE_VERSIONS, NodeId, Operator, Profile, Role, Trust};
use blindlist_runtime::simulation::Crash;
use blindlist_runtime::{Node, Now, Random, SocketIndex, Time, Transmit};

use crate::cluster::{Cluster, SECOND, create_paired_fleet_spec, create_spec};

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
    let address = cluster.deployment.topologies[0].cells[0].frontends[frontend_index].public;
    let frontend = NodeId::new(Operator::A, Role::Frontend, frontend_index).into();
    let host = cluster.world.add_host(&[([203, 0, 113, 1], 1 + frontend_index as u16).into()], move |context| {
        let link = ClientLink::new(address, frontend, SHAPE, 0, trust.get_prologue(), trust.clone());
        Ok(HelloFlood { link, schedule: Schedule::new(context.now.time, SECOND / 10), random: context.random })
    });
    cluster.world.start_host(host);
}

/// Returns a cluster with two groups of one frontend at each operator, whose clients all send slots.
fn start_cluster(client_count: u32, leases_per_group: u32, tick: Duration) -> Cluster {
    let mut spec = create_paired_fleet_spec(tick.as_millis() as u32, client_count);
    (spec.settings.leases_per_group, spec.generation.prefilter_bits) = (leases_per_group, None);
    start_clients(&spec, client_count, tick)
}

/// Returns a cluster with one group of two frontends at each operator, whose clients all send located slots.
fn start_located_cluster(client_count: u32, tick: Duration) -> Cluster {
    start_clients(&create_spec(Profile::Fleet, tick.as_millis() as u32, client_count, 1), client_count, tick)
}

fn start_clients(spec: &DeploymentSpec, client_count: u32, tick: Duration) -> Cluster {
    let mut cluster = Cluster::start(spec, 1);
    cluster.add_clients(client_count as usize);
    cluster.wait_until_ready(client_count as usize, 14 * SECOND);
    cluster.world.run_for(2 * tick);
    cluster
}

fn restart_frontends(cluster: &mut Cluster, frontend_indices: &[usize]) {
    for &index in frontend_indices {
        cluster.world.restart_host(cluster.get_host(Operator::A, Role::Frontend, index), Crash::Kill);
    }
}

/// Runs `duration` and returns the number of clients that got no slot on time in it.
fn count_unserved_clients(cluster: &mut Cluster, duration: Duration) -> usize {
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
    for mut cluster in [start_cluster(6_400, 3_520, TICK), start_located_cluster(3_200, TICK)] {
        restart_frontends(&mut cluster, &[0, 1]);
        cluster.world.run_for(5 * TICK);
        assert_eq!(count_unserved_clients(&mut cluster, TICK), 0);
    }
}

#[test]
fn clients_return_while_one_address_floods_every_frontend_with_hellos() {
    const TICK: Duration = Duration::from_secs(3);
    for mut cluster in [start_cluster(40, 40, TICK), start_located_cluster(40, TICK)] {
        (0..2).for_each(|frontend_index| start_hello_flood(&mut cluster, frontend_index));
        restart_frontends(&mut cluster, &[0, 1]);
        cluster.world.run_for(5 * TICK);
        assert_eq!(count_unserved_clients(&mut cluster, TICK), 0);
    }
}

#[test]
fn clients_that_move_to_a_nearly_full_group_get_no_batch_past_the_deadline() {
    const TICK: Duration = Duration::from_secs(5);
    let mut cluster = start_cluster(1_500, 900, TICK);
    restart_frontends(&mut cluster, &[0]);
    cluster.world.run_for(6 * TICK);
    // A client whose requests arrive at the very end of a full batch may lose a few slots before it moves.
    let unserved_count = count_unserved_clients(&mut cluster, TICK);
    assert!(unserved_count <= 1_500 / 200, "unserved_count={unserved_count}");
    assert_eq!(count_unserved_clients(&mut cluster, 6 * TICK), 0);
}

#[test]
fn clients_fetch_the_newest_manifest_while_one_operator_is_down() {
    const TICK: Duration = Duration::from_secs(5);
    let mut cluster = start_cluster(8, 8, TICK);
    let frontends = [0, 1].map(|index| cluster.get_host(Operator::A, Role::Frontend, index));
    frontends.iter().for_each(|&host| cluster.world.crash_host(host, Crash::Kill));
    (0..=MAX_LIVE_VERSIONS).for_each(|_| cluster.publish_version());
    cluster.world.run_for(6 * TICK);
    frontends.iter().for_each(|&host| cluster.world.start_host(host));
    // One tick each for the handshake, for the status that lists the version, and for a slot that names it.
    assert_eq!(count_unserved_clients(&mut cluster, 3 * TICK + SECOND), 0);
}
