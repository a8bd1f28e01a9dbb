//! One whole run from one seed, and many runs in parallel.

use std::ops::ControlFlow;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;
use std::thread;
use std::time::Duration;

use blindlist_protocol::SlotKind;
use blindlist_runtime::simulation::draw_duration;
use blindlist_runtime::{Random, SeededRandom, lock};

use crate::parameters::choose;
use crate::scheduler::Scheduler;
use crate::transfers::run_transfers;
use crate::{Parameters, Promise, Schedule, Simulation, Statistics, Violation};

/// The seeds from this one on have a full table, narrow lanes and queued publications.
pub const FIRST_TRANSFER_SEED: u64 = 1_000_000_000;

const FAULT_PERIOD: Duration = Duration::from_secs(36);
const UPDATE_INTERVAL: Duration = Duration::from_secs(5);

/// A seed whose run broke a promise or panicked.
#[derive(Clone, Debug, thiserror::Error)]
#[error("seed {seed}: {reason}")]
pub struct SeedFailure {
    /// The seed.
    pub seed: u64,
    /// The violation or the panic message.
    pub reason: String,
}

/// What a seed determines before its run starts.
pub struct SeedPlan {
    /// The family of its faults.
    pub schedule: Schedule,
    /// Its topology and workload.
    pub parameters: Parameters,
    has_idle_run: bool,
    run_seed: u64,
}

/// Draws the plan of `seed` without running it.
pub fn draw_seed_plan(seed: u64) -> SeedPlan {
    draw_plan(seed, true)
}

fn draw_plan(seed: u64, may_change_profile: bool) -> SeedPlan {
    let mut random = SeededRandom::new(seed);
    if seed >= FIRST_TRANSFER_SEED {
        let schedule = choose(&mut random, &[Schedule::Transfers, Schedule::Transfers, Schedule::Unrestricted]);
        let parameters = Parameters::draw_for_transfers(&mut random);
        return SeedPlan { schedule, parameters, has_idle_run: false, run_seed: random.next_u64() };
    }
    let mut schedule = choose(
        &mut random,
        &[
            Schedule::Tolerated,
            Schedule::Unrestricted,
            Schedule::Replication,
            Schedule::Unrestricted,
            Schedule::Tolerated,
            Schedule::Replication,
            Schedule::Malicious,
        ],
    );
    let has_idle_run = random.next_below(8) == 0;
    let mut parameters = Parameters::draw(&mut random);
    parameters.is_intercepted = schedule == Schedule::Malicious || (has_idle_run && random.next_below(2) == 0);
    let run_seed = random.next_u64();
    // These are drawn last, so that the other seeds keep their runs.
    parameters.draw_clients(&mut random);
    if schedule != Schedule::Malicious && random.next_below(if is_pool(&parameters) { 4 } else { 24 }) == 0 {
        schedule = Schedule::SingleWorker;
    }
    parameters.shorten_freshness();
    if is_pool(&parameters) && random.next_below(4) == 0 {
        parameters.shorten_reply_timeout();
    }
    if random.next_below(4) == 0 {
        parameters.resize_probability = 0.15;
    }
    if schedule == Schedule::Replication && random.next_below(2) == 0 {
        schedule = Schedule::Restores;
    }
    if parameters.spec.generation.get_slot_kind() == SlotKind::Located && random.next_below(2) == 0 {
        parameters.use_stripes();
    }
    if random.next_below(5) == 0 && may_change_profile {
        parameters.draw_profile_change(&mut random);
    }
    SeedPlan { schedule, parameters, has_idle_run, run_seed }
}

fn is_pool(parameters: &Parameters) -> bool {
    parameters.spec.settings.get_assignment().is_pool()
}

/// Runs the topology, workload and fault schedule of `seed`.
///
/// One in eight seeds is run again with idle clients, and everything observable must be identical in both runs.
pub fn run_seed(seed: u64) -> Result<Statistics, Violation> {
    run_plan(draw_seed_plan(seed))
}

/// Like [`run_seed`], for a seed that has found a bug in a run without a change of the link profile.
pub fn run_seed_in_first_profile(seed: u64) -> Result<Statistics, Violation> {
    run_plan(draw_plan(seed, false))
}

fn run_plan(SeedPlan { schedule, parameters, has_idle_run, run_seed }: SeedPlan) -> Result<Statistics, Violation> {
    tracing::info!("{schedule:?} schedule with {parameters:?}");
    let slot_kind = parameters.spec.generation.get_slot_kind();
    let cell_kind = if is_pool(&parameters) { "pool" } else { "coded cell" };
    let has_profile_change = parameters.profile_change.is_some();
    let features = [
        ("seeds compared with idle clients", has_idle_run),
        ("seeds with a 30 s tick", parameters.spec.generation.request_interval_ms == 30_000),
        ("seeds with stripes", parameters.spec.generation.get_stripe_count() > 1),
        ("seeds with resizes", parameters.resize_probability > 0.0),
        ("seeds Malicious with a change of the link profile", schedule == Schedule::Malicious && has_profile_change),
        ("seeds with hundreds of clients", parameters.client_count >= 200),
        ("seeds with misbehaving sessions", parameters.misbehaving_sessions.is_some()),
    ];
    let run_faults = if parameters.transfer_time.is_some() { run_transfers } else { run_schedule };
    let run = |parameters| run_faults(run_seed, parameters, schedule);
    let simulation = if has_idle_run { compare_with_idle_run(parameters, run) } else { run(parameters) }?;
    let mut statistics = simulation.statistics().clone();
    statistics.add_count(&format!("seeds {schedule:?}"), 1);
    statistics.add_count(&format!("seeds with {slot_kind:?} slots and a {cell_kind}"), 1);
    features.into_iter().for_each(|(name, is_present)| statistics.add_count(name, is_present.into()));
    Ok(statistics)
}

/// Calls `run` with `parameters` and again with idle clients, and returns the first run if both traces are identical.
pub fn compare_with_idle_run(
    parameters: Parameters,
    run: impl Fn(Parameters) -> Result<Simulation, Violation>,
) -> Result<Simulation, Violation> {
    let mut busy = run(parameters.clone())?;
    let mut idle = run(Parameters { load: 0.0, ..parameters })?;
    // The busy run lasts longer if it waits for the result of a final check.
    let end_time = busy.cluster().get_time().max(idle.cluster().get_time());
    for simulation in [&mut busy, &mut idle] {
        while simulation.cluster().get_time() < end_time {
            simulation.run_step()?;
        }
    }
    let Some(time) = busy.trace().find_difference(idle.trace()) else {
        return Ok(busy);
    };
    let message = "the observable traffic of busy clients differs from that of idle clients".to_owned();
    Err(Violation { promise: Promise::Privacy, time, message })
}

fn run_schedule(seed: u64, parameters: Parameters, schedule: Schedule) -> Result<Simulation, Violation> {
    let (mut random, time_scale) = (SeededRandom::new(!seed), parameters.get_time_scale());
    let mut profile_change = parameters.profile_change;
    let mut simulation = Simulation::new(seed, parameters);
    // Some runs have faults from the very first start.
    if schedule.is_tolerated() || random.next_below(4) != 0 {
        simulation.wait_for_recovery()?;
    }
    simulation.allow_refusals(!schedule.is_tolerated());
    if schedule == Schedule::SingleWorker {
        simulation.require_slots_on_time()?;
    }
    simulation.set_update_interval(Some(UPDATE_INTERVAL * time_scale));
    let mut scheduler = Scheduler::new(schedule, random.fork());
    let end = simulation.cluster().get_time() + FAULT_PERIOD * time_scale;
    let restore_gap = Duration::ZERO..=FAULT_PERIOD * time_scale * 2 / 3;
    let mut restore_time = simulation.cluster().get_time() + draw_duration(&mut random, &restore_gap);
    let change_gap = Duration::ZERO..=FAULT_PERIOD * time_scale / 2;
    let change_time = simulation.cluster().get_time() + draw_duration(&mut SeededRandom::new(seed ^ 1), &change_gap);
    while simulation.cluster().get_time() < end {
        if let Some(change) = profile_change.take_if(|_| simulation.cluster().get_time() >= change_time) {
            simulation.begin_profile_change(change);
        }
        if schedule == Schedule::Restores && simulation.cluster().get_time() >= restore_time {
            scheduler.restore_version(&mut simulation)?;
            restore_time = simulation.cluster().get_time() + draw_duration(&mut random, &restore_gap);
        }
        scheduler.update_faults(&mut simulation);
        simulation.run_step()?;
    }
    simulation.finish()?;
    Ok(simulation)
}

/// Runs `seeds` on `thread_count` threads, calls `report_failure` for each that fails, and sums the others' counts.
///
/// No further seed starts once `report_failure` has returned `Break`.
pub fn run_seeds(
    seeds: impl Iterator<Item = u64> + Send,
    thread_count: usize,
    report_failure: impl Fn(SeedFailure) -> ControlFlow<()> + Sync,
) -> Statistics {
    let (seeds, total) = (Mutex::new(Some(seeds)), Mutex::new(Statistics::default()));
    let take_seed = || lock(&seeds).as_mut()?.next();
    let report_failure = |failure| {
        if report_failure(failure).is_break() {
            *lock(&seeds) = None;
        }
    };
    let run_remaining_seeds = || {
        while let Some(seed) = take_seed() {
            match catch_unwind(AssertUnwindSafe(|| run_seed(seed))) {
                Ok(Ok(statistics)) => lock(&total).merge(&statistics),
                Ok(Err(violation)) => report_failure(SeedFailure { seed, reason: violation.to_string() }),
                Err(panic) => {
                    let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
                    report_failure(SeedFailure { seed, reason: format!("panic: {}", message.unwrap_or("no message")) });
                }
            }
        }
    };
    thread::scope(|scope| {
        for _ in 0..thread_count {
            // A pool of one keeps the table code's parallel loops on the thread of their seed.
            let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().expect("a thread can be created");
            scope.spawn(move || pool.install(run_remaining_seeds));
        }
    });
    total.into_inner().expect("no panic holds the lock")
}
