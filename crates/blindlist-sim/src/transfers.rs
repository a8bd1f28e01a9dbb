//! Runs with a full table, lanes that need up to one and a half freshness bounds for it, and queued publications.
//!
//! The times are a tenth of those of profile `fleet`. Beside the usual checkers, a run bounds the time of a refill, the
//! latency of each publication, and the memory that stores keep afterwards.

use std::time::Duration;

use blindlist_protocol::{Operator, Role, STORE_COUNT};
use blindlist_runtime::simulation::{Crash, draw_bool};
use blindlist_runtime::{Random, SeededRandom};
use blindlist_server::list_slice_specs;
use blindlist_table::Geometry;

use crate::parameters::choose;
use crate::scheduler::Scheduler;
use crate::{DiskFault, Fault, HostFault, Parameters, Schedule, Simulation, Violation};

const TICK: Duration = Duration::from_secs(3);
/// The most that a table with one leaf takes.
const MAX_RECORDS: u64 = 7800;
/// The records of the list beside those that clients check.
const RECORD_COUNT: usize = 7600;
/// What building and requesting the objects of a table adds to its transfer.
const OBJECT_DELAY: Duration = Duration::from_secs(10);

/// A publication that waits in the publisher's queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum QueuedUpdate {
    /// Gives this many records new random details. Over 500 replace the table.
    Changes(usize),
    /// Gives the table this `max_records`.
    Resize(u64),
}

impl Parameters {
    /// Returns the links of profile `fleet` with a 3 s tick on `worker_count` workers, or with 0 on a coded cell.
    pub fn for_transfers(worker_count: usize, has_stripes: bool, transfer_ratio: f64) -> Self {
        let mut parameters = Self::default();
        parameters.use_fleet_links(TICK.as_millis() as u32);
        if has_stripes {
            parameters.use_stripes();
        }
        let spec = &mut parameters.spec;
        (spec.settings.pool_workers, spec.settings.data_shards) = (worker_count, if worker_count == 0 { 2 } else { 1 });
        (spec.settings.control_interval_ms, spec.replication_lane_bytes) = (250, 30_000);
        (spec.generation.max_records, spec.generation.min_version_interval_ms) = (MAX_RECORDS, 200);
        let layout = spec.generation.get_initial_layout().expect("the generation is valid");
        let specs = list_slice_specs(layout, &spec.settings, 0).expect("the settings are valid");
        let table_size: usize = specs.iter().map(|spec| spec.encoded_size()).sum();
        let transfer_time = spec.create_link_profile().freshness().mul_f64(transfer_ratio);
        let tick_count = transfer_time.div_duration_f64(spec.settings.control_interval());
        spec.settings.worker_lane_bytes = (table_size as f64 / STORE_COUNT as f64 / tick_count).max(256.0) as usize;
        parameters.load /= 2.0;
        parameters.transfer_time = Some(transfer_time + OBJECT_DELAY);
        parameters
    }

    pub(crate) fn draw_for_transfers(random: &mut dyn Random) -> Self {
        let (worker_count, has_stripes) = (choose(random, &[0, 2, 3, 4, 4]), draw_bool(random, 0.5));
        let mut parameters = Self::for_transfers(worker_count, has_stripes, choose(random, &[0.3, 0.75, 1.5]));
        parameters.spec.publisher_count = choose(random, &[1, 3]);
        parameters
    }
}

impl Simulation {
    /// Starts a simulation with [`Parameters::for_transfers`], and runs it until every host serves a full table.
    pub fn start_with_full_table(seed: u64, parameters: Parameters) -> Result<Self, Violation> {
        let mut simulation = Self::start(seed, parameters)?;
        simulation.allow_refusals(false);
        simulation.run_updates(&[QueuedUpdate::Changes(RECORD_COUNT)])?;
        simulation.wait_for_recovery()?;
        Ok(simulation)
    }

    /// Returns how long three lanes need for a full table.
    pub fn get_transfer_time(&self) -> Duration {
        self.cluster().parameters().transfer_time.expect("the parameters are for transfers")
    }

    /// Submits `updates` at once, and checks that each is saved within its limit after the previous one.
    pub fn run_updates(&mut self, updates: &[QueuedUpdate]) -> Result<(), Violation> {
        let acknowledged_count = self.count_acknowledged_updates();
        updates.iter().for_each(|&update| self.queue_update(update));
        let (transfer_time, follow_time) = (self.get_transfer_time(), self.cluster().link_profile().get_follow_time());
        for (expected_count, update) in (acknowledged_count + 1..).zip(updates) {
            // The workers may still lack a fast table, or half of a slow one, which clients must then follow.
            let timeout = match update {
                QueuedUpdate::Changes(..=200) => transfer_time / 2 + 2 * follow_time + OBJECT_DELAY,
                _ => transfer_time * 2 + 2 * follow_time + OBJECT_DELAY,
            };
            self.wait_until(&format!("saved {update:?} of {updates:?}"), timeout, |simulation| {
                simulation.count_acknowledged_updates() >= expected_count
            })?;
        }
        Ok(())
    }

    /// Restarts a worker with an empty disk, and checks the time of its refill while a version arrives in every tick.
    pub fn check_refill(&mut self, operator: Operator) -> Result<(), Violation> {
        let worker = self.cluster().list_nodes(operator, Role::Worker)[0];
        self.set_update_interval(Some(TICK));
        self.run_with_fault(Fault::Hosts(vec![worker], HostFault::Crash(Crash::PowerLoss, DiskFault::Empty)), TICK)?;
        // The patches of the versions in between take the lanes too.
        self.wait_until("refilled worker", 2 * self.get_transfer_time(), |simulation| {
            simulation.cluster().get_worker_status(worker).is_some_and(|status| status.is_caught_up)
        })?;
        self.set_update_interval(None);
        Ok(())
    }

    /// Runs until every large version has expired, and checks that no store keeps a replaced table or many diffs.
    pub fn check_retained_memory(&mut self) -> Result<(), Violation> {
        let spec = &self.cluster().parameters().spec;
        // The newest three versions stay on the workers.
        let timeout =
            Duration::from_millis((spec.generation.freshness_ms + 3 * spec.generation.publish_interval_ms).into());
        self.wait_until("release of the stores' memory", timeout, |simulation| {
            let cluster = simulation.cluster();
            cluster.list_role(Role::Store).into_iter().filter_map(|host| cluster.get_store_status(host)).all(|status| {
                let geometry = Geometry::new(status.replica.max_records).expect("a version is saved");
                status.retained_bytes as usize <= geometry.get_row_bytes() / 2
            })
        })
    }
}

fn draw_updates(random: &mut dyn Random) -> Vec<QueuedUpdate> {
    let draw_update = |random: &mut dyn Random| match random.next_below(8) {
        0..3 => QueuedUpdate::Changes(1),
        3..6 => QueuedUpdate::Changes(choose(random, &[40, 100, 200, 600])),
        _ => QueuedUpdate::Resize(MAX_RECORDS + random.next_below(MAX_RECORDS)),
    };
    (0..3 + random.next_below(3)).map(|_| draw_update(random)).collect()
}

/// Runs a refill and a burst of updates without faults, and another burst with those of `schedule`.
pub(crate) fn run_transfers(seed: u64, parameters: Parameters, schedule: Schedule) -> Result<Simulation, Violation> {
    let mut random = SeededRandom::new(!seed);
    let mut simulation = Simulation::start_with_full_table(seed, parameters)?;
    simulation.require_slots_on_time()?;
    simulation.run_updates(&draw_updates(&mut random))?;
    simulation.wait_for_recovery()?;
    simulation.check_retained_memory()?;
    simulation.check_refill(choose(&mut random, &Operator::BOTH))?;
    simulation.allow_failed_slots();
    simulation.allow_refusals(!schedule.is_tolerated());
    draw_updates(&mut random).into_iter().for_each(|update| simulation.queue_update(update));
    let mut scheduler = Scheduler::new(schedule, random.fork());
    let end = simulation.cluster().get_time() + simulation.get_transfer_time();
    while simulation.cluster().get_time() < end {
        scheduler.update_faults(&mut simulation);
        simulation.run_step()?;
    }
    simulation.end_all_faults();
    let timeout = 12 * simulation.get_transfer_time();
    simulation.wait_until("outcome of every queued update", timeout, |simulation| !simulation.has_queued_updates())?;
    simulation.finish()?;
    Ok(simulation)
}
