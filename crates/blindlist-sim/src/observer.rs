//! Records what a production frontend receives and sends on its public socket, for the traffic checker.
//!
//! Links decrypt in place, so after a node has handled a datagram, its buffer holds the frames that the node read.

use std::cell::RefCell;
use std::net::SocketAddr;
use std::rc::Rc;

use blindlist_link::{Frames, Shape};
use blindlist_protocol::NodeId;
use blindlist_protocol::messages::Message;
use blindlist_protocol::messages::client::RequestHeader;
use blindlist_runtime::{Node, Now, SocketIndex, Time, Transmit};
use blindlist_server::Frontend;

use crate::addresses::{MISBEHAVING_ADDRESS, PUBLIC_SOCKET};

/// The flags, connection ID and counter at the start of every datagram, as `blindlist-link` defines them.
#[derive(Clone, Copy, Debug, Default, Hash)]
pub(crate) struct CleartextHeader([u8; Self::SIZE]);

impl CleartextHeader {
    const SIZE: usize = 9;

    pub fn read(datagram: &[u8]) -> Self {
        datagram.first_chunk().copied().map(Self).unwrap_or_default()
    }

    pub fn is_sealed(self) -> bool {
        self.0[0] & 1 == 1
    }

    /// Returns whether the datagram has a hello that may start a new session, although it is sealed.
    pub fn is_probe(self) -> bool {
        const PROBE_TRAILER_KIND: u8 = 6;
        self.0[0] >> 2 & 7 == PROBE_TRAILER_KIND
    }

    /// Returns the bit that alternates with each rekey of a session.
    pub fn get_key_phase(self) -> bool {
        self.0[0] & 2 == 2
    }

    pub fn get_connection_id(self) -> u32 {
        u32::from_le_bytes(std::array::from_fn(|index| self.0[1 + index]))
    }

    pub fn get_counter(self) -> u64 {
        u32::from_le_bytes(std::array::from_fn(|index| self.0[5 + index])).into()
    }
}

/// Passes `datagram` to `handle`, and returns its frames if `handle` decrypted it.
pub(crate) fn observe_frames(datagram: &mut [u8], handle: impl FnOnce(&mut [u8])) -> Option<Frames<'_>> {
    let ciphertext = datagram.to_vec();
    handle(datagram);
    (ciphertext != datagram).then(|| Frames::new(&datagram[CleartextHeader::SIZE..]))
}

/// Returns the first frame of `frames` that is a valid `T`.
pub(crate) fn find_message<T: Message>(mut frames: Frames<'_>) -> Option<T> {
    frames.find_map(|(kind, body)| if kind == T::KIND { T::decode_frame(body).ok() } else { None })
}

/// Datagrams of one size to one client.
#[derive(Debug)]
pub(crate) struct PublicSend {
    pub destination: SocketAddr,
    pub header: CleartextHeader,
    pub shape: Shape,
}

/// An authentic datagram from a client.
#[derive(Debug)]
pub(crate) struct PublicRequest {
    pub source: SocketAddr,
    pub header: CleartextHeader,
    /// Only the first datagram of a request has one.
    pub request_header: Option<RequestHeader>,
}

#[derive(Debug)]
pub(crate) enum PublicEvent {
    /// The process started, without sessions.
    Start(blindlist_protocol::LinkProfile),
    /// An unsealed datagram arrived from this address.
    Hello(SocketAddr),
    Request(PublicRequest),
    Send(PublicSend),
}

/// An event with its frontend and that frontend's monotonic clock.
pub(crate) struct PublicRecord {
    pub node: NodeId,
    pub local_time: Time,
    pub event: PublicEvent,
}

pub(crate) type PublicLog = Rc<RefCell<Vec<PublicRecord>>>;

/// A production frontend, with unchanged behaviour.
pub(crate) struct ObservedFrontend {
    pub frontend: Frontend,
    node: NodeId,
    log: PublicLog,
}

impl ObservedFrontend {
    pub fn new(frontend: Frontend, node: NodeId, log: PublicLog, now: Now) -> Self {
        let observed = Self { frontend, node, log };
        observed.record_event(now, PublicEvent::Start(observed.frontend.get_status(now).link_profile));
        observed
    }

    fn record_event(&self, now: Now, event: PublicEvent) {
        tracing::trace!("{event:?}");
        self.log.borrow_mut().push(PublicRecord { node: self.node, local_time: now.time, event });
    }
}

impl Node for ObservedFrontend {
    fn handle_datagram(&mut self, now: Now, socket: SocketIndex, source: SocketAddr, datagram: &mut [u8]) {
        if socket != PUBLIC_SOCKET || source == MISBEHAVING_ADDRESS {
            return self.frontend.handle_datagram(now, socket, source, datagram);
        }
        let header = CleartextHeader::read(datagram);
        // A datagram that fails authentication is overwritten too.
        let unauthenticated_count = self.frontend.get_status(now).client_links.unauthenticated;
        let frames = observe_frames(datagram, |datagram| self.frontend.handle_datagram(now, socket, source, datagram));
        if !header.is_sealed() || header.is_probe() {
            self.record_event(now, PublicEvent::Hello(source));
        }
        if let Some(frames) = frames.filter(|_| header.is_sealed())
            && self.frontend.get_status(now).client_links.unauthenticated == unauthenticated_count
        {
            let request = PublicRequest { source, header, request_header: find_message(frames) };
            self.record_event(now, PublicEvent::Request(request));
        }
    }

    fn handle_timeout(&mut self, now: Now, output: &mut dyn Transmit) {
        let mut buffer = BufferedOutput::default();
        self.frontend.handle_timeout(now, &mut buffer);
        for send in buffer.sends {
            send.transmit(output);
            if send.socket == PUBLIC_SOCKET && send.destination != MISBEHAVING_ADDRESS {
                let (destination, header) = (send.destination, CleartextHeader::read(&send.bytes));
                self.record_event(now, PublicEvent::Send(PublicSend { destination, header, shape: send.shape }));
            }
        }
    }

    fn get_next_deadline(&self) -> Time {
        self.frontend.get_next_deadline()
    }
}

pub(crate) struct BufferedSend {
    pub socket: SocketIndex,
    pub destination: SocketAddr,
    pub shape: Shape,
    pub bytes: Vec<u8>,
}

/// Collects datagrams instead of sending them.
#[derive(Default)]
pub(crate) struct BufferedOutput {
    pub sends: Vec<BufferedSend>,
}

impl BufferedSend {
    pub fn transmit(&self, output: &mut dyn Transmit) {
        let Shape { datagram_size, datagram_count } = self.shape;
        output
            .allocate_datagrams(self.socket, self.destination, datagram_size, datagram_count)
            .copy_from_slice(&self.bytes);
    }
}

impl Transmit for BufferedOutput {
    fn allocate_datagrams(
        &mut self,
        socket: SocketIndex,
        destination: SocketAddr,
        datagram_size: usize,
        datagram_count: usize,
    ) -> &mut [u8] {
        let shape = Shape { datagram_size, datagram_count };
        &mut self
            .sends
            .push_mut(BufferedSend { socket, destination, shape, bytes: vec![0; shape.get_total_size()] })
            .bytes
    }
}
