//! Which STIX indicators of a feed list an entry.
//!
//! A part of a feed may end one indicator of an entry and lack another. So it removes the entry only if it ends them all.

use blindlist_feed::Indicator;
use rayon::prelude::*;

use crate::Hash;
use crate::entry::Entry;

/// It is set in no ID of a feed, and in each stored number of this module. Release 0.3.0 therefore ignores those numbers
/// among the feed IDs of an entry, and drops them if it changes the entry.
const MARKER: u32 = 1 << 31;
/// Bounds the state of an entry, for each feed.
const MAX_TAG_COUNT: usize = 8;
/// Stands for more indicators than that. No file ends it.
const OVERFLOW_TAG: Tag = MARKER;

/// A digest of an indicator's ID, with [`MARKER`]. It is compared only with those of the same entry.
type Tag = u32;

/// The indicators that list one entry, each with the ID of its feed, in ascending order.
#[derive(Default)]
pub(crate) struct IndicatorTags(Vec<(u32, Tag)>);

impl IndicatorTags {
    /// Removes them from the stored `feed_ids`.
    pub fn take_from(feed_ids: &mut Vec<u32>) -> Self {
        let numbers = Vec::from_iter(feed_ids.extract_if(.., |number| *number & MARKER != 0));
        Self(numbers.as_chunks().0.iter().map(|[feed_id, tag]| (feed_id & !MARKER, *tag)).collect())
    }

    /// Yields the numbers to store, for the feeds for which `has_listing` holds.
    pub fn iter_numbers(&self, has_listing: impl Fn(u32) -> bool) -> impl Iterator<Item = u32> {
        self.0
            .iter()
            .filter(move |(feed_id, _)| has_listing(*feed_id))
            .flat_map(|(feed_id, tag)| [feed_id | MARKER, *tag])
    }

    fn iter_tags(&self, feed_id: u32) -> impl Iterator<Item = Tag> {
        self.0.iter().filter(move |(id, _)| *id == feed_id).map(|(_, tag)| *tag)
    }
}

/// The indicators of one file, by the entries that they name.
#[derive(Default)]
pub(crate) struct FileIndicators {
    /// Both are in ascending order.
    listings: Vec<(Hash, Tag)>,
    ends: Vec<(Hash, Tag)>,
}

impl FileIndicators {
    pub fn new(indicators: &[Indicator]) -> Self {
        let (mut listings, mut ends) = (Vec::new(), Vec::new());
        for Indicator { id: [a, b, c, d, ..], records, ended_hashes, .. } in indicators {
            let tag = (u32::from_le_bytes([*a, *b, *c, *d]) | MARKER).max(OVERFLOW_TAG + 1);
            listings.extend(records.iter().map(|record| (record.hash, tag)));
            ends.extend(ended_hashes.iter().map(|hash| (*hash, tag)));
        }
        listings.par_sort_unstable();
        ends.par_sort_unstable();
        Self { listings, ends }
    }

    /// Returns a value that changes with the indicators of any entry. It is 0 without indicators.
    pub fn compute_digest(&self) -> u64 {
        let mut hasher = blake3::Hasher::new();
        for (hash, tag) in self.listings.iter().chain(&self.ends) {
            hasher.update(hash).update(&tag.to_le_bytes());
        }
        hasher.update(&self.listings.len().to_le_bytes());
        let digest = *hasher.finalize().as_bytes().first_chunk().expect("a hash is longer than a u64");
        if self.listings.is_empty() && self.ends.is_empty() { 0 } else { u64::from_le_bytes(digest) }
    }

    /// Yields the indicators of the feed `feed_id` that list `entry`, which has `hash`, and that the file does not end.
    pub fn iter_remaining_tags(&self, hash: &Hash, entry: &Entry<'_>, feed_id: u32) -> impl Iterator<Item = Tag> {
        entry.indicator_tags.iter_tags(feed_id).filter(|tag| self.ends.binary_search(&(*hash, *tag)).is_err())
    }

    /// Gives `entry` the indicators of the file, and unless that `is_whole` keeps the others. Returns whether that is a change.
    pub fn update_tags(&self, hash: &Hash, entry: &mut Entry<'_>, feed_id: u32, is_whole: bool) -> bool {
        let listings = self.listings[self.listings.partition_point(|(other, _)| other < hash)..].iter();
        let stated = listings.take_while(|(other, _)| other == hash).map(|(_, tag)| *tag);
        let mut tags =
            Vec::from_iter(self.iter_remaining_tags(hash, entry, feed_id).filter(|_| !is_whole).chain(stated));
        tags.sort_unstable();
        tags.dedup();
        if tags.len() > MAX_TAG_COUNT || tags.contains(&OVERFLOW_TAG) {
            tags = vec![OVERFLOW_TAG];
        }
        if entry.find_listing(feed_id).is_none() || entry.indicator_tags.iter_tags(feed_id).eq(tags.iter().copied()) {
            return false;
        }
        let IndicatorTags(stored) = &mut entry.indicator_tags;
        stored.retain(|(id, _)| *id != feed_id);
        stored.extend(tags.into_iter().map(|tag| (feed_id, tag)));
        stored.sort_unstable();
        true
    }
}
