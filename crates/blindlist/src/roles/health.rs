//! Whether a server process is ready, and the log of its changes.

use std::path::PathBuf;
use std::time::Duration;

use blindlist_api::management::{Health, NotReadyCause};
use blindlist_deploy::config::{LoadedNode, NodeFile};
use blindlist_runtime::{Time, read_clock};
use blindlist_server::KeyStatus;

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
            Some(if self.has_valid_files(now.unix_seconds) { NotReadyCause::ReloadRequired } else { cause })
        } else if now.time - snapshot_time > MAX_SNAPSHOT_AGE {
            Some(NotReadyCause::LinkThreadStalled)
        } else {
            role_health.cause
        };
        Health::new(role_health.version, cause)
    }

    fn has_valid_files(&self, unix_seconds: u64) -> bool {
        NodeFile::load(&self.config_path).is_ok_and(|LoadedNode { config, secret, .. }| {
            config
                .create_trust()
                .and_then(|trust| config.validate(&trust, config.node.role, &secret, unix_seconds))
                .is_ok()
        })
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
