//! Erasure-coded cells near and past the capacity of their workers, whose speeds differ and vary.

use std::cell::RefCell;
use std::time::Duration;

use blindlist_protocol::{Operator, Profile, Role};
use blindlist_runtime::simulation::HostId;
use blindlist_runtime::{Random, SeededRandom};
use blindlist_server::Worker;

use crate::cluster::{Cluster, SECOND, create_spec};
use crate::count_failed_slots;

/// [`Cluster`] creates a worker's disk executor first.
const SCAN_EXECUTOR_INDEX: usize = 1;
const TICK_MS: u32 = 200;
/// The time of a scan without keys.
const FIXED_TIME: Duration = Duration::from_millis(2);
/// Each worker's speed is uniformly distributed within this fraction of the mean.
const SPEED_SPREAD: f64 = 0.2;
/// So is the duration of each of its scans.
const DURATION_SPREAD: f64 = 0.3;

#[derive(Clone, Copy, Debug)]
struct CellParameters {
    profile: Profile,
    shard_counts: (usize, usize),
    client_count: u32,
    slots_per_tick: u32,
}

struct Cell {
    cluster: Cluster,
    parameters: CellParameters,
    /// Those of both operators, in the order of the partitions.
    workers: Vec<HostId>,
    random: SeededRandom,
}

impl Cell {
    fn start(parameters: CellParameters, seed: u64) -> Self {
        let mut spec = create_spec(parameters.profile, TICK_MS, parameters.client_count, parameters.slots_per_tick);
        (spec.settings.data_shards, spec.settings.parity_shards) = parameters.shard_counts;
        let mut cluster = Cluster::start(&spec, seed);
        cluster.add_clients(parameters.client_count as usize);
        cluster.wait_until_ready(parameters.client_count as usize, 20 * SECOND);
        let workers = Operator::BOTH.into_iter().flat_map(|side| cluster.list_hosts(side, Role::Worker)).collect();
        Self { cluster, parameters, workers, random: SeededRandom::new(seed) }
    }

    fn get_slot_rate(&self) -> f64 {
        f64::from(self.parameters.client_count * self.parameters.slots_per_tick * 1000 / TICK_MS)
    }

    /// Draws new speeds, with which the slots are `load` times the keys that the `k` fastest of every partition scan.
    fn set_load(&mut self, load: f64) {
        let (data_count, parity_count) = self.parameters.shard_counts;
        let factors = Vec::from_iter(self.workers.iter().map(|_| draw_factor(&mut self.random, SPEED_SPREAD)));
        let find_limit = |partition: &[f64]| {
            let mut ascending = partition.to_vec();
            ascending.sort_by(f64::total_cmp);
            ascending[parity_count]
        };
        let limit = factors.chunks(data_count + parity_count).map(find_limit).fold(f64::INFINITY, f64::min);
        // A worker's capacity is that of scans which take a fifth of the timeout.
        let scan_time = self.cluster.deployment.topologies[0].settings.reply_timeout() / 5;
        let limit_speed = self.get_slot_rate() / load / (1.0 - FIXED_TIME.div_duration_f64(scan_time));
        for (&host, factor) in self.workers.iter().zip(factors) {
            let (speed, random) = (limit_speed * factor / limit, RefCell::new(self.random.fork()));
            self.cluster.world.set_job_cost(host, move |worker: &Worker, executor_index| {
                let key_count = worker.count_active_keys();
                if executor_index != SCAN_EXECUTOR_INDEX || key_count == 0 {
                    return Duration::ZERO;
                }
                let duration = FIXED_TIME + Duration::from_secs_f64(key_count as f64 / speed);
                duration.mul_f64(draw_factor(&mut **random.borrow_mut(), DURATION_SPREAD))
            });
            self.cluster.world.set_job_duration(host, Duration::from_micros(50)..=Duration::from_micros(300));
        }
    }

    /// Returns the slots that are on time within `duration`, as a fraction of those that the clients send.
    fn measure_on_time_share(&mut self, duration: Duration) -> f64 {
        let before = self.cluster.sum_slot_counters(|slots| slots.on_time);
        self.cluster.world.run_for(duration);
        let on_time_count = self.cluster.sum_slot_counters(|slots| slots.on_time) - before;
        on_time_count as f64 / duration.as_secs_f64() / self.get_slot_rate()
    }
}

fn draw_factor(random: &mut dyn Random, spread: f64) -> f64 {
    1.0 + spread * (random.next_below(2001) as f64 / 1000.0 - 1.0)
}

/// At each of `loads` the cell delivers 85% of its capacity, and afterwards every slot again.
fn check_overload(parameters: CellParameters, loads: &[f64], seed: u64) {
    let mut cell = Cell::start(parameters, seed);
    for &load in loads {
        cell.set_load(load);
        cell.cluster.world.run_for(2 * SECOND);
        let fraction = cell.measure_on_time_share(4 * SECOND) * load;
        println!("load={load}: {fraction:.3} of the capacity");
        assert!(fraction >= 0.85, "at load={load}, the cell delivers {fraction} of its capacity");
    }
    cell.set_load(0.8);
    cell.cluster.world.run_for(2 * SECOND);
    let failed_count = count_failed_slots(&cell.cluster);
    cell.cluster.world.run_for(2 * SECOND);
    assert_eq!(count_failed_slots(&cell.cluster), failed_count);
    assert_eq!(cell.cluster.sum_slot_counters(|slots| slots.invalid), 0);
}

#[test]
fn overloaded_reference_cells_deliver_most_of_what_their_workers_scan() {
    let parameters =
        CellParameters { profile: Profile::Reference, shard_counts: (13, 3), client_count: 4, slots_per_tick: 64 };
    check_overload(parameters, &[1.2, 1.5], 1);
}

#[test]
fn cells_deliver_most_of_what_their_workers_scan_at_three_times_that_load() {
    for (profile, seed) in [(Profile::Reference, 2), (Profile::Small, 3)] {
        let parameters = CellParameters { profile, shard_counts: (2, 1), client_count: 4, slots_per_tick: 256 };
        check_overload(parameters, &[1.5, 3.0], seed);
    }
}
