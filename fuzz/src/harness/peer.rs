//! The far end of one link of the node under test. It has the real peer's keys and none of its logic.

use std::net::SocketAddr;
use std::sync::Arc;

use blindlist_link::{
    Authorizer, ClientLink, FrameWriter, Listener, ListenerLimits, PeerConfig, PeerId, PeerLinks, SessionId, Shape,
};
use blindlist_protocol::{Delegation, Role, Signed, decode};
use blindlist_runtime::{Now, Random, SocketIndex, Transmit};

use super::deployment::{DEPLOYMENT, RepeatableRandom, Subject, TICK_INTERVAL, TRUST};

/// Holds the largest frame of any real peer beside a handshake message.
const SHAPE: Shape = Shape { datagram_size: 1600, datagram_count: 1 };

/// Collects datagrams with their destinations.
#[derive(Default)]
pub struct Outbox(Vec<(SocketAddr, usize, Vec<u8>)>);

impl Outbox {
    pub fn into_datagrams(self) -> Vec<(SocketAddr, Vec<u8>)> {
        let datagrams = self
            .0
            .iter()
            .flat_map(|(address, size, bytes)| bytes.chunks(*size).map(move |datagram| (*address, datagram)));
        datagrams.map(|(address, datagram)| (address, datagram.to_vec())).collect()
    }
}

impl Transmit for Outbox {
    fn allocate_datagrams(&mut self, _: SocketIndex, destination: SocketAddr, size: usize, count: usize) -> &mut [u8] {
        &mut self.0.push_mut((destination, size, vec![0; size * count])).2
    }
}

/// Accepts every credential, since signature checks would take most of an input's run time.
struct UncheckedAuthorizer;

impl Authorizer for UncheckedAuthorizer {
    fn authorize_peer(&self, _: Now, _: &[u8; 32], credential: &[u8]) -> Option<PeerId> {
        Some(decode::<Signed<Delegation>>(credential).ok()?.get_unverified().node.into())
    }
}

enum Link {
    Server(Box<PeerLinks>),
    Client(Box<ClientLink>, Box<dyn Random>),
    Frontend(Box<Listener>, Option<SessionId>),
}

pub struct Peer {
    pub subject: Subject,
    pub address: SocketAddr,
    /// The socket of the node under test that this peer uses, and its address.
    pub socket: (SocketIndex, SocketAddr),
    link: Link,
}

impl Peer {
    /// Returns `subject`'s end of its link to `node`.
    pub fn new(subject: Subject, node: Subject, seed: u64) -> Self {
        let (socket, prologue, authorizer) = (node.get_socket(subject), TRUST.get_prologue(), UncheckedAuthorizer);
        let (random, address) = (Box::new(RepeatableRandom::new(seed)), socket.1);
        let link = match (subject, node) {
            (Subject::Client, Subject::Server(id)) => {
                let link = ClientLink::new(address, id.into(), SHAPE, 0, prologue, Arc::new(authorizer));
                Link::Client(Box::new(link), random)
            }
            (Subject::Server(local), Subject::Server(id)) => {
                let peers = vec![PeerConfig { id: id.into(), address, shape: SHAPE, interval: TICK_INTERVAL }];
                let identity = DEPLOYMENT.secrets[&local].create_identity();
                let links = PeerLinks::new(local.into(), identity, prologue, Arc::new(authorizer), random, 0, peers);
                Link::Server(Box::new(links))
            }
            (Subject::Server(local), Subject::Client) if local.role == Role::Frontend => {
                let limits = ListenerLimits {
                    max_sessions: 64,
                    handshakes_per_second: 1000,
                    client_interval: std::time::Duration::from_secs(30),
                };
                let identity = DEPLOYMENT.secrets[&local].create_identity();
                Link::Frontend(Box::new(Listener::new(identity, prologue, random, 0, limits)), None)
            }
            _ => unreachable!("a client has links to frontends only"),
        };
        Self { subject, address: subject.get_socket(node).1, socket, link }
    }

    /// Returns the datagrams of one tick that carries `frame`, or only handshake messages.
    pub fn send_tick(&mut self, now: Now, frame: Option<(u8, &[u8])>) -> Vec<(SocketAddr, Vec<u8>)> {
        let mut outbox = Outbox::default();
        let write_frame = |writer: &mut FrameWriter| {
            frame.filter(|&(kind, _)| kind != 0).map(|(kind, body)| writer.push_bytes(kind, body));
        };
        match &mut self.link {
            Link::Server(links) => links.send_tick(now, 0, &mut outbox, write_frame),
            Link::Client(link, random) => link.send_tick(now, &mut **random, 0, &mut outbox, write_frame),
            Link::Frontend(listener, session) => {
                listener.send_handshake_replies(now, &mut outbox);
                session.map(|session| listener.send_tick(now, session, SHAPE, &mut outbox, write_frame));
            }
        }
        outbox.into_datagrams()
    }

    /// Returns the frames of a datagram from the node under test.
    pub fn open_datagram(&mut self, now: Now, datagram: &mut [u8]) -> Vec<(u8, Vec<u8>)> {
        let source = self.socket.1;
        let frames = match &mut self.link {
            Link::Server(links) => links.handle_datagram(now, source, datagram).map(|(_, frames)| frames),
            Link::Client(link, _) => link.handle_datagram(now, source, datagram),
            Link::Frontend(listener, session) => listener.handle_datagram(now, source, datagram).map(|(id, frames)| {
                *session = Some(id);
                frames
            }),
        };
        frames.unwrap_or_default().map(|(kind, body)| (kind, body.to_vec())).collect()
    }
}
