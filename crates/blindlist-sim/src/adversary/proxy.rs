//! A frontend whose operator reads, and may rewrite, the plaintext of its client links.
//!
//! The proxy ends each client's session with the frontend's own keys, and opens a session of its own to the unmodified
//! production frontend behind it.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use blindlist_link::{ClientLink, FRAME_LANE_REQUEST, Frames, Listener, ListenerLimits, SessionId, Shape};
use blindlist_protocol::messages::ObjectName;
use blindlist_protocol::messages::client::SlotHeader;
use blindlist_protocol::{
    CLIENT_DATAGRAM_SIZE, ConfigError, NodeConfig, NodeId, NodeSecret, Operator, Trust, decode_prefix,
};
use blindlist_runtime::{Node, Now, Random, SocketIndex, Time, Transmit};

use super::attack::{Attack, Attacker, Frame};
use crate::addresses::PUBLIC_SOCKET;
use crate::observer::{BufferedOutput, ObservedFrontend};

/// Holds the frames of one client datagram beside a handshake message.
const UPSTREAM_SHAPE: Shape = Shape { datagram_size: 2 * CLIENT_DATAGRAM_SIZE, datagram_count: 1 };
/// Each session with the production frontend has its own address, so one route serves all.
pub(crate) const UPSTREAM_ROUTE: u32 = 1;
const LIMITS: ListenerLimits =
    ListenerLimits { max_sessions: 256, handshakes_per_second: 1000, client_interval: Duration::from_secs(30) };

/// A decrypted frame from a client.
pub(crate) struct ObservedFrame {
    pub operator: Operator,
    pub client_address: SocketAddr,
    pub kind: u8,
    pub body: Vec<u8>,
}

/// What the proxies share with the simulation.
#[derive(Default)]
pub(crate) struct Interception {
    /// The current behaviour of each operator. `None` forwards everything unchanged.
    pub attacks: [Option<Attack>; 2],
    pub frames: Vec<ObservedFrame>,
    /// The slots that each operator has received.
    pub slot_counts: [usize; 2],
    /// The lane requests for each party's key statement.
    pub statement_request_counts: [usize; 3],
    /// Frames that an attack changed.
    pub rewritten_frame_count: u64,
}

struct Upstream {
    session: SessionId,
    link: ClientLink,
}

pub(crate) struct ProxiedFrontend {
    pub frontend: ObservedFrontend,
    node: NodeId,
    operator: Operator,
    trust: Arc<Trust>,
    listener: Listener,
    /// By the address under which the frontend sees the session.
    upstreams: BTreeMap<SocketAddr, Upstream>,
    attacker: Attacker,
    shared: Rc<RefCell<Interception>>,
    random: Box<dyn Random>,
}

fn copy_frames(frames: Frames<'_>) -> impl Iterator<Item = Frame> {
    frames.map(|(kind, body)| (kind, body.to_vec()))
}

impl ProxiedFrontend {
    pub fn new(
        frontend: ObservedFrontend,
        secret: &NodeSecret,
        trust: Arc<Trust>,
        shared: Rc<RefCell<Interception>>,
        mut random: Box<dyn Random>,
    ) -> Self {
        let node = secret.get_node();
        Self {
            frontend,
            node,
            operator: node.party.operator().expect("a frontend belongs to an operator"),
            listener: Listener::new(
                secret.create_identity(),
                trust.get_prologue(),
                random.fork(),
                PUBLIC_SOCKET,
                LIMITS,
            ),
            attacker: Attacker::new(secret.clone(), random.fork()),
            trust,
            upstreams: BTreeMap::new(),
            shared,
            random,
        }
    }

    pub fn reload(&mut self, config: &NodeConfig, secret: &NodeSecret, now: Now) -> Result<(), ConfigError> {
        self.listener.set_identity(secret.create_identity());
        self.frontend.frontend.reload(config, secret, now)
    }

    fn forward_request(&mut self, now: Now, session: SessionId, frames: &[Frame]) {
        let address = SocketAddr::from((Ipv4Addr::from_bits(0xac10_0000 + session.index), session.generation as u16));
        let upstream = self.upstreams.entry(address).or_insert_with(|| {
            let (prologue, trust) = (self.trust.get_prologue(), Arc::new(self.trust.to_historical()));
            Upstream {
                session,
                link: ClientLink::new(address, self.node.into(), UPSTREAM_SHAPE, UPSTREAM_ROUTE, prologue, trust),
            }
        });
        let mut output = BufferedOutput::default();
        upstream.link.send_tick(now, &mut *self.random, 0, &mut output, |writer| {
            frames.iter().for_each(|(kind, body)| _ = writer.push_bytes(*kind, body));
        });
        for mut send in output.sends {
            self.frontend.handle_datagram(now, PUBLIC_SOCKET, address, &mut send.bytes);
        }
    }

    fn forward_response(
        &mut self,
        now: Now,
        address: SocketAddr,
        shape: Shape,
        bytes: &mut [u8],
        output: &mut dyn Transmit,
    ) {
        let Some(upstream) = self.upstreams.get_mut(&address) else { return };
        let mut frames = Vec::new();
        for datagram in bytes.chunks_mut(shape.datagram_size) {
            frames.extend(upstream.link.handle_datagram(now, address, datagram).into_iter().flat_map(copy_frames));
        }
        if frames.is_empty() {
            return;
        }
        let mut shared = self.shared.borrow_mut();
        let attack = shared.attacks[self.operator.index()];
        shared.rewritten_frame_count += self.attacker.rewrite_response(attack, upstream.session, &mut frames);
        self.listener.send_tick(now, upstream.session, shape, output, |writer| {
            frames.iter().for_each(|(kind, body)| _ = writer.push_bytes(*kind, body));
            self.attacker.write_forged_chunks(attack, upstream.session, writer);
        });
    }
}

impl Node for ProxiedFrontend {
    fn handle_datagram(&mut self, now: Now, socket: SocketIndex, source: SocketAddr, datagram: &mut [u8]) {
        if socket != PUBLIC_SOCKET {
            return self.frontend.handle_datagram(now, socket, source, datagram);
        }
        let Some((session, frames)) = self.listener.handle_datagram(now, source, datagram) else { return };
        let mut frames: Vec<_> = copy_frames(frames).collect();
        {
            let (operator, shared) = (self.operator, &mut *self.shared.borrow_mut());
            let observe = |(kind, body): Frame| ObservedFrame { operator, client_address: source, kind, body };
            shared.slot_counts[operator.index()] += frames.iter().filter(|(kind, _)| *kind == SlotHeader::KIND).count();
            for (_, body) in frames.iter().filter(|(kind, _)| *kind == FRAME_LANE_REQUEST) {
                if let Some(Ok((ObjectName::KeyStatement(party, _), _))) = body.get(1..).map(decode_prefix) {
                    shared.statement_request_counts[party as usize] += 1;
                }
            }
            shared.frames.extend(frames.iter().cloned().map(observe));
            let attack = shared.attacks[operator.index()];
            shared.rewritten_frame_count += self.attacker.rewrite_request(attack, session, &mut frames);
        }
        self.forward_request(now, session, &frames);
    }

    fn handle_timeout(&mut self, now: Now, output: &mut dyn Transmit) {
        let mut buffer = BufferedOutput::default();
        self.frontend.handle_timeout(now, &mut buffer);
        for mut send in buffer.sends {
            if send.socket == PUBLIC_SOCKET {
                self.forward_response(now, send.destination, send.shape, &mut send.bytes, output);
            } else {
                send.transmit(output);
            }
        }
        self.listener.send_handshake_replies(now, output);
        let timeout = 3 * self.trust.get_link_profiles().get_slowest().get_lease_timeout();
        self.upstreams.retain(|_, upstream| {
            let is_active = self.listener.get_silence(upstream.session, now) < timeout;
            if !is_active {
                self.listener.close_session(upstream.session);
            }
            is_active
        });
    }

    fn get_next_deadline(&self) -> Time {
        self.frontend.get_next_deadline()
    }
}
