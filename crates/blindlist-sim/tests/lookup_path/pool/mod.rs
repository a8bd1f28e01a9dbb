//! Profile `fleet` on a pool of whole-table workers, whose scans take a fixed time and a time for each key.

mod faults;
mod load;
mod membership;
mod slowdowns;
mod zones;

use std::time::Duration;

use blindlist_protocol::{Operator, Profile, Role};
use blindlist_runtime::simulation::HostId;
use blindlist_server::{Worker, WorkerReport};

use crate::cluster::{Cluster, SECOND, create_spec};

/// Longer than the deadline, so that each slot has one response, as with a tick of 30 s.
const TICK: Duration = Duration::from_secs(4);
/// [`Cluster`] creates a worker's disk executor first.
const SCAN_EXECUTOR_INDEX: usize = 1;

#[derive(Clone, Debug)]
struct PoolParameters {
    /// The keys per second of each worker, without the fixed time.
    speeds: Vec<f64>,
    /// The time of a rotation without keys.
    fixed_seconds: f64,
    /// The slots per second of all clients.
    slot_rate: f64,
    /// One client stands for this many, which saves their handshakes and status frames.
    slots_per_client: u16,
    stripe_count: u8,
    row_ranges: usize,
    datagram_size: usize,
    tick: Duration,
    group_count: usize,
    spare_count: usize,
    link_room_percent: usize,
}

impl PoolParameters {
    /// Returns workers of `speeds` with clients for the fraction `load` of their sum.
    fn new(speeds: &[f64], load: f64) -> Self {
        let slot_rate = load * speeds.iter().sum::<f64>();
        let slots_per_client = (slot_rate / 200.0).ceil() as u16;
        Self {
            speeds: speeds.to_vec(),
            fixed_seconds: 0.1,
            slot_rate,
            slots_per_client,
            stripe_count: 1,
            row_ranges: 2,
            datagram_size: 9000,
            tick: TICK,
            group_count: 1,
            spare_count: 1,
            link_room_percent: 120,
        }
    }
}

/// What became of the slots whose outcome was decided in some interval.
#[derive(Debug)]
struct Outcomes {
    on_time_count: u64,
    failed_count: u64,
    invalid_count: u64,
}

struct Pool {
    cluster: Cluster,
    parameters: PoolParameters,
}

impl Pool {
    /// Returns a pool whose clients have sent slots for two ticks.
    fn start(parameters: PoolParameters, seed: u64) -> Self {
        let slot_count = parameters.slot_rate * parameters.tick.as_secs_f64();
        let client_count = (slot_count / f64::from(parameters.slots_per_client)) as u32;
        let mut spec = create_spec(Profile::Fleet, parameters.tick.as_millis() as u32, client_count, 1);
        spec.generation.slots_per_request = parameters.slots_per_client;
        spec.generation.max_records = 7000 * parameters.row_ranges as u64;
        if parameters.stripe_count > 1 {
            spec.set_stripe_count(Profile::Fleet, parameters.stripe_count).unwrap();
        }
        let settings = &mut spec.settings;
        (settings.pool_workers, settings.data_shards, settings.parity_shards) =
            (parameters.speeds.len(), 1, parameters.spare_count);
        (settings.groups_per_cell, settings.link_room_percent) = (parameters.group_count, parameters.link_room_percent);
        if parameters.group_count > 1 {
            // Clients fill the groups unevenly.
            let mean_count = settings.leases_per_group.div_ceil(parameters.group_count as u32);
            settings.leases_per_group = mean_count + 4 * mean_count.isqrt();
        }
        (settings.row_ranges, settings.datagram_size) = (parameters.row_ranges, parameters.datagram_size);
        settings.worker_lane_bytes = 150_000 * parameters.row_ranges;
        let mut pool = Self { cluster: Cluster::start(&spec, seed), parameters };
        for operator in Operator::BOTH {
            for (worker_index, speed) in pool.parameters.speeds.clone().into_iter().enumerate() {
                pool.set_speed(operator, worker_index, speed);
            }
        }
        pool.cluster.add_clients(client_count as usize);
        pool.cluster.wait_until_ready(client_count as usize, 14 * SECOND);
        pool.cluster.world.run_for(2 * pool.parameters.tick);
        pool
    }

    /// Returns a lightly loaded pool of three, whose workers report unequal speeds at operator A, the fastest first.
    fn start_with_unequal_speeds(group_count: usize, seed: u64) -> Self {
        const SPEED: f64 = 20_000.0;
        let parameters =
            PoolParameters { group_count, link_room_percent: 110, ..PoolParameters::new(&[SPEED; 3], 0.02) };
        let mut pool = Self::start(parameters, seed);
        for (worker_index, fixed_seconds) in [0.01, 0.1, 0.2].into_iter().enumerate() {
            pool.parameters.fixed_seconds = fixed_seconds;
            pool.set_speed(Operator::A, worker_index, SPEED);
        }
        pool.run_for(2 * TICK);
        pool
    }

    fn set_speed(&mut self, operator: Operator, worker_index: usize, speed: f64) {
        let PoolParameters { fixed_seconds, row_ranges, .. } = self.parameters;
        let host = self.cluster.get_host(operator, Role::Worker, worker_index);
        self.cluster.world.set_job_cost(host, move |worker: &Worker, executor_index| {
            let key_count = worker.count_active_keys();
            if executor_index != SCAN_EXECUTOR_INDEX || key_count == 0 {
                return Duration::ZERO;
            }
            Duration::from_secs_f64((fixed_seconds + key_count as f64 / speed) / (2 * row_ranges) as f64)
        });
        self.cluster.world.set_job_duration(host, Duration::from_micros(100)..=Duration::from_millis(1));
    }

    /// Returns the host of a worker of operator A, where the tests inject their faults.
    fn get_worker(&self, worker_index: usize) -> HostId {
        self.cluster.get_host(Operator::A, Role::Worker, worker_index)
    }

    fn list_worker_reports(&self) -> Vec<WorkerReport> {
        let world = &self.cluster.world;
        let hosts = (0..self.parameters.speeds.len()).map(|worker_index| self.get_worker(worker_index));
        hosts.filter_map(|host| Some(world.get_node::<Worker>(host)?.get_status(world.read_clock(host)))).collect()
    }

    fn count_repeated_keys(&mut self) -> u64 {
        (0..2).map(|index| self.cluster.get_frontend_report(Operator::A, index).repeated_key_count).sum()
    }

    /// Returns the outcomes of the slots while `run` advances the simulation.
    fn measure_outcomes(&mut self, run: impl FnOnce(&mut Self)) -> Outcomes {
        let sum_counters = |cluster: &Cluster| {
            let on_time_count = cluster.sum_slot_counters(|slots| slots.on_time);
            [on_time_count, crate::count_failed_slots(cluster), cluster.sum_slot_counters(|slots| slots.invalid)]
        };
        let before = sum_counters(&self.cluster);
        run(self);
        let after = sum_counters(&self.cluster);
        let [on_time_count, failed_count, invalid_count] = std::array::from_fn(|index| after[index] - before[index]);
        Outcomes { on_time_count, failed_count, invalid_count }
    }

    fn run_for(&mut self, duration: Duration) -> Outcomes {
        self.measure_outcomes(|pool| pool.cluster.world.run_for(duration))
    }
}
