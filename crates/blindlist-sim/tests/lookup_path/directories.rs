//! Which fetched directories outlast a change of network.

use blindlist_client::ClientNode;
use blindlist_protocol::{Directory, NodeId, Operator, Profile, Role, Signed};
use blindlist_runtime::simulation::Crash;
use blindlist_server::Frontend;

use crate::cluster::{Cluster, SECOND, create_spec};

const GROUP_COUNT: usize = 3;

/// Returns a directory of operator A with only the group `group_index`.
fn create_directory(cluster: &Cluster, serial: u32, group_index: u32) -> Signed<Directory> {
    let generation = cluster.deployment.directories[0].get_unverified().generation;
    let mut directory = cluster.deployment.topologies[0].create_directory(generation, serial, u64::MAX);
    directory.groups.retain(|group| group.index == group_index);
    let endpoints = [(directory.groups[0].frontends[0], vec!["wss://a.example:443".to_owned().try_into().unwrap()])];
    directory.sign_with_endpoints(endpoints.into(), &cluster.deployment.root_secrets[0])
}

/// Starts a client whose file lists A's group 0. Each operator has the directory of A with the given serial and group.
fn start_cluster(directories: [(u32, u32); 2]) -> Cluster {
    let mut spec = create_spec(Profile::Fleet, 30_000, 4, 1);
    let settings = &mut spec.settings;
    (settings.groups_per_cell, settings.control_interval_ms, settings.worker_lane_bytes) = (GROUP_COUNT, 200, 30_000);
    let mut cluster = Cluster::start(&spec, 1);
    for (operator, (serial, group_index)) in Operator::BOTH.into_iter().zip(directories) {
        let mut deployment = (*cluster.deployment).clone();
        deployment.directories[0] = create_directory(&cluster, serial, group_index);
        for (index, host) in cluster.list_hosts(operator, Role::Frontend).into_iter().enumerate() {
            let config = deployment.get_node_config(NodeId::new(operator, Role::Frontend, index));
            cluster.world.with_node(host, |frontend: &mut Frontend, now| {
                frontend.reload(&config, &deployment.secrets[&config.node], now).unwrap()
            });
        }
    }
    std::rc::Rc::make_mut(&mut cluster.deployment).directories[0] = create_directory(&cluster, 1, 0);
    cluster.add_clients(1);
    cluster
}

/// Changes the client's network, and returns the group of A that gets its first request.
fn change_network(cluster: &mut Cluster) -> usize {
    let (host, (sender, receiver)) = (cluster.clients[0].0, std::sync::mpsc::channel());
    let frontends = cluster.deployment.topologies[0].cells[0].frontends.clone();
    cluster.world.set_send_observer(move |sent| {
        frontends.iter().position(|frontend| frontend.public == sent.destination).map(|index| sender.send(index / 2));
    });
    cluster.world.with_node(host, |node: &mut ClientNode, now| node.handle_network_change(now.time));
    cluster.world.run_for(SECOND / 2);
    receiver.try_recv().unwrap()
}

#[test]
fn new_links_start_from_the_directory_that_the_other_operator_has() {
    // A offers: one for this client alone; another under the public serial; the public one; nothing new.
    let cases = [[(u32::MAX, 1), (1, 0)], [(2, 1), (2, 2)], [(2, 2), (2, 2)], [(1, 0), (2, 2)]];
    for directories @ [(_, offered_group), (_, confirmed_group)] in cases {
        let mut cluster = start_cluster(directories);
        let mut has_joined_offered_group = false;
        for _ in 0..400 {
            cluster.world.run_for(SECOND);
            has_joined_offered_group |=
                cluster.get_frontend_report(Operator::A, 2 * offered_group as usize).lease_count > 0;
        }
        assert!(has_joined_offered_group, "{directories:?}");
        assert_eq!(change_network(&mut cluster), confirmed_group as usize, "{directories:?}");
    }
}

#[test]
#[should_panic(expected = "the first request shows which directory the device has")]
fn known_issue_905_new_links_are_alike_with_and_without_a_kept_directory() {
    let [first, second] = [0, 400].map(|online_seconds| {
        let mut cluster = start_cluster([(2, 2); 2]);
        cluster.world.run_for(online_seconds * SECOND);
        change_network(&mut cluster)
    });
    assert_eq!(first, second, "the first request shows which directory the device has");
}

#[test]
fn client_whose_file_lists_no_running_frontend_of_one_operator_learns_them_from_the_other() {
    let mut cluster = start_cluster([(2, 1); 2]);
    (0..2)
        .for_each(|index| cluster.world.crash_host(cluster.get_host(Operator::A, Role::Frontend, index), Crash::Kill));
    cluster.wait_until_ready(1, 10 * SECOND);
}
