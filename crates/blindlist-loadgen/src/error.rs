//! The error type of this crate.

use std::fmt::Display;
use std::io;
use std::path::{Path, PathBuf};

use blindlist_api::ApiError;
use blindlist_feed::ImportError;
use blindlist_launcher::ClusterError;
use blindlist_protocol::ConfigError;

/// Why a workload could not be written, read, run or verified.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum LoadError {
    #[error("cannot {action} {}: {error}", path.display())]
    File { action: &'static str, path: PathBuf, error: io::Error },
    #[error("{}:{line}: {message}", path.display())]
    InvalidLine { path: PathBuf, line: u64, message: String },
    #[error("{0}")]
    InvalidInput(String),
    #[error(transparent)]
    Import(#[from] ImportError),
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error(transparent)]
    Cluster(#[from] ClusterError),
    #[error(transparent)]
    Api(#[from] ApiError),
    #[error("cannot run the client sessions: {0}")]
    Sessions(io::Error),
    #[error("timed out after {seconds} s: {ready_count} of {session_count} clients are ready")]
    NotReady { seconds: u64, ready_count: usize, session_count: usize },
    #[error("interrupted")]
    Interrupted,
}

/// Returns a function that wraps the error of `action` on `path`.
pub(crate) fn wrap_file_error(action: &'static str, path: &Path) -> impl FnOnce(io::Error) -> LoadError {
    move |error| LoadError::File { action, path: path.to_owned(), error }
}

impl LoadError {
    /// Returns the error for `line` of `path`, counted from 1.
    pub(crate) fn invalid_line(path: &Path, line: u64, message: impl Display) -> Self {
        Self::InvalidLine { path: path.to_owned(), line, message: message.to_string() }
    }
}

/// Fails with `message` unless `condition` holds.
pub(crate) fn check_input(condition: bool, message: impl Display) -> Result<(), LoadError> {
    if condition { Ok(()) } else { Err(LoadError::InvalidInput(message.to_string())) }
}
