//! The state of one entry: the feeds that list it, and a person's decision.

use blindlist_feed::get_specificity;
use blindlist_table::{Record, ThreatType};
use serde::{Deserialize, Serialize};

use crate::{Hash, SourceError};

/// One feed's record for an entry.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Listing<'a> {
    pub feed_id: u32,
    pub threat_type: ThreatType,
    pub detail: &'a str,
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
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Entry<'a> {
    #[serde(borrow)]
    pub listings: Vec<Listing<'a>>,
    pub manual_override: Option<Override>,
}

impl<'a> Entry<'a> {
    /// An empty `value` is the default entry.
    pub fn decode(value: &'a [u8]) -> Result<Self, SourceError> {
        Ok(if value.is_empty() { Self::default() } else { postcard::from_bytes(value)? })
    }

    pub fn encode(&self) -> Vec<u8> {
        if self.listings.is_empty() && self.manual_override.is_none() {
            return Vec::new();
        }
        postcard::to_stdvec(self).expect("a Vec has no size limit")
    }

    /// Sets or removes the listing of the feed `feed_id`, and returns whether that is a change.
    pub fn set_listing(&mut self, feed_id: u32, listing: Option<Listing<'a>>) -> bool {
        match (self.listings.binary_search_by_key(&feed_id, |listing| listing.feed_id), listing) {
            (Ok(index), Some(listing)) => return std::mem::replace(&mut self.listings[index], listing) != listing,
            (Ok(index), None) => drop(self.listings.remove(index)),
            (Err(index), Some(listing)) => self.listings.insert(index, listing),
            (Err(_), None) => return false,
        }
        true
    }

    /// Returns the most specific record among the feeds.
    pub fn select_feed_record(&self, hash: &Hash) -> Option<Record> {
        let best = self.listings.iter().max_by_key(|listing| get_specificity(listing.threat_type, listing.detail))?;
        Some(Record::new(*hash, best.threat_type, best.detail).expect("the detail comes from a record"))
    }
}
