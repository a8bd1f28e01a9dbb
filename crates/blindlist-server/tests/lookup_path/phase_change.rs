//! Sessions that move between batches while a request is in flight.

use std::time::Duration;

use blindlist_protocol::Profile;
use blindlist_runtime::simulation::NetworkConditions;

use crate::cluster::{Cluster, SECOND, create_spec};
use crate::count_failed_slots;

/// The deadline lets no request skip a batch, and the tick equals `reply_timeout_ms`, so a request has one response.
#[test]
fn jitter_across_a_batch_boundary_costs_no_slot() {
    const CLIENT_COUNT: usize = 16;
    let mut spec = create_spec(Profile::Small, 1000, 4 * CLIENT_COUNT as u32, 1);
    (spec.generation.deadline_ms, spec.generation.frontends_per_client) = (1500, 1);
    let settings = &mut spec.settings;
    (settings.batch_interval_ms, settings.reply_delay_ms, settings.reply_timeout_ms) = (250, 750, 1000);
    (settings.control_interval_ms, settings.worker_lane_bytes) = (500, 25_000);
    let mut cluster = Cluster::start(&spec, 1);
    cluster.add_clients(CLIENT_COUNT);
    let delay = Duration::from_millis(5)..=Duration::from_millis(45);
    let conditions = NetworkConditions { delay, ..NetworkConditions::default() };
    cluster.clients.iter().for_each(|client| cluster.world.set_host_conditions(client.0, conditions.clone()));
    cluster.wait_until_ready(CLIENT_COUNT, 60 * SECOND);
    cluster.world.run_for(5 * SECOND);
    let count_slots =
        |cluster: &Cluster| (count_failed_slots(cluster), cluster.sum_slot_counters(|slots| slots.on_time));
    let (failed_before, on_time_before) = count_slots(&cluster);
    cluster.world.run_for(30 * SECOND);
    let (failed_after, on_time_after) = count_slots(&cluster);
    assert_eq!(failed_after - failed_before, 0);
    assert!(on_time_after - on_time_before >= 29 * CLIENT_COUNT as u64);
}
