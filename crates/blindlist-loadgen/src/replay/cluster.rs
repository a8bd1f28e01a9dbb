//! The local cluster of a replay.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use blindlist_launcher::{ClusterOptions, InitialList, LOOPBACK_DATAGRAM_SIZE, LocalCluster};
use blindlist_protocol::{ConfigError, DEFAULT_PREFILTER_BITS, DefaultLoad, DeploymentSpec, Profile};
use blindlist_table::Change;

use super::ReplayOptions;
use crate::LoadError;
use crate::workload::Workload;

/// Creates and starts a cluster in `directory` with the workload's list as its first version. It stops when dropped.
pub(super) fn start_cluster(
    directory: &Path,
    workload: &Workload,
    spec: &DeploymentSpec,
    options: &ReplayOptions,
    interrupt: &Arc<AtomicBool>,
) -> Result<LocalCluster, LoadError> {
    let cluster_options = ClusterOptions {
        base_port: options.base_port,
        has_agent: false,
        // A seed file has no expressions, so a list with exceptions is published once the cluster runs.
        initial_list: InitialList::Changes(
            if workload.sources[0].exceptions.is_empty() { workload.sources[0].changes.clone() } else { Vec::new() },
            Vec::new(),
        ),
        ..ClusterOptions::default()
    };
    tracing::info!("starting a cluster in {}", directory.display());
    let mut cluster = LocalCluster::create(directory, spec, cluster_options)?;
    cluster.stop_on_drop();
    cluster.set_interrupt_flag(Arc::clone(interrupt));
    cluster.start_all()?;
    cluster.wait_until_ready(options.run.get_timeout())?;
    Ok(cluster)
}

pub(super) fn create_spec(
    workload: &Workload,
    profile: Profile,
    options: &ReplayOptions,
) -> Result<DeploymentSpec, ConfigError> {
    let settings = &workload.settings;
    let DefaultLoad { tick_ms, .. } = profile.get_default_load();
    let changes = workload.sources.iter().flat_map(|source| &source.changes);
    let mut spec = DeploymentSpec::with_load(
        profile,
        settings
            .max_records
            .unwrap_or_else(|| changes.filter(|change| matches!(change, Change::Upsert(_))).count() as u64 + 1),
        settings.tick_ms.unwrap_or(tick_ms),
        settings.client_count,
        settings.slots_per_tick.unwrap_or(profile.get_default_slot_count(settings.client_count)),
    )?;
    spec.set_stripe_count(profile, options.verify.stripes.unwrap_or(profile.get_default_stripe_count()))?;
    spec.settings.datagram_size = LOOPBACK_DATAGRAM_SIZE;
    let generation = &mut spec.generation;
    generation.prefilter_bits = generation.prefilter_bits.or(options.prefilter.then_some(DEFAULT_PREFILTER_BITS));
    generation.freshness_ms = settings.freshness_ms.unwrap_or(generation.freshness_ms);
    generation.publish_interval_ms = settings.publish_interval_ms.unwrap_or(generation.publish_interval_ms);
    spec.validate().map(|()| spec)
}
