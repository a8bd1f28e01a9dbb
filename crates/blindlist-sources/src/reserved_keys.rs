//! The metadata keys that belong to no entry.

use blindlist_table::{Metadata, MetadataKey};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::SourceError;

/// Marks the value of [`ReservedKey::Format`] as a version.
pub(crate) const FORMAT_FLAG: u8 = 0x80;

/// Starts each key that is not an entry's. Those of the audit trail end in a sequence number.
pub(crate) const RESERVED_PREFIX: [u8; 24] = [u8::MAX; 24];

/// The last byte of a key of the catalog. The other bytes are 0xff, so these keys follow all others.
#[derive(Clone, Copy)]
pub(crate) enum ReservedKey {
    Format = 0,
    Allowlist = 1,
    Held = 2,
    RequestedExpressions = 5,
    HasReplacement = 6,
    Feeds = 10,
    RemovedFeeds = 11,
    Settings = 12,
    Exceptions = 13,
    ExceptionOverrides = 14,
    HasDomainList = 15,
    Expiry = 16,
    IsFrozen = 17,
    RejectedFiles = 18,
    NextIndicatorTime = 19,
}

/// Returns the reserved key with the last byte `index`.
pub(crate) fn create_reserved_key(index: u8) -> MetadataKey {
    let mut key = [u8::MAX; 32];
    key[31] = index;
    key
}

pub(crate) fn is_reserved_key(key: &MetadataKey) -> bool {
    key.starts_with(&RESERVED_PREFIX)
}

/// Decodes the value of the reserved key `index`, and ignores trailing bytes.
pub(crate) fn read_reserved_value<T: DeserializeOwned + Default>(
    metadata: &Metadata,
    index: u8,
) -> Result<T, SourceError> {
    Ok(metadata.get_value(&create_reserved_key(index)).map(postcard::from_bytes).transpose()?.unwrap_or_default())
}

impl ReservedKey {
    pub fn read_value<T: DeserializeOwned + Default>(self, metadata: &Metadata) -> Result<T, SourceError> {
        read_reserved_value(metadata, self as u8)
    }

    pub fn encode_value<T: Serialize + Default + PartialEq>(self, value: &T) -> (u8, Vec<u8>) {
        let bytes = (*value != T::default()).then(|| postcard::to_stdvec(value).expect("a Vec has no size limit"));
        (self as u8, bytes.unwrap_or_default())
    }
}
