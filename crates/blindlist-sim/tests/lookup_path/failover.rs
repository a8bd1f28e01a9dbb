//! When a client leaves its frontend group, and what it sends meanwhile.

use std::sync::mpsc::Receiver;
use std::time::Duration;

use blindlist_client::{ClientNode, Protection, ProtectionCause};
use blindlist_protocol::messages::client::Intent;
use blindlist_protocol::{Operator, Profile, Role, Signed};
use blindlist_runtime::Time;
use blindlist_runtime::simulation::{Crash, HostId};
use blindlist_server::Frontend;

use crate::cluster::{Cluster, SECOND, create_paired_fleet_spec, create_spec, remove_optional_prefilter};
use crate::scripted_client::{reconnect_scripted_client, start_scripted_client};
use crate::{TICK, start_fleet, start_reference};

/// Returns a cluster whose one client has another group to move to, and the index of its group's first frontend at A.
fn start_with_spare_cell(seed: u64) -> (Cluster, usize) {
    let mut spec = create_spec(Profile::Reference, 200, 1, 8);
    spec.cell_count = 2;
    let mut cluster = Cluster::start(&spec, seed);
    cluster.add_clients(1);
    cluster.wait_until_ready(1, 5 * SECOND);
    let frontend_index = if cluster.get_frontend_report(Operator::A, 0).lease_count == 1 { 0 } else { 2 };
    (cluster, frontend_index)
}

/// Gives operator A's four frontends a directory without the group `old_group`.
fn remove_group(cluster: &mut Cluster, old_group: usize) {
    let mut directory = cluster.deployment.directories[0].get_unverified().clone();
    directory.serial += 1;
    directory.groups.remove(old_group);
    for index in 0..4 {
        let mut config =
            cluster.deployment.get_node_config(blindlist_protocol::NodeId::new(Operator::A, Role::Frontend, index));
        config.directory = Some(Signed::sign(directory.clone(), &cluster.deployment.root_secrets[0]));
        let host = cluster.get_host(Operator::A, Role::Frontend, index);
        cluster.world.with_node(host, |frontend: &mut Frontend, now| {
            frontend.reload(&config, &cluster.deployment.secrets[&config.node], now).unwrap()
        });
    }
}

/// Like [`start_with_spare_cell`], in profile `fleet` with its 30 s tick.
fn start_fleet_with_spare_cell(seed: u64) -> (Cluster, usize) {
    let mut spec = create_spec(Profile::Fleet, 30_000, 1, 1);
    (spec.cell_count, spec.settings.control_interval_ms, spec.settings.worker_lane_bytes) = (2, 200, 30_000);
    let mut cluster = Cluster::start(&spec, seed);
    cluster.add_clients(1);
    cluster.install_snapshot(0);
    cluster.world.run_for(65 * SECOND);
    let frontend_index = if cluster.get_frontend_report(Operator::A, 0).lease_count == 1 { 0 } else { 2 };
    (cluster, frontend_index)
}

#[test]
fn draining_a_group_refuses_no_check_at_a_long_tick() {
    let (mut cluster, frontend_index) = start_fleet_with_spare_cell(7);
    remove_group(&mut cluster, frontend_index / 2);
    for host_number in 0..8 {
        cluster.submit_check(0, host_number);
        cluster.world.run_for(30 * SECOND);
    }
    let results = cluster.collect_results(120 * SECOND);
    assert_eq!((results.answer_count, results.refusals), (8, Vec::new()));
    assert_eq!(cluster.get_frontend_report(Operator::A, 2 - frontend_index).lease_count, 1);
}

/// Cuts the members of operator A's group from `frontend_index` off from its nodes of `role`.
fn isolate_group(cluster: &mut Cluster, frontend_index: usize, role: Role) {
    let members = &cluster.list_hosts(Operator::A, Role::Frontend)[frontend_index..][..2];
    cluster.world.partition_both_ways(members, &cluster.list_hosts(Operator::A, role));
}

#[test]
fn client_leaves_a_group_that_is_cut_off_from_its_workers_or_stores() {
    for (role, tick_count) in [(Role::Worker, 12), (Role::Store, 33)] {
        let (mut cluster, frontend_index) = start_fleet_with_spare_cell(9);
        isolate_group(&mut cluster, frontend_index, role);
        cluster.world.run_for(tick_count * 30 * SECOND);
        cluster.submit_check(0, 3);
        assert_eq!(cluster.collect_results(35 * SECOND).answer_count, 1, "{role}");
        assert_eq!(cluster.get_frontend_report(Operator::A, 2 - frontend_index).lease_count, 1);
    }
}

/// Returns a cluster whose client has new links to a group whose whole cell lacks the client's version.
fn join_lagging_group() -> (Cluster, usize) {
    let (mut cluster, frontend_index) = start_fleet_with_spare_cell(9);
    let (host, lagging_index) = (cluster.clients[0].0, 2 - frontend_index);
    isolate_group(&mut cluster, lagging_index, Role::Store);
    let [workers, stores] = [Role::Worker, Role::Store].map(|role| cluster.list_hosts(Operator::A, role));
    cluster.world.partition_both_ways(&workers[lagging_index / 2 * workers.len() / 2..][..workers.len() / 2], &stores);
    cluster.publish_version();
    cluster.world.run_for(90 * SECOND);
    let has_joined = (0..20).any(|_| {
        cluster.world.with_node(host, |node: &mut ClientNode, now| node.handle_network_change(now.time));
        cluster.world.run_for(3 * SECOND);
        cluster.get_frontend_report(Operator::A, lagging_index).lease_count > 0
    });
    assert!(has_joined);
    (cluster, lagging_index)
}

#[test]
fn new_links_pass_over_a_group_that_has_lost_its_stores_and_lacks_the_clients_version() {
    let (mut cluster, frontend_index) = start_fleet_with_spare_cell(9);
    let (host, lagging_index) = (cluster.clients[0].0, 2 - frontend_index);
    isolate_group(&mut cluster, lagging_index, Role::Store);
    cluster.world.run_for(5 * SECOND);
    cluster.publish_version();
    cluster.world.run_for(90 * SECOND);
    for _ in 0..5 {
        cluster.world.with_node(host, |node: &mut ClientNode, now| node.handle_network_change(now.time));
        cluster.submit_check(0, 25);
        let results = cluster.collect_results(10 * SECOND);
        assert_eq!((results.answer_count, results.newest_version), (1, 2), "{results:?}");
        // The previous lease ends, since the group has only three.
        cluster.world.run_for(65 * SECOND);
    }
    let report = cluster.get_frontend_report(Operator::A, lagging_index);
    assert!(report.client_links.handshakes_completed > 0 && report.lease_count == 0, "{report:?}");
}

#[test]
fn new_links_that_lack_the_clients_version_carry_only_dummies_and_are_degraded() {
    let (mut cluster, lagging_index) = join_lagging_group();
    let other_members = &cluster.list_hosts(Operator::A, Role::Frontend)[2 - lagging_index..][..2];
    cluster.world.partition_both_ways(&[cluster.clients[0].0], other_members);
    let verified_count = cluster.get_client_status(0).slots.on_time;
    cluster.submit_check(0, 3);
    assert_eq!(cluster.collect_results(95 * SECOND).answer_count, 0);
    let status = cluster.get_client_status(0);
    assert!(status.slots.on_time >= verified_count + 3, "the requests have no slots");
    assert_eq!(status.protection, Protection::Degraded(ProtectionCause::LookupsFailing));
}

#[test]
fn client_leaves_a_cell_that_lacks_its_version() {
    let (mut cluster, _) = join_lagging_group();
    cluster.world.run_for(60 * SECOND);
    cluster.submit_check(0, 3);
    assert_eq!(cluster.collect_results(270 * SECOND).answer_count, 1, "the client stays in the group");
    let slots = cluster.get_client_status(0).slots;
    assert_eq!(slots.late + slots.refused + slots.invalid, 0, "{slots:?}");
}

#[test]
fn client_loses_no_slot_while_the_validity_of_its_version_runs_out() {
    let (mut cluster, _) = start_fleet_with_spare_cell(9);
    [0, 2].into_iter().for_each(|index| isolate_group(&mut cluster, index, Role::Store));
    for tick_index in 0..18 {
        assert_eq!(crate::outage::count_unserved_clients(&mut cluster, 30 * SECOND), 0, "tick_index={tick_index}");
    }
}

#[test]
fn client_stays_in_a_group_while_one_member_serves() {
    let (mut cluster, frontend_index) = start_with_spare_cell(16);
    let member = cluster.get_host(Operator::A, Role::Frontend, frontend_index);
    cluster.world.partition_both_ways(&[member], &cluster.list_hosts(Operator::A, Role::Worker));
    cluster.run_checks(25, SECOND);
    assert_eq!(cluster.collect_results(SECOND).answer_count, 25);
    assert_eq!(cluster.get_frontend_report(Operator::A, 2 - frontend_index).client_links.handshakes_completed, 0);
}

#[test]
fn moves_in_an_outage_of_the_whole_operator_slow_down_and_keep_the_requests_constant() {
    const TICK: Duration = Duration::from_secs(1);
    let record_requests = |checks_per_second: u64| {
        let mut spec = create_spec(Profile::Fleet, 1000, 1, 1);
        spec.cell_count = 2;
        let mut cluster = Cluster::start(&spec, 17);
        cluster.add_clients(1);
        cluster.install_snapshot(0);
        cluster.world.run_for(10 * SECOND);
        let (client, (sender, receiver)) = (cluster.clients[0].0, std::sync::mpsc::channel());
        cluster.world.set_send_observer(move |sent| {
            if sent.host == client {
                sender.send((sent.time, sent.destination, sent.bytes.len())).unwrap();
            }
        });
        [0, 2].into_iter().for_each(|index| isolate_group(&mut cluster, index, Role::Worker));
        for _ in 0..150 {
            (0..checks_per_second).for_each(|host_number| cluster.submit_check(0, host_number));
            cluster.world.run_for(SECOND);
        }
        // The timeouts are 10 to 20 s, 20 to 40 s, 40 to 80 s and 80 to 160 s.
        let reports = [0, 2].map(|index| cluster.get_frontend_report(Operator::A, index));
        let move_count = reports.iter().map(|report| report.client_links.handshakes_completed).sum::<u64>() - 1;
        assert!((2..=3).contains(&move_count), "move_count={move_count}");
        Vec::from_iter(receiver.try_iter())
    };
    let requests = record_requests(0);
    assert!(requests == record_requests(20));
    for [previous, _, _, _, next] in requests.array_windows() {
        assert!(previous.2 == next.2 && (next.0 - previous.0).abs_diff(TICK) < TICK / 20, "{previous:?} {next:?}");
    }
}

#[test]
fn client_recovers_although_the_first_request_of_each_session_is_dropped() {
    const TICK: Duration = Duration::from_secs(30);
    for mut cluster in [start_fleet(1, 5), start_fleet_with_spare_cell(5).0] {
        let (client, outage_end) = (cluster.clients[0].0, cluster.world.get_time() + 11 * TICK);
        let mut new_sessions = std::collections::BTreeSet::new();
        cluster.world.set_drop_filter(move |sent, receiver, _| {
            let is_unsealed = blindlist_link::is_unsealed(sent.bytes);
            if receiver == client && is_unsealed {
                new_sessions.insert(sent.host);
            }
            sent.host == client && !is_unsealed && (new_sessions.remove(&receiver) || sent.time < outage_end)
        });
        cluster.world.run_for(17 * TICK);
        assert_eq!(crate::outage::count_unserved_clients(&mut cluster, TICK), 0);
    }
}

#[test]
fn client_leaves_a_group_that_a_new_directory_omits() {
    let (mut cluster, frontend_index) = start_with_spare_cell(7);
    let old_group = frontend_index / 2;
    remove_group(&mut cluster, old_group);
    cluster.run_checks(10, TICK);
    assert_eq!(cluster.collect_results(SECOND).answer_count, 10);
    assert_eq!(cluster.get_frontend_report(Operator::A, 2 * (1 - old_group)).lease_count, 1);
    // The client has moved without a release, so any further request would renew its previous lease.
    let link_profile = cluster.deployment.trust.generation.get_unverified().create_link_profile();
    cluster.world.run_for(link_profile.get_lease_timeout());
    let lease_counts =
        [old_group, 1 - old_group].map(|group| cluster.get_frontend_report(Operator::A, 2 * group).lease_count);
    assert_eq!(lease_counts, [0, 1]);
}

#[test]
fn clients_of_a_dead_frontend_move_without_a_refusal() {
    let mut cluster = start_fleet(8, 9);
    cluster.world.run_for(31 * SECOND);
    assert_ne!(cluster.get_frontend_report(Operator::A, 0).lease_count, 0);
    cluster.world.crash_host(cluster.get_host(Operator::A, Role::Frontend, 0), Crash::Kill);
    (0..8).for_each(|index| cluster.submit_check(index, 3));
    assert_eq!(cluster.collect_results(92 * SECOND).answer_count, 8);
    assert_eq!(cluster.get_frontend_report(Operator::A, 1).lease_count, 8);
}

#[test]
fn frontend_that_is_not_heard_sends_nothing_extra_to_its_reconnecting_client() {
    for (mut cluster, tick) in [(start_reference(1, 13), TICK), (start_fleet(1, 13), 30 * SECOND)] {
        cluster.world.run_for(2 * tick);
        let frontend_index =
            (0..2).find(|&index| cluster.get_frontend_report(Operator::A, index).lease_count == 1).unwrap();
        let (frontend, client) = (cluster.get_host(Operator::A, Role::Frontend, frontend_index), cluster.clients[0].0);
        let responses = observe_responses(&mut cluster, frontend);
        cluster.world.partition_one_way(&[frontend], &[client]);
        cluster.world.run_for((3 * SECOND).max(2 * tick));
        assert!(!cluster.get_client_status(0).is_connected);
        cluster.world.heal_partitions();
        cluster.wait_until_ready(1, SECOND + 4 * tick);
        let shapes: std::collections::BTreeSet<_> =
            responses.try_iter().map(|(_, size, total)| (size, total)).collect();
        assert_eq!(shapes.len(), 1, "{shapes:?}");
    }
}

/// Returns a receiver of the time, datagram size and total size of everything that `frontend` sends to the first client.
fn observe_responses(cluster: &mut Cluster, frontend: HostId) -> Receiver<(Time, usize, usize)> {
    let (sender, receiver) = std::sync::mpsc::channel();
    cluster.world.set_send_observer(move |sent| {
        if sent.host == frontend && sent.destination == ([10, 1, 0, 0], 1).into() {
            sender.send((sent.time, sent.datagram_size, sent.bytes.len())).unwrap();
        }
    });
    receiver
}

/// Asserts that `responses` has at least `min_count` entries of one shape, one `tick` apart.
fn assert_constant(responses: &Receiver<(Time, usize, usize)>, tick: Duration, min_count: usize) {
    let responses: Vec<_> = responses.try_iter().collect();
    assert!(responses.len() >= min_count, "{responses:?}");
    for [previous, next] in responses.array_windows() {
        assert!((previous.1, previous.2) == (next.1, next.2), "{responses:?}");
        assert!((next.0 - previous.0).abs_diff(tick) <= tick / 4, "{responses:?}");
    }
}

#[test]
fn client_that_returns_from_a_full_group_gets_one_response_in_each_tick() {
    const TICK: Duration = Duration::from_secs(1);
    let specs = [create_spec(Profile::Fleet, 1000, 1, 1), create_paired_fleet_spec(1000, 1)];
    for (mut spec, seed) in specs.iter().flat_map(|spec| (0..4).map(|seed| (spec.clone(), seed))) {
        (spec.settings.groups_per_cell, spec.settings.leases_per_group) = (2, 1);
        remove_optional_prefilter(&mut spec);
        let mut cluster = Cluster::start(&spec, seed);
        for client_count in 1..=2 {
            cluster.add_clients(1);
            cluster.wait_until_ready(client_count, 14 * SECOND);
            cluster.world.run_for(3 * TICK);
        }
        let member_count = usize::from(spec.generation.frontends_per_client);
        let frontends =
            Vec::from_iter((0..2 * member_count).map(|index| cluster.get_host(Operator::A, Role::Frontend, index)));
        let is_in_first_group = find_frontend(&mut cluster) == frontends[0];
        let members = &frontends[if is_in_first_group { 0 } else { member_count }..][..member_count];
        let responses = observe_responses(&mut cluster, members[0]);
        cluster.world.partition_one_way(members, &[cluster.clients[0].0]);
        // A client leaves its group only after the second timeout.
        cluster.world.run_for(TICK + 2 * (TICK + 2 * spec.create_link_profile().deadline()));
        cluster.world.heal_partitions();
        cluster.world.run_for(16 * TICK);
        let handshake_counts = [0, member_count]
            .map(|index| cluster.get_frontend_report(Operator::A, index).client_links.handshakes_completed);
        assert!(handshake_counts.iter().sum::<u64>() >= 4, "the client has left and returned: {handshake_counts:?}");
        assert!(cluster.get_client_status(0).is_connected);
        assert_constant(&responses, TICK, 19);
    }
}

#[test]
fn new_session_of_a_client_gets_no_response_within_half_a_tick_of_the_last() {
    // When the new session's first response is due depends on the reply delay modulo the tick.
    for tick_ms in [500, 600, 700, 800, 900, 1000] {
        let mut cluster = Cluster::start(&create_spec(Profile::Fleet, tick_ms, 1, 1), 0);
        let tick = Duration::from_millis(tick_ms.into());
        let client = start_scripted_client(&mut cluster, [10, 1, 0, 0], 1, vec![Intent::Query]);
        cluster.world.run_for(3 * SECOND);
        let frontend = cluster.get_host(Operator::A, Role::Frontend, 0);
        let responses = observe_responses(&mut cluster, frontend);
        for _ in 0..10 {
            reconnect_scripted_client(&mut cluster, client);
            cluster.world.run_for(3 * SECOND);
        }
        let times: Vec<_> = responses.try_iter().map(|response| response.0).collect();
        let min_gap = times.array_windows().map(|[previous, next]| *next - *previous).min();
        assert!(min_gap >= Some(tick / 2 - Duration::from_millis(1)), "tick={tick:?} min_gap={min_gap:?}");
    }
}

#[test]
fn client_that_wakes_before_its_lease_expires_gets_one_response_in_each_tick() {
    const TICK: Duration = Duration::from_secs(30);
    for seconds in [35, 60, 85] {
        let mut cluster = start_fleet(1, seconds);
        cluster.world.run_for(2 * TICK);
        let frontend = find_frontend(&mut cluster);
        let responses = observe_responses(&mut cluster, frontend);
        cluster.world.suspend_host(cluster.clients[0].0);
        cluster.world.run_for(Duration::from_secs(seconds));
        cluster.world.resume_host(cluster.clients[0].0);
        cluster.world.run_for(5 * TICK);
        assert_constant(&responses, TICK, 6);
    }
}

/// Returns the frontend of operator A that responds to the first client, in a group of one.
fn find_frontend(cluster: &mut Cluster) -> HostId {
    let responses = observe_responses(cluster, cluster.get_host(Operator::A, Role::Frontend, 0));
    cluster
        .world
        .run_for(cluster.deployment.trust.generation.get_unverified().create_link_profile().request_interval());
    cluster.get_host(Operator::A, Role::Frontend, usize::from(responses.try_recv().is_err()))
}

#[test]
fn paused_client_keeps_its_sessions_and_sends_no_burst() {
    let (mut cluster, frontend_index) = start_with_spare_cell(18);
    let (client, (sender, receiver)) = (cluster.clients[0].0, std::sync::mpsc::channel());
    let frontend = cluster.deployment.topologies[0].cells[frontend_index / 2].groups[0].members[0].public;
    cluster.world.set_send_observer(move |sent| {
        if sent.host == client && sent.destination == frontend {
            sender.send(()).unwrap();
        }
    });
    // The pauses start in each step of the 25 ms tick.
    for offset_ms in 0..25 {
        cluster.world.run_for(Duration::from_millis(96));
        cluster.world.suspend_host(client);
        cluster.world.run_for(Duration::from_millis(1200));
        receiver.try_iter().for_each(drop);
        cluster.world.resume_host(client);
        cluster.world.run_for(Duration::from_millis(105));
        assert!(receiver.try_iter().count() <= 5, "offset_ms={offset_ms}");
    }
    let handshake_counts =
        [0, 2].map(|index| cluster.get_frontend_report(Operator::A, index).client_links.handshakes_completed);
    assert_eq!(handshake_counts.iter().sum::<u64>(), 1);
}
