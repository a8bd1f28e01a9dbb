//! Links between servers.

mod link;
mod notice;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use blindlist_runtime::{Now, Random, SocketIndex, Transmit};

use self::link::{Endpoint, INDEX_SHIFT, Link, PeerTick};
use self::notice::has_notice_part;
use crate::counters::{DropCause, ReceiveCounts};
use crate::datagram::{Header, TrailerKind, is_same_address};
use crate::handshake::{get_initiator_id, hash_prologue, read_array};
use crate::{Authorizer, FrameWriter, Frames, Identity, LinkCounters, PeerId, RekeyPolicy, Shape};

const MAX_LINK_COUNT: usize = 1 << (32 - INDEX_SHIFT);

/// One link of a server.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PeerConfig {
    /// The node at the other end. It differs from the local ID.
    pub id: PeerId,
    /// The destination of every datagram.
    pub address: SocketAddr,
    /// What this end sends in every tick.
    pub shape: Shape,
    /// The time between two calls of [`PeerLinks::send_tick`]. Handshake timeouts are multiples of it.
    pub interval: Duration,
}

/// All links of a server on one socket. Methods that take a peer index treat a removed peer as one that never spoke.
pub struct PeerLinks {
    endpoint: Endpoint,
    socket: SocketIndex,
    links: Vec<Option<Box<Link>>>,
}

impl PeerLinks {
    /// Returns links to `peers`, whose indices are their positions. Both ends of a link need the same `prologue`.
    pub fn new(
        local: PeerId,
        identity: Identity,
        prologue: impl AsRef<[u8]>,
        authorizer: Arc<dyn Authorizer>,
        mut random: Box<dyn Random>,
        socket: SocketIndex,
        peers: Vec<PeerConfig>,
    ) -> Self {
        let endpoint = Endpoint {
            id: local,
            incarnation: random.next_u64(),
            identity,
            prologue: hash_prologue(&[prologue.as_ref()]),
            authorizer,
            random,
            rekey_policy: RekeyPolicy::PEER,
            counters: LinkCounters::default(),
        };
        let mut links = Self { endpoint, socket, links: Vec::new() };
        for peer in peers {
            links.add_peer(peer);
        }
        links
    }

    /// Replaces [`RekeyPolicy::PEER`]. Both ends of a link need the same interval.
    pub fn set_rekey_policy(&mut self, policy: RekeyPolicy) {
        self.endpoint.rekey_policy = policy;
    }

    /// Presents `identity` in the following handshakes. The sessions and the incarnation continue.
    pub fn set_identity(&mut self, identity: Identity) {
        self.endpoint.identity = identity;
        self.links.iter_mut().flatten().for_each(|link| link.discard_handshake_messages());
    }

    /// Adds a link and returns the next unused index. Indices of removed peers are reused only after 2^20 additions.
    pub fn add_peer(&mut self, config: PeerConfig) -> usize {
        config.shape.assert_valid();
        let index = if self.links.len() < MAX_LINK_COUNT {
            self.links.push(None);
            self.links.len() - 1
        } else {
            self.links.iter().position(Option::is_none).expect("a node has fewer than 2^20 peers")
        };
        self.links[index] = Some(Box::new(Link::new(&self.endpoint, index, config)));
        index
    }

    /// Removes a link. The other indices do not change.
    pub fn remove_peer(&mut self, peer_index: usize) {
        if let Some(link) = self.links.get_mut(peer_index) {
            *link = None;
        }
    }

    /// Sends the following ticks of a link to `address`. Its sessions and its schedule continue.
    pub fn set_address(&mut self, peer_index: usize, address: SocketAddr) {
        if let Ok(link) = get_link_mut(&mut self.links, peer_index) {
            link.config.address = address;
        }
    }

    /// Sends `shape` in the following ticks of a link. Its sessions continue, and the peer need not know of it.
    pub fn set_shape(&mut self, peer_index: usize, shape: Shape) {
        shape.assert_valid();
        if let Ok(link) = get_link_mut(&mut self.links, peer_index) {
            link.config.shape = shape;
        }
    }

    /// Decrypts `datagram` in place and returns its peer's index and its frames if it is authentic and new.
    pub fn handle_datagram<'a>(
        &mut self,
        now: Now,
        source: SocketAddr,
        datagram: &'a mut [u8],
    ) -> Option<(usize, Frames<'a>)> {
        let header = self.endpoint.counters.record_drop(Header::parse(datagram).ok_or(DropCause::Malformed))?;
        let mut peer_index = None;
        if header.is_sealed {
            let index = (header.connection_id >> INDEX_SHIFT) as usize;
            let opened = get_link_mut(&mut self.links, index)
                .and_then(|link| link.open_datagram(&mut self.endpoint, now.time, &header, datagram));
            peer_index = self.endpoint.counters.record_drop(opened).map(|()| index);
        }
        // The trailer of a peer that still uses the session of this node's previous process is needed too.
        if header.trailer_kind != TrailerKind::None {
            let handled = self.handle_trailer(now, source, &header, datagram, peer_index);
            self.endpoint.counters.record_drop(handled);
        }
        Some((peer_index?, Frames::new(&datagram[header.get_frame_range(datagram.len())])))
    }

    /// Sends exactly the peer's shape. `write` is not called without a session.
    pub fn send_tick(
        &mut self,
        now: Now,
        peer_index: usize,
        output: &mut dyn Transmit,
        write: impl FnOnce(&mut FrameWriter),
    ) {
        if let Some((tick, PeerConfig { address, shape, .. })) = self.begin_tick(now, peer_index, output) {
            let buffer = output.allocate_datagrams(self.socket, address, shape.datagram_size, shape.datagram_count);
            tick.write_datagrams(buffer, write);
        }
    }

    /// Like [`send_tick`](Self::send_tick), but lets `output` write and seal the tick on another thread.
    pub fn submit_tick(
        &mut self,
        now: Now,
        peer_index: usize,
        output: &mut dyn Transmit,
        write: impl FnOnce(&mut FrameWriter) + Send + 'static,
    ) {
        if let Some((tick, PeerConfig { address, shape, .. })) = self.begin_tick(now, peer_index, output) {
            let job = Box::new(|buffer: &mut [u8]| tick.write_datagrams(buffer, write));
            output.submit_datagrams(self.socket, address, shape.datagram_size, shape.datagram_count, job);
        }
    }

    fn begin_tick(&mut self, now: Now, peer_index: usize, output: &mut dyn Transmit) -> Option<(PeerTick, PeerConfig)> {
        let link = get_link_mut(&mut self.links, peer_index).ok()?;
        Some((link.begin_tick(&mut self.endpoint, now, self.socket, output)?, link.config))
    }

    /// Returns the time since the peer's last authenticated datagram, or `Duration::MAX` if there was none.
    pub fn get_silence(&self, peer_index: usize, now: Now) -> Duration {
        self.get_link(peer_index).map_or(Duration::MAX, |link| link.get_silence(now.time))
    }

    /// Returns the incarnation of the peer's latest confirmed process. No frame of an earlier one is delivered.
    ///
    /// It is `None` again once a revocation has ended the sessions of that process.
    pub fn get_incarnation(&self, peer_index: usize) -> Option<u64> {
        self.get_link(peer_index)?.incarnation
    }

    /// Returns the random number that identifies this process to its peers.
    pub fn local_incarnation(&self) -> u64 {
        self.endpoint.incarnation
    }

    /// Returns the configuration of a peer that has not been removed.
    pub fn get_config(&self, peer_index: usize) -> Option<&PeerConfig> {
        self.get_link(peer_index).map(|link| &link.config)
    }

    /// Returns the drop and handshake counts of all links.
    pub fn get_counters(&self) -> &LinkCounters {
        &self.endpoint.counters
    }

    /// Returns each peer with the counts of its link, in the order of the peer indices.
    pub fn iter_receive_counts(&self) -> impl Iterator<Item = (PeerId, ReceiveCounts)> {
        self.links.iter().flatten().map(|link| (link.config.id, link.receive_counts))
    }

    fn get_link(&self, peer_index: usize) -> Option<&Link> {
        self.links.get(peer_index)?.as_deref()
    }

    /// `authenticated_index` names the link whose session authenticated the datagram, trailer included.
    fn handle_trailer(
        &mut self,
        now: Now,
        source: SocketAddr,
        header: &Header,
        datagram: &[u8],
        authenticated_index: Option<usize>,
    ) -> Result<(), DropCause> {
        let (kind, trailer) = (header.trailer_kind, header.get_trailer(datagram));
        let index = authenticated_index.or_else(|| match kind {
            TrailerKind::Response => Some((get_initiator_id(trailer) >> INDEX_SHIFT) as usize),
            _ => self.find_peer(PeerId(u64::from_le_bytes(read_array(trailer))), source),
        });
        let link = get_link_mut(&mut self.links, index.ok_or(DropCause::UnknownSession)?)?;
        if !header.is_sealed && has_notice_part(kind) && is_same_address(source, link.config.address) {
            link.notices.read_part(datagram);
        }
        link.handle_trailer(&mut self.endpoint, now, source, kind, trailer, authenticated_index.is_some())
    }

    /// Returns the index of a link to `id`, preferring one to the address `source`.
    fn find_peer(&self, id: PeerId, source: SocketAddr) -> Option<usize> {
        (0..self.links.len())
            .filter_map(|index| Some((index, self.get_config(index).filter(|config| config.id == id)?)))
            .max_by_key(|(_, config)| is_same_address(config.address, source))
            .map(|(index, _)| index)
    }
}

fn get_link_mut(links: &mut [Option<Box<Link>>], index: usize) -> Result<&mut Link, DropCause> {
    links.get_mut(index).and_then(Option::as_deref_mut).ok_or(DropCause::UnknownSession)
}
