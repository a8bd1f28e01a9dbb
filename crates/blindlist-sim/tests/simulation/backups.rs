//! Every store of an operator, or of both, returns to a backup.

use blindlist_protocol::{Operator, Role};
use blindlist_sim::{Attack, DiskFault, Fault, HostFault, Parameters, Promise, Simulation, Violation};

use crate::{BEYOND_FRESHNESS, SECOND, TestResult, count_results, crash_hosts};

/// Returns a simulation with a backup of every disk that is one saved version behind.
fn start_with_old_backup(seed: u64, parameters: Parameters) -> Result<Simulation, Violation> {
    let mut simulation = Simulation::start(seed, parameters)?;
    simulation.back_up_disks();
    simulation.publish_update()?;
    Ok(simulation)
}

/// Neither operator both knows and tells the truth, and the publisher is down.
#[test]
fn three_old_disks_and_an_operator_that_inflates_validities_give_no_stale_answer() -> TestResult {
    let parameters = Parameters { is_intercepted: true, load: 0.5, ..Parameters::default() };
    let mut simulation = Simulation::start(1, parameters)?;
    let cluster = simulation.cluster();
    let [stores, other_stores] = Operator::BOTH.map(|operator| cluster.list_nodes(operator, Role::Store));
    let (clients, publishers) = (cluster.list_clients(), cluster.list_role(Role::Publisher));
    simulation.back_up_disks();
    let version = simulation.get_saved_version();
    simulation.start_fault(Fault::Attack(Operator::B, Attack::InflateValidity));
    simulation.request_update(0);
    simulation.wait_until("version", 10 * SECOND, |simulation| simulation.get_saved_version() > version)?;
    assert!(clients.iter().all(|&host| simulation.cluster().get_client_status(host).unwrap().version == Some(version)));
    simulation.start_fault(crash_hosts(&publishers, DiskFault::Current));
    simulation.start_fault(Fault::Partition(stores.clone(), other_stores));
    simulation.run_with_fault(crash_hosts(&stores, DiskFault::Backup), SECOND)?;
    simulation.run_for(BEYOND_FRESHNESS)?;
    let status = simulation.cluster().get_store_status(stores[0]).unwrap();
    assert!(status.is_caught_up && status.saved_version == Some(version), "the old disks agree with each other");
    let (answer_count, refusal_count) = count_results(&mut simulation, 8 * SECOND)?;
    assert!(answer_count == 0 && refusal_count > 0);
    simulation.finish()
}

/// B cannot know of the loss. A must not vouch for the parent, and must fetch the version from B.
#[test]
fn receipts_that_outlive_three_disks_complete_a_certificate_at_the_other_operator() -> TestResult {
    let mut simulation = Simulation::start(2, Parameters::default())?;
    let cluster = simulation.cluster();
    let [stores, other_stores] = Operator::BOTH.map(|operator| cluster.list_nodes(operator, Role::Store));
    let external_hosts = [other_stores.clone(), cluster.list_role(Role::Publisher)].concat();
    simulation.back_up_disks();
    let version = simulation.get_saved_version();
    let slow_jobs = simulation.start_fault(Fault::Hosts(other_stores.clone(), HostFault::SlowJobs(3 * SECOND)));
    simulation.request_update(0);
    simulation.wait_until("receipts of A", 30 * SECOND, |simulation| {
        stores.iter().all(|&host| simulation.cluster().get_store_status(host).unwrap().receipt_version > Some(version))
    })?;
    // B's stores get the receipts, but do not hear each other's.
    let separations = [(0, 1), (0, 2), (1, 2)].map(|(first, second)| {
        simulation.start_fault(Fault::Partition(vec![other_stores[first]], vec![other_stores[second]]))
    });
    simulation.start_fault(Fault::OneWayPartition(other_stores.clone(), [&stores[..], &external_hosts[3..]].concat()));
    simulation.end_fault(slow_jobs);
    simulation.run_for(SECOND / 2)?;
    simulation.start_fault(Fault::Partition(stores.clone(), external_hosts));
    simulation.run_with_fault(crash_hosts(&stores, DiskFault::Backup), SECOND)?;
    assert_eq!(simulation.get_saved_version(), version);
    separations.into_iter().for_each(|id| simulation.end_fault(id));
    simulation.run_for(BEYOND_FRESHNESS)?;
    assert_eq!(simulation.get_saved_version(), version + 1);
    assert_eq!(simulation.cluster().get_store_status(stores[0]).unwrap().saved_version, Some(version));
    simulation.finish()
}

/// Restores B's stores, and then A's before B has fetched the newest version again. The publisher restarts afterwards.
fn restore_both_operators(publisher_disk: DiskFault) -> Result<Simulation, Violation> {
    let mut simulation = start_with_old_backup(3, Parameters::default())?;
    let cluster = simulation.cluster();
    let [stores, other_stores] = Operator::BOTH.map(|operator| cluster.list_nodes(operator, Role::Store));
    let publishers = cluster.list_role(Role::Publisher);
    simulation.start_fault(crash_hosts(&publishers, publisher_disk));
    let partition = simulation.start_fault(Fault::Partition(stores.clone(), other_stores.clone()));
    simulation.run_with_fault(crash_hosts(&other_stores, DiskFault::Backup), SECOND)?;
    simulation.run_for(12 * SECOND)?;
    simulation.run_with_fault(crash_hosts(&stores, DiskFault::Backup), SECOND)?;
    simulation.end_fault(partition);
    simulation.run_for(BEYOND_FRESHNESS)?;
    assert_eq!(count_results(&mut simulation, 8 * SECOND)?.0, 0);
    Ok(simulation)
}

#[test]
fn six_old_disks_refuse_until_the_publisher_returns_the_newest_version() -> TestResult {
    restore_both_operators(DiskFault::Current)?.finish()
}

#[test]
fn six_old_disks_and_a_restored_publisher_refuse_until_the_restore_is_declared() -> TestResult {
    let mut simulation = restore_both_operators(DiskFault::Backup)?;
    let lost_number = simulation.get_saved_version();
    simulation.end_all_faults();
    assert_eq!(count_results(&mut simulation, 20 * SECOND)?.0, 0);
    let cluster = simulation.cluster();
    for host in cluster.list_role(Role::Store) {
        let status = cluster.get_store_status(host).unwrap();
        let conflict_number = status.replica.history_conflict.map(|conflict| conflict.number);
        assert_eq!((status.saved_version, conflict_number), (Some(lost_number - 1), Some(lost_number)));
    }
    simulation.restore_version(lost_number - 1)?;
    simulation.finish()
}

/// This is the assumption of P3: no server has a copy of the version, or knows of it.
#[test]
fn old_disks_of_all_servers_lose_a_version_and_the_checker_reports_it() -> TestResult {
    let mut simulation = restore_both_operators(DiskFault::Backup)?;
    let hosts = [Role::Frontend, Role::Worker].map(|role| simulation.cluster().list_role(role)).concat();
    simulation.run_with_fault(crash_hosts(&hosts, DiskFault::Backup), SECOND)?;
    simulation.start_fault(Fault::AbandonedMirror);
    assert_eq!(simulation.finish().unwrap_err().promise, Promise::Durability);
    Ok(())
}
