//! The state of one entry: what each of its sources states about it.

use std::borrow::Cow;
use std::ops::Range;

use blindlist_feed::{MAX_EXPRESSION_SIZE, get_specificity};
use blindlist_table::{MAX_DETAIL_SIZE, Record, ThreatType};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};

use crate::catalog::{Catalog, SourceId};
use crate::feed_indicators::IndicatorTags;
use crate::indicators::Indicators;
use crate::reserved_keys::is_reserved_key;
use crate::statements::{BaseStatement, Decision, Expiry, Origin, Statements};
use crate::{Hash, SourceError};

/// A longer detail that equals that of the entry's record is stored only in the table. That halves the replicated bytes
/// of such an entry, and costs a table lookup whenever it is decoded.
const MAX_REPEATED_DETAIL_SIZE: usize = 32;

/// A value with a header starts with this bit and the flags below, and then 0. That is a padded integer, and so starts
/// no encoding of listings.
const HEADER_FLAG: u8 = 0x80;
/// Without it the header is that of format 2, which has unused tags of five bytes.
const EXPRESSION_FLAG: u8 = 1;
const LISTED_FLAG: u8 = 2;
const TEMPORARY_FLAG: u8 = 4;
/// An expiry time follows the expression.
const EXPIRY_FLAG: u8 = 8;
/// The last parts are those of [`Decision::encode_with_indicators`].
const INDICATOR_FLAG: u8 = 16;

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

/// A record without its hash.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RecordValue {
    pub threat_type: ThreatType,
    #[serde(deserialize_with = "deserialize_detail")]
    pub detail: Box<str>,
}

fn deserialize_detail<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Box<str>, D::Error> {
    let detail = Box::<str>::deserialize(deserializer)?;
    (detail.len() <= MAX_DETAIL_SIZE)
        .then_some(detail)
        .ok_or_else(|| D::Error::custom("detail exceeds MAX_DETAIL_SIZE"))
}

impl RecordValue {
    /// Returns `None` for an exception.
    pub fn from_record(record: &Record) -> Option<Self> {
        Some(Self { threat_type: record.threat_type()?, detail: record.detail().into() })
    }

    pub fn to_record(&self, hash: &Hash) -> Record {
        Record::new(*hash, self.threat_type, &self.detail).expect("the detail comes from a record")
    }
}

impl Statements {
    /// Returns the statements that follow from the table's `record`, and that therefore are not stored.
    fn infer(kind: Option<Override>, default_origin: Option<Origin>, record: Option<&Record>) -> Self {
        let value = record.and_then(RecordValue::from_record);
        let decision = match (kind, default_origin) {
            (Some(Override::Temporary), _) => Decision { base: None, temporary: Some(value) },
            (Some(Override::Manual), _) => Decision::new(Origin::Update, value),
            (None, Some(origin)) if value.is_some() => Decision::new(origin, value),
            (None, _) => Decision::default(),
        };
        Self { decision, ..Self::default() }
    }
}

impl Decision {
    /// Returns the trailing parts of an entry that has this decision after an expiry.
    ///
    /// The first is the base statement. Without one it is the override as a statement of the first list, which has
    /// nearly its effect in a release that reads no further part. The second says which it is, and has the override.
    fn encode_permanent(&self) -> Vec<u8> {
        let override_base = self.temporary.clone().map(|value| BaseStatement { origin: Origin::Unattributed, value });
        let value = match (self.base.as_ref().or(override_base.as_ref()), &self.temporary) {
            (Some(base), Some(temporary)) => postcard::to_stdvec(&(base, self.base.is_some(), temporary)),
            (Some(base), None) => postcard::to_stdvec(base),
            (None, _) => Ok(Vec::new()),
        };
        value.expect("a Vec has no size limit")
    }

    fn decode_permanent(mut parts: &[u8]) -> postcard::Result<Self> {
        let base = take_part(&mut parts)?;
        let (has_base, temporary) = take_part(&mut parts)?.unzip();
        Ok(Self { base: base.filter(|_| has_base != Some(false)), temporary })
    }

    /// Returns the trailing parts of an entry whose permanent decision is this one, and follows from `indicators`.
    ///
    /// Release 0.3.0 reads only the first part, and uses it only after an expiry. So it keeps the record for good, as it
    /// does that of any published indicator, and drops the other parts if it changes the entry.
    fn encode_with_indicators(&self, indicators: Indicators, has_expiry: bool) -> Vec<u8> {
        let value = self.get_base_value().expect("indicators give a record");
        // Without an expiry the statements have the decision already.
        let placeholder = RecordValue { threat_type: ThreatType::Other, detail: Box::default() };
        let placeholder = Self::new(Origin::Update, Some(placeholder));
        let Self { base, temporary } = if has_expiry { self } else { &placeholder };
        let base = base.as_ref().expect("both decisions have a record");
        postcard::to_stdvec(&(base, temporary, indicators.into_parts(value))).expect("a Vec has no size limit")
    }

    /// Returns the record that this decision gives an entry with `listings`. Ends an override with which they agree.
    pub fn derive_value(&mut self, listings: &[Listing<'_>]) -> Option<RecordValue> {
        let best = listings.iter().max_by_key(|listing| get_specificity(listing.threat_type, &listing.detail));
        let from_feeds =
            best.map(|listing| RecordValue { threat_type: listing.threat_type, detail: (*listing.detail).into() });
        let value = match self.base.as_ref().map(|base| &base.value) {
            // A bare URL states only that the entry is listed.
            Some(Some(value)) if value.threat_type == ThreatType::Other && value.detail.is_empty() => {
                from_feeds.filter(|value| value.threat_type != ThreatType::Other).or(Some(value.clone()))
            }
            Some(value) => value.clone(),
            None => from_feeds,
        };
        self.temporary.take_if(|temporary| *temporary == value);
        self.temporary.clone().unwrap_or(value)
    }
}

/// The start of an entry's metadata value. It exists only if the entry has an expression, an expiry time or indicators.
#[derive(Clone, Copy, Default)]
pub(crate) struct Header<'a> {
    /// Empty if the entry came as a bare hash.
    pub expression: &'a str,
    /// In Unix seconds. `None` if the entry has not been listed, or already was when it got its expression.
    pub first_listed: Option<u64>,
    /// The stored value of [`Expiry::time`].
    pub expiry_time: Option<u64>,
    /// As of the stored value. They spare a scan the table and the other parts.
    flags: u8,
}

impl<'a> Header<'a> {
    pub fn new(expression: &'a str) -> Self {
        Self { expression: &expression[..expression.floor_char_boundary(MAX_EXPRESSION_SIZE)], ..Self::default() }
    }

    /// Returns the header of the metadata `value` of an entry, and its other parts.
    pub fn split_value(value: &'a [u8]) -> Result<(Self, &'a [u8]), SourceError> {
        let (header, expression, other_parts) = Self::split_bytes(value)?;
        let expression = str::from_utf8(expression).map_err(|_| postcard::Error::DeserializeBadUtf8)?;
        Ok((Self { expression, ..header }, other_parts))
    }

    /// Like [`split_value`](Self::split_value), with the expression as separate bytes, which are not validated.
    fn split_bytes(value: &'a [u8]) -> postcard::Result<(Self, &'a [u8], &'a [u8])> {
        Ok(match *value {
            [HEADER_FLAG, 0, ..] => (Self::default(), &[], postcard::take_from_bytes::<Vec<[u8; 5]>>(&value[2..])?.1),
            [flags, 0, ..] if flags & HEADER_FLAG != 0 => {
                let ((first_listed, expression), mut other_parts) = postcard::take_from_bytes(&value[2..])?;
                let expiry_time = if flags & EXPIRY_FLAG != 0 { take_part(&mut other_parts)? } else { None };
                (Self { expression: "", first_listed, expiry_time, flags }, expression, other_parts)
            }
            _ => (Self::default(), &[], value),
        })
    }

    /// Returns where the metadata `value` has an expression. The range is empty if it has none.
    pub fn find_expression(value: &[u8]) -> Range<usize> {
        let expression = Header::split_value(value).map_or("", |(header, _)| header.expression);
        let start = expression.as_bytes().first().and_then(|byte| value.element_offset(byte)).unwrap_or(0);
        start..start + expression.len()
    }

    /// Returns whether the table lists the entry and its expression is known.
    pub fn is_searchable(&self) -> bool {
        self.flags & LISTED_FLAG != 0 && !self.expression.is_empty()
    }

    pub fn has_indicators(&self) -> bool {
        self.flags & INDICATOR_FLAG != 0
    }

    /// Returns `false` only if the entry has no [`Override::Temporary`].
    pub fn may_have_temporary(&self) -> bool {
        self.flags & TEMPORARY_FLAG != 0 || self.flags & EXPRESSION_FLAG == 0
    }
}

/// The state of one hash.
///
/// Its metadata value has any [`Header`], the listings and the [`Override`], then the IDs of the feeds whose detail is
/// that of the record with the [`IndicatorTags`], then the [`Statements`], `is_delete_retained`, [`Expiry::permanent`] and
/// the [`Indicators`]. Trailing parts are omitted if they follow from the table, so the usual entry without a feed has only
/// its header.
#[derive(Default)]
pub(crate) struct Entry<'a> {
    pub header: Header<'a>,
    pub listings: Vec<Listing<'a>>,
    pub indicator_tags: IndicatorTags,
    pub statements: Statements,
}

/// Returns whether the metadata `value` of `key` is that of an entry, and has more than a header.
pub(crate) fn has_entry_state(&(key, value): &(&Hash, &[u8])) -> bool {
    !is_reserved_key(key) && !Header::split_bytes(value).is_ok_and(|(_, _, other_parts)| other_parts.is_empty())
}

impl<'a> Entry<'a> {
    /// Returns whether `value` has a listing of one of `feed_ids`. It allocates nothing, since it runs for every entry.
    pub fn has_listing(value: &[u8], feed_ids: &[u32]) -> postcard::Result<bool> {
        let mut parts = Header::split_bytes(value)?.2;
        for _ in 0..take_part::<usize>(&mut parts)?.unwrap_or(0) {
            if take_part::<(u32, u8, &[u8])>(&mut parts)?.is_some_and(|(feed_id, ..)| feed_ids.contains(&feed_id)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// `default_origin` is that of a record with neither a feed nor an override.
    pub fn decode(
        value: &'a [u8],
        default_origin: Origin,
        get_record: impl FnOnce() -> Option<Record>,
    ) -> Result<Self, SourceError> {
        let (header, mut value) = Header::split_value(value)?;
        let (mut listings, kind): (Vec<Listing<'_>>, Option<Override>) = take_part(&mut value)?.unwrap_or_default();
        let mut feed_ids: Vec<u32> = take_part(&mut value)?.unwrap_or_default();
        let indicator_tags = IndicatorTags::take_from(&mut feed_ids);
        let record = (listings.is_empty() || kind.is_some() || !feed_ids.is_empty()).then(get_record).flatten();
        if let Some(record) = &record {
            for listing in listings.iter_mut().filter(|listing| feed_ids.contains(&listing.feed_id)) {
                listing.detail = record.detail().to_owned().into();
            }
        }
        let mut statements = take_part(&mut value)?
            .unwrap_or_else(|| Statements::infer(kind, listings.is_empty().then_some(default_origin), record.as_ref()));
        statements.is_delete_retained = take_part(&mut value)?.unwrap_or_default();
        let (permanent, indicator_parts) = if header.has_indicators() {
            let (base, temporary, parts) = postcard::from_bytes(value)?;
            (Decision { base: Some(base), temporary }, parts)
        } else {
            (Decision::decode_permanent(value)?, Default::default())
        };
        statements.expiry = header.expiry_time.map(|time| Expiry { time, permanent });
        let permanent_value = statements.get_permanent().get_base_value();
        statements.indicators = permanent_value.and_then(|value| Indicators::from_parts(indicator_parts, value));
        Ok(Self { header, listings, indicator_tags, statements })
    }

    /// Returns the value for a table in which the entry has `record`.
    pub fn encode(mut self, default_origin: Origin, record: Option<&Record>) -> Vec<u8> {
        let Header { expression, first_listed, .. } = self.header;
        let (expiry_time, permanent) =
            self.statements.expiry.take().map(|expiry| (expiry.time, expiry.permanent)).unzip();
        let has_indicators = self.statements.indicators.is_some();
        let permanent_parts = match self.statements.indicators.take() {
            Some(indicators) => permanent
                .as_ref()
                .unwrap_or(&self.statements.decision)
                .encode_with_indicators(indicators, permanent.is_some()),
            None => permanent.unwrap_or_default().encode_permanent(),
        };
        let flags = HEADER_FLAG
            | EXPRESSION_FLAG
            | if expiry_time.is_some() { EXPIRY_FLAG } else { 0 }
            | if has_indicators { INDICATOR_FLAG } else { 0 }
            | if record.is_some() { LISTED_FLAG } else { 0 }
            | if self.statements.decision.temporary.is_some() { TEMPORARY_FLAG } else { 0 };
        let state = self.encode_state(default_origin, record, permanent_parts);
        if (expression.is_empty() && expiry_time.is_none() && !has_indicators) || (state.is_empty() && record.is_none())
        {
            return state;
        }
        let mut value = postcard::to_stdvec(&(flags, 0u8, first_listed, expression)).expect("a Vec has no size limit");
        value.extend(expiry_time.iter().flat_map(|time| postcard::to_stdvec(time).expect("a Vec has no size limit")));
        value.extend(state);
        value
    }

    /// Returns the sources that have a record for the entry, apart from a rollback.
    pub fn list_source_ids(&self) -> impl Iterator<Item = SourceId> {
        let base = self.statements.decision.get_record_origin().map(|_| SourceId::Publication);
        self.listings.iter().map(|listing| SourceId::Feed(listing.feed_id)).chain(base)
    }

    fn encode_state(self, default_origin: Origin, record: Option<&Record>, permanent_parts: Vec<u8>) -> Vec<u8> {
        let Self { mut listings, indicator_tags, mut statements, .. } = self;
        statements.is_delete_retained &= statements.has_delete();
        let default_origin = listings.is_empty().then_some(default_origin);
        if listings.is_empty()
            && permanent_parts.is_empty()
            && statements == Statements::infer(None, default_origin, record)
        {
            return Vec::new();
        }
        let detail = record.map(Record::detail).filter(|detail| detail.len() > MAX_REPEATED_DETAIL_SIZE);
        let mut feed_ids = Vec::new();
        for listing in listings.iter_mut().filter(|listing| Some(&*listing.detail) == detail) {
            listing.detail = Cow::default();
            feed_ids.push(listing.feed_id);
        }
        feed_ids
            .extend(indicator_tags.iter_numbers(|feed_id| listings.iter().any(|listing| listing.feed_id == feed_id)));
        let kind = statements.get_override();
        let value = if statements.is_delete_retained || !permanent_parts.is_empty() {
            let value = postcard::to_stdvec(&(listings, kind, feed_ids, &statements, statements.is_delete_retained));
            value.map(|value| [value, permanent_parts].concat())
        } else if statements != Statements::infer(kind, default_origin, record) {
            postcard::to_stdvec(&(listings, kind, feed_ids, statements))
        } else if feed_ids.is_empty() {
            postcard::to_stdvec(&(listings, kind))
        } else {
            postcard::to_stdvec(&(listings, kind, feed_ids))
        };
        value.expect("a Vec has no size limit")
    }

    pub fn find_listing(&self, feed_id: u32) -> Option<&Listing<'a>> {
        self.listings.iter().find(|listing| listing.feed_id == feed_id)
    }

    /// Sets or removes the listing of the feed `feed_id`, and ends what yields to that. Returns whether it is a change.
    pub fn apply_listing(&mut self, feed_id: u32, listing: Option<Listing<'a>>) -> bool {
        let is_withdrawal = listing.is_none();
        match (self.listings.binary_search_by_key(&feed_id, |listing| listing.feed_id), listing) {
            (Ok(index), Some(listing)) if self.listings[index] == listing => return false,
            (Ok(index), Some(listing)) => self.listings[index] = listing,
            (Ok(index), None) => drop(self.listings.remove(index)),
            (Err(index), Some(listing)) => self.listings.insert(index, listing),
            (Err(_), None) => return false,
        }
        self.statements.apply_feed_change(is_withdrawal);
        true
    }

    /// Returns the record that the entry's sources give it. Ends each temporary override with which the others agree.
    pub fn derive_value(&mut self) -> Option<RecordValue> {
        self.statements.iter_decisions_mut().skip(1).for_each(|decision| drop(decision.derive_value(&self.listings)));
        self.statements.decision.derive_value(&self.listings)
    }
}

/// Decodes the start of `bytes` and advances it, unless it is empty.
fn take_part<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> postcard::Result<Option<T>> {
    if bytes.is_empty() {
        return Ok(None);
    }
    let part;
    (part, *bytes) = postcard::take_from_bytes(bytes)?;
    Ok(Some(part))
}

impl Catalog {
    /// Returns the origin of the records without state. A replacement names or removes every unattributed record.
    pub fn get_default_origin(&self) -> Origin {
        if self.has_replacement { Origin::Replacement } else { Origin::Unattributed }
    }
}
