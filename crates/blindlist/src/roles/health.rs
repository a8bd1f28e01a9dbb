//! Whether a server process is ready, and the log of its changes.

use std::path::PathBuf;
use std::time::Duration;

use blindlist_api::management::{Health, NotReadyCause};
use blindlist_deploy::config::NodeFile;
use blindlist_runtime::{Time, read_clock};

/// A node whose link thread has taken no snapshot for this long is not ready.
const MAX_SNAPSHOT_AGE: Duration = Duration::from_secs(5);
const LOG_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Returns the health with the cause of the first of `requirements` that is false.
pub(super) fn check_requirements(version: Option<u64>, requirements: &[(bool, NotReadyCause)]) -> Health {
    Health::new(version, requirements.iter().find_map(|&(is_met, cause)| (!is_met).then_some(cause)))
}

/// The requirements that all roles share.
pub(super) struct ProcessMonitor {
    pub config_path: PathBuf,
    /// The expiry of the delegation that the process runs with.
    pub delegation_not_after: u64,
}

impl ProcessMonitor {
    /// Returns the health of the process, given that of its role at `snapshot_time`.
    pub fn check_health(&self, role_health: Health, snapshot_time: Time) -> Health {
        let now = read_clock();
        let cause = if now.unix_seconds > self.delegation_not_after {
            let can_restart = self.can_restart(now.unix_seconds);
            Some(if can_restart { NotReadyCause::RestartRequired } else { NotReadyCause::DelegationExpired })
        } else if now.time - snapshot_time > MAX_SNAPSHOT_AGE {
            Some(NotReadyCause::LinkThreadStalled)
        } else {
            role_health.cause
        };
        Health::new(role_health.version, cause)
    }

    fn can_restart(&self, unix_seconds: u64) -> bool {
        NodeFile::load(&self.config_path)
            .is_ok_and(|loaded| loaded.config.validate(loaded.config.node.role, &loaded.secret, unix_seconds).is_ok())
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
