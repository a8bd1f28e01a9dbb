//! The binary encoding of signed values and control messages.
//!
//! They use postcard, with the fields in the order of their declaration and no trailing bytes. Frames that occur once
//! per slot have fixed layouts with little-endian integers.

use std::fmt;

use serde::de::{Error as _, SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Why bytes are not a valid value.
#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    /// The bytes do not follow the format.
    #[error("malformed encoding: {0}")]
    Malformed(#[from] postcard::Error),
    /// Bytes remain after the value.
    #[error("{0} trailing bytes after the encoded value")]
    TrailingBytes(usize),
    /// A file starts with another magic or format version.
    #[error("the file does not start with the header {0:?}")]
    WrongHeader(&'static str),
}

/// Encodes `value` with postcard.
pub fn encode<T: Serialize>(value: &T) -> Vec<u8> {
    postcard::to_stdvec(value).expect("protocol types have sequences of known length")
}

/// Encodes `value` into the start of `buffer`, and returns that part. Panics if `buffer` is too short.
pub fn encode_into<'a, T: Serialize>(value: &T, buffer: &'a mut [u8]) -> &'a [u8] {
    postcard::to_slice(value, buffer).expect("the buffer holds the encoded value")
}

/// Decodes a value that fills `bytes` exactly.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    match decode_prefix(bytes)? {
        (value, []) => Ok(value),
        (_, rest) => Err(DecodeError::TrailingBytes(rest.len())),
    }
}

/// Decodes a value from the start of `bytes` and returns the rest.
pub fn decode_prefix<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<(T, &'a [u8]), DecodeError> {
    Ok(postcard::take_from_bytes(bytes)?)
}

/// `N` bytes: raw in the binary encoding, hexadecimal in TOML and JSON.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ByteArray<const N: usize>(pub [u8; N]);

/// A BLAKE3 digest.
pub type Digest = ByteArray<32>;

impl Digest {
    /// Returns the digest of `bytes`.
    pub fn compute(bytes: &[u8]) -> Self {
        Self(blake3::hash(bytes).into())
    }
}

impl<const N: usize> Default for ByteArray<N> {
    fn default() -> Self {
        Self([0; N])
    }
}

impl<const N: usize> fmt::Display for ByteArray<N> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

impl<const N: usize> fmt::Debug for ByteArray<N> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl<const N: usize> Serialize for ByteArray<N> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return serializer.collect_str(self);
        }
        let mut tuple = serializer.serialize_tuple(N)?;
        self.0.iter().try_for_each(|byte| tuple.serialize_element(byte))?;
        tuple.end()
    }
}

impl<'de, const N: usize> Deserialize<'de> for ByteArray<N> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if !deserializer.is_human_readable() {
            return deserializer.deserialize_tuple(N, Self::default());
        }
        let mut array = Self::default();
        hex::decode_to_slice(String::deserialize(deserializer)?, &mut array.0)
            .map_err(|error| D::Error::custom(format_args!("expected {} hexadecimal digits: {error}", 2 * N)))?;
        Ok(array)
    }
}

impl<'de, const N: usize> Visitor<'de> for ByteArray<N> {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{N} bytes")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut sequence: A) -> Result<Self, A::Error> {
        for index in 0..N {
            self.0[index] = sequence.next_element()?.ok_or_else(|| A::Error::invalid_length(index, &self))?;
        }
        Ok(self)
    }
}
