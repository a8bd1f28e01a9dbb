//! The request and response of `urls:search`, and their relation to check results.

use std::collections::BTreeSet;

use axum::Json;
use axum::response::{IntoResponse, Response};
use blindlist_client::CheckReport;
use prost::Message;
use serde::Serialize;

use super::common::{Answers, CacheDuration, InvalidUrl, ThreatType};
use super::encoding::{Encoding, create_protobuf_response};

const MAX_URL_COUNT: usize = 50;

/// Ignores the other `parameters` of Google's APIs, such as `key`.
pub(super) fn select_urls(parameters: Vec<(String, Vec<u8>)>) -> Result<Vec<Vec<u8>>, String> {
    let is_url = |(name, _): &(String, _)| matches!(name.trim_start_matches('$'), "urls" | "urls[]");
    let urls: Vec<_> = parameters.into_iter().filter(is_url).map(|(_, url)| url).collect();
    if !(1..=MAX_URL_COUNT).contains(&urls.len()) {
        return Err(format!("the query has {} urls parameters; expected 1 to {MAX_URL_COUNT}", urls.len()));
    }
    Ok(urls)
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct ThreatUrl {
    url: String,
    threat_types: BTreeSet<ThreatType>,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct SearchResponse {
    #[serde(skip_serializing_if = "Vec::is_empty")]
    threats: Vec<ThreatUrl>,
    cache_duration: CacheDuration,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    invalid_urls: Vec<InvalidUrl>,
}

#[derive(Message)]
struct BinaryThreatUrl {
    #[prost(string, tag = "1")]
    url: String,
    #[prost(int32, repeated, tag = "2")]
    threat_types: Vec<i32>,
}

#[derive(Message)]
struct BinarySearchResponse {
    #[prost(message, repeated, tag = "1")]
    threats: Vec<BinaryThreatUrl>,
    #[prost(message, required, tag = "2")]
    cache_duration: CacheDuration,
    #[prost(message, repeated, tag = "1000")]
    invalid_urls: Vec<InvalidUrl>,
}

/// Reports each listed URL as it was requested, with the threat types of all its matches.
pub(super) fn create_response(answers: Answers, encoding: Encoding) -> Response {
    let (invalid_urls, Answers { reports, cache_duration }) = (answers.list_invalid_urls(), answers);
    let describe_threat = |CheckReport { url, matches, .. }| ThreatUrl {
        url,
        threat_types: matches.iter().map(|found| found.threat_type.into()).collect(),
    };
    let threats = reports.into_iter().filter(|report| !report.matches.is_empty()).map(describe_threat);
    match encoding {
        Encoding::Json => {
            Json(SearchResponse { threats: threats.collect(), cache_duration, invalid_urls }).into_response()
        }
        Encoding::Protobuf => {
            let convert_threat = |ThreatUrl { url, threat_types }| BinaryThreatUrl {
                url,
                threat_types: threat_types.into_iter().map(|threat_type| threat_type as i32).collect(),
            };
            let response =
                BinarySearchResponse { threats: threats.map(convert_threat).collect(), cache_duration, invalid_urls };
            create_protobuf_response(&response)
        }
    }
}
