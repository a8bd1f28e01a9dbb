//! The state of one entry: the feeds that list it, and a person's decision.

use std::borrow::Cow;

use blindlist_feed::get_specificity;
use blindlist_table::{Record, ThreatType};
use serde::{Deserialize, Serialize};

use crate::{Hash, SourceError, Sources};

/// A longer detail that equals that of the entry's record is stored only in the table. That halves the replicated bytes
/// of such an entry, and costs a table lookup whenever it is decoded.
const MAX_REPEATED_DETAIL_SIZE: usize = 32;

/// One feed's record for an entry.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Listing<'a> {
    pub feed_id: u32,
    pub threat_type: ThreatType,
    #[serde(borrow)]
    pub detail: Cow<'a, str>,
}

/// Why the table's record for an entry, or its absence, takes precedence over the feeds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Override {
    /// A person published or deleted the entry. It lasts until a person changes it.
    Manual,
    /// A rollback or a replacement of the whole list changed the entry. It lasts until the feeds agree with the table.
    Temporary,
}

/// The metadata value of one hash. A record without one is **unattributed**, and stays until a feed lists and drops it.
///
/// The IDs of the feeds whose detail is that of the record follow its encoding, if there are any.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Entry<'a> {
    #[serde(borrow)]
    pub listings: Vec<Listing<'a>>,
    pub manual_override: Option<Override>,
}

impl<'a> Entry<'a> {
    /// An empty `value` is the default entry. Without a result of `get_record`, long details may be empty.
    pub fn decode(value: &'a [u8], get_record: impl FnOnce() -> Option<Record>) -> Result<Self, SourceError> {
        if value.is_empty() {
            return Ok(Self::default());
        }
        let (mut entry, suffix): (Self, _) = postcard::take_from_bytes(value)?;
        if let Some(record) = (!suffix.is_empty()).then(get_record).flatten() {
            let feed_ids: Vec<u32> = postcard::from_bytes(suffix)?;
            for listing in entry.listings.iter_mut().filter(|listing| feed_ids.contains(&listing.feed_id)) {
                listing.detail = record.detail().to_owned().into();
            }
        }
        Ok(entry)
    }

    /// Returns the value for a table in which the entry has `record`.
    pub fn encode(mut self, record: Option<&Record>) -> Vec<u8> {
        if self.listings.is_empty() && self.manual_override.is_none() {
            return Vec::new();
        }
        let detail = record.map(Record::detail).filter(|detail| detail.len() > MAX_REPEATED_DETAIL_SIZE);
        let mut feed_ids = Vec::new();
        for listing in self.listings.iter_mut().filter(|listing| Some(&*listing.detail) == detail) {
            listing.detail = Cow::default();
            feed_ids.push(listing.feed_id);
        }
        let value =
            if feed_ids.is_empty() { postcard::to_stdvec(&self) } else { postcard::to_stdvec(&(self, feed_ids)) };
        value.expect("a Vec has no size limit")
    }

    /// Sets or removes the listing of the feed `feed_id`, and returns whether that is a change.
    pub fn set_listing(&mut self, feed_id: u32, listing: Option<Listing<'a>>) -> bool {
        match (self.listings.binary_search_by_key(&feed_id, |listing| listing.feed_id), listing) {
            (Ok(index), Some(listing)) if self.listings[index] == listing => return false,
            (Ok(index), Some(listing)) => self.listings[index] = listing,
            (Ok(index), None) => drop(self.listings.remove(index)),
            (Err(index), Some(listing)) => self.listings.insert(index, listing),
            (Err(_), None) => return false,
        }
        true
    }

    /// Returns the most specific record among the feeds.
    pub fn select_feed_record(&self, hash: &Hash) -> Option<Record> {
        let best = self.listings.iter().max_by_key(|listing| get_specificity(listing.threat_type, &listing.detail))?;
        Some(Record::new(*hash, best.threat_type, &best.detail).expect("the detail comes from a record"))
    }
}

impl Sources<'_> {
    /// Returns the state of `hash`. It reads a whole shard of the metadata.
    pub(crate) fn find_entry(&self, hash: &Hash) -> Result<Entry<'_>, SourceError> {
        Entry::decode(self.metadata.get_value(hash).unwrap_or_default(), || self.get_record(hash))
    }
}
