//! The path from a client through frontends and workers, in the simulator.

mod admission;
mod adoption;
mod cluster;
mod coded_load;
mod conflicting_versions;
mod directories;
mod downloads;
mod failover;
mod group_loss;
mod lease_recovery;
mod link_identity;
mod located;
mod manual_client;
mod mirror;
mod network_change;
mod operations;
mod outage;
mod phase_change;
mod pool;
mod pool_tables;
mod power_loss;
mod protection;
mod receipts;
mod request_flood;
mod scripted_client;
mod store;
mod suspected;
mod updates;
mod waits;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use blindlist_client::{ClientNode, ClientOptions, Refusal, SlotCounters};
use blindlist_protocol::{Generation, Operator, Profile, Role};
use blindlist_runtime::simulation::{Crash, NetworkConditions};
use blindlist_runtime::{InlineExecutor, Node, Now, SeededRandom, SocketIndex, Transmit};
use cluster::{Cluster, SECOND, create_spec};

const TICK: Duration = Duration::from_millis(200);

fn start_reference(client_count: u32, seed: u64) -> Cluster {
    let mut cluster = Cluster::start(&create_spec(Profile::Reference, 200, client_count, 8), seed);
    cluster.add_clients(client_count as usize);
    cluster.wait_until_ready(client_count as usize, 20 * SECOND);
    cluster.world.run_for(2 * SECOND);
    cluster
}

/// Returns a cluster with a 30 s tick whose clients hold the prefilter.
fn start_fleet(client_count: u32, seed: u64) -> Cluster {
    start_fleet_with_stripes(client_count, 1, seed)
}

fn start_fleet_with_stripes(client_count: u32, stripe_count: u8, seed: u64) -> Cluster {
    let mut spec = create_spec(Profile::Fleet, 30_000, client_count, 1);
    if stripe_count > 1 {
        spec.generation.suite = Generation::STRIPED_SUITE;
    }
    (spec.settings.control_interval_ms, spec.settings.worker_lane_bytes) = (200, 30_000);
    let mut cluster = Cluster::start(&spec, seed);
    cluster.add_clients(client_count as usize);
    (0..client_count as usize).for_each(|index| cluster.install_snapshot(index));
    cluster.wait_until_ready(client_count as usize, 10 * SECOND);
    cluster
}

fn count_failed_slots(cluster: &Cluster) -> u64 {
    let counters = (0..cluster.clients.len()).map(|index| cluster.get_client_status(index).slots);
    counters.map(|SlotCounters { late, refused, lost, invalid, .. }| late + refused + lost + invalid).sum()
}

#[test]
fn updates_and_tolerated_faults_cost_no_slot() {
    let mut cluster = start_reference(1, 1);
    let failed_before = count_failed_slots(&cluster);
    for operator in Operator::BOTH {
        for (role, index) in [(Role::Worker, 0), (Role::Worker, 7), (Role::Frontend, 1), (Role::Store, 2)] {
            cluster.world.crash_host(cluster.get_host(operator, role, index), Crash::Kill);
        }
    }
    let paused = cluster.get_host(Operator::A, Role::Worker, 1);
    for _ in 0..8 {
        cluster.publish_version();
        cluster.world.pause_host(paused);
        cluster.run_checks(5, TICK / 5);
        cluster.world.resume_host(paused);
        cluster.run_checks(20, TICK / 5);
    }
    cluster.run_checks(5, TICK);
    let results = cluster.collect_results(SECOND);
    assert_eq!((results.answer_count, results.newest_version, results.refusals), (205, 9, vec![]));
    assert_eq!(count_failed_slots(&cluster), failed_before);
}

#[test]
fn too_few_workers_cause_refusals_until_one_returns_empty() {
    let mut cluster = start_reference(1, 2);
    let workers = [4, 5, 6].map(|index| cluster.get_host(Operator::B, Role::Worker, index));
    workers.iter().for_each(|&host| cluster.world.crash_host(host, Crash::Kill));
    cluster.run_checks(2, TICK);
    assert_eq!(cluster.collect_results(4 * SECOND).refusals, [Refusal::OperatorRefused; 2]);
    assert_eq!(cluster.get_frontend_report(Operator::B, 0).spare_shard_count, -1);
    cluster.world.get_disk(workers[0]).wipe();
    cluster.world.start_host(workers[0]);
    cluster.world.run_for(3 * SECOND);
    cluster.run_checks(2, TICK);
    assert_eq!(cluster.collect_results(SECOND).answer_count, 2);
}

#[test]
fn workers_restart_from_their_own_disks_unless_those_are_corrupt() {
    let mut cluster = start_reference(1, 3);
    (0..3).for_each(|index| cluster.world.crash_host(cluster.get_host(Operator::A, Role::Store, index), Crash::Kill));
    let corrupt = cluster.get_host(Operator::A, Role::Worker, 0);
    blindlist_runtime::Disk::remove_file(&**cluster.world.get_disk(corrupt), "owner").unwrap();
    cluster.world.get_disk(corrupt).corrupt_file(&mut SeededRandom::new(0)).unwrap();
    (0..8).for_each(|index| {
        cluster.world.restart_host(cluster.get_host(Operator::A, Role::Worker, index), Crash::PowerLoss)
    });
    cluster.run_checks(10, TICK);
    assert_eq!(cluster.collect_results(SECOND).answer_count, 10);
    let report = cluster.get_frontend_report(Operator::A, 0);
    assert_eq!((report.spare_shard_count, report.excluded_workers), (1, vec![]));
}

#[test]
fn version_is_listed_without_a_spare_holder_only_after_the_transfer_time_of_a_slice() {
    let mut spec = create_spec(Profile::Reference, 200, 1, 8);
    // A lane carries a slice in 13 s.
    spec.settings.worker_lane_bytes = 4000;
    let mut cluster = Cluster::start(&spec, 13);
    cluster.add_clients(1);
    cluster.wait_until_ready(1, 20 * SECOND);
    cluster.world.run_for(10 * SECOND);
    let [stores, workers] = [Role::Store, Role::Worker].map(|role| cluster.list_hosts(Operator::A, role));
    let failed_before = count_failed_slots(&cluster);
    cluster.world.partition_one_way(&stores, &workers[2..4]);
    cluster.publish_version();
    for _ in 0..10 {
        cluster.world.pause_host(workers[0]);
        cluster.run_checks(2, TICK);
        cluster.world.resume_host(workers[0]);
        cluster.run_checks(3, TICK);
    }
    assert_eq!(count_failed_slots(&cluster), failed_before);
    assert_eq!(cluster.collect_results(SECOND).newest_version, 1);
    cluster.run_checks(10, SECOND);
    assert_eq!(cluster.collect_results(SECOND).newest_version, 2);
}

#[test]
fn worker_with_wrong_data_is_named_and_left_out() {
    // One worker of each sub-table.
    for worker_index in [1, 5] {
        let mut cluster = start_reference(1, 4);
        let failed_before = count_failed_slots(&cluster);
        let host = cluster.get_host(Operator::A, Role::Worker, worker_index);
        cluster.history.borrow_mut().corrupted_workers.insert(worker_index);
        // The stores forget the correct slice that they have built.
        (0..3).for_each(|index| {
            cluster.world.restart_host(cluster.get_host(Operator::A, Role::Store, index), Crash::Kill)
        });
        cluster.world.crash_host(host, Crash::Kill);
        cluster.world.get_disk(host).wipe();
        cluster.world.start_host(host);
        cluster.run_checks(20, TICK);
        assert_eq!(cluster.collect_results(SECOND).answer_count, 20);
        assert_eq!(cluster.get_frontend_report(Operator::A, 0).excluded_workers, [worker_index]);
        assert_eq!(count_failed_slots(&cluster), failed_before);
    }
}

#[test]
fn packet_loss_and_reordering_cause_no_refusal() {
    let mut cluster = start_reference(1, 5);
    cluster.world.set_network_conditions(NetworkConditions {
        loss_probability: 0.05,
        duplication_probability: 0.02,
        reordering_probability: 0.05,
        ..NetworkConditions::default()
    });
    cluster.run_checks(200, TICK / 5);
    assert_eq!(cluster.collect_results(3 * SECOND).answer_count, 200);
}

#[test]
fn send_time_does_not_follow_the_wake_up_latency() {
    let cluster = Cluster::start(&create_spec(Profile::Reference, 200, 1, 8), 13);
    let send_times = [0, 500].map(|latency_microseconds| {
        let (config, random) = (cluster.deployment.get_client_config(), Box::new(SeededRandom::new(1)));
        let (mut node, _) =
            ClientNode::new(&config, ClientOptions::default(), Arc::new(InlineExecutor), random, Now::default())
                .unwrap();
        let mut run_timeout = |latency| {
            let now = Now { time: node.get_next_deadline() + latency, unix_seconds: 0 };
            node.handle_timeout(now, &mut NoOutput);
            node.get_next_deadline()
        };
        // The first timeout precedes the first tick.
        run_timeout(Duration::ZERO);
        run_timeout(Duration::from_micros(latency_microseconds))
    });
    assert_eq!(send_times[0], send_times[1]);
}

struct NoOutput;

impl Transmit for NoOutput {
    fn allocate_datagrams(&mut self, _: SocketIndex, _: SocketAddr, _: usize, _: usize) -> &mut [u8] {
        panic!("the client sent before its send time");
    }
}

#[test]
fn prefilter_answers_at_once_and_follows_versions_through_the_lane() {
    let mut cluster = start_fleet(4, 8);
    cluster.submit_check(0, 25);
    cluster.submit_check(1, 5);
    let immediate = cluster.collect_results(Duration::ZERO);
    assert_eq!((immediate.answer_count, immediate.suspected_count), (1, 1));
    assert_eq!(cluster.collect_results(32 * SECOND).answer_count, 1);
    cluster.publish_version();
    cluster.world.run_for(130 * SECOND);
    cluster.submit_check(0, 25);
    let results = cluster.collect_results(33 * SECOND);
    assert_eq!((results.answer_count, results.suspected_count, results.newest_version), (1, 1, 2));
    assert!(
        (0..4)
            .map(|index| cluster.get_client_status(index))
            .all(|status| status.filter_version == Some(2) && !status.needs_filter_file)
    );
    assert_eq!(count_failed_slots(&cluster), 0);
}

#[test]
fn client_that_wakes_trusts_nothing_expired_and_rejoins_quickly() {
    let mut cluster = start_fleet(1, 10);
    cluster.world.suspend_host(cluster.clients[0].0);
    cluster.world.run_for(601 * SECOND);
    cluster.submit_check(0, 25);
    assert_eq!(cluster.collect_results(Duration::ZERO).answer_count, 0);
    cluster.world.resume_host(cluster.clients[0].0);
    assert_eq!(cluster.collect_results(3 * SECOND).answer_count, 1);
}

#[test]
fn wait_returns_to_normal_after_a_stall_of_every_worker() {
    let mut cluster = Cluster::start(&create_spec(Profile::Reference, 200, 1, 64), 11);
    cluster.add_clients(1);
    cluster.wait_until_ready(1, 5 * SECOND);
    let workers: Vec<_> = (0..8).map(|index| cluster.get_host(Operator::A, Role::Worker, index)).collect();
    workers.iter().for_each(|&host| cluster.world.set_job_duration(host, TICK * 3 / 4..=TICK * 3 / 4));
    cluster.world.run_for(TICK / 4);
    workers.iter().for_each(|&host| cluster.world.set_job_duration(host, Duration::ZERO..=Duration::ZERO));
    cluster.world.run_for(2 * SECOND);
    cluster.submit_check(0, 1);
    // A tick for a slot, a tick for its batch, `reply_delay_ms`, and the lead time and network.
    assert_eq!(cluster.collect_results(Duration::from_millis(25 + 25 + 100 + 15)).answer_count, 1);
}

#[test]
fn lost_request_is_retried_before_its_deadline() {
    let mut cluster = start_reference(1, 12);
    let frontends = [0, 1].map(|index| cluster.get_host(Operator::B, Role::Frontend, index));
    cluster.world.partition_one_way(&[cluster.clients[0].0], &frontends);
    cluster.submit_check(0, 1);
    cluster.world.run_for(Duration::from_millis(40));
    cluster.world.heal_partitions();
    assert_eq!(cluster.collect_results(Duration::from_millis(400)).answer_count, 1);
    assert_ne!(cluster.get_client_status(0).slots.lost, 0);
}
