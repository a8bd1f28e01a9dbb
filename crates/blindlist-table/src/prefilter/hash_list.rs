//! Sorted lists of full hashes, and their encoding.

use super::{FilterMatch, PrefilterFormat, cancel_pairs};
use crate::encoding::{DecodeError, Reader};

/// Maximum number of hashes in [`PopularSites`](super::PopularSites).
pub const MAX_POPULAR_SITES: usize = 1 << 20;
/// Maximum number of exception records in a table that has a prefilter. Their hashes take 1 MiB in every client.
pub const MAX_EXCEPTION_COUNT: usize = 1 << 15;

/// The full hashes in a filter, or those that a delta toggles. Each list is strictly increasing.
#[derive(Clone, Default, PartialEq, Eq)]
pub(super) struct HashLists {
    /// The popular sites that have no record although a member has their prefix.
    pub(super) exemptions: Vec<[u8; 32]>,
    /// The exception records. It is empty unless the filter is typed.
    pub(super) exceptions: Vec<[u8; 32]>,
}

impl HashLists {
    /// Returns the hashes that occur in an odd number of `lists`.
    pub(super) fn combine<'a>(lists: impl IntoIterator<Item = &'a Self, IntoIter: Clone>) -> Self {
        let lists = lists.into_iter();
        Self {
            exemptions: cancel_pairs(lists.clone().flat_map(|lists| &lists.exemptions).copied()),
            exceptions: cancel_pairs(lists.flat_map(|lists| &lists.exceptions).copied()),
        }
    }

    /// Returns the match of `hash` if one of the lists decides it.
    pub(super) fn find_match(&self, hash: &[u8; 32]) -> Option<FilterMatch> {
        let exception = self.exceptions.binary_search(hash).is_ok().then_some(FilterMatch::Exception);
        exception.or_else(|| self.exemptions.binary_search(hash).is_ok().then_some(FilterMatch::Absent))
    }

    pub(super) fn write_to(&self, format: PrefilterFormat, output: &mut Vec<u8>) {
        write_hashes(&self.exemptions, output);
        if format.is_typed {
            write_hashes(&self.exceptions, output);
        }
    }

    /// Reads the output of [`HashLists::write_to`]. `read_list` receives the maximum length of such a list in a filter.
    pub(super) fn read_from(
        format: PrefilterFormat,
        mut read_list: impl FnMut(usize) -> Result<Vec<[u8; 32]>, DecodeError>,
    ) -> Result<Self, DecodeError> {
        let exemptions = read_list(MAX_POPULAR_SITES)?;
        Ok(Self { exemptions, exceptions: if format.is_typed { read_list(MAX_EXCEPTION_COUNT)? } else { Vec::new() } })
    }
}

/// Writes a `u32` count and the strictly increasing `hashes`.
pub(super) fn write_hashes(hashes: &[[u8; 32]], output: &mut Vec<u8>) {
    output.extend((hashes.len() as u32).to_le_bytes());
    output.extend_from_slice(hashes.as_flattened());
}

/// Reads the output of [`write_hashes`].
pub(super) fn read_hashes(reader: &mut Reader<'_>, max_count: usize) -> Result<Vec<[u8; 32]>, DecodeError> {
    let count = reader.read_u32()? as usize;
    if count > max_count {
        return Err(DecodeError::Invalid("hash count exceeds the limit of the list"));
    }
    let hashes = reader.read_bytes(32 * count)?.as_chunks().0;
    if !hashes.is_sorted_by(|left, right| left < right) {
        return Err(DecodeError::Invalid("hashes are not strictly increasing"));
    }
    Ok(hashes.to_vec())
}
