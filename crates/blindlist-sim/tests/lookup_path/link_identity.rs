//! What an operator can recognize in the new links of a client that has changed its network.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use blindlist_client::ClientNode;
use blindlist_link::{FRAME_LANE_CHUNK, FRAME_LANE_REQUEST, Listener, ListenerLimits, Schedule, SessionId, Shape};
use blindlist_protocol::messages::ObjectName;
use blindlist_protocol::messages::client::{ClientLayout, SlotHeader};
use blindlist_protocol::{NodeId, Operator, Profile, Role, Signed, Trust, decode};
use blindlist_runtime::simulation::HostId;
use blindlist_runtime::{Node, Now, SocketIndex, Time, Transmit};

use crate::cluster::{Cluster, SECOND, create_spec};
use crate::start_fleet;

/// A frontend that answers a lane request with one byte of a stream whose size is unique to the client's address.
struct MarkingFrontend {
    listener: Listener,
    schedule: Schedule,
    is_marking: bool,
    unsent_chunks: Vec<(SessionId, Vec<u8>)>,
    /// The source of each lane request, and the end of its last range.
    requests: Vec<(SocketAddr, u64)>,
    /// The version numbers in lane requests and slots.
    version_numbers: BTreeSet<u64>,
    /// The source and the description of each slot and lane request.
    frames: Vec<(SocketAddr, String)>,
}

fn get_marker(address: SocketAddr) -> u64 {
    let SocketAddr::V4(address) = address else { panic!("simulated addresses are IPv4") };
    100 + u64::from(address.ip().octets()[3])
}

impl Node for MarkingFrontend {
    fn handle_datagram(&mut self, now: Now, _: SocketIndex, source: SocketAddr, datagram: &mut [u8]) {
        let Some((session, frames)) = self.listener.handle_datagram(now, source, datagram) else { return };
        let read_integer = |bytes: &[u8]| bytes.iter().rev().fold(0, |value, &byte| value << 8 | u64::from(byte));
        for (kind, body) in frames {
            let slot_number = (kind == SlotHeader::KIND).then(|| read_integer(&body[6..14]));
            self.version_numbers.extend(slot_number);
            self.frames.extend(slot_number.map(|number| (source, format!("Slot({number})"))));
            if kind != FRAME_LANE_REQUEST {
                continue;
            }
            let (name, ranges) = body[1..].split_at(body[0].into());
            let Ok(object @ (ObjectName::Manifest(number) | ObjectName::FilterUpdate(number))) = decode(name) else {
                continue;
            };
            self.frames.push((source, format!("{object:?}")));
            self.version_numbers.insert(number);
            let ends = ranges.chunks(8).map(|range| read_integer(&range[..5]) + read_integer(&range[5..]));
            self.requests.push((source, ends.max().unwrap()));
            let (name_hash, stream_size) = (blake3::hash(name), blindlist_protocol::encode(&get_marker(source)));
            let chunk = [&name_hash.as_bytes()[..4], &[0; 2], &stream_size, &vec![0; stream_size.len() + 1]].concat();
            self.unsent_chunks.extend(self.is_marking.then_some((session, chunk)));
        }
    }

    fn handle_timeout(&mut self, now: Now, output: &mut dyn Transmit) {
        self.schedule.poll_tick(now.time);
        for (session, chunk) in self.unsent_chunks.drain(..) {
            let shape = Shape { datagram_size: 1079, datagram_count: 2 };
            self.listener.send_tick(now, session, shape, output, |writer| {
                writer.push_bytes(FRAME_LANE_CHUNK, &chunk);
            });
        }
        self.listener.send_handshake_replies(now, output);
    }

    fn get_next_deadline(&self) -> Time {
        self.schedule.get_next_deadline()
    }
}

/// Starts a [`MarkingFrontend`] that replaces the first frontend of `operator` for clients that are added later.
fn replace_frontend(cluster: &mut Cluster, operator: Operator, is_marking: bool) -> HostId {
    let address = SocketAddr::from(([10, 7, 0, 1], 1));
    let deployment = Rc::make_mut(&mut cluster.deployment);
    let mut directory = deployment.directories[operator.index()].get_unverified().clone();
    directory.groups[0].frontends[0] = address;
    deployment.directories[operator.index()] = Signed::sign(directory, &deployment.root_secrets[operator.index()]);
    let secret = deployment.secrets[&NodeId::new(operator, Role::Frontend, 0)].clone();
    let prologue = Trust::new(&deployment.trust).unwrap().get_prologue();
    let frontend = cluster.world.add_host(&[address], move |context| {
        let limits = ListenerLimits::new(100, 100, 30 * SECOND);
        Ok(MarkingFrontend {
            listener: Listener::new(secret.create_identity(), &prologue, context.random, 0, limits),
            schedule: Schedule::new(context.now.time, SECOND / 10),
            is_marking,
            unsent_chunks: Vec::new(),
            requests: Vec::new(),
            version_numbers: BTreeSet::new(),
            frames: Vec::new(),
        })
    });
    cluster.world.start_host(frontend);
    frontend
}

#[test]
fn lane_requests_on_a_new_network_carry_no_marker_from_the_previous_one() {
    let mut cluster = start_fleet(1, 41);
    cluster.world.crash_host(cluster.clients[0].0, blindlist_runtime::simulation::Crash::Kill);
    cluster.world.run_for(130 * SECOND);
    let frontend = replace_frontend(&mut cluster, Operator::A, true);
    cluster.add_clients(3);
    (1..=3).for_each(|index| cluster.install_snapshot(index));
    cluster.world.run_for(60 * SECOND);

    // Each device sleeps for an hour, during which eleven versions are saved, and wakes on another network.
    let hosts = [1, 2, 3].map(|index| cluster.clients[index].0);
    hosts.iter().for_each(|&host| cluster.world.suspend_host(host));
    for _ in 0..11 {
        cluster.publish_version();
        cluster.world.run_for(330 * SECOND);
    }
    cluster.world.with_node(frontend, |node: &mut MarkingFrontend, _| {
        (node.is_marking, node.requests, node.version_numbers) = Default::default()
    });
    let new_addresses = [1, 2, 3].map(|index| SocketAddr::from(([10, 9, 0, index], 2)));
    for (host, address) in hosts.into_iter().zip(new_addresses) {
        cluster.world.rebind_socket(host, 0, address);
        cluster.world.resume_host(host);
        cluster.world.with_node(host, |node: &mut ClientNode, now| node.handle_network_change(now.time));
    }
    // The operator lists no version, so that the devices learn no new one.
    cluster.world.suspend_host(cluster.get_host(Operator::A, Role::Frontend, 1));
    cluster.world.run_for(120 * SECOND);
    let MarkingFrontend { requests, version_numbers, .. } = cluster.world.get_node(frontend).unwrap();
    assert_eq!(*version_numbers, BTreeSet::from([12]), "only the newest version may be named");
    let first_ends = new_addresses.map(|address| requests.iter().find(|request| request.0 == address).unwrap().1);
    // A new download asks each frontend in turn for the next `JOIN_LANE_BYTES`.
    assert_eq!(
        first_ends.map(|end| end % ClientLayout::JOIN_LANE_BYTES as u64),
        [0; 3],
        "the markers were {:?}",
        new_addresses.map(get_marker)
    );
}

#[test]
fn new_links_are_alike_with_and_without_a_version_that_was_listed_to_one_device() {
    // A's first frontend alone has version 2, and lists it on the new links after `delay`.
    for delay in [Duration::ZERO, 50 * SECOND] {
        let mut spec = create_spec(Profile::Fleet, 30_000, 8, 1);
        (spec.settings.control_interval_ms, spec.settings.worker_lane_bytes) = (200, 30_000);
        let mut cluster = Cluster::start(&spec, 42);
        // Both operators get the same requests, so one of B can record them.
        let frontend = replace_frontend(&mut cluster, Operator::B, false);
        cluster.add_clients(2);
        (0..2).for_each(|index| cluster.install_snapshot(index));
        cluster.world.run_for(60 * SECOND);
        let (hosts, members) =
            ([0, 1].map(|index| cluster.clients[index].0), cluster.list_hosts(Operator::A, Role::Frontend));
        let set_uninformed_hosts = |cluster: &mut Cluster, hosts: &[HostId]| {
            cluster.world.heal_partitions();
            cluster.world.partition_both_ways(&members[1..], &cluster.list_hosts(Operator::A, Role::Store));
            cluster.world.partition_both_ways(hosts, &members[..1]);
        };
        set_uninformed_hosts(&mut cluster, &hosts[1..]);
        cluster.publish_version();
        cluster.world.run_for(120 * SECOND);
        assert_eq!([0, 1].map(|index| cluster.get_client_status(index).version), [Some(2), Some(1)]);

        set_uninformed_hosts(&mut cluster, &hosts);
        let new_addresses = [1, 2].map(|index| SocketAddr::from(([10, 9, 0, index], 2)));
        for (host, address) in hosts.into_iter().zip(new_addresses) {
            cluster.world.rebind_socket(host, 0, address);
            cluster.world.with_node(host, |node: &mut ClientNode, now| node.handle_network_change(now.time));
        }
        cluster.world.run_for(delay);
        set_uninformed_hosts(&mut cluster, &[]);
        cluster.world.run_for(170 * SECOND);
        let MarkingFrontend { frames, .. } = cluster.world.get_node(frontend).unwrap();
        let [marked, other] = new_addresses.map(|address| {
            let mut frames = Vec::from_iter(frames.iter().filter(|frame| frame.0 == address).map(|frame| &frame.1));
            frames.dedup();
            frames
        });
        assert_eq!(marked, other, "delay={delay:?}");
        assert!(marked.iter().any(|frame| *frame == "Slot(2)"), "frames={marked:?}");
    }
}

#[test]
fn new_links_are_alike_and_update_the_prefilter_however_many_listed_versions_it_lacks() {
    let mut spec = create_spec(Profile::Fleet, 30_000, 8, 1);
    (spec.settings.control_interval_ms, spec.settings.worker_lane_bytes) = (200, 30_000);
    let mut cluster = Cluster::start(&spec, 43);
    let frontend = replace_frontend(&mut cluster, Operator::B, false);
    cluster.add_clients(3);
    (0..3).for_each(|index| cluster.install_snapshot(index));
    cluster.world.run_for(60 * SECOND);
    let hosts = [0, 1, 2].map(|index| cluster.clients[index].0);
    for &host in &hosts[..2] {
        cluster.world.suspend_host(host);
        cluster.publish_version();
        cluster.world.run_for(120 * SECOND);
    }
    let get_filter_numbers = |cluster: &Cluster| [0, 1, 2].map(|index| cluster.get_client_status(index).filter_version);
    assert_eq!(get_filter_numbers(&cluster), [1, 2, 3].map(Some));

    let new_addresses = [1, 2, 3].map(|index| SocketAddr::from(([10, 9, 0, index], 2)));
    hosts[..2].iter().for_each(|&host| cluster.world.resume_host(host));
    for (host, address) in hosts.into_iter().zip(new_addresses) {
        cluster.world.rebind_socket(host, 0, address);
        cluster.world.with_node(host, |node: &mut ClientNode, now| node.handle_network_change(now.time));
    }
    cluster.world.run_for(100 * SECOND);
    assert_eq!(get_filter_numbers(&cluster), [Some(3); 3]);
    let MarkingFrontend { frames, .. } = cluster.world.get_node(frontend).unwrap();
    let [oldest, older, newest] = new_addresses.map(|address| {
        let mut frames = Vec::from_iter(frames.iter().filter(|frame| frame.0 == address).map(|frame| &frame.1));
        frames.dedup();
        frames
    });
    assert_eq!([&oldest, &older], [&newest; 2]);
}
