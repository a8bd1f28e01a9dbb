//! The types that both API versions use.

use std::time::Duration;

use blindlist_client::CheckReport;
use serde::{Deserialize, Serialize, Serializer};

use super::json::ProtobufEnum;

/// The standard interval between list versions.
const MAX_CACHE_DURATION: Duration = Duration::from_secs(300);

/// The results of a request's URLs. Only text that is not a URL has a refusal.
pub(super) struct Answers {
    pub reports: Vec<CheckReport>,
    /// Applies to all of `reports`.
    pub cache_duration: CacheDuration,
}

impl Answers {
    pub fn list_invalid_urls(&self) -> Vec<InvalidUrl> {
        let describe =
            |report: &CheckReport| Some(InvalidUrl { reason: report.reason.clone()?, url: report.url.clone() });
        self.reports.iter().filter_map(describe).collect()
    }
}

/// An element of `invalidUrls`, a field that Google's responses do not have.
#[derive(prost::Message, Serialize)]
pub(super) struct InvalidUrl {
    #[prost(string, tag = "1")]
    url: String,
    #[prost(string, tag = "2")]
    reason: String,
}

/// A `google.protobuf.Duration` of whole seconds.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub(super) struct CacheDuration {
    #[prost(uint64, tag = "1")]
    seconds: u64,
}

impl CacheDuration {
    /// Rounds down, so that a cached answer expires no later than its version.
    pub fn new(remaining_validity: Duration) -> Self {
        Self { seconds: remaining_validity.min(MAX_CACHE_DURATION).as_secs() }
    }
}

impl Serialize for CacheDuration {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&format_args!("{}s", self.seconds))
    }
}

/// The discriminants are the protobuf values. An unknown name is an error: a misspelled filter must not hide every match.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "SCREAMING_SNAKE_CASE")]
pub(super) enum ThreatType {
    #[serde(rename = "THREAT_TYPE_UNSPECIFIED")]
    Unspecified,
    Malware,
    SocialEngineering,
    UnwantedSoftware,
    PotentiallyHarmfulApplication,
    SocialEngineeringInternal,
    ApiAbuse,
    MaliciousBinary,
    CsdWhitelist,
    CsdDownloadWhitelist,
    ClientIncident,
    ClientIncidentWhitelist,
    ApkMalwareOffline,
    SubresourceFilter,
    Suspicious,
    TrickToBill,
    HighConfidenceAllowlist,
    AccuracyTips,
}

impl ThreatType {
    /// Returns whether a match of this type means that a URL is trusted.
    pub fn is_allowlist(self) -> bool {
        use ThreatType::*;
        matches!(self, CsdWhitelist | CsdDownloadWhitelist | ClientIncidentWhitelist | HighConfidenceAllowlist)
    }
}

impl ProtobufEnum for ThreatType {
    const VALUES: &[Self] = &[
        Self::Unspecified,
        Self::Malware,
        Self::SocialEngineering,
        Self::UnwantedSoftware,
        Self::PotentiallyHarmfulApplication,
        Self::SocialEngineeringInternal,
        Self::ApiAbuse,
        Self::MaliciousBinary,
        Self::CsdWhitelist,
        Self::CsdDownloadWhitelist,
        Self::ClientIncident,
        Self::ClientIncidentWhitelist,
        Self::ApkMalwareOffline,
        Self::SubresourceFilter,
        Self::Suspicious,
        Self::TrickToBill,
        Self::HighConfidenceAllowlist,
        Self::AccuracyTips,
    ];
}

impl From<blindlist_client::ThreatType> for ThreatType {
    fn from(threat_type: blindlist_client::ThreatType) -> Self {
        match threat_type {
            // A client must disregard `THREAT_TYPE_UNSPECIFIED`.
            blindlist_client::ThreatType::Malware | blindlist_client::ThreatType::Other => Self::Malware,
            blindlist_client::ThreatType::Phishing => Self::SocialEngineering,
            blindlist_client::ThreatType::Unwanted => Self::UnwantedSoftware,
        }
    }
}
