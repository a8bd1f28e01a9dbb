//! The thread that accepts streams and moves their datagrams to and from the link thread.

use std::collections::{HashMap, VecDeque};
use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr, SocketAddrV6};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use mio::net::{TcpListener, TcpStream};
use mio::{Events, Interest, Poll, Token, Waker};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ServerConfig, ServerConnection};
use tungstenite::handshake::MidHandshake;
use tungstenite::handshake::server::NoCallback;
use tungstenite::{HandshakeError, ServerHandshake};

use super::{BudgetedSocket, DatagramStream, TlsStream, get_crypto_provider, get_websocket_config};
use crate::clock::read_time;
use crate::dual_stack::create_dual_stack_socket;
use crate::{PartitionSwitch, Time, get_subscriber_prefix, lock};

/// The `flowinfo` of a stream's address, whose `scope_id` is the connection's ID. A real flow label has 20 bits.
pub(super) const STREAM_FLOW_INFO: u32 = u32::MAX;
const LISTENER_TOKEN: Token = Token(usize::MAX - 1);
/// Deadlines are checked, and budgets renewed, at this interval.
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Added to a connection's budget, for its handshakes.
const HANDSHAKE_BYTES: usize = 16 << 10;
/// The new connections per second of one IPv4 address or IPv6 /56, and its open ones once half of all are taken.
const ADDRESS_SHARE: usize = 256;
/// The connections that are accepted between two rounds of events. Each handshake takes most of a millisecond.
const MAX_ACCEPT_COUNT: usize = 8;
const LISTEN_BACKLOG: i32 = 128;
const MAX_QUEUED_DATAGRAMS: usize = 1 << 16;

/// What the clients of a stream listener may use.
#[derive(Clone, Copy, Debug)]
pub struct StreamLimits {
    /// Further connections are closed at once. The limit on file descriptors may lower it.
    pub max_connections: usize,
    /// A connection that sends more is closed.
    pub bytes_per_second: usize,
    /// A connection to which the node has sent nothing for this long is closed.
    pub idle_timeout: Duration,
}

/// The datagrams of one tick for one connection.
pub(super) struct OutgoingTick {
    pub connection_id: u32,
    /// When the node has sent it.
    pub time: Time,
    pub datagram_size: usize,
    pub datagrams: Vec<u8>,
}

impl OutgoingTick {
    /// A tick that has waited longer is not sent.
    const MAX_LATENESS: Duration = Duration::from_secs(1);

    pub fn is_missed(&self, now: Time) -> bool {
        now - self.time > Self::MAX_LATENESS
    }
}

/// What the two threads share. The link thread only tries the locks.
pub(super) struct Queues {
    pub incoming: Mutex<VecDeque<(SocketAddr, Vec<u8>)>>,
    pub outgoing: Mutex<VecDeque<OutgoingTick>>,
    pub connection_count: AtomicUsize,
    pub waker: Waker,
}

enum State {
    Handshake(MidHandshake<ServerHandshake<TlsStream<ServerConnection>, NoCallback>>),
    Open(DatagramStream<ServerConnection>),
}

struct Connection {
    state: State,
    /// The client's own IP address and port, which the node's limits need, and the connection's ID.
    address: SocketAddr,
    deadline: Time,
}

#[derive(Default)]
struct AddressCounts {
    /// At the last sweep.
    open_count: usize,
    /// Since the last sweep.
    new_count: usize,
}

pub(super) struct Listener {
    poll: Poll,
    socket: TcpListener,
    tls_config: Arc<ServerConfig>,
    limits: StreamLimits,
    partition: PartitionSwitch,
    pub queues: Arc<Queues>,
    connections: HashMap<u32, Box<Connection>>,
    address_counts: HashMap<IpAddr, AddressCounts>,
    next_id: u32,
}

impl Listener {
    pub fn bind(
        address: SocketAddr,
        certificate: &[u8],
        mut limits: StreamLimits,
        partition: PartitionSwitch,
    ) -> io::Result<Self> {
        let maximum = getrlimit(Resource::Nofile).maximum;
        let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
        let descriptor_count = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        limits.max_connections = limits.max_connections.min(descriptor_count as usize / 2);
        let mut socket = bind_listener(address)
            .map_err(|error| io::Error::new(error.kind(), format!("cannot bind TCP address {address}: {error}")))?;
        let poll = Poll::new()?;
        poll.registry().register(&mut socket, LISTENER_TOKEN, Interest::READABLE)?;
        let (incoming, outgoing, connection_count) = Default::default();
        let waker = Waker::new(poll.registry(), LISTENER_TOKEN)?;
        Ok(Self {
            tls_config: Arc::new(create_tls_server_config(certificate).map_err(|error| {
                io::Error::other(format!(
                    "certificate_file needs a certificate chain and its private key as PEM: {error}"
                ))
            })?),
            queues: Arc::new(Queues { incoming, outgoing, connection_count, waker }),
            connections: HashMap::new(),
            address_counts: HashMap::new(),
            next_id: 0,
            poll,
            socket,
            limits,
            partition,
        })
    }

    /// Runs until the other holder of the queues has dropped them.
    pub fn run(mut self) {
        let (mut events, mut sweep_time, mut has_backlog) = (Events::with_capacity(64), Time(0), false);
        while Arc::strong_count(&self.queues) > 1 {
            // It fails only when a signal interrupts it.
            let _ =
                self.poll.poll(&mut events, Some(if has_backlog { Duration::ZERO } else { sweep_time - read_time() }));
            let now = read_time();
            self.send_ticks(now);
            if now >= sweep_time || self.partition.is_partitioned() {
                sweep_time = now + SWEEP_INTERVAL;
                self.sweep_connections(now);
            }
            for id in events.iter().filter_map(|event| u32::try_from(event.token().0).ok()) {
                let advanced =
                    self.connections.remove(&id).and_then(|connection| self.advance_connection(now, connection));
                self.connections.extend(advanced.map(|connection| (id, connection)));
            }
            has_backlog = (0..MAX_ACCEPT_COUNT).all(|_| match self.socket.accept() {
                Ok((tcp, peer)) => {
                    if let Some(connection) = self.admit_connection(now, tcp, peer) {
                        self.connections.insert(self.next_id, connection);
                    }
                    true
                }
                Err(error) => error.kind() == ErrorKind::ConnectionAborted,
            });
            self.queues.connection_count.store(self.connections.len(), Relaxed);
        }
    }

    fn send_ticks(&mut self, now: Time) {
        let ticks = std::mem::take(&mut *lock(&self.queues.outgoing));
        // After a pause of this thread, the missed ticks are dropped as on UDP.
        let newest_times: HashMap<_, _> = ticks.iter().map(|tick| (tick.connection_id, tick.time)).collect();
        let is_current = |tick: &OutgoingTick| {
            tick.time == newest_times[&tick.connection_id] && !tick.is_missed(crate::read_clock().time)
        };
        for OutgoingTick { connection_id, datagram_size, datagrams, .. } in ticks.into_iter().filter(is_current) {
            let Some(connection) = self.connections.get_mut(&connection_id) else { continue };
            let State::Open(stream) = &mut connection.state else { continue };
            connection.deadline = now + self.limits.idle_timeout;
            if self.partition.is_partitioned() || stream.send_tick(&datagrams, datagram_size).is_err() {
                self.connections.remove(&connection_id);
            }
        }
    }

    fn sweep_connections(&mut self, now: Time) {
        self.connections.retain(|_, connection| now < connection.deadline && !self.partition.is_partitioned());
        self.address_counts.clear();
        for connection in self.connections.values_mut() {
            self.address_counts.entry(get_subscriber_prefix(connection.address.ip())).or_default().open_count += 1;
            if let State::Open(stream) = &mut connection.state {
                stream.socket_mut().read_budget = self.limits.bytes_per_second + HANDSHAKE_BYTES;
            }
        }
    }

    /// Returns `None` if the connection is refused.
    fn admit_connection(&mut self, now: Time, mut tcp: TcpStream, peer: SocketAddr) -> Option<Box<Connection>> {
        let free_count = self.limits.max_connections.checked_sub(self.connections.len() + 1)?;
        let counts = self.address_counts.entry(get_subscriber_prefix(peer.ip())).or_default();
        let is_crowded = free_count < self.limits.max_connections / 2;
        if counts.new_count + counts.open_count * usize::from(is_crowded) >= ADDRESS_SHARE {
            return None;
        }
        counts.new_count += 1;
        self.next_id = self.next_id.wrapping_add(1);
        let (id, interest) = (self.next_id, Interest::READABLE | Interest::WRITABLE);
        self.poll.registry().register(&mut tcp, Token(id as usize), interest).ok()?;
        let socket = BudgetedSocket::new(tcp, self.limits.bytes_per_second + HANDSHAKE_BYTES).ok()?;
        let stream = TlsStream::new(ServerConnection::new(Arc::clone(&self.tls_config)).ok()?, socket);
        let state = State::Handshake(ServerHandshake::start(stream, NoCallback, Some(get_websocket_config())));
        let ip = match peer.ip() {
            IpAddr::V4(ip) => ip.to_ipv6_mapped(),
            IpAddr::V6(ip) => ip,
        };
        let address = SocketAddrV6::new(ip, peer.port(), STREAM_FLOW_INFO, id).into();
        Some(Box::new(Connection { state, address, deadline: now + HANDSHAKE_TIMEOUT }))
    }

    /// Continues the handshake or reads datagrams. Returns `None` if the connection has ended.
    fn advance_connection(&self, now: Time, mut connection: Box<Connection>) -> Option<Box<Connection>> {
        if let State::Handshake(handshake) = connection.state {
            connection.state = match handshake.handshake() {
                Ok(websocket) => {
                    connection.deadline = now + self.limits.idle_timeout;
                    State::Open(DatagramStream::new(websocket))
                }
                Err(HandshakeError::Interrupted(handshake)) => State::Handshake(handshake),
                Err(HandshakeError::Failure(_)) => return None,
            };
        }
        if let State::Open(stream) = &mut connection.state {
            let mut datagrams = Vec::new();
            stream.receive_datagrams(|datagram| datagrams.push((connection.address, datagram))).ok()?;
            // A message of a few bytes costs the link thread as much as a datagram.
            let budget = &mut stream.socket_mut().read_budget;
            *budget = budget.checked_sub(datagrams.len() * 256)?;
            let mut incoming = lock(&self.queues.incoming);
            datagrams.truncate(MAX_QUEUED_DATAGRAMS - incoming.len());
            incoming.extend(datagrams);
        }
        Some(connection)
    }
}

/// Returns the configuration of a TLS server whose certificate chain and private key are in `pem`.
pub fn create_tls_server_config(pem: &[u8]) -> Result<ServerConfig, Box<dyn std::error::Error>> {
    let (chain, key) =
        (CertificateDer::pem_slice_iter(pem).collect::<Result<_, _>>()?, PrivateKeyDer::from_pem_slice(pem)?);
    let builder = ServerConfig::builder_with_provider(get_crypto_provider()).with_safe_default_protocol_versions()?;
    let mut config = builder.with_no_client_auth().with_single_cert(chain, key)?;
    config.send_tls13_tickets = 0;
    Ok(config)
}

fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = create_dual_stack_socket(address, socket2::Type::STREAM)?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    socket.listen(LISTEN_BACKLOG)?;
    Ok(TcpListener::from_std(socket.into()))
}
