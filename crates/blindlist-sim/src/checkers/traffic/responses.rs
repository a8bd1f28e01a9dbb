//! The responses of a frontend to one client. The link starts with the first response and ends with the lease.
//!
//! The checker follows each lease by the requests that the frontend received. It may end for these reasons only: the
//! client sent nothing for the lease timeout, asked for no responses, or left its IP address; another session presented
//! a ticket for it; or the frontend restarted.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::time::Duration;

use blindlist_protocol::messages::client::{ClientLayout, Intent, Ticket};
use blindlist_protocol::{LinkProfile, NodeId, Role};
use blindlist_runtime::Time;
use blindlist_runtime::simulation::HostId;

use super::{TOLERANCE, TickCounts, check_shape};
use crate::Cluster;
use crate::addresses::FORGED_ADDRESS;
use crate::adversary::UPSTREAM_ROUTE;
use crate::cluster::SendRecord;
use crate::observer::{PublicEvent, PublicRequest, PublicSend};

/// The error of a time that is converted to a drifting clock after one step.
const CLOCK_ERROR: Duration = Duration::from_micros(100);

/// Names a link across its sessions. A restarted client has a new route, and so a new link.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Endpoint {
    address: SocketAddr,
    route: u32,
}

/// Times are on the frontend's clock.
#[derive(Default)]
struct ResponseLink {
    response_time: Option<Time>,
    request_time: Time,
    has_request_since_response: bool,
    /// At most 2: a status is sealed in its batch tick, and may leave only after the next request has arrived.
    unanswered_request_count: u8,
    /// Whether the lease may have ended since the previous response, other than by the silence since `request_time`.
    may_have_ended: bool,
    /// The ticket in the client's newest request.
    ticket: Option<Ticket>,
    /// Whether the client is known to hold that ticket's lease, and not another one that it was offered.
    is_lease_confirmed: bool,
    /// The IDs of the tickets that may have taken this link's lease. The frontend ignores such a ticket from this client.
    displacing_ticket_ids: BTreeSet<[u8; 8]>,
}

#[derive(Default)]
struct ObservedSession {
    /// `None` while every datagram was a copy from the forged address, which opens no session.
    endpoint: Option<Endpoint>,
    /// The rekeys before its newest datagram, and that datagram's counter, which each rekey resets.
    newest_position: (u64, u64),
    /// Whether the newest datagram came from another IP address, which stops the responses.
    is_suspended: bool,
}

struct FrontendLinks {
    host: HostId,
    /// When the process last started or resumed, in the simulation's time and on its own clock.
    running_since: Time,
    resume_time: Time,
    links: BTreeMap<Endpoint, ResponseLink>,
    /// By connection ID.
    sessions: BTreeMap<u32, ObservedSession>,
    /// The hellos from each address that have had no reply.
    hello_counts: BTreeMap<SocketAddr, u64>,
}

#[derive(Clone, Copy)]
struct Timing {
    interval: Duration,
    lease_timeout: Duration,
    deadline: Duration,
    /// With a tick of several batches, a session's responses follow its requests to another batch.
    max_slew: Duration,
}

pub(super) struct ResponseChecker {
    /// Of each frontend's process.
    profiles: BTreeMap<NodeId, (ClientLayout, Timing)>,
    frontends: BTreeMap<NodeId, FrontendLinks>,
    /// The route in the last hello of each client to each frontend.
    hello_routes: BTreeMap<(HostId, NodeId), u32>,
    /// The route of each connection ID at each frontend.
    session_routes: BTreeMap<(NodeId, u32), u32>,
    /// How often the client of each connection ID at each frontend has changed its key phase.
    rekey_counts: BTreeMap<(NodeId, u32), u64>,
    pub counts: TickCounts,
}

impl ResponseLink {
    fn must_continue(&self, now: Time, timing: Timing) -> bool {
        self.response_time.is_some() && !self.may_have_ended && now - self.request_time <= timing.lease_timeout
    }

    /// Returns whether the frontend may ignore the client's ticket, and so may have offered it another lease.
    fn has_displacing_ticket(&self) -> bool {
        self.ticket.is_some_and(|ticket| self.displacing_ticket_ids.contains(&ticket.id))
    }

    /// Returns the allowed time from the previous response to one at `now`, or `None` if that one starts the link.
    fn get_gap_range(&self, now: Time, resume_time: Time, timing: Timing) -> Option<RangeInclusive<Duration>> {
        let previous_time = self.response_time.filter(|&time| time + CLOCK_ERROR >= resume_time)?;
        if self.has_request_since_response && !self.must_continue(now, timing) {
            return None;
        }
        // The response to a request that moved the session may follow one that was already due at the previous time.
        let follows_request = self.has_request_since_response || now - self.request_time <= timing.deadline;
        let slew = timing.max_slew * follows_request.into() + TOLERANCE;
        // A process that wakes sends the tick that is due at once, and the next one at its usual time.
        let was_late = previous_time - resume_time <= CLOCK_ERROR;
        Some(if was_late { Duration::from_nanos(1) } else { timing.interval - slew }..=timing.interval + slew)
    }
}

impl FrontendLinks {
    fn new(host: HostId) -> Self {
        let (links, sessions, hello_counts) = Default::default();
        Self { host, running_since: Time::MAX, resume_time: Time(0), links, sessions, hello_counts }
    }

    fn record_request(&mut self, now: Time, request: &PublicRequest, route: u32, rekey_count: u64, timing: Timing) {
        let source = Endpoint { address: request.source, route };
        // A datagram of the other key phase is from before the last rekey.
        let is_previous_phase = request.header.get_key_phase() != (rekey_count % 2 == 1);
        let position = (rekey_count.saturating_sub(is_previous_phase.into()), request.header.get_counter());
        let session = self.sessions.entry(request.header.get_connection_id()).or_default();
        session.endpoint = session.endpoint.or((source.address != FORGED_ADDRESS).then_some(source));
        let is_validated = session.endpoint.is_some_and(|endpoint| endpoint.address.ip() == source.address.ip());
        let is_newest = position >= session.newest_position;
        if is_newest {
            (session.newest_position, session.is_suspended) = (position, !is_validated);
        }
        let Some(endpoint) = &mut session.endpoint else { return };
        if !is_validated {
            self.links.entry(*endpoint).or_default().may_have_ended |= is_newest;
            return;
        }
        if is_newest && source != *endpoint {
            let link = self.links.remove(&std::mem::replace(endpoint, source));
            self.links.insert(source, link.unwrap_or_default());
        }
        let endpoint = *endpoint;
        let link = self.links.entry(endpoint).or_default();
        link.may_have_ended |= session.is_suspended || !link.must_continue(now, timing);
        (link.request_time, link.has_request_since_response) = (now, true);
        link.unanswered_request_count = (link.unanswered_request_count + 1).min(2);
        let Some(header) = &request.request_header else { return };
        link.may_have_ended |= header.intent != Intent::Query;
        self.record_ticket(now, endpoint, header.ticket, timing);
    }

    /// A ticket takes its lease from a session that holds a ticket for it, or that was only offered it.
    fn record_ticket(&mut self, now: Time, endpoint: Endpoint, ticket: Option<Ticket>, timing: Timing) {
        let link = self.links.entry(endpoint).or_default();
        let is_renewal = link.is_lease_confirmed
            && !link.has_displacing_ticket()
            && link.ticket.map(|previous| previous.id) == ticket.map(|ticket| ticket.id);
        let mut is_contested = false;
        for (_, other) in self.links.iter_mut().filter(|(other, _)| **other != endpoint) {
            let Some(ticket) = ticket else { break };
            let conflicting = other.ticket.filter(|conflicting| conflicting.lease_index == ticket.lease_index);
            is_contested |= conflicting.is_some_and(|conflicting| conflicting.id != ticket.id)
                && now - other.request_time <= 2 * timing.lease_timeout;
            if conflicting.is_some() || !other.is_lease_confirmed || other.has_displacing_ticket() && !is_renewal {
                other.may_have_ended = true;
                other.displacing_ticket_ids.insert(ticket.id);
            }
        }
        let link = self.links.entry(endpoint).or_default();
        // A client whose ticket is not accepted gets an offer of another lease, and presents that in its next request.
        let previous = std::mem::replace(&mut link.ticket, ticket);
        link.is_lease_confirmed = previous.zip(ticket).is_some_and(|(old, new)| old.id == new.id) && !is_contested;
    }

    fn check_silence(&self, now: Time, timing: Timing) -> Result<(), String> {
        let max_gap = timing.interval + timing.max_slew + CLOCK_ERROR;
        let is_silent = |link: &ResponseLink| {
            link.must_continue(now, timing)
                && link.response_time.is_some_and(|time| now - time.max(self.resume_time) > max_gap)
        };
        match self.links.iter().find(|(_, link)| is_silent(link)) {
            Some((endpoint, _)) => Err(format!("stopped responding to {}", endpoint.address)),
            None => Ok(()),
        }
    }
}

fn describe_profile(cluster: &Cluster, link_profile: &LinkProfile) -> (ClientLayout, Timing) {
    let (interval, batch) = (link_profile.request_interval(), cluster.parameters().spec.settings.batch_interval());
    let max_slew = if interval > batch { interval / 2 } else { Duration::ZERO };
    let timing = Timing {
        interval,
        lease_timeout: link_profile.get_lease_timeout(),
        deadline: link_profile.deadline(),
        max_slew,
    };
    (ClientLayout::new(link_profile).expect("the profile is valid"), timing)
}

impl ResponseChecker {
    pub fn new(cluster: &Cluster) -> Self {
        let hosts = cluster.list_role(Role::Frontend).into_iter();
        Self {
            profiles: BTreeMap::new(),
            frontends: hosts.filter_map(|host| Some((cluster.get_node_id(host)?, FrontendLinks::new(host)))).collect(),
            hello_routes: BTreeMap::new(),
            session_routes: BTreeMap::new(),
            rekey_counts: BTreeMap::new(),
            counts: TickCounts::default(),
        }
    }

    /// Learns from a client's `send` which route and keys its session has.
    pub fn record_route(&mut self, cluster: &Cluster, send: &SendRecord) {
        let frontend = cluster.sockets.get(&send.destination).and_then(|&(host, _)| cluster.get_node_id(host));
        let Some(node) = frontend else { return };
        if !send.header.is_sealed() {
            self.hello_routes.insert((send.host, node), send.hello_route);
        } else if let Some(&route) = self.hello_routes.get(&(send.host, node)) {
            self.session_routes.insert((node, send.header.get_connection_id()), route);
            let rekey_count = self.rekey_counts.entry((node, send.header.get_connection_id())).or_default();
            *rekey_count += u64::from(send.header.get_key_phase() != (*rekey_count % 2 == 1));
        }
    }

    /// Checks the frontends' events of the last step.
    pub fn check_step(&mut self, cluster: &Cluster) -> Result<(), String> {
        for frontend in self.frontends.values_mut() {
            if let Some(since) = cluster.get_running_since(frontend.host).filter(|&time| time != frontend.running_since)
            {
                let elapsed = (cluster.get_time() - since).as_nanos() as u64;
                let local_time = cluster.world.read_clock(frontend.host).time;
                (frontend.running_since, frontend.resume_time) = (since, Time(local_time.0.saturating_sub(elapsed)));
            }
        }
        for record in cluster.environment.public_log.take() {
            let (node, now) = (record.node, record.local_time);
            let frontend = self.frontends.get_mut(&node).expect("only frontends are observed");
            match record.event {
                PublicEvent::Start(link_profile) => {
                    (frontend.links, frontend.sessions, frontend.hello_counts) = Default::default();
                    self.profiles.insert(node, describe_profile(cluster, &link_profile));
                }
                PublicEvent::Hello(source) => *frontend.hello_counts.entry(source).or_default() += 1,
                PublicEvent::Request(request) => {
                    let route = if cluster.parameters().is_intercepted {
                        UPSTREAM_ROUTE
                    } else {
                        self.session_routes[&(node, request.header.get_connection_id())]
                    };
                    let rekey_count = self.rekey_counts.get(&(node, request.header.get_connection_id()));
                    frontend.record_request(
                        now,
                        &request,
                        route,
                        rekey_count.copied().unwrap_or(0),
                        self.profiles[&node].1,
                    );
                }
                PublicEvent::Send(send) => (self.check_send(node, now, &send))
                    .map_err(|error| format!("{node} to {}: {error}", send.destination))?,
            }
        }
        for (node, frontend) in &self.frontends {
            if let Some((_, &(_, timing))) = cluster.get_running_since(frontend.host).zip(self.profiles.get(node)) {
                let now = cluster.world.read_clock(frontend.host).time;
                frontend.check_silence(now, timing).map_err(|error| format!("{node} {error}"))?;
            }
        }
        Ok(())
    }

    fn check_send(&mut self, node: NodeId, now: Time, send: &PublicSend) -> Result<(), String> {
        let frontend = self.frontends.get_mut(&node).expect("only frontends are observed");
        let (layout, timing) = self.profiles[&node];
        let endpoint = Endpoint { address: send.destination, route: send.header.get_connection_id() };
        let link = frontend.links.get_mut(&endpoint);
        if send.shape == layout.response_shape {
            let link = link.ok_or("sent a response without a request")?;
            let expected = link.get_gap_range(now, frontend.resume_time, timing);
            let gap = now - link.response_time.replace(now).unwrap_or(now);
            (link.has_request_since_response, link.unanswered_request_count, link.may_have_ended) = (false, 0, false);
            return self.counts.check_gap(gap, expected);
        }
        // Before admission, each hello or request gets at most one small reply.
        if link.as_ref().is_some_and(|link| link.must_continue(now, timing)) {
            return Err(format!("sent {:?} to an admitted client", send.shape));
        }
        if send.header.is_sealed() {
            let link =
                link.filter(|link| link.unanswered_request_count > 0).ok_or("sent a status without a request")?;
            link.unanswered_request_count -= 1;
            return check_shape(send.shape, layout.status_shape);
        }
        let hello_count = frontend.hello_counts.entry(send.destination).or_default();
        *hello_count = hello_count.checked_sub(1).ok_or("sent a handshake reply without a hello")?;
        if send.shape.get_total_size() > layout.request_shape.datagram_size {
            return Err(format!("sent {:?} in reply to a hello", send.shape));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use blindlist_protocol::ByteArray;
    use blindlist_protocol::messages::client::RequestHeader;

    use super::*;
    use crate::observer::CleartextHeader;

    const TIMING: Timing = Timing {
        interval: Duration::from_millis(250),
        lease_timeout: Duration::from_secs(10),
        deadline: Duration::from_millis(1500),
        max_slew: Duration::ZERO,
    };

    fn get_address(client_index: u8) -> SocketAddr {
        ([10, 0, 0, client_index], 1).into()
    }

    fn receive_request(
        frontend: &mut FrontendLinks,
        source: SocketAddr,
        connection_id: u8,
        counter: u8,
        lease_index: u8,
    ) {
        let ticket = Ticket {
            id: [lease_index; 8],
            lease_index: lease_index.into(),
            not_after: u32::MAX,
            is_provisional: false,
            mac: ByteArray::default(),
        };
        let request = PublicRequest {
            source,
            header: CleartextHeader::read(&[1, connection_id, 0, 0, 0, counter, 0, 0, 0]),
            request_header: Some(RequestHeader {
                sequence: counter.into(),
                intent: Intent::Query,
                ticket: Some(ticket),
            }),
        };
        frontend.record_request(Time(0), &request, 0, 0, TIMING);
    }

    /// Receives one request for each pair of a client index and the lease index of its ticket.
    fn receive_tickets(frontend: &mut FrontendLinks, requests: &[(u8, u8)]) {
        for &(client_index, lease_index) in requests {
            receive_request(frontend, get_address(client_index), client_index, 0, lease_index);
        }
    }

    fn record_responses(frontend: &mut FrontendLinks) {
        for link in frontend.links.values_mut() {
            (link.response_time, link.may_have_ended) = (Some(Time(0)), false);
        }
    }

    fn is_response_required(frontend: &FrontendLinks, client_index: u8) -> bool {
        frontend.links[&Endpoint { address: get_address(client_index), route: 0 }].must_continue(Time(0), TIMING)
    }

    #[test]
    fn new_ticket_can_end_only_a_link_that_presents_its_displacing_ticket() {
        // Client 0 presents lease 5 twice. Client 1 presents a copy of that ticket, or its own for lease 4.
        for (lease_index, expected) in [(5, false), (4, true)] {
            let mut frontend = FrontendLinks::new(0);
            receive_tickets(&mut frontend, &[(0, 5), (0, 5), (1, lease_index), (0, 5), (0, 5)]);
            record_responses(&mut frontend);
            receive_tickets(&mut frontend, &[(1, 0)]);
            assert_eq!(is_response_required(&frontend, 0), expected);

            // A renewal of a confirmed lease ends no link.
            receive_tickets(&mut frontend, &[(1, 0)]);
            record_responses(&mut frontend);
            receive_tickets(&mut frontend, &[(1, 0)]);
            assert!(is_response_required(&frontend, 0));
        }
    }

    #[test]
    fn forged_copy_suspends_a_pending_session_only_if_it_is_the_newest_datagram() {
        for (forged_counter, expected) in [(7, true), (9, false)] {
            let mut frontend = FrontendLinks::new(0);
            receive_tickets(&mut frontend, &[(0, 5), (0, 5)]);
            record_responses(&mut frontend);
            receive_request(&mut frontend, FORGED_ADDRESS, 1, forged_counter, 5);
            assert!(is_response_required(&frontend, 0));
            receive_request(&mut frontend, get_address(0), 1, 8, 5);
            assert_eq!(is_response_required(&frontend, 0), expected);
        }
    }
}
