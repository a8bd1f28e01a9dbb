//! Validates the fields that a format parser extracted and turns them into hashed entries.

use std::sync::Arc;
use std::time::SystemTime;

use blindlist_table::{MAX_DETAIL_SIZE, ThreatType};
use blindlist_url::CanonicalUrl;

use crate::cancellations::{Ambiguity, Cancellations};
use crate::entry::{Entry, Position};
use crate::exceptions::StatedException;
use crate::headings::Heading;
use crate::location::{
    covers_public_suffix, get_site, has_private_address, is_local_host, parse_location, trim_padding,
};
use crate::{ColumnReport, ImportMode, ImportOptions, Location, Operation, RefusalReason, SkipReason};

/// The most links that error text is assumed to have.
pub(crate) const MAX_ERROR_TEXT_LINKS: usize = 20;

/// The lines at the start of a table that may be titles.
const MAX_TITLE_LINES: u64 = 4;

/// The entries and exceptions of one line, record or array element.
#[derive(Default)]
pub(crate) struct RowHashes {
    /// The line on which the row ends.
    pub end_line: u64,
    pub hashes: Vec<[u8; 32]>,
}

/// The fields of one JSON object or CSV record. An absent field is empty.
#[derive(Default)]
pub(crate) struct Fields<'a> {
    pub url: &'a str,
    /// What `url` names, if it is an exact expression.
    pub location: Option<Location>,
    pub operation: &'a str,
    /// The threat type that the entry states or its feed implies.
    pub threat_type: Option<ThreatType>,
    pub detail: &'a str,
    /// A third-party feed's description, which stands in for `detail` and is shortened to fit.
    pub description: &'a str,
    /// Whether the entry is a line of the publisher's own JSONL format with a `threat_type` key.
    pub is_list_line: bool,
    /// Whether `&amp;` in `url` may stand for `&`, as at PhishTank.
    pub is_html_escaped: bool,
}

/// Numbers of entries in a file or a part of it.
#[derive(Clone, Copy, Default)]
pub(crate) struct Counts {
    pub rows: u64,
    pub skipped: u64,
    /// The skipped entries that were not understood.
    pub unreadable: u64,
    pub warnings: u64,
}

/// The output of parsing one contiguous part of a file on one thread.
pub(crate) struct EntryBuffer {
    pub options: Arc<ImportOptions>,
    /// Position of the entry being parsed.
    pub position: Position,
    /// The line terminators within the entry being parsed.
    pub extra_line_count: u64,
    file_index: u32,
    pub last_row: RowHashes,
    /// The last position that [`Counts::rows`] includes.
    counted_position: Option<Position>,
    pub entries: Vec<Entry>,
    /// The deletes that the withdrawals of an update stand for.
    pub withdrawn_entries: Vec<Entry>,
    /// The sites of the first [`MAX_ERROR_TEXT_LINKS`] entries of a plain list.
    pub first_sites: Vec<String>,
    /// The first skipped entries: `max_skipped_samples`, and at least one for [`RefusalReason::NoValidEntry`].
    pub skipped: Vec<(Position, SkipReason)>,
    /// The first `max_skipped_samples` rows that name more than their entries cover.
    pub warnings: Vec<(Position, SkipReason)>,
    /// Their indices are those of `entries`.
    pub headings: Vec<Heading>,
    pub first_unreadable: Option<(Position, SkipReason)>,
    pub counts: Counts,
    pub cancellations: Cancellations,
    pub columns: Option<ColumnReport>,
    pub next_change_time: Option<SystemTime>,
    pub next_start_time: Option<SystemTime>,
    pub has_export_line: bool,
    pub expired_hashes: Vec<[u8; 32]>,
    /// Whether a row shows that the file is no failed download, even if it lists nothing.
    pub may_be_empty: bool,
    pub refusal: Option<RefusalReason>,
}

impl EntryBuffer {
    pub fn new(options: Arc<ImportOptions>, file_index: u32) -> Self {
        Self {
            extra_line_count: 0,
            file_index,
            last_row: RowHashes::default(),
            options,
            position: Position::default(),
            counted_position: None,
            entries: Vec::new(),
            withdrawn_entries: Vec::new(),
            first_sites: Vec::new(),
            skipped: Vec::new(),
            warnings: Vec::new(),
            headings: Vec::new(),
            first_unreadable: None,
            counts: Counts::default(),
            cancellations: Cancellations::default(),
            columns: None,
            next_change_time: None,
            next_start_time: None,
            has_export_line: false,
            expired_hashes: Vec::new(),
            may_be_empty: false,
            refusal: None,
        }
    }

    /// Records the current entry as skipped if `result` is an error.
    pub fn record_result(&mut self, result: Result<(), SkipReason>) {
        let Err(reason) = result else { return };
        self.count_row();
        self.counts.skipped += 1;
        // More lines above a header are a report, in which a sentence with commas resembles the header.
        if reason.is_unreadable() || (reason == SkipReason::AboveHeader && self.position.line > MAX_TITLE_LINES) {
            self.counts.unreadable += 1;
            self.first_unreadable.get_or_insert((self.position, reason));
        }
        if self.skipped.len() < self.options.max_skipped_samples.max(1) {
            self.skipped.push((self.position, reason));
        }
    }

    /// Records that the current row is imported, but names more than its entries cover.
    pub fn record_warning(&mut self, reason: SkipReason) {
        self.counts.warnings += 1;
        if self.warnings.len() < self.options.max_skipped_samples {
            self.warnings.push((self.position, reason));
        }
    }

    fn count_row(&mut self) {
        self.counts.rows += u64::from(self.counted_position.replace(self.position) != Some(self.position));
    }

    pub fn refuse_import(&mut self, reason: RefusalReason) {
        self.refusal.get_or_insert(reason);
    }

    /// Adds an upsert with the default threat type and no detail.
    pub fn add_location(&mut self, location: &Location) -> Result<(), SkipReason> {
        reject_local_host(&location.url)?;
        if self.first_sites.len() < MAX_ERROR_TEXT_LINKS {
            self.first_sites.push(get_site(&location.url).to_owned());
        }
        self.add_entry(location, Some(self.options.settings.threat_type.unwrap_or(ThreatType::Other)), "", false)
    }

    /// Adds the upsert of a blocking Adblock rule.
    pub fn add_rule(&mut self, location: &Location, is_important: bool) -> Result<(), SkipReason> {
        if is_important {
            self.cancellations.important_rules.extend(location.list_hashes());
        }
        self.add_location(location)
    }

    /// Refuses the file if another row lists `location`.
    pub fn add_ambiguity(&mut self, location: &Location, ambiguity: Ambiguity) {
        self.cancellations
            .ambiguities
            .extend(location.list_hashes().map(|hash| (hash, self.position.line, ambiguity.clone())));
    }

    /// Adds an exception of the list format, which may be all that an update has.
    pub fn add_exception_row(&mut self, location: &Location) -> Result<(), SkipReason> {
        self.count_row();
        self.may_be_empty |= self.options.mode == ImportMode::Update;
        self.push_exception(location, false, true)
    }

    /// Cancels the file's entries for `location`, and exempts it from the file's wider entries.
    pub fn add_exception(&mut self, location: &Location, is_important: bool) -> Result<(), SkipReason> {
        self.push_exception(location, is_important, false)
    }

    fn push_exception(
        &mut self,
        location: &Location,
        is_important: bool,
        is_standalone: bool,
    ) -> Result<(), SkipReason> {
        self.cancel_rules(location, is_important);
        for (url, hash) in location.list_urls().zip(location.list_hashes()) {
            self.record_row_hash(hash);
            let (url, file_index) = (url.clone(), self.file_index);
            self.cancellations.exceptions.push(StatedException { hash, url, file_index, is_important, is_standalone });
        }
        location.check_wildcard_depth()
    }

    fn record_row_hash(&mut self, hash: [u8; 32]) {
        let end_line = self.position.line + self.extra_line_count;
        // A JSON document may be one line.
        if std::mem::replace(&mut self.last_row.end_line, end_line) != end_line || self.position.element_index.is_some()
        {
            self.last_row.hashes.clear();
        }
        self.last_row.hashes.push(hash);
    }

    /// Cancels the file's entries for `location`, before or after this line.
    pub fn cancel_rules(&mut self, location: &Location, is_important: bool) {
        let hashes = if is_important { &mut self.cancellations.important } else { &mut self.cancellations.ordinary };
        hashes.extend(location.list_hashes());
    }

    pub fn add_fields(&mut self, fields: &Fields<'_>) -> Result<(), SkipReason> {
        let operation = match fields.operation {
            "" => None,
            name if name.eq_ignore_ascii_case("upsert") => Some(Operation::Upsert),
            name if name.eq_ignore_ascii_case("delete") => Some(Operation::Delete),
            _ => return Err(SkipReason::InvalidOperation),
        };
        if operation.is_some() && self.options.mode == ImportMode::Replace {
            self.refuse_import(RefusalReason::UpdateAsReplacement { line: self.position.line });
        }
        let url_text = trim_padding(fields.url);
        if url_text.is_empty() {
            return Err(SkipReason::EmptyUrl);
        }
        let location = fields.location.clone().map_or_else(|| parse_location(url_text), Ok)?;
        let (threat_type, detail) = if operation == Some(Operation::Delete) {
            (None, "")
        } else {
            // The publisher's own list may name a test server or an intranet host.
            if !fields.is_list_line {
                reject_local_host(&location.url)?;
            }
            let threat_type = fields.threat_type.or(self.options.settings.threat_type).unwrap_or(ThreatType::Other);
            (Some(threat_type), select_detail(fields)?)
        };
        self.add_entry(&location, threat_type, detail, operation.is_some())?;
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
        location: &Location,
        threat_type: Option<ThreatType>,
        detail: &str,
        has_operation: bool,
    ) -> Result<(), SkipReason> {
        // A delete is exempt, so that a public suffix that was once allowed can always be removed.
        if threat_type.is_some() && !self.options.allow_public_suffixes && covers_public_suffix(&location.url) {
            return Err(SkipReason::PublicSuffix);
        }
        for (url, hash) in location.list_urls().zip(location.list_hashes()) {
            self.push_entry((hash, url.as_entry_expression()), threat_type, detail, has_operation);
        }
        if threat_type.is_some() { location.check_wildcard_depth() } else { Ok(()) }
    }

    /// Adds an upsert without an expression.
    pub fn add_bare_hash(&mut self, hash: [u8; 32], fields: &Fields<'_>) -> Result<(), SkipReason> {
        self.push_entry(
            (hash, ""),
            Some(fields.threat_type.unwrap_or(ThreatType::Other)),
            select_detail(fields)?,
            false,
        );
        Ok(())
    }

    /// Makes the withdrawal of `location` a delete, which yields to any upsert that the import keeps.
    pub fn add_withdrawal(&mut self, location: &Location) -> Result<(), SkipReason> {
        let first_index = self.entries.len();
        self.add_entry(location, None, "", false)?;
        self.withdrawn_entries.extend(self.entries.drain(first_index..));
        Ok(())
    }

    fn push_entry(
        &mut self,
        (hash, expression): ([u8; 32], &str),
        threat_type: Option<ThreatType>,
        detail: &str,
        has_operation: bool,
    ) {
        self.count_row();
        self.record_row_hash(hash);
        self.entries.push(Entry {
            hash,
            expression: expression.into(),
            file_index: self.file_index,
            threat_type,
            detail: detail.into(),
            has_operation,
            occurrence_count: 1,
        });
    }
}

fn reject_local_host(url: &CanonicalUrl) -> Result<(), SkipReason> {
    let is_local_machine = url.path_and_query() == "/" && is_local_host(url.host());
    if is_local_machine || has_private_address(url) { Err(SkipReason::LocalName) } else { Ok(()) }
}

fn select_detail<'a>(fields: &Fields<'a>) -> Result<&'a str, SkipReason> {
    let description = trim_padding(fields.description);
    match fields.detail.len() {
        0 => Ok(&description[..description.floor_char_boundary(MAX_DETAIL_SIZE)]),
        1..=MAX_DETAIL_SIZE => Ok(fields.detail),
        _ => Err(SkipReason::DetailTooLong),
    }
}
