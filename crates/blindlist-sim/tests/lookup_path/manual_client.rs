//! A client of operator A's first group that sends the requests that the test dictates, and records what it receives.

use std::net::SocketAddr;
use std::sync::Arc;

use blindlist_link::{ClientLink, Schedule, Shape};
use blindlist_protocol::messages::client::{
    Admission, ClientLayout, Intent, RequestHeader, ResponseStatus, SlotHeader, Ticket,
};
use blindlist_protocol::messages::fragments::FragmentHeader;
use blindlist_protocol::messages::{Message, push_frame};
use blindlist_protocol::{NodeId, Operator, Role, Trust};
use blindlist_runtime::simulation::HostId;
use blindlist_runtime::{Node, Now, Random, SeededRandom, SocketIndex, Time, Transmit};
use zerocopy::FromBytes;

use crate::cluster::{Cluster, SECOND};

/// A request to one member.
pub struct Request {
    pub member_index: usize,
    pub header: RequestHeader,
    /// Determines the keys of the request's slot, if it has one.
    pub key_seed: Option<u64>,
}

/// What one member has sent.
#[derive(Clone, Debug, Default)]
pub struct Received {
    pub status: Option<ResponseStatus>,
    /// The sequence numbers of the slots for which it sent a fragment.
    pub answered_sequences: Vec<u32>,
}

struct ManualNode {
    links: [ClientLink; 2],
    keys_size: usize,
    requests: Vec<Request>,
    received: [Received; 2],
    schedule: Schedule,
    random: Box<dyn Random>,
}

#[derive(Clone, Copy)]
pub struct ManualClient(HostId);

impl ManualClient {
    /// Returns a client with a session, but no lease, at both members. `index` distinguishes its address.
    pub fn connect(cluster: &mut Cluster, index: u8) -> Self {
        let trust = Arc::new(Trust::new(&cluster.deployment.trust).unwrap());
        let ClientLayout { request_shape, slot, .. } = ClientLayout::new(trust.link_profile()).unwrap();
        let frontends =
            Vec::from_iter(cluster.deployment.topologies[0].cells[0].iter_frontends().map(|(_, addresses)| addresses));
        let host = cluster.world.add_host(&[([10, 4, 0, index], 1).into()], move |context| {
            let create_link = |index: usize, shape: Shape| {
                let frontend = NodeId::new(Operator::A, Role::Frontend, index).into();
                ClientLink::new(frontends[index].public, frontend, shape, 0, trust.get_prologue(), trust.clone())
            };
            Ok(ManualNode {
                links: [0, 1].map(|index| create_link(index, request_shape)),
                keys_size: slot.get_keys_size(),
                requests: Vec::new(),
                received: Default::default(),
                schedule: Schedule::new(context.now.time, SECOND / 20),
                random: context.random,
            })
        });
        cluster.world.start_host(host);
        cluster.world.run_for(SECOND / 2);
        Self(host)
    }

    /// Abandons the session with a member, and runs until the handshake of a new one is complete.
    pub fn reconnect(self, cluster: &mut Cluster, member_index: usize) {
        cluster.world.with_node(self.0, |node: &mut ManualNode, _| node.links[member_index].reconnect());
        assert!(cluster.world.run_until(20 * SECOND, |world| {
            world.get_node::<ManualNode>(self.0).unwrap().links[member_index].is_connected()
        }));
    }

    /// Sends `request` within 50 ms.
    pub fn send_request(self, cluster: &mut Cluster, request: Request) {
        cluster.world.with_node(self.0, |node: &mut ManualNode, _| node.requests.push(request));
    }

    /// Asks a member for a lease with the request of sequence number 1, and returns the offered ticket.
    pub fn obtain_ticket(self, cluster: &mut Cluster, member_index: usize) -> Ticket {
        let header = RequestHeader { sequence: 1, intent: Intent::Join, ticket: None };
        self.send_request(cluster, Request { member_index, header, key_seed: None });
        cluster.world.run_for(SECOND / 4);
        match self.get_received(cluster, member_index).status.map(|status| status.admission) {
            Some(Admission::Admitted(ticket)) => ticket,
            other => panic!("member {member_index} answered {other:?}"),
        }
    }

    pub fn get_received(self, cluster: &Cluster, member_index: usize) -> Received {
        cluster.world.get_node::<ManualNode>(self.0).unwrap().received[member_index].clone()
    }
}

impl Node for ManualNode {
    fn handle_datagram(&mut self, now: Now, _: SocketIndex, source: SocketAddr, datagram: &mut [u8]) {
        let member_index = usize::from(self.links[1].get_address() == source);
        let received = &mut self.received[member_index];
        for (kind, body) in self.links[member_index].handle_datagram(now, source, datagram).into_iter().flatten() {
            match (kind, FragmentHeader::ref_from_prefix(body)) {
                (ResponseStatus::KIND, _) => received.status = ResponseStatus::decode_frame(body).ok(),
                (FragmentHeader::KIND, Ok((header, [_, ..]))) => {
                    received.answered_sequences.push(header.sequence.get())
                }
                _ => {}
            }
        }
        received.answered_sequences.dedup();
    }

    fn handle_timeout(&mut self, now: Now, output: &mut dyn Transmit) {
        if self.schedule.poll_tick(now.time).is_none() {
            return;
        }
        for link in self.links.iter_mut().filter(|link| !link.is_connected()) {
            link.send_tick(now, &mut *self.random, 0, output, |_| ());
        }
        for Request { member_index, header, key_seed } in self.requests.drain(..) {
            self.links[member_index].send_tick(now, &mut *self.random, 0, output, |writer| {
                header.write_frame(writer);
                let Some(key_seed) = key_seed else { return };
                let mut keys = vec![0; self.keys_size];
                SeededRandom::new(key_seed).fill_bytes(&mut keys);
                let slot = SlotHeader {
                    sequence: header.sequence.into(),
                    slot_index: 0.into(),
                    version: 1.into(),
                    priority: 0,
                };
                push_frame(writer, SlotHeader::KIND, &slot, &keys);
            });
        }
    }

    fn get_next_deadline(&self) -> Time {
        self.schedule.get_next_deadline()
    }
}
