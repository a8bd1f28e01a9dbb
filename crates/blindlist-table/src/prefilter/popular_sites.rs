//! The publisher's list of popular sites.

use std::fmt;
use std::sync::Arc;

use super::hash_list::{MAX_POPULAR_SITES, read_hashes, write_hashes};
use super::{PrefilterError, PrefilterFormat, check_hash_count};
use crate::encoding::{DecodeError, FORMAT_HEADER_SIZE, Format};

const POPULAR_SITES_FORMAT: Format = Format { magic: "BLPS", version: 1 };

/// Hashes of popular expressions. They match the prefilter only when they are listed, so that grinding a prefix
/// collision cannot make a popular site `suspected`. The default is the empty set.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct PopularSites(Arc<[[u8; 32]]>);

impl PopularSites {
    /// Largest size of [`PopularSites::encode`].
    pub const MAX_ENCODED_SIZE: usize = FORMAT_HEADER_SIZE + 4 + 32 * MAX_POPULAR_SITES;

    /// Returns the set of `hashes`. Fails above [`MAX_POPULAR_SITES`] distinct hashes.
    pub fn new(hashes: impl IntoIterator<Item = [u8; 32]>) -> Result<Self, PrefilterError> {
        let mut hashes: Vec<_> = hashes.into_iter().collect();
        hashes.sort_unstable();
        hashes.dedup();
        check_hash_count(hashes.len(), MAX_POPULAR_SITES)?;
        Ok(Self(hashes.into()))
    }

    /// Returns the sorted hashes.
    pub fn as_slice(&self) -> &[[u8; 32]] {
        &self.0
    }

    /// Returns the canonical encoding.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = POPULAR_SITES_FORMAT.encode_header();
        write_hashes(&self.0, &mut bytes);
        bytes
    }

    /// Decodes the output of [`PopularSites::encode`].
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut reader = POPULAR_SITES_FORMAT.open_reader(bytes)?;
        let hashes = read_hashes(&mut reader, MAX_POPULAR_SITES)?;
        reader.finish()?;
        Ok(Self(hashes.into()))
    }

    /// Returns the hashes that have the same prefix as `hash`.
    pub(super) fn find_by_prefix(&self, format: PrefilterFormat, hash: &[u8; 32]) -> impl Iterator<Item = &[u8; 32]> {
        let prefix = format.get_prefix(hash);
        let start = self.0.partition_point(|hash| format.get_prefix(hash) < prefix);
        self.0[start..].iter().take_while(move |hash| format.get_prefix(hash) == prefix)
    }
}

impl fmt::Debug for PopularSites {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("PopularSites").field("count", &self.0.len()).finish()
    }
}
