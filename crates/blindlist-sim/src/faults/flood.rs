//! Invalid datagrams from an attacker who sees the simulated network and can forge source addresses.

use std::net::SocketAddr;

use blindlist_runtime::Random;

use crate::Cluster;
use crate::addresses::FORGED_ADDRESS;
use crate::parameters::choose;

const DATAGRAMS_PER_STEP: usize = 12;
const MAX_RECORDED_COUNT: usize = 64;

#[derive(Default)]
pub(crate) struct Flood {
    /// Source, destination and bytes of datagrams that were sent at some time of the run.
    recorded: Vec<(SocketAddr, SocketAddr, Vec<u8>)>,
    /// The bytes that were sent with [`FORGED_ADDRESS`] as their source.
    pub forged_byte_count: u64,
}

impl Flood {
    /// Keeps a random sample of the datagrams in the send log. Half are requests of clients, handshakes among them.
    pub fn record_datagrams(&mut self, cluster: &Cluster, random: &mut dyn Random) {
        let mut log = cluster.send_log.borrow_mut();
        for datagram in log.datagrams.iter_mut().flat_map(|datagrams| datagrams.drain(..)) {
            if cluster.sockets.contains_key(&datagram.0) && random.next_below(16) != 0 {
                continue;
            }
            match self.recorded.len() {
                MAX_RECORDED_COUNT => self.recorded[random.next_below(MAX_RECORDED_COUNT as u64) as usize] = datagram,
                _ => self.recorded.push(datagram),
            }
        }
    }

    pub fn send_datagrams(&mut self, cluster: &mut Cluster, random: &mut dyn Random) {
        for _ in (0..DATAGRAMS_PER_STEP).filter(|_| !self.recorded.is_empty()) {
            let (mut source, destination, mut bytes) = choose(random, &self.recorded);
            let offset = random.next_below(bytes.len() as u64) as usize;
            // No case turns ciphertext into a handshake, whose reply would then differ between an idle and a busy run.
            match random.next_below(6) {
                0 => random.fill_bytes(&mut bytes),
                // A valid header with a new counter, or a handshake with a new ephemeral key.
                1 => random.fill_bytes(&mut bytes[5..]),
                2 => {
                    bytes.truncate(offset);
                    // The end of a truncated probe is ciphertext, which a listener would read as a hello.
                    if bytes.len() > 13 && crate::observer::CleartextHeader::read(&bytes).is_probe() {
                        bytes.iter_mut().skip(13).for_each(|byte| *byte = 0x55);
                    }
                }
                3 => bytes[offset.max(1)] ^= 1,
                // A client's hello: its flags, then anything.
                4 => {
                    random.fill_bytes(&mut bytes);
                    bytes[0] = 0x2c;
                }
                _ => {}
            }
            if random.next_below(2) == 0 {
                source = FORGED_ADDRESS;
                self.forged_byte_count += bytes.len() as u64;
            }
            cluster.world.inject_datagram(source, destination, &bytes);
        }
    }
}
