//! Two certified manifests with one number, which an undeclared rollback of every store can cause.

use blindlist_client::Refusal;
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

/// Starts a client on a history of `1 + lost_count` versions, and returns the stores to version 1 with `next_epoch`.
fn roll_back_stores(seed: u64, lost_count: u64, next_epoch: u64) -> Cluster {
    let mut cluster = Cluster::start(&create_spec(Profile::Fleet, 1000, 1, 1), seed);
    cluster.add_clients(1);
    cluster.history.borrow_mut().history_serial = Some(0);
    cluster.history.borrow_mut().epoch = 1;
    // The lost versions also list hosts from 1,000 on.
    for host in 1000..1000 + lost_count {
        cluster.history.borrow_mut().publish(&cluster.deployment, vec![Change::Upsert(create_record(host))]);
        cluster.world.run_for(SECOND);
    }
    cluster.install_snapshot(0);
    // Workers write their slice files within a minute.
    cluster.world.run_for(61 * SECOND);
    assert_eq!(cluster.get_client_status(0).version, Some(1 + lost_count));
    cluster.history.borrow_mut().versions.truncate(1);
    cluster.history.borrow_mut().epoch = next_epoch;
    cluster
}

fn restart_role(cluster: &mut Cluster, role: Role, count: usize) {
    for (operator, index) in Operator::BOTH.into_iter().flat_map(|side| (0..count).map(move |index| (side, index))) {
        cluster.world.restart_host(cluster.get_host(operator, role, index), Crash::Kill);
    }
}

/// Declares the next version a restore, and checks that the client answers from it.
#[track_caller]
fn check_declared_restore(cluster: &mut Cluster, case: &str) {
    cluster.history.borrow_mut().history_serial = Some(128);
    cluster.publish_version();
    cluster.world.run_for(20 * SECOND);
    cluster.install_snapshot(0);
    cluster.world.run_for(2 * SECOND);
    [25, 1000].into_iter().for_each(|host| cluster.submit_check(0, host));
    let (results, number) = (cluster.collect_results(5 * SECOND), cluster.history.borrow().versions.len() as u64);
    assert_eq!((results.answer_count, results.newest_version), (2, number), "{case}: {results:?}");
    assert_eq!(cluster.get_client_status(0).filter_version, Some(number), "{case}");
}

/// The frontends keep running. So do the workers, or they restart with their slice files.
#[test]
fn frontends_refuse_an_undeclared_rollback_and_follow_a_declared_restore() {
    for (lost_count, repeated_count, restarts_workers) in [(1, 1, false), (2, 4, true), (12, 2, false), (12, 2, true)] {
        let case =
            format!("lost_count={lost_count} repeated_count={repeated_count} restarts_workers={restarts_workers}");
        let mut cluster = roll_back_stores(15, lost_count, 2);
        (0..repeated_count).for_each(|_| cluster.publish_version());
        if restarts_workers {
            let worker_count = cluster.deployment.topologies[0].settings.get_worker_count();
            restart_role(&mut cluster, Role::Worker, worker_count);
        }
        cluster.world.run_for(20 * SECOND);
        (0..lost_count).for_each(|_| cluster.publish_version());
        cluster.world.run_for(20 * SECOND);
        assert_eq!(cluster.get_client_status(0).operator_versions, [None; 2], "{case}");
        check_declared_restore(&mut cluster, &case);
    }
}

/// The frontends restart, so that only the client knows the lost versions.
#[test]
fn client_refuses_an_undeclared_rollback_even_after_the_numbers_have_passed_its_own() {
    for (seed, (lost_count, next_epoch)) in (0..30).zip([(1, 2), (2, 0), (6, 2)].into_iter().cycle()) {
        let mut cluster = roll_back_stores(seed, lost_count, next_epoch);
        cluster.publish_version();
        restart_role(&mut cluster, Role::Frontend, 2);
        for _ in 0..2 {
            cluster.world.run_for(20 * SECOND);
            [5, 25, 2000].into_iter().for_each(|host| cluster.submit_check(0, host));
            let expected = [Refusal::LostVersion { number: 1 + lost_count }; 3];
            assert_eq!(cluster.collect_results(5 * SECOND).refusals, expected, "seed={seed}");
            (0..=lost_count).for_each(|_| cluster.publish_version());
            cluster.install_snapshot(0);
        }
        check_declared_restore(&mut cluster, &format!("seed={seed}"));
    }
}

/// Nothing shows such a client the rollback. No number repeats for it, and nothing of the lost list may answer.
#[test]
fn client_that_is_away_until_the_numbers_have_passed_its_own_answers_from_the_served_list() {
    for (seed, lost_count) in [(1, 1), (2, 6)] {
        let mut cluster = roll_back_stores(seed, lost_count, 2);
        let host = cluster.clients[0].0;
        cluster.world.set_drop_filter(move |sent, _, _| sent.host == host);
        restart_role(&mut cluster, Role::Frontend, 2);
        (0..lost_count + 10).for_each(|_| cluster.publish_version());
        cluster.world.run_for(620 * SECOND);
        cluster.world.set_drop_filter(|_, _, _| false);
        cluster.world.run_for(20 * SECOND);
        // `collect_results` compares every answer with the served history, which lacks host 1,000.
        [5, 25, 1000].into_iter().for_each(|host| cluster.submit_check(0, host));
        let results = cluster.collect_results(15 * SECOND);
        assert_eq!((results.answer_count, results.newest_version), (3, lost_count + 11), "seed={seed}: {results:?}");
    }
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
