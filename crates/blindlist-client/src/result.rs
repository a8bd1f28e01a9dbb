//! What a caller gets back.

use std::sync::mpsc::Sender;
use std::time::Duration;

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

/// A verified list entry that covers the checked URL, without its detail.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Decision {
    /// The expression of the URL that is listed.
    pub expression: String,
    /// The kind of threat.
    pub threat_type: ThreatType,
}

/// The detail is empty.
impl From<Decision> for Match {
    fn from(Decision { expression, threat_type }: Decision) -> Self {
        Self { expression, threat_type, detail: String::new() }
    }
}

/// The evidence against a URL that has no answer. The fields are those of [`CheckResult::Refused`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[allow(missing_docs, reason = "`CheckResult::Refused` describes the fields")]
pub struct Suspicion {
    pub is_suspected: bool,
    pub threat_type: Option<ThreatType>,
    pub verified_threat_type: Option<ThreatType>,
}

impl Suspicion {
    /// Returns the suspicion after a [`CheckUpdate::Suspected`].
    pub fn new(threat_type: Option<ThreatType>) -> Self {
        Self { is_suspected: true, threat_type, verified_threat_type: None }
    }

    /// Returns the suspicion after a [`CheckUpdate::FirstMatch`].
    pub fn new_verified(threat_type: ThreatType) -> Self {
        Self { verified_threat_type: Some(threat_type), ..Self::new(Some(threat_type)) }
    }

    /// Adds the evidence `later`, whose threat type takes precedence unless only the earlier one is verified.
    #[must_use]
    pub fn merge(self, later: Self) -> Self {
        let verified_threat_type = later.verified_threat_type.or(self.verified_threat_type);
        let threat_type = verified_threat_type.or(later.threat_type).or(self.threat_type);
        Self { is_suspected: self.is_suspected || later.is_suspected, threat_type, verified_threat_type }
    }

    /// Returns the refusal of the URL for `reason`.
    pub fn into_refusal(self, reason: Refusal) -> CheckResult {
        let Self { is_suspected: suspected, threat_type, verified_threat_type } = self;
        CheckResult::Refused { reason, suspected, threat_type, verified_threat_type }
    }

    /// Returns the evidence of an answer with `matches`, once that answer no longer counts.
    fn from_matches(matches: &[Match]) -> Self {
        matches.first().map_or_else(Self::default, |first| Self::new_verified(first.threat_type))
    }
}

/// Why a check has no answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum Refusal {
    #[error("{code}: more lookups are waiting than the client's slots can carry in time", code = self.code())]
    QueueFull,
    #[error("{code}: the URL needs {lookup_count} lookups and the queue holds {capacity}", code = self.code())]
    TooManyLookups { lookup_count: usize, capacity: usize },
    #[error("{code}: the URL exceeds {} bytes", blindlist_url::MAX_URL_BYTES, code = self.code())]
    UrlTooLong,
    #[error("{code}: {0}", code = self.code())]
    InvalidUrl(blindlist_url::UrlDefect),
    #[error("{code}: the check did not get its slots in time", code = self.code())]
    Timeout,
    #[error("{code}: an operator did not answer in time", code = self.code())]
    NoResponse,
    #[error("{code}: an operator could not compute its share", code = self.code())]
    OperatorRefused,
    #[error("{code}: the operators' shares do not match the signed list", code = self.code())]
    VerificationFailed,
    /// `filter_age` is the time since the prefilter's version was issued, if there is a prefilter.
    #[error("{code}: no list version is known that both operators serve and vouch for{}", describe_filter_age(*filter_age), code = self.code())]
    NoFreshVersion { filter_age: Option<Duration> },
    /// `filter_age` is as in [`NoFreshVersion`](Self::NoFreshVersion).
    #[error("{code}: a client without links only compares URLs with its prefilter{}", describe_filter_age(*filter_age), code = self.code())]
    LinksDisabled { filter_age: Option<Duration> },
    /// Every disk of the deployment was rolled back. Its code is that of [`NoFreshVersion`](Self::NoFreshVersion).
    #[error("{code}: the served list does not continue the saved version {number}, and no restore is declared", code = self.code())]
    LostVersion { number: u64 },
    #[error("{code}: an operator admits no more clients", code = self.code())]
    ServiceFull,
    #[error("{code}: the client has stopped", code = self.code())]
    Stopped,
    #[error("{code}: the caller has cancelled the check", code = self.code())]
    Cancelled,
}

impl Refusal {
    /// Returns the stable identifier with which the refusal's text begins, such as `queue_full`.
    pub fn code(&self) -> &'static str {
        self.get_kind().into()
    }

    /// Returns the cause without its details.
    pub const fn get_kind(&self) -> RefusalCode {
        match self {
            Self::QueueFull => RefusalCode::QueueFull,
            Self::TooManyLookups { .. } => RefusalCode::TooManyLookups,
            Self::UrlTooLong => RefusalCode::UrlTooLong,
            Self::InvalidUrl(_) => RefusalCode::InvalidUrl,
            Self::Timeout => RefusalCode::Timeout,
            Self::NoResponse => RefusalCode::NoResponse,
            Self::OperatorRefused => RefusalCode::OperatorRefused,
            Self::VerificationFailed => RefusalCode::VerificationFailed,
            Self::NoFreshVersion { .. } | Self::LostVersion { .. } => RefusalCode::NoFreshVersion,
            Self::LinksDisabled { .. } => RefusalCode::LinksDisabled,
            Self::ServiceFull => RefusalCode::ServiceFull,
            Self::Stopped => RefusalCode::Stopped,
            Self::Cancelled => RefusalCode::Cancelled,
        }
    }
}

/// The `code` field of a [`CheckReport`]: the variant of a [`Refusal`], or a failure outside the client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::IntoStaticStr)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
#[non_exhaustive]
#[allow(missing_docs, reason = "`Refusal` describes the variants")]
pub enum RefusalCode {
    QueueFull,
    TooManyLookups,
    UrlTooLong,
    InvalidUrl,
    Timeout,
    NoResponse,
    OperatorRefused,
    VerificationFailed,
    NoFreshVersion,
    LinksDisabled,
    ServiceFull,
    Stopped,
    Cancelled,
    /// The agent is not running or not reachable.
    AgentUnavailable,
    /// A code of a later release.
    #[serde(other)]
    Other,
}

fn describe_filter_age(filter_age: Option<Duration>) -> String {
    filter_age.map_or_else(String::new, |age| format!("; the prefilter is {} s old", age.as_secs()))
}

/// The final result of a check.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CheckResult {
    /// At least one expression of the URL is listed, and no exception cancels it.
    Listed {
        /// The version that all expressions were looked up in.
        version: u64,
        /// The listed expressions, most specific first. Of more prefilter matches than the queue holds, the least
        /// specific may be left out.
        matches: Vec<Match>,
    },
    /// No expression of the URL is listed, or exceptions cancel those that are.
    NotListed {
        /// The version that all expressions were looked up in.
        version: u64,
    },
    /// There is no answer.
    Refused {
        /// The cause.
        reason: Refusal,
        /// Whether a prefilter of any age matched, or is damaged where it could, or a threat record was found. Treat
        /// the URL as listed.
        suspected: bool,
        /// The suspected threat. Only a damaged prefilter, or one that a release before 0.3.0 has stored, names none.
        threat_type: Option<ThreatType>,
        /// The threat of a [`CheckUpdate::FirstMatch`] that preceded the refusal.
        verified_threat_type: Option<ThreatType>,
    },
}

impl CheckResult {
    /// Returns the evidence against the URL that a refusal in place of this result must keep.
    pub fn get_suspicion(&self) -> Suspicion {
        match *self {
            Self::Listed { ref matches, .. } => Suspicion::from_matches(matches),
            Self::NotListed { .. } => Suspicion::default(),
            Self::Refused { suspected, threat_type, verified_threat_type, .. } => {
                Suspicion { is_suspected: suspected, threat_type, verified_threat_type }
            }
        }
    }
}

/// News about a check.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CheckUpdate {
    /// A prefilter of any age matched, with the [`CheckEvent::threat_type`]. The final result follows.
    ///
    /// It also precedes the refusal of a check that has found a threat record, and has not ruled out an exception.
    Suspected,
    /// The verified decision of a check whose other lookups are unfinished: the URL is listed, whatever the exceptions of
    /// `version`. The final result follows, with all matches of one version, which may be a later one.
    FirstMatch {
        /// The version that holds the record.
        version: u64,
        /// The entry.
        found: Decision,
    },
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
    /// For an update that rests on a version, until when that version is known to be fresh.
    pub valid_until: Option<Time>,
    /// The threat to name to the user: the suspected or verified one, or that of the most specific match.
    pub threat_type: Option<ThreatType>,
    /// The update.
    pub update: CheckUpdate,
}

/// What the prefilter has shown about a check that it does not answer.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum CheckProgress {
    /// The SHA-256 of each expression that it matches, even if the cache proves that false. The updates that rest on
    /// these matches follow, and a later prefilter can replace them. None precede `NotListed` if it rests on an exception.
    FilterMatches(Vec<[u8; 32]>),
    /// The check waits for slots or a version and is not suspected: the prefilter has been read, or there is none.
    Waiting,
}

/// Takes the events of checks.
pub trait EventSink: Send + 'static {
    /// Queues `event` and returns at once. The link thread calls it while it holds the client's locks.
    fn send_event(&self, event: CheckEvent);

    /// Like [`send_event`](Self::send_event), for a program that acts before the final update. The default ignores it.
    fn send_progress(&self, _check_id: u64, _progress: CheckProgress) {}
}

impl EventSink for Sender<CheckEvent> {
    fn send_event(&self, event: CheckEvent) {
        // Ignore `SendError`: the receiver was dropped.
        let _ = self.send(event);
    }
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
    /// Present in a refusal.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub code: Option<RefusalCode>,
    /// Present in a refusal: the code, a colon and an explanation.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
    /// Set in a refusal if a prefilter of any age matched or a threat record was found.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub suspected: bool,
    /// See [`CheckResult::Refused`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub threat_type: Option<ThreatType>,
    /// See [`CheckResult::Refused`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub verified_threat_type: Option<ThreatType>,
}

impl CheckReport {
    /// Returns the report of `result` for `url`.
    pub fn new(url: String, result: &CheckResult) -> Self {
        let status = CheckStatus::NotListed;
        let report = Self {
            url,
            status,
            version: None,
            matches: Vec::new(),
            code: None,
            reason: None,
            suspected: false,
            threat_type: None,
            verified_threat_type: None,
        };
        match *result {
            CheckResult::Listed { version, ref matches } => {
                Self { status: CheckStatus::Listed, version: Some(version), matches: matches.clone(), ..report }
            }
            CheckResult::NotListed { version } => Self { version: Some(version), ..report },
            CheckResult::Refused { reason, .. } => {
                Self::from_refusal(report.url, reason.get_kind(), reason.to_string(), result.get_suspicion())
            }
        }
    }

    /// Returns the report of a refusal. `reason` begins with `code`.
    pub fn from_refusal(url: String, code: RefusalCode, reason: String, suspicion: Suspicion) -> Self {
        let Suspicion { is_suspected: suspected, threat_type, verified_threat_type } = suspicion;
        let (status, matches) = (CheckStatus::Refused, Vec::new());
        Self {
            url,
            status,
            version: None,
            matches,
            code: Some(code),
            reason: Some(reason),
            suspected,
            threat_type,
            verified_threat_type,
        }
    }

    /// See [`CheckResult::get_suspicion`].
    pub fn get_suspicion(&self) -> Suspicion {
        let Self { suspected: is_suspected, threat_type, verified_threat_type, .. } = *self;
        Suspicion { is_suspected, threat_type, verified_threat_type }.merge(Suspicion::from_matches(&self.matches))
    }
}
