//! The difference between the prefilters of two consecutive versions.

use std::fmt;

use super::rice::{SEQUENCE_HEADER_SIZE, read_sequence, write_sequence};
use super::stream::{ReadError, read_hashes, write_hashes};
use super::{MAX_POPULAR_SITES, read_prefix_bits};
use crate::encoding::{DecodeError, FORMAT_HEADER_SIZE, Format};
use crate::geometry::{Geometry, MAX_RECORDS};

const FORMAT: Format = Format { magic: "BLPD", version: 1 };
/// A new popular-site list can remove every exemption and add as many.
const MAX_TOGGLED_EXEMPTIONS: usize = 2 * MAX_POPULAR_SITES;

/// Returns an upper bound of the size of [`PrefilterDelta::encode`] between two lists that fit `geometry`.
pub fn get_max_prefilter_delta_size(geometry: Geometry, prefix_bits: u32) -> usize {
    // A Rice code averages at most 3 bits more than the width of its values, and ranks are no wider than prefixes.
    let sequence_size = SEQUENCE_HEADER_SIZE + geometry.max_records() as usize * (prefix_bits as usize + 3).div_ceil(8);
    FORMAT_HEADER_SIZE + 1 + 2 * sequence_size + 4 + 32 * MAX_TOGGLED_EXEMPTIONS
}

/// A difference of prefix sets: a prefix that two records share is removed only with the second of them.
#[derive(Clone, PartialEq, Eq)]
pub struct PrefilterDelta {
    pub(super) prefix_bits: u32,
    pub(super) added_prefixes: Vec<u64>,
    /// Indices into the sorted prefixes of the previous filter. At 16M records an index is 16 bits shorter than a
    /// 40-bit prefix.
    pub(super) removed_ranks: Vec<u64>,
    /// The symmetric difference of the exemptions.
    pub(super) toggled_exemptions: Vec<[u8; 32]>,
}

impl PrefilterDelta {
    /// Returns the number of prefixes that enter the set.
    pub fn added_count(&self) -> usize {
        self.added_prefixes.len()
    }

    /// Returns the number of prefixes that leave the set.
    pub fn removed_count(&self) -> usize {
        self.removed_ranks.len()
    }

    /// Returns the canonical encoding.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = FORMAT.encode_header();
        bytes.push(self.prefix_bits as u8);
        write_sequence(&self.added_prefixes, &mut bytes);
        write_sequence(&self.removed_ranks, &mut bytes);
        write_hashes(&self.toggled_exemptions, &mut bytes);
        bytes
    }

    /// Decodes the output of [`PrefilterDelta::encode`]. The result takes 8 bytes of memory per change.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut reader = FORMAT.open_reader(bytes)?;
        let prefix_bits = read_prefix_bits(&mut reader)?;
        let added_prefixes = read_sequence(&mut reader, MAX_RECORDS)?;
        if added_prefixes.last().is_some_and(|prefix| prefix.unbounded_shr(prefix_bits) != 0) {
            return Err(DecodeError::Invalid("an added prefix is wider than prefix_bits"));
        }
        let removed_ranks = read_sequence(&mut reader, MAX_RECORDS)?;
        let toggled_exemptions =
            read_hashes(&mut reader.0, MAX_TOGGLED_EXEMPTIONS).map_err(ReadError::into_decode_error)?;
        reader.finish()?;
        Ok(Self { prefix_bits, added_prefixes, removed_ranks, toggled_exemptions })
    }
}

impl fmt::Debug for PrefilterDelta {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut fields = formatter.debug_struct("PrefilterDelta");
        fields.field("added_count", &self.added_count()).field("removed_count", &self.removed_count());
        fields.finish_non_exhaustive()
    }
}
