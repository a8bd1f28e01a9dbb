//! The choice between UDP and streams. It follows from time and from received datagrams, never from a lookup.
//!
//! The node names each frontend by its address in the directory, whichever endpoint carries its datagrams.
//! Nothing here stores a size or a time of the link profile, which the node can change in any step.

mod attempt;
mod path;
mod reachability;

use std::net::SocketAddr;

use blindlist_runtime::{Node, Now, PartitionSwitch, SocketDriver, SocketIndex, Time, Transmit, read_clock};

use self::path::{Path, PathContext};
use self::reachability::Reachability;
use crate::ClientNode;

/// A [`ClientNode`] and the path to each of its frontends.
pub(super) struct TransportNode {
    pub node: ClientNode,
    paths: Vec<Path>,
    reachability: Reachability,
    proxy: Option<ureq::Proxy>,
    partition: PartitionSwitch,
}

impl TransportNode {
    pub fn new(node: ClientNode, proxy: Option<ureq::Proxy>, partition: PartitionSwitch) -> Self {
        Self { node, paths: Vec::new(), reachability: Reachability::default(), proxy, partition }
    }

    /// Closes the streams and forgets what was known about the previous network.
    pub fn reset_paths(&mut self) {
        self.paths.clear();
        self.reachability = Reachability::default();
    }

    /// Delivers what the streams have received.
    pub fn receive_datagrams(&mut self) {
        for path in &mut self.paths {
            let address = path.address;
            path.receive_datagrams(|mut datagram| self.node.handle_datagram(read_clock(), 0, address, &mut datagram));
        }
    }

    /// Follows the node's frontends, and opens and closes streams. Call it after each step of `driver`.
    pub fn update_paths(&mut self, driver: &SocketDriver) {
        let (now, node) = (read_clock().time, &self.node);
        self.reachability.check_timeouts(now);
        // A displaced frontend keeps its stream, so that its next request can travel on it.
        let iter_frontends = || {
            let displaced = node.links.iter().filter_map(|link| Some((link.operator, link.get_displaced_address()?)));
            node.iter_frontends().chain(displaced)
        };
        self.paths.retain(|path| iter_frontends().any(|frontend| frontend == (path.operator, path.address)));
        let context = PathContext { now, node, driver, proxy: self.proxy.as_ref() };
        for (operator, address) in iter_frontends() {
            if self.paths.iter().all(|path| (path.operator, path.address) != (operator, address)) {
                self.paths.push(Path::new(&context, operator, address));
            }
        }
        for path in &mut self.paths {
            path.update_endpoints(&context, &self.reachability, self.partition.is_partitioned());
            if path.has_stream() {
                self.reachability.record_stream(path.operator, now, node.link_profile().request_interval());
            }
        }
        self.node.stream_count = self.paths.iter().filter(|path| path.has_stream()).count();
    }
}

impl Node for TransportNode {
    fn handle_datagram(&mut self, now: Now, socket: SocketIndex, source: SocketAddr, datagram: &mut [u8]) {
        let Some(path) = self.paths.iter_mut().find(|path| path.udp_address == source) else { return };
        path.resolution_time = Time::MAX;
        let get_sequence =
            |node: &ClientNode| node.links[path.operator.index()].get_acknowledged_sequence(path.address);
        let previous_sequence = get_sequence(&self.node);
        self.node.handle_datagram(now, socket, path.address, datagram);
        // A frontend that no longer hears the client still responds until the lease ends.
        if blindlist_link::is_unsealed(datagram) || get_sequence(&self.node) != previous_sequence {
            self.reachability.record_udp_response(path.operator, now.time);
        }
    }

    fn handle_timeout(&mut self, now: Now, udp: &mut dyn Transmit) {
        if now.time >= self.node.get_next_deadline() {
            let (paths, reachability) = (&mut self.paths, &self.reachability);
            self.node.handle_timeout(now, &mut Router { now: now.time, udp, paths, reachability });
            for path in &mut self.paths {
                path.flush_stream();
                if !std::mem::take(&mut path.has_new_request) {
                    continue;
                }
                let link = &mut self.node.links[path.operator.index()];
                if link.expects_response() {
                    self.reachability.record_request(path.operator, now.time, link.link_profile().deadline());
                }
                if self.reachability.is_blocked(path.operator) && !path.has_attempted_stream {
                    link.cancel_timeout(path.address);
                    self.node.silence.cancel_request(path.operator, now.time);
                }
            }
        }
    }

    fn get_next_deadline(&self) -> Time {
        let deadlines = self
            .paths
            .iter()
            .map(|path| path.get_attempt_time(&self.reachability, self.node.link_profile()).min(path.resolution_time));
        deadlines.fold(self.node.get_next_deadline().min(self.reachability.get_next_deadline()), Time::min)
    }
}

struct Router<'a> {
    now: Time,
    udp: &'a mut dyn Transmit,
    paths: &'a mut [Path],
    reachability: &'a Reachability,
}

impl Transmit for Router<'_> {
    fn allocate_datagrams(
        &mut self,
        socket: SocketIndex,
        destination: SocketAddr,
        size: usize,
        count: usize,
    ) -> &mut [u8] {
        let Some(path) = self.paths.iter_mut().find(|path| path.address == destination) else {
            return self.udp.allocate_datagrams(socket, destination, size, count);
        };
        let udp_buffer = self.udp.allocate_datagrams(socket, path.udp_address, size, count);
        path.select_buffer(self.now, self.reachability, udp_buffer, size)
    }
}
