//! Admission of many clients.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use blindlist_link::{ClientLink, Listener, ListenerLimits, MIN_DATAGRAM_SIZE, RekeyPolicy, Shape, get_route};
use blindlist_runtime::{Executor, Job, Now, Random, SeededRandom};

use crate::support::*;

const INTERVAL: Duration = Duration::from_millis(200);
const SHAPE: Shape = Shape { datagram_size: MIN_DATAGRAM_SIZE, datagram_count: 1 };
const LIMITS: ListenerLimits =
    ListenerLimits { max_sessions: 2_000, handshakes_per_second: 400, client_interval: INTERVAL };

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
fn slow_hello_flood_does_not_delay_clients() {
    let mut population = Population::new(LIMITS);
    for _ in 0..50 {
        population.send_unanswered_hellos(10);
        population.run_tick();
    }
    population.add_clients(1..=20);
    population.run_ticks(2);
    assert_eq!(population.listener.get_session_count(), 20);
}

#[test]
fn addresses_that_never_finish_handshakes_do_not_exclude_other_clients() {
    for address_count in [1, 32, 200] {
        let mut population = Population::new(LIMITS);
        for tick in 0..45 {
            if tick == 40 {
                // These clients are last in each tick, after the others have taken every token that they can.
                population.add_clients(1_000..1_005);
            }
            if tick == 0 {
                population.add_clients((0..400).map(|index| 1 + index % address_count));
            }
            population.run_tick();
            population.clients[..400]
                .iter_mut()
                .map(|(_, client)| client)
                .filter(|client| client.is_connected())
                .for_each(ClientLink::reconnect);
        }
        assert!(population.listener.get_counters().rate_limited > 5_000, "address_count={address_count}");
        assert_eq!(population.listener.get_session_count(), 5, "address_count={address_count}");
    }
}

#[test]
fn rate_limited_hello_gets_a_cookie_in_every_tick() {
    let mut population = Population::new(LIMITS);
    population.add_clients([1; 500]);
    for _ in 0..3 {
        population.run_tick();
        assert!(population.clients.iter_mut().all(|(_, client)| client.take_cookie_event() || client.is_connected()));
    }
    assert!(population.listener.get_counters().rate_limited > 0);
}

#[test]
fn cookie_and_pending_session_outlast_the_longest_tick() {
    const LONG_INTERVAL_TICKS: u64 = 600;
    let mut population = Population::new(ListenerLimits::new(1, 1, INTERVAL * LONG_INTERVAL_TICKS as u32));
    population.add_clients([1]);
    for _ in 0..3 {
        population.send_unanswered_hellos(1_000);
        population.run_tick();
        population.now = get_now(population.tick + LONG_INTERVAL_TICKS - 1, INTERVAL);
        population.tick += LONG_INTERVAL_TICKS - 1;
        capture_datagrams(|output| population.listener.send_handshake_replies(population.now, output));
    }
    assert_eq!(population.listener.get_session_count(), 1);
}

/// Holds its jobs until the test runs them.
#[derive(Default)]
struct ManualExecutor(Mutex<Vec<Job>>);

impl Executor for ManualExecutor {
    fn submit_job(&self, job: Job) {
        self.0.lock().unwrap().push(job);
    }
}

#[test]
fn planned_reconnection_rate_needs_no_cookie_and_leaves_the_link_thread() {
    // One 100 ms batch of 700,000 clients with a 30 s tick.
    const CLIENT_COUNT: u32 = 2_334;
    let mut population = Population::new(ListenerLimits::new(700_000, 0, Duration::from_secs(30)));
    let executor = Arc::new(ManualExecutor::default());
    population.listener.set_executor(executor.clone());
    population.add_clients(1..=CLIENT_COUNT);
    population.run_ticks(3);
    assert_eq!(population.listener.get_session_count(), 500);
    executor.0.lock().unwrap().drain(..).for_each(|job| job());
    population.run_ticks(2);
    assert_eq!(population.listener.get_session_count(), CLIENT_COUNT as usize);
    assert_eq!(population.listener.get_counters().handshakes_computed, u64::from(CLIENT_COUNT));
    assert!(!population.clients.iter_mut().any(|(_, client)| client.take_cookie_event()));
}

#[test]
fn stalled_executor_queues_at_most_one_second_of_handshakes() {
    let mut population = Population::new(ListenerLimits { handshakes_per_second: 4_000, ..LIMITS });
    population.listener.set_executor(Arc::new(ManualExecutor::default()));
    for _ in 0..12 {
        population.add_clients([1; 900]);
        population.run_tick();
    }
    let inline_count = population.clients.iter().filter(|(_, client)| client.is_connected()).count() as u64;
    let queued_count = population.listener.get_counters().handshakes_computed - inline_count;
    assert!((2_000..=4_000).contains(&queued_count), "queued_count={queued_count}");
}

#[test]
fn session_that_never_rekeys_expires_at_the_listener() {
    let mut population = Population::new(LIMITS);
    population.add_clients([1]);
    population.run_ticks(2);
    let (address, client) = &mut population.clients[0];
    client.set_rekey_policy(RekeyPolicy { interval: Duration::MAX, ..RekeyPolicy::CLIENT });
    for (minutes, expected) in [(69, true), (71, false)] {
        let now = get_now(minutes, Duration::from_secs(60));
        let mut datagrams =
            capture_datagrams(|output| client.send_tick(now, &mut population.random, 0, output, |_| ()));
        assert_eq!(population.listener.handle_datagram(now, *address, &mut datagrams[0].1).is_some(), expected);
    }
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
