//! Streams between real sockets on loopback.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use blindlist_runtime::*;
use tungstenite::Message;

const LIMITS: StreamLimits =
    StreamLimits { max_connections: 100, bytes_per_second: 10_000, idle_timeout: Duration::from_secs(600) };

/// Answers each datagram with its source's IP address as text.
#[derive(Default)]
struct AddressEcho {
    sources: Vec<SocketAddr>,
    deadline: Time,
}

impl Node for AddressEcho {
    fn handle_datagram(&mut self, _: Now, _: SocketIndex, source: SocketAddr, _: &mut [u8]) {
        self.sources.push(source);
    }

    fn handle_timeout(&mut self, now: Now, output: &mut dyn Transmit) {
        self.deadline = now.time + Duration::from_millis(20);
        for source in self.sources.drain(..) {
            let text = source.ip().to_canonical().to_string();
            output.allocate_datagrams(0, source, text.len(), 1).copy_from_slice(text.as_bytes());
        }
    }

    fn get_next_deadline(&self) -> Time {
        self.deadline
    }
}

struct Server {
    address: SocketAddr,
    stop: Arc<AtomicBool>,
}

impl Server {
    fn start(node: impl Node + Send + 'static, limits: StreamLimits) -> Self {
        let generated = rcgen::generate_simple_self_signed([]).unwrap();
        let certificate = generated.cert.pem() + &generated.signing_key.serialize_pem();
        // Clients connect from 127.0.0.1, so none can take the port meanwhile.
        let address = TcpListener::bind("127.0.0.2:0").unwrap().local_addr().unwrap();
        let mut node =
            StreamNode::start(node, (0, address), certificate.as_bytes(), limits, Default::default()).unwrap();
        let stop = Arc::new(AtomicBool::new(false));
        let thread_stop = Arc::clone(&stop);
        thread::spawn(move || Driver::bind(&[]).unwrap().run(&mut node, &thread_stop));
        Self { address, stop }
    }

    fn connect(&self) -> std::io::Result<ClientStream> {
        ClientStream::connect(&self.address.to_string(), None)
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.stop.store(true, Ordering::Relaxed);
    }
}

#[track_caller]
fn wait_until(mut condition: impl FnMut() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < Duration::from_secs(60), "timeout after 60 s");
        thread::sleep(Duration::from_millis(5));
    }
}

#[track_caller]
fn expect_echo(stream: &mut ClientStream) {
    stream.send_tick(&[7; 1000], 500).unwrap();
    let mut replies = Vec::new();
    wait_until(|| {
        stream.receive_datagrams(|datagram| replies.push(datagram)).unwrap();
        replies.len() >= 2
    });
    assert_eq!(replies, [b"127.0.0.1"; 2]);
}

/// Starts a proxy that answers one request with `response`, and then passes its connection to `relay`.
fn start_proxy(response: &'static str, relay: impl FnOnce(TcpStream) + Send + 'static) -> HttpProxy {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let authority = listener.local_addr().unwrap().to_string();
    thread::spawn(move || {
        let (mut tcp, _) = listener.accept().unwrap();
        assert!(tcp.read(&mut [0; 1000]).unwrap() > 0);
        tcp.write_all(response.as_bytes()).unwrap();
        relay(tcp);
    });
    HttpProxy { authority, authorization: None }
}

#[test]
fn node_sees_the_address_of_the_client_and_bad_input_closes_only_its_own_connection() {
    let server = Server::start(AddressEcho::default(), LIMITS);
    let mut correct = server.connect().unwrap();
    // A message over the size limit, too many bytes, and too many messages.
    for (total_size, datagram_size) in [(3000, 3000), (100_000, 1000), (1000, 1)] {
        let mut stream = server.connect().unwrap();
        let is_sent = stream.send_tick(&vec![0; total_size], datagram_size).is_ok();
        wait_until(|| !is_sent || stream.receive_datagrams(drop).is_err());
        expect_echo(&mut correct);
    }
    let mut plain = TcpStream::connect(server.address).unwrap();
    plain.write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
    wait_until(|| plain.write_all(b"\n").is_err());
    expect_echo(&mut correct);
}

#[test]
fn full_listener_refuses_until_an_idle_connection_times_out() {
    let limits = StreamLimits { max_connections: 2, idle_timeout: Duration::from_secs(3), ..LIMITS };
    let server = Server::start(AddressEcho::default(), limits);
    let (mut active, mut idle) = (server.connect().unwrap(), server.connect().unwrap());
    assert!(server.connect().is_err());
    wait_until(|| {
        expect_echo(&mut active);
        thread::sleep(Duration::from_millis(200));
        idle.receive_datagrams(drop).is_err()
    });
    expect_echo(&mut server.connect().unwrap());
}

/// Reports the first byte of each datagram.
struct Recorder(std::sync::mpsc::Sender<u8>, Time);

impl Node for Recorder {
    fn handle_datagram(&mut self, _: Now, _: SocketIndex, _: SocketAddr, datagram: &mut [u8]) {
        let _ = self.0.send(datagram[0]);
    }

    fn handle_timeout(&mut self, now: Now, _: &mut dyn Transmit) {
        self.1 = now.time + Duration::from_millis(20);
    }

    fn get_next_deadline(&self) -> Time {
        self.1
    }
}

#[test]
fn stalled_path_drops_whole_ticks_and_queues_none() {
    let ((sender, received), (resume, resumed)) = (std::sync::mpsc::channel(), std::sync::mpsc::channel());
    let server = Server::start(Recorder(sender, Time(0)), StreamLimits { bytes_per_second: 1 << 30, ..LIMITS });
    let address = server.address;
    let proxy = start_proxy("HTTP/1.1 200 OK\r\n\r\n", move |mut client| {
        let mut server = TcpStream::connect(address).unwrap();
        let (mut input, mut output) = (server.try_clone().unwrap(), client.try_clone().unwrap());
        thread::spawn(move || std::io::copy(&mut input, &mut output));
        // The handshakes and the start of the first tick.
        std::io::copy(&mut (&client).take(4000), &mut server).unwrap();
        resumed.recv().unwrap();
        let _ = std::io::copy(&mut client, &mut server);
    });
    let mut stream = ClientStream::connect(&address.to_string(), Some(&proxy)).unwrap();
    // The 800 KB would fit the socket's send buffer.
    (0..200).for_each(|tick| stream.send_tick(&[tick; 4000], 1000).unwrap());
    resume.send(()).unwrap();
    let mut ticks = Vec::new();
    wait_until(|| {
        stream.send_tick(&[255; 4000], 1000).unwrap();
        ticks.extend(received.try_iter());
        ticks.contains(&255)
    });
    ticks.retain(|&tick| tick < 255);
    assert!(ticks.is_sorted() && ticks.chunk_by(u8::eq).all(|tick| tick.len() == 4), "{ticks:?}");
    assert!((1..100).contains(&(ticks.len() / 4)), "{} ticks arrived", ticks.len() / 4);
}

#[test]
fn pings_cause_no_write_and_the_next_tick_answers_only_the_last() {
    const PING_COUNT: u8 = 200;
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let authority = listener.local_addr().unwrap().to_string();
    let peer = thread::spawn(move || {
        let generated = rcgen::generate_simple_self_signed([]).unwrap();
        let (chain, key) = (vec![generated.cert.der().clone()], generated.signing_key.serialize_der());
        let builder = rustls::ServerConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
        let builder = builder.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
        let tls =
            rustls::ServerConnection::new(builder.with_single_cert(chain, key.try_into().unwrap()).unwrap().into());
        let mut websocket =
            tungstenite::accept(rustls::StreamOwned::new(tls.unwrap(), listener.accept().unwrap().0)).unwrap();
        (1..=PING_COUNT).for_each(|index| websocket.send(Message::Ping(vec![index].into())).unwrap());
        websocket.send(Message::binary(vec![0])).unwrap();
        [(); 2].map(|()| websocket.read().unwrap())
    });
    let (mut stream, mut has_datagram) = (ClientStream::connect(&authority, None).unwrap(), false);
    wait_until(|| {
        stream.receive_datagrams(|_| has_datagram = true).unwrap();
        has_datagram
    });
    stream.send_tick(&[7], 1).unwrap();
    assert_eq!(peer.join().unwrap(), [Message::Pong(vec![PING_COUNT].into()), Message::binary(vec![7])]);
}

#[test]
fn refusal_of_a_proxy_names_its_status() {
    for (response, expected) in [("HTTP/1.1 407 Denied\r\nA: b\r\n\r\n", "status 407"), ("<html>", "no HTTP response")]
    {
        let server = Server::start(AddressEcho::default(), LIMITS);
        let error =
            ClientStream::connect(&server.address.to_string(), Some(&start_proxy(response, drop))).err().unwrap();
        assert!(error.to_string().ends_with(expected), "{error}");
    }
}
