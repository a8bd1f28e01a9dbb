//! Measures the slots on time of profile `fleet` under packet loss and failing frontends.
//!
//! `experiments/slot_forms.sh` runs it for every form of the slot. The results are in journal/located-slots.md.
//! For today's form alone, copy it to `crates/blindlist-sim/tests/lookup_path/`, add `mod slot_loss;` to `main.rs` there,
//! and run `cargo test --release -p blindlist-sim --test lookup_path slot_loss -- --ignored --nocapture`.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use blindlist_protocol::messages::client::ClientLayout;
use blindlist_protocol::{DeploymentSpec, Generation, Operator, Profile, Role};
use blindlist_runtime::simulation::{Crash, HostId, NetworkConditions};
use blindlist_runtime::{Random, SeededRandom, Time};

use crate::cluster::{Cluster, SECOND};
use crate::count_failed_slots;

const TICK: Duration = Duration::from_secs(30);
const FRONTEND_COUNT: usize = 10;
const TICKS_PER_VERSION: u64 = 10;
const IPV4_UDP_HEADER_SIZE: usize = 28;

/// Returns the value of the environment variable `name`, or `default` if it is not set.
fn read_parameter(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |text| text.parse().unwrap_or_else(|_| panic!("{name}={text} is no integer")))
}

fn create_spec(client_count: u32) -> DeploymentSpec {
    let mut spec = DeploymentSpec::with_load(Profile::Fleet, 1000, 30_000, client_count, client_count).unwrap();
    let DeploymentSpec { generation, settings, .. } = &mut spec;
    if read_parameter("IS_PAIRED", 0) == 1 {
        generation.suite = Generation::PAIRED_SUITE;
    }
    generation.frontends_per_client = read_parameter("FRONTENDS_PER_CLIENT", 2) as u8;
    generation.client_lane_bytes = read_parameter("LANE_BYTES", generation.client_lane_bytes.into()) as u32;
    settings.groups_per_cell = FRONTEND_COUNT / usize::from(generation.frontends_per_client);
    settings.leases_per_group = client_count * 5 / 4 / settings.groups_per_cell as u32;
    // The links inside an operator are lossless here, and fewer datagrams on them shorten the run.
    (settings.control_interval_ms, settings.frontend_lane_bytes, settings.datagram_size) = (500, 2000, 9000);
    settings.worker_lane_bytes = 60_000;
    spec
}

/// Returns the bytes that a client's links carry in an hour at 16 million records.
fn compute_hourly_bytes(generation: &Generation) -> usize {
    let layout = ClientLayout::new(&Generation { max_records: 16_000_000, ..generation.clone() }).unwrap();
    let shapes = [layout.request_shape, layout.response_shape];
    let simulated_shape = ClientLayout::new(generation).unwrap().response_shape;
    assert_eq!(simulated_shape.datagram_count, shapes[1].datagram_count, "the short list changes datagram_count");
    let link_bytes: usize =
        shapes.iter().map(|shape| shape.datagram_count * (shape.datagram_size + IPV4_UDP_HEADER_SIZE)).sum();
    link_bytes * 2 * usize::from(generation.frontends_per_client) * (3600 / TICK.as_secs() as usize)
}

/// Outages of each client's link in both directions, with exponential durations and gaps (a Gilbert model).
struct LinkOutages {
    mean_duration: Duration,
    mean_gap: Duration,
    /// The time of each client's next transition, and whether that starts an outage.
    transitions: BinaryHeap<Reverse<(Time, HostId, bool)>>,
    random: SeededRandom,
}

impl LinkOutages {
    fn schedule_transition(&mut self, now: Time, host: HostId, is_outage_start: bool) {
        let uniform = (self.random.next_below(1 << 32) + 1) as f64 / 2f64.powi(32);
        let mean = if is_outage_start { self.mean_gap } else { self.mean_duration };
        self.transitions.push(Reverse((now + mean.mul_f64(-uniform.ln()), host, is_outage_start)));
    }

    fn run_tick(&mut self, cluster: &mut Cluster, conditions: &NetworkConditions) {
        let end = cluster.world.get_time() + TICK;
        while let Some(&Reverse((time, host, is_outage_start))) = self.transitions.peek().filter(|next| next.0.0 <= end)
        {
            self.transitions.pop();
            cluster.world.run_for(time - cluster.world.get_time());
            let loss_probability = f64::from(is_outage_start);
            cluster.world.set_host_conditions(host, NetworkConditions { loss_probability, ..conditions.clone() });
            self.schedule_transition(time, host, !is_outage_start);
        }
        cluster.world.run_for(end - cluster.world.get_time());
    }
}

fn set_client_conditions(cluster: &mut Cluster, conditions: &NetworkConditions) {
    cluster.clients.iter().for_each(|client| cluster.world.set_host_conditions(client.0, conditions.clone()));
}

/// Prints one line of JSON. A slot that a client did not send counts in `unsent_count`.
#[test]
#[ignore = "a measurement whose parameters are environment variables"]
fn measure_slots_on_time() {
    let (client_count, tick_count) = (read_parameter("CLIENT_COUNT", 2240), read_parameter("TICK_COUNT", 30));
    let (seed, spec) = (read_parameter("SEED", 1), create_spec(client_count as u32));
    let hourly_bytes = compute_hourly_bytes(&spec.generation);
    let mut cluster = Cluster::start(&spec, seed);
    cluster.world.run_for(20 * SECOND);
    cluster.add_clients(client_count as usize);
    let delay = Duration::from_millis(read_parameter("ROUND_TRIP_MS", 70) / 2);
    let jitter = Duration::from_millis(5);
    let lossless = NetworkConditions { delay: delay - jitter..=delay + jitter, ..NetworkConditions::default() };
    set_client_conditions(&mut cluster, &lossless);
    (0..client_count as usize).for_each(|index| cluster.install_snapshot(index));
    cluster.world.run_for(3 * TICK);
    assert_eq!(cluster.count_ready_clients() as u64, client_count);

    let loss_probability = read_parameter("LOSS_PERCENT", 0) as f64 / 100.0;
    let mean_duration = Duration::from_millis(read_parameter("BURST_MS", 0));
    let mut outages = LinkOutages {
        mean_duration,
        mean_gap: Duration::ZERO,
        transitions: BinaryHeap::new(),
        random: SeededRandom::new(!seed),
    };
    if mean_duration.is_zero() {
        set_client_conditions(&mut cluster, &NetworkConditions { loss_probability, ..lossless.clone() });
    } else {
        outages.mean_gap = mean_duration.mul_f64(1.0 / loss_probability - 1.0);
        cluster.clients.iter().for_each(|client| outages.schedule_transition(cluster.world.get_time(), client.0, true));
    }
    let frontend = cluster.get_host(Operator::A, Role::Frontend, seed as usize % FRONTEND_COUNT);
    if read_parameter("IS_FRONTEND_KILLED", 0) == 1 {
        cluster.world.crash_host(frontend, Crash::Kill);
    }
    if read_parameter("IS_FRONTEND_CUT_OFF", 0) == 1 {
        let workers =
            (0..spec.settings.get_worker_count()).map(|index| cluster.get_host(Operator::A, Role::Worker, index));
        cluster.world.partition_both_ways(&[frontend], &Vec::from_iter(workers));
    }

    let count_slots = |cluster: &Cluster| {
        let counters = (0..cluster.clients.len()).map(|index| cluster.get_client_status(index).slots);
        counters.fold([0, 0], |[sent, late], slots| [sent + slots.sent, late + slots.late])
    };
    let ([sent_before, late_before], mut failed_totals) = (count_slots(&cluster), vec![count_failed_slots(&cluster)]);
    // One more tick without loss lets the slots in flight end.
    for tick_index in 0..=tick_count {
        if tick_index == tick_count {
            outages.transitions.clear();
            set_client_conditions(&mut cluster, &lossless);
        } else if tick_index % TICKS_PER_VERSION == 1 {
            cluster.publish_version();
            cluster.run_checks(1, Duration::ZERO);
        }
        outages.run_tick(&mut cluster, &lossless);
        failed_totals.push(count_failed_slots(&cluster));
    }
    let answer_count = cluster.collect_results(Duration::ZERO).answer_count;
    let [sent_after, late_after] = count_slots(&cluster);
    let unsent_count = (client_count * (tick_count + 1)).saturating_sub(sent_after - sent_before);
    let failed_counts = Vec::from_iter(failed_totals.windows(2).map(|pair| pair[1] - pair[0]));
    println!(
        "{{\"slot_count\": {}, \"unsent_count\": {unsent_count}, \"late_count\": {}, \"answer_count\": {answer_count}, \
         \"hourly_bytes\": {hourly_bytes}, \"failed_counts\": {failed_counts:?}}}",
        client_count * tick_count,
        late_after - late_before,
    );
}
