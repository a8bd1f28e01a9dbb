//! Identities, a capturing `Transmit` and a faulty network.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use blindlist_link::{Authorizer, ClientLink, Identity, Listener, ListenerLimits, PeerId, Shape, derive_public_key};
use blindlist_runtime::{Now, Random, SeededRandom, SocketIndex, Time, Transmit};

pub const PROLOGUE: &[u8] = b"test";
pub const FRAME_DATA: u8 = 16;
pub const LISTENER_ID: u64 = 9;

/// Accepts a credential that is an ID, an expiry time and the public key of that ID's secret.
pub struct TestAuthorizer;

impl Authorizer for TestAuthorizer {
    fn authorize_peer(&self, now: Now, public_key: &[u8; 32], credential: &[u8]) -> Option<PeerId> {
        let (&id, rest) = credential.split_first()?;
        let (expiry, key) = rest.split_first_chunk()?;
        let is_valid = key == public_key && *public_key == derive_public_key(&[id; 32]);
        (is_valid && now.unix_seconds < u64::from_le_bytes(*expiry)).then_some(PeerId(id.into()))
    }
}

pub fn create_credential(id: u64, expiry: u64) -> Vec<u8> {
    [&[id as u8][..], &expiry.to_le_bytes(), &derive_public_key(&[id as u8; 32])].concat()
}

pub fn create_identity(id: u64) -> Identity {
    Identity::new([id as u8; 32], create_credential(id, u64::MAX))
}

/// Returns an address in 127.0.0.0/8. No test opens a socket.
pub fn get_address(host: u32) -> SocketAddr {
    SocketAddr::from(((127 << 24 | host).to_be_bytes(), 4000))
}

pub fn get_now(tick: u64, interval: Duration) -> Now {
    let elapsed = interval * tick as u32;
    Now { time: Time(1_000) + elapsed, unix_seconds: elapsed.as_secs() }
}

pub fn generate_bytes(random: &mut SeededRandom, size: usize) -> Vec<u8> {
    let mut bytes = vec![0; size];
    random.fill_bytes(&mut bytes);
    bytes
}

pub fn create_listener(seed: u64, limits: ListenerLimits) -> Listener {
    Listener::new(create_identity(LISTENER_ID), PROLOGUE, Box::new(SeededRandom::new(seed)), 0, limits)
}

pub fn create_client(shape: Shape, route: u32) -> ClientLink {
    ClientLink::new(get_address(0), PeerId(LISTENER_ID), shape, route, PROLOGUE, Arc::new(TestAuthorizer))
}

#[derive(Default)]
pub struct Capture(Vec<(SocketAddr, usize, Vec<u8>)>);

impl Transmit for Capture {
    fn allocate_datagrams(&mut self, _: SocketIndex, destination: SocketAddr, size: usize, count: usize) -> &mut [u8] {
        &mut self.0.push_mut((destination, size, vec![0; size * count])).2
    }
}

/// Returns the destinations and contents of the datagrams that `send` emits.
pub fn capture_datagrams(send: impl FnOnce(&mut Capture)) -> Vec<(SocketAddr, Vec<u8>)> {
    let mut capture = Capture::default();
    send(&mut capture);
    let batches = capture.0.iter();
    batches
        .flat_map(|(address, size, bytes)| bytes.chunks(*size).map(|datagram| (*address, datagram.to_vec())))
        .collect()
}

/// Returns the datagrams that `send` emits, after checking that they are exactly `shape` to `destination`.
pub fn capture_tick(shape: Shape, destination: SocketAddr, send: impl FnOnce(&mut Capture)) -> Vec<Vec<u8>> {
    let datagrams = capture_datagrams(send);
    let actual: Vec<_> = datagrams.iter().map(|(address, datagram)| (*address, datagram.len())).collect();
    assert_eq!(actual, vec![(destination, shape.datagram_size); shape.datagram_count]);
    datagrams.into_iter().map(|(_, datagram)| datagram).collect()
}

#[derive(Clone, Copy, Default)]
pub struct Faults {
    pub loss_percent: u64,
    pub duplicate_percent: u64,
    pub delay_ticks: u64,
    /// A random extra delay of up to this many ticks, which reorders.
    pub jitter_ticks: u64,
}

impl Faults {
    pub const SEVERE: Self = Self { loss_percent: 20, duplicate_percent: 20, delay_ticks: 0, jitter_ticks: 4 };
}

/// One direction of a path.
pub struct Path<T> {
    pub faults: Faults,
    random: SeededRandom,
    queue: BTreeMap<u64, Vec<T>>,
}

impl<T: Clone> Path<T> {
    pub fn new(seed: u64, faults: Faults) -> Self {
        Self { faults, random: SeededRandom::new(seed), queue: BTreeMap::new() }
    }

    /// Sends `messages` and returns the messages that arrive in `tick`.
    pub fn exchange_messages(&mut self, tick: u64, messages: impl IntoIterator<Item = T>) -> Vec<T> {
        for message in messages {
            for _ in 0..1 + u64::from(self.random.next_below(100) < self.faults.duplicate_percent) {
                if self.random.next_below(100) >= self.faults.loss_percent {
                    let arrival = tick + self.faults.delay_ticks + self.random.next_below(self.faults.jitter_ticks + 1);
                    self.queue.entry(arrival).or_default().push(message.clone());
                }
            }
        }
        self.queue.remove(&tick).unwrap_or_default()
    }
}

/// Returns a copy of `datagram` with a flipped bit, a random flags byte, a truncation or random contents.
pub fn mutate_datagram(random: &mut SeededRandom, datagram: &[u8]) -> Vec<u8> {
    let mut bytes = datagram.to_vec();
    let index = random.next_below(bytes.len() as u64) as usize;
    match random.next_below(4) {
        0 => bytes[index] ^= 1 << random.next_below(8),
        1 => bytes[0] ^= 1 + random.next_below(31) as u8,
        2 => bytes.truncate(index),
        _ => {
            random.fill_bytes(&mut bytes[index..]);
            bytes[index] = !datagram[index];
        }
    }
    bytes
}

/// Detects a repeated (key, nonce) pair: in the zero padding it repeats the ciphertext.
#[derive(Default)]
pub struct KeystreamLog(std::collections::BTreeSet<[u8; 16]>);

impl KeystreamLog {
    /// Checks a datagram whose frames end before byte 100, if it is sealed and has no trailer.
    pub fn check_datagram(&mut self, datagram: &[u8]) {
        if datagram[0] & 0b1_1101 == 1 {
            assert!(self.0.insert(*datagram[100..].first_chunk().unwrap()), "a key and nonce were used twice");
        }
    }
}
