//! The document that a process serves at `/status`, and its client.

use std::fmt;
use std::net::SocketAddr;
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{ApiError, ProcessName};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

/// The status of one process.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProcessReport<R> {
    /// The process.
    pub name: ProcessName,
    /// Its process ID.
    pub pid: u32,
    /// The part that every role reports.
    #[serde(flatten)]
    pub health: Health,
    /// Whether the process discards its datagrams for a fault test.
    pub is_partitioned: bool,
    /// The counters of its UDP sockets.
    pub traffic: Traffic,
    /// The rest.
    pub details: Details<R>,
}

/// The field `details` of a [`ProcessReport`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Details<R> {
    /// The release of the executable.
    pub release: String,
    /// Frames that were dropped because their tick had no room.
    #[serde(default)]
    pub frame_overflow_count: u64,
    /// The fields that depend on the kind of process.
    #[serde(flatten)]
    pub process: R,
}

/// Whether a process does its job, and for which version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Health {
    /// The process has caught up and serves.
    pub is_ready: bool,
    /// The newest saved version that the process holds or serves.
    pub version: Option<u64>,
    /// Why a server is not ready. An agent reports its protection state instead.
    pub cause: Option<NotReadyCause>,
}

impl Health {
    /// Returns the health with the cause of the first of `requirements` that is false.
    pub fn from_requirements(version: Option<u64>, requirements: &[(bool, NotReadyCause)]) -> Self {
        Self::new(version, requirements.iter().find_map(|&(is_met, cause)| (!is_met).then_some(cause)))
    }

    /// Returns the health of a server, which is ready unless it has a `cause`.
    pub fn new(version: Option<u64>, cause: Option<NotReadyCause>) -> Self {
        Self { is_ready: cause.is_none(), version, cause }
    }
}

impl fmt::Display for Health {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(if self.is_ready { "ready" } else { "not ready" })?;
        self.cause.map_or(Ok(()), |cause| write!(formatter, ": {cause}"))
    }
}

/// Why a server is not ready. `docs/metrics.md` has the action for each cause.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant has its message")]
pub enum NotReadyCause {
    #[strum(to_string = "the delegation has expired")]
    DelegationExpired,
    #[strum(to_string = "the key is revoked, or its root is retired")]
    KeyRevoked,
    #[strum(to_string = "the renewed delegation needs a reload")]
    ReloadRequired,
    #[strum(to_string = "the sending thread has stalled")]
    LinkThreadStalled,
    #[strum(to_string = "has not caught up")]
    CatchingUp,
    #[strum(to_string = "hears no store")]
    NoStoreHeard,
    #[strum(to_string = "hears no quorum of the stores of both operators")]
    NoQuorumHeard,
    #[strum(to_string = "its history conflicts with a saved version")]
    HistoryConflict,
    #[strum(to_string = "a write to data_directory has stalled")]
    DiskStalled,
    #[strum(to_string = "neither leads nor follows a leading publisher")]
    NotLeader,
    #[strum(to_string = "cannot be elected, because the stores have another publisher_count")]
    OtherPublisherCount,
    #[strum(to_string = "does not vouch")]
    NotVouching,
    #[strum(to_string = "too few workers are usable")]
    TooFewWorkers,
    #[strum(to_string = "workers do not receive its datagrams, or their scans have stalled")]
    WorkersNotAnswering,
    #[strum(to_string = "no version has a freshness lease and has reached the workers")]
    NoFreshVersion,
    #[strum(to_string = "filter_directory does not respond, or holds the files of another generation")]
    FilterDirectoryUnusable,
    /// A cause of a later release.
    #[serde(other)]
    #[strum(to_string = "unknown cause; read the node's /health")]
    Unknown,
}

/// Totals since the start of a process. See `DriverCounters` in `blindlist-runtime`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are those of DriverCounters")]
pub struct Traffic {
    /// The time over which the totals accumulated.
    pub uptime_ms: u64,
    pub sent_datagrams: u64,
    pub sent_bytes: u64,
    pub received_datagrams: u64,
    pub received_bytes: u64,
    pub send_errors: u64,
    pub socket_drops: u64,
    pub max_lateness_microseconds: u64,
}

/// Requests `/status` from the management endpoint at `address`.
pub fn fetch_status<R: DeserializeOwned>(address: SocketAddr) -> Result<ProcessReport<R>, ApiError> {
    let fetch = || -> Result<ProcessReport<R>, Box<dyn std::error::Error>> {
        let config = ureq::Agent::config_builder().proxy(None).timeout_global(Some(REQUEST_TIMEOUT)).build();
        let mut response = config.new_agent().get(format!("http://{address}/status")).call()?;
        Ok(serde_json::from_slice(&response.body_mut().read_to_vec()?)?)
    };
    fetch()
        .map_err(|error| ApiError::Unavailable { service: "management endpoint", cause: format!("{address}: {error}") })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn health_of_other_releases_is_readable() {
        for (text, expected) in [
            (r#"{"is_ready":false,"version":3}"#, None),
            (r#"{"is_ready":false,"version":3,"cause":"not_vouching"}"#, Some(NotReadyCause::NotVouching)),
            (r#"{"is_ready":false,"version":3,"cause":"later_cause"}"#, Some(NotReadyCause::Unknown)),
        ] {
            let health: Health = serde_json::from_str(text).unwrap();
            assert_eq!(health, Health { is_ready: false, version: Some(3), cause: expected });
        }
    }
}
