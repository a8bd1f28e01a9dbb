//! The error type of the configuration files and the local APIs.

use std::io;
use std::path::{Path, PathBuf};

use blindlist_protocol::ConfigError;

/// Why an operation on a configuration file or a local API failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum ApiError {
    #[error("cannot {action} {}: {error}", path.display())]
    File { action: &'static str, path: PathBuf, error: io::Error },
    #[error("invalid file {}: {message}", path.display())]
    InvalidFile { path: PathBuf, message: String },
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error("{0}")]
    InvalidRequest(String),
    /// The request may or may not have taken effect; it can be repeated.
    #[error("the {service} is unavailable: {cause}")]
    Unavailable { service: &'static str, cause: String },
    /// The list is unchanged, and repeating the request does not help.
    #[error("the publisher has refused the request: {0}")]
    Refused(String),
}

/// Returns a function that wraps the error of `action` on `path`.
pub fn wrap_file_error(action: &'static str, path: &Path) -> impl FnOnce(io::Error) -> ApiError {
    move |error| ApiError::File { action, path: path.to_owned(), error }
}
