//! No fetched directory outlasts a change of network, or aims more than a limited number of requests at a third party.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use blindlist_client::{ClientNode, ClientOptions};
use blindlist_protocol::{
    Delegated, Directory, NodeId, Operator, Profile, PublishedDirectories, Role, Signed, Trust, encode,
};
use blindlist_runtime::simulation::Crash;
use blindlist_runtime::{Disk, InlineExecutor, Random, SeededRandom, lock};

use crate::cluster::{Cluster, SECOND, create_spec};
use crate::mirror::{TestMirror, run_loader};

const GROUP_COUNT: usize = 3;

/// Returns a directory of operator A with only the group `group_index`.
fn create_directory(cluster: &Cluster, serial: u32, group_index: u32) -> Signed<Directory> {
    let deployment_id = cluster.deployment.directories[0].get_unverified().deployment;
    let mut directory = cluster.deployment.topologies[0].create_directory(deployment_id, serial, u64::MAX);
    directory.groups.retain(|group| group.index == group_index);
    let endpoints = [(directory.groups[0].frontends[0], vec!["wss://a.example:443".to_owned().try_into().unwrap()])];
    directory.sign_with_endpoints(endpoints.into(), &cluster.deployment.root_secrets[0])
}

/// Starts a client whose file lists A's group 0. Each operator has the directory of A with the given serial and group.
fn start_cluster(directories: [(u32, u32); 2]) -> Cluster {
    start_cluster_with_tick(30 * SECOND, directories)
}

fn start_cluster_with_tick(tick: Duration, directories: [(u32, u32); 2]) -> Cluster {
    let mut spec = create_spec(Profile::Fleet, tick.as_millis() as u32, 4, 1);
    let settings = &mut spec.settings;
    (settings.groups_per_cell, settings.control_interval_ms, settings.worker_lane_bytes) = (GROUP_COUNT, 200, 30_000);
    let mut cluster = Cluster::start(&spec, 1);
    for (operator, (serial, group_index)) in Operator::BOTH.into_iter().zip(directories) {
        let directory = create_directory(&cluster, serial, group_index);
        cluster.reload_frontends(operator, directory);
    }
    std::rc::Rc::make_mut(&mut cluster.deployment).directories[0] = create_directory(&cluster, 1, 0);
    cluster.add_clients(1);
    cluster
}

/// Changes the client's network, and returns the group of A that gets each of its requests in the next 10 s.
///
/// The frontends of `silent_operators` do not hear the client.
fn change_network(cluster: &mut Cluster, silent_operators: &[Operator]) -> Vec<usize> {
    let (host, (sender, receiver)) = (cluster.clients[0].0, std::sync::mpsc::channel());
    let frontends =
        Vec::from_iter(cluster.deployment.topologies[0].cells[0].iter_frontends().map(|(_, addresses)| addresses));
    cluster.world.set_send_observer(move |sent| {
        frontends.iter().position(|frontend| frontend.public == sent.destination).map(|index| sender.send(index / 2));
    });
    cluster.world.with_node(host, |node: &mut ClientNode, now| node.handle_network_change(now.time));
    for &operator in silent_operators {
        cluster.world.partition_both_ways(&[host], &cluster.list_hosts(operator, Role::Frontend));
    }
    cluster.world.run_for(10 * SECOND);
    receiver.try_iter().collect()
}

#[test]
fn new_links_that_reach_neither_operator_use_no_directory_of_earlier_links() {
    // A offers: one for this client alone; another under the public serial; the public one; nothing new.
    let cases = [[(u32::MAX, 1), (1, 0)], [(2, 1), (2, 2)], [(2, 2), (2, 2)], [(1, 0), (2, 2)]];
    for directories @ [(_, offered_group), _] in cases {
        let mut cluster = start_cluster(directories);
        let mut has_joined_offered_group = false;
        for _ in 0..400 {
            cluster.world.run_for(SECOND);
            has_joined_offered_group |=
                cluster.get_frontend_report(Operator::A, 2 * offered_group as usize).lease_count > 0;
        }
        assert!(has_joined_offered_group, "{directories:?}");
        let mut groups = change_network(&mut cluster, &Operator::BOTH);
        groups.dedup();
        assert_eq!(groups, [0], "{directories:?}");
    }
}

/// Returns the results of [`change_network`] for a device without and with earlier links, as run lengths.
fn compare_new_links(silent_operators: &[Operator]) -> [Vec<(usize, usize)>; 2] {
    [0, 400].map(|online_seconds| {
        let mut cluster = start_cluster([(2, 2); 2]);
        cluster.world.run_for(online_seconds * SECOND);
        let groups = change_network(&mut cluster, silent_operators);
        groups.chunk_by(PartialEq::eq).map(|run| (run[0], run.len())).collect()
    })
}

#[test]
fn new_links_are_alike_with_and_without_an_earlier_directory() {
    for silent_operators in [&[][..], &[Operator::A], &[Operator::B]] {
        for runs in compare_new_links(silent_operators) {
            assert_eq!(Vec::from_iter(runs.iter().map(|run| run.0)), [0, 2], "silent_operators={silent_operators:?}");
            // Two requests leave every 250 ms. The handshake, the status and the download each need one pair.
            assert!((6..=16).contains(&runs[0].1), "runs={runs:?}");
        }
    }
}

/// A generator that the test seeds again while a client uses it.
#[derive(Clone)]
struct SharedRandom(Arc<Mutex<SeededRandom>>);

impl Random for SharedRandom {
    fn fill_bytes(&mut self, destination: &mut [u8]) {
        lock(&self.0).fill_bytes(destination);
    }

    fn fork(&mut self) -> Box<dyn Random> {
        lock(&self.0).fork()
    }
}

/// Returns the runs of [`change_network`] for a device that draws its random values from `seed` after the change.
fn record_seeded_links(had_directory: bool, silent_operators: &[Operator], seed: u64) -> Vec<(usize, usize)> {
    let (mut cluster, random) = (start_cluster([(2, 2); 2]), SharedRandom(Arc::new(SeededRandom::new(0).into())));
    let (config, client_random) = (cluster.deployment.get_client_config(), random.clone());
    let host = cluster.world.add_host(&[([10, 2, 0, 1], 1).into()], move |context| {
        let (options, random) = (ClientOptions::default(), Box::new(client_random.clone()));
        Ok(ClientNode::new(&config, options, Arc::new(InlineExecutor), random, context.now).unwrap().0)
    });
    cluster.world.crash_host(std::mem::replace(&mut cluster.clients[0].0, host), Crash::Kill);
    cluster.world.run_for(5 * SECOND);
    cluster.world.start_host(host);
    cluster.world.set_drop_filter(move |sent, _, _| sent.host == host && !had_directory);
    cluster.world.run_for(15 * SECOND);
    cluster.world.set_drop_filter(|_, _, _| false);
    *lock(&random.0) = SeededRandom::new(seed);
    change_network(&mut cluster, silent_operators).chunk_by(PartialEq::eq).map(|run| (run[0], run.len())).collect()
}

#[test]
fn new_links_send_as_many_requests_to_each_group_with_and_without_an_earlier_directory() {
    for silent_operators in [&[][..], &[Operator::A], &[Operator::B], &Operator::BOTH] {
        for seed in 1..5 {
            let [without_earlier, with_earlier] =
                [false, true].map(|had_directory| record_seeded_links(had_directory, silent_operators, seed));
            assert_eq!(without_earlier, with_earlier, "silent_operators={silent_operators:?} seed={seed}");
        }
    }
}

#[test]
fn client_whose_file_lists_no_running_frontend_takes_only_directories_that_the_publisher_has_signed() {
    for (signer, is_used) in [(NodeId::new_publisher(0), true), (NodeId::new(Operator::A, Role::Store, 0), false)] {
        let (mut cluster, mirror) = (start_cluster([(2, 1); 2]), Arc::<TestMirror>::default());
        let (host, old_frontends) = (cluster.clients[0].0, &cluster.list_hosts(Operator::A, Role::Frontend)[..2]);
        cluster
            .world
            .partition_both_ways(&[host], &[old_frontends, &cluster.list_hosts(Operator::B, Role::Frontend)].concat());
        let directories = [create_directory(&cluster, 2, 1), cluster.deployment.directories[1].clone()];
        let published = PublishedDirectories::new(&directories, &Trust::new(&cluster.deployment.trust).unwrap());
        let contents = encode(&Delegated::sign(published, &cluster.deployment.secrets[&signer]));
        mirror.disk.save_file(PublishedDirectories::NAME, &[&contents]).unwrap();
        run_loader(&mut cluster, &mut mirror.create_loader(&["a"], 0), 3);
        assert_eq!(cluster.get_client_status(0).operator_versions[0].is_some(), is_used, "signer={signer}");
    }
}

#[test]
fn new_links_spread_over_the_groups_that_the_configured_directory_lacks() {
    let mut cluster = start_cluster([(1, 0); 2]);
    let deployment_id = cluster.deployment.directories[0].get_unverified().deployment;
    let directory = cluster.deployment.topologies[0].create_directory(deployment_id, 2, u64::MAX);
    let signed = Signed::sign(directory, &cluster.deployment.root_secrets[0]);
    Operator::BOTH.into_iter().for_each(|operator| cluster.reload_frontends(operator, signed.clone()));
    let groups: BTreeSet<_> = (0..20).map(|_| *change_network(&mut cluster, &[]).last().unwrap()).collect();
    assert_eq!(groups.len(), GROUP_COUNT);
}

#[test]
fn client_whose_file_lists_no_running_frontend_of_one_operator_learns_them_from_the_other() {
    let mut cluster = start_cluster([(2, 1); 2]);
    (0..2)
        .for_each(|index| cluster.world.crash_host(cluster.get_host(Operator::A, Role::Frontend, index), Crash::Kill));
    cluster.wait_until_ready(1, 10 * SECOND);
}

#[test]
fn drained_group_reports_no_lease_while_clients_with_an_old_file_pass_through_it() {
    let mut cluster = start_cluster([(2, 2); 2]);
    change_network(&mut cluster, &[]);
    cluster.world.with_node(cluster.clients[0].0, |node: &mut ClientNode, now| node.handle_network_change(now.time));
    for _ in 0..50 {
        cluster.world.run_for(SECOND / 10);
        assert_eq!(cluster.get_frontend_report(Operator::A, 0).lease_count, 0);
    }
    assert!(cluster.get_frontend_report(Operator::A, 4).lease_count > 0);
}

/// Lets operator A offer its group 1 with the members `member_indices` at `address`, where nothing answers.
fn offer_silent_address(cluster: &mut Cluster, serial: u32, member_indices: &[usize], address: SocketAddr) {
    let mut directory = create_directory(cluster, serial, 1).get_unverified().clone();
    for &member_index in member_indices {
        directory.groups[0].frontends[member_index] =
            SocketAddr::new(address.ip(), address.port() + member_index as u16);
    }
    let signed = directory.sign_with_endpoints(BTreeMap::new(), &cluster.deployment.root_secrets[0]);
    cluster.reload_frontends(Operator::A, signed);
}

/// Returns the client's requests to `address` in each of `period_count` periods of 64 ticks. `begin_period` gets each index.
fn count_requests(
    cluster: &mut Cluster,
    address: SocketAddr,
    period_count: u32,
    begin_period: impl Fn(&mut Cluster, u32),
) -> Vec<usize> {
    let (sender, receiver) = std::sync::mpsc::channel();
    cluster.world.set_send_observer(move |sent| _ = (sent.destination == address).then(|| sender.send(())));
    let count_period = |period_index| {
        begin_period(cluster, period_index);
        cluster.world.run_for(64 * SHORT_TICK);
        receiver.try_iter().count()
    };
    (0..period_count).map(count_period).collect()
}

const SHORT_TICK: Duration = SECOND;
const THIRD_PARTY: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(10, 99, 0, 1)), 443);

#[test]
fn offered_directories_aim_a_limited_number_of_requests_at_a_third_party() {
    for member_indices in [&[0][..], &[0, 1]] {
        let mut cluster = start_cluster_with_tick(SHORT_TICK, [(1, 0); 2]);
        // Each new serial moves the address to a new session, if the client still has a frontend that offers it.
        let counts = count_requests(&mut cluster, THIRD_PARTY, 5, |cluster, period_index| {
            offer_silent_address(cluster, 2 + period_index, member_indices, THIRD_PARTY);
        });
        assert!(counts[0] >= 60 && counts.iter().sum::<usize>() <= 128 + 5 * 4, "{counts:?}");
        assert_eq!(counts[3..], [4, 4], "member_indices={member_indices:?}");
    }
}

#[test]
fn frontend_of_an_offered_directory_is_found_after_any_absence_and_then_gets_every_request() {
    let mut cluster = start_cluster_with_tick(SHORT_TICK, [(2, 1); 2]);
    let host = cluster.clients[0].0;
    let address = cluster.deployment.topologies[0].cells[0].groups[1].members[0].public;
    let counts = count_requests(&mut cluster, address, 9, |cluster, period_index| {
        let is_cut = !(4..6).contains(&period_index);
        cluster.world.set_drop_filter(move |sent, _, _| is_cut && sent.host == host && sent.destination == address);
    });
    assert!(counts[3] == 4 && counts[4] >= 48 && counts[5..] == [64; 4], "{counts:?}");
}

#[test]
fn dead_frontend_of_the_clients_file_gets_a_join_and_then_one_request_in_every_tick() {
    let mut cluster = start_cluster_with_tick(SHORT_TICK, [(1, 0); 2]);
    cluster.world.crash_host(cluster.get_host(Operator::A, Role::Frontend, 0), Crash::Kill);
    let address = cluster.deployment.topologies[0].cells[0].groups[0].members[0].public;
    let counts = count_requests(&mut cluster, address, 5, |_, _| {});
    assert!((65..=64 + 60).contains(&counts[0]) && counts[1..] == [64; 4], "{counts:?}");
}
