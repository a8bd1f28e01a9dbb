//! Validates the fields that a format parser extracted and turns them into hashed entries.

use blindlist_table::{Change, MAX_DETAIL_SIZE, Record, ThreatType};
use blindlist_url::{CanonicalUrl, hash_expression};
use serde::de::DeserializeOwned;
use serde::de::value::{Error as ValueError, StrDeserializer};

use crate::location::{covers_public_suffix, parse_location, trim_padding};
use crate::{ImportMode, ImportOptions, Operation, RefusalReason, SkipReason};

/// Ranks records that have the same hash: the highest value wins, and the last of equal values.
///
/// The order is malware, phishing, unwanted, other. Within one threat type, a record with a `detail` ranks higher.
pub fn get_specificity(threat_type: ThreatType, detail: &str) -> u8 {
    let threat_rank = match threat_type {
        ThreatType::Malware => 3,
        ThreatType::Phishing => 2,
        ThreatType::Unwanted => 1,
        ThreatType::Other => 0,
    };
    2 * threat_rank + u8::from(!detail.is_empty())
}

/// A change in a fifth of the size of a [`Change`], which makes sorting cheaper.
pub(crate) struct Entry {
    pub hash: [u8; 32],
    /// `None` for a delete.
    pub threat_type: Option<ThreatType>,
    /// At most [`MAX_DETAIL_SIZE`].
    detail: Box<str>,
    /// Whether the entry has an `op` field. Operations apply in input order.
    has_operation: bool,
}

impl Entry {
    /// Returns whether `self` wins over `earlier`, which has the same hash and precedes it in the input.
    pub fn supersedes(&self, earlier: &Self) -> bool {
        let get_rank = |entry: &Self| entry.threat_type.map(|threat_type| get_specificity(threat_type, &entry.detail));
        self.has_operation || get_rank(self) >= get_rank(earlier)
    }

    pub fn into_change(self) -> Change {
        let Some(threat_type) = self.threat_type else { return Change::Delete(self.hash) };
        Change::Upsert(Record::new(self.hash, threat_type, &self.detail).expect("add_fields checks the detail length"))
    }
}

/// The fields of one JSON object or CSV record. An absent field is empty.
#[derive(Default)]
pub(crate) struct Fields<'a> {
    pub url: &'a str,
    pub operation: &'a str,
    pub threat_type: &'a str,
    pub detail: &'a str,
    /// The threat type that the feed's format implies.
    pub implied_threat_type: Option<ThreatType>,
    /// A third-party feed's description, which stands in for `detail` and is shortened to fit.
    pub description: &'a str,
    /// Whether `&amp;` in `url` may stand for `&`, as at PhishTank.
    pub is_html_escaped: bool,
}

/// Where an entry starts in its file.
#[derive(Clone, Copy, Default)]
pub(crate) struct Position {
    pub line: u64,
    pub element_index: Option<u64>,
}

impl Position {
    pub fn at_line(line: u64) -> Self {
        Self { line, element_index: None }
    }
}

/// The output of parsing one contiguous part of a file on one thread.
pub(crate) struct EntryBuffer<'a> {
    pub options: &'a ImportOptions,
    /// Position of the entry being parsed.
    pub position: Position,
    pub entries: Vec<Entry>,
    /// The first skipped entries: `max_skipped_samples`, and at least one for [`RefusalReason::NoValidEntry`].
    pub skipped: Vec<(Position, SkipReason)>,
    pub skipped_count: u64,
    pub refusal: Option<RefusalReason>,
}

impl<'a> EntryBuffer<'a> {
    pub fn new(options: &'a ImportOptions) -> Self {
        let position = Position::default();
        Self { options, position, entries: Vec::new(), skipped: Vec::new(), skipped_count: 0, refusal: None }
    }

    /// Records the current entry as skipped if `result` is an error.
    pub fn record_result(&mut self, result: Result<(), SkipReason>) {
        let Err(reason) = result else { return };
        self.skipped_count += 1;
        if self.skipped.len() < self.options.max_skipped_samples.max(1) {
            self.skipped.push((self.position, reason));
        }
    }

    pub fn refuse_import(&mut self, reason: RefusalReason) {
        self.refusal.get_or_insert(reason);
    }

    /// Adds an upsert with the default threat type and no detail.
    pub fn add_url(&mut self, url: &CanonicalUrl) -> Result<(), SkipReason> {
        self.add_entry(url, Some(self.options.default_threat_type), "", false)
    }

    pub fn add_fields(&mut self, fields: &Fields<'_>) -> Result<(), SkipReason> {
        let operation = parse_keyword(fields.operation, SkipReason::InvalidOperation)?;
        if operation.is_some() && self.options.mode == ImportMode::Replace {
            self.refuse_import(RefusalReason::UpdateAsReplacement { line: self.position.line });
        }
        let url_text = trim_padding(fields.url);
        if url_text.is_empty() {
            return Err(SkipReason::MissingUrl);
        }
        let url = parse_location(url_text)?;
        let (threat_type, detail) = if operation == Some(Operation::Delete) {
            (None, "")
        } else {
            let threat_type = parse_keyword(fields.threat_type, SkipReason::InvalidThreatType)?;
            let threat_type = threat_type.or(fields.implied_threat_type).unwrap_or(self.options.default_threat_type);
            (Some(threat_type), select_detail(fields)?)
        };
        self.add_entry(&url, threat_type, detail, operation.is_some())?;
        if fields.is_html_escaped && url_text.contains("&amp;") {
            self.add_entry(
                &parse_location(&url_text.replace("&amp;", "&"))?,
                threat_type,
                detail,
                operation.is_some(),
            )?;
        }
        Ok(())
    }

    fn add_entry(
        &mut self,
        url: &CanonicalUrl,
        threat_type: Option<ThreatType>,
        detail: &str,
        has_operation: bool,
    ) -> Result<(), SkipReason> {
        // A delete is exempt, so that a public suffix that was once allowed can always be removed.
        if threat_type.is_some() && !self.options.allow_public_suffixes && covers_public_suffix(url) {
            return Err(SkipReason::PublicSuffix);
        }
        self.entries.push(Entry {
            hash: hash_expression(url.as_entry_expression()),
            threat_type,
            detail: detail.into(),
            has_operation,
        });
        Ok(())
    }
}

fn select_detail<'a>(fields: &Fields<'a>) -> Result<&'a str, SkipReason> {
    let description = trim_padding(fields.description);
    match fields.detail.len() {
        0 => Ok(&description[..description.floor_char_boundary(MAX_DETAIL_SIZE)]),
        1..=MAX_DETAIL_SIZE => Ok(fields.detail),
        _ => Err(SkipReason::DetailTooLong),
    }
}

/// Parses the serde name of an enum variant, in any case. Returns `None` for blank `text`.
fn parse_keyword<Keyword: DeserializeOwned>(text: &str, reason: SkipReason) -> Result<Option<Keyword>, SkipReason> {
    let keyword = trim_padding(text).to_ascii_lowercase();
    if keyword.is_empty() {
        return Ok(None);
    }
    Keyword::deserialize(StrDeserializer::<ValueError>::new(&keyword)).map(Some).map_err(|_| reason)
}
