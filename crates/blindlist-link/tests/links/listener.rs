//! Admission of many clients.

use std::net::SocketAddr;
use std::time::Duration;

use blindlist_link::{ClientLink, Listener, ListenerLimits, MIN_DATAGRAM_SIZE, Shape, get_route};
use blindlist_runtime::{Now, Random, SeededRandom};

use crate::support::*;

const INTERVAL: Duration = Duration::from_millis(200);
const SHAPE: Shape = Shape { datagram_size: MIN_DATAGRAM_SIZE, datagram_count: 1 };
const LIMITS: ListenerLimits =
    ListenerLimits { max_sessions: 2_000, handshakes_per_second: 400, pending_capacity: 256 };

struct Population {
    listener: Listener,
    clients: Vec<(SocketAddr, ClientLink)>,
    random: SeededRandom,
    now: Now,
    tick: u64,
}

impl Population {
    fn new(limits: ListenerLimits) -> Self {
        let listener = create_listener(1, limits);
        Self { listener, clients: Vec::new(), random: SeededRandom::new(2), now: get_now(0, INTERVAL), tick: 0 }
    }

    fn add_clients(&mut self, hosts: impl IntoIterator<Item = u32>) {
        for host in hosts {
            self.clients.push((get_address(host), create_client(SHAPE, self.clients.len() as u32)));
        }
    }

    fn create_hello(&mut self) -> Vec<u8> {
        let mut client = create_client(SHAPE, u32::MAX);
        capture_datagrams(|output| client.send_tick(self.now, &mut self.random, 0, output, |_| ())).remove(0).1
    }

    /// Delivers `count` distinct hellos whose senders receive no reply.
    fn send_unanswered_hellos(&mut self, count: usize) {
        let template = self.create_hello();
        for _ in 0..count {
            let mut hello = template.clone();
            self.random.fill_bytes(&mut hello[SHAPE.datagram_size - 52..][..48]);
            let source = get_address(1_000 + self.random.next_below(1 << 20) as u32);
            assert!(self.listener.handle_datagram(self.now, source, &mut hello).is_none());
        }
    }

    /// Runs one tick and returns the number of handshake replies.
    fn run_tick(&mut self) -> usize {
        for (address, client) in &mut self.clients {
            for (_, mut datagram) in
                capture_datagrams(|output| client.send_tick(self.now, &mut self.random, 0, output, |_| ()))
            {
                self.listener.handle_datagram(self.now, *address, &mut datagram);
            }
        }
        let mut replies = capture_datagrams(|output| self.listener.send_handshake_replies(self.now, output));
        for (destination, datagram) in &mut replies {
            assert!(datagram.len() <= SHAPE.datagram_size, "a reply is larger than its hello");
            if let Some((address, client)) = self.clients.get_mut(get_route(datagram).unwrap() as usize) {
                assert_eq!(destination, address);
                client.handle_datagram(self.now, get_address(0), datagram);
            }
        }
        self.tick += 1;
        self.now = get_now(self.tick, INTERVAL);
        replies.len()
    }

    fn run_ticks(&mut self, count: usize) {
        for _ in 0..count {
            self.run_tick();
        }
    }
}

#[test]
fn hello_flood_costs_no_diffie_hellman_and_admits_real_clients() {
    let mut population = Population::new(LIMITS);
    population.send_unanswered_hellos(5_000);
    population.run_tick();
    let initial_count = population.listener.get_counters().handshakes_computed;
    assert!(initial_count <= 50, "initial_count={initial_count}");
    population.add_clients(1..=20);
    for _ in 0..10 {
        population.send_unanswered_hellos(20_000);
        assert!(population.run_tick() <= 20_020);
    }
    assert_eq!(population.listener.get_session_count(), 20);
    assert_eq!(population.listener.get_counters().handshakes_computed, initial_count + 20);
}

#[test]
fn slow_hello_flood_leaves_room_in_pending_table() {
    let mut population = Population::new(LIMITS);
    for _ in 0..50 {
        population.send_unanswered_hellos(10);
        population.run_tick();
    }
    assert_eq!(population.listener.get_counters().handshakes_computed, 128);
    population.add_clients(1..=20);
    population.run_ticks(3);
    assert_eq!(population.listener.get_session_count(), 20);
    // After the pending timeout no cookie round is needed.
    population.tick += 400;
    population.run_ticks(2);
    population.add_clients([21]);
    population.run_ticks(2);
    assert_eq!(population.listener.get_session_count(), 21);
}

#[test]
fn one_address_opens_many_sessions_without_starving_others() {
    let mut population = Population::new(LIMITS);
    population.add_clients([1; 1_000]);
    population.run_ticks(3);
    population.add_clients(2..12);
    population.run_ticks(2);
    assert!(population.clients[1_000..].iter().all(|(_, client)| client.is_connected()));
    assert!(population.listener.get_counters().handshakes_computed <= 100 + 400);
    population.run_ticks(25);
    assert_eq!(population.listener.get_session_count(), 1_010);
}

#[test]
fn session_count_stops_at_limit() {
    let mut population = Population::new(ListenerLimits { max_sessions: 5, ..LIMITS });
    population.add_clients(1..=8);
    population.run_ticks(3);
    assert_eq!(population.listener.get_session_count(), 5);
    assert_eq!(population.listener.get_counters().capacity_exceeded, 6);
}

#[test]
fn short_hello_gets_no_reply() {
    let mut population = Population::new(LIMITS);
    let mut hello = population.create_hello();
    hello.remove(20);
    population.listener.handle_datagram(population.now, get_address(1), &mut hello);
    assert_eq!((population.run_tick(), population.listener.get_counters().malformed), (0, 1));
}

#[test]
fn cookie_is_bound_to_ip_address() {
    let mut population = Population::new(LIMITS);
    population.send_unanswered_hellos(500);
    population.add_clients([1]);
    population.run_tick();
    population.clients[0].0 = get_address(2);
    population.run_tick();
    assert!(!population.clients[0].1.is_connected());
    population.run_tick();
    assert!(population.clients[0].1.is_connected());
}

#[test]
fn arbitrary_datagrams_yield_no_frames() {
    let mut population = Population::new(LIMITS);
    population.add_clients([1]);
    population.run_ticks(2);
    for size in (0..400).cycle().take(50_000) {
        let mut datagram = generate_bytes(&mut population.random, size);
        if let Some(header) = datagram.first_chunk_mut::<5>() {
            *header = [32 | header[0] & 31, 0, 0, 0, 0];
        }
        assert!(
            population.clients[0].1.handle_datagram(population.now, get_address(0), &mut datagram.clone()).is_none()
        );
        assert!(population.listener.handle_datagram(population.now, get_address(1), &mut datagram).is_none());
    }
}

#[test]
fn hellos_without_cookie_do_not_spend_the_share_of_their_source_address() {
    let mut population = Population::new(LIMITS);
    for _ in 0..20 {
        for _ in 0..10 {
            let mut hello = population.create_hello();
            population.listener.handle_datagram(population.now, get_address(1), &mut hello);
        }
        population.run_tick();
    }
    population.add_clients([1]);
    population.run_ticks(3);
    assert_eq!(population.listener.get_session_count(), 1);
}
