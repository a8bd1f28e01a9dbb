//! What every role receives at start.

use std::sync::Arc;

use blindlist_protocol::{ConfigError, OperatorSettings, Trust};
use blindlist_runtime::{Disk, Executor, Random};
use blindlist_scan::Coding;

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

/// Returns the erasure coding of an operator's cells.
pub fn create_coding(trust: &Trust, settings: &OperatorSettings) -> Result<Coding, ConfigError> {
    Coding::new(trust.geometry(), settings.data_shards, settings.parity_shards, settings.row_ranges)
        .map_err(ConfigError::from_cause)
}
