//! The difference between the prefilters of two consecutive versions.

use std::fmt;

use super::PrefilterError;
use super::format::{Magics, PrefilterFormat};
use super::hash_list::{HashLists, read_hashes};
use super::rice::Sequence;
use crate::encoding::{DecodeError, Reader};
use crate::geometry::MAX_RECORDS;

const MAGICS: Magics = Magics { unlocated: "BLPD", located: "BLLD" };

/// A difference of member sets: a member that two records share is removed only with the second of them.
///
/// A change of threat type removes one member and adds another.
#[derive(Clone, PartialEq, Eq)]
pub struct PrefilterDelta {
    pub(super) format: PrefilterFormat,
    pub(super) added_members: Sequence,
    /// Indices into the sorted members of the previous filter. At 16M records an index has 24 bits.
    pub(super) removed_ranks: Sequence,
    /// Like `removed_ranks`, for the members whose sub-table changes. Empty unless `format.is_located`.
    pub(super) moved_ranks: Sequence,
    /// The symmetric difference of the exemptions, and that of the exceptions.
    pub(super) toggled_hashes: HashLists,
}

impl PrefilterDelta {
    /// Returns the number of members that enter the set, other than by a move.
    pub fn added_count(&self) -> usize {
        self.added_members.len()
    }

    /// Returns the number of members that leave the set, other than by a move.
    pub fn removed_count(&self) -> usize {
        self.removed_ranks.len()
    }

    /// Returns the number of members whose sub-table changes.
    pub fn moved_count(&self) -> usize {
        self.moved_ranks.len()
    }

    /// Fails unless the delta can apply to a filter of `format` with `member_count` members.
    pub(super) fn check_base(&self, format: PrefilterFormat, member_count: usize) -> Result<(), PrefilterError> {
        let max_rank = self.removed_ranks.last().max(self.moved_ranks.last());
        let is_valid = self.format == format && max_rank.is_none_or(|rank| rank < member_count as u64);
        if is_valid { Ok(()) } else { Err(PrefilterError::DeltaMismatch) }
    }

    /// Returns the canonical encoding.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = self.format.encode_header(&MAGICS);
        self.added_members.write_to(&mut bytes);
        self.removed_ranks.write_to(&mut bytes);
        if self.format.is_located {
            self.moved_ranks.write_to(&mut bytes);
        }
        self.toggled_hashes.write_to(self.format, &mut bytes);
        bytes
    }

    /// Decodes the output of [`PrefilterDelta::encode`]. The result takes about as much memory as `bytes`.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut reader = Reader(bytes);
        let format = PrefilterFormat::decode_header(reader.read_array()?, &MAGICS)?;
        let added_members = Sequence::read_from(&mut reader, MAX_RECORDS)?;
        if added_members.last().is_some_and(|member| member.unbounded_shr(format.member_bits()) != 0) {
            return Err(DecodeError::Invalid("an added prefix is wider than prefix_bits"));
        }
        let removed_ranks = Sequence::read_from(&mut reader, MAX_RECORDS)?;
        let moved_ranks =
            if format.is_located { Sequence::read_from(&mut reader, MAX_RECORDS)? } else { Sequence::default() };
        // A delta can remove every hash and add as many.
        let toggled_hashes = HashLists::read_from(format, |max_count| read_hashes(&mut reader, 2 * max_count))?;
        reader.finish()?;
        Ok(Self { format, added_members, removed_ranks, moved_ranks, toggled_hashes })
    }
}

impl fmt::Debug for PrefilterDelta {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut fields = formatter.debug_struct("PrefilterDelta");
        fields.field("added_count", &self.added_count()).field("removed_count", &self.removed_count());
        fields.field("moved_count", &self.moved_count()).finish_non_exhaustive()
    }
}
