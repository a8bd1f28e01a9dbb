//! One client and one listener.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use blindlist_link::{
    ClientLink, FrameWriter, Frames, Identity, Listener, ListenerLimits, PeerId, RekeyPolicy, SessionId, Shape,
    get_route,
};
use blindlist_runtime::{Random, SeededRandom};
use snow::params::CipherChoice;
use snow::resolvers::{CryptoResolver, DefaultResolver};

use crate::support::*;

const INTERVAL: Duration = Duration::from_millis(200);
const LIMITS: ListenerLimits =
    ListenerLimits { max_sessions: 100, handshakes_per_second: 100, client_interval: Duration::from_secs(30) };
const ROUTE: u32 = 0xdead_beef;
const FRAME_SIZE: usize = 800;

fn get_shapes() -> [Shape; 2] {
    [Shape::fit_client_frames(1_200, &[(FRAME_SIZE, 1)]), Shape::fit_frames(1_200, &[(FRAME_SIZE, 1)], 2_000)]
        .map(Result::unwrap)
}

struct Connection {
    client: ClientLink,
    listener: Listener,
    client_address: SocketAddr,
    session: Option<SessionId>,
    /// Index 0 is from the client to the listener.
    paths: [Path<Vec<u8>>; 2],
    history: [Vec<Vec<u8>>; 2],
    delivered_ticks: [BTreeSet<u64>; 2],
    /// The last four bytes of corrupted requests. A hello with another route is a valid hello of another client.
    corrupted_routes: BTreeSet<u32>,
    random: SeededRandom,
    keystreams: KeystreamLog,
    tick: u64,
}

fn record_frames(delivered_ticks: &mut BTreeSet<u64>, frames: Frames) {
    for (_, body) in frames {
        assert!(
            delivered_ticks.insert(u64::from_le_bytes(*body.first_chunk().unwrap())),
            "a frame was delivered twice"
        );
    }
}

impl Connection {
    fn new(seed: u64) -> Self {
        let mut random = SeededRandom::new(seed);
        let mut client = create_client(get_shapes()[0], ROUTE);
        client.set_rekey_policy(RekeyPolicy { interval: Duration::from_secs(4), ..RekeyPolicy::CLIENT });
        Self {
            client,
            listener: create_listener(random.next_u64(), LIMITS),
            client_address: get_address(1),
            session: None,
            paths: [0, 1].map(|_| Path::new(random.next_u64(), Faults::default())),
            history: Default::default(),
            delivered_ticks: Default::default(),
            corrupted_routes: BTreeSet::new(),
            random,
            keystreams: KeystreamLog::default(),
            tick: 0,
        }
    }

    fn deliver_datagram(&mut self, direction: usize, source: SocketAddr, mut datagram: Vec<u8>) {
        let now = get_now(self.tick, INTERVAL);
        let frames = if direction == 0 {
            self.listener.handle_datagram(now, source, &mut datagram).map(|(session, frames)| {
                self.session = Some(session);
                frames
            })
        } else {
            self.client.handle_datagram(now, source, &mut datagram)
        };
        record_frames(&mut self.delivered_ticks[direction], frames.unwrap_or_default());
    }

    fn transfer_datagrams(&mut self, direction: usize, source: SocketAddr, datagrams: Vec<Vec<u8>>) {
        datagrams.iter().for_each(|datagram| self.keystreams.check_datagram(datagram));
        self.history[direction].extend(datagrams.clone());
        for datagram in self.paths[direction].exchange_messages(self.tick, datagrams) {
            self.deliver_datagram(direction, source, datagram);
        }
    }

    /// Runs one tick and returns the destinations of the listener's datagrams.
    fn run_tick(&mut self) -> BTreeSet<SocketAddr> {
        self.tick += 1;
        let (tick, now) = (self.tick, get_now(self.tick, INTERVAL));
        let write = |writer: &mut FrameWriter| {
            writer.push(FRAME_DATA, FRAME_SIZE).unwrap()[..8].copy_from_slice(&tick.to_le_bytes())
        };
        let requests = capture_tick(get_shapes()[0], get_address(0), |output| {
            self.client.send_tick(now, &mut self.random, 0, output, write);
        });
        self.transfer_datagrams(0, self.client_address, requests);
        let mut replies = capture_datagrams(|output| self.listener.send_handshake_replies(now, output));
        if let Some(session) = self.session {
            let (shape, mut is_sent) = (get_shapes()[1], false);
            let response =
                capture_datagrams(|output| is_sent = self.listener.send_tick(now, session, shape, output, write));
            let sizes: Vec<_> = response.iter().map(|(_, datagram)| datagram.len()).collect();
            assert_eq!(sizes, vec![shape.datagram_size; shape.datagram_count * usize::from(is_sent)]);
            replies.extend(response);
        }
        for (_, datagram) in &replies {
            let route = get_route(datagram).unwrap();
            let is_sealed = datagram[0] & 1 == 1;
            assert!(route == ROUTE || !is_sealed && self.corrupted_routes.contains(&route), "route={route:#x}");
        }
        let (destinations, datagrams) = replies.into_iter().unzip();
        self.transfer_datagrams(1, get_address(0), datagrams);
        destinations
    }

    fn run_ticks(&mut self, count: u64) {
        (0..count).for_each(|_| drop(self.run_tick()));
    }

    fn assert_lossless(&mut self, count: u64) {
        let first = self.tick + 1;
        self.run_ticks(count + self.paths[0].faults.jitter_ticks);
        let actual = self.delivered_ticks.each_ref().map(|ticks| ticks.range(first..first + count).count() as u64);
        assert_eq!(actual, [count; 2]);
    }
}

#[test]
fn rekeys_keep_the_session_and_lose_no_frame() {
    for seed in 0..10 {
        let mut connection = Connection::new(seed);
        connection.run_ticks(1);
        assert!(connection.client.is_connected() && connection.session.is_none());
        connection.assert_lossless(1);
        let expected = connection.session;
        connection.paths.iter_mut().for_each(|path| path.faults = Faults { loss_percent: 0, ..Faults::SEVERE });
        connection.assert_lossless(300);
        assert_eq!((connection.session, connection.listener.get_session_count()), (expected, 1));
        assert!(connection.listener.get_counters().handshakes_completed > 10);
    }
}

#[test]
fn forged_hellos_from_the_address_of_a_session_do_not_suppress_its_rekeys() {
    let mut connection = Connection::new(0);
    connection.run_ticks(2);
    connection.listener.set_periodic(connection.session.unwrap(), true);
    let hello = capture_tick(get_shapes()[0], get_address(0), |output| {
        let now = get_now(connection.tick, INTERVAL);
        create_client(get_shapes()[0], ROUTE).send_tick(now, &mut connection.random, 0, output, |_| {});
    })
    .remove(0);
    for _ in 0..60 {
        connection.deliver_datagram(0, connection.client_address, hello.clone());
        connection.assert_lossless(1);
    }
    assert_eq!(connection.client.get_counters().handshakes_completed, 1 + 3, "a rekey is due every 20 ticks");
}

#[test]
fn response_to_an_unsealed_copy_of_a_rekey_hello_is_not_taken_as_the_rekey_response() {
    let mut connection = Connection::new(0);
    connection.run_ticks(2);
    let session = connection.session;
    connection.listener.set_periodic(session.unwrap(), true);
    // The rekey is due after 20 ticks, and stays unanswered while responses are lost.
    connection.paths[1].faults.loss_percent = 100;
    connection.run_ticks(25);
    connection.paths[1].faults.loss_percent = 0;
    let mut hello = connection.history[0].last().unwrap().clone();
    // Clears the sealed flag.
    hello[0] &= !1;
    connection.deliver_datagram(0, connection.client_address, hello);
    assert_eq!(connection.listener.get_counters().handshakes_computed, 3, "expected a rekey and two new sessions");
    connection.assert_lossless(10);
    assert_eq!((connection.session, connection.client.get_counters().handshakes_completed), (session, 2));
}

#[test]
fn hello_that_arrives_just_before_admission_gets_no_datagram_beside_the_ticks() {
    for (is_admitted, expected_count) in [(false, 1), (true, 0)] {
        let mut connection = Connection::new(0);
        connection.run_ticks(2);
        let now = get_now(connection.tick, INTERVAL);
        let mut hello = capture_tick(get_shapes()[0], get_address(0), |output| {
            create_client(get_shapes()[0], ROUTE).send_tick(now, &mut connection.random, 0, output, |_| {});
        });
        connection.deliver_datagram(0, connection.client_address, hello.remove(0));
        connection.listener.set_periodic(connection.session.unwrap(), is_admitted);
        let replies = capture_datagrams(|output| connection.listener.send_handshake_replies(now, output));
        assert_eq!(replies.len(), expected_count, "is_admitted={is_admitted}");
    }
}

#[test]
fn link_survives_faults_replays_and_corruption() {
    for seed in 0..20 {
        let mut connection = Connection::new(seed);
        connection.paths.iter_mut().for_each(|path| path.faults = Faults::SEVERE);
        for _ in 0..300 {
            connection.run_tick();
            for (direction, source) in [(0, get_address(1)), (1, get_address(0))] {
                let history = &connection.history[direction];
                let Some(old) = history.get(connection.random.next_below(history.len() as u64) as usize) else {
                    continue;
                };
                let (old, mutated) = (old.clone(), mutate_datagram(&mut connection.random, old));
                if let Some(&route) = mutated.last_chunk().filter(|_| direction == 0) {
                    connection.corrupted_routes.insert(u32::from_le_bytes(route));
                }
                connection.deliver_datagram(direction, source, old);
                connection.deliver_datagram(direction, source, mutated);
            }
        }
        connection.paths.iter_mut().for_each(|path| path.faults = Faults::default());
        connection.assert_lossless(30);
        assert_eq!(connection.listener.get_session_count(), 1, "seed={seed}");
    }
}

#[test]
fn client_reconnects_to_restarted_listener() {
    let mut connection = Connection::new(1);
    connection.run_ticks(3);
    (connection.listener, connection.session) = (create_listener(2, LIMITS), None);
    assert!((0..30).all(|_| connection.run_tick().is_empty()));
    connection.client.reconnect();
    connection.run_ticks(1);
    connection.assert_lossless(5);
}

#[test]
fn probe_keeps_a_live_session_and_replaces_one_that_has_ended() {
    let mut connection = Connection::new(1);
    connection.run_ticks(3);
    let session = connection.session;
    connection.client.start_probing();
    connection.assert_lossless(5);
    assert_eq!((connection.session, connection.listener.get_session_count()), (session, 1));
    (connection.listener, connection.session) = (create_listener(2, LIMITS), None);
    for address in [connection.client_address, get_address(2)] {
        connection.client_address = address;
        connection.client.start_probing();
        assert_eq!(connection.run_tick(), [address].into());
        connection.assert_lossless(5);
    }
}

#[test]
fn standby_probe_costs_no_handshake_and_its_copy_ends_no_session() {
    let mut connection = Connection::new(1);
    connection.client.enable_standby_probe();
    connection.run_ticks(9);
    assert_eq!(connection.listener.get_counters().handshakes_computed, 1);
    // The copy of a lost request arrives from another address, and the client gets the response to it.
    connection.paths[0].faults.loss_percent = 100;
    connection.run_ticks(1);
    connection.paths[0].faults.loss_percent = 0;
    let (session, copy) = (connection.session, connection.history[0].last().unwrap().clone());
    connection.deliver_datagram(0, get_address(2), copy);
    connection.assert_lossless(3);
    assert_eq!((connection.session, connection.client.get_counters().handshakes_completed), (session, 2));
    // This includes a rekey.
    connection.assert_lossless(20);
    (connection.listener, connection.session) = (create_listener(2, LIMITS), None);
    connection.run_ticks(1);
    assert!(!connection.client.is_replaced_without_restart());
    connection.assert_lossless(3);
}

#[test]
fn session_follows_port_change_of_newest_datagram_only() {
    let mut connection = Connection::new(1);
    connection.run_ticks(3);
    connection.paths[0].faults.loss_percent = 100;
    connection.run_ticks(1);
    let delayed = connection.history[0].last().unwrap().clone();
    connection.paths[0].faults.loss_percent = 0;
    connection.client_address.set_port(5_000);
    assert_eq!(connection.run_tick(), [connection.client_address].into());
    connection.deliver_datagram(0, get_address(1), delayed);
    assert!(connection.delivered_ticks[0].contains(&4));
    assert_eq!(connection.listener.get_address(connection.session.unwrap()), Some(connection.client_address));
}

#[test]
fn ip_change_stops_replies_until_new_handshake() {
    let mut connection = Connection::new(1);
    connection.run_ticks(3);
    connection.client_address = get_address(2);
    assert!((0..30).all(|_| connection.run_tick().is_empty()));
    connection.client.reconnect();
    assert_eq!(connection.run_tick(), [get_address(2)].into());
    connection.assert_lossless(5);
}

#[test]
fn first_datagram_from_other_ip_opens_no_session() {
    let mut connection = Connection::new(1);
    connection.run_ticks(1);
    connection.client_address = get_address(2);
    assert!(connection.run_tick().is_empty());
    assert_eq!((connection.session, connection.listener.get_counters().wrong_address), (None, 1));
}

#[test]
fn closed_session_index_is_reused_with_new_generation() {
    let mut connection = Connection::new(1);
    connection.run_ticks(3);
    let closed = connection.session.unwrap();
    connection.listener.close_session(closed);
    assert!(connection.run_tick().is_empty());
    connection.client.reconnect();
    connection.run_ticks(2);
    assert_eq!(connection.session, Some(SessionId { index: closed.index, generation: closed.generation + 1 }));
    connection.listener.close_session(closed);
    assert_eq!(connection.listener.get_address(closed), None);
    connection.assert_lossless(3);
}

#[test]
fn client_rejects_unexpected_server() {
    let mut connection = Connection::new(1);
    connection.client =
        ClientLink::new(get_address(0), PeerId(3), get_shapes()[0], ROUTE, PROLOGUE, Arc::new(TestAuthorizer));
    connection.run_ticks(5);
    assert!(!connection.client.is_connected());
    assert_eq!(connection.client.get_counters().unauthorized, 5);
    assert_eq!(connection.listener.get_counters().handshakes_computed, 1, "a repeated hello costs no Diffie-Hellman");
}

/// Follows the specification in `src/datagram.rs` with snow's own primitives, and none of this crate's code.
#[test]
fn independent_noise_client_interoperates() {
    let (mut listener, now) = (create_listener(1, LIMITS), get_now(0, INTERVAL));
    let prologue = blake3::derive_key("blindlist link prologue 1", PROLOGUE);
    let builder = snow::Builder::new("Noise_NX_25519_AESGCM_SHA256".parse().unwrap());
    let mut noise = builder.prologue(&prologue).unwrap().build_initiator().unwrap();
    let mut buffer = [0; 400];
    let size = noise.write_message(&ROUTE.to_le_bytes(), &mut buffer).unwrap();
    let mut hello = [&[0b0100_1100][..], &[0; 400], &buffer[..size]].concat();
    listener.handle_datagram(now, get_address(1), &mut hello);
    let (_, reply) = capture_datagrams(|output| listener.send_handshake_replies(now, output)).remove(0);
    assert_eq!(noise.read_message(&reply[9 + 16 + 12..], &mut buffer), Ok(213));
    assert_eq!(noise.get_remote_static().unwrap(), blindlist_link::derive_public_key(&[LISTENER_ID as u8; 32]));

    let mut cipher = DefaultResolver.resolve_cipher(&CipherChoice::AESGCM).unwrap();
    cipher.set(&noise.dangerously_get_raw_split().0);
    let header = [&[0b0100_0001][..], &buffer[..4], &5_u32.to_le_bytes()].concat();
    let size = cipher.encrypt(5, &header, &[FRAME_DATA, 2, 0, 7, 8, 0, 0], &mut buffer);
    let mut datagram = [&header, &buffer[..size]].concat();
    let (_, frames) = listener.handle_datagram(now, get_address(1), &mut datagram).unwrap();
    assert_eq!(frames.collect::<Vec<_>>(), [(FRAME_DATA, &[7, 8][..])]);
}

#[test]
fn rekey_presents_a_credential_that_was_renewed_after_a_rejected_response() {
    let mut connection = Connection::new(1);
    connection.run_ticks(5);
    connection.listener.set_identity(Identity::new([LISTENER_ID as u8; 32], create_credential(LISTENER_ID, 0)));
    connection.run_ticks(20);
    assert_eq!(connection.client.get_counters().handshakes_completed, 1);
    connection.listener.set_identity(create_identity(LISTENER_ID));
    connection.run_ticks(10);
    assert_eq!(connection.client.get_counters().handshakes_completed, 2);
}
