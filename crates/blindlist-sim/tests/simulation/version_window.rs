//! Which versions stay served, at the client tick and the intervals of profile `fleet`.

use blindlist_client::{CheckResult, Protection};
use blindlist_protocol::{DeploymentSpec, MAX_LIVE_VERSIONS, MIN_LIVE_VERSIONS, Operator, Profile, Role};
use blindlist_sim::{DiskFault, Parameters, Simulation, Violation};

use crate::{SECOND, TestResult, crash_hosts, sum_slot_counters};

const CLIENT_COUNT: usize = 6;
const TICK_SECONDS: u32 = 30;
/// Without a prefilter its 12 expressions need more lookups than the queue holds.
const UNLISTED_URL: &str = "https://a.b.unlisted.test/one/two/page";

/// Returns idle clients that send slots, and a publisher without periodic versions.
fn start_fleet(seed: u64) -> Result<Simulation, Violation> {
    let mut parameters = Parameters { client_count: CLIENT_COUNT, load: 0.0, ..Parameters::default() };
    parameters.use_pool(2, 1);
    let DeploymentSpec { generation, settings, publisher_count, .. } = &mut parameters.spec;
    *generation = DeploymentSpec::new(Profile::Fleet, generation.max_records).unwrap().generation;
    (generation.publish_interval_ms, *publisher_count) = (u32::MAX, 1);
    (settings.batch_interval_ms, settings.reply_delay_ms, settings.reply_timeout_ms) = (250, 2000, 2000);
    settings.leases_per_group = 4 * CLIENT_COUNT as u32;
    let mut simulation = Simulation::start(seed, parameters)?;
    simulation.run_for(2 * TICK_SECONDS * SECOND)?;
    Ok(simulation)
}

fn save_version(simulation: &mut Simulation, extra_record_count: usize) -> TestResult {
    let version = simulation.get_saved_version();
    simulation.request_update(extra_record_count);
    simulation.wait_until("version", 200 * SECOND, |simulation| simulation.get_saved_version() > version)?;
    // The publisher reports the outcome before it takes the next request.
    simulation.run_for(SECOND)
}

/// Runs for `seconds`, in which every client must answer an unlisted URL from its prefilter.
fn run_with_unlisted_checks(simulation: &mut Simulation, seconds: u32) -> TestResult {
    let end = simulation.cluster().get_time() + seconds * SECOND;
    while simulation.cluster().get_time() < end {
        for client in simulation.cluster().list_clients() {
            let result = simulation.check_url(client, UNLISTED_URL)?;
            assert!(matches!(result, CheckResult::NotListed { .. }), "{result:?}");
        }
    }
    Ok(())
}

fn count_failed_slots(simulation: &Simulation) -> u64 {
    sum_slot_counters(simulation, |slots| slots.late + slots.refused + slots.lost + slots.invalid)
}

fn assert_newest_in_use(simulation: &Simulation) {
    for client in simulation.cluster().list_clients() {
        let status = simulation.cluster().get_client_status(client).unwrap();
        assert_eq!([status.version, status.filter_version], [Some(simulation.get_saved_version()); 2]);
    }
}

/// Returns the versions that the first frontend lists, and those that the first worker holds.
fn list_served_versions(simulation: &Simulation) -> [Vec<u64>; 2] {
    let cluster = simulation.cluster();
    let frontend = cluster.get_frontend_status(cluster.list_role(Role::Frontend)[0]).unwrap();
    let worker = cluster.get_worker_status(cluster.list_role(Role::Worker)[0]).unwrap();
    [frontend.versions.iter().map(|version| version.number).collect(), worker.held_versions]
}

#[test]
fn versions_at_the_highest_rate_cost_no_slot_and_unused_ones_are_dropped() -> TestResult {
    let mut simulation = start_fleet(1)?;
    let (start_time, failed_count) = (simulation.cluster().get_time(), count_failed_slots(&simulation));
    (0..3).try_for_each(|_| save_version(&mut simulation, 0))?;
    assert!(simulation.cluster().get_time() - start_time < 15 * SECOND);
    for _ in 0..MAX_LIVE_VERSIONS {
        save_version(&mut simulation, 0)?;
        run_with_unlisted_checks(&mut simulation, 1)?;
    }
    run_with_unlisted_checks(&mut simulation, 7 * TICK_SECONDS)?;
    assert_newest_in_use(&simulation);
    assert_eq!(count_failed_slots(&simulation), failed_count);
    assert_eq!(list_served_versions(&simulation).map(|versions| versions.len()), [MIN_LIVE_VERSIONS; 2]);
    Ok(())
}

#[test]
fn clients_without_static_files_follow_a_burst_through_their_lanes() -> TestResult {
    let mut simulation = start_fleet(2)?;
    simulation.serve_filter_files(false);
    let failed_count = count_failed_slots(&simulation);
    (0..5).try_for_each(|_| save_version(&mut simulation, 0))?;
    run_with_unlisted_checks(&mut simulation, 14 * TICK_SECONDS)?;
    assert_newest_in_use(&simulation);
    assert_eq!(count_failed_slots(&simulation), failed_count);
    Ok(())
}

/// Cuts the power of operator A `delay_ms` after an update was submitted.
fn check_power_loss(seed: u64, delay_ms: u32, includes_publisher: bool) -> TestResult {
    let mut simulation = start_fleet(seed)?;
    // Its delta takes the lanes more than one tick.
    simulation.request_update(80);
    simulation.run_for(delay_ms * SECOND / 1000)?;
    let hosts = simulation
        .cluster()
        .find_servers(|node| node.party == Operator::A.into() || includes_publisher && node.role == Role::Publisher);
    let fault = simulation.start_fault(crash_hosts(&hosts, DiskFault::Current));
    run_with_unlisted_checks(&mut simulation, 70)?;
    simulation.end_fault(fault);
    while !hosts.iter().all(|&host| simulation.cluster().is_serving(host)) {
        assert!(simulation.cluster().get_time().0 < (200 * SECOND).as_nanos() as u64, "the servers are not ready");
        run_with_unlisted_checks(&mut simulation, 1)?;
    }
    let count_refused = |simulation: &Simulation| sum_slot_counters(simulation, |slots| slots.refused);
    run_with_unlisted_checks(&mut simulation, 3)?;
    let refused_count = count_refused(&simulation);
    run_with_unlisted_checks(&mut simulation, 4 * TICK_SECONDS)?;
    let on_time_count = sum_slot_counters(&simulation, |slots| slots.on_time);
    run_with_unlisted_checks(&mut simulation, TICK_SECONDS)?;
    assert_eq!(count_refused(&simulation), refused_count, "delay_ms={delay_ms}");
    assert!(sum_slot_counters(&simulation, |slots| slots.on_time) >= on_time_count + CLIENT_COUNT as u64);
    assert_newest_in_use(&simulation);
    Ok(())
}

#[test]
fn operator_that_loses_power_during_or_after_a_version_serves_what_its_clients_hold() -> TestResult {
    (3..).zip([600, 1200, 15_000]).try_for_each(|(seed, delay_ms)| check_power_loss(seed, delay_ms, false))
}

#[test]
fn operator_that_loses_power_with_the_publisher_serves_the_version_that_it_last_listed() -> TestResult {
    check_power_loss(6, 36_000, true)
}

/// The workers drop the version of the clients' prefilters, and no static file brings those up to date.
#[test]
fn two_table_replacements_without_static_files_stop_no_slot_beyond_one_tick() -> TestResult {
    let mut simulation = start_fleet(7)?;
    simulation.serve_filter_files(false);
    save_version(&mut simulation, 3000)?;
    let first_time = simulation.cluster().get_time();
    save_version(&mut simulation, 3000)?;
    assert!(simulation.cluster().get_time() - first_time >= 4 * TICK_SECONDS * SECOND);
    run_with_unlisted_checks(&mut simulation, TICK_SECONDS + 5)?;
    let failed_count = count_failed_slots(&simulation);
    run_with_unlisted_checks(&mut simulation, 3 * TICK_SECONDS)?;
    let newest = simulation.get_saved_version();
    assert_eq!(list_served_versions(&simulation), [[newest - 1, newest]; 2]);
    assert_eq!(count_failed_slots(&simulation), failed_count);
    Ok(())
}

/// The simulator checks that no answer is from an older version than an earlier one.
#[test]
fn retired_prefilter_is_degraded_and_answers_only_until_the_slots_have() -> TestResult {
    let mut simulation = start_fleet(8)?;
    simulation.serve_filter_files(false);
    let filter_number = simulation.get_saved_version();
    (0..2).try_for_each(|_| save_version(&mut simulation, 3000))?;
    run_with_unlisted_checks(&mut simulation, 2 * TICK_SECONDS + 5)?;
    let (client, newest) = (simulation.cluster().list_clients()[0], simulation.get_saved_version());
    assert_eq!(simulation.check_url(client, "unlisted.test")?, CheckResult::NotListed { version: filter_number });
    let result = simulation.check_url(client, "marker.test")?;
    assert!(matches!(result, CheckResult::Listed { version, .. } if version == newest), "{result:?}");
    assert_eq!(simulation.check_url(client, "unlisted.test")?, CheckResult::NotListed { version: newest });
    for client in simulation.cluster().list_clients() {
        let status = simulation.cluster().get_client_status(client).unwrap();
        assert!(matches!(status.protection, Protection::Degraded(_)), "{status:?}");
        assert_eq!(status.version, Some(filter_number), "the prefilter must still be fresh");
    }
    Ok(())
}
