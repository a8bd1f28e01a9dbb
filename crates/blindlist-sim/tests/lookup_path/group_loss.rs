//! The loss of both frontends of a group, at the 30 s tick and with 85% of the leases taken.

use std::collections::BTreeMap;
use std::time::Duration;

use blindlist_protocol::{DeploymentSpec, Operator, Profile, Role, Signed};
use blindlist_runtime::simulation::{Crash, HostId};

use crate::cluster::{Cluster, SECOND, create_spec};

const TICK: Duration = Duration::from_secs(30);
const DEADLINE: Duration = Duration::from_secs(3);

fn create_group_spec(group_count: usize, leases_per_group: u32) -> DeploymentSpec {
    let mut spec = create_spec(Profile::Fleet, TICK.as_millis() as u32, 1, 1);
    let settings = &mut spec.settings;
    (settings.pool_workers, settings.data_shards, settings.parity_shards) = (2, 1, 1);
    (settings.groups_per_cell, settings.leases_per_group) = (group_count, leases_per_group);
    (settings.control_interval_ms, settings.worker_lane_bytes, settings.frontend_lane_bytes) = (500, 30_000, 2000);
    spec
}

/// Returns a cluster whose clients have all been served for a tick.
fn start_cluster(spec: &DeploymentSpec, client_count: usize, seed: u64) -> Cluster {
    let mut cluster = Cluster::start(spec, seed);
    cluster.world.run_for(10 * SECOND);
    cluster.add_clients(client_count);
    cluster.world.run_for(2 * TICK);
    assert!(count_on_time_slots(&mut cluster, TICK + SECOND).iter().all(|&count| count > 0));
    cluster
}

/// Runs `duration`, and returns each client's slots that were verified on time in it.
fn count_on_time_slots(cluster: &mut Cluster, duration: Duration) -> Vec<u64> {
    let get_counts = |cluster: &Cluster| {
        Vec::from_iter((0..cluster.clients.len()).map(|index| cluster.get_client_status(index).slots.on_time))
    };
    let before = get_counts(cluster);
    cluster.world.run_for(duration);
    get_counts(cluster).iter().zip(before).map(|(after, before)| after - before).collect()
}

fn list_first_group(cluster: &Cluster) -> Vec<HostId> {
    cluster.list_hosts(Operator::A, Role::Frontend)[..2].to_vec()
}

fn kill_first_group(cluster: &mut Cluster) {
    list_first_group(cluster).into_iter().for_each(|host| cluster.world.crash_host(host, Crash::Kill));
}

fn count_leases(cluster: &mut Cluster, group_index: usize) -> usize {
    cluster.get_frontend_report(Operator::A, 2 * group_index).lease_count
}

#[test]
fn clients_of_a_dead_group_are_served_from_the_third_tick_and_return_with_constant_traffic() {
    const CLIENT_COUNT: usize = 510;
    let mut cluster = start_cluster(&create_group_spec(3, 200), CLIENT_COUNT, 1);
    let lease_counts = [0, 1, 2].map(|index| count_leases(&mut cluster, index));
    let (sender, receiver) = std::sync::mpsc::channel();
    let first_client = cluster.clients[0].0;
    cluster.world.set_send_observer(move |sent| {
        if sent.host >= first_client {
            sender.send((sent.host, (sent.time, sent.bytes.len()))).unwrap();
        }
    });
    kill_first_group(&mut cluster);
    cluster.world.run_for(2 * TICK);
    let third_tick_counts = count_on_time_slots(&mut cluster, TICK + DEADLINE);
    assert_eq!(third_tick_counts.iter().filter(|&&count| count == 0).count(), 0);

    let failed_count = crate::count_failed_slots(&cluster);
    cluster.world.run_for(TICK);
    assert_eq!(count_leases(&mut cluster, 1) + count_leases(&mut cluster, 2), CLIENT_COUNT);
    cluster.world.run_for(5 * TICK);
    list_first_group(&cluster).into_iter().for_each(|host| cluster.world.start_host(host));
    cluster.world.run_for(14 * TICK);
    assert_eq!([0, 1, 2].map(|index| count_leases(&mut cluster, index)), lease_counts);
    assert_eq!(crate::count_failed_slots(&cluster), failed_count);

    let mut requests = BTreeMap::<_, Vec<_>>::new();
    receiver.try_iter().for_each(|(host, request)| requests.entry(host).or_default().push(request));
    assert_eq!(requests.len(), CLIENT_COUNT);
    for [previous, _, _, _, next] in requests.values().flat_map(|requests| requests.array_windows()) {
        // Each request has a random delay of up to 20 ms.
        let is_periodic = (next.0 - previous.0).abs_diff(TICK) <= Duration::from_millis(20);
        assert!(is_periodic && previous.1 == next.1, "{previous:?} {next:?}");
    }
}

#[test]
fn new_clients_get_the_leases_of_a_dead_group_only_while_it_is_dead() {
    let mut cluster = start_cluster(&create_group_spec(3, 40), 70, 2);
    kill_first_group(&mut cluster);
    cluster.world.run_for(3 * TICK);
    cluster.add_clients(32);
    cluster.world.run_for(3 * TICK);
    let counts = count_on_time_slots(&mut cluster, TICK + SECOND);
    assert!(counts.iter().all(|&count| count > 0), "{counts:?}");
    list_first_group(&cluster).into_iter().for_each(|host| cluster.world.start_host(host));
    cluster.world.run_for(5 * SECOND);
    let lease_counts = [1, 2].map(|index| count_leases(&mut cluster, index));
    assert!(lease_counts.iter().all(|&count| count >= 40), "{lease_counts:?}");
    cluster.add_clients(12);
    cluster.world.run_for(5 * SECOND);
    assert_eq!([1, 2].map(|index| count_leases(&mut cluster, index)), lease_counts);
}

/// With 7 slots in a request, the batches are large enough that their links have only the usual fifth of spare room.
#[test]
fn clients_share_the_overload_of_the_remaining_group_equally() {
    const TICK_COUNT: u64 = 12;
    const SLOT_COUNT: u16 = 7;
    let tick = 4 * SECOND;
    let mut spec = create_group_spec(2, 600);
    (spec.generation.request_interval_ms, spec.generation.slots_per_request) = (tick.as_millis() as u32, SLOT_COUNT);
    spec.settings.parity_shards = 0;
    let mut cluster = Cluster::start(&spec, 3);
    cluster.world.run_for(10 * SECOND);
    cluster.add_clients(1020);
    cluster.world.run_for(4 * tick);
    kill_first_group(&mut cluster);
    cluster.world.run_for(3 * tick);
    let counts = count_on_time_slots(&mut cluster, tick * TICK_COUNT as u32);
    let shares = Vec::from_iter(counts.iter().map(|&count| count as f64 / (TICK_COUNT * u64::from(SLOT_COUNT)) as f64));
    let mean_share = shares.iter().sum::<f64>() / shares.len() as f64;
    let min_share = shares.iter().copied().fold(1.0, f64::min);
    assert!((0.75..0.99).contains(&mean_share) && min_share > 0.7 * mean_share, "{mean_share} {min_share}");
}

#[test]
fn clients_keep_their_group_after_a_tick_without_a_network() {
    let mut cluster = start_cluster(&create_group_spec(3, 20), 51, 4);
    let lease_counts = [0, 1, 2].map(|index| count_leases(&mut cluster, index));
    let frontends = Operator::BOTH.map(|operator| cluster.list_hosts(operator, Role::Frontend)).concat();
    cluster.world.partition_both_ways(&Vec::from_iter(cluster.clients.iter().map(|client| client.0)), &frontends);
    cluster.world.run_for(TICK);
    cluster.world.heal_partitions();
    assert!(count_on_time_slots(&mut cluster, TICK + DEADLINE).iter().all(|&count| count > 0));
    cluster.world.run_for(2 * TICK);
    assert_eq!([0, 1, 2].map(|index| count_leases(&mut cluster, index)), lease_counts);
}

#[test]
fn group_with_a_dead_member_drains_without_a_lost_slot() {
    let mut cluster = start_cluster(&create_group_spec(2, 60), 40, 5);
    cluster.world.crash_host(list_first_group(&cluster)[1], Crash::Kill);
    cluster.world.run_for(3 * TICK);
    let failed_count = crate::count_failed_slots(&cluster);
    let mut directory = cluster.deployment.directories[0].get_unverified().clone();
    directory.serial += 1;
    directory.groups.remove(0);
    cluster.reload_frontends(Operator::A, Signed::sign(directory, &cluster.deployment.root_secrets[0]));
    cluster.world.run_for(10 * TICK);
    assert_eq!((count_leases(&mut cluster, 1), crate::count_failed_slots(&cluster)), (40, failed_count));
}

#[test]
fn full_service_admits_as_many_clients_after_the_return_of_a_group_as_before_its_loss() {
    let (mut spec, tick) = (create_group_spec(2, 40), 4 * SECOND);
    spec.generation.request_interval_ms = tick.as_millis() as u32;
    let mut cluster = Cluster::start(&spec, 6);
    cluster.add_clients(240);
    cluster.world.run_for(10 * tick);
    kill_first_group(&mut cluster);
    cluster.world.run_for(8 * tick);
    assert!(count_leases(&mut cluster, 1) > 70);
    list_first_group(&cluster).into_iter().for_each(|host| cluster.world.start_host(host));
    cluster.world.run_for(20 * tick);
    let lease_counts = [0, 1, 2, 3].map(|index| cluster.get_frontend_report(Operator::A, index).lease_count);
    assert!(lease_counts.iter().all(|count| (38..=40).contains(count)), "{lease_counts:?}");
}
