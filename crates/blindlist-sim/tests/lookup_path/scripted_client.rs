//! A client that opens any number of sessions and sends the frames that the test dictates.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use blindlist_link::{ClientLink, Schedule, Shape, get_route};
use blindlist_protocol::messages::Message;
use blindlist_protocol::messages::client::{Intent, RequestHeader};
use blindlist_protocol::{NodeId, Operator, Role, Trust};
use blindlist_runtime::simulation::HostId;
use blindlist_runtime::{Node, Now, Random, SocketIndex, Time, Transmit};

use crate::cluster::Cluster;

const SHAPE: Shape = Shape { datagram_size: 1200, datagram_count: 1 };

struct ScriptedClient {
    links: Vec<ClientLink>,
    intents: Vec<Intent>,
    sequence: u32,
    schedule: Schedule,
    random: Box<dyn Random>,
}

/// Opens `session_count` sessions with frontend 0 of operator A. Each datagram has one header for each of `intents`.
pub fn start_scripted_client(
    cluster: &mut Cluster,
    source: [u8; 4],
    session_count: u32,
    intents: Vec<Intent>,
) -> HostId {
    let trust = Arc::new(Trust::new(&cluster.deployment.trust).unwrap());
    let address = cluster.deployment.topologies[0].cells[0].groups[0].members[0].public;
    let frontend = NodeId::new(Operator::A, Role::Frontend, 0).into();
    let host = cluster.world.add_host(&[(source, 1).into()], move |context| {
        let create_link = |route| ClientLink::new(address, frontend, SHAPE, route, trust.get_prologue(), trust.clone());
        Ok(ScriptedClient {
            links: (0..session_count).map(create_link).collect(),
            intents: intents.clone(),
            sequence: 0,
            schedule: Schedule::new(context.now.time, Duration::from_millis(100)),
            random: context.random,
        })
    });
    cluster.world.start_host(host);
    host
}

/// Makes the client on `host` abandon its sessions for new handshakes.
pub fn reconnect_scripted_client(cluster: &mut Cluster, host: HostId) {
    cluster
        .world
        .with_node(host, |client: &mut ScriptedClient, _| client.links.iter_mut().for_each(ClientLink::reconnect));
}

impl Node for ScriptedClient {
    fn handle_datagram(&mut self, now: Now, _: SocketIndex, source: SocketAddr, datagram: &mut [u8]) {
        self.links[get_route(datagram).unwrap() as usize].handle_datagram(now, source, datagram);
    }

    fn handle_timeout(&mut self, now: Now, output: &mut dyn Transmit) {
        if self.schedule.poll_tick(now.time).is_none() {
            return;
        }
        for link in &mut self.links {
            link.send_tick(now, &mut *self.random, 0, output, |writer| {
                for &intent in &self.intents {
                    self.sequence += 1;
                    assert!(RequestHeader { sequence: self.sequence, intent, ticket: None }.write_frame(writer));
                }
            });
        }
    }

    fn get_next_deadline(&self) -> Time {
        self.schedule.get_next_deadline()
    }
}
