//! The error of [`Client::start`](super::Client::start).

use std::io;

use blindlist_protocol::ConfigError;

/// Why a client cannot start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// The configuration is not usable.
    #[error(transparent)]
    Config(#[from] ConfigError),
    /// The generation has a prefilter, and the client has nowhere to get it.
    #[error("the service has a prefilter, so filter_sources must name its URL or directory")]
    NoFilterSource,
    /// Without links and without a prefilter the client could match nothing.
    #[error("disable_links is set, but the service has no prefilter")]
    NoPrefilter,
    /// The socket or a thread cannot be created.
    #[error("cannot start the client: {0}")]
    Io(#[from] io::Error),
}
