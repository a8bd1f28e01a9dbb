//! The request and response of `threatMatches:find`, and their relation to check results.

mod protobuf;

use std::collections::BTreeSet;

use axum::Json;
use axum::response::{IntoResponse, Response};
use base64::prelude::{BASE64_STANDARD, Engine};
use blindlist_client::Match;
use serde::{Deserialize, Serialize, Serializer};
use serde_json::Value;

use super::common::{Answers, CacheDuration, InvalidUrl, ThreatType};
use super::encoding::{Encoding, create_protobuf_response};
use super::json::{ProtobufEnum, deserialize_enums, deserialize_nullable, deserialize_url};

const MAX_ENTRY_COUNT: usize = 500;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "SCREAMING_SNAKE_CASE")]
enum PlatformType {
    #[serde(alias = "PLATFORM_TYPE_UNSPECIFIED")]
    AnyPlatform,
    AllPlatforms,
    Windows,
    Linux,
    Android,
    Osx,
    Ios,
    Chrome,
}

impl ProtobufEnum for PlatformType {
    const VALUES: &[Self] = {
        use PlatformType::*;
        &[AnyPlatform, Windows, Linux, Android, Osx, Ios, AnyPlatform, AllPlatforms, Chrome]
    };
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RequestedEntry {
    #[serde(default, deserialize_with = "deserialize_url")]
    url: Vec<u8>,
}

#[derive(Serialize, prost::Message)]
struct ThreatEntry {
    #[prost(string, tag = "2")]
    url: String,
}

#[derive(Deserialize, prost::Message)]
#[serde(rename_all = "camelCase")]
pub(super) struct ClientInfo {
    #[prost(string, optional, tag = "1")]
    #[serde(alias = "client_id")]
    pub client_id: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, rename_all = "camelCase")]
pub(super) struct FindRequest {
    pub client: Option<ClientInfo>,
    #[serde(alias = "threat_info")]
    pub threat_info: ThreatInfo,
}

/// Protobuf's JSON mapping accepts both spellings of a field name.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields, rename_all = "camelCase")]
pub(super) struct ThreatInfo {
    #[serde(alias = "threat_types", deserialize_with = "deserialize_enums")]
    threat_types: BTreeSet<ThreatType>,
    #[serde(alias = "platform_types", deserialize_with = "deserialize_enums")]
    platform_types: BTreeSet<PlatformType>,
    #[serde(alias = "threat_entry_types", deserialize_with = "deserialize_nullable")]
    threat_entry_types: Vec<Value>,
    #[serde(alias = "threat_entries", deserialize_with = "deserialize_nullable")]
    threat_entries: Vec<RequestedEntry>,
}

impl ThreatInfo {
    pub fn validate(&self) -> Result<(), String> {
        let entry_count = self.threat_entries.len();
        if entry_count > MAX_ENTRY_COUNT {
            return Err(format!("threatEntries has {entry_count} entries; the maximum is {MAX_ENTRY_COUNT}"));
        }
        let is_url_type =
            |value: &Value| value == "URL" || value == 1 || value == "THREAT_ENTRY_TYPE_UNSPECIFIED" || value == 0;
        if !self.threat_entry_types.is_empty() && !self.threat_entry_types.iter().any(is_url_type) {
            return Err("threatEntryTypes must include URL".into());
        }
        Ok(())
    }

    pub fn get_urls(&self) -> Vec<Vec<u8>> {
        self.threat_entries.iter().map(|entry| entry.url.clone()).collect()
    }

    /// Returns the type under which to report `found`: its own if that is requested, otherwise the first requested one.
    ///
    /// A record keeps one type although its feeds may give several, so its type never proves that another does not apply.
    /// A request for only allowlists has no match, since its caller would trust the URL.
    fn select_threat_type(&self, found: &Match) -> Option<ThreatType> {
        let own_type = found.threat_type.into();
        let requested_types = || self.threat_types.iter().copied();
        let first_type =
            requested_types().find(|&requested| requested != ThreatType::Unspecified && !requested.is_allowlist());
        let is_allowlist_request = !self.threat_types.is_empty() && requested_types().all(ThreatType::is_allowlist);
        (!is_allowlist_request)
            .then(|| first_type.filter(|_| !self.threat_types.contains(&own_type)).unwrap_or(own_type))
    }

    /// Every entry applies to every platform.
    fn get_platform_types(&self) -> impl Iterator<Item = PlatformType> {
        self.platform_types.iter().copied().chain(self.platform_types.is_empty().then_some(PlatformType::AnyPlatform))
    }
}

/// Keys and values are bytes, which protobuf's JSON mapping writes in Base64.
#[derive(Serialize, prost::Message)]
struct MetadataEntry {
    #[prost(string, tag = "1")]
    #[serde(serialize_with = "serialize_base64")]
    key: String,
    #[prost(string, tag = "2")]
    #[serde(serialize_with = "serialize_base64")]
    value: String,
}

fn serialize_base64<S: Serializer>(text: &str, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(&BASE64_STANDARD.encode(text))
}

#[derive(Serialize, prost::Message)]
struct Metadata {
    #[prost(message, repeated, tag = "1")]
    entries: Vec<MetadataEntry>,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct ThreatMatch {
    threat_type: ThreatType,
    platform_type: PlatformType,
    threat_entry_type: &'static str,
    threat: ThreatEntry,
    threat_entry_metadata: Metadata,
    cache_duration: CacheDuration,
}

impl ThreatMatch {
    fn new(
        url: &str,
        found: &Match,
        threat_type: ThreatType,
        platform_type: PlatformType,
        cache_duration: CacheDuration,
    ) -> Self {
        let mut fields = vec![("expression", found.expression.as_str()), ("detail", &found.detail)];
        if !is_own_type(found, threat_type) {
            fields.push(("threat_type", found.threat_type.as_str()));
        }
        let entries =
            fields.into_iter().map(|(key, value)| MetadataEntry { key: key.into(), value: value.into() }).collect();
        Self {
            threat_type,
            platform_type,
            threat_entry_type: "URL",
            threat: ThreatEntry { url: url.to_owned() },
            threat_entry_metadata: Metadata { entries },
            cache_duration,
        }
    }
}

fn is_own_type(found: &Match, threat_type: ThreatType) -> bool {
    found.threat_type != blindlist_client::ThreatType::Other && threat_type == found.threat_type.into()
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct FindResponse {
    /// Absent only from an empty response, since `pysafebrowsing` requires it in any other.
    #[serde(skip_serializing_if = "Option::is_none")]
    matches: Option<Vec<ThreatMatch>>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    invalid_urls: Vec<InvalidUrl>,
}

impl FindResponse {
    /// Reports each URL's most specific match of each threat type, once for each requested platform.
    pub fn new(request: &ThreatInfo, answers: &Answers) -> Self {
        let mut matches = Vec::new();
        for report in &answers.reports {
            let mut typed_matches: Vec<_> =
                report.matches.iter().filter_map(|found| Some((found, request.select_threat_type(found)?))).collect();
            typed_matches.sort_by_key(|&(found, threat_type)| !is_own_type(found, threat_type));
            let mut reported_types = BTreeSet::new();
            for (found, threat_type) in typed_matches {
                if reported_types.insert(threat_type) {
                    let create_match =
                        |platform| ThreatMatch::new(&report.url, found, threat_type, platform, answers.cache_duration);
                    matches.extend(request.get_platform_types().map(create_match));
                }
            }
        }
        let invalid_urls = answers.list_invalid_urls();
        Self { matches: (!matches.is_empty() || !invalid_urls.is_empty()).then_some(matches), invalid_urls }
    }

    pub fn encode_response(self, encoding: Encoding) -> Response {
        match encoding {
            Encoding::Json => Json(self).into_response(),
            Encoding::Protobuf => create_protobuf_response(&protobuf::BinaryFindResponse::from(self)),
        }
    }
}
