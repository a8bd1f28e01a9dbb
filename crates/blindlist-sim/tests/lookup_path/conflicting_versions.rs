//! Two certified manifests with one number, which a restore of every store from a backup can cause.

use blindlist_protocol::{Operator, Profile, Role};
use blindlist_runtime::simulation::Crash;
use blindlist_table::Change;

use crate::cluster::{Cluster, SECOND, SLOT_KINDS, create_fleet_spec, create_record, create_spec};
use crate::store::History;

/// Gives the client the prefilter of an empty list that has the number 1 too.
fn install_conflicting_snapshot(cluster: &Cluster) {
    let mut conflicting = History::default();
    conflicting.publish(&cluster.deployment, Vec::new());
    let genuine = cluster.history.replace(conflicting);
    cluster.install_snapshot(0);
    cluster.history.replace(genuine);
}

#[test]
fn prefilter_of_a_conflicting_manifest_gives_no_answer_whenever_it_arrives() {
    for kind in SLOT_KINDS {
        for is_conflicting_first in [true, false] {
            let mut cluster = Cluster::start(&create_fleet_spec(kind, 1000, 1), 14);
            cluster.add_clients(1);
            if !is_conflicting_first {
                cluster.wait_until_ready(1, 10 * SECOND);
            }
            install_conflicting_snapshot(&cluster);
            // Host 5 is listed in the version that both operators vouch for. `collect_results` compares every answer.
            for _ in 0..30 {
                cluster.submit_check(0, 5);
                cluster.collect_results(SECOND / 10);
            }
            cluster.collect_results(3 * SECOND);
            cluster.submit_check(0, 5);
            assert_eq!(
                cluster.collect_results(3 * SECOND).answer_count,
                1,
                "is_conflicting_first={is_conflicting_first}"
            );
            let status = cluster.get_client_status(0);
            assert!(status.needs_filter_file && status.slots.invalid == 0, "{status:?}");
            cluster.install_snapshot(0);
            cluster.world.run_for(2 * SECOND);
            assert_eq!(cluster.get_client_status(0).filter_version, Some(1));
        }
    }
}

/// Workers, frontends and the client keep running, or the workers restart with their slice files.
#[test]
fn service_heals_when_the_stores_return_to_an_earlier_history() {
    for (lost_count, restored_count, restarts_workers) in [(1, 1, false), (2, 4, true), (12, 2, false), (12, 2, true)] {
        let case =
            format!("lost_count={lost_count} restored_count={restored_count} restarts_workers={restarts_workers}");
        let mut cluster = Cluster::start(&create_spec(Profile::Fleet, 1000, 1, 1), 15);
        cluster.add_clients(1);
        // The lost versions also list hosts from 1,000 on.
        for host in 1000..1000 + lost_count {
            cluster.history.borrow_mut().publish(&cluster.deployment, vec![Change::Upsert(create_record(host))]);
            cluster.world.run_for(SECOND);
        }
        cluster.install_snapshot(0);
        // Workers write their slice files within a minute.
        cluster.world.run_for(61 * SECOND);
        assert_eq!(cluster.get_client_status(0).version, Some(1 + lost_count), "{case}");

        cluster.history.borrow_mut().versions.truncate(1);
        cluster.history.borrow_mut().epoch += 1;
        (0..restored_count).for_each(|_| cluster.publish_version());
        let worker_count = cluster.deployment.topologies[0].settings.get_worker_count();
        for (operator, index) in
            Operator::BOTH.into_iter().flat_map(|side| (0..worker_count).map(move |index| (side, index)))
        {
            if restarts_workers {
                cluster.world.restart_host(cluster.get_host(operator, Role::Worker, index), Crash::Kill);
            }
        }
        cluster.world.run_for(20 * SECOND);
        assert!(cluster.get_client_status(0).needs_filter_file, "{case}");
        cluster.install_snapshot(0);
        cluster.world.run_for(2 * SECOND);
        [25, 1000].into_iter().for_each(|host| cluster.submit_check(0, host));
        let results = cluster.collect_results(4 * SECOND);
        assert_eq!((results.answer_count, results.newest_version), (2, 1 + restored_count), "{case}: {results:?}");
        assert_eq!(cluster.get_client_status(0).filter_version, Some(1 + restored_count), "{case}");
    }
}

#[test]
fn client_follows_a_restored_history_with_a_lower_epoch_once_its_version_has_expired() {
    (0..30).for_each(follow_history_with_lower_epoch);
}

fn follow_history_with_lower_epoch(seed: u64) {
    let mut spec = create_spec(Profile::Fleet, 1000, 1, 1);
    spec.generation.freshness_ms = 20_000;
    let mut cluster = Cluster::start(&spec, seed);
    cluster.add_clients(1);
    cluster.history.borrow_mut().epoch = 1;
    (0..2).for_each(|_| cluster.publish_version());
    cluster.world.run_for(5 * SECOND);
    cluster.history.borrow_mut().versions.truncate(1);
    cluster.history.borrow_mut().epoch = 0;
    cluster.publish_version();
    cluster.world.run_for(10 * SECOND);
    assert_eq!(cluster.get_client_status(0).version, Some(3), "an operator could show an ancestor in this way");
    cluster.world.run_for(20 * SECOND);
    cluster.submit_check(0, 25);
    // Two located slots take up to two ticks and the deadline.
    let results = cluster.collect_results(5 * SECOND);
    assert_eq!((results.answer_count, results.newest_version), (1, 2), "seed={seed}");
}

#[test]
fn status_shows_the_age_of_the_list() {
    let mut cluster = Cluster::start(&create_spec(Profile::Fleet, 1000, 1, 1), 16);
    cluster.add_clients(1);
    assert_eq!(cluster.get_client_status(0).list_age_seconds, None);
    cluster.wait_until_ready(1, 10 * SECOND);
    // The scripted versions are issued at Unix time 0.
    for _ in 0..2 {
        cluster.world.run_for(5 * SECOND);
        let unix_seconds = cluster.world.read_clock(cluster.clients[0].0).unix_seconds;
        assert_eq!(cluster.get_client_status(0).list_age_seconds, Some(unix_seconds));
    }
}

/// The client starts with the prefilter of a lost history, as from its state directory or from a mirror.
#[test]
fn prefilter_of_a_lost_version_is_replaced_although_the_served_manifest_has_no_later_epoch() {
    let mut cluster = Cluster::start(&create_spec(Profile::Fleet, 1000, 1, 1), 18);
    let mut lost = History { epoch: 1, ..History::default() };
    (0..50).for_each(|_| lost.publish(&cluster.deployment, Vec::new()));
    cluster.add_clients(1);
    let restored = cluster.history.replace(lost);
    cluster.install_snapshot(0);
    cluster.history.replace(restored);
    for _ in 0..5 {
        cluster.publish_version();
        cluster.world.run_for(300 * SECOND);
    }
    let status = cluster.get_client_status(0);
    assert!(status.needs_filter_file || status.filter_version == status.version, "{status:?}");
}
