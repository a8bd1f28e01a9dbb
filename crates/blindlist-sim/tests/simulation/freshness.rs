//! Nodes that are cut off, or asleep, stop answering before their version is too old.

use blindlist_client::{CheckResult, Refusal};
use blindlist_protocol::{Operator, Role};
use blindlist_sim::{DiskFault, Fault, HostFault, Parameters, PlantedBug, Simulation};

use crate::{BEYOND_FRESHNESS, SECOND, TestResult, URL, count_results, crash_hosts, start_with_updates};

/// Runs while newer versions are saved that the clients cannot use: they answer at first, and then only refuse.
fn expect_expiry(mut simulation: Simulation) -> TestResult {
    simulation.request_update(0);
    assert!(count_results(&mut simulation, BEYOND_FRESHNESS)?.0 > 0);
    let (answer_count, refusal_count) = count_results(&mut simulation, 8 * SECOND)?;
    assert!(answer_count == 0 && refusal_count > 0);
    assert!(simulation.statistics().get_count("max staleness, in 1/1000 of the bound") > 500);
    simulation.serve_filter_files(true);
    simulation.finish()
}

#[test]
fn frontends_that_are_cut_off_from_their_stores_refuse_in_time() -> TestResult {
    let mut simulation = Simulation::start(1, Parameters { load: 0.5, ..Parameters::default() })?;
    let cluster = simulation.cluster();
    simulation.start_fault(Fault::Partition(cluster.list_role(Role::Frontend), cluster.list_role(Role::Store)));
    expect_expiry(simulation)
}

#[test]
fn prefilter_of_an_isolated_client_expires() -> TestResult {
    let mut parameters = Parameters { load: 0.5, ..Parameters::default() };
    parameters.spec.generation.prefilter_bits = Some(40);
    let mut simulation = Simulation::start(2, parameters)?;
    simulation.start_fault(Fault::Hosts(simulation.cluster().list_clients(), HostFault::Isolate));
    simulation.serve_filter_files(false);
    expect_expiry(simulation)
}

/// A store cannot know whether its receipt completed a certificate elsewhere.
#[test]
fn stores_that_never_hear_of_the_certificate_stop_vouching_in_time() -> TestResult {
    let mut simulation = Simulation::start(3, Parameters { load: 0.5, ..Parameters::default() })?;
    let (stores, publishers) =
        (simulation.cluster().list_role(Role::Store), simulation.cluster().list_role(Role::Publisher));
    let frontends = simulation.cluster().list_nodes(Operator::B, Role::Frontend);
    let next_version = simulation.get_saved_version() + 1;
    // A's stores get no receipt from B, whose stores are slow to write theirs.
    simulation.start_fault(Fault::Hosts(stores[3..].to_vec(), HostFault::SlowJobs(SECOND)));
    simulation.request_update(0);
    simulation.wait_until("receipts of A", 30 * SECOND, |simulation| {
        let has_receipt = |&&host: &&usize| {
            simulation.cluster().get_store_status(host).unwrap().receipt_version == Some(next_version)
        };
        stores[..3].iter().filter(has_receipt).count() >= 2
    })?;
    simulation.start_fault(Fault::OneWayPartition([&stores[3..], &publishers].concat(), stores[..3].to_vec()));
    simulation.run_for(BEYOND_FRESHNESS)?;
    assert_eq!(simulation.get_saved_version(), next_version);
    assert!(simulation.cluster().is_serving(frontends[0]));
    for frontend in simulation.cluster().list_nodes(Operator::A, Role::Frontend) {
        assert_eq!(simulation.cluster().get_frontend_status(frontend).unwrap().versions, []);
    }
    simulation.finish()
}

/// A clock that stops during suspend lets a client trust its cache after it wakes.
/// `delay_count` delays the suspension by that many eighths of a tick.
pub fn wake_client_after_updates(planted_bug: Option<PlantedBug>, delay_count: u32) -> TestResult {
    let mut simulation = start_with_updates(4, Parameters { planted_bug, ..Parameters::default() })?;
    let client = simulation.cluster().list_clients()[0];
    // Each caller has its own cache.
    for _ in 0..4 {
        simulation.check_url(client, URL)?;
    }
    simulation.run_for(simulation.cluster().link_profile().request_interval() * delay_count / 8)?;
    simulation.run_with_fault(Fault::Hosts(vec![client], HostFault::Suspend), 2 * BEYOND_FRESHNESS)?;
    simulation.start_fault(Fault::Hosts(vec![client], HostFault::Isolate));
    let expected = CheckResult::Refused {
        reason: Refusal::NoFreshVersion { filter_age: None },
        suspected: false,
        threat_type: None,
        verified_threat_type: None,
    };
    assert_eq!(simulation.check_url(client, URL)?, expected);
    simulation.finish()
}

#[test]
fn client_that_wakes_from_suspend_trusts_nothing_expired() -> TestResult {
    [0, 4].into_iter().try_for_each(|delay_count| wake_client_after_updates(None, delay_count))
}

#[test]
fn publisher_outage_stops_no_lookup() -> TestResult {
    let mut simulation = Simulation::start(5, Parameters::default())?;
    simulation.allow_refusals(false);
    let publishers = simulation.cluster().list_role(Role::Publisher);
    simulation.run_with_fault(crash_hosts(&publishers, DiskFault::Current), 3 * BEYOND_FRESHNESS)?;
    simulation.finish()
}
