//! What a caller gets back.

use blindlist_runtime::Time;
use blindlist_table::ThreatType;
use serde::{Deserialize, Serialize};

/// Separates callers, such as the sites of a browser. Each has its own queue share, de-duplication and cache.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CallerId(pub u64);

/// A list entry that covers the checked URL.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Match {
    /// The expression of the URL that is listed.
    pub expression: String,
    /// The kind of threat.
    pub threat_type: ThreatType,
    /// The publisher's free text. Display it as text.
    pub detail: String,
}

/// Why a check has no answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum Refusal {
    #[error("queue_full: more lookups are waiting than the client's slots can carry in time")]
    QueueFull,
    #[error("too_many_lookups: the URL needs {lookup_count} lookups and the queue holds {capacity}")]
    TooManyLookups { lookup_count: usize, capacity: usize },
    #[error("url_too_long: the URL exceeds {} bytes", blindlist_url::MAX_URL_BYTES)]
    UrlTooLong,
    #[error("invalid_url: {0}")]
    InvalidUrl(blindlist_url::UrlDefect),
    #[error("timeout: the check did not get its slots in time")]
    Timeout,
    #[error("no_response: an operator did not answer in time")]
    NoResponse,
    #[error("operator_refused: an operator could not compute its share")]
    OperatorRefused,
    #[error("verification_failed: the operators' shares do not match the signed list")]
    VerificationFailed,
    #[error("no_fresh_version: no list version is known that both operators serve and vouch for")]
    NoFreshVersion,
    #[error("service_full: an operator admits no more clients")]
    ServiceFull,
    #[error("stopped: the client has stopped")]
    Stopped,
}

/// The final result of a check.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CheckResult {
    /// At least one expression of the URL is listed.
    Listed {
        /// The version that all expressions were looked up in.
        version: u64,
        /// The listed expressions, most specific first.
        matches: Vec<Match>,
    },
    /// No expression of the URL is listed.
    NotListed {
        /// The version that all expressions were looked up in.
        version: u64,
    },
    /// There is no answer.
    Refused {
        /// The cause.
        reason: Refusal,
        /// Whether the prefilter matched, in which case the URL is very probably listed.
        suspected: bool,
    },
}

/// News about a check.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CheckUpdate {
    /// The prefilter matched. The final result follows.
    Suspected,
    /// The last update of the check.
    Final(CheckResult),
}

/// An update with the check that it belongs to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CheckEvent {
    /// The value given to [`Checker::submit_check`](crate::Checker::submit_check).
    pub check_id: u64,
    /// When the update was determined.
    pub time: Time,
    /// The update.
    pub update: CheckUpdate,
}

/// The `status` field of a [`CheckReport`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CheckStatus {
    /// See [`CheckResult::Listed`].
    Listed,
    /// See [`CheckResult::NotListed`].
    NotListed,
    /// See [`CheckResult::Refused`].
    Refused,
}

/// The JSON form of a [`CheckResult`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckReport {
    /// The URL as it was submitted.
    pub url: String,
    /// The kind of result.
    pub status: CheckStatus,
    /// Absent from a refusal.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub version: Option<u64>,
    /// Empty unless the URL is listed.
    #[serde(default)]
    pub matches: Vec<Match>,
    /// Present in a refusal: a stable code, a colon and an explanation.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
    /// Set in a refusal if the prefilter matched.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub suspected: bool,
}

impl CheckReport {
    /// Returns the report of `result` for `url`.
    pub fn new(url: String, result: &CheckResult) -> Self {
        let (status, version, matches, reason, suspected) = match result {
            CheckResult::Listed { version, matches } => {
                (CheckStatus::Listed, Some(*version), matches.clone(), None, false)
            }
            CheckResult::NotListed { version } => (CheckStatus::NotListed, Some(*version), Vec::new(), None, false),
            CheckResult::Refused { reason, suspected } => {
                (CheckStatus::Refused, None, Vec::new(), Some(reason.to_string()), *suspected)
            }
        };
        Self { url, status, version, matches, reason, suspected }
    }
}
