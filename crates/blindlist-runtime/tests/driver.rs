//! The driver on loopback sockets.

use std::net::{SocketAddr, UdpSocket};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use blindlist_runtime::{Driver, MAX_DATAGRAM_SIZE, Node, Now, SocketIndex, Time, Transmit, read_clock};

const TEST_TIMEOUT: Duration = Duration::from_secs(30);

/// Sends `pending` (destination, size, count) at `deadline`. Each datagram is filled with its sequence number.
#[derive(Default)]
struct TestNode {
    deadline: Time,
    pending: Vec<(SocketAddr, usize, usize)>,
    sent_count: u8,
    received: Vec<(SocketIndex, SocketAddr, Vec<u8>)>,
    /// Time and number of received datagrams at each timeout.
    timeouts: Vec<(Time, usize)>,
    /// Refills socket 0 for each datagram that it delivers, so that its queue is never empty.
    flood: Option<UdpSocket>,
    reply_socket: Option<SocketIndex>,
    exit_reason: Option<String>,
}

impl Node for TestNode {
    fn handle_datagram(&mut self, _: Now, socket: SocketIndex, source: SocketAddr, datagram: &mut [u8]) {
        match &self.flood {
            Some(flood) if socket == 0 => drop(flood.send(datagram)),
            _ => self.received.push((socket, source, datagram.to_vec())),
        }
    }

    fn handle_timeout(&mut self, now: Now, output: &mut dyn Transmit) {
        self.timeouts.push((now.time, self.received.len()));
        self.deadline = Time::MAX;
        for (index, (destination, size, count)) in self.pending.drain(..).enumerate() {
            let first_number = usize::from(self.sent_count);
            self.sent_count = (first_number + count) as u8;
            let write = move |buffer: &mut [u8]| {
                assert!(buffer.iter().all(|&byte| byte == 0));
                (first_number..)
                    .zip(buffer.chunks_mut(size))
                    .for_each(|(number, datagram)| datagram.fill(number as u8));
            };
            // Both ways share batches.
            if index.is_multiple_of(2) {
                write(output.allocate_datagrams(0, destination, size, count));
            } else {
                output.submit_datagrams(0, destination, size, count, Box::new(write));
            }
        }
    }

    fn get_next_deadline(&self) -> Time {
        self.deadline
    }

    fn get_reply_socket(&self) -> Option<SocketIndex> {
        self.reply_socket
    }

    fn get_exit_reason(&self) -> Option<blindlist_runtime::ExitReason> {
        self.exit_reason.clone().map(blindlist_runtime::ExitReason::Permanent)
    }
}

fn bind_driver(socket_count: usize) -> (Driver, Vec<SocketAddr>) {
    let driver = Driver::bind(&vec!["127.0.0.1:0".parse().unwrap(); socket_count]).unwrap();
    let addresses = driver.local_addresses();
    (driver, addresses)
}

fn connect_socket(destination: SocketAddr) -> UdpSocket {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.connect(destination).unwrap();
    socket
}

fn run_until(driver: &mut Driver, node: &mut TestNode, condition: impl Fn(&TestNode) -> bool) {
    let end = read_clock().time + TEST_TIMEOUT;
    while !condition(node) {
        assert!(read_clock().time < end, "timed out with {} datagrams received", node.received.len());
        driver.run_once(node).unwrap();
    }
}

#[test]
fn datagrams_keep_boundaries_and_order() {
    for (size, count) in [(1, 200), (1200, 1), (1200, 55), (1200, 130), (9000, 15), (40_000, 3), (MAX_DATAGRAM_SIZE, 2)]
    {
        let (mut driver, addresses) = bind_driver(3);
        let pending = vec![(addresses[1], size, count), (addresses[2], size, 2), (addresses[2], 7, 1)];
        let mut node = TestNode { pending, ..TestNode::default() };
        run_until(&mut driver, &mut node, |node| node.received.len() == count + 3);
        node.received.sort_by_key(|(socket, ..)| *socket);
        let expected: Vec<_> = (0..count + 3)
            .map(|index| {
                let size = if index == count + 2 { 7 } else { size };
                (1 + usize::from(index >= count), addresses[0], vec![index as u8; size])
            })
            .collect();
        assert!(node.received == expected, "size={size} count={count}");
        let counters = driver.get_counters();
        assert_eq!(counters.sent_datagrams.load(Relaxed), count as u64 + 3);
        assert_eq!(counters.received_bytes.load(Relaxed), counters.sent_bytes.load(Relaxed));
    }
}

#[test]
fn send_threads_deliver_each_datagram_once_and_keep_the_order_within_a_tick() {
    // Each tick fills a batch, and there are more of them than the threads' queue holds.
    const TICK_COUNT: usize = 40;
    let (mut sender, _) = bind_driver(1);
    sender.set_max_send_threads(2);
    let (mut receiver, addresses) = bind_driver(TICK_COUNT);
    let pending = addresses.iter().enumerate().map(|(index, &address)| (address, 33_000 + index, 4)).collect();
    run_until(&mut sender, &mut TestNode { pending, ..TestNode::default() }, |node| node.pending.is_empty());
    let (mut node, counters) = (TestNode::default(), sender.get_counters());
    let is_counted = || counters.sent_datagrams.load(Relaxed) == 4 * TICK_COUNT as u64;
    run_until(&mut receiver, &mut node, |node| node.received.len() == 4 * TICK_COUNT && is_counted());
    node.received.sort_by_key(|(socket, ..)| *socket);
    for (index, (socket, _, datagram)) in node.received.iter().enumerate() {
        assert!((*socket, datagram) == (index / 4, &vec![index as u8; 33_000 + index / 4]), "index={index}");
    }
    let read_name = |task: std::io::Result<std::fs::DirEntry>| std::fs::read(task.ok()?.path().join("comm")).ok();
    let count_threads =
        || std::fs::read_dir("/proc/self/task").unwrap().filter_map(read_name).filter(|name| name == b"send\n").count();
    run_until(&mut receiver, &mut node, |_| count_threads() == 2);
    drop(sender);
    run_until(&mut receiver, &mut node, |_| count_threads() == 0);
}

#[test]
fn failed_destinations_do_not_affect_others() {
    let (mut driver, addresses) = bind_driver(2);
    // A connected socket accepts only its peer, so the port stays reserved and answers with an ICMP error.
    let unreachable = connect_socket(addresses[1]);
    let pending = vec![
        (unreachable.local_addr().unwrap(), 100, 3),
        ("127.0.0.1:0".parse().unwrap(), 100, 2),
        (addresses[1], 70_000, 1),
        (addresses[1], 100, 4),
    ];
    let mut node = TestNode { pending, ..TestNode::default() };
    run_until(&mut driver, &mut node, |node| node.received.len() == 4);
    assert_eq!(driver.get_counters().send_errors.load(Relaxed), 3);
    assert_eq!(driver.get_counters().sent_datagrams.load(Relaxed), 7);
}

#[test]
fn timeout_is_never_early_and_follows_queued_datagrams() {
    let (mut driver, addresses) = bind_driver(1);
    let peer = connect_socket(addresses[0]);
    (0..10).for_each(|_| drop(peer.send(&[1])));
    let mut node = TestNode::default();
    run_until(&mut driver, &mut node, |node| node.timeouts.len() == 1);
    assert_eq!(node.timeouts[0].1, 10);
    let deadline = read_clock().time + Duration::from_millis(70);
    node.deadline = deadline;
    run_until(&mut driver, &mut node, |node| node.timeouts.len() == 2);
    assert!(node.timeouts[1].0 >= deadline);
}

#[test]
fn flood_blocks_neither_deadline_nor_other_socket() {
    let (mut driver, addresses) = bind_driver(2);
    let flood = connect_socket(addresses[0]);
    (0..100).for_each(|_| drop(flood.send(&[0])));
    connect_socket(addresses[1]).send(&[1]).unwrap();
    let deadline = read_clock().time + Duration::from_millis(20);
    let mut node = TestNode { deadline, flood: Some(flood), ..TestNode::default() };
    run_until(&mut driver, &mut node, |node| !node.timeouts.is_empty());
    assert_eq!(node.timeouts[0].1, 1);
}

#[test]
fn receive_buffer_overflow_is_counted() {
    let (mut driver, addresses) = bind_driver(1);
    let peer = connect_socket(addresses[0]);
    let datagram = vec![0; MAX_DATAGRAM_SIZE];
    (0..driver.get_receive_buffer_size() / MAX_DATAGRAM_SIZE + 10).for_each(|_| drop(peer.send(&datagram)));
    let counters = driver.get_counters();
    // The kernel reports drops with the next datagram that it queues.
    let mut node = TestNode { flood: Some(peer), ..TestNode::default() };
    run_until(&mut driver, &mut node, |_| counters.socket_drops.load(Relaxed) > 0);
}

#[test]
fn partition_discards_both_directions() {
    let (mut driver, addresses) = bind_driver(1);
    let peer = connect_socket(addresses[0]);
    let peer_address = peer.local_addr().unwrap();
    let mut node = TestNode::default();
    for (is_partitioned, size) in [(true, 1), (false, 2)] {
        driver.get_partition_switch().set_partitioned(is_partitioned);
        peer.send(&vec![9; size]).unwrap();
        (node.deadline, node.pending) = (read_clock().time + Duration::from_millis(20), vec![(peer_address, size, 1)]);
        run_until(&mut driver, &mut node, |node| node.pending.is_empty());
    }
    assert_eq!(node.received, [(0, peer_address, vec![9; 2])]);
    assert_eq!(peer.recv(&mut [0; 8]).unwrap(), 2);
}

#[test]
fn run_returns_exit_reason() {
    let mut node = TestNode { exit_reason: Some("fenced".to_owned()), ..TestNode::default() };
    assert_eq!(bind_driver(1).0.run(&mut node, &AtomicBool::new(false)).unwrap_err().to_string(), "fenced");
}

#[test]
fn socket_that_is_bound_to_all_addresses_replies_from_the_address_of_each_request() {
    let has_ipv6 = UdpSocket::bind("[::]:0").is_ok();
    for address in ["0.0.0.0:0"].into_iter().chain(has_ipv6.then_some("[::]:0")) {
        let mut driver = Driver::bind(&[address.parse().unwrap()]).unwrap();
        let port = driver.local_addresses()[0].port();
        let clients = [2, 3, 3, 1].map(|last_octet| {
            (UdpSocket::bind("127.0.0.1:0").unwrap(), SocketAddr::from(([127, 0, 0, last_octet], port)))
        });
        clients.iter().for_each(|(client, server)| _ = client.send_to(&[0], server).unwrap());
        let mut node = TestNode { reply_socket: Some(0), ..TestNode::default() };
        run_until(&mut driver, &mut node, |node| node.received.len() == clients.len());
        (node.pending, node.deadline) = (node.received.iter().map(|request| (request.1, 100, 2)).collect(), Time(0));
        run_until(&mut driver, &mut node, |node| node.pending.is_empty());
        for (client, server) in clients {
            client.set_read_timeout(Some(TEST_TIMEOUT)).unwrap();
            assert_eq!([(); 2].map(|()| client.recv_from(&mut [0; 200]).unwrap()), [(100, server); 2], "{address}");
        }
    }
}

#[test]
fn datagram_with_priority_is_delivered_before_an_earlier_flood_without() {
    let (mut driver, addresses) = bind_driver(1);
    driver.add_low_priority_queue(0, 1).unwrap();
    assert!(Driver::bind(&addresses).is_err() && driver.local_addresses() == addresses);
    let (client, mut node) = (connect_socket(addresses[0]), TestNode::default());
    for first_byte in [[2; 50], [3; 50]].concat() {
        client.send(&[first_byte]).unwrap();
    }
    run_until(&mut driver, &mut node, |node| node.received.len() == 100);
    let received = Vec::from_iter(node.received.iter().map(|(socket, _, datagram)| (*socket, datagram[0])));
    assert_eq!(received, [[(0, 3); 50], [(0, 2); 50]].concat());
}
