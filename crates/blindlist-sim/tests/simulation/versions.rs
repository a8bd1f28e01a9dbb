//! Publishers and stores that crash, compete, restart together or lose their disks.

use blindlist_protocol::{Operator, Role};
use blindlist_runtime::simulation::Crash;
use blindlist_sim::{DiskFault, Fault, HostFault, Parameters, Simulation};

use crate::{BEYOND_FRESHNESS, SECOND, TestResult, count_results, crash_hosts, start_with_updates};

#[test]
fn publisher_crash_at_every_step_of_a_publication_blocks_nothing() -> TestResult {
    let mut simulation = Simulation::start(1, Parameters::default())?;
    simulation.allow_refusals(false);
    let publisher = vec![simulation.cluster().list_role(Role::Publisher)[0]];
    for step in 0..12 {
        // A publication takes about five replication ticks once the least interval between versions has passed.
        simulation.run_for(2 * SECOND)?;
        simulation.request_update(0);
        simulation.run_for(step * SECOND / 8)?;
        simulation.run_with_fault(
            crash_hosts(&publisher, [DiskFault::Current, DiskFault::Empty][step as usize % 2]),
            SECOND,
        )?;
        simulation.publish_update()?;
        simulation.request_update(0);
        simulation.run_with_fault(
            Fault::Hosts(publisher.clone(), HostFault::CrashInJob(Crash::PowerLoss, step.into())),
            5 * SECOND,
        )?;
    }
    simulation.finish()
}

#[test]
fn store_power_loss_at_every_disk_operation_loses_no_version() -> TestResult {
    let mut simulation = start_with_updates(2, Parameters::default())?;
    let stores = simulation.cluster().list_role(Role::Store);
    for operation_count in 0..24 {
        simulation.request_update(0);
        simulation.run_with_fault(
            Fault::Hosts(stores.clone(), HostFault::CrashInJob(Crash::PowerLoss, operation_count)),
            5 * SECOND,
        )?;
    }
    assert!(simulation.get_saved_version() > 5);
    simulation.finish()
}

/// An old and a new publisher each reach one operator with the same version number.
#[test]
fn two_publishers_that_each_reach_one_operator_save_one_version_per_number() -> TestResult {
    for delay_step in 0..4 {
        let mut simulation = start_with_updates(3, Parameters::default())?;
        let cluster = simulation.cluster();
        let (publishers, stores) = (
            cluster.list_role(Role::Publisher),
            Operator::BOTH.map(|operator| cluster.list_nodes(operator, Role::Store)),
        );
        simulation.run_for(2 * SECOND)?;
        simulation.request_update(0);
        simulation.start_fault(Fault::Partition(stores[0].clone(), stores[1].clone()));
        simulation.start_fault(Fault::Partition(vec![publishers[0]], stores[1].clone()));
        // The old publisher keeps sending to A, but cannot hear that it is fenced.
        simulation.start_fault(Fault::OneWayPartition(stores[0].clone(), vec![publishers[0]]));
        simulation.start_fault(Fault::Takeover);
        simulation.run_for(SECOND + delay_step * SECOND / 2)?;
        simulation.run_with_fault(Fault::Partition(vec![publishers[1]], stores[0].clone()), 6 * SECOND)?;
        simulation.finish()?;
        assert_eq!(publishers.iter().filter(|&&host| simulation.cluster().is_serving(host)).count(), 1);
    }
    Ok(())
}

/// Waiting for a caught-up peer deadlocks when all stores restart.
#[test]
fn all_stores_restart_at_once_and_refuse_only_without_a_publisher() -> TestResult {
    let mut simulation = Simulation::start(4, Parameters::default())?;
    simulation.publish_update()?;
    let stores = simulation.cluster().list_role(Role::Store);
    simulation.allow_refusals(false);
    simulation.run_with_fault(crash_hosts(&stores, DiskFault::Current), SECOND)?;
    assert!(count_results(&mut simulation, BEYOND_FRESHNESS)?.0 > 0);
    // Without a publisher they cannot tell their disks from old copies.
    simulation.allow_refusals(true);
    simulation.start_fault(crash_hosts(&simulation.cluster().list_role(Role::Publisher), DiskFault::Current));
    simulation.run_with_fault(crash_hosts(&stores, DiskFault::Current), SECOND)?;
    assert!(count_results(&mut simulation, BEYOND_FRESHNESS)?.0 > 0);
    let mut statuses = stores.iter().map(|&host| simulation.cluster().get_store_status(host).unwrap());
    assert!(statuses.all(|status| status.is_caught_up && !status.is_vouching));
    assert_eq!(count_results(&mut simulation, 8 * SECOND)?.0, 0);
    simulation.finish()
}

/// One peer is not enough, because it may be as far behind as the store that asks it.
#[test]
fn store_with_an_old_disk_does_not_recover_from_one_lagging_peer() -> TestResult {
    for disk in [DiskFault::Empty, DiskFault::Old] {
        let mut simulation = Simulation::start(5, Parameters::default())?;
        let (stores, publishers) =
            (simulation.cluster().list_role(Role::Store), simulation.cluster().list_role(Role::Publisher));
        let others = [&stores[2..], &publishers].concat();
        simulation.start_fault(Fault::Partition(vec![stores[1]], others.clone()));
        let lag = simulation.start_fault(Fault::Partition(vec![stores[1]], vec![stores[0]]));
        let version = simulation.get_saved_version();
        simulation.request_update(0);
        simulation.wait_until("version", 10 * SECOND, |simulation| simulation.get_saved_version() > version)?;
        simulation.start_fault(Fault::Partition(vec![stores[0]], others));
        simulation.run_with_fault(crash_hosts(&stores[..1], disk), SECOND)?;
        simulation.end_fault(lag);
        simulation.run_for(BEYOND_FRESHNESS)?;
        assert!(!simulation.cluster().get_store_status(stores[0]).unwrap().is_caught_up);
        simulation.finish()?;
    }
    Ok(())
}

/// A receipt from before a wipe must not complete a certificate.
#[test]
fn receipt_from_before_a_wipe_completes_no_certificate() -> TestResult {
    let mut simulation = Simulation::start(6, Parameters::default())?;
    let stores = simulation.cluster().list_role(Role::Store);
    let next_version = simulation.get_saved_version() + 1;
    let has_receipt = |simulation: &Simulation, host| {
        simulation.cluster().get_store_status(host).unwrap().receipt_version == Some(next_version)
    };
    let external_hosts = [&stores[3..], &simulation.cluster().list_role(Role::Publisher)].concat();
    // B stages first. It votes only once it hears that A has staged the version, from A or from the leader.
    let partition_to_a = simulation.start_fault(Fault::OneWayPartition(external_hosts.clone(), stores[..3].to_vec()));
    simulation.request_update(0);
    simulation.wait_until("staging at B", 10 * SECOND, |simulation| {
        let get_staged = |&host| simulation.cluster().get_store_status(host).unwrap().replica.staged_version;
        stores[3..].iter().all(|host| get_staged(host).is_some())
    })?;
    let senders = [&stores[..3], &external_hosts[3..]].concat();
    let partition_to_b = simulation.start_fault(Fault::OneWayPartition(senders, stores[3..].to_vec()));
    simulation.end_fault(partition_to_a);
    simulation.run_for(4 * SECOND)?;
    // Stores 1 and 2 have voted, but hear only each other, so store 0 is the only one of A that signs.
    let partition_from_b = simulation.start_fault(Fault::OneWayPartition(external_hosts.clone(), vec![stores[1]]));
    simulation.start_fault(Fault::OneWayPartition(external_hosts.clone(), vec![stores[2]]));
    let separation = simulation.start_fault(Fault::OneWayPartition(vec![stores[0]], stores[1..3].to_vec()));
    simulation.end_fault(partition_to_b);
    simulation.wait_until("receipt", 10 * SECOND, |simulation| has_receipt(simulation, stores[0]))?;
    simulation.run_for(SECOND)?;
    assert!(has_receipt(&simulation, stores[3]) && !has_receipt(&simulation, stores[1]));
    // B and the publisher keep that receipt. Only store 0's peers meet its new process, which can store nothing.
    simulation.start_fault(Fault::OneWayPartition(vec![stores[0]], external_hosts));
    simulation.start_fault(Fault::Hosts(vec![stores[0]], HostFault::FullDisk(0)));
    simulation.run_with_fault(crash_hosts(&stores[..1], DiskFault::Empty), SECOND)?;
    simulation.end_fault(separation);
    simulation.run_for(3 * SECOND)?;
    simulation.end_fault(partition_from_b);
    simulation.run_for(6 * SECOND)?;
    assert!(has_receipt(&simulation, stores[1]));
    assert_eq!(simulation.get_saved_version(), next_version - 1);
    simulation.finish()
}

/// With one store dead, a second one that restarts has only one peer of its own operator.
#[test]
fn one_dead_store_and_one_restart_stop_no_lookup_and_no_version() -> TestResult {
    for publisher_count in 1..=3 {
        let mut parameters = Parameters::default();
        parameters.spec.publisher_count = publisher_count;
        let mut simulation = start_with_updates(7, parameters)?;
        simulation.allow_refusals(false);
        let stores = simulation.cluster().list_nodes(Operator::A, Role::Store);
        simulation.start_fault(crash_hosts(&stores[..1], DiskFault::Current));
        for disk in [DiskFault::Current, DiskFault::Old, DiskFault::Empty] {
            simulation.run_with_fault(crash_hosts(&stores[1..2], disk), SECOND)?;
            let version = simulation.get_saved_version();
            simulation.run_for(BEYOND_FRESHNESS)?;
            assert!(simulation.get_saved_version() > version, "{disk:?}");
            let status = simulation.cluster().get_store_status(stores[1]).unwrap();
            assert_eq!((status.is_caught_up, status.is_vouching), (true, true), "{disk:?}");
        }
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn operator_and_publisher_that_lose_every_disk_recover_the_whole_history() -> TestResult {
    let mut simulation = start_with_updates(8, Parameters::default())?;
    for operator in Operator::BOTH {
        simulation.run_for(15 * SECOND)?;
        let hosts = simulation.cluster().find_servers(|node| node.party != operator.other().into());
        simulation.run_with_fault(crash_hosts(&hosts, DiskFault::Empty), SECOND)?;
        simulation.wait_for_recovery()?;
    }
    simulation.finish()
}

#[test]
fn full_disks_delay_versions_and_stop_no_lookup() -> TestResult {
    let mut simulation = start_with_updates(9, Parameters::default())?;
    simulation.allow_refusals(false);
    let version = simulation.get_saved_version();
    let hosts = simulation.cluster().find_servers(|node| node.party == Operator::A.into());
    simulation.run_with_fault(Fault::Hosts(hosts, HostFault::FullDisk(0)), BEYOND_FRESHNESS)?;
    assert_eq!(simulation.get_saved_version(), version);
    simulation.finish()
}

/// The transfer of this update to a worker takes longer than the freshness bound.
#[test]
fn large_update_reaches_the_workers_before_its_predecessor_expires() -> TestResult {
    let mut parameters = Parameters::default();
    parameters.spec.settings.worker_lane_bytes = 4000;
    let mut simulation = Simulation::start(10, parameters)?;
    simulation.allow_refusals(false);
    let version = simulation.get_saved_version();
    simulation.request_update(3000);
    simulation.wait_until("version", 200 * SECOND, |simulation| simulation.get_saved_version() > version + 1)?;
    simulation.run_for(BEYOND_FRESHNESS)?;
    simulation.finish()
}

/// The update replaces the table, so no patch leads from the newest version to its parent.
#[test]
fn restarted_workers_regain_every_version_that_frontends_list() -> TestResult {
    for (disk, is_parent_used) in
        [DiskFault::Current, DiskFault::Empty].into_iter().flat_map(|disk| [(disk, false), (disk, true)])
    {
        let mut parameters = Parameters::default();
        if is_parent_used {
            // The clients have 150 s to leave the parent.
            parameters.use_fleet_links(30_000);
        }
        let generation = &mut parameters.spec.generation;
        (generation.freshness_ms, generation.publish_interval_ms) = (600_000, 300_000);
        let mut simulation = Simulation::start(12, parameters)?;
        let version = simulation.get_saved_version();
        simulation.request_update(3000);
        simulation.wait_until("version", 200 * SECOND, |simulation| simulation.get_saved_version() > version)?;
        simulation.wait_for_recovery()?;
        let workers = simulation.cluster().list_role(Role::Worker);
        simulation.run_with_fault(crash_hosts(&workers, disk), SECOND)?;
        simulation.wait_for_recovery()?;
        let get_held = |&worker: &usize| simulation.cluster().get_worker_status(worker).unwrap().held_versions;
        let held_lists = Vec::from_iter(workers.iter().map(get_held));
        // The frontend sees the workers' versions in its next control tick.
        simulation.run_for(SECOND)?;
        let cluster = simulation.cluster();
        let frontend = cluster.get_frontend_status(cluster.list_role(Role::Frontend)[0]).unwrap();
        let listed: Vec<_> = frontend.versions.iter().map(|version| version.number).collect();
        assert!(listed == [version, version + 1] || !is_parent_used && listed == [version + 1], "{listed:?}");
        for held in held_lists {
            assert!(held == listed || !is_parent_used && held == [version, version + 1], "{disk:?} {held:?}");
        }
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn write_that_fails_after_a_long_time_is_soon_repeated() -> TestResult {
    let mut simulation = Simulation::start(11, Parameters::default())?;
    let store = simulation.cluster().list_role(Role::Store)[0];
    let get_status = |simulation: &Simulation| simulation.cluster().get_store_status(store).unwrap();
    simulation.start_fault(Fault::Hosts(vec![store], HostFault::FullDisk(0)));
    simulation.request_update(0);
    simulation
        .wait_until("failed write", 10 * SECOND, |simulation| get_status(simulation).replica.disk_error_count > 0)?;
    // The next attempt is slow, and the process is paused while it runs.
    let slow_jobs = simulation.start_fault(Fault::Hosts(vec![store], HostFault::SlowJobs(1000 * SECOND)));
    simulation.run_for(SECOND)?;
    simulation.end_fault(slow_jobs);
    simulation.run_with_fault(Fault::Hosts(vec![store], HostFault::Pause), BEYOND_FRESHNESS)?;
    simulation.run_for(SECOND)?;
    simulation.end_all_faults();
    let version = Some(simulation.get_saved_version());
    simulation.wait_until("retry", 35 * SECOND, |simulation| get_status(simulation).saved_version >= version)?;
    simulation.finish()
}

#[test]
fn lost_leader_stalled_disk_and_cut_between_the_operators_stop_no_lookup_and_no_version() -> TestResult {
    let mut parameters = Parameters::default();
    parameters.spec.publisher_count = 3;
    let mut simulation = start_with_updates(9, parameters)?;
    simulation.allow_refusals(false);
    let cluster = simulation.cluster();
    let (publishers, [a, b]) =
        (cluster.list_role(Role::Publisher), Operator::BOTH.map(|operator| cluster.list_nodes(operator, Role::Store)));
    let stall = Fault::Hosts(vec![publishers[1]], HostFault::StalledDisk);
    // The faults add up.
    for fault in [crash_hosts(&publishers[..1], DiskFault::Empty), Fault::Partition(a, b), stall] {
        simulation.start_fault(fault.clone());
        simulation.run_for(15 * SECOND)?;
        let version = simulation.get_saved_version();
        assert!(count_results(&mut simulation, BEYOND_FRESHNESS)?.0 > 0);
        assert!(simulation.get_saved_version() > version, "{fault:?}");
    }
    simulation.finish()
}
