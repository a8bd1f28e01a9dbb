//! New links after a wake or a change of network, and joining on a network that is not ready.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use blindlist_client::{ClientNode, ClientOptions};
use blindlist_protocol::{Operator, Profile, Role, Signed};
use blindlist_runtime::simulation::NetworkConditions;
use blindlist_runtime::{InlineExecutor, Node, Now, SeededRandom, SocketIndex, Time, Transmit};

use crate::cluster::{Cluster, SECOND, create_spec};
use crate::start_fleet;

#[derive(Default)]
struct Capture(Vec<Vec<u8>>);

impl Transmit for Capture {
    fn allocate_datagrams(&mut self, _: SocketIndex, _: SocketAddr, size: usize, count: usize) -> &mut [u8] {
        self.0.push(vec![0; size * count]);
        self.0.last_mut().unwrap()
    }
}

/// Runs `node` for 5 s from `start`, and returns every 4 bytes of its hellos that are not constant padding.
fn capture_hello_fields(node: &mut ClientNode, start: Time) -> BTreeSet<Vec<u8>> {
    let mut capture = Capture::default();
    while node.get_next_deadline() < start + 5 * SECOND {
        node.handle_timeout(Now { time: node.get_next_deadline().max(start), unix_seconds: 0 }, &mut capture);
    }
    assert!(capture.0.len() > 8, "the client sent {} datagrams", capture.0.len());
    let fields = capture.0.iter().flat_map(|datagram| datagram.windows(4));
    fields.filter(|field| field.iter().filter(|&&byte| byte == 0).count() < 2).map(<[u8]>::to_vec).collect()
}

#[test]
fn hellos_after_a_suspend_or_a_network_change_share_no_field_with_earlier_ones() {
    let cluster = Cluster::start(&create_spec(Profile::Fleet, 30_000, 1, 1), 13);
    let (config, random) = (cluster.deployment.get_client_config(), Box::new(SeededRandom::new(1)));
    let (mut node, _) =
        ClientNode::new(&config, ClientOptions::default(), Arc::new(InlineExecutor), random, Now::default()).unwrap();
    let (week, first) = (Time(0) + Duration::from_secs(7 * 86_400), capture_hello_fields(&mut node, Time(0)));
    let after_suspend = capture_hello_fields(&mut node, week);
    node.handle_network_change(week + 5 * SECOND);
    let after_change = capture_hello_fields(&mut node, week + 5 * SECOND);
    assert!(first.is_disjoint(&after_suspend) && after_suspend.is_disjoint(&after_change));
}

#[test]
fn network_change_costs_a_new_lease_and_seconds_rather_than_a_tick() {
    for seed in 0..8 {
        let mut spec = create_spec(Profile::Fleet, 30_000, 4, 1);
        (spec.settings.control_interval_ms, spec.settings.worker_lane_bytes) = (200, 30_000);
        let mut cluster = Cluster::start(&spec, seed);
        cluster.add_clients(1);
        cluster.install_snapshot(0);
        cluster.world.run_for(40 * SECOND + SECOND * seed as u32 * 3);
        let (host, lease_count) = (cluster.clients[0].0, count_leases(&mut cluster));
        cluster.world.rebind_socket(host, 0, ([10, 9, 0, 1], 2).into());
        cluster.world.with_node(host, |node: &mut ClientNode, now| node.handle_network_change(now.time));
        cluster.submit_check(0, 25);
        cluster.submit_check(0, 5);
        let immediate = cluster.collect_results(Duration::ZERO);
        assert_eq!((immediate.answer_count, immediate.suspected_count), (1, 1), "seed={seed}");
        let start = cluster.world.get_time();
        cluster.world.run_for(SECOND / 10);
        assert!(!cluster.get_client_status(0).is_connected, "seed={seed}");
        cluster.wait_until_ready(1, 2 * SECOND);
        let admission_time = cluster.world.get_time() - start;
        while cluster.collect_results(SECOND / 10).answer_count == 0 {
            assert!(cluster.world.get_time() - start < 4 * SECOND, "seed={seed}: no record after 4 s");
        }
        println!("seed={seed}: admitted after {admission_time:?}, record after {:?}", cluster.world.get_time() - start);
        assert_eq!(count_leases(&mut cluster), 2 * lease_count, "seed={seed}: the client presented its old ticket");
    }
}

#[test]
fn first_request_from_a_new_address_at_a_nat_starts_new_links() {
    let mut cluster = start_fleet(4, 2);
    cluster.world.run_for(40 * SECOND);
    for round in 0..4 {
        cluster.world.rebind_socket(cluster.clients[0].0, 0, ([10, 9, 0, round], 2).into());
        let on_time_count = cluster.get_client_status(0).slots.on_time;
        cluster.world.run_for(34 * SECOND);
        assert!(cluster.get_client_status(0).slots.on_time > on_time_count, "round={round}");
        cluster.world.run_for(131 * SECOND);
    }
}

/// The first member's handshake reply shows the new address before the second member's copy is due.
#[test]
fn new_address_at_a_nat_cuts_no_request_short() {
    let mut cluster = start_fleet(4, 2);
    cluster.world.run_for(40 * SECOND);
    let (host, (sender, receiver)) = (cluster.clients[0].0, std::sync::mpsc::channel());
    cluster.world.set_send_observer(move |sent| {
        if sent.host == host {
            sender.send(sent.destination).unwrap();
        }
    });
    for round in 0..4 {
        cluster.world.rebind_socket(host, 0, ([10, 9, 0, round], 2).into());
        cluster.world.run_for(165 * SECOND);
    }
    let destinations = Vec::from_iter(receiver.try_iter());
    assert!(destinations.len() > 4 * 30, "the client sent {} datagrams", destinations.len());
    for (index, request) in destinations.chunks_exact(4).enumerate() {
        assert_eq!(BTreeSet::from_iter(request).len(), 4, "request {index} went to {request:?}");
    }
}

/// A constant difference would leave only the wake-up latencies, which show whether the CPU is busy.
#[test]
fn difference_between_any_two_requests_of_a_tick_is_random() {
    let mut cluster = start_fleet(1, 3);
    cluster.world.run_for(40 * SECOND);
    let (host, (sender, receiver)) = (cluster.clients[0].0, std::sync::mpsc::channel());
    cluster.world.set_send_observer(move |sent| {
        if sent.host == host {
            sender.send((sent.destination, sent.time.0 as i64)).unwrap();
        }
    });
    cluster.world.run_for(600 * SECOND);
    let mut sends = Vec::from_iter(receiver.try_iter());
    sends.chunks_mut(4).for_each(<[_]>::sort);
    for (first, second) in [(0, 1), (0, 2), (0, 3), (1, 2), (1, 3), (2, 3)] {
        let differences = BTreeSet::from_iter(sends.chunks(4).map(|tick| tick[second].1 - tick[first].1));
        let range_ms = (differences.last().unwrap() - differences.first().unwrap()) / 1_000_000;
        assert!(differences.len() == 20 && range_ms >= 15, "frontends {first} and {second}: {differences:?}");
    }
}

fn count_leases(cluster: &mut Cluster) -> usize {
    let frontends = cluster.deployment.secrets.keys().filter(|node| node.role == Role::Frontend);
    let indices = 0..frontends.count() / 2;
    indices.map(|index| cluster.get_frontend_report(Operator::A, index).lease_count).sum()
}

#[test]
fn client_without_a_network_backs_off_to_its_tick_and_joins_soon_after_a_short_outage() {
    for (outage_seconds, max_wait_seconds) in [(20, 4), (60, 9), (600, 32)] {
        let mut cluster = start_fleet(1, 15);
        cluster.world.crash_host(cluster.clients[0].0, blindlist_runtime::simulation::Crash::Kill);
        cluster.world.run_for(100 * SECOND);
        cluster.add_clients(1);
        let (host, send_times) = (cluster.clients[1].0, Rc::new(RefCell::new(Vec::new())));
        let observed_times = Rc::clone(&send_times);
        cluster.world.set_send_observer(move |sent| {
            observed_times.borrow_mut().extend((sent.host == host).then_some(sent.time))
        });
        cluster
            .world
            .set_host_conditions(host, NetworkConditions { loss_probability: 1.0, ..NetworkConditions::default() });
        cluster.world.run_for(outage_seconds * SECOND);
        let end = cluster.world.get_time();
        // A request goes to four frontends.
        let count_requests =
            |age: u32| send_times.borrow().iter().filter(|&&time| end - time <= age * SECOND).count() / 4;
        // The client keeps the join pace for 5 s, and then slows down.
        let [first_count, second_count] =
            [0, 5].map(|start| count_requests(outage_seconds - start) - count_requests(outage_seconds - start - 5));
        assert!(
            (19..=21).contains(&first_count) && second_count <= 12,
            "{first_count} and {second_count} requests in 5 s"
        );
        assert!(count_requests(600) <= 100, "{} requests in {outage_seconds} s", count_requests(600));
        assert!(outage_seconds < 600 || count_requests(300) == 10, "{} requests in 10 ticks", count_requests(300));
        cluster.world.set_host_conditions(host, NetworkConditions::default());
        cluster.wait_until_ready(1, max_wait_seconds * SECOND);
        println!("outage of {outage_seconds} s: ready after {:?}", cluster.world.get_time() - end);
        cluster.world.run_for(3 * SECOND);
        assert_eq!(cluster.get_client_status(1).slots.on_time, 1, "outage_seconds={outage_seconds}");
    }
}

#[test]
fn client_with_expired_directories_fetches_the_current_ones() {
    let mut spec = create_spec(Profile::Small, 200, 1, 8);
    spec.cell_count = 2;
    let mut cluster = Cluster::start(&spec, 21);
    let deployment = Rc::make_mut(&mut cluster.deployment);
    for (signed, root) in deployment.directories.iter_mut().zip(&deployment.root_secrets) {
        let mut directory = signed.get_unverified().clone();
        (directory.serial, directory.not_after) = (directory.serial - 1, 1);
        directory.groups.truncate(1);
        *signed = Signed::sign(directory, root);
    }
    // Only the current directory lists a group with room for the second client.
    cluster.add_clients(2);
    cluster.wait_until_ready(2, 20 * SECOND);
}
