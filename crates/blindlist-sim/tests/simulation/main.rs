//! Whole deployments in the deterministic simulator. Every checker runs throughout every test.

mod availability;
mod backups;
mod freshness;
mod keys;
mod located;
mod malicious;
mod planted;
mod pool;
mod privacy;
mod profile_change;
mod provisional_sessions;
mod resizes;
mod restores;
mod seeds;
mod stripes;
mod transfers;
mod version_window;
mod versions;

use std::time::Duration;

use blindlist_client::SlotCounters;
use blindlist_runtime::simulation::{Crash, HostId};
use blindlist_sim::{DiskFault, Fault, HostFault, Parameters, Simulation, Violation};

type TestResult = Result<(), Violation>;

const SECOND: Duration = Duration::from_secs(1);
/// Longer than the freshness bound of the default parameters.
const BEYOND_FRESHNESS: Duration = Duration::from_secs(22);
/// Has four expressions, which every update changes.
const URL: &str = "https://www.site0.test/page";

fn crash_hosts(hosts: &[HostId], disk: DiskFault) -> Fault {
    Fault::Hosts(hosts.to_vec(), HostFault::Crash(Crash::PowerLoss, disk))
}

/// Returns a cluster that serves, and whose list is updated every few seconds.
fn start_with_updates(seed: u64, parameters: Parameters) -> Result<Simulation, Violation> {
    let mut simulation = Simulation::start(seed, parameters)?;
    simulation.set_update_interval(Some(4 * SECOND));
    Ok(simulation)
}

/// Returns the slots of profile `fleet` on a pool of four workers with one spare.
fn create_pool_parameters() -> Parameters {
    let mut parameters = Parameters::default();
    parameters.use_located_slots();
    parameters.use_pool(4, 1);
    parameters
}

fn sum_slot_counters(simulation: &Simulation, select: fn(SlotCounters) -> u64) -> u64 {
    let cluster = simulation.cluster();
    cluster.list_clients().into_iter().map(|client| select(cluster.get_client_status(client).unwrap().slots)).sum()
}

/// Runs for `duration` and returns the answers and refusals in that time.
fn count_results(simulation: &mut Simulation, duration: Duration) -> Result<(u64, u64), Violation> {
    let get_counts =
        |simulation: &Simulation| ["answers", "refusals"].map(|name| simulation.statistics().get_count(name));
    let before = get_counts(simulation);
    simulation.run_for(duration)?;
    let after = get_counts(simulation);
    Ok((after[0] - before[0], after[1] - before[1]))
}
