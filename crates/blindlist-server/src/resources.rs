//! What every role receives at start.

use std::sync::Arc;

use blindlist_protocol::messages::batch::BatchLayout;
use blindlist_protocol::{ConfigError, LinkProfile, OperatorSettings, TableLayout};
use blindlist_runtime::{Disk, Executor, Random};
use blindlist_scan::{Coding, SliceSpec};
use blindlist_table::{Geometry, Stripe};

/// A role's access to the outside, other than its sockets.
pub struct Resources {
    /// The node's own data directory.
    pub disk: Arc<dyn Disk>,
    /// Runs the jobs that read or write `disk`, in order.
    pub disk_executor: Arc<dyn Executor>,
    /// Runs CPU-bound jobs at a lower priority than the sending thread.
    pub compute_executor: Arc<dyn Executor>,
    /// The source of keys and identifiers.
    pub random: Box<dyn Random>,
}

/// Why a role cannot start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// The configuration is not usable.
    #[error(transparent)]
    Config(#[from] ConfigError),
    /// The data directory is not usable.
    #[error("cannot use the data directory: {0}")]
    Disk(#[from] std::io::Error),
}

/// Returns how an operator's cells cut the table into slices. Those of a pool have whole rows and no parity.
pub fn create_coding(geometry: Geometry, settings: &OperatorSettings) -> Result<Coding, ConfigError> {
    let parity_shard_count = if settings.get_assignment().is_pool() { 0 } else { settings.parity_shards };
    Coding::new(geometry, settings.data_shards, parity_shard_count, settings.row_ranges)
        .map_err(ConfigError::from_cause)
}

/// Returns the slices of a table with `layout` that the worker at `worker_index` within its cell holds, by stripe.
pub fn list_slice_specs(
    layout: TableLayout,
    settings: &OperatorSettings,
    worker_index: usize,
) -> Result<Vec<SliceSpec>, ConfigError> {
    let coding = create_coding(layout.geometry, settings)?;
    let indices = settings.get_assignment().get_slice_indices(worker_index);
    let list_specs = |stripe| indices.clone().map(move |index| coding.with_stripe(stripe).get_slice_spec(index));
    Ok(Stripe::iter_all(layout.stripe_count).flat_map(list_specs).collect())
}

/// Returns the coding of one stripe of the largest table of `link_profile`.
pub(crate) fn create_max_coding(
    link_profile: &LinkProfile,
    settings: &OperatorSettings,
) -> Result<Coding, ConfigError> {
    Ok(create_coding(link_profile.get_max_geometry(), settings)?.with_stripe(Stripe::new(link_profile.stripe_count, 0)))
}

/// Returns the sizes on the links between frontends and workers, which have room for the largest table of `link_profile`.
pub fn create_batch_layout(
    link_profile: &LinkProfile,
    settings: &OperatorSettings,
) -> Result<BatchLayout, ConfigError> {
    BatchLayout::new(link_profile, settings, create_max_coding(link_profile, settings)?.slice_answer_size())
}
