//! What a restarted frontend sends to the clients of its previous start.

use std::sync::mpsc;
use std::time::Duration;

use blindlist_protocol::{Operator, Profile, Role};
use blindlist_runtime::simulation::Crash;

use crate::cluster::{Cluster, SECOND, create_spec};

/// Restarts a frontend halfway between two requests, and compares its datagrams before each of the following requests.
fn assert_constant_responses(tick_ms: u32) {
    let mut spec = create_spec(Profile::Fleet, tick_ms, 1, 1);
    (spec.settings.control_interval_ms, spec.settings.worker_lane_bytes) = (200, 30_000);
    let (mut cluster, tick) = (Cluster::start(&spec, 1), Duration::from_millis(tick_ms.into()));
    cluster.add_clients(1);
    cluster.install_snapshot(0);
    cluster.world.run_for(10 * SECOND + 2 * tick);
    let (client, frontend) = (cluster.clients[0].0, cluster.get_host(Operator::A, Role::Frontend, 0));
    let address = cluster.deployment.topologies[0].cells[0].frontends[0].public;
    let ((request_sender, requests), (response_sender, responses)) = (mpsc::channel(), mpsc::channel());
    cluster.world.set_send_observer(move |sent| {
        if sent.source == address {
            sent.bytes.chunks(sent.datagram_size).for_each(|datagram| response_sender.send(datagram.len()).unwrap());
        } else if sent.host == client && sent.destination == address {
            request_sender.send(()).unwrap();
        }
    });
    while requests.try_recv().is_err() {
        cluster.world.run_for(tick / 100);
    }
    cluster.world.run_for(tick / 2);
    responses.try_iter().for_each(drop);
    let record_tick = |cluster: &mut Cluster| {
        cluster.world.run_for(tick);
        Vec::from_iter(responses.try_iter())
    };
    let expected = record_tick(&mut cluster);
    assert!(!expected.is_empty());
    cluster.world.restart_host(frontend, Crash::Kill);
    for tick_index in 0..10 {
        assert_eq!(record_tick(&mut cluster), expected, "the responses differ at tick_index={tick_index}");
    }
    assert_eq!(cluster.get_frontend_report(Operator::A, 0).lease_count, 1);
}

#[test]
fn restarted_frontend_sends_the_same_datagrams_in_every_long_tick() {
    assert_constant_responses(30_000);
}

#[test]
#[should_panic(expected = "the responses differ")]
fn known_issue_409_restarted_frontend_sends_the_same_datagrams_in_every_short_tick() {
    assert_constant_responses(1000);
}
