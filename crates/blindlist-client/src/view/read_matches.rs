//! What one prefilter states about the expressions of a check.

use std::sync::{Arc, Weak};

use blindlist_table::FilterMatch;

use crate::prefilter::{FilterContents, VersionedFilter};
use crate::queue::Hash;

pub(crate) struct ReadMatches {
    filter: Weak<FilterContents>,
    /// By expression.
    pub(super) matches: Vec<FilterMatch>,
}

impl ReadMatches {
    /// Blocks for as long as the disk does.
    pub fn read(filter: &VersionedFilter, hashes: &[Hash]) -> Self {
        // A damaged block may hold any prefix. A repair now would show this check, so that is left to the scrub.
        let damaged = FilterMatch::Prefix { subtable: None, threat_type: None };
        let matches = hashes.iter().map(|hash| filter.contents.filter.find_match(hash).unwrap_or(damaged));
        Self { filter: Arc::downgrade(&filter.contents), matches: matches.collect() }
    }

    /// Returns `None` unless every block is in memory and intact.
    pub(super) fn read_cached(filter: &VersionedFilter, hashes: &[Hash]) -> Option<Self> {
        let matches = hashes.iter().map(|hash| filter.contents.filter.find_cached_match(hash));
        Some(Self { matches: matches.collect::<Option<_>>()?, filter: Arc::downgrade(&filter.contents) })
    }

    pub(super) fn is_from(&self, filter: &VersionedFilter) -> bool {
        self.filter.as_ptr() == Arc::as_ptr(&filter.contents)
    }
}
