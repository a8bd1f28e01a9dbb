//! What operators rely on: added capacity reaches refused clients, readiness is steady, and reports do not show real load.

use std::rc::Rc;

use blindlist_protocol::{Operator, Profile, Role, Signed};
use blindlist_runtime::simulation::Crash;
use blindlist_server::{RefusalCounters, Worker};

use crate::cluster::{Cluster, SECOND, create_paired_fleet_spec, create_spec, remove_optional_prefilter};
use crate::{TICK, start_reference};

#[test]
fn refused_client_fetches_the_directory_that_lists_a_free_group() {
    for mut spec in [
        create_spec(Profile::Small, 200, 1, 8),
        create_spec(Profile::Fleet, 30_000, 1, 1),
        create_paired_fleet_spec(30_000, 1),
    ] {
        spec.cell_count = 2;
        remove_optional_prefilter(&mut spec);
        (spec.settings.control_interval_ms, spec.settings.worker_lane_bytes) = (200, 30_000);
        let mut cluster = Cluster::start(&spec, 21);
        // The clients' file is older than the frontends' directory, and has one group with one lease.
        let deployment = Rc::make_mut(&mut cluster.deployment);
        for (signed, root) in deployment.directories.iter_mut().zip(&deployment.root_secrets) {
            let mut directory = signed.get_unverified().clone();
            directory.serial -= 1;
            directory.groups.truncate(1);
            *signed = Signed::sign(directory, root);
        }
        for client_count in 1..=2 {
            cluster.add_clients(1);
            cluster.wait_until_ready(client_count, 14 * SECOND);
        }
    }
}

#[test]
fn reports_are_identical_for_idle_and_overloaded_clients() {
    let record_reports = |checks_per_tick: u32| {
        let mut cluster = Cluster::start(&create_spec(Profile::Small, 200, 2, 8), 22);
        cluster.add_clients(2);
        cluster.wait_until_ready(2, 20 * SECOND);
        let mut reports = Vec::new();
        for tick in 0..30 {
            if tick % 10 == 0 {
                cluster.publish_version();
            }
            (0..checks_per_tick).for_each(|index| cluster.submit_check(0, (tick * checks_per_tick + index).into()));
            cluster.world.run_for(TICK);
            for operator in Operator::BOTH {
                reports.extend((0..2).map(|index| format!("{:?}", cluster.get_frontend_report(operator, index))));
                for index in 0..6 {
                    let host = cluster.get_host(operator, Role::Worker, index);
                    reports.extend(
                        cluster
                            .world
                            .with_node(host, |worker: &mut Worker, now| format!("{:?}", worker.get_status(now))),
                    );
                }
            }
        }
        (reports, cluster.collect_results(5 * SECOND))
    };
    let ((idle_reports, _), (busy_reports, results)) = (record_reports(0), record_reports(40));
    assert!(results.answer_count > 50 && !results.refusals.is_empty(), "the client is overloaded");
    assert_eq!((idle_reports.len(), busy_reports.len()), (30 * 16, 30 * 16));
    idle_reports.iter().zip(&busy_reports).for_each(|(idle, busy)| assert_eq!(idle, busy));
}

#[test]
fn worker_stays_caught_up_through_an_update_but_not_after_a_restart_that_missed_one() {
    let mut cluster = start_reference(1, 23);
    let host = cluster.get_host(Operator::A, Role::Worker, 0);
    let record_states = |cluster: &mut Cluster| {
        let states = (0..200).map(|_| {
            cluster.world.run_for(SECOND / 100);
            let report = cluster.world.with_node(host, |worker: &mut Worker, now| worker.get_status(now)).unwrap();
            (report.is_caught_up, report.held_versions)
        });
        states.collect::<std::collections::BTreeSet<_>>().into_iter().collect::<Vec<_>>()
    };
    cluster.publish_version();
    assert_eq!(record_states(&mut cluster), [(true, vec![1]), (true, vec![1, 2])]);
    cluster.world.crash_host(host, Crash::Kill);
    cluster.publish_version();
    cluster.world.start_host(host);
    let states = record_states(&mut cluster);
    assert!(states.iter().all(|(is_caught_up, versions)| *is_caught_up == (*versions == [1, 2, 3])), "{states:?}");
    assert!(states.len() > 2 && states.last().unwrap().0, "the worker passes through its old slice: {states:?}");
}

#[test]
fn frontend_does_not_take_its_own_pause_for_silent_workers() {
    let mut cluster = start_reference(1, 24);
    let frontend = cluster.get_host(Operator::A, Role::Frontend, 0);
    let workers: Vec<_> = (0..8).map(|index| cluster.get_host(Operator::A, Role::Worker, index)).collect();
    // The frontend's first tick after the pause precedes the workers' datagrams.
    cluster.world.partition_one_way(&workers, &[frontend]);
    cluster.world.pause_host(frontend);
    cluster.world.run_for(TICK);
    cluster.world.resume_host(frontend);
    cluster.world.run_for(TICK / 100);
    assert_eq!(cluster.get_frontend_report(Operator::A, 0).spare_shard_count, 2);
    cluster.world.run_for(TICK);
    assert_eq!(cluster.get_frontend_report(Operator::A, 0).spare_shard_count, -2);
}

#[test]
fn frontend_reports_workers_that_do_not_receive_its_keys_and_counts_refusals_by_reason() {
    let mut cluster = start_reference(1, 25);
    let frontend = cluster.get_host(Operator::A, Role::Frontend, 0);
    let workers: Vec<_> = (0..8).map(|index| cluster.get_host(Operator::A, Role::Worker, index)).collect();
    let frontends = [frontend, cluster.get_host(Operator::A, Role::Frontend, 1)];
    assert!(cluster.get_frontend_report(Operator::A, 0).has_answering_workers);
    cluster.world.partition_one_way(&frontends, &workers);
    cluster.world.run_for(10 * SECOND);
    let report = cluster.get_frontend_report(Operator::A, 0);
    assert!(!report.has_answering_workers && report.spare_shard_count >= 0 && report.counters.refused > 0);
    let expected = RefusalCounters { timeout: report.counters.refused, ..RefusalCounters::default() };
    assert_eq!(report.counters.refusals, expected);

    cluster.world.partition_one_way(&workers, &frontends);
    cluster.world.run_for(3 * SECOND);
    assert!(cluster.get_frontend_report(Operator::A, 0).counters.refusals.too_few_workers > 0);
    cluster.world.heal_partitions();
    cluster.world.run_for(3 * SECOND);
    assert!(cluster.get_frontend_report(Operator::A, 0).has_answering_workers);
}
