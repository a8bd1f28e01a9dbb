//! The sizing of profile `small` to the scan rate of this machine.

use std::time::Duration;

use anyhow::{Result, bail};
use blindlist_protocol::{DefaultLoad, DeploymentSpec, Profile};
use blindlist_runtime::count_cpus;
use blindlist_scan::{Backend, BenchmarkOptions, run_benchmark};
use blindlist_table::Geometry;

/// The share of the CPUs that both operators' scans may take, and its cap. The rest absorbs other load.
const SCAN_CPU_SHARE: f64 = 0.3;
const MAX_SCAN_CPUS: f64 = 4.0;
const PROBE_RECORD_COUNT: u64 = 30_000;
const PROBE_BATCH_SIZES: [usize; 2] = [16, 128];
/// A cautious rate for one core. The probe's table is in cache, so it does not show this cost.
const MEMORY_BYTES_PER_SECOND: f64 = 6e9;
const MIN_SLOTS_PER_TICK: u32 = 32;
/// The agent, and its successor after a crash while the old lease lasts.
const MIN_CLIENT_COUNT: u32 = 2;
const MAX_REQUEST_INTERVAL_MS: u32 = 12_800;

/// The core-seconds in which both operators of profile `small` scan one batch, per row of a sub-table.
#[derive(Clone, Copy)]
struct ScanCost {
    per_batch: f64,
    per_slot: f64,
}

impl ScanCost {
    fn measure(backend: Backend) -> Result<Self> {
        let settings = DeploymentSpec::new(Profile::Small, PROBE_RECORD_COUNT)?.settings;
        let options = BenchmarkOptions {
            stripe_count: 1,
            data_shard_count: settings.data_shards,
            parity_shard_count: settings.parity_shards,
            range_count: settings.row_ranges,
            change_count: 0,
            min_duration: Duration::from_millis(30),
        };
        let scale = 2.0 / f64::from(Geometry::new(PROBE_RECORD_COUNT)?.row_count());
        let [small, large] = PROBE_BATCH_SIZES.map(|size| run_benchmark(PROBE_RECORD_COUNT, size, 1, backend, options));
        let (small, large) = (small?, large?);
        // The fastest batch is the one that other processes disturbed least.
        let per_slot = scale / large.max_slots_per_second;
        let small_batch_cost = (scale / small.max_slots_per_second - per_slot) * small.batch_size as f64;
        Ok(Self {
            per_batch: small_batch_cost.max(scale * small.scanned_bytes as f64 / MEMORY_BYTES_PER_SECOND),
            per_slot,
        })
    }

    /// Returns profile `small` with the shortest tick, and then the most slots, whose scan fits `cpu_budget`.
    fn fit_spec(self, max_records: u64, cpu_budget: f64) -> Result<DeploymentSpec> {
        let mut spec = DeploymentSpec::new(Profile::Small, max_records)?;
        let DefaultLoad { tick_ms, client_count: max_client_count, .. } = Profile::Small.get_default_load();
        let row_count = f64::from(Geometry::new(max_records)?.row_count());
        let (base_interval_ms, base_slot_count) =
            (spec.generation.request_interval_ms, u32::from(spec.generation.slots_per_request));
        let factors = (0..)
            .map(|exponent| 1 << exponent)
            .take_while(|factor| factor * base_interval_ms <= MAX_REQUEST_INTERVAL_MS);
        for factor in factors {
            let interval_ms = factor * base_interval_ms;
            let budget = cpu_budget * f64::from(interval_ms) / 1000.0 / row_count;
            let batch_size = ((budget - self.per_batch) / self.per_slot) as u32;
            let max_slot_count = (base_slot_count * factor).min(4 * MIN_SLOTS_PER_TICK);
            let client_count = (batch_size / max_slot_count).clamp(MIN_CLIENT_COUNT, max_client_count);
            let slot_count = (batch_size / client_count).min(max_slot_count) / 8 * 8;
            if slot_count * (tick_ms / interval_ms).max(1) < MIN_SLOTS_PER_TICK || 2.0 * self.per_batch > budget {
                continue;
            }
            let (generation, settings) = (&mut spec.generation, &mut spec.settings);
            (generation.slots_per_request, settings.leases_per_group) = (slot_count as u16, client_count);
            (generation.request_interval_ms, settings.batch_interval_ms) = (interval_ms, interval_ms);
            let added_ms = interval_ms - base_interval_ms;
            settings.reply_delay_ms *= factor;
            settings.reply_timeout_ms += 5 * added_ms;
            generation.deadline_ms += 7 * added_ms;
            generation.min_version_interval_ms = generation.min_version_interval_ms.max(4 * interval_ms);
            return Ok(spec);
        }
        bail!(
            "this machine cannot scan max_records {max_records} for {MIN_SLOTS_PER_TICK} slots in {MAX_REQUEST_INTERVAL_MS} ms"
        )
    }
}

/// Returns profile `small`, with fewer slots or a longer tick if this machine cannot scan `max_records` in time.
pub fn fit_small_spec(max_records: u64, backend: Backend) -> Result<DeploymentSpec> {
    ScanCost::measure(backend)?.fit_spec(max_records, (count_cpus() as f64 * SCAN_CPU_SHARE).min(MAX_SCAN_CPUS))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fitted_spec_is_valid_within_budget_and_has_enough_slots() {
        // About 1 TB/s and 25 GB/s per core.
        for per_slot in [6e-9, 250e-9] {
            for max_records in [10_000, 200_000, 1_875_000] {
                for cpu_budget in [0.6, 4.0] {
                    let cost = ScanCost { per_batch: 1e-6, per_slot };
                    let spec = cost.fit_spec(max_records, cpu_budget).unwrap();
                    spec.validate().unwrap();
                    let (interval_ms, slot_count) =
                        (spec.generation.request_interval_ms, spec.generation.slots_per_request);
                    assert!(u32::from(slot_count) * (200 / interval_ms).max(1) >= MIN_SLOTS_PER_TICK, "{spec:?}");
                    let row_count = f64::from(Geometry::new(max_records).unwrap().row_count());
                    let batch_size = f64::from(spec.settings.leases_per_group) * f64::from(slot_count);
                    let batch_seconds = row_count * (cost.per_batch + batch_size * per_slot);
                    assert!(batch_seconds <= cpu_budget * f64::from(interval_ms) / 1000.0, "{spec:?}");
                }
            }
        }
    }

    #[test]
    fn fast_machine_gets_the_default_profile() {
        let spec = ScanCost { per_batch: 1e-9, per_slot: 1e-9 }.fit_spec(10_000, 4.0).unwrap();
        assert_eq!(spec, DeploymentSpec::new(Profile::Small, 10_000).unwrap());
    }
}
