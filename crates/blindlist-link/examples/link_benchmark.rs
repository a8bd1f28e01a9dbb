//! Measures the CPU time and memory of links, without sockets.
//!
//! Usage: `cargo run --release -p blindlist-link --example link_benchmark [SESSION_COUNT [OBJECT_BYTES]]`

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use blindlist_link::*;
use blindlist_runtime::{Now, SeededRandom, SocketIndex, Time, Transmit};

const SHAPE: Shape = Shape { datagram_size: 1_200, datagram_count: 1 };
const ADDRESS: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 1);

/// Takes the credential's only byte as the ID, so the times exclude a signature check.
struct TrustingAuthorizer;

impl Authorizer for TrustingAuthorizer {
    fn authorize_peer(&self, _: Now, _: &[u8; 32], credential: &[u8]) -> Option<PeerId> {
        Some(PeerId(credential[0].into()))
    }
}

/// Holds the datagrams of the latest call.
#[derive(Default)]
struct Buffer(Vec<u8>);

impl Transmit for Buffer {
    fn allocate_datagrams(&mut self, _: SocketIndex, _: SocketAddr, size: usize, count: usize) -> &mut [u8] {
        self.0.clear();
        self.0.resize(size * count, 0);
        &mut self.0
    }
}

#[derive(Default)]
struct Timer {
    total: Duration,
    max: Duration,
}

impl Timer {
    fn measure<T>(&mut self, operation: impl FnOnce() -> T) -> T {
        let start = Instant::now();
        let result = operation();
        let elapsed = start.elapsed();
        (self.total, self.max) = (self.total + elapsed, self.max.max(elapsed));
        result
    }

    fn print_mean(&self, label: &str, count: usize) {
        let mean = self.total.as_secs_f64() * 1e6 / count as f64;
        println!("{label}: {mean:.3} µs (longest call {:?})", self.max);
    }
}

fn read_resident_bytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/statm").unwrap_or_default();
    status.split(' ').nth(1).and_then(|pages| pages.parse::<usize>().ok()).unwrap_or(0) * 4_096
}

fn measure_client_links(count: usize) {
    let limits =
        ListenerLimits { max_sessions: count, handshakes_per_second: 10_000, client_interval: Duration::from_secs(30) };
    let (mut random, mut buffer, mut now) = (SeededRandom::new(1), Buffer::default(), Now::default());
    let authorizer = Arc::new(TrustingAuthorizer);
    let mut clients: Vec<_> = (0..count)
        .map(|route| ClientLink::new(ADDRESS, PeerId(1), SHAPE, route as u32, "", authorizer.clone()))
        .collect();
    let initial_bytes = read_resident_bytes();
    let mut listener = Listener::new(Identity::new([1; 32], vec![1]), "", Box::new(SeededRandom::new(2)), 0, limits);
    let [mut client_handshake, mut handshake, mut open, mut seal] = <[Timer; 4]>::default();
    for client in &mut clients {
        now.time += Duration::from_millis(1);
        client_handshake.measure(|| client.send_tick(now, &mut random, 0, &mut buffer, |_| ()));
        handshake.measure(|| listener.handle_datagram(now, ADDRESS, &mut buffer.0).is_some());
        listener.send_handshake_replies(now, &mut buffer);
        client_handshake.measure(|| client.handle_datagram(now, ADDRESS, &mut buffer.0).is_some());
        client.send_tick(now, &mut random, 0, &mut buffer, |_| ());
        assert!(handshake.measure(|| listener.handle_datagram(now, ADDRESS, &mut buffer.0).is_some()));
    }
    println!("listener bytes per session: {}", (read_resident_bytes() - initial_bytes) / count);
    println!("ClientLink bytes: {}", size_of::<ClientLink>());
    // The stride visits the sessions in an order that defeats the prefetcher.
    for step in 0..1_000_000 {
        let client = &mut clients[step * 7_919 % count];
        client.send_tick(now, &mut random, 0, &mut buffer, |_| ());
        let session = open.measure(|| listener.handle_datagram(now, ADDRESS, &mut buffer.0).unwrap().0);
        seal.measure(|| listener.send_tick(now, session, SHAPE, &mut buffer, |_| ()));
        assert!(client.handle_datagram(now, ADDRESS, &mut buffer.0).is_some());
    }
    handshake.print_mean("listener handshake", count);
    client_handshake.print_mean("client handshake", count);
    open.print_mean("listener open", 1_000_000);
    seal.print_mean("listener seal", 1_000_000);
}

fn measure_default_x25519() {
    let create_builder = || snow::Builder::new("Noise_NX_25519_AESGCM_SHA256".parse().unwrap());
    let (mut hello, mut response, mut timer) = ([0; 64], [0; 400], Timer::default());
    let size = create_builder().build_initiator().unwrap().write_message(&[0; 4], &mut hello).unwrap();
    for _ in 0..5_000 {
        timer.measure(|| {
            let mut state = create_builder().local_private_key(&[1; 32]).unwrap().build_responder().unwrap();
            state.read_message(&hello[..size], &mut response).unwrap();
            state.write_message(&[0; 213], &mut response).unwrap();
        });
    }
    timer.print_mean("responder handshake with snow's default X25519", 5_000);
}

/// Transfers an object from node 0 to node 1 over a server link.
fn measure_peer_link(object_size: usize) {
    const LANE_BYTES: usize = 200_000;
    let shapes = [Shape::fit_frames(1_200, &[], LANE_BYTES).unwrap(), SHAPE];
    let [mut sender, mut receiver] = [0, 1].map(|id: u8| {
        let (shape, interval) = (shapes[usize::from(id)], Duration::from_millis(1));
        let peers = vec![PeerConfig { id: PeerId((1 - id).into()), address: ADDRESS, shape, interval }];
        let (identity, random) = (Identity::new([id; 32], vec![id]), Box::new(SeededRandom::new(id.into())));
        PeerLinks::new(PeerId(id.into()), identity, "", Arc::new(TrustingAuthorizer), random, 0, peers)
    });
    let object = Object::new(Arc::new(vec![7; object_size]));
    let (mut lane, mut download, mut buffer) = (LaneSender::new(), Download::new("", object_size), Buffer::default());
    let [mut seal, mut open, mut store] = <[Timer; 3]>::default();
    for tick in 1.. {
        let now = Now { time: Time(tick as u64 * 1_000_000), unix_seconds: 0 };
        receiver.send_tick(now, 0, &mut buffer, |writer| _ = download.write_request(writer, 0, LANE_BYTES));
        let requests = sender.handle_datagram(now, ADDRESS, &mut buffer.0).unwrap_or_default().1;
        requests.for_each(|(_, body)| lane.handle_request(body));
        seal.measure(|| {
            sender.send_tick(now, 0, &mut buffer, |writer| lane.write_chunks(writer, |_| Some(object.clone())))
        });
        for datagram in buffer.0.chunks_mut(shapes[0].datagram_size) {
            let chunks = open.measure(|| receiver.handle_datagram(now, ADDRESS, datagram)).unwrap_or_default().1;
            store.measure(|| chunks.for_each(|(_, body)| download.handle_chunk(0, body)));
        }
        if let Some(complete) = download.take_complete() {
            assert!(complete.verify().unwrap() == object.get_bytes());
            println!("download of {object_size} bytes: {tick} ticks of {LANE_BYTES} lane bytes");
            seal.print_mean("peer lane copy and seal", tick * shapes[0].datagram_count);
            open.print_mean("peer open", tick * shapes[0].datagram_count);
            return store.print_mean("chunk store", tick * shapes[0].datagram_count);
        }
    }
}

fn main() {
    let parse_argument = |index, default| std::env::args().nth(index).map_or(default, |text| text.parse().unwrap());
    println!("Datagram times are per 1,200 bytes and include one clock reading.");
    measure_client_links(parse_argument(1, 20_000));
    measure_default_x25519();
    measure_peer_link(parse_argument(2, 200_000_000));
}
