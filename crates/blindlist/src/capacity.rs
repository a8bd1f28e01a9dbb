//! This machine's scan rate, and whether it can hold a configuration's deadline.

use std::time::Duration;

use anyhow::{Result, ensure};
use blindlist_protocol::{DeploymentSpec, Generation, OperatorSettings};
use blindlist_scan::{Backend, BenchmarkOptions, BenchmarkReport, run_benchmark};

use crate::cost_model::{PASS_SHARE_OF_TIMEOUT, get_cell_slot_rate, get_link_cpus, get_scanned_bytes};

/// Large enough that each thread's part of a slice outweighs the cost of starting a scan.
const PLAN_RECORDS_PER_THREAD: u64 = 250_000;
/// The batch of a worker of an erasure-coded cell, which gets every key.
const CODED_BATCH_SIZE: usize = 2048;
/// A larger batch takes longer to measure and is no faster.
const MAX_POOL_BATCH_SIZE: usize = 8192;
/// Takes about 0.2 s. A smaller table understates the rate, because the set-up of a scan weighs more.
const QUICK_RECORD_COUNT: u64 = 125_000;
const QUICK_BATCH_SIZE: usize = 512;

/// Refuses a loopback cluster whose links between frontends and workers alone need over twice `cpu_count` CPUs.
///
/// These links run at their full rate whatever the load and the list, so such a cluster never becomes ready.
#[cfg_attr(not(feature = "tools"), expect(dead_code))]
pub fn check_link_cpus(spec: &DeploymentSpec, cpu_count: usize) -> Result<()> {
    let slots_per_second = spec.cell_count as f64 * get_cell_slot_rate(&spec.create_link_profile(), &spec.settings);
    // Two operators, and two ends of each link.
    let required = 4.0 * spec.cell_count as f64 * get_link_cpus(spec)?;
    ensure!(
        required <= 2.0 * cpu_count as f64,
        "{slots_per_second:.0} slots/s over {} workers per cell need about {:.0} CPUs for both operators' links, \
         before any scan; this machine has {cpu_count}. Use fewer slots per tick or profile small",
        spec.settings.get_worker_count(),
        required.ceil(),
    );
    Ok(())
}

/// Returns the slots in a full batch of one cell.
fn get_batch_size(generation: &Generation, settings: &OperatorSettings) -> usize {
    settings.groups_per_cell
        * settings.get_leases_per_batch(&generation.create_link_profile())
        * usize::from(generation.slots_per_request)
}

/// Scans batches of `batch_size` slots for each stripe.
fn run_slice_benchmark(
    generation: &Generation,
    settings: &OperatorSettings,
    backend: Backend,
    (record_count, batch_size, thread_count): (u64, usize, usize),
    min_duration: Duration,
) -> Result<BenchmarkReport> {
    let stripe_count = generation.get_stripe_count();
    let batch_size = batch_size * usize::from(stripe_count);
    let options =
        BenchmarkOptions { data_shard_count: settings.data_shards, stripe_count, min_duration, ..Default::default() };
    Ok(run_benchmark(record_count, batch_size, thread_count, backend, options)?)
}

/// Returns table bytes times slots per second on one of `thread_count` busy threads, with the slices of `spec`.
///
/// The batch of a pool is what a machine with `thread_count` CPUs collects during one pass over the full table.
pub fn measure_scan_rate(spec: &DeploymentSpec, backend: Backend, thread_count: usize) -> Result<f64> {
    let DeploymentSpec { generation, settings, .. } = spec;
    let record_count = generation.max_records.min(PLAN_RECORDS_PER_THREAD * thread_count as u64);
    let measure_machine_rate = |batch_size, min_duration| -> Result<f64> {
        let report =
            run_slice_benchmark(generation, settings, backend, (record_count, batch_size, thread_count), min_duration)?;
        Ok(report.slots_per_second * report.table_bytes as f64)
    };
    let batch_size = if settings.get_assignment().is_pool() {
        let slots_per_second =
            measure_machine_rate(QUICK_BATCH_SIZE, Duration::ZERO)? / get_scanned_bytes(generation, settings)?;
        let pass_seconds = PASS_SHARE_OF_TIMEOUT * settings.reply_timeout().as_secs_f64();
        ((slots_per_second * pass_seconds) as usize / usize::from(generation.get_stripe_count()))
            .clamp(1, MAX_POOL_BATCH_SIZE)
    } else {
        CODED_BATCH_SIZE
    };
    Ok(measure_machine_rate(batch_size, Duration::from_secs(3))? / thread_count as f64)
}

/// Returns a description of the shortfall if `cpu_count` CPUs cannot scan the full batches of `worker_count` workers.
///
/// It takes the best rate of a short measurement on one thread.
pub fn find_scan_shortfall(
    generation: &Generation,
    settings: &OperatorSettings,
    backend: Backend,
    worker_count: usize,
    cpu_count: usize,
) -> Result<Option<String>> {
    let report = run_slice_benchmark(
        generation,
        settings,
        backend,
        (QUICK_RECORD_COUNT.min(generation.max_records), QUICK_BATCH_SIZE, 1),
        Duration::from_millis(20),
    )?;
    let scan_rate = report.max_slots_per_second * report.table_bytes as f64;
    Ok(describe_shortfall(
        generation,
        settings,
        get_scanned_bytes(generation, settings)? / scan_rate,
        worker_count,
        cpu_count,
    ))
}

/// Logs the shortfall if one worker with `cpu_count` CPUs is too slow in each of three measurements, seconds apart.
pub fn report_scan_shortfall(generation: &Generation, settings: &OperatorSettings, backend: Backend, cpu_count: usize) {
    for remaining_count in (0..3).rev() {
        match find_scan_shortfall(generation, settings, backend, 1, cpu_count) {
            Ok(None) => return,
            Ok(Some(shortfall)) if remaining_count == 0 && settings.get_assignment().is_pool() => {
                tracing::warn!("unless other workers of the pool are faster, {shortfall}");
            }
            Ok(Some(shortfall)) if remaining_count == 0 => tracing::error!("{shortfall}"),
            // Other processes that start at the same time disturb the measurement.
            Ok(Some(_)) => std::thread::sleep(Duration::from_secs(2)),
            Err(error) => return tracing::warn!("cannot measure the scan: {error}"),
        }
    }
}

fn describe_shortfall(
    generation: &Generation,
    settings: &OperatorSettings,
    cell_seconds_per_slot: f64,
    worker_count: usize,
    cpu_count: usize,
) -> Option<String> {
    let slot_count = get_batch_size(generation, settings);
    let share = worker_count as f64 / settings.get_worker_count() as f64;
    let scan_ms = 1000.0 * slot_count as f64 * cell_seconds_per_slot * share / cpu_count as f64;
    let interval_ms = f64::from(settings.batch_interval_ms);
    (scan_ms > interval_ms).then(|| {
        format!(
            "the deadline cannot hold once more than {:.0}% of the leases are taken: a full batch of {slot_count} slots takes \
             {scan_ms:.0} ms on {cpu_count} CPUs and batch_interval_ms is {interval_ms}. It needs {:.0} CPUs",
            100.0 * interval_ms / scan_ms,
            (cpu_count as f64 * scan_ms / interval_ms).ceil(),
        )
    })
}

#[cfg(test)]
mod tests {
    use blindlist_protocol::{LinkProfile, Profile};

    use super::*;

    #[test]
    fn links_of_profile_reference_are_refused_on_four_cpus_and_those_of_the_others_fit_one() {
        let check = |profile, cpu_count| check_link_cpus(&DeploymentSpec::new(profile, 10_000).unwrap(), cpu_count);
        let message = check(Profile::Reference, 4).unwrap_err().to_string();
        assert!(message.contains("20480 slots/s over 32 workers") && message.contains("about 9 CPUs"), "{message}");
        for (profile, cpu_count) in [(Profile::Reference, 8), (Profile::Small, 1), (Profile::Fleet, 1)] {
            check(profile, cpu_count).unwrap();
        }
    }

    #[test]
    fn shortfall_names_the_batch_time_and_the_cpus_needed() {
        let DeploymentSpec { generation, settings, .. } = DeploymentSpec::new(Profile::Reference, 16_000_000).unwrap();
        // 512 slots of 5 ms each, over 32 workers, are 80 ms for one worker.
        let message = describe_shortfall(&generation, &settings, 5e-3, 1, 2).unwrap();
        assert!(message.contains("512 slots takes 40 ms on 2 CPUs") && message.contains("needs 4 CPUs"), "{message}");
        assert_eq!(describe_shortfall(&generation, &settings, 5e-3, 1, 4), None);
    }

    #[test]
    fn load_follows_the_tick_and_the_stripes_of_a_later_link_profile() {
        let DeploymentSpec { generation, settings, .. } = DeploymentSpec::new(Profile::Fleet, 1_000_000).unwrap();
        let link_profile =
            LinkProfile { request_interval_ms: 10_000, stripe_count: 4, ..generation.create_link_profile() };
        let later = generation.with_link_profile(&link_profile);
        assert_eq!(get_batch_size(&later, &settings), 3 * get_batch_size(&generation, &settings) - 2);
        assert!(
            3.0 * get_scanned_bytes(&later, &settings).unwrap() < get_scanned_bytes(&generation, &settings).unwrap()
        );
    }

    #[test]
    fn pool_scans_the_table_once_for_a_slot_whatever_its_spare_workers() {
        let DeploymentSpec { generation, mut settings, .. } = DeploymentSpec::new(Profile::Fleet, 1_000_000).unwrap();
        let pool_bytes = get_scanned_bytes(&generation, &settings).unwrap();
        (settings.pool_workers, settings.data_shards, settings.parity_shards) = (0, 8, 2);
        assert_eq!(get_scanned_bytes(&generation, &settings).unwrap(), 1.25 * pool_bytes);
    }
}
