//! Addresses, partitions and the fate of each datagram.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::time::Duration;

use super::{draw_bool, draw_duration};
use crate::{Now, Random, SocketIndex, Time, Transmit};

/// Index of a host, in the order of [`World::add_host`](super::World::add_host).
pub type HostId = usize;

/// Applies to each datagram independently.
#[derive(Clone, Debug)]
pub struct NetworkConditions {
    /// One-way delay. A range wider than zero is jitter, and reorders datagrams that are sent together.
    pub delay: RangeInclusive<Duration>,
    /// Probability that a datagram is dropped.
    pub loss_probability: f64,
    /// Probability that a datagram arrives twice, with independent delays.
    pub duplication_probability: f64,
    /// Probability that a datagram is held for `reordering_delay` in addition.
    pub reordering_probability: f64,
    /// Additional delay of a held datagram.
    pub reordering_delay: RangeInclusive<Duration>,
}

impl Default for NetworkConditions {
    /// A lossless network with a delay of 0.2 to 1 ms.
    fn default() -> Self {
        Self {
            delay: Duration::from_micros(200)..=Duration::from_millis(1),
            loss_probability: 0.0,
            duplication_probability: 0.0,
            reordering_probability: 0.0,
            reordering_delay: Duration::ZERO..=Duration::from_millis(500),
        }
    }
}

/// One call of [`Transmit::allocate_datagrams`], as it leaves the sender and before any loss.
pub struct SentDatagrams<'a> {
    /// The sender.
    pub host: HostId,
    /// Simulation time.
    pub time: Time,
    /// The sender's clocks.
    pub now: Now,
    /// Address of the sending socket.
    pub source: SocketAddr,
    /// Address of the receiver, which need not exist.
    pub destination: SocketAddr,
    /// Size of each datagram.
    pub datagram_size: usize,
    /// The concatenated datagrams.
    pub bytes: &'a [u8],
}

pub(super) struct Datagram {
    pub socket: SocketIndex,
    pub source: SocketAddr,
    pub bytes: Vec<u8>,
}

type DropFilter = Box<dyn FnMut(&SentDatagrams<'_>, HostId, usize) -> bool>;

pub(super) struct Network {
    pub conditions: NetworkConditions,
    /// Replaces `conditions` for what these hosts send and receive.
    pub host_conditions: BTreeMap<HostId, NetworkConditions>,
    pub sockets: BTreeMap<SocketAddr, (HostId, SocketIndex)>,
    /// Pairs of sender and receiver.
    pub blocked_directions: BTreeSet<(HostId, HostId)>,
    pub drop_filter: Option<DropFilter>,
    pub random: Box<dyn Random>,
}

impl Network {
    /// Returns how many copies of a datagram between `hosts` arrive.
    pub fn draw_copy_count(&mut self, hosts: &[HostId]) -> usize {
        let NetworkConditions { loss_probability, duplication_probability, .. } = *self.get_conditions(hosts);
        if draw_bool(&mut *self.random, loss_probability) {
            return 0;
        }
        1 + usize::from(draw_bool(&mut *self.random, duplication_probability))
    }

    pub fn draw_delay(&mut self, hosts: &[HostId]) -> Duration {
        let conditions = self.get_conditions(hosts).clone();
        let mut delay = draw_duration(&mut *self.random, &conditions.delay);
        if draw_bool(&mut *self.random, conditions.reordering_probability) {
            delay += draw_duration(&mut *self.random, &conditions.reordering_delay);
        }
        delay
    }

    fn get_conditions(&self, hosts: &[HostId]) -> &NetworkConditions {
        hosts.iter().find_map(|host| self.host_conditions.get(host)).unwrap_or(&self.conditions)
    }
}

pub(super) struct Allocation {
    pub socket: SocketIndex,
    pub destination: SocketAddr,
    pub datagram_size: usize,
    pub range: std::ops::Range<usize>,
}

/// The output of one timeout call.
#[derive(Default)]
pub(super) struct Outbox {
    pub bytes: Vec<u8>,
    pub allocations: Vec<Allocation>,
}

impl Transmit for Outbox {
    fn allocate_datagrams(
        &mut self,
        socket: SocketIndex,
        destination: SocketAddr,
        datagram_size: usize,
        datagram_count: usize,
    ) -> &mut [u8] {
        assert!((1..=crate::MAX_DATAGRAM_SIZE).contains(&datagram_size), "datagram_size {datagram_size} is unsendable");
        let range = self.bytes.len()..self.bytes.len() + datagram_size * datagram_count;
        self.bytes.resize(range.end, 0);
        self.allocations.push(Allocation { socket, destination, datagram_size, range: range.clone() });
        &mut self.bytes[range]
    }
}
