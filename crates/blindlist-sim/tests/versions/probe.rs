//! A scripted peer that stands in for a worker, a frontend or a store.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use blindlist_link::*;
use blindlist_protocol::messages::control::{ControlShapes, FreshnessGrant, FreshnessRequest};
use blindlist_protocol::messages::replication::{HistoryObject, ReplicaReport, compute_replication_shape};
use blindlist_protocol::messages::{Fetcher, Message, ObjectName};
use blindlist_protocol::*;
use blindlist_runtime::simulation::HostId;
use blindlist_runtime::*;

use crate::cluster::{B, Cluster};

const INTERVAL: Duration = Duration::from_millis(50);

pub struct Probe {
    pub links: PeerLinks,
    schedule: Schedule,
    role: Role,
    history_id: Digest,
    publisher_count: u8,
    lanes: Vec<LaneSender>,
    /// A frame that is sent in every tick.
    pub frame: Option<(u8, Vec<u8>)>,
    /// Sent in every tick with a new sequence number, as a report of history 0.
    pub report: Option<ReplicaReport>,
    /// The answer to every lane request.
    pub served_object: Option<Object>,
    /// Lane objects of which the probe requests the first bytes from every peer in every tick.
    pub requested_objects: Vec<HistoryObject>,
    fetcher: Fetcher,
    /// The only peer that `fetcher` asks.
    source_index: usize,
    /// The time and body of the last frame, by peer index and kind.
    received: BTreeMap<(usize, u8), (Time, Vec<u8>)>,
}

impl Node for Probe {
    fn handle_datagram(&mut self, now: Now, _socket: SocketIndex, source: SocketAddr, datagram: &mut [u8]) {
        let Some((peer_index, frames)) = self.links.handle_datagram(now, source, datagram) else { return };
        for (kind, body) in frames {
            match kind {
                FRAME_LANE_CHUNK => self.fetcher.handle_chunk(peer_index, body),
                FRAME_LANE_REQUEST => self.lanes[peer_index].handle_request(body),
                _ => drop(self.received.insert((peer_index, kind), (now.time, body.to_vec()))),
            }
        }
    }

    fn handle_timeout(&mut self, now: Now, output: &mut dyn Transmit) {
        let Some(sequence) = self.schedule.poll_tick(now.time) else { return };
        for (peer_index, lane) in self.lanes.iter_mut().enumerate() {
            self.links.send_tick(now, peer_index, output, |writer| {
                if self.role == Role::Frontend {
                    FreshnessRequest { incarnation: 1, send_time: now.time.0 }.write_frame(writer);
                }
                self.frame.iter().for_each(|(kind, body)| assert!(writer.push_bytes(*kind, body)));
                if let Some(report) = self.report.clone() {
                    let (history_id, publisher_count) = (self.history_id, self.publisher_count);
                    ReplicaReport { sequence, history_id, publisher_count, ..report }.write_frame(writer);
                }
                for name in &self.requested_objects {
                    Download::new(encode(name), 1 << 26).write_request(writer, peer_index, 100);
                }
                if peer_index == self.source_index {
                    self.fetcher.write_request(writer, peer_index, 25_000);
                }
                lane.write_chunks(writer, |_| self.served_object.clone());
            });
        }
    }

    fn get_next_deadline(&self) -> Time {
        self.schedule.get_next_deadline()
    }
}

impl Cluster {
    /// Starts a probe with the keys of `node`. A store's peers are ordered like the hosts, without the store itself.
    pub fn add_probe(&mut self, node: NodeId) -> HostId {
        let deployment = self.deployment.borrow().clone();
        let shapes = ControlShapes::new(&deployment.topologies[0].settings).unwrap();
        let shape = match node.role {
            Role::Worker => shapes.worker_to_store,
            Role::Frontend => shapes.frontend_to_store,
            _ => compute_replication_shape(&deployment.replication, node.role).unwrap(),
        };
        let get_address = |owner: NodeId| {
            let addresses = deployment.get_node_config(owner).get_addresses().unwrap();
            addresses[if node.role == Role::Store { addresses.len() - 1 } else { 0 }]
        };
        let is_peer = |peer: &NodeId| match node.role {
            Role::Store => *peer != node && matches!(peer.role, Role::Store | Role::Publisher),
            _ => peer.party == node.party && peer.role == Role::Store,
        };
        let create_peer =
            |peer: NodeId| PeerConfig { id: peer.into(), address: get_address(peer), shape, interval: INTERVAL };
        let peers: Vec<_> = deployment.secrets.keys().copied().filter(is_peer).map(create_peer).collect();
        let (secret, trust) = (deployment.secrets[&node].clone(), Arc::new(self.trust.clone()));
        let publisher_count = deployment.replication.publishers.len() as u8;
        let host = self.world.add_host(&[get_address(node)], move |context| {
            let (identity, prologue) = (secret.create_identity(), trust.get_prologue());
            Ok(Probe {
                links: PeerLinks::new(node.into(), identity, prologue, trust.clone(), context.random, 0, peers.clone()),
                schedule: Schedule::new(context.now.time, INTERVAL),
                role: node.role,
                history_id: trust.deployment_id(),
                publisher_count,
                lanes: peers.iter().map(|_| LaneSender::new()).collect(),
                frame: None,
                report: None,
                served_object: None,
                requested_objects: Vec::new(),
                fetcher: Fetcher::default(),
                source_index: 0,
                received: BTreeMap::new(),
            })
        });
        self.world.start_host(host);
        host
    }

    /// Replaces store `index` of operator B by a probe that has its keys.
    pub fn replace_store_of_b(&mut self, index: usize) -> (HostId, NodeSecret) {
        let node = NodeId::new(Operator::B, Role::Store, index);
        self.crash_hosts(&[B[index]]);
        self.deployment.borrow_mut().replication.stores[1][index] = SocketAddr::from(([10, 0, 1, index as u8], 1));
        self.reload_nodes();
        let secret = self.deployment.borrow().secrets[&node].clone();
        (self.add_probe(node), secret)
    }

    pub fn with_probe<T>(&mut self, host: HostId, operation: impl FnOnce(&mut Probe) -> T) -> T {
        self.world.with_node(host, |probe: &mut Probe, _| operation(probe)).unwrap()
    }

    /// Returns the message that `peer_index` has sent to the probe `host` within the last 250 ms.
    pub fn get_message<M: Message>(&self, host: HostId, peer_index: usize) -> Option<M> {
        let (time, body) = self.world.get_node::<Probe>(host)?.received.get(&(peer_index, M::KIND))?;
        (self.world.read_clock(host).time - *time < 5 * INTERVAL).then(|| M::decode_frame(body).unwrap())
    }

    /// Returns for how many milliseconds store `store_index` vouches for the version `number` to the probe `host`.
    pub fn get_validity_ms(&self, host: HostId, store_index: usize, number: u64) -> u32 {
        let validities = self.get_message::<FreshnessGrant>(host, store_index).map(|grant| grant.validities);
        validities
            .iter()
            .flatten()
            .find(|validity| validity.version.number == number)
            .map_or(0, |validity| validity.validity_ms)
    }

    /// Downloads the object `name` from store `store_index` through the probe `host`.
    #[track_caller]
    pub fn download_object(&mut self, host: HostId, store_index: usize, name: ObjectName) -> Vec<u8> {
        self.with_probe(host, |probe| {
            (probe.fetcher, probe.source_index) = (Fetcher::default(), store_index);
            probe.fetcher.set_target(Some((name, 1 << 26)));
        });
        let mut object = None;
        self.wait_until(&format!("{name:?} has arrived"), |cluster| {
            object = cluster.with_probe(host, |probe| probe.fetcher.take_complete());
            object.is_some()
        });
        object.unwrap().1.verify().unwrap()
    }
}
