//! The error of [`Client::start`](super::Client::start).

use std::io;

use blindlist_protocol::ConfigError;

/// Why a client cannot start, or cannot adopt a configuration.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// The configuration is not usable.
    #[error(transparent)]
    Config(#[from] ConfigError),
    /// The deployment has a prefilter, and the client has nowhere to get it.
    #[error("the service has a prefilter, so filter_sources must name its URL or directory")]
    NoFilterSource,
    /// Without links and without a prefilter the client could match nothing.
    #[error("disable_links is set, but the service has no prefilter")]
    NoPrefilter,
    /// A running client cannot adopt the configuration. Drop it, and start one with that configuration.
    #[error("the configuration has another deployment or other root keys, so it needs a new client")]
    NeedsNewClient,
    /// The socket or a thread cannot be created.
    #[error("cannot start the client: {0}")]
    Io(#[from] io::Error),
}
