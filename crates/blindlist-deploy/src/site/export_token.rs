//! The evidence that the next generation has confirmed no change since an export.
//!
//! A publisher draws a random **export token** at its start and with each change that it confirms, and keeps it only
//! in memory. A publisher that starts fences it, so while it leads with the same token, none has confirmed a change.

use std::path::Path;
use std::time::Duration;

use blindlist_api::ApiError;
use blindlist_api::local_socket::connect_socket;
use blindlist_api::publisher_api::{Command, send_command};
use blindlist_protocol::Trust;

use crate::config::{NodeFile, read_toml};
use crate::{StoreDirectories, confirm_newest_version};

/// Stands for the token of an export by a node that has none.
pub const UNKNOWN_EXPORT_TOKEN: u64 = 0;

/// The longest wait for the version that names the next generation.
const FORWARDING_TIMEOUT: Duration = Duration::from_secs(120);

/// Makes the publisher of `config_path` save that the next generation exists, so that this outlasts its host.
/// Returns its export token, which a store or an earlier release lacks.
pub fn start_forwarding(config_path: &Path) -> Result<Option<u64>, ApiError> {
    let Some(section) = NodeFile::read(config_path)?.publisher else { return Ok(None) };
    send_command(&section.api_socket, &Command::StartForwarding, FORWARDING_TIMEOUT)
}

/// Returns the token of the publisher of `config_path`, if it runs, after the stores have confirmed its newest version.
/// Without that confirmation it could be partitioned from a standby that has replaced it.
pub fn fetch_export_token(config_path: &Path) -> Option<u64> {
    let fetch_token = || -> Result<_, ApiError> {
        let file = NodeFile::read(config_path)?;
        if file.publisher.as_ref().is_none_or(|section| connect_socket(&section.api_socket).is_err()) {
            return Ok(None);
        }
        let trust = Trust::new(&read_toml(&file.trust_file)?)?;
        confirm_newest_version(&file, &StoreDirectories { trust, paths: vec![file.data_directory.clone()] })?;
        start_forwarding(config_path)
    };
    fetch_token().ok().flatten()
}
