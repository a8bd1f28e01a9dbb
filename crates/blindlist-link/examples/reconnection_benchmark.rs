//! Measures a listener while 700,000 clients with a 30 s tick reconnect, in real time and without sockets.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use blindlist_link::{Authorizer, ClientLink, Identity, Listener, ListenerLimits, MIN_DATAGRAM_SIZE, PeerId, Shape};
use blindlist_runtime::{Now, Priority, Random, SeededRandom, SocketIndex, ThreadExecutor, Transmit, read_clock};

const CLIENT_COUNT: u32 = 700_000;
const CLIENT_INTERVAL: Duration = Duration::from_secs(30);
const BATCH_INTERVAL: Duration = Duration::from_millis(100);

struct RejectAll;

impl Authorizer for RejectAll {
    fn authorize_peer(&self, _: Now, _: &[u8; 32], _: &[u8]) -> Option<PeerId> {
        None
    }
}

#[derive(Default)]
struct Output {
    last_datagram: Vec<u8>,
    cookie_count: u32,
    response_count: u32,
}

impl Transmit for Output {
    fn allocate_datagrams(&mut self, _: SocketIndex, _: SocketAddr, size: usize, count: usize) -> &mut [u8] {
        *if size < MIN_DATAGRAM_SIZE { &mut self.cookie_count } else { &mut self.response_count } += 1;
        self.last_datagram = vec![0; size * count];
        &mut self.last_datagram
    }
}

fn main() {
    let (mut random, mut hello, mut output) = (SeededRandom::new(1), Output::default(), Output::default());
    let shape = Shape { datagram_size: MIN_DATAGRAM_SIZE, datagram_count: 1 };
    let mut client = ClientLink::new(([127, 0, 0, 1], 1).into(), PeerId(1), shape, 0, "", Arc::new(RejectAll));
    client.send_tick(read_clock(), &mut random, 0, &mut hello, |_| ());
    let limits = ListenerLimits::new(CLIENT_COUNT as usize, 0, CLIENT_INTERVAL);
    let mut listener = Listener::new(Identity::new([1; 32], vec![1]), "", random.fork(), 0, limits);
    listener.set_executor(Arc::new(ThreadExecutor::new("compute", Priority::Background)));

    let (start_time, mut busy_time, mut sent_count) = (Instant::now(), Duration::ZERO, 0_u32);
    let mut next_batch_time = BATCH_INTERVAL;
    while start_time.elapsed() < CLIENT_INTERVAL + Duration::from_secs(1) {
        std::thread::sleep(Duration::from_millis(1));
        let step_time = Instant::now();
        let due_share = start_time.elapsed().div_duration_f64(CLIENT_INTERVAL).min(1.0);
        while f64::from(sent_count) < due_share * f64::from(CLIENT_COUNT) {
            sent_count += 1;
            // The same hello from another address is another handshake.
            let source = ((127 << 24 | sent_count).to_be_bytes(), 1).into();
            listener.handle_datagram(read_clock(), source, &mut hello.last_datagram);
        }
        if start_time.elapsed() >= next_batch_time {
            next_batch_time += BATCH_INTERVAL;
            listener.send_handshake_replies(read_clock(), &mut output);
        }
        busy_time += step_time.elapsed();
    }
    let Output { cookie_count, response_count, .. } = output;
    println!("hellos={sent_count} responses={response_count} cookies={cookie_count} link_thread_time={busy_time:.1?}");
}
