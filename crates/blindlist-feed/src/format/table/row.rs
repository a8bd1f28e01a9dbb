//! Turns one CSV record or JSON object into an entry.

use std::borrow::Cow;
use std::cell::LazyCell;
use std::cmp::Reverse;

use blindlist_url::CanonicalUrl;

use super::vocabulary::{Keyword, Verdict, is_location_type, is_url_type, parse_threat_type, parse_time};
use super::{Cell, ColumnLayout, Role};
use crate::entry::{EntryBuffer, Fields, RowTime};
use crate::location::{contains_any, parse_location, parse_url, trim_padding};
use crate::{FeedFormat, ImportMode, SkipReason};

/// The MISP objects whose name and address attributes are parts of a URL.
const URL_OBJECTS: [&str; 4] = ["url", "http-request", "phishing", "shortened-link"];

/// The MISP objects whose `domain` attribute is an indicator by itself.
const DOMAIN_OBJECTS: [&str; 4] = ["domain-ip", "ip-port", "domain-crawled", "whois"];

/// Why a row is skipped.
pub(super) struct RowError<'a> {
    pub reason: SkipReason,
    /// The column that makes the row ambiguous.
    pub column: Option<&'a str>,
}

impl From<SkipReason> for RowError<'_> {
    fn from(reason: SkipReason) -> Self {
        Self { reason, column: None }
    }
}

pub(super) struct Row<'a> {
    /// The last value of each role that is not empty.
    values: [&'a str; Role::Ignored as usize],
    verdict: Verdict,
    location: Cow<'a, str>,
}

impl<'a> Row<'a> {
    fn get_value(&self, role: Role) -> &'a str {
        self.values[role as usize]
    }

    /// Returns whether the row is a MISP attribute that holds, or may hold, only the host of a URL.
    fn is_url_part(&self) -> bool {
        let (name, relation) = (self.get_value(Role::ObjectName), self.get_value(Role::ObjectRelation));
        let is_url = || relation.contains("url") || is_url_type(self.get_value(Role::Type));
        (matches!(relation, "host" | "domain") && !DOMAIN_OBJECTS.contains(&name))
            || (URL_OBJECTS.contains(&name) && !is_url())
    }
}

impl ColumnLayout {
    pub fn add_row(&self, cells: &[Cell<'_>], buffer: &mut EntryBuffer) -> Result<(), SkipReason> {
        let row = self.read_row(cells).map_err(|error| error.reason).inspect_err(|reason| {
            if *reason == SkipReason::UnknownVerdict
                && let Some(refusal) = self.find_doubtful_clause(cells, buffer.position.line)
            {
                buffer.refuse_import(refusal);
            }
        })?;
        let time = self.read_time(cells, row.verdict > Verdict::Threat);
        if row.verdict > Verdict::Threat {
            if row.verdict > Verdict::Inactive {
                buffer.cancel_entries(&parse_location(&row.location)?, time);
            }
            // In an update this is a delete under a misnamed `op` column, which deletes nothing.
            let is_delete = row.verdict == Verdict::Removal && buffer.options.mode == ImportMode::Update;
            return Err(if is_delete { SkipReason::InvalidOperation } else { SkipReason::NotAThreat });
        }
        if self.format == FeedFormat::Csv && !row.location.is_ascii() && row.location.contains('\u{fffd}') {
            return Err(SkipReason::InvalidUtf8);
        }
        let threat_type = parse_threat_type(row.get_value(Role::ThreatType));
        let first_index = buffer.entries.len();
        let result = buffer.add_fields(&Fields {
            url: &row.location,
            operation: row.get_value(Role::Operation),
            threat_type: threat_type.or(self.feed.and_then(|feed| feed.threat_type)),
            detail: row.get_value(Role::Detail),
            description: row.get_value(Role::Description),
            is_list_line: self.format == FeedFormat::Jsonl
                && !self.has_stated_url_column()
                && !row.get_value(Role::ThreatType).is_empty(),
            is_html_escaped: self.feed.is_some_and(|feed| feed.columns[1] == "phishid"),
        });
        let listing_times = buffer.entries[first_index..].iter().filter_map(|entry| Some((entry.hash, time?)));
        buffer.exceptions.listing_times.extend(listing_times);
        result
    }

    /// Returns the latest time that a withdrawal may have, or the earliest of a listing, if every time column has one in
    /// the same notation.
    fn read_time(&self, cells: &[Cell<'_>], is_withdrawal: bool) -> Option<RowTime> {
        let times = self.time_columns.iter().map(|column| {
            let (_, value) = cells.iter().find(|(name, _)| name == column)?;
            parse_time(trim_padding(value), is_withdrawal)
        });
        times.reduce(|left, right| {
            let (left, right) = left.zip(right).filter(|(left, right)| left.0 == right.0)?;
            Some(if is_withdrawal { left.max(right) } else { left.min(right) })
        })?
    }

    pub(super) fn read_row<'a>(&self, cells: &'a [Cell<'_>]) -> Result<Row<'a>, RowError<'a>> {
        let is_selected = self.settings.row_filter.iter().all(|condition| {
            let cell = cells.iter().find(|(name, _)| condition.column.matches_name(name));
            condition.matches_value(cell.map_or("", |(_, value)| trim_padding(value)))
        });
        let mut row = Row { values: [""; _], verdict: Verdict::Threat, location: "".into() };
        let mut unknown_verdict_column = None;
        // The cells that may hold a location or a path.
        let mut candidates = Vec::new();
        for (index, (name, text)) in cells.iter().enumerate() {
            let (role, value) = match self.get_role(index, name, is_selected) {
                Role::Ignored => continue,
                Role::Detail => (Role::Detail, &**text),
                Role::Url if is_path(text) => (Role::Path, trim_padding(text)),
                role => (role, trim_padding(text)),
            };
            match role.parse_verdict(value) {
                // These flags describe one report of the location, of which a file may have several.
                Some(Verdict::Benign)
                    if role >= Role::PositiveFlag
                        && (self.feed.is_some() || Keyword::new(name).as_str() == "toids") =>
                {
                    row.verdict = row.verdict.max(Verdict::Inactive);
                }
                Some(verdict) => row.verdict = row.verdict.max(verdict),
                None if !is_selected && role.is_unselected_withdrawal(value) => row.verdict = Verdict::Benign,
                None => unknown_verdict_column = unknown_verdict_column.or(Some(&**name)),
            }
            if !value.is_empty() {
                row.values[role as usize] = value;
            }
            if role.is_location() || role == Role::Type || (role == Role::Unknown && contains_any(value, b"/")) {
                candidates.push((role, &**name, value));
            }
        }
        // A row that the filter rejects may still cancel another.
        if !is_selected && row.verdict <= Verdict::Inactive {
            return Err(SkipReason::RowFilter.into());
        }
        row.location = self.select_location(&row, &candidates)?;
        // The other columns of a delete give its reason.
        if is_selected && row.get_value(Role::Operation).eq_ignore_ascii_case("delete") {
            row.verdict = Verdict::Threat;
        } else if row.verdict == Verdict::Threat && unknown_verdict_column.is_some() {
            return Err(RowError { reason: SkipReason::UnknownVerdict, column: unknown_verdict_column });
        }
        Ok(row)
    }

    /// Returns the narrowest location of `row`, if its other `candidates` agree with it.
    fn select_location<'a>(
        &self,
        row: &Row<'a>,
        candidates: &[(Role, &'a str, &'a str)],
    ) -> Result<Cow<'a, str>, RowError<'a>> {
        let locations = || candidates.iter().filter(|(role, ..)| role.is_location());
        let narrowest = locations().min_by_key(|(role, _, value)| (value.is_empty(), *role, Reverse(value.len())));
        let &(role, _, value) = narrowest.ok_or(SkipReason::MissingUrl)?;
        let is_typed = role == Role::Indicator && candidates.iter().any(|(role, ..)| *role == Role::Type);
        if value.is_empty() {
            return Err(SkipReason::EmptyUrl.into());
        } else if is_typed && !is_location_type(row.get_value(Role::Type)) {
            return Err(SkipReason::UnsupportedIndicator.into());
        } else if row.is_url_part() {
            return Err(SkipReason::UrlPart.into());
        }
        // MISP writes `host|port` and `domain|ip`.
        let is_pair = role == Role::Indicator && !value.contains('/');
        let location = if is_pair { value.split('|').next().unwrap_or(value) } else { value };
        let url = LazyCell::new(|| parse_url(location));
        for &(other_role, name, other) in locations().filter(|(_, _, other)| *other != value) {
            let Ok(other) = parse_url(other) else { continue };
            let is_hosting_address =
                other.has_ip_host() && other_role >= Role::Host && matches!(role, Role::Url | Role::Indicator);
            if !is_hosting_address && url.as_ref().is_ok_and(|url| !is_covered(url, &other)) {
                return Err(RowError { reason: SkipReason::ConflictingFields, column: Some(name) });
            }
        }
        let (path, query) = (row.get_value(Role::Path), row.get_value(Role::Query));
        let host = location.trim_end_matches('/');
        let has_path = LazyCell::new(|| host.split("://").any(|text| text.contains('/')));
        let has_query = !query.is_empty() && self.columns.iter().any(|column| column.role == Role::Path);
        if (has_query || !path.is_empty()) && !*has_path {
            let path = path.trim_start_matches('/');
            let separator = if query.is_empty() || query.starts_with('?') { "" } else { "?" };
            return Ok(format!("{host}/{path}{separator}{query}").into());
        }
        let is_narrower = |value: &str| {
            let is_on_host = |other: CanonicalUrl| url.as_ref().is_ok_and(|url| is_covered(&other, url));
            parse_url(value).is_ok_and(|other| other.path_and_query() != "/" && is_on_host(other))
        };
        let unnamed_path = candidates.iter().find(|&&(other_role, _, value)| {
            (other_role == Role::Unknown && role > Role::Link && !is_typed && value.len() > 1 && !*has_path)
                && (is_path(value) || (!self.has_stated_url_column() && is_narrower(value)))
        });
        match unnamed_path {
            Some(&(_, name, _)) => Err(RowError { reason: SkipReason::UnnamedPath, column: Some(name) }),
            None => Ok(location.into()),
        }
    }
}

pub(super) fn is_path(text: &str) -> bool {
    text.starts_with('/') && !text.starts_with("//")
}

/// Returns whether `other` is `url`, or its host or a parent domain, apart from a leading `www.`.
fn is_covered(url: &CanonicalUrl, other: &CanonicalUrl) -> bool {
    let subdomain = url.host().strip_suffix(other.host().trim_start_matches("www."));
    subdomain.is_some_and(|subdomain| subdomain.is_empty() || subdomain.ends_with('.'))
        && ["/", url.path_and_query()].contains(&other.path_and_query())
}
