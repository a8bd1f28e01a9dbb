//! P5: every running process sends the same count and bytes on each of its links in every tick.
//!
//! The checker derives the links from the topology, so a link that is never used is a violation too.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use blindlist_link::Shape;
use blindlist_protocol::messages::client::ClientLayout;
use blindlist_protocol::{NodeId, Party, Role, SocketPurpose};
use blindlist_runtime::Time;
use blindlist_runtime::simulation::HostId;

use crate::Cluster;
use crate::cluster::SendRecord;

/// The simulator's least time between two timeout calls, and rounding.
const TOLERANCE: Duration = Duration::from_micros(30);
/// A client with a longer tick asks for admission at a faster pace, for at most `JOIN_TIMEOUT`.
const JOIN_INTERVAL: Duration = Duration::from_millis(250);
const JOIN_TIMEOUT: Duration = Duration::from_millis(15_500);
/// From a refusal of admission to the client's next attempt, including a delayed status and the release of its lease.
const MAX_BACKOFF: Duration = Duration::from_secs(12);

/// The previous tick of a link.
#[derive(Clone, Copy)]
struct Tick {
    time: Time,
    local_time: Time,
    /// When the sender had last started or resumed.
    running_since: Time,
}

struct ServerLink {
    sender: HostId,
    roles: (Role, Role),
    interval: Duration,
    previous: Option<Tick>,
}

#[derive(Default)]
struct ClientLink {
    previous: Option<Tick>,
    /// The frontends that got the request of `previous`.
    copy_count: u8,
}

pub(crate) struct TrafficChecker {
    layout: ClientLayout,
    server_links: BTreeMap<(SocketAddr, SocketAddr), ServerLink>,
    /// The first shape seen between each pair of roles.
    shapes: BTreeMap<(Role, Role), Shape>,
    /// A client link joins a client to an operator, whichever frontend serves it.
    client_links: BTreeMap<(HostId, Party), ClientLink>,
    /// The previous response of each frontend to each client address.
    responses: BTreeMap<(HostId, SocketAddr), Tick>,
    /// The last time at which a fault touched a client, a frontend or the network, and so could end a session.
    pub session_fault_time: Time,
    /// The last time at which hellos were forged. The reply to one goes to its address, but is on no client's link.
    pub flood_time: Option<Time>,
    /// The last time at which a frontend had no free lease, or a malicious one could claim so.
    pub service_full_time: Option<Time>,
    pub checked_tick_count: u64,
}

/// Returns the tick of the link between two server sockets, if the topology has one.
fn find_link_interval(cluster: &Cluster, nodes: [NodeId; 2], purpose: SocketPurpose) -> Option<Duration> {
    let spec = &cluster.parameters().spec;
    let get_cell = |node: NodeId| {
        let frontend_count = spec.settings.groups_per_cell * usize::from(spec.generation.frontends_per_client);
        node.index as usize / if node.role == Role::Worker { spec.settings.get_worker_count() } else { frontend_count }
    };
    let store_count = nodes.iter().filter(|node| node.role == Role::Store).count();
    match purpose {
        SocketPurpose::Replication if store_count > 0 => {
            Some(Duration::from_millis(spec.replication_interval_ms.into()))
        }
        SocketPurpose::Internal if nodes[0].party == nodes[1].party && nodes[0].role != nodes[1].role => {
            match store_count {
                0 => (get_cell(nodes[0]) == get_cell(nodes[1])).then(|| spec.settings.batch_interval()),
                _ => Some(spec.settings.control_interval()),
            }
        }
        _ => None,
    }
}

impl TrafficChecker {
    pub fn new(cluster: &Cluster) -> Self {
        let mut server_links = BTreeMap::new();
        for (&source, &(sender, purpose)) in &cluster.sockets {
            for (&destination, &(receiver, _)) in cluster.sockets.iter().filter(|(_, other)| other.1 == purpose) {
                let nodes =
                    [sender, receiver].map(|host| cluster.get_node_id(host).expect("servers own these sockets"));
                if let Some(interval) = find_link_interval(cluster, nodes, purpose).filter(|_| sender != receiver) {
                    let link = ServerLink { sender, roles: (nodes[0].role, nodes[1].role), interval, previous: None };
                    server_links.insert((source, destination), link);
                }
            }
        }
        Self {
            layout: ClientLayout::new(cluster.generation()).expect("the generation is valid"),
            server_links,
            shapes: BTreeMap::new(),
            client_links: BTreeMap::new(),
            responses: BTreeMap::new(),
            session_fault_time: Time(0),
            flood_time: None,
            service_full_time: None,
            checked_tick_count: 0,
        }
    }

    /// Checks one send. `running_since` is when its sender had last started or resumed.
    pub fn check_send(&mut self, cluster: &Cluster, send: &SendRecord, running_since: Time) -> Result<(), String> {
        let tick = Tick { time: send.time, local_time: send.local_time, running_since };
        self.checked_tick_count += 1;
        let result = match cluster.sockets.get(&send.source) {
            None => self.check_request(cluster, send, tick),
            // The proxy of an intercepted frontend has its own sessions and timing.
            Some((_, SocketPurpose::Public)) if cluster.parameters().is_intercepted => Ok(()),
            Some((_, SocketPurpose::Public)) => self.check_response(cluster, send, tick),
            Some(_) => self.check_server_tick(send, tick),
        };
        result.map_err(|error| format!("{} to {}: {error}", cluster.get_name(send.host), send.destination))
    }

    /// Checks that no running process has left out a tick.
    pub fn check_silence(&self, cluster: &Cluster) -> Result<(), String> {
        let is_overdue = |host, previous: Option<Tick>, limit: Duration| {
            let last_time =
                cluster.get_running_since(host).map(|since| previous.map_or(since, |tick| tick.time.max(since)));
            // The limit is on the sender's clock, which drifts.
            last_time.is_some_and(|time| cluster.get_time() - time > limit + limit / 100)
        };
        for ((_, destination), link) in &self.server_links {
            if is_overdue(link.sender, link.previous, link.interval) {
                return Err(format!("{} is running and silent towards {destination}", cluster.get_name(link.sender)));
            }
        }
        let interval = cluster.generation().request_interval();
        for (&(host, party), link) in &self.client_links {
            if !self.is_service_limited(cluster) && is_overdue(host, link.previous, 2 * interval + JOIN_INTERVAL) {
                return Err(format!("{} is running and silent towards operator {party}", cluster.get_name(host)));
            }
        }
        let is_steady = self.is_steady(cluster, cluster.get_time());
        let is_silent = |(&(host, _), tick): (&(HostId, SocketAddr), &Tick)| {
            self.is_steady(cluster, tick.time) && is_overdue(host, Some(*tick), 2 * interval)
        };
        match self.responses.iter().find(|&entry| is_steady && is_silent(entry)) {
            Some(((host, client), _)) => Err(format!("{} stopped responding to {client}", cluster.get_name(*host))),
            None => Ok(()),
        }
    }

    fn check_server_tick(&mut self, send: &SendRecord, tick: Tick) -> Result<(), String> {
        let link =
            self.server_links.get_mut(&(send.source, send.destination)).ok_or("the topology has no such link")?;
        check_shape(send.shape, *self.shapes.entry(link.roles).or_insert(send.shape))?;
        let Some(previous) =
            link.previous.replace(tick).filter(|previous| previous.running_since == tick.running_since)
        else {
            return Ok(());
        };
        // A process that wakes sends the tick that is due at once, and the next one at its usual time.
        let was_late = previous.time - previous.running_since <= TOLERANCE;
        let min_gap = if was_late { Duration::from_nanos(1) } else { link.interval - TOLERANCE };
        check_gap(previous, tick, min_gap, link.interval + TOLERANCE)
    }

    fn check_request(&mut self, cluster: &Cluster, send: &SendRecord, tick: Tick) -> Result<(), String> {
        let receiver = cluster.sockets.get(&send.destination).filter(|(_, purpose)| *purpose == SocketPurpose::Public);
        let frontend = receiver.and_then(|&(host, _)| cluster.get_node_id(host)).ok_or("that is no public address")?;
        check_shape(send.shape, self.layout.request_shape)?;
        let is_service_limited = self.is_service_limited(cluster);
        let link = self.client_links.entry((send.host, frontend.party)).or_default();
        if link.previous.is_some_and(|previous| previous.time == tick.time) {
            link.copy_count += 1;
            return Ok(());
        }
        let copy_count = std::mem::replace(&mut link.copy_count, 1);
        let Some(previous) = link.previous.replace(tick) else { return Ok(()) };
        let generation = cluster.generation();
        if copy_count != generation.frontends_per_client {
            return Err(format!("the previous tick went to {copy_count} frontends"));
        }
        let interval = generation.request_interval();
        if previous.time < tick.running_since + get_admission_time(cluster) || is_service_limited {
            return Ok(());
        }
        // Each request leaves at a random time within a window of at most an eighth of the tick.
        check_gap(previous, tick, interval - interval / 8, interval + interval / 8)
    }

    fn check_response(&mut self, cluster: &Cluster, send: &SendRecord, tick: Tick) -> Result<(), String> {
        let key = (send.host, send.destination);
        if send.shape != self.layout.response_shape {
            // Admission: a handshake reply or a lone status.
            let is_handshake = send.shape.get_total_size() <= self.layout.request_shape.datagram_size;
            if is_handshake && self.flood_time.is_some_and(|time| send.time < time + cluster.generation().deadline()) {
                return Ok(());
            }
            if self.responses.get(&key).is_some_and(|previous| self.is_steady(cluster, previous.time)) {
                return Err(format!("sent {:?} to an admitted client", send.shape));
            }
            return if is_handshake { Ok(()) } else { check_shape(send.shape, self.layout.status_shape) };
        }
        let Some(previous) = self.responses.insert(key, tick).filter(|previous| self.is_steady(cluster, previous.time))
        else {
            return Ok(());
        };
        // With a tick of several batches, a session moves to a neighbouring batch as the clocks drift.
        let (interval, batch) =
            (cluster.generation().request_interval(), cluster.parameters().spec.settings.batch_interval());
        let slew = if interval > batch { 2 * batch } else { Duration::ZERO } + TOLERANCE;
        check_gap(previous, tick, interval - slew, interval + slew)
    }

    /// Returns whether every client had time, by `time`, to settle after the last fault that could end a session.
    fn is_steady(&self, cluster: &Cluster, time: Time) -> bool {
        time > self.session_fault_time + JOIN_TIMEOUT && !self.is_service_limited(cluster)
    }

    /// Returns whether a client may have been refused admission recently, which ends its link.
    fn is_service_limited(&self, cluster: &Cluster) -> bool {
        self.service_full_time.is_some_and(|time| cluster.get_time() < time + MAX_BACKOFF + get_admission_time(cluster))
    }
}

/// Returns how long after its start a client may send at another pace or phase.
fn get_admission_time(cluster: &Cluster) -> Duration {
    let interval = cluster.generation().request_interval();
    if interval > JOIN_INTERVAL { JOIN_TIMEOUT + interval } else { interval }
}

fn check_shape(actual: Shape, expected: Shape) -> Result<(), String> {
    if actual == expected { Ok(()) } else { Err(format!("sent {actual:?}; expected {expected:?}")) }
}

fn check_gap(previous: Tick, tick: Tick, min_gap: Duration, max_gap: Duration) -> Result<(), String> {
    let gap = tick.local_time - previous.local_time;
    if (min_gap..=max_gap).contains(&gap) {
        return Ok(());
    }
    Err(format!("a tick came {gap:?} after the previous one; expected {min_gap:?} to {max_gap:?}"))
}
