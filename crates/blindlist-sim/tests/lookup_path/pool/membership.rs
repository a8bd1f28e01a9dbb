//! A worker leaves and joins a loaded pool, while the other nodes reload one after another.

use blindlist_protocol::{Deployment, NodeId, Operator, Role};
use blindlist_runtime::simulation::Crash;
use blindlist_server::{Frontend, Worker};

use super::{Pool, PoolParameters, TICK};
use crate::cluster::SECOND;

/// Reloads operator A. The members of its group have different topologies for `worker_count` seconds.
fn reload_nodes(pool: &mut Pool, deployment: &Deployment, worker_count: usize) {
    let workers = (0..worker_count).map(|index| (Role::Worker, index));
    for (role, index) in [(Role::Frontend, 0)].into_iter().chain(workers).chain([(Role::Frontend, 1)]) {
        let (node, host) = (NodeId::new(Operator::A, role, index), pool.cluster.get_host(Operator::A, role, index));
        let (config, secret, world) =
            (deployment.get_node_config(node), &deployment.secrets[&node], &mut pool.cluster.world);
        let result = match role {
            Role::Worker => world.with_node(host, |worker: &mut Worker, now| worker.reload(&config, secret, now)),
            _ => world.with_node(host, |frontend: &mut Frontend, now| frontend.reload(&config, secret, now)),
        };
        result.unwrap().unwrap();
        world.run_for(SECOND);
    }
}

/// Expected failure: the links shrink to the share of the larger pool before the added worker can take its keys.
#[test]
fn known_issue_small_pool_has_no_spare_while_a_worker_is_added() {
    let mut pool =
        Pool::start(PoolParameters { link_room_percent: 110, ..PoolParameters::new(&[20_000.0; 4], 0.015) }, 22);
    let whole = (*pool.cluster.deployment).clone();
    let mut smaller = whole.clone();
    smaller.topologies[0].cells[0].workers.pop();
    reload_nodes(&mut pool, &smaller, 3);
    [0, 3].into_iter().for_each(|index| pool.cluster.world.crash_host(pool.get_worker(index), Crash::Kill));
    pool.run_for(TICK);
    assert_eq!(pool.run_for(TICK).failed_count, 0);
    pool.cluster.world.start_host(pool.get_worker(0));
    reload_nodes(&mut pool, &whole, 3);
    pool.cluster.world.crash_host(pool.get_worker(0), Crash::Kill);
    pool.run_for(TICK);
    let outcomes = pool.run_for(TICK);
    assert!(outcomes.failed_count > 0, "{outcomes:?}");
}

#[test]
fn worker_leaves_and_joins_at_85_percent_of_the_smaller_pool_with_999_of_1000_slots_on_time() {
    let mut pool = Pool::start(PoolParameters::new(&[200.0; 10], 0.85 * 0.9), 21);
    let (whole, host) = ((*pool.cluster.deployment).clone(), pool.get_worker(9));
    let mut smaller = whole.clone();
    smaller.topologies[0].cells[0].workers.pop();
    pool.run_for(TICK);
    let outcomes = pool.measure_outcomes(|pool| {
        reload_nodes(pool, &smaller, 9);
        pool.cluster.world.crash_host(host, Crash::Kill);
        pool.run_for(TICK);
        assert_eq!(pool.cluster.get_frontend_report(Operator::A, 0).unusable_workers, []);
        pool.cluster.world.start_host(host);
        reload_nodes(pool, &whole, 9);
        pool.run_for(2 * TICK);
    });
    assert!(outcomes.failed_count * 1000 <= outcomes.on_time_count, "{outcomes:?}");
    assert!(pool.list_worker_reports()[9].keys.evaluated > 1000);
}
