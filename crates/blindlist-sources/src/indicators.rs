//! The STIX indicators that publications state about an entry. `docs/feeds.md` has the rules.
//!
//! An indicator ends only its own listing. The listings of an entry hide its other permanent decision until the last one
//! has ended.

use std::collections::HashMap;

use blindlist_feed::{Indicator, IndicatorId, IndicatorRecord, get_specificity};
use blindlist_table::METADATA_SHARD_COUNT;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::entry::{Header, RecordValue};
use crate::reserved_keys::is_reserved_key;
use crate::statements::{BaseStatement, Decision, Origin, Statements};
use crate::{Hash, SourceError, Sources};

/// Bounds the state of an entry whose source gives it a new ID in each export.
const MAX_LISTING_COUNT: usize = 8;

/// What one indicator states about one entry.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct IndicatorListing<Value = RecordValue> {
    /// `None` for the union of the listings beyond [`MAX_LISTING_COUNT`], which only its time ends.
    id: Option<IndicatorId>,
    /// See [`Indicator::rank`].
    rank: u64,
    pub origin: Origin,
    /// In Unix seconds, or `u64::MAX`.
    pub expiry_time: u64,
    value: Value,
}

/// A listing that omits its value if that is the one of the entry's permanent decision.
pub(crate) type StoredListing = IndicatorListing<Option<RecordValue>>;

impl<Value> IndicatorListing<Value> {
    fn map_value<T>(self, convert_value: impl FnOnce(Value) -> T) -> IndicatorListing<T> {
        let Self { id, rank, origin, expiry_time, value } = self;
        IndicatorListing { id, rank, origin, expiry_time, value: convert_value(value) }
    }
}

/// The source of an entry's permanent decision, if that follows from indicators.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Indicators {
    /// Not empty, and in ascending order of rank.
    pub listings: Vec<IndicatorListing>,
    /// The permanent decision after the last of them. Feeds and rollbacks change it as if it applied already.
    pub hidden: Decision,
}

impl Indicators {
    /// `value` is that of the entry's permanent decision.
    pub fn into_parts(self, value: &RecordValue) -> (Vec<StoredListing>, Decision) {
        let omit_value = |listing: IndicatorListing| listing.map_value(|own| Some(own).filter(|own| own != value));
        (self.listings.into_iter().map(omit_value).collect(), self.hidden)
    }

    /// Inverts [`into_parts`](Self::into_parts). Returns `None` without listings.
    pub fn from_parts((listings, hidden): (Vec<StoredListing>, Decision), value: &RecordValue) -> Option<Self> {
        let restore_value = |listing: StoredListing| listing.map_value(|own| own.unwrap_or_else(|| value.clone()));
        (!listings.is_empty()).then(|| Self { listings: listings.into_iter().map(restore_value).collect(), hidden })
    }
}

/// Returns the listing that has the effect of all `listings` together: the record that wins among duplicates, until the
/// last end.
fn merge_listings(listings: &[IndicatorListing]) -> Option<IndicatorListing> {
    let best =
        listings.iter().max_by_key(|listing| get_specificity(listing.value.threat_type, &listing.value.detail))?;
    let origin = listings.iter().map(|listing| listing.origin).max()?;
    let expiry_time = listings.iter().map(|listing| listing.expiry_time).max()?;
    Some(IndicatorListing { id: None, rank: 0, origin, expiry_time, value: best.value.clone() })
}

impl Statements {
    pub fn get_indicator_listings(&self) -> &[IndicatorListing] {
        self.indicators.as_ref().map_or(&[], |indicators| &indicators.listings)
    }

    /// Returns when the last indicator ends, if each has an end.
    pub fn get_indicator_expiry_time(&self) -> Option<u64> {
        self.get_indicator_listings().iter().map(|listing| listing.expiry_time).max().filter(|time| *time != u64::MAX)
    }

    /// Calls `edit` with the listings, and derives the permanent decision from those that remain.
    pub fn edit_indicators(&mut self, edit: impl FnOnce(&mut Vec<IndicatorListing>)) {
        let (mut listings, hidden) = self.indicators.take().map(|old| (old.listings, old.hidden)).unzip();
        let listings = listings.get_or_insert_default();
        edit(listings);
        listings.sort_by_key(|listing| (listing.rank, listing.id));
        // Several files may have the same version.
        listings.dedup();
        if listings.len() > MAX_LISTING_COUNT {
            let oldest = ..=listings.len() - MAX_LISTING_COUNT;
            listings.splice(oldest, merge_listings(&listings[oldest]));
        }
        let permanent = self.get_permanent_mut();
        if let Some(IndicatorListing { origin, value, .. }) = merge_listings(listings) {
            let hidden = hidden.unwrap_or_else(|| std::mem::take(permanent));
            permanent.base = Some(BaseStatement { origin, value: Some(value) });
            self.indicators = Some(Indicators { listings: std::mem::take(listings), hidden });
        } else if let Some(hidden) = hidden {
            *permanent = hidden;
        }
    }

    pub fn end_indicators(&mut self, is_ended: impl Fn(&IndicatorListing) -> bool) {
        if self.indicators.is_some() {
            self.edit_indicators(|listings| listings.retain(|listing| !is_ended(listing)));
        }
    }

    /// Applies the `indicators` of an update to the entry `hash`. It adds their listings only with an `origin`, and then
    /// until `max_expiry_time` at most, unless an earlier listing of the same indicator lasts longer.
    pub fn apply_indicators(
        &mut self,
        hash: &Hash,
        indicators: &PublishedIndicators,
        origin: Option<Origin>,
        max_expiry_time: Option<u64>,
    ) {
        let create_listing = |(indicator, record): (&Indicator, &IndicatorRecord)| {
            let earlier = self.get_indicator_listings().iter().filter(|listing| listing.id == Some(indicator.id));
            let max_expiry_time =
                earlier.map(|listing| listing.expiry_time).fold(max_expiry_time.unwrap_or(u64::MAX), u64::max);
            Some(IndicatorListing {
                id: Some(indicator.id),
                rank: indicator.rank,
                origin: origin?,
                expiry_time: indicator.expiry_time.min(max_expiry_time),
                value: RecordValue { threat_type: record.threat_type, detail: record.detail.clone() },
            })
        };
        let mut new_listings: Vec<_> = indicators.iter_records(hash).filter_map(create_listing).collect();
        let is_listed = !new_listings.is_empty();
        self.edit_indicators(|listings| {
            listings.retain(|listing| !indicators.is_superseded(hash, listing));
            new_listings.retain(|new| listings.iter().all(|listing| listing.id != new.id));
            listings.append(&mut new_listings);
        });
        if is_listed {
            (self.get_permanent_mut().temporary, self.is_delete_retained) = (None, false);
            if !self.decision.has_record() {
                self.end_expiring_decision();
            }
        }
    }
}

/// The indicators of one publication.
pub(crate) struct PublishedIndicators {
    indicators: Vec<Indicator>,
    highest_ranks: HashMap<IndicatorId, u64>,
    /// Each named hash with the index of its indicator, and of its record unless it has ended. In ascending order.
    names: Vec<(Hash, usize, Option<usize>)>,
}

impl PublishedIndicators {
    pub fn new(indicators: Vec<Indicator>) -> Self {
        let (mut highest_ranks, mut names) = (HashMap::new(), Vec::new());
        for (index, Indicator { id, rank, records, ended_hashes, .. }) in indicators.iter().enumerate() {
            highest_ranks.entry(*id).and_modify(|highest| *highest = *rank.max(highest)).or_insert(*rank);
            names.extend((0..).zip(records).map(|(record_index, record)| (record.hash, index, Some(record_index))));
            names.extend(ended_hashes.iter().map(|hash| (*hash, index, None)));
        }
        names.par_sort_unstable();
        Self { indicators, highest_ranks, names }
    }

    /// Returns when the first listing ends, if all do so by `max_expiry_time`.
    pub fn get_first_expiry_time(&self, max_expiry_time: Option<u64>) -> Option<u64> {
        let indicators = self.indicators.iter().filter(|indicator| !indicator.records.is_empty());
        let time = indicators.map(|indicator| indicator.expiry_time).min()?;
        Some(time.min(max_expiry_time.unwrap_or(u64::MAX))).filter(|time| *time != u64::MAX)
    }

    fn iter_names(&self, hash: &Hash) -> impl Iterator<Item = (&Indicator, Option<usize>)> {
        let names = self.names[self.names.partition_point(|name| name.0 < *hash)..].iter();
        names
            .take_while(move |name| name.0 == *hash)
            .map(|&(_, index, record_index)| (&self.indicators[index], record_index))
    }

    fn iter_records(&self, hash: &Hash) -> impl Iterator<Item = (&Indicator, &IndicatorRecord)> {
        self.iter_names(hash).filter_map(|(indicator, index)| Some((indicator, &indicator.records[index?])))
    }

    pub fn has_record(&self, hash: &Hash) -> bool {
        self.iter_records(hash).next().is_some()
    }

    /// Returns whether a version replaces the `listing` of the entry `hash`. One of the same rank does so only if it names
    /// that entry, since a source that omits `modified` may also reuse its IDs.
    fn is_superseded(&self, hash: &Hash, listing: &IndicatorListing) -> bool {
        let Some((id, &rank)) = listing.id.and_then(|id| self.highest_ranks.get_key_value(&id)) else { return false };
        rank > listing.rank || (rank == listing.rank && self.iter_names(hash).any(|(indicator, _)| indicator.id == *id))
    }
}

impl Sources<'_> {
    /// Returns the results of `select` for the entries that have indicators, in ascending hash order. It reads every header.
    pub(crate) fn select_indicated_entries<'a, T: Send>(
        &'a self,
        select: impl Fn(&Hash, &'a str, &[IndicatorListing]) -> Option<T> + Sync + Send,
    ) -> Result<Vec<T>, SourceError> {
        let select_entry = |(hash, value): (&Hash, &'a [u8])| {
            let header = Header::split_value(value)?.0;
            let entry = header.has_indicators().then(|| self.decode_entry(hash, value)).transpose()?;
            Ok(entry.and_then(|entry| select(hash, header.expression, entry.statements.get_indicator_listings())))
        };
        let values = (0..METADATA_SHARD_COUNT).into_par_iter().flat_map_iter(|index| self.metadata.iter_shard(index));
        values.filter(|(key, _)| !is_reserved_key(key)).filter_map(|entry| select_entry(entry).transpose()).collect()
    }

    /// Returns the entries that have a listing which `indicators` replace, in ascending order.
    pub(crate) fn list_superseded_hashes(&self, indicators: &PublishedIndicators) -> Result<Vec<Hash>, SourceError> {
        if indicators.indicators.is_empty() {
            return Ok(Vec::new());
        }
        self.select_indicated_entries(|hash, _, listings| {
            listings.iter().any(|listing| indicators.is_superseded(hash, listing)).then_some(*hash)
        })
    }
}
