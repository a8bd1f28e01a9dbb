//! The two kinds of prefilter, and the integer that represents a record in each.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use super::PrefilterError;
use crate::encoding::{DecodeError, FORMAT_HEADER_SIZE, Format, get_leading_bits};

/// The supported values of `prefix_bits`. The maximum of a located filter is one less.
pub const PREFIX_BITS_RANGE: RangeInclusive<u32> = 1..=64;

/// Size of the magic, the version and `prefix_bits`, which start a snapshot or a delta.
pub(super) const HEADER_SIZE: usize = FORMAT_HEADER_SIZE + 1;

/// What a prefilter stores for each record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PrefilterFormat {
    /// The number of leading bits of the record's hash.
    pub prefix_bits: u8,
    /// Whether the prefix is paired with the sub-table that holds the record.
    pub is_located: bool,
}

/// The magics of one encoding for each kind of filter.
pub(super) struct Magics {
    pub(super) unlocated: Format,
    pub(super) located: Format,
}

impl PrefilterFormat {
    pub(super) fn validate(self) -> Result<Self, PrefilterError> {
        let is_valid =
            [self.prefix_bits.into(), self.member_bits()].iter().all(|bits| PREFIX_BITS_RANGE.contains(bits));
        if is_valid { Ok(self) } else { Err(PrefilterError::InvalidPrefixBits(self.prefix_bits.into())) }
    }

    /// Returns the width of a member: the prefix, followed in a located filter by the sub-table's index.
    pub(super) fn member_bits(self) -> u32 {
        u32::from(self.prefix_bits) + u32::from(self.is_located)
    }

    /// Returns the member that represents the record with `hash` in `subtable`.
    pub(super) fn get_member(self, hash: &[u8; 32], subtable: usize) -> u64 {
        let prefix = get_leading_bits(hash) >> (u64::BITS - u32::from(self.prefix_bits));
        (prefix << u32::from(self.is_located)) | (subtable as u64 & u64::from(self.is_located))
    }

    /// Returns the one or two members that can represent the record with `hash`.
    pub(super) fn get_candidate_members(self, hash: &[u8; 32]) -> RangeInclusive<u64> {
        self.get_member(hash, 0)..=self.get_member(hash, 1)
    }

    pub(super) fn encode_header(self, magics: &Magics) -> Vec<u8> {
        let mut bytes = if self.is_located { &magics.located } else { &magics.unlocated }.encode_header();
        bytes.push(self.prefix_bits);
        bytes
    }

    pub(super) fn decode_header(header: &[u8; HEADER_SIZE], magics: &Magics) -> Result<Self, DecodeError> {
        let is_located = header.starts_with(magics.located.magic.as_bytes());
        let prefix_bits =
            if is_located { &magics.located } else { &magics.unlocated }.open_reader(header)?.read_u8()?;
        Self { prefix_bits, is_located }.validate().map_err(|_| DecodeError::Invalid("prefix_bits is out of range"))
    }
}
