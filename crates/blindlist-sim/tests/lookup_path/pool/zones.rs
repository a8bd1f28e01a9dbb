//! The loss of one of three zones at the 30 s tick, with the placement and the load of `plan --zones 3`.

use blindlist_protocol::{Operator, Role};
use blindlist_runtime::simulation::Crash;

use super::{Pool, PoolParameters};
use crate::cluster::SECOND;

#[test]
fn slots_are_on_time_from_the_second_tick_after_both_operators_lose_a_zone() {
    let tick = 30 * SECOND;
    // The four workers that remain are 85% busy.
    let load = PoolParameters::new(&[100.0; 6], 0.85 * 4.0 / 6.0);
    let mut pool = Pool::start(PoolParameters { tick, group_count: 3, spare_count: 2, slots_per_client: 8, ..load }, 1);
    for operator in Operator::BOTH {
        for role in [Role::Store, Role::Worker, Role::Frontend] {
            let hosts = pool.cluster.list_hosts(operator, role).into_iter().step_by(3);
            hosts.for_each(|host| pool.cluster.world.crash_host(host, Crash::Kill));
        }
    }
    pool.run_for(tick + 3 * SECOND);
    pool.cluster.publish_version();
    let outcomes = pool.run_for(2 * tick);
    assert!(outcomes.failed_count * 1000 <= outcomes.on_time_count, "{outcomes:?}");
    assert!(outcomes.on_time_count as f64 >= 0.995 * 2.0 * 30.0 * pool.parameters.slot_rate, "{outcomes:?}");
}
