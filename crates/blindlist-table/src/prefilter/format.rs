//! The kinds of prefilter, and the integer that represents a record in each.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use super::bits::get_low_mask;
use super::{FilterMatch, PrefilterError};
use crate::encoding::{DecodeError, FORMAT_HEADER_SIZE, Format, get_leading_bits};
use crate::record::{RecordKind, ThreatType};

/// The supported values of `prefix_bits`. The threat type and the sub-table count against the maximum.
pub const PREFIX_BITS_RANGE: RangeInclusive<u32> = 1..=64;

/// Size of the magic, the version and `prefix_bits`, which start a snapshot or a delta.
pub(super) const HEADER_SIZE: usize = FORMAT_HEADER_SIZE + 1;
const THREAT_TYPE_BITS: u32 = ThreatType::ALL.len().ilog2();

/// What a prefilter stores for each record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PrefilterFormat {
    /// The number of leading bits of the record's hash.
    pub prefix_bits: u8,
    /// Whether a member has the sub-table that holds the record.
    pub is_located: bool,
    /// Whether this is format 2, in which a member has the record's threat type, and the exceptions are a list of hashes.
    /// Releases before 0.3.0 wrote format 1.
    pub is_typed: bool,
}

/// The magics of one encoding for each kind of filter.
pub(super) struct Magics {
    pub(super) unlocated: &'static str,
    pub(super) located: &'static str,
}

impl Magics {
    fn get_format(&self, is_located: bool, is_typed: bool) -> Format {
        Format { magic: if is_located { self.located } else { self.unlocated }, version: 1 + u8::from(is_typed) }
    }
}

impl PrefilterFormat {
    /// Returns the width of a member: the prefix, followed by the threat code less 1 if the filter is typed, and by the
    /// sub-table's index if it is located.
    pub fn member_bits(self) -> u32 {
        u32::from(self.prefix_bits) + self.tag_bits()
    }

    pub(super) fn validate(self) -> Result<Self, PrefilterError> {
        let is_valid =
            [self.prefix_bits.into(), self.member_bits()].iter().all(|bits| PREFIX_BITS_RANGE.contains(bits));
        if is_valid { Ok(self) } else { Err(PrefilterError::InvalidPrefixBits(self.prefix_bits.into())) }
    }

    /// Returns the number of bits that follow the prefix in a member.
    fn tag_bits(self) -> u32 {
        THREAT_TYPE_BITS * u32::from(self.is_typed) + u32::from(self.is_located)
    }

    pub(super) fn get_prefix(self, hash: &[u8; 32]) -> u64 {
        get_leading_bits(hash) >> (u64::BITS - u32::from(self.prefix_bits))
    }

    /// Returns the member that represents a record in `subtable`, or `None` if it belongs in the list of exceptions.
    pub(super) fn get_member(self, hash: &[u8; 32], kind: RecordKind, subtable: usize) -> Option<u64> {
        let type_index = if self.is_typed { kind.threat_type()? as u64 - 1 } else { 0 };
        let tag = (type_index << u32::from(self.is_located)) | (subtable as u64 & u64::from(self.is_located));
        Some((self.get_prefix(hash) << self.tag_bits()) | tag)
    }

    /// Returns the at most eight members that can represent a record with `hash`.
    pub(super) fn get_candidate_members(self, hash: &[u8; 32]) -> RangeInclusive<u64> {
        let first = self.get_prefix(hash) << self.tag_bits();
        first..=first | get_low_mask(self.tag_bits())
    }

    /// Returns what the increasing `members`, which have one prefix, state about a hash with that prefix.
    pub(super) fn describe_members(self, mut members: impl Iterator<Item = u64>) -> FilterMatch {
        let Some(first) = members.next() else { return FilterMatch::Absent };
        let has_one_subtable = self.is_located && members.all(|member| (member ^ first) & 1 == 0);
        let type_index = (first >> u32::from(self.is_located)) & get_low_mask(THREAT_TYPE_BITS);
        FilterMatch::Prefix {
            subtable: has_one_subtable.then_some(first as u8 & 1),
            threat_type: self.is_typed.then_some(ThreatType::ALL[type_index as usize]),
        }
    }

    pub(super) fn encode_header(self, magics: &Magics) -> Vec<u8> {
        let mut bytes = magics.get_format(self.is_located, self.is_typed).encode_header();
        bytes.push(self.prefix_bits);
        bytes
    }

    pub(super) fn decode_header(header: &[u8; HEADER_SIZE], magics: &Magics) -> Result<Self, DecodeError> {
        let (is_located, is_typed) =
            (header.starts_with(magics.located.as_bytes()), header[FORMAT_HEADER_SIZE - 1] != 1);
        let prefix_bits = magics.get_format(is_located, is_typed).open_reader(header)?.read_u8()?;
        let format = Self { prefix_bits, is_located, is_typed };
        format.validate().map_err(|_| DecodeError::Invalid("prefix_bits is out of range"))
    }
}
