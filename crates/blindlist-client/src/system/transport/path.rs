//! The endpoints in use for one frontend.

use std::net::SocketAddr;
use std::time::Duration;

use blindlist_link::UnrelatedHello;
use blindlist_protocol::{Endpoint, LinkProfile, Operator, Transport};
use blindlist_runtime::{ClientStream, OsRandom, SocketDriver, Time, find_local_address};

use super::attempt::{Attempt, connect_stream, resolve_endpoint};
use super::reachability::{RESPONSE_TIMEOUT, Reachability};
use crate::ClientNode;

/// After a request without any datagram by UDP for this long, the names of the UDP endpoints are resolved again.
const RESOLUTION_TIMEOUT: Duration = Duration::from_secs(10);
/// After a stream has timed out, each request gets a new one, whose attempt starts this long before it.
const RENEWAL_LEAD: Duration = Duration::from_secs(4);
/// The requests that get a new stream after the first timeout. Each further timeout doubles it.
const MIN_RENEWAL_COUNT: u32 = 8;

pub(super) struct PathContext<'a> {
    pub now: Time,
    pub node: &'a ClientNode,
    pub driver: &'a SocketDriver,
    pub proxy: Option<&'a ureq::Proxy>,
}

struct OpenStream {
    stream: ClientStream,
    /// A hello of no session, which takes the place of each request on UDP. Its reply shows that UDP works again.
    udp_probe: UnrelatedHello,
    /// The request that the node is writing, and the size of its datagrams.
    request: Option<(Vec<u8>, usize)>,
    /// When the oldest request since the last received datagram was sent.
    unanswered_since: Option<Time>,
}

/// Replaces streams just before their requests, since a middlebox may forget an idle connection without a reset.
#[derive(Default)]
struct StreamRenewal {
    /// The last request, unless an attempt has started for the next.
    request_time: Option<Time>,
    remaining_count: u32,
    /// The value of `remaining_count` after the last timeout.
    initial_count: u32,
}

impl StreamRenewal {
    fn record_timeout(&mut self) {
        self.initial_count = self.initial_count.saturating_mul(2).max(MIN_RENEWAL_COUNT);
        self.remaining_count = self.initial_count;
    }

    /// With a shorter tick than the timeout of a stream, none is idle for long.
    fn get_attempt_time(&self, link_profile: &LinkProfile) -> Time {
        let delay = link_profile.request_interval().saturating_sub(RENEWAL_LEAD);
        let is_needed = self.remaining_count > 0 && delay > get_stream_timeout(link_profile);
        self.request_time.filter(|_| is_needed).map_or(Time::MAX, |time| time + delay)
    }
}

/// A new connection is faster than TCP's backoff, and delivers no old request.
fn get_stream_timeout(link_profile: &LinkProfile) -> Duration {
    2 * (link_profile.deadline() + RESPONSE_TIMEOUT)
}

pub(super) struct Path {
    pub operator: Operator,
    /// The frontend's address in its group.
    pub address: SocketAddr,
    pub udp_address: SocketAddr,
    udp_attempt: Option<Attempt<SocketAddr>>,
    /// When to choose `udp_address` again, unless a datagram arrives from it.
    pub resolution_time: Time,
    stream: Option<Box<OpenStream>>,
    stream_attempt: Option<Attempt<ClientStream>>,
    attempt_time: Time,
    renewal: StreamRenewal,
    /// Whether an attempt to connect a stream has started.
    pub has_attempted_stream: bool,
    /// Whether the current step of the node has sent a request.
    pub has_new_request: bool,
}

impl Path {
    pub fn new(context: &PathContext<'_>, operator: Operator, address: SocketAddr) -> Self {
        Self {
            operator,
            address,
            udp_address: address,
            udp_attempt: None,
            resolution_time: context.now,
            stream: None,
            stream_attempt: None,
            attempt_time: Time::MAX,
            renewal: StreamRenewal::default(),
            has_attempted_stream: false,
            has_new_request: false,
        }
    }

    pub fn has_stream(&self) -> bool {
        self.stream.is_some()
    }

    /// Returns when to connect a stream.
    pub fn get_attempt_time(&self, reachability: &Reachability, link_profile: &LinkProfile) -> Time {
        match self.stream {
            _ if !reachability.is_blocked(self.operator) || self.stream_attempt.is_some() => Time::MAX,
            Some(_) => self.renewal.get_attempt_time(link_profile),
            None => self.attempt_time,
        }
    }

    /// Collects finished attempts, closes a stream that has timed out, and starts an attempt that is due.
    pub fn update_endpoints(&mut self, context: &PathContext<'_>, reachability: &Reachability, is_partitioned: bool) {
        let &PathContext { now, node, driver, proxy } = context;
        let link_profile = node.link_profile();
        self.update_udp_address(context);
        if let Some(mut stream) = Attempt::take_success(&mut self.stream_attempt)
            && reachability.is_blocked(self.operator)
            && self.stream.as_ref().is_none_or(|open| open.unanswered_since.is_none())
            && driver.register_stream(&mut stream).is_ok()
        {
            if self.stream.is_none() {
                tracing::info!("UDP to {} is not answered; using a stream", self.address);
            }
            let udp_probe = node.links[self.operator.index()].create_probe(&mut OsRandom);
            self.stream = Some(Box::new(OpenStream { stream, udp_probe, request: None, unanswered_since: None }));
        }
        let is_overdue = |since| now - since > get_stream_timeout(link_profile);
        if self.stream.take_if(|open| open.unanswered_since.is_some_and(is_overdue)).is_some() {
            self.renewal.record_timeout();
        }
        self.stream.take_if(|_| is_partitioned);
        if now < self.get_attempt_time(reachability, link_profile) {
            return;
        }
        if now >= self.renewal.get_attempt_time(link_profile) {
            (self.renewal.request_time, self.renewal.remaining_count) = (None, self.renewal.remaining_count - 1);
        }
        // Until a stream has worked, only an unanswered request starts an attempt. So UDP comes first after an outage.
        // So it does at an unverified address, whose requests are limited.
        let link = &node.links[self.operator.index()];
        let is_repeated = reachability.has_used_stream(self.operator)
            && link.find_member(self.address).is_some_and(|member_index| link.is_address_verified(member_index));
        let retry_time = now + RESPONSE_TIMEOUT.max(link_profile.request_interval() / 4);
        self.attempt_time = if is_repeated { retry_time } else { Time::MAX };
        self.has_attempted_stream = true;
        if !is_partitioned {
            let proxy = proxy.cloned();
            let open = move |endpoint: &Endpoint| connect_stream(endpoint, proxy.as_ref());
            self.stream_attempt = Some(Attempt::start(self.list_stream_endpoints(node), &driver.get_waker(), open));
        }
    }

    /// Uses the frontend's own address if the device has a route to it, and otherwise resolves its UDP endpoints.
    fn update_udp_address(&mut self, context: &PathContext<'_>) {
        self.udp_address = Attempt::take_success(&mut self.udp_attempt).unwrap_or(self.udp_address);
        if context.now < self.resolution_time {
            return;
        }
        self.resolution_time = Time::MAX;
        let endpoints = list_endpoints(context.node, self.operator, self.address, Transport::Udp);
        if endpoints.is_empty() || find_local_address(self.address).is_some() {
            self.udp_address = self.address;
        } else if self.udp_attempt.is_none() {
            self.udp_attempt = Some(Attempt::start(endpoints, &context.driver.get_waker(), resolve_endpoint));
        }
    }

    /// A frontend without a stream endpoint has one at each of its UDP addresses.
    fn list_stream_endpoints(&self, node: &ClientNode) -> Vec<Endpoint> {
        let mut endpoints = list_endpoints(node, self.operator, self.address, Transport::Stream);
        if endpoints.is_empty() {
            endpoints.push(Endpoint::from_address(Transport::Stream, self.address));
            let others = list_endpoints(node, self.operator, self.address, Transport::Udp);
            endpoints.extend(others.into_iter().map(|endpoint| Endpoint { transport: Transport::Stream, ..endpoint }));
        }
        endpoints
    }

    /// Returns where the node writes its request: `udp_buffer`, or the stream's while `udp_buffer` gets the probe.
    pub fn select_buffer<'a>(
        &'a mut self,
        now: Time,
        reachability: &Reachability,
        udp_buffer: &'a mut [u8],
        datagram_size: usize,
    ) -> &'a mut [u8] {
        self.stream.take_if(|_| !reachability.is_blocked(self.operator));
        self.attempt_time = self.attempt_time.min(now + RESPONSE_TIMEOUT);
        (self.has_new_request, self.renewal.request_time) = (true, Some(now));
        self.resolution_time = self.resolution_time.min(now + RESOLUTION_TIMEOUT);
        let Some(open) = &mut self.stream else { return udp_buffer };
        open.udp_probe.write_tick(udp_buffer, datagram_size);
        open.unanswered_since.get_or_insert(now);
        &mut open.request.insert((vec![0; udp_buffer.len()], datagram_size)).0
    }

    /// Sends the request that the node has written for the stream.
    pub fn flush_stream(&mut self) {
        self.stream.take_if(|open| {
            open.request.take().is_some_and(|(datagrams, size)| open.stream.send_tick(&datagrams, size).is_err())
        });
    }

    pub fn receive_datagrams(&mut self, mut deliver: impl FnMut(Vec<u8>)) {
        self.stream.take_if(|open| {
            let result = open.stream.receive_datagrams(|datagram| {
                open.unanswered_since = None;
                deliver(datagram);
            });
            result.is_err()
        });
    }
}

fn list_endpoints(node: &ClientNode, operator: Operator, address: SocketAddr, transport: Transport) -> Vec<Endpoint> {
    let endpoints = node.directories[operator.index()].get_confirmed().get_endpoints(address);
    endpoints.iter().filter(|endpoint| endpoint.transport == transport).cloned().collect()
}
