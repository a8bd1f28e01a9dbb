//! Promises about links that do not hold yet. Each test must fail with its message.

use std::net::SocketAddr;
use std::sync::mpsc;

use blindlist_protocol::{Profile, Signed};

use crate::cluster::{Cluster, SECOND, create_spec};

fn start_cluster() -> Cluster {
    let mut spec = create_spec(Profile::Fleet, 30_000, 4, 1);
    (spec.settings.control_interval_ms, spec.settings.worker_lane_bytes) = (200, 30_000);
    let mut cluster = Cluster::start(&spec, 1);
    cluster.world.run_for(5 * SECOND);
    cluster
}

/// Starts a client, and returns its sends to `destination` in each of its first four ticks.
fn count_requests(cluster: &mut Cluster, destination: SocketAddr) -> [usize; 4] {
    let (sender, receiver) = mpsc::channel();
    cluster.world.set_send_observer(move |sent| sender.send(sent.destination).unwrap());
    cluster.add_clients(1);
    [(); 4].map(|()| {
        cluster.world.run_for(30 * SECOND);
        receiver.try_iter().filter(|&address| address == destination).count()
    })
}

#[test]
#[should_panic(expected = "a join sends more requests than a later tick")]
fn known_issue_410_join_has_the_pace_of_later_ticks() {
    let mut cluster = start_cluster();
    let frontend = cluster.deployment.topologies[0].cells[0].groups[0].members[0].public;
    let counts = count_requests(&mut cluster, frontend);
    assert!(counts[3] > 0);
    assert_eq!(counts[0], counts[3], "a join sends more requests than a later tick");
}

#[test]
#[should_panic(expected = "the client keeps sending to an address that is no frontend")]
fn known_issue_412_directory_cannot_aim_clients_at_a_third_party() {
    let (mut cluster, third_party) = (start_cluster(), SocketAddr::from(([10, 99, 0, 1], 443)));
    let deployment = std::rc::Rc::make_mut(&mut cluster.deployment);
    let mut directory = deployment.directories[0].get_unverified().clone();
    directory.groups[0].frontends[0] = third_party;
    deployment.directories[0] = Signed::sign(directory, &deployment.root_secrets[0]);
    assert_eq!(
        count_requests(&mut cluster, third_party)[3],
        0,
        "the client keeps sending to an address that is no frontend"
    );
}
