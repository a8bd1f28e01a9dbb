//! One member of a group loses its leases, while the other serves the clients.

use std::ops::Range;
use std::time::Duration;

use blindlist_protocol::{Operator, Profile, Role};
use blindlist_runtime::simulation::{Crash, HostId};

use crate::cluster::{Cluster, SECOND, create_spec};

const TICK: Duration = Duration::from_secs(4);

/// Returns a cluster with one group, whose grace period has ended, and the first frontend of operator A.
fn start_cluster(lease_count: u32, seed: u64) -> (Cluster, HostId) {
    let mut spec = create_spec(Profile::Fleet, TICK.as_millis() as u32, lease_count, 1);
    let settings = &mut spec.settings;
    (settings.pool_workers, settings.data_shards, settings.parity_shards) = (2, 1, 1);
    (settings.groups_per_cell, settings.leases_per_group) = (1, lease_count);
    let mut cluster = Cluster::start(&spec, seed);
    cluster.world.run_for(16 * SECOND);
    let frontend = cluster.get_host(Operator::A, Role::Frontend, 0);
    (cluster, frontend)
}

fn count_failed_slots(cluster: &Cluster, client_indices: Range<usize>) -> u64 {
    client_indices.map(|index| cluster.get_client_status(index).slots).map(|slots| slots.lost + slots.refused).sum()
}

#[test]
fn clients_that_share_an_address_keep_their_leases_when_a_member_restarts() {
    let (mut cluster, frontend) = start_cluster(720, 1);
    cluster.add_clients_at(350, |index| ([203, 0, 113, 1], 1 + index as u16).into());
    cluster.wait_until_ready(350, 5 * TICK);
    cluster.add_clients(300);
    cluster.wait_until_ready(650, 5 * TICK);
    cluster.world.run_for(6 * TICK);
    let failed_count = count_failed_slots(&cluster, 0..650);
    cluster.world.restart_host(frontend, Crash::Kill);
    cluster.world.run_for(6 * TICK);
    assert_eq!((cluster.count_ready_clients(), count_failed_slots(&cluster, 0..650)), (650, failed_count));
}

const LEASE_COUNT: usize = 100;

/// Cuts the clients with `cut_indices` off from one member of a full group for `tick_count` ticks, while others wait.
///
/// Returns the slots that the admitted clients lose, and how many of them lack a lease at a member `recovery_tick_count`
/// ticks later.
fn cut_off_member(cut_indices: Range<usize>, (tick_count, recovery_tick_count): (u32, u32), seed: u64) -> (u64, usize) {
    let (mut cluster, frontend) = start_cluster(LEASE_COUNT as u32, seed);
    cluster.add_clients(LEASE_COUNT);
    cluster.wait_until_ready(LEASE_COUNT, 15 * TICK);
    cluster.world.run_for(6 * TICK);
    cluster.add_clients(2 * LEASE_COUNT);
    cluster.world.run_for(5 * TICK);
    let failed_count = count_failed_slots(&cluster, 0..LEASE_COUNT);
    let hosts = Vec::from_iter(cluster.clients[cut_indices].iter().map(|client| client.0));
    cluster.world.partition_both_ways(&hosts, &[frontend]);
    cluster.world.run_for(tick_count * TICK);
    cluster.world.heal_partitions();
    cluster.world.run_for(recovery_tick_count * TICK);
    let displaced_count = (0..LEASE_COUNT).filter(|&index| !cluster.get_client_status(index).is_connected).count();
    (count_failed_slots(&cluster, 0..LEASE_COUNT) - failed_count, displaced_count)
}

#[test]
fn waiting_clients_displace_nobody_when_a_member_returns_from_a_partition() {
    for (tick_count, seed) in [(4, 1), (6, 2), (20, 3)] {
        assert_eq!(cut_off_member(0..3 * LEASE_COUNT, (tick_count, 4), seed), (0, 0), "tick_count={tick_count}");
    }
}

#[test]
fn waiting_clients_displace_nobody_when_some_clients_cannot_reach_a_member() {
    assert_eq!(cut_off_member(0..LEASE_COUNT / 2, (6, 30), 1), (0, 0));
}
