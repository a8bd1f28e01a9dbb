//! The binary form of `threatMatches:find`.

use prost::Message;

use super::{
    ClientInfo, FindRequest, FindResponse, Metadata, PlatformType, RequestedEntry, ThreatEntry, ThreatInfo, ThreatMatch,
};
use crate::safe_browsing::common::{CacheDuration, InvalidUrl};
use crate::safe_browsing::json::ProtobufEnum;

const URL_ENTRY_TYPE: u32 = 1;

#[derive(Message)]
struct BinaryEntry {
    #[prost(bytes, tag = "1")]
    hash: Vec<u8>,
    #[prost(bytes, tag = "2")]
    url: Vec<u8>,
}

#[derive(Message)]
struct BinaryThreatInfo {
    #[prost(uint32, repeated, tag = "1")]
    threat_types: Vec<u32>,
    #[prost(uint32, repeated, tag = "2")]
    platform_types: Vec<u32>,
    #[prost(message, repeated, tag = "3")]
    threat_entries: Vec<BinaryEntry>,
    #[prost(uint32, repeated, tag = "4")]
    threat_entry_types: Vec<u32>,
}

#[derive(Message)]
struct BinaryFindRequest {
    #[prost(message, optional, tag = "1")]
    client: Option<ClientInfo>,
    #[prost(message, optional, tag = "2")]
    threat_info: Option<BinaryThreatInfo>,
}

impl FindRequest {
    pub fn from_protobuf(body: &[u8]) -> Result<Self, String> {
        let BinaryFindRequest { client, threat_info } = Message::decode(body).map_err(|error| error.to_string())?;
        let info = threat_info.ok_or("threat_info is missing")?;
        if info.threat_entries.iter().any(|entry| !entry.hash.is_empty()) {
            return Err("threat_entries has a hash; expected only URLs".into());
        }
        let threat_info = ThreatInfo {
            threat_types: convert_enums(&info.threat_types, "threat_types")?,
            platform_types: convert_enums(&info.platform_types, "platform_types")?,
            threat_entry_types: info.threat_entry_types.into_iter().map(Into::into).collect(),
            threat_entries: info.threat_entries.into_iter().map(|entry| RequestedEntry { url: entry.url }).collect(),
        };
        Ok(Self { client, threat_info })
    }
}

fn convert_enums<T: ProtobufEnum, Collection: FromIterator<T>>(
    numbers: &[u32],
    field_name: &str,
) -> Result<Collection, String> {
    let convert_number = |&number: &u32| {
        T::VALUES.get(number as usize).copied().ok_or_else(|| format!("{field_name} has the unknown value {number}"))
    };
    numbers.iter().map(convert_number).collect()
}

#[derive(Message)]
struct BinaryMatch {
    #[prost(uint32, tag = "1")]
    threat_type: u32,
    #[prost(uint32, tag = "2")]
    platform_type: u32,
    #[prost(message, required, tag = "3")]
    threat: ThreatEntry,
    #[prost(message, required, tag = "4")]
    threat_entry_metadata: Metadata,
    #[prost(message, required, tag = "5")]
    cache_duration: CacheDuration,
    #[prost(uint32, tag = "6")]
    threat_entry_type: u32,
}

#[derive(Message)]
pub(super) struct BinaryFindResponse {
    #[prost(message, repeated, tag = "1")]
    matches: Vec<BinaryMatch>,
    #[prost(message, repeated, tag = "1000")]
    invalid_urls: Vec<InvalidUrl>,
}

impl From<FindResponse> for BinaryFindResponse {
    fn from(FindResponse { matches, invalid_urls }: FindResponse) -> Self {
        let convert_match = |found: ThreatMatch| {
            // `AnyPlatform` is also at index 0, where it stands for an unspecified platform.
            let platform_index = PlatformType::VALUES.iter().rposition(|&platform| platform == found.platform_type);
            BinaryMatch {
                threat_type: found.threat_type as u32,
                platform_type: platform_index.expect("VALUES has every platform") as u32,
                threat: found.threat,
                threat_entry_metadata: found.threat_entry_metadata,
                cache_duration: found.cache_duration,
                threat_entry_type: URL_ENTRY_TYPE,
            }
        };
        Self { matches: matches.into_iter().flatten().map(convert_match).collect(), invalid_urls }
    }
}
