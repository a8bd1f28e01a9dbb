//! Whether a server process is ready, and the log of its changes.

use std::path::PathBuf;
use std::time::Duration;

use blindlist_api::management::{Health, NotReadyCause};
use blindlist_deploy::config::{LoadedNode, NodeFile};
use blindlist_runtime::{FileDisk, Time, read_clock};
use blindlist_server::{KeyStatus, load_key_statements};

/// A node whose link thread has taken no snapshot for this long is not ready.
const MAX_SNAPSHOT_AGE: Duration = Duration::from_secs(5);
const LOG_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The requirements that all roles share.
pub(super) struct ProcessMonitor {
    pub config_path: PathBuf,
}

impl ProcessMonitor {
    /// Returns the health of the process, given that of its role and its keys at `snapshot_time`.
    pub fn check_health(&self, role_health: Health, keys: &KeyStatus, snapshot_time: Time) -> Health {
        let now = read_clock();
        let cause = if keys.is_revoked || now.unix_seconds > keys.delegation_not_after {
            let cause = if keys.is_revoked { NotReadyCause::KeyRevoked } else { NotReadyCause::DelegationExpired };
            Some(if self.has_valid_files(keys, now.unix_seconds) { NotReadyCause::ReloadRequired } else { cause })
        } else if now.time - snapshot_time > MAX_SNAPSHOT_AGE {
            Some(NotReadyCause::LinkThreadStalled)
        } else {
            role_health.cause
        };
        Health::new(role_health.version, cause)
    }

    /// Returns whether the node's files are valid under the statement that it holds, which may have come through its links.
    fn has_valid_files(&self, keys: &KeyStatus, unix_seconds: u64) -> bool {
        let Ok(LoadedNode { file, config, secret, .. }) = NodeFile::load(&self.config_path) else { return false };
        let Ok(trust) = config.create_trust() else { return false };
        FileDisk::open_unlocked(&file.data_directory).iter().for_each(|disk| load_key_statements(disk, &trust));
        trust.get_key_serial(config.node.party) >= keys.statement_serials[config.node.party as usize]
            && config.validate(&trust, config.node.role, &secret, unix_seconds).is_ok()
    }
}

/// Logs each change of the cause. It has its own thread, so that it also reports a stalled link thread.
pub(super) fn spawn_health_logger(get_health: impl Fn() -> Health + Send + 'static) {
    std::thread::spawn(move || {
        let (mut logged_cause, mut has_been_ready) = (None, false);
        loop {
            std::thread::sleep(LOG_POLL_INTERVAL);
            let health = get_health();
            has_been_ready |= health.is_ready;
            if logged_cause.replace(health.cause) == Some(health.cause) {
                continue;
            }
            if has_been_ready && !health.is_ready {
                tracing::warn!("health: {health}");
            } else {
                tracing::info!("health: {health}");
            }
        }
    });
}
