//! The return of hundreds of clients at the 30 s tick, after all frontends of one operator have lost power.

use std::time::Duration;

use blindlist_protocol::{Operator, Profile, Role};
use blindlist_runtime::simulation::{Crash, HostId};

use crate::cluster::{Cluster, SECOND, create_spec};

const TICK: Duration = Duration::from_secs(30);
const CLIENT_COUNT: usize = 300;
const GROUP_COUNT: usize = 3;

/// Returns a cluster whose clients all send slots, and operator A's frontends.
fn start_cluster() -> (Cluster, Vec<HostId>) {
    let mut spec = create_spec(Profile::Fleet, TICK.as_millis() as u32, CLIENT_COUNT as u32, 1);
    let settings = &mut spec.settings;
    (settings.pool_workers, settings.data_shards, settings.parity_shards) = (2, 1, 1);
    (settings.groups_per_cell, settings.leases_per_group) = (GROUP_COUNT, 190);
    (settings.control_interval_ms, settings.worker_lane_bytes) = (500, 60_000);
    let mut cluster = Cluster::start(&spec, 1);
    cluster.world.run_for(TICK);
    cluster.add_clients(CLIENT_COUNT);
    cluster.wait_until_ready(CLIENT_COUNT, 14 * SECOND);
    cluster.world.run_for(2 * TICK);
    let frontends = (0..2 * GROUP_COUNT).map(|index| cluster.get_host(Operator::A, Role::Frontend, index)).collect();
    (cluster, frontends)
}

fn count_leases(cluster: &mut Cluster, first_index: usize) -> Vec<usize> {
    (first_index..2 * GROUP_COUNT).map(|index| cluster.get_frontend_report(Operator::A, index).lease_count).collect()
}

/// Runs `tick_count` ticks and a deadline, and returns the number of clients that got no slot on time.
fn count_unserved_clients(cluster: &mut Cluster, tick_count: u32) -> usize {
    crate::outage::count_unserved_clients(cluster, tick_count * TICK + 3 * SECOND)
}

#[test]
fn first_tick_restores_the_session_and_the_second_is_served_in_the_same_group() {
    let (mut cluster, frontends) = start_cluster();
    // The last outage outlasts the tickets.
    for outage_seconds in [1, 15, 45, 100, 520] {
        let previous_leases = count_leases(&mut cluster, 0);
        frontends.iter().for_each(|&host| cluster.world.crash_host(host, Crash::Kill));
        cluster.world.run_for(outage_seconds * SECOND);
        frontends.iter().for_each(|&host| cluster.world.start_host(host));
        assert_eq!(count_unserved_clients(&mut cluster, 2), 0, "outage_seconds={outage_seconds}");
        assert_eq!(count_unserved_clients(&mut cluster, 1), 0, "outage_seconds={outage_seconds}");
        // A client moves if the frontends start between its requests to its own group and to the one that it tries.
        let leases = count_leases(&mut cluster, 0);
        let max_change = leases.iter().zip(&previous_leases).map(|(count, &previous)| count.abs_diff(previous)).max();
        assert!(max_change <= Some(CLIENT_COUNT / 100), "{previous_leases:?} became {leases:?}");
        assert_eq!(leases.iter().sum::<usize>(), 2 * CLIENT_COUNT, "outage_seconds={outage_seconds}");
    }
}

#[test]
fn clients_of_a_group_that_stays_down_spread_over_the_others() {
    let (mut cluster, frontends) = start_cluster();
    let previous_leases = count_leases(&mut cluster, 0);
    frontends.iter().for_each(|&host| cluster.world.crash_host(host, Crash::Kill));
    cluster.world.run_for(100 * SECOND);
    frontends[2..].iter().for_each(|&host| cluster.world.start_host(host));
    // A returning ticket may displace a new lease whose first slot is in flight.
    assert!(count_unserved_clients(&mut cluster, 2) <= previous_leases[0] / 10);
    // Leases move until the members agree on them, at the end of their grace period.
    (0..4).for_each(|_| assert!(count_unserved_clients(&mut cluster, 1) <= CLIENT_COUNT / 100));
    assert_eq!(count_unserved_clients(&mut cluster, 1), 0);
    let leases = count_leases(&mut cluster, 2);
    assert_eq!(leases.iter().sum::<usize>(), 2 * CLIENT_COUNT);
    let min_gain = leases.iter().zip(&previous_leases[2..]).map(|(count, previous)| count - previous).min();
    assert!(min_gain > Some(previous_leases[0] / 3), "{previous_leases:?} became {leases:?}");
}
