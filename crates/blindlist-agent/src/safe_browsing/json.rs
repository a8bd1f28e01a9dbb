//! The forms of a value that protobuf's JSON mapping or a JavaScript caller can send, beside the usual one.

use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer};
use serde_bytes::ByteBuf;
use serde_json::Value;

/// An enum that a request may give by name or by number.
pub(super) trait ProtobufEnum: Copy + DeserializeOwned + 'static {
    /// Indexed by number.
    const VALUES: &[Self];
}

/// Reads `null` as the default value.
pub(super) fn deserialize_nullable<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    deserializer: D,
) -> Result<T, D::Error> {
    Ok(Option::deserialize(deserializer)?.unwrap_or_default())
}

pub(super) fn deserialize_enums<'de, D: Deserializer<'de>, T: ProtobufEnum, Collection: FromIterator<T>>(
    deserializer: D,
) -> Result<Collection, D::Error> {
    let convert_value =
        |value: Value| match value.as_u64().and_then(|number| T::VALUES.get(usize::try_from(number).ok()?)) {
            Some(&variant) => Ok(variant),
            None => T::deserialize(value).map_err(Error::custom),
        };
    deserialize_nullable::<_, Vec<Value>>(deserializer)?.into_iter().map(convert_value).collect()
}

/// Keeps bytes that are not UTF-8, as `check` does, and reads a lone surrogate as U+FFFD, as a browser does.
pub(super) fn deserialize_url<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<u8>, D::Error> {
    let mut url = deserialize_nullable::<_, ByteBuf>(deserializer)?.into_vec();
    for index in 0..url.len() {
        // serde_json encodes a lone surrogate in these three bytes.
        if let [0xed, 0xa0..=0xbf, 0x80..=0xbf, ..] = url[index..] {
            char::REPLACEMENT_CHARACTER.encode_utf8(&mut url[index..]);
        }
    }
    Ok(url)
}
