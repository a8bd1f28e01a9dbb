//! Server links.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use blindlist_link::{Identity, PeerConfig, PeerId, PeerLinks, RekeyPolicy, Shape};
use blindlist_runtime::{Now, Random, SeededRandom};

use crate::support::*;

const INTERVAL: Duration = Duration::from_millis(100);
const FRAMES_PER_TICK: usize = 3;
const FRAME_SIZE: usize = 700;
const FAST_REKEY: RekeyPolicy = RekeyPolicy { interval: Duration::from_secs(2), ..RekeyPolicy::PEER };

fn get_shape() -> Shape {
    Shape::fit_frames(1_200, &[(FRAME_SIZE, FRAMES_PER_TICK)], 0).unwrap()
}

fn create_config(id: u64) -> PeerConfig {
    PeerConfig { id: PeerId(id), address: get_address(id as u32), shape: get_shape(), interval: INTERVAL }
}

fn create_node(side: usize, identity: Identity, prologue: &[u8], random: Box<dyn Random>) -> PeerLinks {
    let peers = vec![create_config(1 - side as u64)];
    PeerLinks::new(PeerId(side as u64), identity, prologue, Arc::new(TestAuthorizer), random, 0, peers)
}

/// Two nodes. Every step checks the shape, nonce uniqueness, single delivery and the order of incarnations.
struct Pair {
    nodes: [PeerLinks; 2],
    paths: [Path<Vec<u8>>; 2],
    random: SeededRandom,
    policy: RekeyPolicy,
    tick: u64,
    /// Each side's incarnations, oldest first.
    incarnations: [Vec<u64>; 2],
    newest_delivered: [usize; 2],
    delivered: [BTreeSet<(u64, u8)>; 2],
    history: [Vec<Vec<u8>>; 2],
    keystreams: KeystreamLog,
}

impl Pair {
    fn new(seed: u64, faults: Faults, policy: RekeyPolicy) -> Self {
        let mut random = SeededRandom::new(seed);
        let mut pair = Self {
            nodes: [0, 1].map(|side| create_node(side, create_identity(side as u64), PROLOGUE, random.fork())),
            paths: [0, 1].map(|_| Path::new(random.next_u64(), faults)),
            random,
            policy,
            tick: 0,
            incarnations: Default::default(),
            newest_delivered: [0; 2],
            delivered: Default::default(),
            history: Default::default(),
            keystreams: KeystreamLog::default(),
        };
        (0..2).for_each(|side| pair.restart_node(side));
        pair
    }

    fn get_now(&self) -> Now {
        get_now(self.tick, INTERVAL)
    }

    fn restart_node(&mut self, side: usize) {
        self.replace_node(side, create_identity(side as u64), PROLOGUE);
    }

    fn replace_node(&mut self, side: usize, identity: Identity, prologue: &[u8]) {
        self.nodes[side] = create_node(side, identity, prologue, self.random.fork());
        self.nodes[side].set_rekey_policy(self.policy);
        self.incarnations[side].push(self.nodes[side].local_incarnation());
        self.newest_delivered[side] = 0;
    }

    /// Delivers `datagram` to `side` and returns its frame count.
    fn deliver_datagram(&mut self, side: usize, mut datagram: Vec<u8>) -> usize {
        let now = self.get_now();
        let Some((index, frames)) = self.nodes[side].handle_datagram(now, get_address(1 - side as u32), &mut datagram)
        else {
            return 0;
        };
        assert_eq!(self.nodes[side].get_silence(index, now), Duration::ZERO);
        let checked = frames.inspect(|&(kind, body)| {
            assert_eq!((index, kind, body.len()), (0, FRAME_DATA, FRAME_SIZE));
            let [incarnation, tick] = [0, 8].map(|offset| u64::from_le_bytes(*body[offset..].first_chunk().unwrap()));
            assert_eq!(self.nodes[side].get_incarnation(0), Some(incarnation));
            assert!(self.delivered[side].insert((tick, body[16])), "a frame was delivered twice");
            let age_rank = self.incarnations[1 - side].iter().position(|&known| known == incarnation).unwrap();
            assert!(age_rank >= self.newest_delivered[side], "a frame of an older incarnation was delivered");
            self.newest_delivered[side] = age_rank;
        });
        checked.count()
    }

    /// Runs one tick and returns how many frames each side received.
    fn run_tick(&mut self) -> [usize; 2] {
        self.tick += 1;
        let now = self.get_now();
        let arrivals = [0, 1].map(|side| {
            let prefix = [self.nodes[side].local_incarnation(), self.tick].map(u64::to_le_bytes);
            let datagrams = capture_tick(get_shape(), get_address(1 - side as u32), |output| {
                self.nodes[side].send_tick(now, 0, output, |writer| {
                    for index in 0..FRAMES_PER_TICK {
                        let body = writer.push(FRAME_DATA, FRAME_SIZE).expect("declared frames always fit");
                        body[..16].copy_from_slice(prefix.as_flattened());
                        body[16] = index as u8;
                    }
                });
            });
            datagrams.iter().for_each(|datagram| self.keystreams.check_datagram(datagram));
            self.history[side].extend(datagrams.clone());
            self.paths[side].exchange_messages(self.tick, datagrams)
        });
        [0, 1].map(|side| arrivals[1 - side].iter().map(|datagram| self.deliver_datagram(side, datagram.clone())).sum())
    }

    fn run_ticks(&mut self, count: usize) -> [usize; 2] {
        (0..count).map(|_| self.run_tick()).fold([0; 2], |sum, counts| [sum[0] + counts[0], sum[1] + counts[1]])
    }

    fn assert_lossless(&mut self, tick_count: usize) {
        assert_eq!(self.run_ticks(tick_count), [tick_count * FRAMES_PER_TICK; 2], "tick={}", self.tick);
    }

    /// Delivers to both sides an old datagram of the other, mutated half of the time.
    fn inject_old_datagrams(&mut self) -> usize {
        let counts = [0, 1].map(|side| {
            let history = &self.history[1 - side];
            let tick_index = self.random.next_below((history.len() / get_shape().datagram_count) as u64) as usize;
            let mut datagram = history[tick_index * get_shape().datagram_count].clone();
            if self.random.next_below(2) == 0 {
                datagram = mutate_datagram(&mut self.random, &datagram);
            }
            self.deliver_datagram(side, datagram)
        });
        counts.iter().sum()
    }
}

#[test]
fn link_recovers_within_few_round_trips_after_either_side_restarts() {
    for delay_ticks in [0, 1, 8] {
        let mut pair = Pair::new(delay_ticks, Faults { delay_ticks, ..Faults::default() }, RekeyPolicy::PEER);
        assert_eq!(
            (pair.nodes[0].get_silence(0, pair.get_now()), pair.nodes[0].get_incarnation(0)),
            (Duration::MAX, None)
        );
        for sides in [&[][..], &[0], &[1], &[0, 1], &[1], &[0]] {
            sides.iter().for_each(|&side| pair.restart_node(side));
            pair.run_ticks(5 * (delay_ticks as usize + 1));
            pair.assert_lossless(40);
        }
        // A round trip above the silence timeout must not cause a handshake loop.
        let expected = pair.nodes[0].get_counters().handshakes_completed;
        pair.assert_lossless(100);
        assert_eq!(pair.nodes[0].get_counters().handshakes_completed, expected);
    }
}

#[test]
fn rekey_by_timer_or_volume_loses_no_frame() {
    for policy in [FAST_REKEY, RekeyPolicy { volume: 100_000, ..RekeyPolicy::PEER }] {
        let mut pair = Pair::new(1, Faults::default(), policy);
        pair.run_ticks(5);
        pair.paths.iter_mut().for_each(|path| path.faults = Faults { loss_percent: 0, ..Faults::SEVERE });
        pair.run_ticks(405);
        for side in 0..2 {
            assert_eq!(pair.delivered[side].range((6, 0)..(406, 0)).count(), 400 * FRAMES_PER_TICK);
            assert!(pair.nodes[side].get_counters().handshakes_completed > 10);
        }
    }
}

#[test]
fn invariants_hold_under_faults_restarts_and_partitions() {
    for seed in 0..60 {
        let mut pair = Pair::new(seed, Faults::SEVERE, FAST_REKEY);
        for _ in 0..300 {
            let side = pair.random.next_below(2) as usize;
            match pair.random.next_below(40) {
                0..3 => pair.restart_node(side),
                3 => pair.paths[side].faults.loss_percent = 100,
                4..8 => pair.paths[side].faults = Faults::SEVERE,
                _ => {}
            }
            pair.run_tick();
            pair.inject_old_datagrams();
        }
        pair.paths.iter_mut().for_each(|path| path.faults = Faults::SEVERE);
        pair.run_ticks(40);
        assert!(pair.run_ticks(20).iter().all(|&count| count > 30), "seed={seed}");
        pair.paths.iter_mut().for_each(|path| path.faults = Faults::default());
        pair.run_ticks(5);
        pair.assert_lossless(30);
    }
}

#[test]
fn one_way_partition_keeps_the_other_direction() {
    for side in 0..2 {
        let mut pair = Pair::new(1, Faults::default(), FAST_REKEY);
        pair.run_ticks(5);
        pair.paths[side].faults.loss_percent = 100;
        let counts = pair.run_ticks(200);
        assert_eq!((counts[side], counts[1 - side]), (200 * FRAMES_PER_TICK, 0));
        assert_eq!(pair.nodes[1 - side].get_silence(0, pair.get_now()), INTERVAL * 200);
        pair.paths[side].faults.loss_percent = 0;
        pair.assert_lossless(50);
    }
}

#[test]
fn replayed_and_corrupted_datagrams_displace_nothing() {
    let mut pair = Pair::new(1, Faults::default(), FAST_REKEY);
    for round in 0..20 {
        pair.restart_node(round % 2);
        pair.run_ticks(6);
    }
    for _ in 0..100 {
        // The injection happens one tick later, when the silence admits handshakes from outside the session.
        let before = pair.nodes.each_ref().map(|node| node.get_counters().handshakes_computed);
        pair.tick += 1;
        assert_eq!((0..200).map(|_| pair.inject_old_datagrams()).sum::<usize>(), 0);
        pair.tick -= 1;
        assert!((0..2).all(|side| pair.nodes[side].get_counters().handshakes_computed - before[side] <= 2));
        pair.assert_lossless(1);
    }
    let counters = pair.nodes[1].get_counters();
    let counts = [
        counters.replayed,
        counters.unauthenticated,
        counters.malformed,
        counters.unknown_session,
        counters.rate_limited,
    ];
    assert!(counts.iter().all(|&count| count > 0), "{counters:?}");
}

#[test]
fn wrong_identity_or_prologue_never_connects() {
    for side in 0..2 {
        let stolen_credential = Identity::new([7; 32], create_credential(side as u64, u64::MAX));
        let own = create_identity(side as u64);
        for (identity, prologue) in [(create_identity(7), PROLOGUE), (stolen_credential, PROLOGUE), (own, b"other")] {
            let mut pair = Pair::new(1, Faults::default(), FAST_REKEY);
            pair.replace_node(side, identity, prologue);
            assert_eq!(pair.run_ticks(20), [0; 2]);
            assert_eq!(pair.nodes[1 - side].get_incarnation(0), None);
        }
    }
}

#[test]
fn expired_credential_ends_link_after_grace_period() {
    for side in 0..2 {
        let mut pair = Pair::new(1, Faults::default(), FAST_REKEY);
        pair.replace_node(side, Identity::new([side as u8; 32], create_credential(side as u64, 1)), PROLOGUE);
        pair.run_ticks(5);
        pair.assert_lossless(50);
        pair.tick += 6_000;
        assert_eq!(pair.run_ticks(20), [0; 2]);
        assert!(pair.nodes[1 - side].get_counters().unauthorized > 0);
    }
}

#[test]
fn thousands_of_datagrams_arrive_in_reverse_order() {
    let mut pair = Pair::new(1, Faults::default(), RekeyPolicy::PEER);
    let shape = Shape { datagram_size: 400, datagram_count: 20_000 };
    pair.nodes[0].remove_peer(0);
    let index = pair.nodes[0].add_peer(PeerConfig { shape, ..create_config(1) });
    assert_eq!((index, pair.nodes[0].get_config(0)), (1, None));
    let [sender, receiver] = &mut pair.nodes;
    let counts = [1, 2].map(|tick| {
        let now = get_now(tick, INTERVAL);
        let mut datagrams = capture_tick(shape, get_address(1), |output| sender.send_tick(now, index, output, |_| ()));
        let opened =
            datagrams.iter_mut().rev().filter_map(|datagram| receiver.handle_datagram(now, get_address(0), datagram));
        let count = opened.count();
        for (_, mut datagram) in capture_datagrams(|output| receiver.send_tick(now, 0, output, |_| ())) {
            sender.handle_datagram(now, get_address(1), &mut datagram);
        }
        count
    });
    assert_eq!(counts, [0, 20_000]);
}

#[test]
fn same_seed_gives_same_datagrams() {
    let [first, second] = [(); 2].map(|()| {
        let mut pair = Pair::new(5, Faults::SEVERE, FAST_REKEY);
        pair.run_ticks(100);
        pair.history
    });
    assert!(first == second);
}

#[test]
fn receive_counts_show_loss_and_neither_duplication_nor_reordering() {
    for loss_percent in [0, 20] {
        let mut pair = Pair::new(1, Faults { loss_percent, ..Faults::SEVERE }, RekeyPolicy::PEER);
        (0..1000).for_each(|_| _ = pair.run_tick());
        let (peer, counts) = pair.nodes[0].iter_receive_counts().next().unwrap();
        let measured_percent = 100.0 - 100.0 * counts.received as f64 / counts.expected as f64;
        // A duplicate can replace a lost datagram.
        let expected = if loss_percent == 0 { -0.2..0.2 } else { 14.0..23.0 };
        assert!(peer == PeerId(1) && expected.contains(&measured_percent), "loss_percent={loss_percent}: {counts:?}");
    }
}
