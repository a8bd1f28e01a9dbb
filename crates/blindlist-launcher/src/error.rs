//! The error type of the launcher.

use std::io;
use std::path::{Path, PathBuf};

use blindlist_api::{ApiError, ProcessName};
use blindlist_protocol::ConfigError;

/// Why an operation on a cluster directory or its processes failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum ClusterError {
    #[error(transparent)]
    Api(#[from] ApiError),
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error("{0}")]
    InvalidRequest(String),
    #[error("{} is not a cluster directory; create one with `blindlist cluster up`", .0.display())]
    NotACluster(PathBuf),
    #[error("{name} is not running: {cause} (log: {})", log_path.display())]
    Exited { name: ProcessName, cause: String, log_path: PathBuf },
    #[error("timed out after {seconds} s waiting for {condition}")]
    Timeout { seconds: u64, condition: String },
    #[error("interrupted")]
    Interrupted,
}

/// Returns a function that wraps the error of `action` on `path`.
pub(crate) fn wrap_file_error(action: &'static str, path: &Path) -> impl FnOnce(io::Error) -> ClusterError {
    move |error| blindlist_api::error::wrap_file_error(action, path)(error).into()
}
