//! Runs one real state machine, in memory, against stand-ins that hold its peers' keys and send any frame.

mod deployment;
mod peer;
mod process;
mod recording;
mod script;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use blindlist_runtime::simulation::{DiskImage, START_UNIX_SECONDS, SimulatedDisk};
use blindlist_runtime::{Now, Time};
use blindlist_server::StoreStatus;

pub use self::deployment::{DEPLOYMENT, Subject, TRUST};
use self::deployment::{RepeatableRandom, TICK_INTERVAL};
use self::peer::{Outbox, Peer};
use self::process::Process;
pub use self::recording::{RECORDING, Recording};
pub use self::script::{Step, iter_steps};

/// The ticks that all handshakes take.
const CONNECTION_TICKS: usize = 5;
/// A node that asks for more timeouts in one tick is spinning.
const MAX_TIMEOUTS_PER_TICK: usize = 100;

/// One node and the stand-ins for its peers.
pub struct Harness {
    /// The node's data directory.
    pub disk: Arc<SimulatedDisk>,
    process: Process,
    peers: Vec<Peer>,
    now: Now,
    /// The bytes of one tick to each server, from a server.
    tick_sizes: BTreeMap<SocketAddr, usize>,
    /// The frames that the node sent in the last tick, with their receivers.
    sent_frames: Vec<(Subject, u8, Vec<u8>)>,
}

impl Harness {
    /// Starts `subject` with the files of `image`.
    pub fn new(subject: Subject, image: &DiskImage) -> Self {
        let disk = Arc::<SimulatedDisk>::default();
        disk.restore_image(image);
        let now = Now { time: Time(1), unix_seconds: START_UNIX_SECONDS };
        let peers = (1..).zip(Subject::iter_all()).filter(|&(_, peer)| subject.has_link(peer));
        Self {
            process: Process::start(subject, Arc::clone(&disk), Box::new(RepeatableRandom::new(0)), now),
            peers: peers.map(|(seed, peer)| Peer::new(peer, subject, seed)).collect(),
            disk,
            now,
            tick_sizes: BTreeMap::new(),
            sent_frames: Vec::new(),
        }
    }

    /// Completes the handshakes. Returns a script whose frame bodies are the datagrams of the first and last peer.
    pub fn connect_peers(&mut self) -> Vec<u8> {
        let mut script = Vec::new();
        for _ in 0..CONNECTION_TICKS {
            Step::Tick.append_to(&mut script);
            for (peer_index, body) in self.run_tick() {
                if peer_index == 0 || usize::from(peer_index) == self.peers.len() - 1 {
                    Step::Frame { peer_index, kind: 0, body: &body }.append_to(&mut script);
                }
            }
        }
        script
    }

    /// Returns the index of `peer` in a [`Step::Frame`].
    pub fn find_peer(&self, peer: Subject) -> u8 {
        self.peers.iter().position(|candidate| candidate.subject == peer).expect("the node has a link to peer") as u8
    }

    /// Runs every step of `script`.
    pub fn run_script(&mut self, script: &[u8]) {
        iter_steps(script).for_each(|step| self.run_step(step));
    }

    /// Runs one step.
    pub fn run_step(&mut self, step: Step<'_>) {
        match step {
            Step::Frame { peer_index, kind, body } => drop(self.send_from_peer(peer_index, Some((kind, body)))),
            Step::Tick => drop(self.run_tick()),
            Step::Pause(duration) => self.set_time(self.now.time + TICK_INTERVAL * u32::from(duration).pow(2)),
            Step::Request(site) => self.process.submit_request(self.now, site),
        }
    }

    /// Passes `datagram` to the node as if it came from a peer's address.
    pub fn deliver_datagram(&mut self, peer_index: u8, datagram: &mut [u8]) {
        let peer = &self.peers[usize::from(peer_index) % self.peers.len()];
        self.process.get_node().handle_datagram(self.now, peer.socket.0, peer.address, datagram);
    }

    /// Runs the node's timeouts for one tick, checks its invariants, and returns its datagrams.
    pub fn advance_clock(&mut self) -> Vec<(SocketAddr, Vec<u8>)> {
        let (end, mut datagrams) = (self.now.time + TICK_INTERVAL, Vec::new());
        for timeout_count in 0.. {
            let deadline = self.process.get_node().get_next_deadline();
            self.set_time(deadline.clamp(self.now.time, end));
            if deadline > end {
                break;
            }
            assert!(timeout_count < MAX_TIMEOUTS_PER_TICK, "the node's deadline does not advance");
            let mut outbox = Outbox::default();
            self.process.get_node().handle_timeout(self.now, &mut outbox);
            let sent = outbox.into_datagrams();
            self.check_tick_sizes(&sent);
            datagrams.extend(sent);
        }
        self.process.check_answers();
        datagrams
    }

    /// Returns the newest version that the node holds or serves.
    pub fn get_newest_version(&self) -> Option<u64> {
        self.process.get_newest_version(self.now)
    }

    /// Returns whether the node has done the work of its role at least once.
    pub fn has_served(&self) -> bool {
        self.process.has_served(self.now)
    }

    /// Returns the handshakes that a frontend has completed with clients.
    pub fn count_client_handshakes(&self) -> u64 {
        let Process::Frontend(frontend) = &self.process else { return 0 };
        frontend.get_status(self.now).client_links.handshakes_completed
    }

    /// Returns the status of a store.
    pub fn get_store_status(&self) -> Option<StoreStatus> {
        let Process::Store(store) = &self.process else { return None };
        Some(store.get_status(self.now))
    }

    fn set_time(&mut self, time: Time) {
        self.now = Now { time, unix_seconds: START_UNIX_SECONDS + (time - Time(0)).as_secs() };
    }

    /// Asserts that no input changes the bytes that a tick sends to a server.
    fn check_tick_sizes(&mut self, datagrams: &[(SocketAddr, Vec<u8>)]) {
        for peer in self.peers.iter().filter(|peer| peer.subject != Subject::Client) {
            let size = datagrams.iter().filter(|(address, _)| *address == peer.address).map(|sent| sent.1.len()).sum();
            if size > 0 {
                assert_eq!(size, *self.tick_sizes.entry(peer.address).or_insert(size), "{:?}", peer.subject);
            }
        }
    }

    /// Runs one tick of the node and then of each peer. Returns the peers' datagrams.
    fn run_tick(&mut self) -> Vec<(u8, Vec<u8>)> {
        self.sent_frames.clear();
        for (address, mut datagram) in self.advance_clock() {
            let peer = self.peers.iter_mut().find(|peer| peer.address == address).expect("the node sends to its peers");
            let frames = peer.open_datagram(self.now, &mut datagram);
            self.sent_frames.extend(frames.into_iter().map(|(kind, body)| (peer.subject, kind, body)));
        }
        (0..self.peers.len() as u8).flat_map(|peer_index| self.send_from_peer(peer_index, None)).collect()
    }

    fn send_from_peer(&mut self, peer_index: u8, frame: Option<(u8, &[u8])>) -> Vec<(u8, Vec<u8>)> {
        let index = usize::from(peer_index) % self.peers.len();
        let datagrams = self.peers[index].send_tick(self.now, frame);
        datagrams.iter().for_each(|(_, datagram)| self.deliver_datagram(peer_index, &mut datagram.clone()));
        datagrams.into_iter().map(|(_, datagram)| (peer_index, datagram)).collect()
    }
}
